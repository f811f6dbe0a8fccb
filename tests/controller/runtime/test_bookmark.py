"""Several tasks of one program read without a position, and leave and reopen their loops."""

import asyncio
from contextlib import suppress
from random import Random

import pytest

from tests.controller.runtime.rig import PATIENCE_SECONDS, Rig, numbered


async def read_up_to(node, last):
    """It leaves its loop with `break`, which Python closes only later."""
    payloads = []
    async with asyncio.timeout(PATIENCE_SECONDS):
        async for event in node.deliveries():
            payloads.append(event.payload)
            if event.payload == last:
                break
    return payloads


@pytest.mark.parametrize("returns_as_a_new_task", [False, True])
async def test_a_reader_that_reopens_its_loop_makes_no_other_skip(tmp_path, returns_as_a_new_task):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        node, commands = rig.nodes["a"], numbered(6)

        async def keep_history():
            await read_up_to(node, commands[3])
            await read_up_to(node, commands[5])

        historian = asyncio.create_task(keep_history())
        sending = asyncio.create_task(rig.send("b", commands[:1]))
        await read_up_to(node, commands[0])
        await sending
        await rig.send("b", commands[1:])
        await historian
        again = read_up_to(node, commands[5])
        assert await (asyncio.create_task(again) if returns_as_a_new_task else again) == commands


async def test_a_reader_that_never_returns_makes_no_other_get_repeats(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        node, commands = rig.nodes["a"], numbered(6)
        once = asyncio.create_task(read_up_to(node, commands[0]))
        sending = asyncio.create_task(rig.send("b", commands))
        await read_up_to(node, commands[3])
        await asyncio.gather(once, sending)
        assert await read_up_to(node, commands[5]) == commands[3:]


async def test_a_reader_that_comes_in_a_pause_makes_no_other_skip(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(6))
        await read_up_to(rig.nodes["a"], commands[1])
        await asyncio.create_task(read_up_to(rig.nodes["a"], commands[5]))
        assert await read_up_to(rig.nodes["a"], commands[5]) == commands[1:]


@pytest.mark.parametrize("first_runs_on", [False, True])
async def test_tasks_that_read_in_turn_go_on_from_each_other_and_after_a_restart(tmp_path, first_runs_on):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(6))
        first = read_up_to(rig.nodes["a"], commands[1])
        await (first if first_runs_on else asyncio.create_task(first))
        for at in 1, 2, 3:
            got = await asyncio.create_task(read_up_to(rig.nodes["a"], commands[at + 1]))
            assert got == commands[at : at + 2]
        await rig.stop("a")
        await rig.start("a", read=False)
        assert await read_up_to(rig.nodes["a"], commands[5]) == commands[1 if first_runs_on else 4 :]


async def test_a_reader_that_begins_while_another_is_busy_leaves_it_its_place(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(6))
        await anext(busy := rig.nodes["a"].deliveries())
        asyncio.current_task().cancel()  # A task that has caught this still counts as being cancelled.
        with suppress(asyncio.CancelledError):
            await asyncio.sleep(0)

        async def keep_history():
            async for event in rig.nodes["a"].deliveries():
                await busy.aclose()
                if event.payload == commands[5]:
                    return

        await asyncio.create_task(keep_history())
        asyncio.current_task().uncancel()
        await rig.stop("a")
        await rig.start("a", read=False)
        assert await read_up_to(rig.nodes["a"], commands[5]) == commands


@pytest.mark.parametrize("in_a_further_task", [False, True])
async def test_what_one_reader_has_handled_another_has_not(tmp_path, in_a_further_task):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(6))
        await anext(slow := rig.nodes["a"].deliveries(confirm=False))

        async def finish(event):
            rig.nodes["a"].handled(event.position)

        async def keep_history():
            async for event in rig.nodes["a"].deliveries(confirm=False):
                await (asyncio.create_task(finish(event)) if in_a_further_task else finish(event))
                if event.payload == commands[4]:
                    return

        await asyncio.create_task(keep_history())
        await slow.aclose()
        assert await read_up_to(rig.nodes["a"], commands[5]) == commands


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new task may be either reader's successor")
async def test_a_reader_that_is_a_new_task_each_time_gets_no_repeats_for_one_that_has_gone(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        node, commands = rig.nodes["a"], numbered(6)
        await asyncio.gather(*(read_up_to(node, commands[at]) for at in (0, 3)), rig.send("b", commands))
        assert await asyncio.create_task(read_up_to(node, commands[5])) == commands[3:]


MAY_GO_ON = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cancelled task may go on")


@pytest.mark.parametrize("fails", [pytest.param(False, marks=MAY_GO_ON), True])
async def test_a_task_takes_the_place_of_one_that_has_failed_or_is_being_cancelled(tmp_path, fails):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(6))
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
        await read_up_to(rig.nodes["a"], commands[5])
        await asyncio.gather(old, return_exceptions=True)
        await rig.stop("a")
        await rig.start("a", read=False)
        assert await read_up_to(rig.nodes["a"], commands[5]) == commands[5:]


