"""The provider of an autoscaled cluster: it powers workers on and off for the controller."""

import concurrent.futures
import contextlib
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

INITIAL_WORKER_COUNT = 2
STOP_DELAY_SECONDS = 4
POLL_INTERVAL_SECONDS = 0.1


def prepare_autoscaling(directory: Path, worker_count: int) -> list[str]:
    """Creates `directory` with a file for each running worker, and returns controller flags."""
    names = [f"worker-{index}" for index in range(worker_count)]
    directory.mkdir()
    for name in names[:INITIAL_WORKER_COUNT]:
        (directory / name).touch()
    return ["--workers", ",".join(names), f'--worker-start-command=touch {directory}/"$1"',
            f'--worker-stop-command=rm -f {directory}/"$1"', "--worker-start-time=1",
            f"--worker-stop-delay={STOP_DELAY_SECONDS}"]


@contextlib.contextmanager
def run_provider(directory: Path, nodes: Sequence[Any]) -> Iterator[None]:
    """Keeps each Node powered exactly while its machine has a file in `directory`."""
    stop_event = threading.Event()

    def update_power() -> None:
        for node in nodes:
            node.set_power((directory / node.command[node.command.index("--machine") + 1]).exists())

    def poll_directory() -> None:
        while not stop_event.wait(POLL_INTERVAL_SECONDS):
            update_power()

    update_power()
    with concurrent.futures.ThreadPoolExecutor() as threads:
        polling = threads.submit(poll_directory)
        try:
            yield
        finally:
            stop_event.set()
            polling.result()
