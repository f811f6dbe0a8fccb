"""However long the conversion of old rows takes, the replicas stay in touch, and each does it once."""

import asyncio
import tarfile
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
import pytest
import uvloop

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import encode
from rbfoundry.net.credentials import Role
from rbfoundry.upgrade import UpgradingCatalog
from testbed.ledger.rig import ALL, Rig
from tests.ledger.replicas import PATIENCE, until
from tests.upgrade.recorded import DATA, unpacked, without_new_fields


@dataclass
class Held(UpgradingCatalog):
    """A conversion lasts for as long as `folder` has a file "hold". Each leaves a mark there as it begins."""

    folder: Path

    def new_rows(self, store):
        with (self.folder / "begun").open("a") as begun:
            begun.write(".")
        while (self.folder / "hold").exists():
            time.sleep(0.02)
        return super().new_rows(store)


@pytest.mark.parametrize("is_killed", [False, True])
def test_every_replica_stays_in_touch_and_calls_wait_while_the_rows_are_converted(tmp_path, is_killed):
    with tarfile.open(DATA / "ledger-format-7.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    answers = msgspec.msgpack.decode((tmp_path / "answers.msgpack").read_bytes())["replicas"]
    (tmp_path / "hold").touch(), (begun := tmp_path / "begun").touch()

    def all_convert(health) -> bool:
        return health.margin == 2 and all("converting" in (r.problem or "") for r in health.replicas)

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
