"""The Debian packages of tools/packages/ can be installed in any order."""

import re
import subprocess

from harness.program import REPOSITORY_ROOT


def resolve_packages(names):
    """Returns the packages that apt would install for names on a machine that has none."""
    output = subprocess.check_output(
        ["apt-get", "install", "--simulate", "--no-install-recommends",
         "--option=Dir::State::status=/dev/null", "--option=Dir::Cache::pkgcache=", *names],
        text=True)
    return set(re.findall(r"^Inst (\S+)", output, re.MULTILINE))


def test_no_list_selects_a_dependency_that_conflicts_with_another_list():
    packages = set()
    for path in (REPOSITORY_ROOT / "tools/packages").glob("*.txt"):
        packages |= resolve_packages(re.findall(r"^[^#\s]\S*", path.read_text(), re.MULTILINE))

    assert "libboost1.81-dev" in resolve_packages(packages)
