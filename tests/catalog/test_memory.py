"""A replica remembers fronts between commands. What it stores and answers must not depend on that."""

import random
from itertools import chain, islice

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.records import Leader, Stamp, encode
from rbfoundry.core.model import Model
from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import Command, State
from testbed.ledger.memory import MemoryTable
from tests.catalog.bench import committee, proved, rebuilt

SIZES = range(7, 10)
STAMP = Stamp("worker", "life", 1)


class Slipping(Catalog):
    """Fails when a command's work is done, if the log's time says so."""

    def apply(self, store, command, context):
        answer = super().apply(store, command, context)
        if context.time < 0:
            raise RuntimeError("slipped")
        return answer


def commands(draw):
    proofs = [proved(committee(n, core), Model(n, liars=1)) for n in SIZES for core in (3, 4, 5)]
    asked = []
    while True:
        piece, build = draw.choice(proofs), f"build-{draw.randrange(6)}"
        options = draw.choice([{}, {"first": True}, {"seconds": 0}])
        question = api.Question(draw.choice(SIZES), ("byzantine:1",), draw.randint(18, 45), **options)
        submit = c.Submit(f"r{len(asked)}", "ada", question, None)
        asked.append(submit.id)
        outcome = draw.choices(["confirmed", "inconclusive", "violated"], [6, 3, 1])[0]
        run = api.LiveRun(outcome, "worker", "folder", 1.0, {})
        kinds = [
            *[submit, c.SubmitAll((submit,))] * 20,
            *[c.Offer(STAMP, (rebuilt(piece, build),), grown=draw.random() < 0.7)] * 20,
            *[c.SaveLive(STAMP, piece.verdict.key, 1, run)] * 15,
            *[c.Report(1, decided=(draw.choice(asked),))] * 30,
            *[c.Cancel(draw.choice(asked), api.Engineer("ada"))] * 8,
            c.Withdraw(build, "root"),
            c.Restored("origin"),
        ]
        yield draw.choice(kinds)


@pytest.mark.parametrize("seed", range(6))
def test_replicas_agree_whatever_they_remember(seed):
    draw, catalog, steady, restarting = random.Random(seed), Slipping(), MemoryTable(), MemoryTable()
    state, answered = State(steady, catalog), 0
    opening = c.Join(STAMP.worker, STAMP.incarnation), c.TakeLead(1, Leader())
    for number, command in enumerate(chain(opening, islice(commands(draw), 400))):
        role = "worker" if isinstance(command, c.WorkerCommand) else "coordinator"
        time, payload = -1.0 if number >= len(opening) and draw.random() < 0.1 else 1.0, encode(command)
        entry = Entry(1, Command(b"client", number, number, time, role, payload, catalog.vet(payload)).body())
        (outcome,), _ = state.apply(entry)
        assert State(restarting, catalog).apply(entry)[0] == [outcome]
        assert steady.pairs == restarting.pairs
        answered += isinstance(command, c.Submit) and b"committee" in outcome.answer
    assert answered > 10
