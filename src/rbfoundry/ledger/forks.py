"""Notices a disk of a ledger's copy that is about to win the original's cold start, if three others show it.

A copy of the whole ledger keeps its name. If both have run, their logs hold different saved entries.
"""

from collections.abc import Iterable

from rbfoundry.ledger.disk import QUORUM, DiskDiffers, Log, Position


def require_saved_entries(log: Log, saved: Iterable[Position]) -> None:
    """The latest of five logs holds each saved entry of the others, unless it comes from a copy."""
    lacking = sum(op > log.last.op or log.view_at(op) not in (None, view) for view, op in saved)
    if lacking >= QUORUM:
        raise DiskDiffers("it lacks entries that three others have saved, and may have run in a copy")
