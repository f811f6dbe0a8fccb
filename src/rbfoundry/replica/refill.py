"""How a replica that is far behind gets another's state: whom it asks, and what it does without room.

A copy that is interrupted goes on from the files that it has. If one lasts longer than the leader can keep
its log, the next fetches only what has changed meanwhile, so each is shorter until the log suffices.
A copy replaces nothing until every row of it has been read, so one disk's damage never reaches another.
"""

import asyncio
import contextlib
import errno
import logging
import shutil
import time
from collections.abc import Callable

from rbfoundry.ledger import copies
from rbfoundry.ledger.disk import REPLICAS, DiskUnusable
from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.storage.folder import dispensable
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.ledger.storage.volume import COPY_BYTES, Volume
from rbfoundry.ledger.timing import HOLD_SECONDS, REPLACED_SECONDS, STALE_LOAN_SECONDS
from rbfoundry.net.ledger_wire import Loan
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.replica.drafts import Draft
from rbfoundry.replica.snapshots import Borrower
from rbfoundry.replica.threads import off_the_loop

_log = logging.getLogger(__name__)


class NeedsOwnRoom(Exception):
    """The leader's state fits only in the place of this replica's, which the others have outdone."""


class Refill:
    def __init__(
        self,
        machine: Machine,
        volume: Volume,
        connect: Callable[[int], Channel],
        install: Callable[[Loan, RocksTable], bool],
    ) -> None:
        """`install` says whether it has taken the table over, which it does even if it then fails."""
        self._machine, self._volume = machine, volume
        self._connect, self._install = connect, install
        self._draft = Draft(volume.incoming)
        self._failures = 0
        self._shares_own_files = True
        self.is_downloading = False
        self.short_of_room: str | None = None
        """What an operator must do before it can go on."""

    async def fetch(self, source: int, applied: int) -> None:
        """One try at a state later than `applied`. The leader has named the `source`."""
        lender, diverged = self._choose(source), self._machine.diverged
        self._failures += 1
        # A connection of its own keeps heartbeats from queueing behind the files.
        channel = self._connect(lender)
        borrower = Borrower(
            channel,
            lambda: self._machine.leader not in (None, lender),
            REPLACED_SECONDS * self._failures,  # Any lender is silent while it makes a large snapshot.
        )
        try:
            loan = await borrower.borrow(applied + (not diverged), or_rows=diverged)
            if loan.identity != self._volume.meta.identity:
                raise Refused("its disk is not one of this ledger's")
            own_state = self._volume.table.folder if self._shares_own_files else None
            await borrower.make_ready(loan, self._draft, lender, own_state)
            await self._wait_for_room(loan)
            self.is_downloading = True
            await borrower.download(loan, self._draft)
            await self._verify(loan)
            self._open(loan)
        except (Unreachable, Refused, DiskUnusable) as error:
            self.is_downloading = False
            _log.warning("no snapshot from replica %d: %s", lender + 1, error)
            if isinstance(error, DiskUnusable):
                await borrower.doubt(error)
            await asyncio.sleep(HOLD_SECONDS)
        finally:
            self.is_downloading = False
            channel.close()

    async def give_up(self) -> None:
        """The replica has caught up by the log."""
        await off_the_loop(self._draft.discard)

    def _choose(self, source: int) -> int:
        """Any applied state is saved, so the others take turns with a lender that fails."""
        others = [index for index in range(REPLICAS) if index != self._machine.index]
        if (earlier := self._draft.lender) in others:
            return earlier
        others.sort(key=lambda index: (index != source, index == self._machine.leader))
        return others[self._failures % len(others)]

    async def _verify(self, loan: Loan) -> None:
        """The files stay in the draft meanwhile, so a restart need not fetch them again."""
        try:
            with contextlib.closing(RocksTable(self._draft.folder, read_only=True)) as copy:
                for _ in copies.verification(copy, loan.position):
                    await asyncio.sleep(0)
        except (DiskUnusable, OSError) as error:
            if isinstance(error, OSError) and error.errno != errno.EIO:
                raise
            # The damage may be in a file that it took from its own state, and would take again.
            self._shares_own_files &= not self._draft.shared_bytes
            await off_the_loop(self._draft.discard)
            raise

    def _open(self, loan: Loan) -> None:
        self._draft.finish()
        folder = self._volume.take(self._volume.incoming)
        with contextlib.ExitStack() as unused:
            unused.callback(self._draft.discard)
            unused.callback(shutil.rmtree, folder, ignore_errors=True)
            unused.callback((table := RocksTable(folder)).close)
            if self._install(loan, table):
                unused.pop_all()
                self._failures, self._shares_own_files = 0, True

    async def _wait_for_room(self, loan: Loan) -> None:
        """A copy that filled the disk would end this incarnation, and the next would only begin it again."""
        machine, volume = self._machine, self._volume
        needed = sum(self._draft.missing.values()) + COPY_BYTES
        stale_at = time.monotonic() + STALE_LOAN_SECONDS
        if (free := shutil.disk_usage(volume.folder).free) >= needed:
            self.short_of_room = None
            return
        self._failures = 0  # The lender is not at fault.
        advice = (
            f"it needs {(needed >> 20) + 1} MiB of free disk to copy the leader's state. "
            "Free some space, for example by moving a set-aside folder to another disk"
        )
        while free < needed and machine.snapshot_source is not None:
            damaged = dispensable(volume.folder, loan.identity)
            own = volume.bytes_held() - self._draft.shared_bytes
            if free + own + sum(file.stat().st_size for file in damaged) >= needed + COPY_BYTES:
                if machine.is_outdone_by(loan.identity, loan.position):
                    self.short_of_room = None  # It needs no operator.
                    if not damaged:
                        raise NeedsOwnRoom
                    for file in damaged:
                        file.unlink()
                    raise Refused("it has first deleted its damaged state and log, to make room")
                if time.monotonic() > stale_at:
                    self.short_of_room = advice
                    raise Refused("the disk has no room for it, and its own state is still needed")
            else:
                self.short_of_room = advice
            await asyncio.sleep(HOLD_SECONDS)
            free = shutil.disk_usage(volume.folder).free
        self.short_of_room = None
        raise Refused("the disk had no room for it")
