"""A pytest plugin that starts the longest test files first, so that all workers end together."""

import collections
import json
import math
from pathlib import Path

DURATIONS_FILE = Path(__file__).resolve().parents[1] / "durations.json"
seconds_by_file = collections.Counter()


def get_file_name(node_id):
    return node_id.partition("::")[0]


def pytest_addoption(parser):
    parser.addoption("--record-durations", type=Path, metavar="FILE",
                     help="write the seconds of each test file, in the format of durations.json")


def pytest_collection_modifyitems(items):
    """A file without a duration may be long. The tests of a file keep their order."""
    durations = json.loads(DURATIONS_FILE.read_text())
    items.sort(key=lambda item: -durations.get(get_file_name(item.nodeid), math.inf))


def pytest_runtest_logreport(report):
    seconds_by_file[get_file_name(report.nodeid)] += report.duration


def pytest_terminal_summary(config):
    path = config.getoption("record_durations")
    if path and not hasattr(config, "workerinput"):  # The main process gets all workers' reports.
        path.write_text(json.dumps({name: round(seconds) for name, seconds
                                    in seconds_by_file.most_common()}, indent=2) + "\n")
