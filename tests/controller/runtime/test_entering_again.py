"""A program enters one controller several times, or changes directory, while its calls go on."""

import asyncio
from pathlib import Path

import pytest

from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.core.errors import InputError
from tests.controller.runtime.rig import PATIENCE_SECONDS, Rig, numbered, until


def alone(folder):
    rig = Rig(folder, "eager", "a", "crash:0")
    for listening in rig.sockets.values():
        listening.close()
    return Controller(*rig.files("a"), folder, listening="127.0.0.1:0", limits=rig.limits)


@pytest.mark.parametrize("fails", [False, True])
@pytest.mark.parametrize("backlog", [0, 3])
async def test_a_busy_reader_ends_with_its_own_run_and_leaves_the_next_alone(tmp_path, backlog, fails):
    async with asyncio.timeout(PATIENCE_SECONDS), (node := alone(tmp_path)):
        for payload in numbered(1 + backlog):
            await node.broadcast(payload)
        await anext(events := node.deliveries(0))
        if fails:
            node.fail(OSError("no space left on device"))
    async with asyncio.timeout(10), node:
        with (
            pytest.raises(ControllerStopped, match="no space") if fails else pytest.raises(StopAsyncIteration)
        ):
            await anext(events)
        await node.confirmed(await node.broadcast(b"again"))


async def test_a_confirmation_that_was_awaited_at_the_close_can_be_awaited_again(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:1") as rig:
        await rig.stop("a")
        node = Controller(*rig.files("a"), tmp_path / "a", listening="127.0.0.1:0", limits=rig.limits)
        async with node:
            await node.confirmed(await node.broadcast(b"first"))
            await rig.stop("b")
            waiting = asyncio.create_task(node.confirmed(id := await node.broadcast(b"alarm")))
            await asyncio.sleep(0)
        with pytest.raises(ControllerStopped):
            await waiting
        async with node, asyncio.timeout(PATIENCE_SECONDS):
            waiting = asyncio.create_task(node.confirmed(id))
            await asyncio.sleep(0)
            await rig.start("b")
            await waiting


async def test_entering_a_running_controller_is_refused_and_leaves_its_readers_alone(tmp_path):
    async with (node := alone(tmp_path)), asyncio.timeout(PATIENCE_SECONDS):
        events = node.pages(0)
        with pytest.raises(InputError, match="is running"):
            await node.__aenter__()
        await node.broadcast(b"alarm")
        assert [event.payload for event in await anext(events)] == [b"alarm"]


def test_a_controller_can_be_entered_in_another_event_loop(tmp_path):
    async def run(payload):
        async with node, asyncio.timeout(PATIENCE_SECONDS):
            sending = asyncio.create_task(node.broadcast(payload))
            async for event in node.deliveries(0):
                if event.payload == payload:
                    return await sending

    node = alone(tmp_path)
    assert asyncio.run(run(b"first")) != asyncio.run(run(b"second"))


async def test_a_controller_keeps_its_folder_when_its_program_changes_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (elsewhere := tmp_path / "elsewhere").mkdir()
    async with (node := alone(Path("state"))):
        monkeypatch.chdir(elsewhere)
        for payload in numbered(8, size=1 << 19):
            id = await node.broadcast(payload)
    async with node, asyncio.timeout(PATIENCE_SECONDS):
        await node.confirmed(id)
    assert not any(elsewhere.iterdir())


async def test_a_start_that_is_refused_still_says_that_it_has_set_damaged_files_aside(tmp_path):
    async with Rig(tmp_path, "eager", "a", "crash:0") as rig:
        await rig.send("a", [b"alarm"])
        await until(lambda: rig.events["a"])
        await rig.stop("a")
        with (tmp_path / "a/history.db").open("r+b") as file:
            file.write(bytes(4096))
        node = Controller(*rig.files("a"), tmp_path / "a", on_alarm=rig.alarms["a"].append)
        node.required_position = rig.events["a"][0].position
        with pytest.raises(InputError, match="the position is"):
            await node.__aenter__()
        assert ["damaged-" in alarm for alarm in rig.alarms["a"]] == [True]
