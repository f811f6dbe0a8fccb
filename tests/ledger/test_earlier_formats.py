"""Ledgers and backups that earlier releases wrote open whole, and take more.

Format 1 is from 0.1.0 (429ed82), and format 2 from 0.2.0 (c3cf6a9). Each archive holds a backup, and the five
folders as they were when their replicas were killed a little later, with the log ahead of the table.
`answers.msgpack` has that release's answers to some queries on each.
"""

import tarfile
from pathlib import Path

import msgspec
import pytest
import uvloop

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.records import Stamp, decode
from rbfoundry.ledger.storage.folder import FORMAT_VERSION, read_label
from rbfoundry.ledger.storage.restore import restore
from rbfoundry.net import ledger_wire
from rbfoundry.net.clients import CatalogClient
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.net.transport import Refused
from testbed.ledger.rig import ALL, Rig
from tests.catalog.bench import altered

DATA = Path(__file__).parents[1] / "data"
WRITER = Stamp("worker", "first-life", 1)


@pytest.mark.parametrize("version", [1, 2])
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
            query = decode(asked, c.AnyQuery)
            assert await operator.query(query, timeout=120) == decode(answer, c.result_type(query))

        before = await operator.query(c.ReadVerdicts(0, 1000, "trusted"))
        old = [record for _, record in before.verdicts]
        new = [altered(old[0], key=f"{number:064x}") for number in range(100)]
        receipt = await worker.submit(c.SaveVerdicts(WRITER, (*old, *new)))
        assert receipt == c.Receipt(repeated=tuple(record.key for record in old))
        after = await operator.query(c.ReadVerdicts(0, 1000, "trusted"))
        assert after.verdicts == [*before.verdicts, *enumerate(new, before.end)]
        feed = await operator.query(c.ReadVerdicts(0, 1000, "feed"))
        packed = await operator.query(c.ReadPacked(0, 1000, "feed"))
        assert [(at, sealed.opened()) for at, sealed in packed.verdicts()] == feed.verdicts

        assert await operator.ledger.settle(120)
        with pytest.raises(Refused, match="upgrade"):
            await operator.ledger.channels[0].call(ledger_wire.Borrow(format=version), ledger_wire.Loan, 120)
        worker.ledger.close()
        operator.ledger.close()

    with Rig(data, Catalog()) as rig:
        rig.start(*ALL)
        uvloop.run(main(rig))
    assert {read_label(folder).format for folder in rig.folders} == {FORMAT_VERSION}
    assert not list(data.rglob("set-aside-*"))
