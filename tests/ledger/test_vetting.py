"""Commands get the same findings wherever they are vetted, and losing an assistant loses none."""

import asyncio
import os
import signal
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import psutil
import uvloop

from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.commands import ReadVerdicts, SaveVerdicts
from rbfoundry.catalog.records import VerdictRecord, encode
from rbfoundry.core.model import Model
from rbfoundry.ledger.application import Context, Rejected
from rbfoundry.ledger.state import Command, Outcome, Transaction
from rbfoundry.net import ledger_wire
from rbfoundry.replica import intake as replica_intake
from rbfoundry.replica import vetting as replica_vetting
from tests.catalog.bench import Bench


class Measuring:
    def vet(self, command: bytes) -> bytes:
        if command.startswith(b"bad"):
            raise Rejected("it is bad")
        return b"%d %d" % (len(command), os.getpid())

    def split(self, command: bytes, most: int) -> list[bytes]:
        return [command[:5000], command[5000:]] if len(command) > 5000 else []

    def join(self, findings: list[bytes]) -> bytes:
        return b"%d %s" % (sum(int(part.split()[0]) for part in findings), findings[0].split()[1])


def test_assistants_take_over_when_busy_and_may_die(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    monkeypatch.setattr(replica_vetting, "usable_cores", lambda: 6)
    monkeypatch.setattr(replica_vetting, "BUSY_SHARE", -1)
    sizes = range(10_000, 10_020)

    async def vetted_by(vetter) -> set[int]:
        saved = await asyncio.gather(*(vetter.prepare(bytes(size)) for size in sizes))
        findings = [tuple(map(int, one.answer.split())) for one, _ in saved]
        assert [size for size, _ in findings] == list(sizes)
        return {pid for _, pid in findings}

    async def main():
        vetter = replica_vetting.Vetter(Measuring())
        while not (assistants := await vetted_by(vetter) - {os.getpid()}):
            await asyncio.sleep(0.05)
        assert (await vetter.prepare(b"bad" * 10_000))[0].rejection == "it is bad"
        while len(assistants) < 2:
            assistants |= await vetted_by(vetter)
        for pid in assistants:
            os.kill(pid, signal.SIGKILL)
        while any(map(psutil.pid_exists, assistants)):
            time.sleep(0.01)  # The loop must not run, so that the next calls meet the loss half noticed.
        await asyncio.sleep(0)
        assert os.getpid() in await vetted_by(vetter)
        while not await vetted_by(vetter) - assistants - {os.getpid()}:
            await asyncio.sleep(0.05)
        vetter.close()

    uvloop.run(main())


def test_a_follower_that_only_logs_a_rush_has_assistants_before_its_first_batch(monkeypatch):
    started = []
    monkeypatch.setattr(replica_vetting, "usable_cores", lambda: 3)
    monkeypatch.setattr(
        replica_vetting, "_start_assistants", lambda _, count, __: started.append(count) or []
    )

    async def main():
        vetter = replica_vetting.Vetter(Measuring())
        for size, expected in [(100, []), (replica_vetting.RUSH_BYTES + 1, [2]), (1 << 30, [2])]:
            vetter.note_logged(size)
            await asyncio.sleep(0)
            assert started == expected
        vetter.close()

    uvloop.run(main())


def test_bulk_enters_the_log_in_order_and_a_few_at_a_time_while_other_commands_pass_it():
    size = replica_intake.WINDOW_BYTES // 2
    logged = []

    async def main():
        intake, applied = replica_intake.Intake(replica_vetting.Vetter(Measuring())), asyncio.Semaphore(0)

        async def save(command: Command) -> Outcome:
            logged.append(command.number)
            await applied.acquire()
            return Outcome()

        async def locate() -> ledger_wire.Redirect:
            return ledger_wire.Redirect(0, 1)

        machine = SimpleNamespace(index=0, leadership=True)
        leader = SimpleNamespace(machine=machine, has_room=True, locate=locate, save=save)
        leader.wait_for_followers = AsyncMock()
        bulk = [Command(b"", number, 0, 0.0, "worker", b"", bytes(size)) for number in range(6)]
        calls = [asyncio.create_task(intake.admit(leader, command)) for command in bulk]
        while len(logged) < 2:
            await asyncio.sleep(0.001)
        await asyncio.sleep(5 * replica_intake.WAVE_SECONDS)
        calls.pop(3).cancel()
        calls.append(
            asyncio.create_task(intake.submit(leader, ledger_wire.Submit(b"", 99, 0, b"urgent"), "worker"))
        )
        await asyncio.sleep(0)
        assert logged == [0, 1, 99]
        for _ in calls:
            applied.release()
        await asyncio.gather(*calls)
        assert logged[3:] == [2, 4, 5]

    uvloop.run(main())


def test_the_catalog_says_the_same_of_a_batch_whole_or_in_parts():
    catalog, model = Catalog(), Model.parse(4, "crash:1")
    keys = [f"{number:064x}" if number % 7 else "not a key" for number in range(100)]
    batch = tuple(VerdictRecord(key, model, "", "failed", "build", b"body") for key in keys)
    results = []
    for most in (1, 2, 3):
        bench = Bench()
        command = encode(SaveVerdicts(bench.stamp, batch))
        parts = catalog.split(command, most)
        assert len(parts) == most
        findings = catalog.join([catalog.vet(part) for part in parts])
        store = Transaction(bench.ledger.table)
        receipt = catalog.apply(store, b"", Context(9, 0.0, "worker", findings))
        results.append((receipt, catalog.query(store, encode(ReadVerdicts(0, 100, "trusted")), "worker")))
        assert receipt == bench.ledger.submit(command, "worker")
    assert results[0] == results[1] == results[2]
    assert catalog.split(b"malformed", 8) == []
