"""Queries that followers answer, on five real processes."""

import asyncio
import signal
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from rbfoundry.ledger.application import Rejected
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.ledger_client import LedgerUnavailable
from rbfoundry.net.scans import AT_ONCE, READER, Scans
from testbed.ledger.rig import ALL, obey_cuts, write
from tests.ledger.replicas import PATIENCE, leader_of, rig, start_settled, trial

__all__ = ["rig"]


async def scan(scans: Scans, key: bytes, timeout: float = PATIENCE) -> bytes | None:
    return msgspec.msgpack.decode(await scans.query(msgspec.msgpack.encode([key]), timeout))[0]


def spy(client, on_answer) -> None:
    """Await `on_answer` with the index of each replica that has answered a scan."""

    async def call(index, original, request, *rest):
        reply = await original(request, *rest)
        if isinstance(request, wire.PassOn) and isinstance(request.call, wire.Query):
            await on_answer(index)
        return reply

    for index, channel in enumerate(client.channels):
        channel.call = partial(call, index, channel.call)


@trial
async def test_equal_scans_share_one_answer_from_a_follower(rig, client):
    await start_settled(rig, client, *ALL)
    await write(client, {b"key": b"value"})
    scans, followers = Scans(client), asyncio.Queue()
    spy(client, followers.put)
    client.query = AsyncMock(wraps=client.query)
    while followers.empty():  # On a busy machine, the leader may seem to be the only one that works.
        client.query.reset_mock()
        assert await asyncio.gather(*(scan(scans, b"key") for _ in range(200))) == [b"value"] * 200
        assert client.query.call_count == 1
    answered = [followers.get_nowait() for _ in range(followers.qsize())]
    assert len(set(answered)) == len(answered) and client.leader not in answered  # A slow one gets a rival.


@trial
async def test_a_scan_does_not_share_an_answer_that_is_older_than_its_call(rig, client):
    await start_settled(rig, client, *ALL)
    scans, later = Scans(client), []

    async def meanwhile(_):
        if not later:
            await write(client, {b"key": b"value"})
            later.append(asyncio.create_task(scan(scans, b"key")))
            await asyncio.sleep(0)

    spy(client, meanwhile)
    while not later:
        assert await scan(scans, b"key") is None
    assert await later[0] == b"value"


@trial
async def test_engineers_take_turns_when_more_read_than_can_be_served_at_once(rig, client, monkeypatch):
    monkeypatch.setattr("rbfoundry.net.scans.AT_ONCE", 1)
    await start_settled(rig, client, *ALL)
    scans, served = Scans(client), []

    async def read_as(engineer: str, key: int) -> None:
        READER.set(engineer)
        await scan(scans, b"%d" % key)
        served.append(engineer)

    flood = [read_as("flood", key) for key in range(50)]
    await asyncio.gather(*flood, read_as("ada", 99), read_as("sharer", 49), read_as("ada", 98))
    assert served[:7] == ["flood", "ada", "flood", "sharer", "flood", "ada", "flood"]


def round_trips(reads: list[tuple[str, int]]) -> list[list[int]]:
    """The keys that each round trip serves. All that are under way end together."""

    async def query(payload: bytes, **_) -> bytes:
        trips[-1].append(int(payload))
        await ended.wait()
        return payload

    async def read_as(engineer: str, key: int) -> None:
        READER.set(engineer)
        assert await scans.query(b"%d" % key) == b"%d" % key

    async def main() -> None:
        readers = asyncio.gather(*(read_as(*read) for read in reads))
        while not readers.done():
            trips.append([])
            for _ in range(20):
                await asyncio.sleep(0)
            ended.set(), ended.clear()

    scans, trips, ended = Scans(SimpleNamespace(query=query)), [], asyncio.Event()
    asyncio.run(main())
    return list(filter(None, trips))


def test_a_scan_waits_for_one_of_each_other_engineer():
    trips = round_trips([*(("flood", key) for key in range(50)), ("ada", 99), ("sharer", 49), ("ada", 98)])
    assert trips[:3] == [[0, 99, 49], [1, 98], [2]]


def test_equal_scans_make_one_call():
    assert round_trips([(f"engineer-{number % 20}", 7) for number in range(200)]) == [[7]]


def test_engineers_who_read_at_once_share_round_trips():
    assert list(map(len, round_trips([(f"engineer-{key}", key) for key in range(80)]))) == [AT_ONCE] * 5


@trial
async def test_followers_that_are_cut_off_or_paused_give_no_old_answer(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(obey_cuts, rig.data))
    cut, paused, *_ = set(ALL) - {await leader_of(client)}
    (rig.data / f"cut-{cut}").touch()
    rig.send_signal(paused, signal.SIGSTOP)
    for number in cut, paused:
        await write(client, {(key := b"%d" % number): b"value"})
        client.followers.home = number - 1
        assert await scan(Scans(client), key) == b"value"


@trial
async def test_a_scan_that_fails_or_is_given_up_holds_up_no_other(rig, client):
    scans = Scans(client)
    patient = asyncio.create_task(scan(scans, b"key"))
    for key in b"key", b"other":
        with pytest.raises(LedgerUnavailable):
            await scan(scans, key, timeout=0.05)
    rig.start(*ALL)
    with pytest.raises(Rejected):
        await scans.query(b"\xc1", PATIENCE)
    assert (await patient, await scan(scans, b"other")) == (None, None)
