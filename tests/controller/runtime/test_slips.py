"""An operator's slips with a data folder lose nothing and mix no groups."""

import asyncio
import shutil
import sys

import pytest

from rbfoundry.core.errors import InputError
from testbed.certificates import Operator
from tests.controller.runtime.rig import BROADCASTS, Rig, numbered


@pytest.mark.parametrize("keeps_keys", [False, True])
async def test_a_folder_refuses_every_epoch_of_a_group_that_was_numbered_anew(tmp_path, keeps_keys):
    async with Rig(tmp_path) as rig:
        await rig.send("a", numbered(3))
        await rig.settle()
        await rig.stop("d")
        anew = Operator(seed=1)
        if keeps_keys:
            anew.key, anew.keys = rig.operator.key, rig.operator.keys
        for _ in range(3):
            anew.certify("abcd", [rig.fault], rig.bundle)
            with pytest.raises(InputError, match="another group"):
                await rig.start("d", files=(rig.bundle, anew.group, anew.keys("d")))
        await rig.start("d")
        await rig.settle()
        assert rig.payloads("d") == numbered(3)


async def test_a_second_start_after_a_copy_of_the_folder_loses_no_accepted_broadcast(tmp_path):
    script = "import pathlib, sys, rbfoundry.controller.storage.disk as d; d.Disk(pathlib.Path(sys.argv[1]))"
    async with Rig(tmp_path) as rig:
        rig.cut("a")
        await rig.send("a", numbered(10)[:5])
        shutil.copytree(rig.folder / "a", tmp_path / "copy")
        second = await asyncio.create_subprocess_exec(
            sys.executable, "-c", script, rig.folder / "a", stderr=asyncio.subprocess.PIPE
        )
        assert b"another controller is running" in (await second.communicate())[1]
        await rig.send("a", numbered(10)[5:])
        await rig.stop("a", crash=True)
        await rig.start("a")
        await rig.settle()
        assert [rig.payloads(name, kind=BROADCASTS) for name in "abcd"] == [numbered(10)] * 4
