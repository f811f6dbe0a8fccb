"""What a large ledger needs: bounded files and memory, and copies that go on from where they stopped."""

import asyncio
import os
import signal
from collections import Counter
from contextlib import closing
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest

from rbfoundry.ledger.disk import START, Identity, Meta
from rbfoundry.ledger.storage import table, volume
from rbfoundry.ledger.storage.restore import restore
from rbfoundry.ledger.timing import PATIENCE_TICKS
from rbfoundry.net.credentials import Role
from rbfoundry.net.ledger_wire import Fetch
from rbfoundry.replica import backups, drafts, incarnation, snapshots
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.rig import ALL, read
from testbed.ledger.world import World
from tests.ledger.disks import never_compact
from tests.ledger.replicas import PATIENCE, fill, leader_of, rig, start_settled, trial, until

__all__ = ["rig"]

FILES = 12


def test_a_table_opens_few_of_its_files(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "OPEN_FILES", 32)
    with closing(table.RocksTable(tmp_path)) as many:
        for number in range(100):
            many.write({b"%03d" % number: b""})
            many._db.compact_range(b"%03d" % number, None)
        assert (many.file_count, len(list(many.scan(b"")))) == (100, 100)
        assert sum(file.path.startswith(str(tmp_path)) for file in psutil.Process().open_files()) < 40


def test_the_cache_lets_go_of_files_that_were_replaced(tmp_path):
    with closing(table.RocksTable(tmp_path)) as small:
        for _ in range(20):
            small.write({b"%03d" % number: os.urandom(10_000) for number in range(100)})
            small._db.compact_range(None, None)
            assert len(list(small.scan(b""))) == 100
        assert small._db.property_int_value("rocksdb.block-cache-usage") < 5 * small.size_bytes


def table_of(folder: Path, *values: bytes) -> table.RocksTable:
    """It has a file for each value. Two such tables have files of the same names and sizes."""
    made = table.RocksTable(folder)
    for number, value in enumerate(values):
        made.write({b"%d" % number: value}), made.flush(wait=True)
    return made


def borrower_from(lent: table.RocksTable) -> snapshots.Borrower:
    lender = snapshots.Lender(Mock(folder=lent.folder.parent, table=lent), Mock())

    async def call(request, *_):
        if isinstance(request, Fetch):
            return await lender.read(request)
        return lender.lend(Identity("ledger"), START, as_rows=False)

    return snapshots.Borrower(Mock(call=call))


async def fetched(lent: table.RocksTable, draft: drafts.Draft, own: Path | None = None) -> list[str]:
    """The table files that a copy had to fetch. It must then equal the table."""
    loan = await (borrower := borrower_from(lent)).borrow(0)
    await borrower.make_ready(loan, draft, 3, own)
    await borrower.download(loan, draft)
    with closing(table.RocksTable(draft.folder, read_only=True)) as copy:
        assert list(copy.scan(b"")) == list(lent.scan(b""))
    return sorted(name for name in draft.missing if name.endswith(".sst"))


@pytest.mark.parametrize("held_in", ["draft", "own state"])
def test_a_copy_keeps_no_other_file_of_the_same_name_size_time_and_inode(tmp_path, held_in):
    draft, folder = drafts.Draft(tmp_path / "draft"), tmp_path / "lent"
    with closing(table_of(folder, b"first")) as lent:
        asyncio.run(fetched(lent, draft))
    own = draft.folder.rename(tmp_path / "own") if held_in == "own state" else None
    table_of(tmp_path / "other", b"other").close()
    (file,) = folder.glob("*.sst")
    before = file.stat()
    for one in (tmp_path / "other").iterdir():
        (folder / one.name).write_bytes(one.read_bytes())
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert (file.stat().st_size, file.stat().st_ino) == (before.st_size, before.st_ino)
    with closing(table.RocksTable(folder)) as lent:
        assert asyncio.run(fetched(lent, draft, own)) == [file.name]


