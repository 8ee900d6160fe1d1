"""The modules of src/ depend on each other in one direction only, and share no class name."""

import collections
import graphlib
import re

import pytest

from harness.program import REPOSITORY_ROOT

SOURCE_ROOT = REPOSITORY_ROOT / "src"
ROLES = {"gateway", "orchestrator", "expert_host", "controller"}
TEST_FILE_SUFFIXES = ("_test", "_testing", "_benchmark", "_fuzz")


def find_module(path):
    """Returns the directory of the CMake library that has the file, such as net/rpc."""
    directory = next(parent for parent in path.parents if (parent / "CMakeLists.txt").exists())
    return str(directory.relative_to(SOURCE_ROOT))


@pytest.fixture(scope="module")
def dependencies():
    """Maps each module to the other modules whose headers its production code includes."""
    graph = collections.defaultdict(set)
    for path in SOURCE_ROOT.rglob("*"):
        if path.suffix in (".h", ".cc") and not path.stem.endswith(TEST_FILE_SUFFIXES):
            module = find_module(path)
            headers = [SOURCE_ROOT / name.replace(".pb.h", ".proto")
                       for name in re.findall(r'#include "(.+)"', path.read_text())]
            graph[module] |= {find_module(header) for header in headers if header.exists()}
            graph[module].discard(module)
    assert graph["cli"] >= ROLES
    return graph


def test_includes_have_no_cycle(dependencies):
    graphlib.TopologicalSorter(dependencies).prepare()  # Raises an error that lists the cycle.


@pytest.mark.parametrize("role", sorted(ROLES))
def test_role_depends_on_no_other_role(dependencies, role):
    def list_reachable_modules(module):
        return dependencies[module].union(*map(list_reachable_modules, dependencies[module]))

    directories = {module.split("/")[0] for module in list_reachable_modules(role)}
    assert directories & ROLES <= {role}


def test_no_class_is_defined_twice():
    """The linker would silently merge the inline methods of two classes with the same name."""
    paths_by_name = collections.defaultdict(list)
    for path in SOURCE_ROOT.rglob("*"):
        if path.suffix not in (".h", ".cc"):
            continue
        text = re.sub(r"^namespace \{$.*?^\}  // namespace$", "", path.read_text(),
                      flags=re.MULTILINE | re.DOTALL)
        namespaces = tuple(sorted(set(re.findall(r"^namespace ([\w:]+) \{", text, re.MULTILINE))))
        for name in re.findall(r"^(?:class|struct) (\w+)\s+[:{]", text, re.MULTILINE):
            paths_by_name[namespaces, name].append(path)

    assert paths_by_name
    assert {name: paths for name, paths in paths_by_name.items() if len(paths) > 1} == {}
