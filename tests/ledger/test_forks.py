"""A ledger and a copy of it have both run, and a folder of the copy takes the place of a lost disk."""

import asyncio
import shutil
import signal
from contextlib import closing
from types import SimpleNamespace

import pytest

from rbfoundry.ledger.disk import DiskDiffers, Entry, Identity, Meta, Position
from rbfoundry.ledger.forks import require_saved_entries
from rbfoundry.ledger.machine import Machine
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.rig import ALL, read
from tests.ledger.test_new_lists import copy_elsewhere, run_and_stop
from tests.ledger.test_processes import fill, rig, start_settled, trial, until

__all__ = ["rig"]


async def run(rig, label: str, count: int) -> dict[bytes, bytes]:
    with closing(rig.client()) as client:
        await start_settled(rig, client, *ALL)
        saved = await fill(client, label, count)
        await until(client, lambda health: all(r.applied == r.head > count for r in health.replicas))
        await asyncio.sleep(0.2)
    rig.kill(*ALL, signal_number=signal.SIGTERM)
    return saved


async def fork(rig, *numbers: int, starts: int = 1) -> dict[bytes, bytes]:
    """Returns what the original has saved, whose disks with those numbers are now the copy's."""
    original = rig.addresses, rig.folders
    copy_elsewhere(rig, *ALL)
    for start in range(starts):
        await run(rig, f"only in the copy {start}", 3)
    copies, (rig.addresses, rig.folders) = rig.folders, original
    saved = await run(rig, "saved", 20)
    rig.wipe(*numbers)
    for number in numbers:
        shutil.copytree(copies[number - 1], rig.folders[number - 1])
    return saved


def set_aside(rig) -> list[int]:
    return [number for number in ALL if any(rig.folders[number - 1].glob("set-aside-*"))]


async def assert_only_the_copies_go(rig, client, saved: dict[bytes, bytes], *numbers: int) -> None:
    await until(client, lambda health: all(r.recovered for r in health.replicas) or set_aside(rig)[2:])
    assert set_aside(rig) == list(numbers)
    assert await read(client, saved) == saved
    assert "may hold records that this ledger lacks" in (await client.health()).explanation


@trial
async def test_folders_of_a_copy_that_was_started_more_often_win_no_cold_start(rig, client):
    await run_and_stop(rig, {})
    saved = await fork(rig, 4, 5, starts=3)
    rig.start(*ALL)
    await assert_only_the_copies_go(rig, client, saved, 4, 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="entries are compared by view and number alone")
def test_a_copy_writes_no_entries_that_pass_for_its_originals():
    original, copy = (Machine(0, name, MemoryDisk(Meta(Identity("a"), blank=False)), 0) for name in (1, 2))
    original._stand([], cold=True), copy._stand([], cold=True)
    assert copy.view != original.view


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="two could be the copy's instead")
def test_a_later_log_wins_no_cold_start_if_only_two_disks_hold_what_it_lacks():
    (log := MemoryDisk(Meta()).log).append([Entry(5, b""), Entry(20, b"")])
    with pytest.raises(DiskDiffers):
        require_saved_entries(log, [Position(10, 2), Position(10, 2), Position(5, 1), Position(5, 1)])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="dropped entries cannot be compared")
def test_nor_if_it_has_dropped_the_entries_that_differ():
    log = SimpleNamespace(base=Position(20, 50), last=Position(20, 60), view_at=lambda op: None)
    with pytest.raises(DiskDiffers):
        require_saved_entries(log, [Position(10, 30)] * 4)


@trial
async def test_the_original_cannot_know_that_its_copy_has_run_and_so_starts(rig, client):
    def content() -> dict:
        return {path: path.read_bytes() for one in original[1] for path in one.rglob("*") if path.is_file()}

    saved, original = await run_and_stop(rig, {}), (rig.addresses, rig.folders)
    before = content()
    copy_elsewhere(rig, *ALL)
    await run(rig, "only in the copy", 3)
    assert content() == before
    rig.addresses, rig.folders = original
    await run_and_stop(rig, saved)