def test_a_copy_keeps_the_whole_files_of_its_draft_and_its_own_state_whatever_their_times(tmp_path):
    draft, own = drafts.Draft(tmp_path / "draft"), tmp_path / "own"
    with closing(table_of(tmp_path / "lent", *(os.urandom(50_000) for _ in range(3)))) as lent:
        kept, owned, short = (draft.folder / name for name in asyncio.run(fetched(lent, draft)))
        own.mkdir(), owned.rename(own / owned.name), os.truncate(short, 40_000), os.utime(kept, (0, 0))
        (stray := draft.folder / "999999.sst").touch()
        assert asyncio.run(fetched(lent, draft, own)) == [short.name]
    assert (draft.shared_bytes, stray.exists()) == (owned.stat().st_size, False)
    spare = kept.read_bytes()[-drafts.ID_BYTES // 2 :]
    assert b"session.identity" in spare and b"riginal.file.number" in spare


def watch_copies(data: Path, most_log: int = volume.MAX_PINNED_LOG_BYTES) -> None:
    """Each table file that arrives is noted. While `data` holds a file "hold", a copy waits after four."""
    never_compact()
    volume.MAX_PINNED_LOG_BYTES, drafts.BYTES_A_SECOND = most_log, 1
    snapshots.Borrower._download_file = noting(data)


def noting(data: Path):
    download = snapshots.Borrower._download_file

    async def download_file(borrower, loan, name, draft) -> None:
        while len(copied(data)) >= 4 and (data / "hold").exists():
            (data / "held").touch()
            await asyncio.sleep(0.02)
        await download(borrower, loan, name, draft)
        with (data / "copied").open("a") as notes:
            notes.write(f"{name}\n" * name.endswith(".sst"))

    return download_file


def copied(data: Path) -> Counter[str]:
    return Counter((data / "copied").read_text().split() if (data / "copied").exists() else ())


async def many_files(rig, client, prepare) -> dict[bytes, bytes]:
    await start_settled(rig, client, *ALL, prepare=prepare)
    saved = {}
    while any(len(list(folder.glob("state-*/*.sst"))) < FILES for folder in rig.folders):
        saved |= await fill(client, f"{len(saved)}", 5, size=5000)
    assert await client.settle(PATIENCE)
    (rig.data / "copied").unlink(missing_ok=True)
    (rig.data / "hold").touch()
    return saved


async def held_refill(rig, client, prepare) -> tuple[dict[bytes, bytes], int]:
    saved = await many_files(rig, client, prepare)
    emptied = await leader_of(client) % len(ALL) + 1
    rig.kill(emptied), rig.wipe(emptied), rig.start(emptied, prepare=prepare)
    await until(client, lambda _: (rig.data / "held").exists())
    return saved, emptied


async def ends_whole(rig, client, saved: dict[bytes, bytes], emptied: int) -> None:
    (rig.data / "hold").unlink()
    await until(client, lambda health: health.margin == 2)
    assert max(copied(rig.data).values()) == 1
    assert await read(client, saved) == saved and await client.settle(PATIENCE)
    await until(client, lambda health: len({replica.applied for replica in health.replicas}) == 1)
    rig.kill(emptied, signal_number=signal.SIGTERM)
    with closing(volume.Volume(rig.folders[emptied - 1])) as filled:
        assert {key: filled.table.get(key) for key in saved} == saved


@pytest.mark.parametrize("killed", ["borrower", "lender"])
@trial
async def test_a_refill_goes_on_from_the_files_that_it_has(rig, client, killed):
    saved, emptied = await held_refill(rig, client, prepare := partial(watch_copies, rig.data))
    lender = int((rig.folders[emptied - 1] / "incoming" / "lender").read_text()) + 1
    rig.kill(number := emptied if killed == "borrower" else lender)
    rig.start(number, prepare=prepare)
    await ends_whole(rig, client, saved, emptied)


@trial
async def test_a_refill_that_outlasts_the_log_then_fetches_only_what_has_changed(rig, client):
    saved, emptied = await held_refill(rig, client, partial(watch_copies, rig.data, 4096))
    others = [folder for number, folder in enumerate(rig.folders, 1) if number != emptied]
    last = max(file.name for folder in others for file in folder.glob("log-*"))
    while any(min(folder.glob("log-*")).name <= last for folder in others):
        saved |= await fill(client, os.urandom(8).hex(), 5, size=5000)
    await ends_whole(rig, client, saved, emptied)
    assert not (rig.folders[emptied - 1] / "state-1").exists()


@trial
async def test_a_backup_goes_on_from_the_files_that_an_interrupted_one_left(rig, client, monkeypatch):
    saved = await many_files(rig, client, never_compact)
    monkeypatch.setattr(snapshots.Borrower, "_download_file", noting(rig.data))
    monkeypatch.setattr(drafts, "BYTES_A_SECOND", 1)
    parent = rig.data / "backups"
    with closing(rig.client(Role.OPERATOR)) as operator:
        first = asyncio.create_task(backups.back_up(operator, parent / "monday"))
        await until(client, lambda _: (rig.data / "held").exists())
        first.cancel(), await asyncio.wait([first])
        saved |= await fill(client, "later")
        (rig.data / "hold").unlink()
        await backups.back_up(operator, parent / "tuesday")
    assert (max(copied(rig.data).values()), os.listdir(parent)) == (1, ["tuesday"])
    restore(parent / "tuesday", rig.data / "new", b"")
    with closing(volume.Volume(rig.data / "new" / "replica-1")) as restored:
        assert {key: restored.table.get(key) for key in saved} == saved


def mark_leaders_that_lend(data: Path) -> None:
    lend = incarnation.Incarnation.lend

    def marking(self, borrow):
        (data / f"asked-{'leader' if self.machine.leadership else 'follower'}").touch()
        return lend(self, borrow)

    incarnation.Incarnation.lend = marking


@trial
async def test_a_backup_asks_a_follower(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(mark_leaders_that_lend, rig.data))
    with closing(rig.client(Role.OPERATOR)) as operator:
        await backups.back_up(operator, rig.data / "backup")
    assert [file.name for file in rig.data.glob("asked-*")] == ["asked-follower"]


def test_a_follower_is_named_to_lend_and_the_log_is_kept_for_the_one_that_copies():
    (world := World(0)).run(200)
    leader, emptied, *_ = sorted(world.processes, key=lambda process: not process.machine.leadership)
    index, leading = emptied.machine.index, leader.machine.leadership
    leader.checkpoint(20), world.crash(index)
    world.disks[index], world.bad = MemoryDisk(Meta()), {index}
    world.restart(index)
    while (source := world.processes[index].machine.snapshot_source) is None:
        world.run(0.01)
    assert source not in (index, leader.machine.index)
    assert leading.oldest_needed(PATIENCE_TICKS) <= leader.machine.log.base.op
