"""A client that cannot reach the leader, though the followers can."""

import asyncio
import signal
import socket
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from rbfoundry.ledger.application import Rejected
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_client import LedgerClient
from rbfoundry.net.transport import Refused
from rbfoundry.replica.relay import Relay
from testbed.ledger.rig import ALL, read, write
from tests.ledger.moving import replace_machine
from tests.ledger.replicas import PATIENCE, command, fill, leader_of, rig, start_settled, trial, until

__all__ = ["rig"]


def cut_off(rig, leader: int, wall: socket.socket, role: Role = Role.WORKER) -> LedgerClient:
    addresses = [Address.of(wall) if number == leader else rig.addresses[number - 1] for number in ALL]
    return LedgerClient(addresses, Credentials(rig.credentials, role))


@pytest.mark.parametrize("link", ["refuses", "is silent"])
def test_calls_go_through_a_follower_with_their_own_role(rig, link):
    @trial
    async def run(rig, client):
        await start_settled(rig, client, *ALL)
        leader = await leader_of(client)
        with socket.socket() as wall:
            wall.bind(("127.0.0.1", 0))
            if link == "is silent":
                wall.listen()
            worker, learner = (cut_off(rig, leader, wall, role) for role in (Role.WORKER, Role.LEARNER))
            waiting = asyncio.create_task(read(worker, [b"awaited"], wait=3000))
            saved = await fill(worker, "saved", 10)
            assert await read(worker, saved) == saved
            with pytest.raises(Rejected, match="a learner may not write"):
                await write(learner, {b"key": b"value"})
            health = await until(worker, lambda health: health.available)
            assert health.leader != leader or any("only through" in line for line in health.warnings)

            rig.send_signal(leader, signal.SIGSTOP)
            await write(worker, {b"awaited": b"here"})
            assert await waiting == {b"awaited": b"here"}
            worker.close(), learner.close()

    run(rig)


@trial
async def test_a_backup_comes_from_a_follower(rig, client):
    await start_settled(rig, client, *ALL)
    leader = await leader_of(client)
    with socket.socket() as wall:
        wall.bind(("127.0.0.1", 0))
        seen = ",".join(str(channel.address) for channel in cut_off(rig, leader, wall).channels)
        result = await command("backup", rig.data / "backup", *rig.options, "--replicas", seen)
    assert result.exit_code == 0, result.output


@trial
async def test_only_a_replica_may_speak_for_another_role(rig, client):
    await start_settled(rig, client, *ALL)
    with pytest.raises(Refused, match="a worker may not"):
        await client.channels[0].call(wire.Passed(wire.Query(b"", 0), Role.OPERATOR), object, PATIENCE)


@trial
async def test_a_detour_begins_though_the_replica_after_the_leader_is_stopped(rig, client):
    await start_settled(rig, client, *ALL)
    leader = await leader_of(client)
    rig.kill(leader % len(ALL) + 1)
    with socket.socket() as wall:
        wall.bind(("127.0.0.1", 0))
        with closing(cut_off(rig, leader, wall)) as worker:
            assert await write(worker, {b"key": b"value"}) == 1


def mute_relay_while(flag: Path) -> None:
    """While `flag` holds a replica's number, the calls that this replica passes on go nowhere."""
    pass_on = Relay.pass_on

    async def unless_mute(relay, incarnation, passed):
        if flag.exists() and flag.read_text() == str(incarnation.machine.index + 1):
            await asyncio.Event().wait()
        return await pass_on(relay, incarnation, passed)

    Relay.pass_on = unless_mute


@trial
async def test_a_detour_leaves_a_follower_that_hears_the_leader_and_cannot_reach_it(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(mute_relay_while, flag := rig.data / "mute"))
    leader = await leader_of(client)
    with socket.socket() as wall:
        wall.bind(("127.0.0.1", 0))
        with closing(cut_off(rig, leader, wall)) as worker:
            assert await write(worker, {b"key": b"value"}) == 1
            flag.write_text(str(worker._target + 1))
            # A call that may wait this long is never given up for its own silence.
            async with asyncio.timeout(PATIENCE):
                assert await read(worker, [b"key"], wait=3000) == {b"key": b"value"}


@trial
async def test_a_move_does_not_need_a_replica_that_only_the_others_reach(rig, client):
    await start_settled(rig, client, *ALL)
    leader = await leader_of(client)
    hidden, moving, *_ = (number for number in ALL if number != leader)
    listed = [rig.new_address() if number == hidden else rig.addresses[number - 1] for number in ALL]
    await replace_machine(rig, moving, "--replicas", ",".join(map(str, listed)))
    assert await client.settle(PATIENCE)
