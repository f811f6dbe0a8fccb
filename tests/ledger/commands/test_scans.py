"""Queries that followers answer, on five real processes."""

import asyncio
import signal
from functools import partial

import msgspec
import pytest

from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.service import READ_INDEX
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.ledger_client import LedgerUnavailable
from rbfoundry.net.scans import READER, Scans
from rbfoundry.net.transport import Unreachable
from testbed.ledger.rig import ALL, obey_cuts, write
from tests.ledger.replicas import PATIENCE, leader_of, rig, start_settled, trial

__all__ = ["rig"]


async def scan(scans: Scans, key: bytes, timeout: float = PATIENCE) -> bytes | None:
    return msgspec.msgpack.decode(await scans.query(msgspec.msgpack.encode([key]), timeout))[0]


def spy(client, on_answer) -> None:
    """Await `on_answer` with the index of each replica that has answered a scan."""

    async def call(index, original, request, *rest):
        reply = await original(request, *rest)
        if isinstance(request, wire.QueryAt):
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
    while followers.empty():  # A follower that is slow leaves the scan to the leader.
        assert await asyncio.gather(*(scan(scans, b"key") for _ in range(200))) == [b"value"] * 200
    assert followers.qsize() == 1 and followers.get_nowait() != client.leader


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
async def test_a_scan_waits_for_one_of_each_other_engineer(rig, client):
    await start_settled(rig, client, *ALL)
    scans, served = Scans(client), []

    async def read_as(engineer: str, key: int) -> None:
        READER.set(engineer)
        await scan(scans, b"%d" % key)
        served.append(engineer)

    flood = [read_as("flood", key) for key in range(50)]
    await asyncio.gather(*flood, read_as("ada", 99), read_as("sharer", 49), read_as("ada", 98))
    assert served[:7] == ["flood", "ada", "flood", "sharer", "flood", "ada", "flood"]


@trial
async def test_followers_that_are_cut_off_or_paused_give_no_old_answer(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(obey_cuts, rig.data))
    cut, paused, *_ = set(ALL) - {await leader_of(client)}
    (rig.data / f"cut-{cut}").touch()
    rig.send_signal(paused, signal.SIGSTOP)
    for number in cut, paused:
        await write(client, {(key := b"%d" % number): b"value"})
        scans = Scans(client)
        scans._follower = number - 1
        assert await scan(scans, key) == b"value"


@trial
async def test_a_busy_followers_answer_is_not_thrown_away(rig, client):
    await start_settled(rig, client, *ALL)
    await write(client, {b"key": b"value"})
    query, is_late = client.query, asyncio.Event()

    async def overloaded(payload: bytes) -> bytes:
        if payload != READ_INDEX:
            is_late.set()
            await asyncio.Event().wait()
        return await query(payload)

    async def busy(original, request, reply, timeout):
        if isinstance(request, wire.QueryAt):
            try:
                await asyncio.wait_for(is_late.wait(), timeout)
            except TimeoutError:
                raise Unreachable from None
        return await original(request, reply, timeout)

    client.query = overloaded
    for channel in client.channels:
        channel.call = partial(busy, channel.call)
    assert await scan(Scans(client), b"key") == b"value"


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
