"""Commands and queries that followers serve, on five real processes."""

import asyncio
import itertools
import os
import signal
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec
import pytest

from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.leadership import Leadership
from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.state import Outcome
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.transport import Refused, Unreachable
from rbfoundry.replica import intake, relay, vetters
from rbfoundry.replica.intake import Intake
from testbed.ledger.rig import ALL, Rig, WriteOnce, obey_cuts, read
from tests.ledger.replicas import PATIENCE, leader_of, start_settled, trial, until

PADDING = bytes(600)


class Telling(WriteOnce):
    """A key's value is the process that vetted it. The query `who` gets the process that answers."""

    def vet(self, command: bytes) -> bytes:
        if command.startswith(b"bad"):
            raise Rejected("it is bad")
        return msgspec.msgpack.encode({command.rstrip(b"\0"): b"%d" % os.getpid()})

    def apply(self, store, command, context):
        return super().apply(store, context.findings, context)

    def query(self, store, query, role):
        return b"%d" % os.getpid() if query == b"who" else super().query(store, query, role)


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path / "data", Telling()) as rig:
        yield rig


async def save(client, key: bytes, **lane) -> None:
    assert await client.submit(key + PADDING, PATIENCE, at_follower=True, **lane) == msgspec.msgpack.encode(1)


async def find(client, key: bytes) -> bytes | None:
    answer = await client.query(msgspec.msgpack.encode([key]), timeout=PATIENCE, at_follower=True)
    return msgspec.msgpack.decode(answer)[0]


def keep_the_leader() -> None:
    """However slow the machine is, the winner of the cold start stays, and its followers stay with it."""
    tick = Machine.tick

    def never_doubting(machine, missed=0):
        if machine.leadership is not None:
            for follower in machine.leadership.followers.values():
                follower.quiet_ticks = follower.stalled_ticks = 0
        elif machine.leader is not None:
            machine._patience.leader_heard()
        tick(machine)

    Machine.tick, Machine.suspect = never_doubting, lambda *_: None
    Leadership.is_outpaced = lambda *_: False


def count_calls(folder: Path) -> None:
    """Each group and each read at the leader adds a byte to a file."""
    keep_the_leader()

    def counted(name: str, original):
        def call(*arguments):
            with (folder / name).open("ab") as file:
                file.write(b".")
            return original(*arguments)

        return call

    Intake.take, Leadership.call_roll = counted("groups", Intake.take), counted("rolls", Leadership.call_roll)


@trial
async def test_a_follower_serves_many_calls_with_few_to_the_leader(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(count_calls, rig.data))
    leader, keys = await leader_of(client), [b"key %d" % number for number in range(1000)]
    channel = client.channels[leader % len(ALL)]
    pid = b"%d" % rig.processes[leader % len(ALL) + 1].pid

    def here(call):
        return channel.call(wire.PassOn(call, here=True), wire.Answer, PATIENCE)

    await asyncio.gather(*(here(wire.Submit(bytes(16), n, 0, key)) for n, key in enumerate(keys)))
    rolls = (rig.data / "rolls").stat().st_size
    answers = await asyncio.gather(*(here(wire.Query(b"who", 0)) for _ in keys))
    assert (rig.data / "rolls").stat().st_size - rolls < 250 and (rig.data / "groups").stat().st_size < 250
    assert {answer.unwrap() for answer in answers} == {pid} == set((await read(client, keys)).values())


