"""The marker of a test that shows a known issue of README.md."""

import pytest


def expect_failure(message_pattern, exception_type=AssertionError):
    """Return a marker under which a test fails unless it raises a matching exception_type."""
    matcher = pytest.RaisesExc(exception_type, match=message_pattern)
    return pytest.mark.xfail(strict=True, raises=matcher, reason="a known issue of README.md")
