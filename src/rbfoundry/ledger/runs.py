"""Tells a ledger's disks from those of a copy of it that has been started.

A copy has the ledger's name, and writes other entries under the same views and numbers. But it cannot write
one without a cold start, and every cold start begins a *run* with a random id. All five disks save that id
before they vote. So three sound disks know each run of the ledger, and only a copy's disks know its runs.
A copy's disk that has only voted passes for an old one, so a disk forgets its votes once it has a leader.
An attestation begins a run too, whose id is its era's draw (`eras.py`).
"""

from collections.abc import Collection, Sequence
from itertools import pairwise, zip_longest
from typing import Protocol

from rbfoundry.ledger.disk import QUORUM, START, DiskDiffers, History, Position, Run

KEPT_RUNS = 128
"""A disk that has missed more cold starts than this is set aside, since nothing shows whose it is."""
KEPT_VOTES = 16


class OtherRun(DiskDiffers):
    def __init__(self) -> None:
        super().__init__("its last entries are from no run of this ledger, as happens in a started copy")


class Account(Protocol):
    """What a replica says of its disk."""

    @property
    def last(self) -> Position: ...

    @property
    def history(self) -> History: ...


def continues(runs: Sequence[Run], history: History, last: Position) -> bool:
    """Whether a disk with this history, whose log ends at `last`, holds only entries that `runs` wrote."""
    ends = {run: after.began if after else last for run, after in zip_longest(runs, runs[1:])}
    return last <= ends.get(history.run_at(last), START)


def strangers_to(disk: Account, others: Collection[Account]) -> list[Account]:
    """Those that do not know the run in which this disk's log ends, or know a run that ended it earlier.

    A copy can go on in a run of the ledger's, if it takes the ledger's place or was made before format 8.
    """
    run = disk.history.run_at(disk.last)
    listed = (pair for other in others for pair in pairwise(other.history.runs))
    rivals = {after for before, after in listed if before == run and after.began < disk.last}

    def knows(other: Account, one: Run) -> bool:
        return one.id in other.history.votes or one in other.history.runs

    return [other for other in others if not knows(other, run) or any(knows(other, one) for one in rivals)]


def is_outvoted(disk: Account, others: Collection[Account]) -> bool:
    """Whether three disks with data show that this one's run is a copy's.

    Not if it may continue all that they hold. They could then be old images, so the operator must decide.
    """
    runs, strangers = disk.history.runs, strangers_to(disk, others)
    differing = (s for s in strangers if s.last > runs[0].began and not continues(runs, s.history, s.last))
    return disk.last != START and len(strangers) >= QUORUM and any(differing)


def with_vote(history: History, *ids: int) -> History:
    """A vote also names the run that the new one continues, which many failed starts must not push out."""
    return History(history.runs, (*(id for id in history.votes if id not in ids), *ids)[-KEPT_VOTES:])


def with_run(history: History, run: Run, voters: Collection[Position]) -> History:
    """The history of the run's first leader. It forgets no run in which one of the `voters`' logs ends."""
    runs = history.runs[: history.runs.index(history.run_at(run.began)) + 1]
    oldest = min([run.began, *(last for last in voters if last != START)])
    first = min(runs.index(history.run_at(oldest)), max(len(runs) + 1 - KEPT_RUNS, 0))
    return History((*runs[first:], run))
