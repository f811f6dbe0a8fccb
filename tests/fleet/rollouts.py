"""Rolls out known protocols without a cluster."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.controller.bundle import Bundle, Proof
from rbfoundry.controller.certificates.keyring import Record
from rbfoundry.controller.certificates.signing_keys import signing_key
from rbfoundry.controller.proving import prove_plans
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.orders import orders_for
from rbfoundry.fleet.rollout.records import Applied, Stamp
from rbfoundry.fleet.rollout.trust import Provers
from rbfoundry.fleet.rollout.writer import Rollout
from testbed.known import source
from tests.web.staged import found


def rows(group, network, size=4, kind="1 crash", budget=30):
    return [f"{group},{group[0]}{host},{kind},{budget},127.9.{network}.{host}" for host in range(1, size + 1)]


NORTH, SOUTH = rows("North", 1), rows("South", 2)


def inventory(tmp_path, lines):
    path = tmp_path / "fleet.csv"
    path.write_text("\n".join(["Group,Controller,Failure kind,Budget,IP address", *lines]))
    return path


@pytest.fixture
def roll(tmp_path):
    def result(group, name, live):
        protocol = found(source(name), group.n, group.fault)
        proofs = tuple(
            replace(proof, live=live and api.LiveRun(live, "", "", 0, {"ledger_format": 7}))
            for proof in protocol.proofs
        )
        answer = api.Answer("found", (replace(protocol, proofs=proofs),))
        question = api.Question(group.n, group.faults, group.budget)
        return Result(group, api.Request("id", "e", question, "done", 0, answer=answer))

    def prove(text, models):
        if text in unprovable:
            raise InputError("it is not verified")
        one = found(text, models[0].n, models[0].fault)
        return Bundle(text, models[0].n, (Proof(models[0].fault, one.key, one.messages, one.steps),))

    def roll(lines, name="ring", live="confirmed", trust=(), key="company.key", is_reported=True, **orders):
        """`trust` gives the ledger's word on known protocols, for four nodes and one crash."""
        groups = read_inventory(inventory(tmp_path, lines), ReadOptions(rosters=True)).groups
        results = [result(group, name, live) for group in groups]
        words = {found(source(one), 4, "crash:1").key: word for one, word in dict(trust).items()}
        signer = epochs.Signer(signing_key(tmp_path / key), Record(tmp_path / key))
        rollout = Rollout(
            tmp_path / "out",
            signer,
            Provers(prove, prove_plans),
            lambda asked: words.get(asked, "verified"),
            roll.ask,
        )
        names = [group.name for group in groups]
        decision = rollout.decide(results, orders_for(names, epochs.groups_in(rollout.folder), **orders))
        rollout.write(decision, Applied(Stamp.now(), signer.public, "fleet.csv", ""))
        if is_reported:
            rollout.mark_reported()
        return {one.group: (one.state, one.folder and one.folder.name, one.why) for one in decision.changes}

    unprovable = roll.unprovable = set()
    roll.ask = lambda *_: {}
    return roll
