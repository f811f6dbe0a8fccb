"""What a cluster of release 0.8.0 has learned still counts."""

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import decode, encode
from rbfoundry.cli.training import read_training
from rbfoundry.core.model import Model
from rbfoundry.ledger.state import State
from rbfoundry.search.plans.shapes.shape import read_note
from rbfoundry.search.policy.training import Trainer
from rbfoundry.upgrade import UpgradingCatalog
from testbed.upgrade.record_answers import answer, ledgers
from tests.upgrade.recorded import DATA


def test_the_notes_of_its_plans_are_read():
    _, table = next(ledgers(8, UpgradingCatalog()))
    page = decode(answer(State(table, UpgradingCatalog()), encode(c.ReadVerdicts(0, 2048, "feed"))), c.Page)
    notes = [
        record.note for _, record in page.verdicts if record.note and not isinstance(record.model, Model)
    ]
    assert notes and all(map(read_note, notes))


def test_a_cluster_starts_from_the_tables_of_its_policy_that_still_fit():
    training = read_training(str(DATA / "policy-0.8.0"))
    assert training.start == "file"
    assert "threshold-excursions" in Trainer(training.first_policy()).policy().tables
