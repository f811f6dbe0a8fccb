"""However long the conversion of old rows takes, the replicas stay in touch, and each does it once."""

import asyncio
import os
import signal
import tarfile
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
import pytest
import uvloop

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import encode
from rbfoundry.core.problem import Problem
from rbfoundry.net.credentials import Role
from rbfoundry.upgrade import UpgradingCatalog, rows
from testbed.ledger.rig import ALL, Rig
from tests.ledger.replicas import PATIENCE, until
from tests.upgrade.recorded import DATA, unpacked, without_new_fields


@dataclass
class Held(UpgradingCatalog):
    """A conversion lasts for as long as `folder` has a file "hold". Each leaves a mark there as it begins."""

    folder: Path

    def convert(self, old, new, report):
        def held(done: str) -> None:
            report(done)
            while (self.folder / "hold").exists():
                time.sleep(0.02)

        with (self.folder / "begun").open("a") as begun:
            begun.write(".")
        super().convert(old, new, held)


@pytest.mark.parametrize("is_killed", [False, True])
def test_every_replica_stays_in_touch_and_calls_wait_while_the_rows_are_converted(tmp_path, is_killed):
    with tarfile.open(DATA / "ledger-format-7.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    answers = msgspec.msgpack.decode((tmp_path / "answers.msgpack").read_bytes())["replicas"]
    (tmp_path / "hold").touch(), (begun := tmp_path / "begun").touch()

    def all_convert(health) -> bool:
        return health.margin == 2 and all("it has done 0 of " in (r.problem or "") for r in health.replicas)

    async def main(rig: Rig) -> None:
        client = rig.client(Role.OPERATOR)
        calls = asyncio.gather(
            client.submit(encode(c.Revoke("token"))), *(client.query(asked) for asked, _ in answers)
        )
        for starts in range(1, 2 + is_killed):
            rig.kill(*rig.processes), rig.start(*ALL)
            await until(
                client, lambda health, due=5 * starts: all_convert(health) and begun.stat().st_size >= due
            )
        assert not calls.done()
        (tmp_path / "hold").unlink()
        _, *said = await asyncio.wait_for(calls, PATIENCE)
        for now, (_, then) in zip(said, answers, strict=True):
            assert without_new_fields(unpacked(now), unpacked(then)) == unpacked(then)
        await until(client, lambda health: not any(r.problem or r.applied < r.head for r in health.replicas))
        assert begun.stat().st_size == 5 * (1 + is_killed)
        client.close()

    with Rig(tmp_path / "replicas", Held(tmp_path)) as rig:
        uvloop.run(main(rig))


@dataclass
class ShortOfMemory(UpgradingCatalog):
    """The conversion fails at any replica but those whose process ids are files in `folder`."""

    folder: Path
    is_killed: bool

    def convert(self, old, new, report):
        if not (self.folder / str(os.getppid())).exists():
            if self.is_killed:
                signal.raise_signal(signal.SIGKILL)
            raise MemoryError
        super().convert(old, new, report)


@pytest.mark.parametrize("is_killed", [False, True])
def test_replicas_whose_conversions_run_out_of_memory_say_so_and_let_another_lead(tmp_path, is_killed):
    with tarfile.open(DATA / "ledger-format-7.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")

    async def main(rig: Rig) -> None:
        client = rig.client(Role.OPERATOR)
        rig.start(*ALL)
        failing = await until(
            client,
            lambda now: now.leader and all("of memory" in (r.problem or "") for r in now.replicas),
        )
        (tmp_path / str(rig.processes[able := (failing.leader + 2) % 5 + 1].pid)).touch()
        await client.submit(encode(c.Revoke("token")), PATIENCE)
        assert (await until(client, lambda now: now.leader)).replicas[able - 1].problem is None
        client.close()

    with Rig(tmp_path / "replicas", ShortOfMemory(tmp_path, is_killed)) as rig:
        uvloop.run(main(rig))


@pytest.mark.parametrize("via", ["", ', via = ["b"]', ', "\\u0076ia" = ["b"]'])
@pytest.mark.parametrize("fault", ["crash:1", "outage:1@site", "CUT:1"])
def test_a_converted_request_assumes_what_a_new_one_does(via, fault):
    text = f"""lan = {{ price = 1, delay = 1 }}
        links = [
            {{ between = ["a", "b"], price = 1, delay = 1 }},
            {{ between = ["b", "c"], price = 1, delay = 1 }},
            {{ between = ["a", "c"], price = 2, delay = 2{via} }},
        ]
        sites = {{ a = ["a1"], b = ["b1"], c = ["c1"] }}
    """
    problem = Problem(3, (fault,), text, ("a1", "b1", "c1"))
    assert rows._assumption(problem) == problem.assumption
