"""An earlier release's entry writes today the rows that it wrote then, since it may have been acknowledged.

testbed/upgrade/record_logs.py recorded the logs from 0.4.0 (4f8a40f), 0.5.0 (b61f0fd), 0.6.0 (e3a7204a),
0.7.0 (da520680), 0.8.0 (ad3b774f), 0.9.0 (cc80bdd0) and 0.10.0 (28359c6f). They are never recorded again.
"""

import msgspec
import pytest

from rbfoundry import api
from rbfoundry.api import Rigour
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import encode
from rbfoundry.catalog.tables import Tables
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.problem import Problem, is_on_network
from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import Outcome, State
from rbfoundry.upgrade import UpgradingCatalog
from testbed.ledger.memory import MemoryLedger, MemoryTable
from testbed.upgrade import record_answers
from tests.upgrade.recorded import as_converted, is_settled_by_the_upgrade, unpacked, without_new_fields


def acknowledged(outcome: Outcome) -> list[dict]:
    """The requests, checks and audits that an entry's result showed. Other results only repeat its rows."""
    result = unpacked(outcome.answer)
    is_batch = isinstance(result, list) and len(result) == 2 and isinstance(result[1], list)
    return [
        said
        for said in (result[1] if is_batch else [result])
        if isinstance(said, dict) and "id" in said and "kind" not in said
    ]


def reads_as_acknowledged(state: State, said: dict) -> bool:
    """Raises if a client would now read something else. False if the upgrade is meant to change it."""
    kind = c.GetAudit if "audited" in said else c.GetCheck if "verdict" in said else c.GetRequest
    if "audited" not in said and "question" not in said:
        return False
    if kind is c.GetRequest:
        request = msgspec.convert(said, api.Request)
        runs = (proof.live for found in request.front for proof in found.proofs if proof.live)
        lacks_drills = any(run.rigour is Rigour.NO_DRILLS for run in runs)
        if request.question.refusal or is_settled_by_the_upgrade(request) or lacks_drills:
            return False
    now = unpacked(record_answers.answer(state, encode(kind(said["id"]))))
    assert without_new_fields(now, said) == said
    return True


def table_of(key: bytes) -> bytes:
    return key.partition(b"/")[0]


@pytest.mark.parametrize("version", [4, 5, 6, 7, 8, 9, 10])
def test_the_logs_of_an_earlier_format_replay_to_the_same_answers_and_rows(version):
    logs = record_answers.logs(version)
    old_tables = {table_of(key) for *_, rows in logs for key in rows}
    assert len(logs) >= 70
    compared = 0
    for name, bodies, outcomes, rows in logs:
        state = State(table := MemoryTable(), UpgradingCatalog())
        for op, (body, then) in enumerate(zip(bodies, outcomes, strict=True), 1):
            (now,), _ = state.apply(Entry(1, body))
            assert (now.rejection is None) == (then.rejection is None), (name, op)
            for said in acknowledged(then):
                compared += reads_as_acknowledged(as_converted(table), said)
        assert {key for key in table.pairs if table_of(key) in old_tables} == rows.keys(), name
        for key, stored in rows.items():
            if not key.startswith(b"\0"):
                row = unpacked(stored)
                assert without_new_fields(unpacked(table.pairs[key]), row, key == b"staff/") == row, (
                    name,
                    key,
                )
    assert compared >= 40


@pytest.mark.parametrize("version", [7, 9])
def test_the_protocols_of_an_earlier_ledger_become_starts_on_networks(version):
    listed = 0
    for *_, rows in record_answers.logs(version)[:150]:
        ledger = MemoryLedger(UpgradingCatalog())
        ledger.table.write({key: row for key, row in rows.items() if not key.startswith(b"\0")})
        for _ in range(2):
            ledger.submit(encode(c.Join("new", "life")), "worker", time=1.0)
        tables, held = Tables(ledger.table), []
        for name, entry in tables.fronts.items():
            if (
                not is_on_network(name)
                and (problem := Problem.named(name.rsplit("/", 2)[0])).n <= MAX_NETWORK_NODES
            ):
                held.append((tables.texts[entry.digest].source, problem.thresholds))
        assert sorted((one.source, one.models) for one in tables.sized.values()) == sorted(held)
        listed += len(held)
    assert listed > 30
