"""A signal's handler may raise inside the machine."""

import asyncio

import pytest

from rbfoundry.controller.controller import ControllerStopped
from tests.controller.runtime.rig import PATIENCE_SECONDS, Rig, until


class Exit(BaseException):
    """Like `SystemExit`, which would also end the test's event loop."""


@pytest.mark.parametrize("step", ["add_batch", "save"])
async def test_half_a_delivery_is_never_saved(tmp_path, step):
    async with Rig(tmp_path, "eager", "ab", "crash:1") as rig:
        log, exits = rig.nodes["a"].machine.log, []
        original = getattr(log, step)

        def interrupt(*arguments):
            result = original(*arguments)
            if log.last and not exits:
                exits.append(Exit())
                raise exits[0]
            return result

        setattr(log, step, interrupt)
        rig.stop_reading("a")
        await rig.send("b", [b"alarm"])
        await until(lambda: exits)
        await rig.stop("a")
        await rig.start("a")
        await rig.send("b", [b"last"])
        await until(lambda: b"last" in rig.payloads("a"))
        assert rig.payloads("a") == [b"alarm", b"last"]


async def test_a_stop_does_not_wait_for_a_sync_whose_result_was_lost(tmp_path):
    async with Rig(tmp_path, "eager", "ab", "crash:1") as rig:

        def interrupt():
            raise Exit

        rig.stop_reading("a")
        rig.nodes["a"]._saver.start = interrupt
        with pytest.raises(ControllerStopped):
            await rig.nodes["a"].broadcast(b"alarm")
        await asyncio.wait_for(rig.stop("a"), PATIENCE_SECONDS)


@pytest.mark.parametrize("has_taken_the_result", [False, True])
async def test_a_stop_needs_no_callback_of_the_event_loop(tmp_path, has_taken_the_result):
    async with Rig(tmp_path, "eager", "ab", "crash:1") as rig:
        rig.stop_reading("a")
        saver, lost = rig.nodes["a"]._saver, asyncio.Event()

        def interrupt():
            if has_taken_the_result:
                saver._results.get()
            del saver._collect
            lost.set()

        await until(lambda: not rig.nodes["a"]._syncing)
        saver._collect, saver._mean_seconds = interrupt, 1.0
        (await rig.nodes["a"].submit(b"alarm")).cancel()
        await lost.wait()
        await asyncio.wait_for(rig.stop("a"), PATIENCE_SECONDS)