async def test_a_reader_that_comes_in_a_pause_makes_no_other_skip_after_a_restart(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(6))
        await read_up_to(rig.nodes["a"], commands[1])
        await asyncio.create_task(read_up_to(rig.nodes["a"], commands[5]))
        await rig.stop("a")
        await rig.start("a", read=False)
        assert await read_up_to(rig.nodes["a"], commands[5]) == commands[1:]


@pytest.mark.parametrize("seed", range(12))
async def test_no_reader_skips_whatever_the_others_do(tmp_path, seed):
    """Three readers read, pause, end and come back as new tasks, and their program restarts."""
    random, commands = Random(seed), numbered(60)
    unfinished, tasks = {}, {}

    async def read(name, orders):
        while count := await orders.get():
            async for event in rig.nodes["a"].deliveries():
                at = commands.index(event.payload)
                assert at <= unfinished.setdefault(name, at)
                if at == unfinished[name]:
                    if not (count := count - 1):
                        break
                    unfinished[name] += 1
            done.set_result(None)

    async def end(name):
        task, orders = tasks.pop(name)
        orders.put_nowait(0)
        await task

    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands)
        for _ in range(20):
            name = random.choice("xyz")
            if random.random() < 0.1:
                await asyncio.gather(*map(end, list(tasks)))
                await rig.stop("a")
                await rig.start("a", read=False)
                unfinished = {name: unfinished[name]} if name in unfinished else {}  # The others come late.
            elif name in tasks and random.random() < 0.4:
                await end(name)
            if name not in tasks:
                tasks[name] = asyncio.create_task(read(name, orders := asyncio.Queue())), orders
            done, (task, orders) = asyncio.Future(), tasks[name]
            orders.put_nowait(random.randint(1, 3))
            [ended], _ = await asyncio.wait([done, task], return_when=asyncio.FIRST_COMPLETED)
            ended.result()
        await asyncio.gather(*map(end, list(tasks)))


@pytest.mark.parametrize("visits", [1, 2])
async def test_a_reader_goes_on_in_new_tasks_after_other_code_has_read_and_ended(tmp_path, visits):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        node, commands = rig.nodes["a"], numbered(6)

        async def keep_history():
            await read_up_to(node, commands[3])

        await rig.send("b", commands)
        await read_up_to(node, commands[0])
        for _ in range(visits):
            await asyncio.create_task(keep_history())
        assert await asyncio.create_task(read_up_to(node, commands[4])) == commands[:5]
        assert await asyncio.create_task(read_up_to(node, commands[5])) == commands[4:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the second task's successor")
async def test_a_reader_that_tries_again_in_a_new_task_after_another_has_read_and_ended(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(6))
        await read_up_to(rig.nodes["a"], commands[0])
        await asyncio.create_task(read_up_to(rig.nodes["a"], commands[4]))
        assert await asyncio.create_task(read_up_to(rig.nodes["a"], commands[5])) == commands


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/one-reader-goes-back.md")
async def test_a_lone_reader_that_goes_on_through_another_function_gets_no_repeats(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:0") as rig:
        rig.stop_reading("a")
        await rig.send("b", commands := numbered(6))

        async def read_the_rest():
            return await read_up_to(rig.nodes["a"], commands[5])

        await read_up_to(rig.nodes["a"], commands[0])
        await asyncio.create_task(read_up_to(rig.nodes["a"], commands[3]))
        assert await asyncio.create_task(read_the_rest()) == commands[3:]
