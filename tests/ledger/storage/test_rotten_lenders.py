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

from rbfoundry.ledger.disk import DiskUnusable
from rbfoundry.ledger.leadership import BATCHES_IN_FLIGHT
from rbfoundry.ledger.state import note_upgrade
from rbfoundry.ledger.storage import volume
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.replica import incarnation, scrubber
from testbed.ledger.rig import ALL, write
from tests.ledger.disks import flip, never_compact
from tests.ledger.replicas import PATIENCE, fill, leader_of, rig, start_settled, trial, until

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


def test_a_flipped_bit_anywhere_in_a_table_file_is_refused_or_changes_no_row(tmp_path):
    """Reading every row passes over the filters. RocksDB does without a filter that fails its checksum."""
    random = Random(0)
    rows = {random.randbytes(16): random.randbytes(40) for _ in range(2000)}
    with closing(RocksTable(tmp_path / "sound")) as table:
        table.write(rows), table.flush(wait=True)
    (file,), refused = (tmp_path / "sound").glob("*.sst"), 0
    size = file.stat().st_size
    for place in (places := [*range(0, size, 4001), *range(size - 6000, size, 97)]):
        shutil.rmtree(copy := tmp_path / "copy", ignore_errors=True)
        flip(shutil.copytree(file.parent, copy) / file.name, place)
        try:
            with closing(RocksTable(copy, read_only=True)) as table:
                assert table.verify(b"", 1 << 40) is None
        except DiskUnusable:
            refused += 1
            continue
        with closing(RocksTable(copy)) as table:
            assert {key: table.get(key) for key in rows} == dict(table.scan(b"", reverse=True)) == rows
    assert 0 < refused < len(places)
