"""A copy of a state replaces nothing until all of it has been verified."""

import contextlib
import os
import shutil
import signal
from contextlib import closing
from functools import partial
from pathlib import Path
from random import Random

import pytest

from rbfoundry.ledger import copies
from rbfoundry.ledger.disk import DiskUnusable
from rbfoundry.ledger.leadership import BATCHES_IN_FLIGHT
from rbfoundry.ledger.state import note_upgrade
from rbfoundry.ledger.storage import restore, volume
from rbfoundry.ledger.storage.folder import format_ledger
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.replica import incarnation, scrubber
from testbed.ledger.rig import ALL, read, write
from tests.ledger.disks import flip, never_compact
from tests.ledger.replicas import PATIENCE, command, fill, leader_of, rig, start_settled, trial, until

__all__ = ["rig"]

ROTTEN_VALUE = Random(0).randbytes(50_000)


def as_if_large(data: Path) -> None:
    """As in a large state, opening tests only the first rows, and no scrub reaches the rest in time.

    Each loan is noted. A file "first" in `data` names the next lender, and a file "only" every lender.
    """
    never_compact()
    volume.VERIFIED_AT_OPEN = 1
    volume.Volume.scrub = lambda *_: False
    scrubber.REST_SECONDS = 3600
    lend = incarnation.Incarnation.lend

    async def in_turn(self, borrow):
        number = str(self.machine.index + 1)
        for name in "first", "only":
            with contextlib.suppress(FileNotFoundError):
                if (data / name).read_text() != number:
                    raise incarnation.Refused("another replica is to lend")
        loan = await lend(self, borrow)
        with (data / "lenders").open("a") as lenders:
            lenders.write(number)
        (data / "first").unlink(missing_ok=True)
        return loan

    incarnation.Incarnation.lend = in_turn


def rot(folder: Path) -> None:
    (file,) = (file for file in folder.glob("state-*/*.sst") if ROTTEN_VALUE[:100] in file.read_bytes())
    flip(file, file.read_bytes().index(ROTTEN_VALUE[:100]) + 1000)


async def save_deep_row(client) -> dict[bytes, bytes]:
    """Its block lies in the middle of a table file, and no query reads it."""
    saved = {b"%c" % key: os.urandom(50_000) for key in b"abcdwxy"} | {b"m": ROTTEN_VALUE}
    await write(client, saved)
    return saved


async def stop_and_outrun(rig, client, number: int) -> dict[bytes, bytes]:
    rig.kill(number, signal_number=signal.SIGTERM)
    others = [folder for other, folder in enumerate(rig.folders, 1) if other != number]
    saved = {}
    for _ in range(BATCHES_IN_FLIGHT + 1):  # The first would wait for it in the leader's connection.
        saved |= await fill(client, f"z{os.urandom(4).hex()}", 1)
    last = max(file.name for folder in others for file in folder.glob("log-*"))
    while any(min(folder.glob("log-*")).name <= last for folder in others):
        saved |= await fill(client, f"z{os.urandom(4).hex()}", 5, size=5000)
    return saved


async def rows_once_level(rig, client, number: int) -> dict[bytes, bytes]:
    assert await client.settle(PATIENCE)
    await until(client, lambda health: len({replica.applied for replica in health.replicas}) == 1)
    rig.kill(number, signal_number=signal.SIGTERM)
    with closing(volume.Volume(rig.folders[number - 1])) as filled:
        return dict(filled.table.scan(b""))


@pytest.mark.parametrize("disk", ["behind", "empty", "of another basis"])
@trial
async def test_a_lenders_rotten_block_is_refused_and_another_replica_lends(rig, client, disk):
    await start_settled(rig, client, *ALL, prepare=(prepare := partial(as_if_large, rig.data)))
    saved, leader = await save_deep_row(client), await leader_of(client)
    borrower, lender = leader % 5 + 1, (leader + 1) % 5 + 1
    saved |= await stop_and_outrun(rig, client, borrower)
    if disk == "empty":
        rig.wipe(borrower)
    elif disk == "of another basis":
        with closing(volume.Volume(rig.folders[borrower - 1])) as upgraded:
            note_upgrade(upgraded.table, 7), upgraded.table.flush(wait=True)
    rot(rig.folders[lender - 1])
    (rig.data / "first").write_text(str(lender)), (rig.data / "lenders").write_text("")
    rig.start(borrower, prepare=prepare)
    assert saved.items() <= (await rows_once_level(rig, client, borrower)).items()
    first, *others = (rig.data / "lenders").read_text()
    assert first == str(lender) and others
    assert not any(rig.folders[borrower - 1].glob("set-aside-*"))


