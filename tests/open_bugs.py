"""Expected failures that only their own bug can cause. Any other failed assertion fails the test."""

import pytest


class BugShown(Exception):
    """The product has behaved as the bug's file in journal/bugs says."""


def open_bug(name: str, raises: type[Exception] = BugShown) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/{name}.md")


def expect(is_right: object, what_happened: str) -> None:
    if not is_right:
        raise BugShown(what_happened)
