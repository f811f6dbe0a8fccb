"""A flood of files delays no urgent broadcast, on real sockets and programs."""

import asyncio
from dataclasses import replace

from tests.controller.runtime.rig import Rig, numbered, until


async def test_a_flood_of_files_leaves_no_queue_before_an_alarm_at_a_program(tmp_path):
    """The report allowed half a second. Two lanes may bring eight files in that time."""
    async with Rig(tmp_path, history_bytes=128 << 20) as rig:
        await rig.stop("d")
        rig.limits = replace(rig.limits, window_bytes=1 << 30, timing=replace(rig.limits.timing, pace=0))
        await rig.start("d")

        async def flood(urgent):
            while True:
                await rig.nodes["d"].submit(bytes(1 << 20), urgent=urgent)

        floods, passed = [asyncio.create_task(flood(urgent)) for urgent in (False, True)], []
        try:
            for count, alarm in enumerate(numbered(9), 2):
                await until(lambda count=count: len(rig.events["b"]) >= 16 * count)
                read = len(rig.events["b"])
                await rig.nodes["a"].broadcast(alarm, urgent=True)
                await until(lambda alarm=alarm: alarm in rig.payloads("b", "a"))
                passed.append(rig.payloads("b").index(alarm) - read)
        finally:
            for each in floods:
                each.cancel()
        assert sorted(passed)[4] <= 8
        assert [rig.missed(name) for name in "abc"] == [0] * 3
