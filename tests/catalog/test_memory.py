"""A replica remembers fronts between commands. What it stores and answers must not depend on that."""

import random
from itertools import chain, islice

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.memory import Memory
from rbfoundry.catalog.records import Leader, SearchRecord, Stamp, encode
from rbfoundry.catalog.requests import size_answers
from rbfoundry.core.model import Model
from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import Command, State
from testbed.ledger.memory import MemoryTable
from tests.catalog.bench import Bench, committee, proved, rebuilt

SIZES = range(7, 10)
STAMP = Stamp("worker", "life", 1)


class Slipping(Catalog):
    """Fails when a command's work is done, if the log's time says so."""

    def apply(self, store, command, context):
        answer = super().apply(store, command, context)
        if context.time < 0:
            raise RuntimeError("slipped")
        return answer


def commands(draw, is_calm):
    """Doubts make a replica forget everything, so a calm ledger has none."""
    models = [Model(n, liars, 1 - liars) for n in SIZES[: 1 if is_calm else None] for liars in (0, 1)]
    proofs = [proved(committee(model.n, core), model) for model in models for core in (3, 4, 5)]
    asked, question = [], None
    while True:
        piece, build = draw.choice(proofs), f"build-{draw.randrange(6)}"
        options = draw.choice([{}, {"first": True}, {"seconds": 0}])
        options |= draw.choice([{}, {}, {"max_steps": 2}, {"prefer": "fastest"}, {"prefer": "simplest"}])
        model = draw.choice(models)
        if question is None or draw.random() < 0.2:
            question = api.Question(model.n, (model.fault,), draw.randint(15, 40), **options)
        search = {question.problem().id: SearchRecord(api.Effort(draw.randrange(3), 1.0, 1, 1, 1))}
        alike = tuple(
            c.Submit(f"r{len(asked)}-{more}", "bob", replace(question, budget=question.budget + more), None)
            for more in (0, 1, 6, -6, -12)
        )
        submit = c.Submit(f"r{len(asked)}", "ada", question, None)
        asked.append(submit.id)
        outcome = draw.choices(["confirmed", "inconclusive", "violated"], [6, 3, not is_calm])[0]
        run = api.LiveRun(outcome, "worker", "folder", 1.0, {})
        decided = draw.choice(asked)
        kinds = [
            *[submit, c.SubmitAll((submit, *alike))] * 20,
            *[c.Report(1, searches=search)] * 15,
            *[c.Offer(STAMP, (rebuilt(piece, build),), grown=draw.random() < 0.7)] * 20,
            *[c.SaveLive(STAMP, piece.verdict.key, 1, run)] * 15,
            *[c.Report(1, decided=(decided, f"{decided}-0", f"{decided}-6")[: draw.choice([1, 3])])] * 30,
            *[c.Cancel(draw.choice(asked), api.Engineer("ada"))] * 8,
            *[c.Withdraw(build, "root"), c.Restored("origin")] * (not is_calm),
        ]
        yield draw.choice(kinds)


@pytest.mark.parametrize("seed", [*range(7), 8, 10])
def test_replicas_agree_whatever_they_remember(seed, monkeypatch):
    draw, catalog, steady, restarting = random.Random(seed), Slipping(), MemoryTable(), MemoryTable()
    state, answered = State(steady, catalog), 0
    opening = c.Join(STAMP.worker, STAMP.incarnation), c.TakeLead(1, Leader())
    for number, command in enumerate(chain(opening, islice(commands(draw, seed % 2), 400))):
        role = "worker" if isinstance(command, c.WorkerCommand) else "coordinator"
        time, payload = -1.0 if number >= len(opening) and draw.random() < 0.1 else 1.0, encode(command)
        entry = Entry(1, Command(b"client", number, number, time, role, payload, catalog.vet(payload)).body())
        (outcome,), _ = state.apply(entry)
        with monkeypatch.context() as forgetful:
            forgetful.setattr(Memory, "keep", lambda *_: None)
            assert State(restarting, catalog).apply(entry)[0] == [outcome]
        assert steady.pairs == restarting.pairs
        answered += isinstance(command, c.Submit) and b"committee" in outcome.answer
    assert answered > 10


def test_alike_requests_are_answered_once_while_other_families_change(monkeypatch):
    bench, drawn, answers = Bench(), size_answers.drawn, []
    bench.offer(piece := proved(committee(7), Model(7, liars=1)))
    bench.live(piece.verdict.key, "confirmed")
    monkeypatch.setattr(size_answers, "drawn", lambda *given: answers.append(given[1].id) or drawn(*given))
    for number in range(5):
        assert bench.submit(f"r{number}", budget=100 + number, first=True).answer.outcome == "found"
        assert bench.offer(proved(committee(8 + number), Model(8 + number, crashes=1))).proven
    assert answers == ["r0"]


def test_alike_requests_each_show_the_effort_that_they_waited_for():
    bench = Bench()
    bench.submit("early"), bench.submit("late")
    bench.offer(piece := proved(committee(7), Model(7, liars=1)))
    bench.live(piece.verdict.key, "confirmed")
    for name, seconds in ("early", 1.0), ("late", 2.0):
        bench.record(effort=api.Effort(seconds))
        bench.time_up(name)
        assert bench.request(name).closed and bench.request(name).effort.seconds == seconds
