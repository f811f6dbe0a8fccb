"""What a program sees of a start that waits for its peers."""

import asyncio
import shutil

import pytest
from click.testing import CliRunner

from rbfoundry.cli.commands.controllers import attest
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import NotConfirmed
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.controller.streams.health import Wait
from tests.controller.runtime.rig import Rig, numbered, socket_of, until


@pytest.mark.parametrize("folder", ["kept", "replaced", "overwritten"])
async def test_any_start_sends_only_alarms_until_it_is_attested(tmp_path, folder):
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig:
        await rig.stop("c")
        await rig.stop("a")
        rig.copy_disk("a")
        if folder == "replaced":
            rig.lose_disk("a")
        elif folder == "overwritten":
            shutil.copytree(tmp_path / "a-old", tmp_path / "a", copy_function=shutil.copy, dirs_exist_ok=True)
        else:
            for path in (tmp_path / "a").iterdir():
                path.chmod(0o700)
        await rig.start("a", resume=False)
        node = rig.nodes["a"]
        accepted = await node.submit(b"setting")
        await until(lambda: Wait.SENDING.value + "c" in node.health().warnings)
        await node.broadcast(b"alarm", urgent=True)
        await until(lambda: len(rig.events["b"]) == 1)
        assert node.health().unconfirmed == 1
        async with socket_of(node) as path:
            result = await asyncio.to_thread(CliRunner().invoke, attest.command, [str(path)])
        assert result.output.startswith("Member a is attested")
        await node.confirmed(await accepted)


async def test_a_controller_that_has_failed_works_when_it_is_entered_again(tmp_path):
    async with Rig(tmp_path, "eager", "a", "crash:0") as rig:
        await rig.stop("a")
        node = Controller(*rig.files("a"), tmp_path / "a", listening="127.0.0.1:0")
        async with node:
            node.fail(OSError("no space left on device"))
        async with node, asyncio.timeout(60):
            await node.confirmed(await node.broadcast(b"again"))


async def test_callers_are_told_of_a_broadcast_that_will_not_be_confirmed(tmp_path):
    async with (
        Rig(tmp_path, "eager", "ab", "crash:1", share=10_000) as rig,
        socket_of(rig.nodes["a"]) as path,
    ):
        await rig.stop("b")
        node = rig.nodes["a"]
        first = await node.broadcast(b"first")
        calls = node.confirmed(first), asyncio.to_thread(NodeClient(path).send, b"second", confirm=True)
        waiting = asyncio.gather(*calls, return_exceptions=True)
        await until(lambda: node.health().unconfirmed == 2)
        await rig.send("a", numbered(40, size=1000))
        assert [type(each) for each in await waiting] == [NotConfirmed] * 2
        with pytest.raises(NotConfirmed, match="more than the history"):
            await node.confirmed(first)
