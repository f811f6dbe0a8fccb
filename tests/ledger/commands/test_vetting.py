"""Commands get the same findings wherever they are vetted, and none holds up the replica or another."""

import asyncio
import multiprocessing
import os
import signal
import threading
import time
from contextlib import closing, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
import uvloop
from msgspec.structs import replace

from rbfoundry.ledger.lanes import Lane
from rbfoundry.ledger.state import Outcome
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.transport import Peer, Unreachable
from rbfoundry.replica import vetters
from rbfoundry.replica.intake import Intake
from rbfoundry.replica.vetters import Vetters
from tests.system.pooled import Measuring, leading, vetted


def is_running(pid: int) -> bool:
    with suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    return False


@pytest.mark.parametrize(("fault", "turns"), [*((signal.SIGKILL, n) for n in range(5)), (signal.SIGSTOP, 0)])
def test_processes_take_over_when_bulk_is_heavy_and_may_die_or_hang(monkeypatch, fault, turns):
    """A loss is noticed in several steps. The next commands come after each number of the loop's `turns`."""
    monkeypatch.setattr(vetters, "usable_cores", lambda: 3)
    leader = leading(AsyncMock(side_effect=lambda command: Outcome(command.findings)))

    async def submit(intake, payload: bytes) -> Outcome:
        return await intake.submit(leader, wire.Submit(b"", 0, 0, payload, True), "worker")

    async def vetted_by(intake, sizes) -> set[int]:
        outcomes = await asyncio.gather(*(submit(intake, bytes(size)) for size in sizes))
        findings = [tuple(map(int, outcome.answer.split())) for outcome in outcomes]
        assert [size for size, _ in findings] == list(sizes)
        return {pid for _, pid in findings}

    async def main():
        intake, heavy = Intake(Measuring()), range(100_000, 100_020)
        assert await vetted_by(intake, [10_000, 20_000]) == {os.getpid()}
        first = await vetted_by(intake, heavy) - {os.getpid()}
        assert first
        assert (await submit(intake, b"bad" * 10_000)).rejection == "it is bad"
        first |= {process.pid for process in multiprocessing.active_children()}
        for pid in first:
            with suppress(ProcessLookupError):  # The pool ends the others once it has lost one.
                os.kill(pid, fault)
        while turns and any(map(is_running, first)):
            time.sleep(0.01)  # The loop must not run meanwhile.
        for _ in range(turns - 1):
            await asyncio.sleep(0)
        with monkeypatch.context() as impatient:
            if fault == signal.SIGSTOP:
                impatient.setattr(vetters, "VET_SECONDS", 0.5)
            await vetted_by(intake, heavy)
        second = await vetted_by(intake, heavy) - {os.getpid()}
        assert second and second.isdisjoint(first)
        intake.close()
        async with asyncio.timeout(60):
            while any(map(psutil.pid_exists, first | second)):
                await asyncio.sleep(0.01)

    uvloop.run(main())


class Weighed(Measuring):
    def is_trifling(self, command: bytes) -> bool:
        return False

    def is_costly(self, command: bytes, is_busy: bool) -> bool:
        return is_busy


def test_commands_that_are_costly_in_numbers_go_to_processes_only_when_many_come():
    leader = leading(AsyncMock(side_effect=lambda command: Outcome(command.findings)))

    async def vetted_here(intake, count: int) -> int:
        calls = [wire.Submit(b"", number, 0, bytes(12_000), False) for number in range(count)]
        outcomes = await asyncio.gather(*(intake.submit(leader, call, "worker") for call in calls))
        return sum(int(outcome.answer.split()[1]) == os.getpid() for outcome in outcomes)

    async def main():
        intake = Intake(Weighed())
        counts = await vetted_here(intake, 3), await vetted_here(intake, 40)
        intake.close()
        assert counts[0] == 3 and counts[1] < 10

    uvloop.run(main())


class Slow(Weighed):
    def vet(self, command: bytes) -> bytes:
        time.sleep(0.1)
        return super().vet(command)

    def is_costly(self, command: bytes, is_busy: bool) -> bool:
        return True


def overloaded(monkeypatch, count):
    """One process, whose backlog takes several times as long as a command may."""
    monkeypatch.setattr(vetters, "usable_cores", lambda: 1)
    monkeypatch.setattr(vetters, "VET_SECONDS", 2.0)
    leader = leading(AsyncMock(side_effect=lambda command: Outcome(command.findings)))
    return Intake(Slow()), leader, [wire.Submit(b"", number, 0, bytes(999)) for number in range(count)]


def test_a_backlog_only_queues_and_a_command_that_is_sent_again_keeps_its_place(monkeypatch):
    async def main():
        intake, leader, calls = overloaded(monkeypatch, 50)
        outcomes = await asyncio.gather(*(intake.submit(leader, call, "worker") for call in calls * 2))
        intake.close()
        processes = [int(outcome.answer.split()[1]) for outcome in outcomes]
        assert os.getpid() not in processes and len(set(processes)) <= 2  # A busy machine may time one out.
        assert leader.saving.call_count == len(calls)

    uvloop.run(main())


def test_a_command_passes_a_backlog_that_yields(monkeypatch):
    async def main():
        intake, leader, (urgent, *calls) = overloaded(monkeypatch, 31)
        backlog = [
            asyncio.create_task(intake.submit(leader, replace(call, yields=True), "worker")) for call in calls
        ]
        await asyncio.wait(backlog, return_when=asyncio.FIRST_COMPLETED)
        await intake.submit(leader, urgent, "worker")
        assert sum(task.done() for task in backlog) < len(backlog) / 2
        assert all(isinstance(outcome, Outcome) for outcome in await asyncio.gather(*backlog))
        intake.close()

    uvloop.run(main())


