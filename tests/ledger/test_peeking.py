"""What a lone replica tells a coordinator of revocations and restores, while there is no quorum."""

import asyncio
import tarfile
from contextlib import closing

import pytest
import uvloop

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.records import decode, encode
from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.storage.folder import origin_of
from rbfoundry.net.clients import CatalogClient
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.replica import admin
from rbfoundry.replica import incarnation as replica_incarnation
from testbed.ledger.rig import ALL, Rig
from tests.ledger.test_earlier_formats import DATA
from tests.ledger.test_processes import PATIENCE, keep_little_log, start_settled, until


def never_flush() -> None:
    replica_incarnation.Incarnation._checkpoint = lambda _: None


def on(data, body) -> None:
    async def main(rig: Rig) -> None:
        layout = Layout(rig.credentials, tuple(rig.addresses), ())
        catalog = CatalogClient(layout, Credentials(rig.credentials, Role.COORDINATOR))
        with closing(catalog.ledger):
            await body(rig, catalog)

    with Rig(data, Catalog()) as rig:
        uvloop.run(main(rig))


async def revoke(catalog: CatalogClient, token: str) -> None:
    """Returns once each running replica has applied it."""
    await catalog.submit(c.Revoke(token), timeout=PATIENCE)
    await until(catalog.ledger, lambda health: len({r.applied for r in health.replicas if r.running}) == 1)


async def alone(rig: Rig, catalog: CatalogClient, number: int) -> c.Changes:
    """What that replica says once it has been started again, and no other runs."""
    rig.kill(*rig.processes)
    rig.start(number)
    await until(
        catalog.ledger, lambda now: (own := now.replicas[number - 1]).running and own.applied == own.commit
    )
    [state] = await catalog.peek(c.GetChanges(None, leading=False), PATIENCE)
    return state


def test_a_replica_that_was_killed_knows_what_it_had_not_flushed(tmp_path):
    async def body(rig, catalog):
        await start_settled(rig, catalog.ledger, *ALL, prepare=never_flush)
        await revoke(catalog, "lost")
        assert [(await alone(rig, catalog, number)).revoked for number in ALL] == [["lost"]] * 5

    on(tmp_path, body)


def test_a_replica_knows_a_revocation_that_it_holds_though_a_power_cut_took_its_floor(tmp_path):
    async def body(rig, catalog):
        await start_settled(rig, catalog.ledger, *ALL, prepare=never_flush)
        floor = (rig.folders[0] / "floor").read_bytes()
        with closing(rig.client(Role.WORKER)) as worker, pytest.raises(Rejected):
            await worker.submit(encode(c.Revoke("by a worker")), timeout=PATIENCE)
        await revoke(catalog, "lost")
        rig.kill(*ALL)
        (rig.folders[0] / "floor").write_bytes(floor)
        assert (await alone(rig, catalog, 1)).revoked == ["lost"]
        [applied] = await catalog.ledger.peek(encode(c.GetChanges(None, leading=False)), PATIENCE)
        assert decode(applied, c.Changes).revoked == []

    on(tmp_path, body)


def test_a_replica_that_copied_a_snapshot_knows_what_came_before_and_after(tmp_path):
    async def body(rig, catalog):
        await start_settled(rig, catalog.ledger, *ALL, prepare=keep_little_log)
        await revoke(catalog, "before")
        rig.kill(2), rig.wipe(2)
        while any((folder / f"log-{1:020}").exists() for folder in rig.folders):
            await asyncio.gather(*(catalog.submit(c.Revoke("before"), timeout=PATIENCE) for _ in range(100)))
        await start_settled(rig, catalog.ledger, 2, prepare=never_flush)
        await revoke(catalog, "after")
        assert (await alone(rig, catalog, 2)).revoked == ["after", "before"]
        assert (rig.folders[1] / "state-1").exists()

    on(tmp_path, body)


def test_attested_replicas_know_what_came_before_and_after(tmp_path):
    async def body(rig, catalog):
        await start_settled(rig, catalog.ledger, *ALL, prepare=never_flush)
        await revoke(catalog, "before")
        rig.kill(*ALL)
        rig.start(3, 4, 5, prepare=never_flush)
        await until(catalog.ledger, lambda health: sum(replica.running for replica in health.replicas) == 3)
        with closing(rig.client(Role.OPERATOR)) as operator:
            await admin.attest(operator, [3, 4, 5])
        await revoke(catalog, "after")
        assert (await alone(rig, catalog, 4)).revoked == ["after", "before"]

    on(tmp_path, body)


@pytest.mark.parametrize("version", [1, 2, 3, 4, 5])
def test_a_replica_in_mid_upgrade_knows_what_its_release_had_saved(version, tmp_path):
    with tarfile.open(DATA / f"ledger-format-{version}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")

    async def body(rig, catalog):
        said = [await alone(rig, catalog, number) for number in ALL]
        await start_settled(rig, catalog.ledger, *ALL[:-1])
        saved = await catalog.query(c.GetChanges(None, leading=False), timeout=PATIENCE)
        assert saved.counts.verdicts and (saved.revoked or version > 1)
        assert [(state.revoked, state.counts) for state in said] == [(saved.revoked, saved.counts)] * 5

    on(tmp_path / "replicas", body)


def test_a_restored_replica_knows_of_the_restore_before_any_election(tmp_path):
    async def body(rig, catalog):
        assert (await alone(rig, catalog, 1)).restored_as == origin_of(rig.data)

    with tarfile.open(DATA / "ledger-format-4.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    admin.restore(tmp_path / "backup", tmp_path / "once")
    admin.restore(tmp_path / "once/replica-3", tmp_path / "twice")
    on(tmp_path / "once", body)
    on(tmp_path / "twice", body)
