"""Copying a replica's state over the network, for a replica that is far behind or for a backup.

Owns both ends of the transfer. A snapshot holds committed entries only, so any replica may lend one. Making
one stops that replica for a moment, so followers are asked first.
"""

import asyncio
import contextlib
import itertools
import os
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.copies import DamagedRows
from rbfoundry.ledger.disk import DiskUnusable, Identity, Position
from rbfoundry.ledger.storage.full import is_full
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.ledger.timing import IDLE_LOAN_SECONDS, REPLACED_SECONDS, TICK_SECONDS, TRANSFER_SECONDS
from rbfoundry.net.ledger_wire import ROWS, Borrow, Doubt, Fetch, Loan
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.replica.drafts import ID_BYTES, Draft
from rbfoundry.replica.rows import Rows, write_piece
from rbfoundry.replica.threads import off_the_loop
from rbfoundry.system.durable import sync_path

CHUNK_BYTES = 4 << 20
MAX_LOANS = 8


@dataclass
class _Lent:
    loan: Loan
    used_at: float
    rows: Rows | None


class Lender:
    def __init__(self, volume: Volume, on_failure: Callable[[Exception], None]) -> None:
        """`on_failure` is told if the replica's own table cannot be read."""
        self._volume, self._on_failure = volume, on_failure
        self._lent: dict[str, _Lent] = {}
        self._ended: list[str] = []

    def lend(self, identity: Identity, applied: Position, as_rows: bool) -> Loan:
        if len(self._lent) >= MAX_LOANS:
            self._end(min(self._lent, key=lambda name: self._lent[name].used_at))
        folder = self._volume.folder / f"lent-{os.urandom(8).hex()}"
        table = self._volume.table
        if as_rows:
            rows, files = Rows(table), {ROWS: (table.size_bytes + table.unflushed_bytes) * 11 // 10}
        else:
            table.copy_to(folder)
            rows, files = None, {file.name: file.stat().st_size for file in os.scandir(folder)}
        meta = self._volume.meta
        loan = Loan(folder.name, identity, applied, files, meta.history, meta.view)
        self._lent[loan.name] = _Lent(loan, time.monotonic(), rows)
        return loan

    async def read(self, fetch: Fetch) -> bytes:
        lent = self._lent.get(fetch.loan)
        if lent is None or fetch.file not in lent.loan.files:
            raise Refused("that snapshot is no longer on loan")
        lent.used_at = time.monotonic()
        if lent.rows is not None:
            try:
                return lent.rows.piece(fetch.offset)
            except (OSError, DiskUnusable) as error:
                self._on_failure(error)
                raise Refused(f"cannot read the rows: {error}") from error
        try:
            return await off_the_loop(
                partial(_chunk, self._volume.folder / fetch.loan / fetch.file, fetch.offset)
            )
        except OSError as error:
            raise Refused(f"cannot read the snapshot: {error}") from error

    async def end_idle_loans(self) -> None:
        while True:
            await asyncio.sleep(REPLACED_SECONDS)
            now = time.monotonic()
            for name in [name for name, lent in self._lent.items() if now - lent.used_at > IDLE_LOAN_SECONDS]:
                self._end(name)
            while self._ended:
                await off_the_loop(partial(self._delete, self._ended.pop()))

    def close(self) -> None:
        for name in (*self._lent, *self._ended):
            self._delete(name)
        self._lent.clear()

    def _end(self, name: str) -> None:
        del self._lent[name]
        self._ended.append(name)

    def _delete(self, name: str) -> None:
        shutil.rmtree(self._volume.folder / name, ignore_errors=True)


def _chunk(path: Path, offset: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(CHUNK_BYTES)


class Borrower:
    """Its calls raise Unreachable or Refused.

    While `has_choice` says that another replica could lend, a call is given up after `patience` seconds. The
    copy goes on while pieces come, or a large one would never end under leaders that change often.
    """

    def __init__(
        self,
        channel: Channel,
        has_choice: Callable[[], bool] = lambda: False,
        patience: float = REPLACED_SECONDS,
    ) -> None:
        self._channel, self._patience = channel, patience
        self._has_choice = has_choice

    async def borrow(self, through: int, *, or_rows: bool = False) -> Loan:
        loan: Loan = await self._call(Borrow(through, FORMAT_VERSION, or_rows), Loan)
        return loan

    async def doubt(self, damage: DiskUnusable) -> None:
        """Tell the lender, which would otherwise count as sound until its own scrub got that far."""
        with contextlib.suppress(Unreachable, Refused):
            await self._call(Doubt(damage.near if isinstance(damage, DamagedRows) else b""), bool)

    async def make_ready(self, loan: Loan, draft: Draft, lender: int, own_state: Path | None = None) -> None:
        """Leave in the draft just those of the loan's table files that it or `own_state` has already."""
        for name in await asyncio.to_thread(draft.gather, loan, own_state):
            offset = max(loan.files[name] - ID_BYTES, 0)
            ending: bytes = await self._call(Fetch(loan.name, name, offset), bytes)
            await asyncio.to_thread(draft.keep_if_same, name, offset, ending)
        await asyncio.to_thread(draft.take_stock, loan, lender, own_state)

    async def download(self, loan: Loan, draft: Draft, *, may_fill_disk: bool = False) -> None:
        """Copy what a draft that was made ready for this loan still lacks, and sync it.

        If it `may_fill_disk`, the files that are whole stay when there is no room for the next.
        """
        try:
            if ROWS in loan.files:
                await self._download_rows(loan, draft.folder)
            for name in () if ROWS in loan.files else draft.missing:
                await self._download_file(loan, name, draft)
            await asyncio.to_thread(sync_path, draft.folder)
        except OSError as error:  # A sync that has failed cannot be tried again.
            await off_the_loop(draft.drop_arriving if may_fill_disk and is_full(error) else draft.discard)
            raise

    async def _download_rows(self, loan: Loan, folder: Path) -> None:
        with contextlib.closing(RocksTable(folder, dense=True)) as table:
            pieces = itertools.count()
            while piece := await self._call(Fetch(loan.name, ROWS, next(pieces)), bytes):
                write_piece(table, piece)
            table.flush(wait=False)
            while table.flushing:
                await asyncio.sleep(TICK_SECONDS)

    async def _download_file(self, loan: Loan, name: str, draft: Draft) -> None:
        size = loan.files[name]
        with draft.arriving.open("xb") as file:
            for offset in range(0, size, CHUNK_BYTES):
                chunk: bytes = await self._call(Fetch(loan.name, name, offset), bytes)
                await asyncio.to_thread(file.write, chunk)
            if file.tell() != size:
                raise Refused(f"snapshot file {name} has {file.tell()} bytes, and should have {size}")
            file.flush()
            await asyncio.to_thread(os.fsync, file.fileno())
        draft.add(name, size)

    async def _call(self, request: Borrow | Fetch | Doubt, reply_type: type) -> Any:
        calling: asyncio.Task[Any] = asyncio.create_task(
            self._channel.call(request, reply_type, TRANSFER_SECONDS)
        )
        try:
            while True:
                await asyncio.wait([calling], timeout=self._patience)
                if calling.done():
                    return calling.result()
                if self._has_choice():
                    raise Unreachable("it is silent, and another replica can lend now")
        finally:
            if not calling.cancel():
                calling.exception()  # If the caller was cancelled, asyncio need not report it.
