"""Marks for deterministic tests of bugs that are still open."""

import pytest


def open_bug(reason):
    """The test must fail, and on an assertion."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def open_case(*values, reason):
    """One case of a test whose other cases pass."""
    return pytest.param(*values, marks=open_bug(reason))
