"""Followers that log entries faster than they apply them."""

import asyncio
import os
from functools import partial

import pytest

from rbfoundry.ledger.machine import Lag
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.net.ledger_client import LedgerUnavailable
from rbfoundry.replica import incarnation as replica_incarnation
from testbed.ledger import world as simulated
from testbed.ledger.rig import ALL, read, write
from tests.ledger.replicas import fill, leader_of, obey_stalls, rig, start_settled, trial, until
from tests.ledger.steered import cut, goes_on, started

__all__ = ["rig"]


async def stall(rig, client, count: int) -> tuple[int, list[int]]:
    """Start the ledger, and stall the followers that elections favour. Returns the leader and those."""
    (rig.data / "steady").touch()
    await start_settled(rig, client, *ALL, prepare=partial(obey_stalls, rig.data))
    leader = await leader_of(client)
    stalled = [number for number in ALL if number != leader][:count]
    for number in stalled:
        (rig.data / f"stall-{number}").touch()
    return leader, stalled


@trial
async def test_bulk_waits_while_three_followers_are_behind_and_other_commands_pass(rig, client):
    _, stalled = await stall(rig, client, 3)
    saved = await fill(client, "early", size=1000)
    with pytest.raises(LedgerUnavailable):
        for number in range(1000):
            await write(client, {b"bulk %d" % number: b""}, timeout=2, bulk=True)
    waiting = asyncio.create_task(write(client, {b"waiting": b""}, bulk=True))
    saved |= await fill(client, "urgent")
    assert not waiting.done()
    (rig.data / f"stall-{stalled[0]}").unlink()
    assert await waiting == 1
    assert await read(client, saved) == saved


@trial
async def test_a_follower_that_is_behind_is_not_elected(rig, client):
    leader, [stalled] = await stall(rig, client, 1)
    saved = await fill(client, "early", size=1000)
    await until(client, lambda health: len({replica.commit for replica in health.replicas}) == 1)
    await asyncio.sleep(10 * replica_incarnation.TICK_SECONDS)
    (rig.data / "steady").unlink()
    rig.kill(leader)
    assert (await until(client, lambda health: health.available)).leader != stalled
    assert await read(client, saved) == saved


@trial
async def test_a_follower_that_is_behind_hands_on_a_log_that_nobody_else_has(rig, client):
    leader, [stalled] = await stall(rig, client, 1)
    other, *fit = (number for number in ALL if number not in (leader, stalled))
    saved = await fill(client, "early", size=1000)
    assert await client.settle(120)
    for number in fit:
        (rig.data / f"cut-{number}").touch()
    saved |= await fill(client, "late", 5)
    await asyncio.sleep(10 * replica_incarnation.TICK_SECONDS)
    (rig.data / "steady").unlink()
    rig.kill(leader, other)
    for number in fit:
        (rig.data / f"cut-{number}").unlink()
    saved |= await fill(client, "after", 5)
    assert await read(client, saved) == saved


def test_in_the_simulator_too_writes_do_not_wait_for_a_follower_that_is_behind(monkeypatch):
    world, leader, (slow, other, *fit) = started()
    monkeypatch.setattr(simulated, "_lag", lambda entries: Lag.LITTLE if entries < 3 else Lag.MUCH)
    world.processes[slow].applies_from = 1e9
    cut(world, fit)
    world.run(30)
    world.crash(leader), world.crash(other)
    world.cut.clear()
    assert goes_on(world)
    assert world.processes[slow].machine.leadership is None


@trial
async def test_a_follower_that_is_far_behind_copies_the_state_and_keeps_its_log(rig, client):
    _, [stalled] = await stall(rig, client, 1)
    saved = {}
    for number in range(30):
        saved[b"%d" % number] = value = os.urandom(100_000)
        assert await write(client, {b"%d" % number: value}, bulk=True) == 1
    head = max(replica.head for replica in (await client.health()).replicas)
    health = await until(client, lambda health: health.replicas[stalled - 1].applied >= head - 10)
    assert health.margin == 2
    assert await client.settle(120)
    rig.kill(*ALL)
    volume = Volume(rig.folders[stalled - 1])
    assert volume.log.last.op >= head
    for op in range(max(head, volume.log.base.op) + 1, volume.log.last.op + 1):
        assert volume.log.read(op, op, 1)[0].body == b""  # only an election may have added one
    assert list(map(volume.table.get, list(saved)[:20])) == list(saved.values())[:20]
    volume.close()