@trial
async def test_a_borrowers_own_rotten_file_is_not_used_again(rig, client):
    await start_settled(rig, client, *ALL, prepare=(prepare := partial(as_if_large, rig.data)))
    saved, leader = await save_deep_row(client), await leader_of(client)
    borrower, lender = leader % 5 + 1, (leader + 1) % 5 + 1
    (rig.data / "only").write_text(str(lender))
    for turn in range(2):  # The first copy gives it the lender's files, which the second would reuse.
        saved |= await stop_and_outrun(rig, client, borrower)
        if turn:
            rot(rig.folders[borrower - 1])
        rig.start(borrower, prepare=prepare)
        assert await client.settle(PATIENCE)
    assert saved.items() <= (await rows_once_level(rig, client, borrower)).items()


@pytest.mark.parametrize("level", ["newest", "oldest"])
def test_a_flipped_bit_in_any_block_of_a_table_file_is_refused(tmp_path, level):
    """The filter lies between the rows and the index, and no reading of the rows needs it."""
    random, (folder, *_) = Random(0), format_ledger(tmp_path / "sound")
    with closing(volume.Volume(folder)) as sound:
        sound.table.write({random.randbytes(16): b"" for _ in range(40_000)}), sound.table.flush(wait=True)
        if level == "oldest":
            sound.table._db.compact_range(None, None)
    (file,) = folder.glob("state-*/*.sst")
    for place in range(0, file.stat().st_size - 100, 19_997):
        shutil.rmtree(copy := tmp_path / "copy", ignore_errors=True)
        flip(damaged := shutil.copytree(folder, copy) / file.relative_to(folder), place)
        with pytest.raises(DiskUnusable), closing(RocksTable(damaged.parent, read_only=True)) as refill:
            refill.verify(b"", 1 << 40)
        with pytest.raises(DiskUnusable):
            restore.verify(copy)


def test_the_filter_of_every_file_is_verified_and_not_only_those_that_open_with_the_table(tmp_path):
    random = Random(0)
    with closing(RocksTable(sound := tmp_path / "sound")) as table:
        for first in range(24):
            table.write({bytes([first]) + random.randbytes(15): b"" for _ in range(3000)})
            table._db.compact_range(bytes([first]), bytes([first + 1]))
    files = list(sound.glob("*.sst"))
    assert len(files) == 24
    for file in files:
        shutil.rmtree(copy := tmp_path / "copy", ignore_errors=True)
        flip(shutil.copytree(sound, copy) / file.name, file.stat().st_size - 4000)  # Its filter has 6 kB.
        with pytest.raises(DiskUnusable), closing(RocksTable(copy, read_only=True)) as table:
            table.verify(b"", 1 << 40)


def past_a_large_start(data: Path) -> None:
    """The disks are too full for a scrub."""
    as_if_large(data)
    incarnation.bulk_reserve = lambda *_: 1 << 60
    copies.STEP_BYTES, scrubber.RECHECKED_STEPS = 1, 2


@pytest.mark.parametrize("borrower", ["replica", "backup"])
@trial
async def test_a_lender_hears_where_its_copy_failed_and_sets_its_own_disk_aside(rig, client, borrower):
    await start_settled(rig, client, *ALL, prepare=(prepare := partial(past_a_large_start, rig.data)))
    saved, leader = await save_deep_row(client), await leader_of(client)
    behind, lender = leader % 5 + 1, (leader + 1) % 5 + 1
    saved |= await stop_and_outrun(rig, client, behind)
    rot(rig.folders[lender - 1])
    (rig.data / "only").write_text(str(lender))
    if borrower == "replica":
        rig.start(behind, prepare=prepare)
    else:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(volume, "VERIFIED_AT_OPEN", 1), patch.setattr(copies, "STEP_BYTES", 1)
            assert (await command("backup", rig.data / "backup", *rig.options)).exit_code == 1
    await until(client, lambda _: any(rig.folders[lender - 1].glob("set-aside-*/reason.txt")))
    (rig.data / "only").unlink()
    assert await read(client, saved) == saved


def test_a_scrub_of_a_copy_reads_the_filters_that_a_scrub_in_place_has_passed(tmp_path):
    random, (folder, *_) = Random(0), format_ledger(tmp_path / "data")
    with closing(volume.Volume(folder)) as opened:
        for first in range(1, 25):
            opened.table.write({bytes([first]) + random.randbytes(15): b"" for _ in range(3000)})
            opened.table._db.compact_range(bytes([first]), bytes([first + 1]))
        for file in sorted(opened.table.folder.glob("*.sst")):
            opened.begin_scrub(in_place=True), opened.scrub(400 * 3000 * 23)
            flip(file, place := file.stat().st_size - 4000)
            with pytest.raises(DiskUnusable):
                opened.begin_scrub(), opened.scrub(1 << 40)
            flip(file, place), opened.begin_scrub(), opened.scrub(1 << 40)
