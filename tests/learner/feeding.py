"""Verdicts and notes for a learner, and its state once it has read them."""

from functools import cache
from random import Random

from rbfoundry.catalog import commands as c
from rbfoundry.check import check
from rbfoundry.cluster.training import Training
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.search.learning.library import Library
from rbfoundry.search.policy.head import Head
from rbfoundry.search.policy.notes import UNIT, Lesson, Note, Sample
from rbfoundry.worker.proving import evidence_of, record_of
from testbed.records import RECORDS

TUNED = Training("tuned")
HEAD = Head(name="test", about="nothing", features=8, round_size=16, damping=1)


def note(number, rounds=1000):
    draw = Random(number)
    samples = tuple(Sample.of({draw.randrange(8): 1}, draw.random()) for _ in range(2))
    return Note(
        "family", str(number), True, 0, 0, 0, 0, (Lesson("test", rounds, (UNIT,), samples),)
    ).to_bytes()


def verdict_on(source, model):
    verdict = check(parse(source, model), model)
    return (
        record_of(source, verdict, b"")
        if verdict.trace is None
        else evidence_of(source, verdict, b"").verdict
    )


@cache
def verdicts():
    """Passes and failures, with different keys."""
    faults = ("byzantine:1", "byzantine:2", "byzantine:1,crash:1", "crash:2,uniform", "crash:3,uniform")
    small = [record for record in RECORDS if record.models[0].n <= 9]
    made = [verdict_on(one.source, Model.parse(one.models[0].n, fault)) for one in small for fault in faults]
    return list({one.key: one for one in made}.values())[:120]


def page(bench, start, limit=16):
    return bench.ask(c.ReadVerdicts(start, limit, "feed"))


def caught_up(bench, student):
    """Reads as the process does, and returns what it would publish."""
    student.forget(bench.ask(c.GetDoubts(student.lineage)))
    while (latest := page(bench, student.position)).start < latest.end:
        student.read(latest)
    student.read(latest)
    return student.snapshot()[1]


def checkpoint(student):
    return student.snapshot()[0]


def library_of(student):
    return Library.from_bytes(student.snapshot()[1].policy.weights)
