"""Commands get the same findings wherever they are vetted, and none holds up the replica or another."""

import asyncio
import os
import signal
import threading
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import psutil
import pytest
import uvloop

from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.state import Command, Outcome
from rbfoundry.net import ledger_wire as wire
from rbfoundry.replica import vetting
from rbfoundry.replica.intake import BULK_AT_ONCE, Intake
from testbed.ledger.rig import WriteOnce


class Measuring:
    def vet(self, command: bytes) -> bytes:
        if command.startswith(b"bad"):
            raise Rejected("it is bad")
        return b"%d %d" % (len(command), os.getpid())


@pytest.mark.parametrize("turns", range(5))
def test_processes_take_over_when_bulk_is_heavy_and_may_die(monkeypatch, turns):
    """The loop notices a loss in several steps. The next commands come after each number of its `turns`."""
    monkeypatch.setattr(vetting, "usable_cores", lambda: 3)

    async def vetted_by(vetter, sizes) -> set[int]:
        outcomes = await asyncio.gather(*(vetter.vet(bytes(size), bulk=True) for size in sizes))
        findings = [tuple(map(int, outcome.answer.split())) for outcome in outcomes]
        assert [size for size, _ in findings] == list(sizes)
        return {pid for _, pid in findings}

    async def main():
        vetter, heavy = vetting.Vetter(Measuring()), range(100_000, 100_020)
        assert await vetted_by(vetter, [10_000, 20_000]) == {os.getpid()}
        first = await vetted_by(vetter, heavy) - {os.getpid()}
        assert len(first) == 2
        assert (await vetter.vet(b"bad" * 10_000, bulk=True)).rejection == "it is bad"
        for pid in first:
            os.kill(pid, signal.SIGKILL)
        while turns and any(psutil.Process(pid).status() != psutil.STATUS_ZOMBIE for pid in first):
            time.sleep(0.01)  # The loop must not run meanwhile.
        for _ in range(turns - 1):
            await asyncio.sleep(0)
        second = await vetted_by(vetter, heavy) - {os.getpid()}
        assert second and second.isdisjoint(first)
        vetter.close()
        assert not any(map(psutil.pid_exists, first | second))

    uvloop.run(main())


def test_the_event_loop_goes_on_while_a_command_is_vetted():
    loop_ran = threading.Event()
    slow = SimpleNamespace(vet=lambda command: b"%d" % loop_ran.wait(60))

    async def main():
        asyncio.get_running_loop().call_soon(loop_ran.set)
        assert await vetting.Vetter(slow).vet(bytes(897), bulk=False) == Outcome(b"1")

    uvloop.run(main())


def test_bulk_enters_the_log_in_order_and_a_few_at_a_time_while_other_commands_pass_it():
    logged = []

    async def main():
        intake, applied = Intake(WriteOnce()), asyncio.Semaphore(0)

        async def save(command: Command) -> Outcome:
            logged.append(command.number)
            await applied.acquire()
            return Outcome()

        async def submit(number: int, bulk: bool) -> asyncio.Task:
            call = asyncio.create_task(
                intake.submit(leader, wire.Submit(b"", number, 0, b"", bulk), "worker")
            )
            await asyncio.sleep(0)
            return call

        leader = SimpleNamespace(
            machine=SimpleNamespace(index=0, leadership=True),
            has_room=lambda needed: True,
            locate=AsyncMock(return_value=wire.Redirect(0, 1)),
            wait_for_followers=AsyncMock(),
            save=save,
        )
        calls = [await submit(number, bulk=True) for number in range(BULK_AT_ONCE + 3)]
        calls.pop(BULK_AT_ONCE + 1).cancel()
        calls.append(await submit(999, bulk=False))
        assert logged == [*range(BULK_AT_ONCE), 999]
        for _ in calls:
            applied.release()
        await asyncio.gather(*calls)
        assert logged[BULK_AT_ONCE + 1 :] == [BULK_AT_ONCE, BULK_AT_ONCE + 2]

    uvloop.run(main())
