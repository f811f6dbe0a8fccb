"""Copies over UDP may hasten a frame. They never repeat, reorder or forge one, and none is needed."""

import asyncio
import random
from contextlib import asynccontextmanager

import pytest

from rbfoundry.controller.channel import Channel
from tests.controller.links.ends import friends
from tests.controller.runtime.rig import Rig, numbered, until


@asynccontextmanager
async def copying():
    a, b = friends()
    sender, receiver, loop = Channel(a, "b"), Channel(b), asyncio.get_running_loop()
    async with await loop.create_server(lambda: receiver, "127.0.0.1", 0) as server:
        await loop.create_connection(lambda: sender, *server.sockets[0].getsockname())
        await until(lambda: sender.is_open and receiver.is_open)
        try:
            sender.send_copies()
            receiver.send_copies()
            yield sender, receiver, b.frames
        finally:
            sender.close()
            receiver.close()


async def test_frames_pass_a_stalled_connection_and_count_once():
    async with copying() as (sender, receiver, got):
        frames = [*numbered(5), bytes(20_000), b"behind one that is too long to copy"]
        receiver.transport.pause_reading()
        sender.send(*frames)
        await until(lambda: receiver._copies._early)
        assert got == frames[:5]
        receiver.transport.resume_reading()
        await until(lambda: receiver.frames_received == sender.frames_sent)
        assert got == frames


@pytest.mark.parametrize("seed", range(5))
async def test_datagrams_that_are_lost_repeated_shuffled_or_spoilt_change_nothing(seed):
    async with copying() as (sender, receiver, got):
        rng, copies, frames = random.Random(seed), sender._copies, numbered(60)
        sender._copies, first = None, sender.frames_sent + 1
        sealed = [sender.seal(frame) for frame in frames]
        sender._copies = copies
        for turn in range(300):
            index = min(rng.randrange(turn // 6, turn // 6 + 40), 59) if turn % 2 else turn // 6
            data = bytearray((first + index).to_bytes(8) + sealed[index])
            if rng.random() < 0.3:
                data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
            copies._socket.send(data[: rng.choice([None, None, None, rng.randrange(len(data))])])
            await asyncio.sleep(0)
            assert got == frames[: len(got)]
            assert len(receiver._copies._early) <= 32
        sender.transport.write(b"".join(sealed))
        await until(lambda: receiver.frames_received == sender.frames_sent)
        assert (got, receiver.is_open) == (frames, True)


async def test_copies_stop_if_none_ever_comes_back():
    async with copying() as (sender, _, got):
        sender.send(*numbered(400))
        await until(lambda: got == numbered(400))
        assert sender._copies._sent == 256


async def test_a_group_with_datagrams_delivers_through_a_crash(tmp_path):
    async with Rig(tmp_path, datagrams=True) as rig:
        async with rig.traffic("a") as (sent, flow):
            await flow()
            await rig.stop("b", crash=True)
            await flow()
            await rig.start("b")
        await rig.settle()
        assert all(rig.payloads(name) == sent for name in "abcd")
        channels = rig.nodes["b"].links.channels
        await until(lambda: sum(each._copies._is_answered for each in channels.values()) == 3)
