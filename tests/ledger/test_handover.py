"""A replica that is stopped on purpose goes on as the same life, but only on its very own files."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from rbfoundry.ledger.disk import Identity, Meta
from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.messages import Standing
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.replica import handover
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.rig import ALL, read
from tests.ledger.test_moves import under_load
from tests.ledger.test_processes import assert_silent, fill, rig, start_settled, trial

__all__ = ["rig"]


def stop(rig, *numbers: int) -> None:
    rig.kill(*numbers, signal_number=signal.SIGTERM)


@trial
async def test_with_two_machines_lost_the_others_restart_under_load(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(1, 2), rig.wipe(1, 2)
    async with under_load(rig):
        for turn, numbers in enumerate([(3,), (4,), (5,), (3, 4, 5), (4, 5)]):
            await fill(client, f"turn-{turn}")
            stop(rig, *numbers), rig.start(*numbers)


async def assert_an_old_disk_waits(rig, client, put_back) -> None:
    await start_settled(rig, client, *ALL)
    stop(rig, 3), rig.copy_disk(3)
    await start_settled(rig, client, 3)
    stop(rig, 4, 5)
    saved = await fill(client, "saved")
    stop(rig, 1, 2, 3), put_back(3), rig.start(3, 4, 5)
    await assert_silent(client)
    rig.start(1, 2)
    assert await read(client, saved) == saved


@trial
async def test_an_old_disk_cannot_outvote_saved_writes_after_stops_on_purpose(rig, client):
    await assert_an_old_disk_waits(rig, client, rig.put_back_old_disk)


@trial
async def test_nor_can_old_files_beside_the_same_meta_file(rig, client):
    def put_back(number: int) -> None:
        folder = rig.folders[number - 1]
        for path in layout.own_files(folder)[1:]:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for path in layout.own_files(rig.data / f"old-{number}")[1:]:
            path.rename(folder / path.name)

    await assert_an_old_disk_waits(rig, client, put_back)


def recovered(index: int = 0) -> Machine:
    machine = Machine(index, 7, MemoryDisk(Meta(Identity("ledger"), blank=False)), 0)
    machine.standing = Standing.RECOVERED
    return machine


@pytest.fixture
def folder(tmp_path):
    handover.take(folder := layout.format_ledger(tmp_path)[0])
    handover.leave(folder, recovered().memory())
    return folder


def test_a_note_is_used_once(folder):
    assert (handover.take(folder), handover.take(folder)) == (recovered().memory(), None)


def reopen(folder: Path, _) -> None:
    Volume(folder).close()


def cut_short(folder: Path, _) -> None:
    os.truncate(handover.note_of(folder), 50)


def upgrade(_, patch) -> None:
    patch.setattr(handover, "FORMAT_VERSION", handover.FORMAT_VERSION + 1)


def be_another_user(_, patch) -> None:
    patch.setattr(os, "geteuid", lambda: 54321)


@pytest.mark.parametrize("meanwhile", [reopen, cut_short, upgrade, be_another_user])
def test_a_note_is_void_after_anything_else(folder, monkeypatch, meanwhile):
    meanwhile(folder, monkeypatch)
    assert handover.take(folder) is None and not handover.note_of(folder).exists()


def test_a_folder_that_is_started_under_another_number_begins_a_new_life():
    other = Machine(1, 8, recovered().disk, 0)
    other.resume(recovered().memory())
    assert (other.life, other.standing) == (8, Standing.DOUBTFUL)
