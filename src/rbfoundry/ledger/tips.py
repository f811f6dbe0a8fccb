"""Tells a ledger's disks from those of a copy that ran before format 8, when no start drew a run.

Such disks are all in run 0, and only their content differs. A command holds its client's random name, so two
logs with the same last command have the same past. The first start therefore compares every log's *tip* with
the candidate's log, and its run lists the tips that agreed. A disk of run 0 with any other tip is set aside.
"""

import zlib
from collections.abc import Collection, Iterator

from rbfoundry.ledger.application import Reader
from rbfoundry.ledger.disk import QUORUM, START, Disk, Entry, History, Position, Run, Tip
from rbfoundry.ledger.messages import Report
from rbfoundry.ledger.state import applied_position, sessions_checksum

_MOST_ENTRIES = 16


class Tips:
    def __init__(self, disk: Disk) -> None:
        self._disk, self._log = disk, disk.log
        self._sessions: dict[Position, int] = {}
        """They stand for the last command beside a log that has none, as in a backup or a refilled disk."""

    def load(self, table: Reader) -> None:
        self._sessions = {}
        if self._is_in_run_0:
            applied, last = applied_position(table), self._log.last
            self._sessions[applied] = sessions_checksum(table)
            self._sessions[last] = sessions_checksum(table, self._between(applied.op, last.op))

    @property
    def _is_in_run_0(self) -> bool:
        return not self._disk.meta.history.run_at(self._log.last).id

    @property
    def own(self) -> Tip | None:
        return self._at(self._log.last.op) if self._is_in_run_0 else None

    def _at(self, op: int) -> Tip | None:
        """That of the log if it ended at `op`. None if it lacks that entry."""
        log, entries, past = self._log, list[int](), 1
        if (view := log.view_at(op)) is None:
            return None
        for earlier in range(op, log.base.op, -1):
            entry = log.read(earlier, earlier, 0)[0]
            past = zlib.crc32(entry.body, zlib.crc32(b"%d " % entry.view, past))
            if entry.is_command:
                break
            entries.append(past)
        else:
            past = 0 if log.base.op else past
        return Tip(Position(view, op), tuple(entries[:_MOST_ENTRIES]), past, self._sessions_at(op))

    def _sessions_at(self, op: int) -> int:
        for (view, known), checksum in self._sessions.items():
            if self._log.view_at(known) == view and not any(e.is_command for e in self._between(op, known)):
                return checksum
        return 0

    def _between(self, one: int, other: int) -> Iterator[Entry]:
        """Those after the earlier op, up to the later."""
        return (self._log.read(op, op, 0)[0] for op in range(min(one, other) + 1, max(one, other) + 1))

    def agreeing(self, reports: Collection[Report]) -> list[Report]:
        """The reports of the disks whose whole logs are shown to be part of this one.

        An earlier first start may have shown that, although its winner's disk is gone.
        """
        history = self._disk.meta.history
        begun = {run for known in (history, *(r.history for r in reports)) for run in known.runs if run.tips}
        shared = [run for run in begun if _is_part_of(run, self.own, history)]

        def agrees(report: Report) -> bool:
            if report.tip is None or report.last > self._log.last:
                return False
            own = self._at(report.last.op)
            is_shown = any(_is_part_of(run, report.tip, report.history) for run in shared)
            return is_shown or (own is not None and own.agrees_with(report.tip))

        return [report for report in reports if report.last == START or agrees(report)]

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
        # One that has followed an earlier winner is part of each longer log that was listed then.
        longer = (tip for run in meta.history.runs for tip in run.tips if tip.position >= last)
        return any(_is_part_of(leaders[1], tip, meta.history) for tip in (self.own, *longer))


def _is_part_of(first: Run, tip: Tip | None, history: History) -> bool:
    """Whether a log of run 0 is part of that start's winner's: it was compared, or has followed it since."""
    is_listed = tip is not None and any(map(tip.agrees_with, first.tips))
    return is_listed or first.id in (run.id for run in history.runs)
