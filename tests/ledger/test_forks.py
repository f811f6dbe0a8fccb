"""A ledger and a copy of it have both run, and a folder of the copy takes the place of a lost disk."""

import asyncio
import shutil
import signal
from contextlib import closing

import pytest

from rbfoundry.ledger.disk import Identity, Meta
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


@trial
async def test_folders_of_a_copy_that_was_started_more_often_win_no_cold_start(rig, client):
    await run_and_stop(rig, {})
    saved = await fork(rig, 4, 5, starts=3)
    rig.start(*ALL)
    await assert_only_the_copies_go(rig, client, saved, 4, 5)


@trial
async def test_one_of_a_copy_that_was_started_as_often_does_not_pass_for_one_that_is_behind(rig, client):
    await run_and_stop(rig, {})
    saved = await fork(rig, 4)
    rig.start(*ALL)
    await assert_only_the_copies_go(rig, client, saved, 4)


@trial
async def test_nor_does_it_join_the_running_ledger(rig, client):
    await run_and_stop(rig, {})
    saved = await fork(rig, 4)
    of_the_copy = rig.folders[3].rename(rig.data / "of-the-copy")
    await start_settled(rig, client, *ALL)
    rig.kill(4), rig.wipe(4), of_the_copy.rename(rig.folders[3]), rig.start(4)
    await assert_only_the_copies_go(rig, client, saved, 4)


@trial
async def test_nor_does_one_that_was_copied_before_the_first_start(rig, client):
    saved = await fork(rig, 4)
    rig.start(*ALL)
    await assert_only_the_copies_go(rig, client, saved, 4)


UNSEEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a disk's image is not known for a copy"
)


@pytest.mark.parametrize("is_known_for_a_copy", [True, pytest.param(False, marks=UNSEEN)])
def test_a_copy_starts_in_another_view_than_its_original(is_known_for_a_copy):
    original, copy = (Machine(0, name, MemoryDisk(Meta(Identity("a"), blank=False)), 0) for name in (1, 2))
    copy.may_be_a_copy = is_known_for_a_copy
    original._stand([], cold=True), copy._stand([], cold=True)
    assert copy.view != original.view
