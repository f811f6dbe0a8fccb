"""A race compares the cluster's shapes with those that it started with, and its result goes out once."""

import asyncio
from types import SimpleNamespace

import pytest

from rbfoundry.cluster.messages import Find
from rbfoundry.language.tariff import Charges, Limits
from rbfoundry.search.plans.shapes.shape import Note, read_note
from rbfoundry.worker import races
from rbfoundry.worker.shelves import HeldShelves


@pytest.mark.parametrize("coin", [0, 1])
@pytest.mark.parametrize(
    ("one", "other", "result"),
    [
        ({0.1: 90, 0.9: 80}, {0.2: 120, 0.4: 100}, 2),
        ({0.2: 90}, {0.1: 95, 0.2: 90}, 0),
        ({}, {0.25: 500, 0.5: 400}, -2),
        ({}, {}, None),
    ],
)
def test_a_race_is_to_the_price_that_both_sides_reach(monkeypatch, coin, one, other, result):
    clock = SimpleNamespace(now=0.0, process_time=lambda: clock.now)

    def solve(*_, library, **__):
        began = clock.now
        for at, price in library.items():
            clock.now = began + at
            yield SimpleNamespace(found=[SimpleNamespace(charges=Charges(price, 1, 1))])

    monkeypatch.setattr("rbfoundry.search.plans.solving.solve", solve)
    monkeypatch.setattr(races, "time", clock)
    monkeypatch.setattr(races.secrets, "randbits", lambda _: coin)
    assert races.race(None, Limits(), (), one, other) == result


@pytest.mark.parametrize(("is_on", "carried"), [(True, (1.5,)), (False, ())])
async def test_one_new_search_in_a_period_is_raced_and_one_note_carries_the_result(is_on, carried):
    async def in_child(*_):
        return 1.5

    own, find = races.Races(HeldShelves()), Find("", (), True, note=Note("crash:1", None, b"", ()).to_bytes())
    own.is_on, running = is_on, asyncio.create_task(own.run(SimpleNamespace(in_child=in_child)))
    for _ in range(2 * races.PERIOD - 1):
        own.consider(None, Limits(), ())
        await asyncio.sleep(0)
    running.cancel()
    assert own.carried_by(Find("", (), True, note=None)).note is None
    assert [read_note(own.carried_by(find).note).races for _ in range(2)] == [carried, ()]
