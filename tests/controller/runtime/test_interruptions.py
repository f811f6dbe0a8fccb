"""A signal's handler may raise inside the machine."""

import asyncio
from queue import SimpleQueue

import pytest

from rbfoundry.controller.saver import Saver
from tests.controller.runtime.rig import Rig, until


class Exit(BaseException):
    """Like `SystemExit`, which would also end the test's event loop."""


@pytest.mark.parametrize("step", ["add", "save"])
async def test_half_a_delivery_is_never_saved(tmp_path, step):
    async with Rig(tmp_path, "eager", "ab", "crash:1") as rig:
        machine, exits = rig.nodes["a"].machine, []
        part = machine.chains.marks if step == "add" else machine.chains
        original = getattr(part, step)

        def interrupt(*arguments):
            if machine.log.last and not exits:
                exits.append(Exit())
                raise exits[0]
            original(*arguments)

        setattr(part, step, interrupt)
        rig.stop_reading("a")
        await rig.send("b", [b"alarm"])
        await until(lambda: exits)
        await rig.stop("a")
        await rig.start("a")
        await rig.send("b", [b"last"])
        await until(lambda: b"last" in rig.payloads("a"))
        assert rig.payloads("a") == [b"alarm", b"last"]


async def test_a_sync_is_reported_though_the_wait_for_it_was_interrupted():
    class Results(SimpleQueue):
        def get(self, timeout=None):
            if timeout:
                raise Exit
            return super().get()

    saver = Saver(lambda: None, (ended := asyncio.Queue()).put_nowait)
    saver._mean_seconds, saver._results = 0, Results()
    with pytest.raises(Exit):
        saver.start()
    assert await asyncio.wait_for(ended.get(), 20) is None
    saver.stop()
