"""Tells a ledger's disks from those of a copy that ran before format 8, when no start drew a run.

Such disks are all in run 0, and only their content differs. A command holds its client's random name, so two
logs with the same last command have the same past. The first start therefore compares every log's *tip* with
the candidate's log, and its run lists the tips that agreed. A disk of run 0 with any other tip is set aside.
"""

import zlib
from collections.abc import Collection

from rbfoundry.ledger.disk import QUORUM, START, History, Log, Position, Run, Tip
from rbfoundry.ledger.messages import Report


def tip_at(log: Log, op: int) -> Tip | None:
    """That of the log if it ended at `op`. None if it lacks that entry, or the last command up to there."""
    if (view := log.view_at(op)) is None:
        return None
    checksum = 0
    for earlier in range(op, log.base.op, -1):
        entry = log.read(earlier, earlier, 0)[0]
        checksum = zlib.crc32(entry.body, zlib.crc32(b"%d " % entry.view, checksum))
        if entry.is_command:
            return Tip(Position(view, op), checksum)
    return Tip(Position(view, op), checksum) if log.base == START else None


def agreeing(log: Log, reports: Collection[Report]) -> list[Report]:
    """The reports of the disks whose whole logs are shown to be part of this one."""
    return [r for r in reports if r.last == START or (r.tip and r.tip == tip_at(log, r.last.op))]


def in_dispute(log: Log, own: Report, reports: Collection[Report]) -> list[int]:
    """The replicas, of the other four, that keep this log from winning a first start.

    At most two disks are a copy's or empty. So of three that agree, one is the ledger's own, and it holds
    all that an earlier log has saved. And what a disk calls saved is on three, unless a copy saved it.
    """
    kin = [own, *agreeing(log, reports)]
    saved = max(report.commit for report in kin)
    lacking = [r for r in reports if not r.blank and (r not in kin or r.last.op < saved)]
    unproved = [r for r in reports if r not in kin and sum(one.last > r.last for one in kin) < QUORUM]
    return [r.header.sender for r in (lacking if len(lacking) >= QUORUM else unproved)]


def is_admitted(leaders: tuple[Run, ...], history: History, log: Log) -> bool:
    """Whether the first start has compared this log, if it is from before that start."""
    if log.last == START or history.run_at(log.last).id:
        return True
    first = leaders[1]
    return first.id in (run.id for run in history.runs) or tip_at(log, log.last.op) in first.tips
