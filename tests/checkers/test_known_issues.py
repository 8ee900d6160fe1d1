"""Only the failure of a known issue's check counts as its expected failure."""

import os
import re
import subprocess
import sys

from harness.program import REPOSITORY_ROOT, TIMEOUT_SECONDS

MARKED_TEST = """
import pytest
from harness.known_issues import check_known_issue, mark_known_issue

@mark_known_issue("a reason")
@pytest.mark.parametrize("failing_step", ["setup", "check", "later", "none"])
def test_step(failing_step):
    assert failing_step != "setup"
    with check_known_issue():
        assert failing_step != "check"
    assert failing_step != "later"
"""


def test_only_a_failed_check_is_an_expected_failure(tmp_path):
    (tmp_path / "test_marked.py").write_text(MARKED_TEST)

    result = subprocess.run([sys.executable, "-m", "pytest", "-rfxX", "--color=no"], cwd=tmp_path,
                            env=os.environ | {"PYTHONPATH": str(REPOSITORY_ROOT / "tests"),
                                              "PYTEST_ADDOPTS": ""},
                            capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert set(re.findall(r"^(\w+) \S+::test_step\[(\w+)\]", result.stdout, re.MULTILINE)) == {
        ("FAILED", "setup"), ("XFAIL", "check"), ("FAILED", "later"), ("FAILED", "none")}
