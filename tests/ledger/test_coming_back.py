"""Processes and folders that come back after the ledger has gone on without them."""

import signal
import time
from functools import partial

import pytest

from testbed.ledger.rig import ALL, obey_cuts, read
from testbed.ledger.world import World
from tests.ledger.test_moves import move, start_elsewhere
from tests.ledger.test_open_limits import cut, goes_on
from tests.ledger.test_processes import assert_silent, command, fill, rig, start_settled, trial, until

__all__ = ["rig"]

TWIN, WRITERS, BEHIND = 4, [0, 1], [2, 3]


def restart(world: World, *indexes: int) -> None:
    for index in indexes:
        world.crash(index)
    world.run(5)
    for index in indexes:
        world.restart(index)


def wake(world: World, process) -> None:
    """The replica's name leads to this machine again, which had been paused."""
    process.alive, world.processes[TWIN], world.disks[TWIN] = True, process, process.disk
    world.twins.clear(), world.bad.add(TWIN)
    world.after(0, world._tick, process, 1.0)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("old_one_votes", [True, False])
def test_a_process_that_missed_a_cold_start_counts_for_nothing(seed, old_one_votes):
    """The others have forgotten its claim, which is the higher: it is the later, or its clock was ahead."""
    world = World(seed)
    if not old_one_votes:
        world.processes[TWIN].machine._register._least_rank = 10**9
    world.run(30)
    old = world.processes[TWIN]
    old.alive = False
    world.replace_machine(TWIN, set())
    world.run(40)
    absent = world.processes[TWIN] if old_one_votes else old
    absent.alive = False
    restart(world, *WRITERS, *BEHIND, *[TWIN] * (not old_one_votes))
    if old_one_votes:
        wake(world, old)
    assert goes_on(world)

    cut(world, BEHIND)
    assert goes_on(world)
    world.processes[TWIN].alive = False
    cut(world, WRITERS)
    world.run(5)
    world.cut.clear(), cut(world, WRITERS), wake(world, absent)
    assert not goes_on(world)
    world.cut.clear()
    assert goes_on(world)


def set_the_clock_ahead() -> None:
    now = time.time_ns
    time.time_ns = lambda: now() + 3600 * 10**9


@trial
async def test_a_folder_that_was_cleanly_closed_and_is_renamed_back_cannot_outvote_saved_writes(rig, client):
    rig.start(3, prepare=set_the_clock_ahead)
    await start_settled(rig, client, 1, 2, 4, 5)
    rig.kill(3, signal_number=signal.SIGTERM), rig.kill(1, 2, 4, 5)
    old = rig.folders[2].rename(rig.data / "old")
    await start_settled(rig, client, *ALL)
    rig.kill(4, 5, signal_number=signal.SIGTERM)
    saved = await fill(client, "saved")
    rig.kill(1, 2, 3), rig.wipe(3), old.rename(rig.folders[2])

    rig.start(3, 4, 5)
    await assert_silent(client)
    rig.start(1, 2)
    assert await read(client, saved) == saved


@trial
async def test_nor_can_a_process_that_slept_through_a_cold_start_and_is_moved_back_to(rig, client):
    rig.start(3, prepare=set_the_clock_ahead)
    await start_settled(rig, client, 1, 2, 4, 5)
    rig.send_signal(3, signal.SIGSTOP)
    rig.processes[0], rig.folders[2] = rig.processes.pop(3), rig.data / "replacement"
    elsewhere = start_elsewhere(rig, 3)
    assert (await move(rig, 3, elsewhere)).exit_code == 0
    rig.kill(*ALL), start_elsewhere(rig, 3, elsewhere)
    await start_settled(rig, client, 1, 2, 4, 5, prepare=partial(obey_cuts, rig.data))
    cuts = [rig.data / "cut-4", rig.data / "cut-5"]
    cuts[0].touch(), cuts[1].touch()
    saved = await fill(client, "saved")
    rig.kill(1, 2, 3), rig.send_signal(0, signal.SIGCONT)
    await until(client, lambda health: not any(replica.follows for replica in health.replicas[3:]))
    cuts[0].unlink(), cuts[1].unlink()

    assert (await command("move", 3, rig.addresses[2], *rig.options)).exit_code == 0
    await assert_silent(client)
    rig.start(1, 2)
    assert await read(client, saved) == saved
