"""The learner's shapes reach the workers through the coordinator, at a bounded rate."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from rbfoundry.cluster.messages import Shelve
from rbfoundry.cluster.training import Training, short_digest
from rbfoundry.coordinator.learner_watch import SHELF_BYTES_A_SECOND, LearnerWatch
from rbfoundry.learner import process
from rbfoundry.search.plans.shapes.library import shipped
from rbfoundry.worker.shelves import HeldShelves
from tests.catalog.bench import Bench
from tests.learner.feeding import caught_up
from tests.learner.plans import SHELVES, dispute, plan


async def test_a_worker_gains_and_loses_the_learners_shapes_and_each_is_sent_once(tmp_path, monkeypatch):
    monkeypatch.setattr(process, "SHELVE_SECONDS", 0.001)
    draw, bench, watch, held, sent = Random(0), Bench(), LearnerWatch(), HeldShelves(), []
    learner = process.LearnerProcess(None, tmp_path)

    async def call(news, *_):
        sent.extend(news.given)
        return watch.shelve(news)

    async def keys_on_the_worker():
        version = watch.shelves.version
        watch.saw((await learner._study(lambda: caught_up(bench, learner._student))).lineage, 0, 0)
        while watch.shelves.version in ("", version):
            await asyncio.sleep(0.001)
        held.take(watch.shelves_for(held._digests, 1e9 * len(sent) + 1e6 * bench.counts.disputes))
        return [[one.key for one in held.library().shelf(name).entries if one.key] for name in SHELVES]

    records = [plan(draw, name) for name in (*SHELVES, SHELVES[0])]
    bench.save(*records[:2])
    shelving = asyncio.create_task(learner._shelve(SimpleNamespace(call=call)))
    assert await keys_on_the_worker() == [[records[0].key], [records[1].key]]
    bench.save(records[2])
    assert await keys_on_the_worker() == [[records[0].key, records[2].key], [records[1].key]]
    assert sorted(sent) == sorted([*SHELVES, SHELVES[0]])
    dispute(bench, 1)
    assert await keys_on_the_worker() == [[records[0].key, records[2].key], []]
    assert held.library().shelf(SHELVES[0]).entries[:-2] == shipped().shelf(SHELVES[0]).entries
    shelving.cancel()


def test_shelves_go_out_at_a_bounded_rate_and_never_from_another_lineage():
    watch, data = LearnerWatch(), bytes(1 << 20)
    news = Shelve("old", {"shelf": short_digest(data)}, {"shelf": data})
    watch.saw("old", 0, 0)
    watch.shelve(news)
    served = sum(watch.shelves_for({}, now / 100) is not None for now in range(1000))
    assert served * len(data) / SHELF_BYTES_A_SECOND == pytest.approx(11, abs=0.5)
    watch.saw("new", 0, 20)
    assert (watch.shelve(news), watch.shelves_for({}, 30)) == ({}, None)


@pytest.mark.parametrize(("start", "has_shapes"), [("shipped", True), ("tuned", False), ("none", False)])
def test_only_a_trained_start_has_the_shipped_shapes(start, has_shapes):
    held = HeldShelves()
    held.has_shipped = Training(start).until_published().has_shipped_shapes
    assert bool(held.library().names) == has_shapes
