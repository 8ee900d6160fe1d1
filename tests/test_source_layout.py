"""The modules of src/ depend on each other in one direction only."""

import collections
import graphlib
import re

import pytest

from harness.program import REPOSITORY_ROOT

ROLES = {"gateway", "orchestrator", "expert_host", "controller"}
TEST_FILE_SUFFIXES = ("_test", "_testing", "_benchmark", "_fuzz")


@pytest.fixture(scope="module")
def dependencies():
    """Maps each module to the other modules whose headers its production code includes."""
    graph = collections.defaultdict(set)
    for path in (REPOSITORY_ROOT / "src").glob("*/*"):
        if path.suffix in (".h", ".cc") and not path.stem.endswith(TEST_FILE_SUFFIXES):
            module = path.parent.name
            graph[module] |= set(re.findall(r'#include "(\w+)/', path.read_text())) - {module}
    assert graph["cli"] >= ROLES
    return graph


def test_includes_have_no_cycle(dependencies):
    graphlib.TopologicalSorter(dependencies).prepare()  # Raises an error that lists the cycle.


@pytest.mark.parametrize("role", sorted(ROLES))
def test_role_depends_on_no_other_role(dependencies, role):
    def list_reachable_modules(module):
        return dependencies[module].union(*map(list_reachable_modules, dependencies[module]))

    assert list_reachable_modules(role) & ROLES == set()
