"""Bulk reaches the log once, under its sender's role, whichever replicas fail."""

import asyncio
import itertools
import signal
from functools import partial

import pytest

from rbfoundry.ledger.application import MAX_COMMAND_BYTES, Rejected
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from testbed.ledger.rig import ALL, obey_cuts, read, write
from tests.ledger.replicas import PATIENCE, leader_of, rig, start_settled, trial, until

__all__ = ["rig"]


@trial
async def test_bulk_applies_once_while_replicas_are_killed_paused_and_cut_off(rig, client):
    cuts = partial(obey_cuts, rig.data)
    await start_settled(rig, client, *ALL, prepare=cuts)
    writers, numbers, saved = [rig.client() for _ in range(20)], itertools.count(), {}

    async def write_one(writer) -> None:
        pair = {b"%d" % next(numbers): b"value"}
        assert await write(writer, pair, bulk=True) == 1
        saved.update(pair)

    for fault, offsets in itertools.product(("kill", "pause", "cut"), ([0], [1], [0, 1])):
        leader = (await until(client, lambda health: health.available)).leader
        victims = [(leader - 1 + offset) % len(ALL) + 1 for offset in offsets]
        under_way = asyncio.gather(*map(write_one, writers))
        await asyncio.sleep(0.001)
        for victim in victims:
            if fault == "cut":
                (rig.data / f"cut-{victim}").touch()
            else:
                rig.send_signal(victim, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        await asyncio.gather(under_way, *map(write_one, writers))
        for victim in victims:
            (rig.data / f"cut-{victim}").unlink(missing_ok=True)
            if fault == "kill":
                rig.kill(victim)
                rig.start(victim, prepare=cuts)
            else:
                rig.send_signal(victim, signal.SIGCONT)
        assert await client.settle(PATIENCE)
    assert await read(client, saved) == saved
    for writer in writers:
        writer.close()


@trial
async def test_a_leader_that_is_cut_off_stops_naming_itself_before_it_gives_up(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(obey_cuts, rig.data))
    leader = await leader_of(client)
    (rig.data / f"cut-{leader}").touch()
    channel = client.channels[leader - 1]
    while (await channel.call(wire.Locate(), wire.Redirect, PATIENCE)).leader is not None:
        await asyncio.sleep(0.02)
    assert (await client.health()).replicas[leader - 1].state == "leader"


@trial
async def test_bulk_keeps_its_role_and_its_bounds(rig, client):
    await start_settled(rig, client, *ALL)
    learners = [rig.client(Role.LEARNER) for _ in range(10)]
    for learner in learners:
        with pytest.raises(Rejected, match="a learner may not write"):
            await write(learner, {b"key": b"value"}, bulk=True)
        learner.close()
    with pytest.raises(Rejected, match="expected at most"):
        await client.submit(bytes(MAX_COMMAND_BYTES + 1), bulk=True)
    assert await write(client, {b"key": b"value"}, bulk=True) == 1