@trial
async def test_calls_apply_once_and_see_what_was_saved_while_replicas_fail(rig, client):
    cuts = partial(obey_cuts, rig.data)
    await start_settled(rig, client, *ALL, prepare=cuts)
    workers, numbers = [rig.client() for _ in range(20)], itertools.count()

    async def work(at: int) -> None:
        await save(workers[at], key := b"key %d" % next(numbers), bulk=at % 2 == 0)
        assert await find(workers[at - 1], key)

    for fault, offsets in itertools.product(("kill", "pause", "cut"), ([1], [0, 1])):
        leader = (await until(client, lambda health: health.available)).leader
        victims = [(leader - 1 + offset) % len(ALL) + 1 for offset in offsets]
        under_way = asyncio.gather(*map(work, range(20)))
        await asyncio.sleep(0.001)
        for victim in victims:
            if fault == "cut":
                (rig.data / f"cut-{victim}").touch()
            else:
                rig.send_signal(victim, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        await asyncio.gather(under_way, *map(work, range(20)))
        for victim in victims:
            (rig.data / f"cut-{victim}").unlink(missing_ok=True)
            if fault == "kill":
                rig.kill(victim)
                rig.start(victim, prepare=cuts)
            else:
                rig.send_signal(victim, signal.SIGCONT)
        assert await client.settle(PATIENCE)
    for worker in workers:
        worker.close()


@trial
async def test_a_worker_that_reaches_only_the_leader_is_served(rig, client):
    await start_settled(rig, client, *ALL, prepare=keep_the_leader)
    leader = await leader_of(client)
    for number, channel in enumerate(client.channels, 1):
        if number != leader:
            channel.call = lambda request, reply, timeout, call=channel.call: (
                call(request, reply, timeout) if isinstance(request, wire.ShareMoves) else unanswered(timeout)
            )
    await save(client, b"key")
    assert await find(client, b"key")


async def unanswered(timeout: float | None) -> None:
    await asyncio.wait([asyncio.Future()], timeout=timeout)
    raise Unreachable


def run_other_code() -> None:
    """Every replica has its own."""
    keep_the_leader()
    intake.code_digest = relay.code_digest = vetters.code_digest = lambda: str(os.getpid())


@trial
async def test_the_leader_takes_no_findings_from_other_code_and_vets_the_command_itself(rig, client):
    await start_settled(rig, client, *ALL, prepare=run_other_code)
    leader = await leader_of(client)
    for key in b"first", b"second":
        await save(client, key)
        assert await find(client, key) == b"%d" % rig.processes[leader].pid


@trial
async def test_a_follower_keeps_a_commands_role_and_lets_in_none_that_is_unvetted(rig, client):
    await start_settled(rig, client, *ALL)
    with pytest.raises(Rejected, match="it is bad"):
        await save(client, b"bad")
    with (
        closing(rig.client(Role.LEARNER)) as learner,
        pytest.raises(Rejected, match="a learner may not write"),
    ):
        await save(learner, b"key")
    claimed = wire.Vetted(bytes(16), 0, 0, Role.WORKER, None, msgspec.msgpack.encode({b"key": b"unvetted"}))
    with pytest.raises(Refused, match="a worker may not"):
        group = wire.Group([claimed], vetters.code_digest())
        await client.channels[await leader_of(client) - 1].call(group, object, PATIENCE)
    assert await find(client, b"key") is None


def obey_cuts_of_batches(data: Path) -> None:
    """While `data` holds "cut", no follower's connection for batches works. A try leaves "failed"."""
    keep_the_leader()
    make = relay.Relay.__init__

    async def unless_cut(call, *arguments):
        if (data / "cut").exists():
            (data / "failed").touch()
            raise Unreachable
        return await call(*arguments)

    def with_cuts(self, *arguments):
        make(self, *arguments)
        for channel in self._patient_channels:
            channel.call = partial(unless_cut, channel.call)

    relay.Relay.__init__ = with_cuts


@trial
async def test_a_follower_is_not_fit_while_its_connection_for_batches_fails(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(obey_cuts_of_batches, rig.data))
    channel = client.channels[await leader_of(client) % len(ALL)]

    async def is_answered(call) -> bool:
        return isinstance(await channel.call(wire.PassOn(call, here=True), wire.Answer, PATIENCE), Outcome)

    (rig.data / "cut").touch()
    saving = asyncio.create_task(is_answered(wire.Submit(bytes(16), 0, 0, b"key", yields=True)))
    await until(client, lambda _: (rig.data / "failed").exists())
    assert not await is_answered(wire.Locate())
    (rig.data / "cut").unlink()
    async with asyncio.timeout(PATIENCE):
        while not await is_answered(wire.Locate()):
            await asyncio.sleep(0.02)
    assert await saving
