"""What keeps a disk of a ledger's copy from passing for one of the original's.

A copy of the whole ledger keeps its name. If both have run, their logs hold different saved entries.
"""

from collections.abc import Iterable

from rbfoundry.ledger.disk import QUORUM, DiskDiffers, Log, Position

_LEAST_SKIPPED, _MOST_SKIPPED = 1000, 100_000
"""Two copies seldom skip alike, and `storage/watermark.py` has room for a billion views."""


def views_to_skip(incarnation: int) -> int:
    """In a copy's cold start. Entries are compared by their views, and the original would take the next."""
    return _LEAST_SKIPPED + incarnation % (_MOST_SKIPPED - _LEAST_SKIPPED)


def require_saved_entries(log: Log, saved: Iterable[Position]) -> None:
    """The latest of five logs holds each saved entry of the others, unless it comes from a copy."""
    lacking = sum(op > log.last.op or log.view_at(op) not in (None, view) for view, op in saved)
    if lacking >= QUORUM:
        raise DiskDiffers("it lacks entries that three others have saved, and may have run in a copy")
