"""A director that wakes while its successor is at work must not answer the engineer in its place."""

import asyncio
from pathlib import Path

import pytest
import uvloop

from rbfoundry import api
from testbed.chaos.rig import COORDINATORS, Rig, running

pytestmark = pytest.mark.slow

BRACHA = (Path(__file__).parents[2] / "testbed" / "data" / "protocols" / "bracha.rbp").read_text()


async def director(rig: Rig, other_than: str = "") -> str:
    """The worker that directs the sharded check, once that is under way."""
    while True:
        status = await asyncio.to_thread(rig.client.status)
        names = [w.name.rpartition("-")[0] for w in status.workers if "check" in w.doing]
        if names and other_than not in names and any(one["states"] for one in status.sharded_checks):
            return names[0]
        assert (await asyncio.to_thread(rig.client.check, "large")).state != "done", "it ended too soon"
        await asyncio.sleep(0.05)


async def depose_and_wake(folder: Path) -> api.Check:
    async with running(folder, workers=3) as rig:
        rig.client.patience = 120
        await rig.ledger.ready()
        question = api.CheckQuestion(BRACHA, 13, "byzantine:2", reduce="order", shards=3)
        while True:
            try:
                check = await asyncio.to_thread(rig.client.submit_check, question, "large")
                break
            except api.Unavailable:  # The coordinators are still starting.
                continue
        first = await director(rig)
        async with rig.network.cut([first], COORDINATORS):  # So that no new order overtakes its answer.
            with rig.paused([first]):
                await director(rig, other_than=first)
            while check.state != "done":
                check = await asyncio.to_thread(rig.client.check, "large", 2.0)
        return check


def test_the_successor_gives_the_verdict(tmp_path: Path) -> None:
    verdict = uvloop.run(depose_and_wake(tmp_path)).verdict
    assert verdict["verdict"] == "verified", verdict["detail"]
