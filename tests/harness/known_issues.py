"""Marks the tests of known issues."""

import contextlib

import pytest


class KnownIssueError(AssertionError):
    """The body of check_known_issue() has failed."""


def mark_known_issue(reason):
    """The test must fail inside check_known_issue(). A pass or any other failure fails the run."""
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


@contextlib.contextmanager
def check_known_issue(error_type=AssertionError):
    """Encloses the check that raises error_type for as long as the bug exists."""
    try:
        yield
    except error_type as error:
        raise KnownIssueError(error) from error
