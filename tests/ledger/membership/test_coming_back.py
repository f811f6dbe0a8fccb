"""Processes and folders that come back after the ledger has gone on without them."""

import signal
import time
from functools import partial

from testbed.ledger.rig import ALL, obey_cuts, read
from tests.ledger.moving import move, start_elsewhere
from tests.ledger.replicas import (
    PATIENCE,
    assert_silent,
    command,
    fill,
    rig,
    start_settled,
    trial,
    until,
)

__all__ = ["rig"]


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


@trial
async def test_an_attestation_with_the_old_list_reaches_a_moved_replica_and_not_its_old_folder(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(3)
    old, rig.folders[2] = rig.folders[2], rig.data / "replacement"
    elsewhere = start_elsewhere(rig, 3)
    assert (await move(rig, 3, elsewhere)).exit_code == 0 and await client.settle(PATIENCE)
    rig.kill(4, 5)
    saved = await fill(client, "saved")
    rig.kill(1, 2, 3), start_elsewhere(rig, 3, elsewhere)
    rig.processes[0], rig.folders[2] = rig.processes.pop(3), old
    rig.start(3, 4, 5)
    await until(client, lambda health: all(replica.running for replica in health.replicas[2:]))
    assert (await command("attest", "--current", "3,4,5", *rig.options)).exit_code == 0
    assert await read(client, saved) == saved
