"""Marks the tests of the README's known issues."""

import pytest


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
