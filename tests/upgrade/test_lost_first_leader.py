"""After an upgrade from 0.7.0, the first leader loses its disk before any follower copies it."""

import tarfile
from contextlib import closing

import uvloop

from rbfoundry.ledger.state import note_upgrade
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.upgrade import UpgradingCatalog
from testbed.ledger.rig import ALL, Rig
from tests.ledger.replicas import until
from tests.upgrade.recorded import DATA


def lend_nothing() -> None:
    from rbfoundry.replica import incarnation

    async def refuse(*_):
        raise incarnation.Refused("its state is damaged")

    incarnation.Incarnation.lend = refuse


def test_the_four_sound_folders_go_on_by_themselves(tmp_path):
    with tarfile.open(DATA / "ledger-format-7.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")

    async def main(rig: Rig) -> None:
        for number, folder in enumerate(rig.folders):  # As if each had stopped at another entry.
            with closing(Volume(folder)) as volume:
                note_upgrade(volume.table, number), volume.table.flush(wait=True)
        with closing(rig.client()) as client:
            rig.start(*ALL, prepare=lend_nothing)
            health = await until(client, lambda now: all(r.follows and r.roster.ledger for r in now.replicas))
            leader = health.replicas[0].follows
            rig.kill(*ALL), rig.wipe(leader), rig.start(*ALL)
            health = await until(client, lambda now: now.available or "first start needs all" in now.summary)
            assert health.available, health.summary

    with Rig(tmp_path / "replicas", UpgradingCatalog()) as rig:
        uvloop.run(main(rig))
