"""What a real replica keeps, and whom it still serves, when more comes than it can do."""

import asyncio
import gc
import logging
import weakref
from functools import partial
from pathlib import Path

import pytest

from rbfoundry.ledger.service import Service
from rbfoundry.net import ledger_wire as wire
from rbfoundry.replica import incarnation, reads
from testbed.ledger.rig import ALL, Rig, WriteOnce, write
from tests.ledger.replicas import PATIENCE, leader_of, start_settled, trial, until

BACKLOG = 50


class Cycle(list):
    __hash__ = object.__hash__


class Counting(WriteOnce):
    """It answers with how many queries have run, or with how much of their garbage is left."""

    def __init__(self) -> None:
        self._runs, self._garbage = 0, None

    def query(self, store, query, role):
        self._runs, self._garbage = self._runs + 1, self._garbage or weakref.WeakSet()
        (cycle := Cycle([] for _ in range(200))).append(cycle)
        self._garbage.add(cycle)
        return b"%d" % (len(self._garbage) if query == b"garbage" else self._runs)


@pytest.fixture
def rig(tmp_path):
    with Rig(tmp_path / "data", Counting()) as rig:
        yield rig


def hold_reads_while(flag: Path) -> None:
    incarnation.MAX_BACKLOG = reads.MAX_BACKLOG = BACKLOG
    is_ready = Service._is_ready
    Service._is_ready = lambda own, read, *more: (
        not (read.query == b"held" and flag.exists()) and is_ready(own, read, *more)
    )


@pytest.mark.parametrize("at_follower", [False, True])
@trial
async def test_a_backlog_of_reads_is_bounded_stops_no_write_and_is_dropped_with_its_callers(
    rig, client, at_follower
):
    (flag := rig.data / "held").touch()
    await start_settled(rig, client, *ALL, prepare=partial(hold_reads_while, flag))
    channel = client.channels[(await leader_of(client) - 1 + at_follower) % len(ALL)]
    query = wire.PassOn(wire.Query(b"held", 0), here=True) if at_follower else wire.Query(b"held", 0)
    calls = [asyncio.create_task(channel.call(query, wire.Answer, PATIENCE)) for _ in range(BACKLOG + 1)]
    (refused,), held = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
    assert refused.result().leader is not None
    assert await write(client, {b"key": b"value"}, timeout=30) == 1
    for call in held:
        call.cancel()
    await asyncio.wait(held)
    await channel.call(wire.Locate(), wire.Redirect, PATIENCE)
    flag.unlink()
    assert (await channel.call(query, wire.Answer, PATIENCE)).unwrap() == b"1"


@trial
async def test_a_replica_frees_cycles_sooner_than_a_command_does(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(gc.set_threshold, 100_000, 50, 100))
    assert max([int(await client.query(b"garbage")) for _ in range(200)]) < 60


def log_to(file: Path) -> None:
    logging.root.addHandler(logging.FileHandler(file))


@trial
async def test_a_leader_says_why_it_gives_up(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(log_to, log := rig.data / "log"))
    leader = await leader_of(client)
    rig.kill(*set(ALL) - {leader})
    await until(client, lambda health: health.replicas[leader - 1].state != "leader")
    await client.health()  # It logs in the turn after it gives up.
    assert f"replica {leader} stops leading: too few followers have answered it" in log.read_text()
