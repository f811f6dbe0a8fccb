"""Marks a test of an open bug, so that a case which is staged wrongly does not pass for the bug."""

import pytest


class BugShows(Exception):
    pass


def open_bug(name):
    """The test must fail in `demand`, and nowhere else. `name` is that of the bug's file in the journal."""
    return pytest.mark.xfail(strict=True, raises=BugShows, reason=f"journal/bugs/{name}.md")


def demand(condition, what_goes_wrong):
    if not condition:
        raise BugShows(what_goes_wrong)


def with_control(name):
    """Runs the case with its `trigger`, as an open bug, and without, when it must pass."""
    return pytest.mark.parametrize("trigger", [False, pytest.param(True, marks=open_bug(name))])
