"""Measures what the traces of counterexamples tell the heads that choose edits and audits on networks.

It refits both heads on the same notes, with and without the features that are read from traces, and scores
them on the notes of other requests. The blind policy also gives every sort of trace the same stake. It writes
both policies under FOLDER, so that they can be timed:

\b
python -m benchmarks.network_policy FOLDER/traces FOLDER/blind
"""

import os
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.network_policy import SEARCHES_A_REQUEST, training_notes
from rbfoundry.search.plans._native import lib
from rbfoundry.search.policy.fitting import fitted
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.head import Head
from rbfoundry.search.policy.notes import UNIT, Lesson, Note, Sample
from rbfoundry.search.policy.plan_heads import AUDITS, EDITS, RUN_DIALS, RUNS
from rbfoundry.search.policy.weights import Policy, Table, shipped

FIRST_TRACED = {EDITS: lib.FIRST_TRACED_OF_EDITS, AUDITS: lib.FIRST_TRACED_OF_AUDITS}


def features(sample: Sample) -> np.ndarray:
    return np.frombuffer(sample.features, "<u2")


def cut(lesson: Lesson, end: int) -> Lesson:
    samples = (replace(one, features=features(one)[features(one) < end].tobytes()) for one in lesson.samples)
    return replace(lesson, samples=tuple(samples))


def with_even_stakes(table: Table) -> Table:
    weights = np.array(table.weights).reshape(RUNS.contexts, -1)
    traced = [name.startswith("stakes.") and name != "stakes.origin_correct" for name in RUN_DIALS]
    weights[:, traced] = weights[:, traced].mean(1, keepdims=True)
    return replace(table, weights=tuple(weights.ravel().tolist()))


def skill(policy: Policy, head: Head, lessons: list[Lesson]) -> str:
    guide, rows = Guide("", 0, policy), []
    for lesson in lessons:
        weights = guide.weights(head, [number / UNIT for number in lesson.context])
        rows += [(weights[features(one)].sum(), one.target / UNIT) for one in lesson.samples]
    scores, hits = np.array(rows).T
    loss = (np.logaddexp(0, scores) - hits * scores).mean()
    best = hits[np.argsort(-scores)[: len(scores) // 5]].sum() / hits.sum()
    return f"log loss {loss:.4f}; {hits.mean():.1%} succeed, and the best fifth has {best:.0%} of those"


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--requests", default=260)
@click.option("--cores", default=os.cpu_count())
def main(folder, requests, cores) -> None:
    with ProcessPoolExecutor(cores) as pool:
        numbers = range(0, requests * SEARCHES_A_REQUEST, SEARCHES_A_REQUEST)
        notes = [note for some in pool.map(training_notes, numbers, repeat(shipped())) for note in some]
    for arm in ("traces", "blind"):
        tables = dict(shipped().tables)
        for head, first in FIRST_TRACED.items():
            end = first * lib.TRAIT_VALUES if arm == "blind" else head.features
            lessons = [
                cut(one, end)
                for note in notes
                for one in Note.from_bytes(note).lessons
                if one.head == head.name
            ]
            taught = [("", lesson) for lesson in lessons[: 3 * len(lessons) // 4]]
            tables[head.name] = fitted(head, fitted(head, None, taught), taught)
            print(f"{head.name}, {arm}: {skill(Policy(tables), head, lessons[len(taught) :])}")
        if arm == "blind":
            tables[RUNS.name] = with_even_stakes(tables[RUNS.name])
        Policy(tables).save(folder / arm)


if __name__ == "__main__":
    main()