@pytest.mark.parametrize("leader_is", ["well", "paused", "of other code"])
def test_a_follower_shares_its_backlog_with_the_leaders_processes_which_may_fail(monkeypatch, leader_is):
    monkeypatch.setattr(vetters, "usable_cores", lambda: 1)

    async def main():
        leader = Vetters(Measuring(), lambda: None)

        async def serve(request, *_):
            if leader_is == "paused":
                raise Unreachable("it is paused")
            return await leader.for_follower(
                request if leader_is == "well" else replace(request, code="other")
            )

        channel = Mock(call=AsyncMock(side_effect=serve))
        follower = Vetters(Measuring(), lambda: channel)
        commands = [bytes(size) for size in range(30)] + [b"bad"] * 3
        outcomes = await asyncio.gather(
            *(follower.vet(one, lambda: True, is_urgent=False) for one in commands)
        )
        leader.close(), follower.close()
        assert [outcome.rejection for outcome in outcomes[30:]] == ["it is bad"] * 3
        sizes, processes = zip(*(map(int, outcome.answer.split()) for outcome in outcomes[:30]), strict=True)
        assert sizes == tuple(range(30)) and len(set(processes)) == 1 + (leader_is == "well")
        assert os.getpid() not in processes and channel.call.called

    uvloop.run(main())


def test_a_followers_backlog_leaves_the_leader_a_process_for_urgent_commands(monkeypatch):
    async def in_a_process(_, work):
        if b"backlog" in work.args[-1]:
            await released.wait()
        return work()

    async def main():
        with closing(Vetters(Measuring(), lambda: None)) as leader:
            request = wire.VetAll([b"backlog"] * 50, vetters.code_digest())
            backlog = asyncio.create_task(leader.for_follower(request))
            await asyncio.sleep(0)
            urgent = asyncio.create_task(leader.vet(bytes(777), lambda: True, is_urgent=True))
            for _ in range(20):
                await asyncio.sleep(0)
            assert urgent.done() and urgent.result().answer.startswith(b"777 ") and not backlog.done()
            released.set()
            assert len(await backlog) == 50

    released = asyncio.Event()
    monkeypatch.setattr(vetters, "usable_cores", lambda: 1)
    monkeypatch.setattr(Vetters, "_in_a_process", in_a_process)
    uvloop.run(main())


@pytest.mark.parametrize(
    ("mode", "lane"), [({}, Lane.SINGLE), ({"yields": True}, Lane.BATCH), ({"bulk": True}, Lane.BULK)]
)
def test_a_command_waits_for_the_log_in_the_lane_that_its_caller_asked_for(mode, lane):
    leader = leading(None)
    leader.save = AsyncMock(return_value=Outcome())
    uvloop.run(Intake(Measuring()).submit(leader, wire.Submit(b"", 0, 0, b"", **mode), "worker"))
    assert leader.save.call_args.args[1] is lane


def test_a_process_that_starts_with_other_code_than_its_replica_has_vets_nothing(monkeypatch):
    monkeypatch.setattr(vetters, "code_digest", lambda: "of the release before")

    async def main():
        with closing(Vetters(Measuring(), lambda: None)) as own:
            assert (await own.vet(b"", lambda: True, is_urgent=True)).answer == b"0 %d" % os.getpid()

    uvloop.run(main())


@pytest.mark.parametrize("lost", ["the lead", "the caller"])
def test_a_backlog_is_dropped_when_nobody_can_use_it(monkeypatch, lost):
    async def main():
        intake, leader, calls = overloaded(monkeypatch, 200)
        peer = Peer("worker")

        def save(command):
            leader.machine.leadership, peer.is_connected = (
                (None, True) if lost == "the lead" else (True, False)
            )
            return Outcome()

        leader.saving.side_effect = save
        answers = await asyncio.gather(*(intake.submit(leader, call, "worker", peer) for call in calls))
        intake.close()
        assert sum(isinstance(answer, Outcome) for answer in answers) == leader.saving.call_count <= 2

    uvloop.run(main())


def test_a_leader_that_cannot_start_a_thread_vets_all_the_same(monkeypatch):
    def refuse(thread):
        raise RuntimeError("can't start new thread")

    async def main():
        with monkeypatch.context() as limited:
            limited.setattr(threading.Thread, "start", refuse)
            assert (await vetted(Intake(Measuring()), bytes(897))).answer.startswith(b"897 ")

    uvloop.run(main())


def test_a_lack_of_memory_ends_the_leaders_incarnation_and_rejects_no_command():
    leader = leading(AsyncMock())
    leader.fail = Mock()
    intake = Intake(SimpleNamespace(vet=Mock(side_effect=MemoryError)))
    answer = uvloop.run(intake.submit(leader, wire.Submit(b"", 0, 0, bytes(897)), "worker"))
    assert (answer, leader.fail.call_count) == (wire.Redirect(None), 1)


def test_the_event_loop_goes_on_while_a_command_is_vetted():
    loop_ran = threading.Event()
    slow = SimpleNamespace(vet=lambda command: b"%d" % loop_ran.wait(60))

    async def main():
        asyncio.get_running_loop().call_soon(loop_ran.set)
        assert await vetted(Intake(slow), bytes(897)) == Outcome(b"1")

    uvloop.run(main())
