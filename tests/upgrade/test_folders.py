"""Ledgers and backups that earlier releases wrote open whole, and take more.

Format 1 is from 0.1.0 (429ed82), format 2 from 0.2.0 (c3cf6a9), format 3 from 0.3.0 (7a4463d), format 4
from 0.4.0 (4f8a40f), format 5 from 0.5.0 (b61f0fd), format 6 from 0.6.0 (e3a7204a), format 7 from 0.7.0
(da520680), format 8 from 0.8.0 (ad3b774f), format 9 from 0.9.0 (cc80bdd0) and format 10 from 0.10.0
(28359c6f). Each archive holds a backup, and the five folders as they were when their replicas were killed a
little later, with the log ahead of the table.
`answers.msgpack` has that release's answers to some queries on each.
"""

import asyncio
import random
import shutil
import tarfile

import msgspec
import pytest
import uvloop
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import AnyJob, Leader, LiveJob, ReproveJob, Stamp, decode, encode
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.ledger.disk import DiskUnusable
from rbfoundry.ledger.storage.folder import FORMAT_VERSION, read_label
from rbfoundry.ledger.storage.restore import restore
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.net import ledger_wire
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.transport import Refused
from rbfoundry.replica import admin
from rbfoundry.upgrade import UpgradingCatalog
from rbfoundry.upgrade.earlier import rows
from rbfoundry.upgrade.earlier.rows import StoredJob
from testbed.ledger.rig import ALL, Rig
from tests.catalog.bench import altered, proved
from tests.upgrade.recorded import DATA, unpacked, without_new_fields

WRITER = Stamp("worker", "first-life", 1)


def as_then(request: api.Request) -> api.Request:
    """Without the fields that have been added since, and with everything else. Cancelling left no answer."""
    answer = request.answer if request.state != "cancelled" else None
    if answer:
        assert answer.winner == next(iter(answer.protocols), None)
        (over,) = plain([answer.cheapest_over_budget]) if answer.cheapest_over_budget else (None,)
        answer = replace(answer, protocols=plain(answer.protocols), cheapest_over_budget=over)
        answer = replace(answer, lower_bound=None, simplest=None, searched=api.Effort(), winner_key=None)
    return replace(request, answer=answer, front=plain(request.front), lower_bound=None, cheaper=None)


def plain(protocols) -> tuple[api.Found, ...]:
    return tuple(replace(found, optimal=False) for found in protocols)


class ChangesThen(msgspec.Struct, array_like=True):
    version: int  # Not compared: replaying a log counts changes anew, and no cursor outlives an upgrade.
    whole: bool
    leader: Leader
    counts: api.Counts
    generation: int
    withdrawn: list[str]
    revoked: list[str]
    requests: list[api.Request]
    known: object
    jobs: dict[str, StoredJob | None]
    audits: list[api.Audit]
    leases: list[Stamp]


async def as_job_then(catalog: CatalogClient, job: AnyJob) -> StoredJob:
    """Formats 1 to 3 had no networks."""
    if isinstance(job, LiveJob):
        (text,), (model,) = job.texts, job.problem.thresholds
        assert (text.key, text.ranks, job.request) == (job.key, (), "")
        return rows.LiveJob(
            job.id, job.key, *await catalog.query(c.GetTexts((text.digest,))), model, job.attempt
        )
    return rows.ReproveJob(job.id, job.source, job.problem.thresholds) if isinstance(job, ReproveJob) else job


async def same_as_then(catalog: CatalogClient, query: c.Query, answer: bytes) -> None:
    now = await catalog.query(query, timeout=120)
    if isinstance(query, c.ListRequests):
        for request, then in zip(now.requests, decode(answer, list[api.Request]), strict=True):
            if then.id == "idle-uniform":  # Its answer was wrong, and is the only one that changes.
                assert "is not proved to be uniform" in request.answer.reason
                then = replace(then, front=(), answer=api.Answer("none-found", reason=request.answer.reason))
            assert as_then(request) == then
    elif isinstance(query, c.GetChanges):
        then = decode(answer, ChangesThen)
        for field in ("leader", "counts", "generation", "withdrawn", "revoked", "leases"):
            assert getattr(now, field) == getattr(then, field), field
        assert {name: await as_job_then(catalog, job) for name, job in now.jobs.items()} == then.jobs
        assert (now.fresh, [*now.audits.values()]) == (then.whole, then.audits)
        assert [as_then(await catalog.query(c.GetRequest(name))) for name in now.requests] == then.requests
    elif isinstance(query, c.ShowKey):
        verdicts = tuple(
            replace(verdict, source=None) for verdict in now.verdicts
        )  # It has been added since.
        assert replace(now, verdicts=verdicts) == decode(answer, api.KeyReport)
    else:
        assert now == decode(answer, c.result_type(query))


