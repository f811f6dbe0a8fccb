"""A leader that applies nothing or has a slow disk hands its log on, whatever else is under way."""

import asyncio
import os
import shutil
import signal
import time
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.restore import restore
from rbfoundry.ledger.storage.segments import SyncJob
from rbfoundry.replica import incarnation as replica_incarnation
from testbed.ledger.rig import ALL, read
from tests.ledger.replicas import (
    PATIENCE,
    attest,
    fill,
    keep_little_log,
    leader_of,
    never_flush,
    obey_stalls,
    rig,
    running,
    start_settled,
    trial,
    until,
)

__all__ = ["rig"]


def stalls_and(prepare, data: Path) -> None:
    obey_stalls(data)
    prepare()


async def start(rig, client, prepare) -> tuple[int, list[int]]:
    """Returns the leader and the followers."""
    (rig.data / "steady").touch()
    await start_settled(rig, client, *ALL, prepare=partial(stalls_and, prepare, rig.data))
    leader = await leader_of(client)
    return leader, [number for number in ALL if number != leader]


async def lag_is_noticed(client, number: int) -> None:
    await until(client, lambda health: (one := health.replicas[number - 1]).commit == one.head > one.applied)
    await asyncio.sleep(10 * replica_incarnation.TICK_SECONDS)


async def another_serves(client, stalled: int, saved: dict[bytes, bytes]) -> None:
    saved |= await fill(client, "after", 5)
    assert await read(client, saved) == saved
    assert (await until(client, lambda health: health.available)).leader != stalled


@trial
async def test_to_heirs_that_need_its_snapshot_first(rig, client):
    leader, (stalled, other, *heirs) = await start(rig, client, keep_little_log)
    for number in heirs:
        (rig.data / f"cut-{number}").touch()
    saved = {}
    while (rig.folders[stalled - 1] / f"log-{1:020}").exists():
        saved |= await fill(client, f"{len(saved)}", 20, size=5000)
    (rig.data / f"stall-{stalled}").touch()
    saved |= await fill(client, "late", size=1000)
    await lag_is_noticed(client, stalled)
    (rig.data / "steady").unlink()
    rig.kill(leader, other)
    for number in heirs:
        (rig.data / f"cut-{number}").unlink()
    await another_serves(client, stalled, saved)
    assert all((rig.folders[number - 1] / "state-1").exists() for number in heirs)


@trial
async def test_after_an_attestation(rig, client):
    leader, (stalled, other, *heirs) = await start(rig, client, never_flush)
    rig.kill(*heirs)
    (rig.data / f"stall-{stalled}").touch()
    saved = await fill(client, "saved", size=1000)
    await lag_is_noticed(client, stalled)
    (rig.data / "steady").unlink()
    rig.kill(leader, other)
    rig.start(*heirs, prepare=partial(obey_stalls, rig.data))
    await running(client, 3)
    done = await attest(rig, ",".join(map(str, (stalled, *heirs))))
    assert done.exit_code == 0, done.output
    await another_serves(client, stalled, saved)


@pytest.mark.parametrize("after", ["a restore", "an upgrade"])
def test_if_it_wins_the_cold_start(rig, after):
    @trial
    async def run(rig, client):
        leader, followers = await start(rig, client, never_flush)
        saved = await fill(client, "saved", size=1000)
        assert await client.settle(PATIENCE)
        rig.kill(*followers[:2], signal_number=signal.SIGTERM)  # These flush, and so get another basis.
        rig.kill(*rig.processes)
        (rig.data / "steady").unlink()
        if after == "a restore":
            restore(rig.folders[leader - 1], rig.data / "new", b"")
            rig.wipe(*ALL)
            for folder in rig.folders:
                shutil.move(rig.data / "new" / folder.name, folder)
            layout.tell_name(rig.data, rig.credentials)
            client.directory.ledger = client.credentials.read_ledger()
        for folder in rig.folders if after == "an upgrade" else ():
            layout.write_label(folder, replace(layout.read_label(folder), format=4))
        (rig.data / f"stall-{leader}").touch()
        rig.start(leader, prepare=partial(obey_stalls, rig.data))
        await lag_is_noticed(client, leader)
        rig.start(*followers, prepare=partial(obey_stalls, rig.data))
        await another_serves(client, leader, saved)
        await until(client, lambda health: health.margin == 2)

    run(rig)


def obey_slow_disks(data: Path) -> None:
    """While `data` holds a file slow-PID, each sync of that process's log takes a second."""
    run = SyncJob.run

    def slowly(job: SyncJob) -> None:
        time.sleep((data / f"slow-{os.getpid()}").exists())
        run(job)

    SyncJob.run = slowly


@trial
async def test_a_leader_whose_disk_has_become_slow_hands_over(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(obey_slow_disks, rig.data))
    slow, saved = await leader_of(client), {}
    (rig.data / f"slow-{rig.processes[slow].pid}").touch()
    async with asyncio.timeout(PATIENCE):
        while await leader_of(client) == slow:
            saved |= await fill(client, f"{len(saved)}", 1)
    await another_serves(client, slow, saved)
