"""Commands get the same findings wherever they are vetted, and losing an assistant loses none."""

import asyncio
import os
import signal
import time
from pathlib import Path

import psutil
import uvloop

from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.commands import SaveVerdicts
from rbfoundry.catalog.records import Stamp, VerdictRecord, encode
from rbfoundry.cluster import replica_vetting
from rbfoundry.core.model import Model
from rbfoundry.ledger.application import Rejected


class Measuring:
    def vet(self, command: bytes) -> bytes:
        if command.startswith(b"bad"):
            raise Rejected("it is bad")
        return b"%d %d" % (len(command), os.getpid())

    def split(self, command: bytes, most: int) -> list[bytes]:
        return [command[:5000], command[5000:]] if len(command) > 5000 else []

    def join(self, findings: list[bytes]) -> bytes:
        return b"%d %s" % (sum(int(part.split()[0]) for part in findings), findings[0].split()[1])


async def echo(findings: bytes) -> bytes:
    return findings


def test_assistants_take_over_when_busy_and_may_die(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    monkeypatch.setattr(replica_vetting, "usable_cores", lambda: 6)
    monkeypatch.setattr(replica_vetting, "BUSY_SHARE", -1)
    sizes = range(10_000, 10_020)

    async def vetted_by(intake) -> set[int]:
        saved = await asyncio.gather(*(intake.admit(bytes(size), echo) for size in sizes))
        findings = [tuple(map(int, one.split())) for one in saved]
        assert [size for size, _ in findings] == list(sizes)
        return {pid for _, pid in findings}

    async def main():
        intake = replica_vetting.Intake(Measuring())
        while not (assistants := await vetted_by(intake) - {os.getpid()}):
            await asyncio.sleep(0.05)
        assert (await intake.admit(b"bad" * 10_000, echo)).rejection == "it is bad"
        while len(assistants) < 2:
            assistants |= await vetted_by(intake)
        for pid in assistants:
            os.kill(pid, signal.SIGKILL)
        while any(map(psutil.pid_exists, assistants)):
            time.sleep(0.01)  # The loop must not run, so that the next calls meet the loss half noticed.
        await asyncio.sleep(0)
        assert os.getpid() in await vetted_by(intake)
        while not await vetted_by(intake) - assistants - {os.getpid()}:
            await asyncio.sleep(0.05)
        intake.vetter.close()

    uvloop.run(main())


def test_bulk_enters_the_log_in_order_and_a_few_at_a_time_while_other_commands_pass_it():
    size = replica_vetting.WINDOW_BYTES // 2
    logged = []

    async def main():
        intake, applied = replica_vetting.Intake(Measuring()), asyncio.Semaphore(0)

        async def save(findings: bytes) -> None:
            logged.append(int(findings.split()[0]))
            await applied.acquire()

        calls = [asyncio.create_task(intake.admit(bytes(size + more), save)) for more in range(6)]
        while len(logged) < 2:
            await asyncio.sleep(0.001)
        await asyncio.sleep(5 * replica_vetting.WAVE_SECONDS)
        calls.pop(3).cancel()
        calls.append(asyncio.create_task(intake.admit(b"urgent", save)))
        await asyncio.sleep(0)
        assert logged == [size, size + 1, len(b"urgent")]
        for _ in calls:
            applied.release()
        await asyncio.gather(*calls)
        assert logged[3:] == [size + 2, size + 4, size + 5]

    uvloop.run(main())


def test_the_catalog_says_the_same_of_a_batch_whole_or_in_parts():
    catalog, model = Catalog(), Model.parse(4, "crash:1")
    keys = [f"{number:064x}" if number % 7 else "not a key" for number in range(100)]
    batch = tuple(VerdictRecord(key, model, "", "failed", "build", b"body") for key in keys)
    command = encode(SaveVerdicts(Stamp("worker", "life", 1), batch))
    for most in (1, 3, 4):
        parts = catalog.split(command, most)
        assert len(parts) == most
        assert catalog.join([catalog.vet(part) for part in parts]) == catalog.vet(command)
    assert catalog.split(b"malformed", 8) == []
