"""Each name has its own position, whichever tasks, functions or connections read under it."""

import asyncio
import json
import sys
from asyncio import to_thread
from contextlib import asynccontextmanager
from itertools import islice
from random import Random

import pytest

from rbfoundry.controller.events import Delivery, Superseded
from rbfoundry.core.errors import InputError
from tests.controller.runtime.pair import Pair
from tests.controller.runtime.rig import PATIENCE_SECONDS, Rig, numbered

COMMANDS = numbered(6)


async def read_up_to(node, last, reader=None):
    """It leaves its loop with `break`, which Python closes only later."""
    payloads = []
    async with asyncio.timeout(PATIENCE_SECONDS):
        async for event in node.deliveries(reader=reader):
            payloads.append(event.payload)
            if event.payload == COMMANDS[last]:
                break
    return payloads


@asynccontextmanager
async def with_commands(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", COMMANDS)
        await rig.settle()
        yield rig


async def restart(rig):
    await rig.stop("a")
    await rig.start("a", read=False)
    return rig.nodes["a"]


async def test_a_reader_that_is_a_new_task_each_time_gets_no_repeats_for_one_that_has_gone(tmp_path):
    async with with_commands(tmp_path) as rig:
        node = rig.nodes["a"]
        await asyncio.gather(read_up_to(node, 0, "gone"), read_up_to(node, 3))
        assert await asyncio.create_task(read_up_to(node, 5)) == COMMANDS[3:]


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_reader_that_tries_again_in_a_new_task_after_another_has_read_and_ended(tmp_path, restarts):
    async with with_commands(tmp_path) as rig:
        node = rig.nodes["a"]
        await read_up_to(node, 1)
        await asyncio.create_task(read_up_to(node, 4, "historian"))
        node = await restart(rig) if restarts else node
        assert await asyncio.create_task(read_up_to(node, 5)) == COMMANDS[1:]
        assert await read_up_to(node, 5, "historian") == COMMANDS[4:]


async def test_a_lone_reader_that_goes_on_through_another_function_gets_no_repeats(tmp_path):
    async with with_commands(tmp_path) as rig:

        async def read_the_rest():
            return await read_up_to(rig.nodes["a"], 5)

        await read_up_to(rig.nodes["a"], 0)
        await asyncio.create_task(read_up_to(rig.nodes["a"], 3))
        assert await asyncio.create_task(read_the_rest()) == COMMANDS[3:]


@pytest.mark.parametrize("fails", [False, True])
async def test_a_task_takes_the_place_of_one_that_has_failed_or_is_being_cancelled(tmp_path, fails):
    async with with_commands(tmp_path) as rig:
        has_read = asyncio.Event()

        async def act():
            events = rig.nodes["a"].deliveries()
            async for _ in events:
                has_read.set()
                assert not fails
                await asyncio.Event().wait()

        old = asyncio.create_task(act())
        await has_read.wait()
        old.cancel()
        await read_up_to(rig.nodes["a"], 5)
        await asyncio.gather(old, return_exceptions=True)
        assert await read_up_to(await restart(rig), 5) == COMMANDS[5:]


async def test_a_new_reader_ends_the_old_one_of_its_name_which_then_moves_nothing(tmp_path):
    async with with_commands(tmp_path) as rig:
        node = rig.nodes["a"]
        await anext(busy := node.deliveries())
        await read_up_to(node, 3)
        with pytest.raises(Superseded, match="'default'"):
            await anext(busy)
        idle = node.deliveries()
        assert [(await anext(idle)).payload for _ in range(3)] == COMMANDS[3:]
        waiting = asyncio.ensure_future(anext(idle))
        await asyncio.sleep(0)
        taking_over = asyncio.ensure_future(anext(node.deliveries()))
        with pytest.raises(Superseded):
            await waiting
        await rig.send("b", [b"next"])
        assert (await taking_over).payload == b"next"


async def test_what_one_reader_has_handled_or_been_given_another_has_not(tmp_path):
    async with with_commands(tmp_path) as rig:
        node = rig.nodes["a"]
        async for event in node.deliveries(reader="historian", confirm=False):
            if event.payload == COMMANDS[2]:
                node.handled(event.position, reader="historian")
            if event.payload == COMMANDS[4]:
                break
        first = await anext(node.deliveries(reader="relay"))
        assert (type(first), first.payload) == (Delivery, COMMANDS[0])
        assert await read_up_to(node, 5, "historian") == COMMANDS[3:]


@pytest.mark.parametrize("name", ["", "x" * 65, "two\nlines", "\udc80"])
async def test_a_bad_name_is_refused_and_stops_nothing(tmp_path, name):
    async with with_commands(tmp_path) as rig:
        with pytest.raises(InputError, match="printable"):
            await anext(rig.nodes["a"].deliveries(reader=name))
        assert await read_up_to(rig.nodes["a"], 0) == COMMANDS[:1]


@pytest.mark.parametrize("seed", range(12))
async def test_no_reader_skips_or_goes_back_whatever_the_others_do(tmp_path, seed):
    """Three readers read, leave their loops and come back as new tasks, and their program restarts."""
    async with with_commands(tmp_path) as rig:
        random, node, unfinished = Random(seed), rig.nodes["a"], dict.fromkeys("xyz", 0)

        async def read(name):
            first = unfinished[name]
            last = unfinished[name] = min(first + random.randint(0, 1), len(COMMANDS) - 1)
            assert await read_up_to(node, last, name) == COMMANDS[first : last + 1]

        for _ in range(12):
            if random.random() < 0.2:
                node = await restart(rig)
            await asyncio.gather(*map(read, random.sample("xyz", random.randint(1, 3))))


def take(events, count):
    return [event.payload for event in islice(events, count)]


async def test_a_name_on_the_socket_outlasts_its_connection_and_ends_its_older_reader(tmp_path):
    async with Pair(tmp_path) as pair:
        await pair.serve("--first-start")
        await pair.send(COMMANDS)
        first, other = pair.client.follow(reader="relay"), pair.client.follow(reader="historian")
        assert await to_thread(take, first, 3) == COMMANDS[:3]
        first.close()
        assert await to_thread(take, other, 6) == COMMANDS
        second = pair.client.follow(reader="relay")
        assert await to_thread(take, second, 4) == COMMANDS[2:]
        command = "-m", "rbfoundry", "receive", pair.socket, "--reader", "relay"
        program = await asyncio.create_subprocess_exec(
            sys.executable, *command, stdout=asyncio.subprocess.PIPE
        )
        try:
            assert json.loads(await program.stdout.readline())["text"].encode() == COMMANDS[5]
        finally:
            program.kill()
            await program.wait()
        with pytest.raises(Superseded):
            await to_thread(next, second)
        other.close()


async def test_no_client_takes_the_name_of_the_nodes_standard_output(tmp_path):
    async with Pair(tmp_path) as pair:
        node = await pair.start("--first-start", "--socket", pair.socket, stdout=asyncio.subprocess.DEVNULL)
        with pytest.raises(InputError, match="standard output"):
            await to_thread(next, pair.client.follow(reader="default"))
        assert node.poll() is None
