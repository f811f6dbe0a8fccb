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
from rbfoundry.net.ledger_wire import Loan
from rbfoundry.replica import backups, drafts, incarnation, snapshots
from rbfoundry.replica.snapshots import Lender
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.rig import ALL, read
from testbed.ledger.world import World
from tests.ledger.test_disk_faults import never_compact
from tests.ledger.test_processes import PATIENCE, fill, leader_of, rig, start_settled, trial, until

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


def test_a_draft_keeps_only_whole_files_of_the_loan_and_takes_those_of_its_own_state(tmp_path):
    names = [f"{number}.sst" for number in range(5)]
    loan = Loan("", Identity("ledger"), START, dict.fromkeys(names, 1), written=dict.fromkeys(names, 7))
    (own := tmp_path / "own").mkdir(), (folder := tmp_path / "draft").mkdir()
    found = {
        folder / "0.sst": 7,
        folder / "1.sst": 8,
        folder / "9.sst": 7,
        own / "2.sst": 7,
        own / "3.sst": 8,
    }
    for file, written in found.items():
        file.write_bytes(b"x"), os.utime(file, ns=(written, written))
    (draft := drafts.Draft(folder)).make_ready(loan, 3, own)
    assert list(draft.missing) == ["1.sst", "3.sst", "4.sst"]
    assert sorted(file.name for file in folder.glob("*.sst")) == ["0.sst", "2.sst"]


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


def test_a_replicas_own_file_is_not_taken_for_one_that_its_lender_wrote_in_the_same_instant(tmp_path):
    theirs, own = tmp_path / "theirs", tmp_path / "own"
    for folder in theirs, own:
        folder.mkdir()
        (folder / "000015.sst").write_text(folder.name[:3])
        os.utime(folder / "000015.sst", ns=(10**18, 10**18))
    volume = Mock(folder=tmp_path)
    volume.table.copy_to = theirs.rename
    loan = Lender(volume, Mock()).lend(Mock(), Mock(), as_rows=False)
    (draft := drafts.Draft(tmp_path / "draft")).make_ready(loan, 3, own)
    assert draft.missing == {"000015.sst": 3}
