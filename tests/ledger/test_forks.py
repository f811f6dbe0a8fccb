"""A ledger and a copy of it have both run, and a folder of the copy takes the place of a lost disk."""

import asyncio
import shutil
import signal
from contextlib import closing

import pytest

from rbfoundry.ledger.disk import Identity, Meta, Place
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


def first_view_at(host: str, incarnation: int) -> int:
    """That of a cold start, on a disk which last ran on the host `home` and shows no sign of being a copy."""
    places = {one: tuple(Place(f"{one}:{port}", 0, True) for port in ALL) for one in ("home", host)}
    machine = Machine(0, incarnation, MemoryDisk(Meta(Identity("a"), blank=False, places=places["home"])), 0)
    machine.places.use(places[host])
    machine._stand([], cold=True)
    return machine.view


def test_images_of_the_disks_start_in_another_view_at_five_other_addresses():
    assert first_view_at("elsewhere", 1) != first_view_at("home", 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that they are a copy")
def test_so_they_do_at_the_same_addresses_in_another_network():
    assert first_view_at("home", 1) != first_view_at("home", 2)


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
