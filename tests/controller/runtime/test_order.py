"""A broadcast takes its place in its origin's order when the node reads it."""

import asyncio

import pytest

from tests.controller.runtime.rig import Rig, numbered, until


def by_version(rig, name):
    return [event.payload for event in sorted(rig.events[name], key=lambda event: event.version)]


@pytest.mark.parametrize("urgent", [False, True])
async def test_a_call_that_waits_for_room_stays_below_a_later_one(tmp_path, urgent):
    async with Rig(tmp_path, window=4) as rig:
        node, heal, earlier = rig.nodes["a"], rig.cut("a"), numbered(10)
        calls = [asyncio.create_task(node.broadcast(payload)) for payload in earlier]
        await calls[3]
        calls.append(asyncio.create_task(node.broadcast(b"later", urgent=urgent)))
        await asyncio.sleep(0)
        heal()
        await asyncio.gather(*calls)
        await rig.settle()
        assert by_version(rig, "b") == [*earlier, b"later"]


@pytest.mark.parametrize("urgent", [False, True])
async def test_a_writers_backlog_stays_below_another_writers_later_line(tmp_path, urgent):
    async with Rig(tmp_path, window=4) as rig:
        node, heal, earlier = rig.nodes["a"], rig.cut("a"), numbered(10)
        first, second = (lambda *_: None), (lambda *_: None)
        for payload in earlier:
            node.offer(node.prepare(payload, False, None, False, first))
        node.offer(node.prepare(b"later", urgent, None, False, second))
        heal()
        await until(lambda: len(rig.events["b"]) == 11)
        assert by_version(rig, "b") == [*earlier, b"later"]


async def test_a_call_that_is_cancelled_while_it_waits_for_room_is_not_sent(tmp_path):
    async with Rig(tmp_path, window=1) as rig:
        node, heal = rig.nodes["a"], rig.cut("a")
        calls = [asyncio.create_task(node.broadcast(payload)) for payload in (b"1", b"2", b"3")]
        await calls[0]
        calls[1].cancel()
        await asyncio.wait([calls[1]])
        heal()
        await calls[2]
        await rig.settle()
        assert rig.payloads("b") == [b"1", b"3"]
