"""Tells a ledger's disks from those of a copy that ran before format 8, when no start drew a run.

Such disks are all in run 0, and only their content differs. A command holds its client's random name, so two
logs with the same last command have the same past. The first start therefore compares every log's *tip* with
the candidate's log, and its run lists the tips that agreed. A disk of run 0 with any other tip is set aside.
"""

import zlib
from collections.abc import Collection

from rbfoundry.ledger.application import Reader
from rbfoundry.ledger.disk import QUORUM, START, Disk, Position, Run, Tip
from rbfoundry.ledger.messages import Report
from rbfoundry.ledger.state import sessions_checksum


class Tips:
    def __init__(self, disk: Disk) -> None:
        self._disk, self._log = disk, disk.log
        self._sessions = 0
        """It stands for the last command if the log has none, as in a backup."""

    def load(self, table: Reader) -> None:
        self._sessions = sessions_checksum(table) if self._is_in_run_0 else 0

    @property
    def _is_in_run_0(self) -> bool:
        return not self._disk.meta.history.run_at(self._log.last).id

    @property
    def own(self) -> Tip | None:
        return self._at(self._log.last.op) if self._is_in_run_0 else None

    def _at(self, op: int) -> Tip | None:
        """That of the log if it ended at `op`. None if it lacks that entry."""
        log, checksum = self._log, 0
        if (view := log.view_at(op)) is None:
            return None
        for earlier in range(op, log.base.op, -1):
            entry = log.read(earlier, earlier, 0)[0]
            checksum = zlib.crc32(entry.body, zlib.crc32(b"%d " % entry.view, checksum))
            if entry.is_command:
                return Tip(Position(view, op), checksum)
        return Tip(Position(view, op), checksum ^ (self._sessions if log.base.op else 0))

    def agreeing(self, reports: Collection[Report]) -> list[Report]:
        """The reports of the disks whose whole logs are shown to be part of this one."""
        return [r for r in reports if r.last == START or (r.tip and r.tip == self._at(r.last.op))]

    def in_dispute(self, own: Report, reports: Collection[Report]) -> list[int]:
        """The replicas, of the other four, that keep this log from winning a first start.

        At most two disks are a copy's or empty. So of three that agree, one is the ledger's own, and it holds
        all that an earlier log has saved. And what a disk calls saved is on three, unless a copy saved it.
        """
        if not self._is_in_run_0:
            return []
        kin = [own, *self.agreeing(reports)]
        saved = max(report.commit for report in kin)
        lacking = [r for r in reports if not r.blank and (r not in kin or r.last.op < saved)]
        unproved = [r for r in reports if r not in kin and sum(one.last > r.last for one in kin) < QUORUM]
        return [r.header.sender for r in (lacking if len(lacking) >= QUORUM else unproved)]

    def is_admitted(self, leaders: tuple[Run, ...]) -> bool:
        """A log from before the first start needs that start to have compared it, or an operator's word."""
        meta, last = self._disk.meta, self._log.last
        if not self._is_in_run_0 or last in (START, meta.attested_at):
            return True
        first = leaders[1]
        return first.id in (run.id for run in meta.history.runs) or self.own in first.tips