@pytest.mark.parametrize("version", [1, 2, 3])
@pytest.mark.parametrize("source", ["replicas", "backup"])
def test_it_gives_the_same_answers_and_goes_on(source, version, tmp_path):
    with tarfile.open(DATA / f"ledger-format-{version}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    answers = msgspec.msgpack.decode((tmp_path / "answers.msgpack").read_bytes())[source]
    data = tmp_path / "replicas"
    if source == "backup":
        restore(tmp_path / "backup", data := tmp_path / "restored", b"")
        assert read_label(tmp_path / "backup").format == version

    async def main(rig: Rig) -> None:
        layout = Layout(rig.credentials, tuple(rig.addresses), ())
        worker, operator = (
            CatalogClient(layout, Credentials(rig.credentials, role)) for role in (Role.WORKER, Role.OPERATOR)
        )
        for asked, answer in answers:
            await same_as_then(operator, decode(asked, c.AnyQuery), answer)
        writer = WRITER if version < 3 else await worker.submit(c.Join("new", "life"))

        before = await operator.query(c.ReadVerdicts(0, 1000, "trusted"))
        old = [record for _, record in before.verdicts]
        new = [altered(old[0], key=f"{number:064x}") for number in range(100)]
        receipt = await worker.submit(c.SaveVerdicts(writer, (*old, *new)))
        assert receipt == c.Receipt(repeated=tuple(record.key for record in old))
        after = await operator.query(c.ReadVerdicts(0, 1000, "trusted"))
        assert after.verdicts == [*before.verdicts, *enumerate(new, before.end)]

        assert await operator.ledger.settle(120)
        with pytest.raises(Refused, match="upgrade"):
            await operator.ledger.channels[0].call(ledger_wire.Borrow(format=version), ledger_wire.Loan, 120)
        worker.ledger.close()
        operator.ledger.close()

    with Rig(data, UpgradingCatalog()) as rig:
        rig.start(*ALL)
        uvloop.run(main(rig))
    assert {read_label(folder).format for folder in rig.folders} == {FORMAT_VERSION}
    assert not list(data.rglob("set-aside-*"))


@pytest.mark.parametrize("version", range(1, 11))
@pytest.mark.parametrize("source", ["replicas", "backup"])
def test_it_gives_the_same_answers_while_replicas_are_killed_in_mid_upgrade(source, version, tmp_path):
    with tarfile.open(DATA / f"ledger-format-{version}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    answers = msgspec.msgpack.decode((tmp_path / "answers.msgpack").read_bytes())[source]
    data = tmp_path / "replicas"
    if source == "backup":
        restore(tmp_path / "backup", data := tmp_path / "restored", b"")

    async def main(rig: Rig) -> None:
        layout = Layout(rig.credentials, tuple(rig.addresses), ())
        catalog = CatalogClient(layout, Credentials(rig.credentials, Role.OPERATOR))
        client, chance = catalog.ledger, random.Random(version)
        for round in range(4):
            rig.start(*(number for number in ALL if number not in rig.processes))
            await asyncio.sleep(chance.uniform(0, 0.1))
            rig.kill(*(killed := chance.sample(ALL, chance.randint(1, 5))))
            rig.start(*killed)
            for asked, answer in answers:
                if version >= 4:
                    then = unpacked(answer)
                    assert without_new_fields(unpacked(await client.query(asked, timeout=120)), then) == then
                elif not isinstance(
                    query := decode(asked, c.AnyQuery), c.GetChanges
                ):  # It lists revocations.
                    await same_as_then(catalog, query, answer)
            await client.submit(encode(c.Revoke(f"token-{round}")), timeout=120)
            rig.kill(*ALL)
        client.close()

    with Rig(data, UpgradingCatalog()) as rig:
        uvloop.run(main(rig))
    assert not list(data.rglob("set-aside-*"))


@pytest.mark.parametrize("version", range(1, 11))
def test_an_upgraded_folder_that_has_lost_its_state_does_not_replay_the_old_log(version, tmp_path):
    with tarfile.open(DATA / f"ledger-format-{version}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    folder = tmp_path / "replicas" / "replica-1"
    volume = Volume(folder)
    volume.note_commit(volume.log.last.op)
    volume.close()
    assert volume.log.base.op == 0
    shutil.rmtree(volume.table.folder)
    for _ in range(2):
        with pytest.raises(DiskUnusable, match="state is missing"):
            Volume(folder).close()


def test_an_old_backup_serves_its_protocols_once_they_are_proved_again(tmp_path):
    with tarfile.open(DATA / "ledger-format-3.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    admin.restore(tmp_path / "backup", tmp_path / "restored")

    async def main(rig: Rig) -> None:
        layout = Layout(rig.credentials, tuple(rig.addresses), ())
        worker = CatalogClient(layout, Credentials(rig.credentials, Role.WORKER))
        assert (await worker.query(c.GetRequest("timed"), timeout=120)).answer.outcome == "none-found"
        stamp = await worker.submit(c.Join("new", "life"))
        for job in (await worker.query(c.GetChanges(None))).jobs.values():
            if isinstance(job, ReproveJob):
                await worker.submit(c.Offer(stamp, (proved(job.source, *job.problem.models),), job.id))
        answer = (await worker.query(c.GetRequest("timed"))).answer
        assert (answer.outcome, answer.retracted) == ("found", ())
        worker.ledger.close()

    with Rig(tmp_path / "restored", UpgradingCatalog()) as rig:
        rig.start(*ALL)
        uvloop.run(main(rig))
