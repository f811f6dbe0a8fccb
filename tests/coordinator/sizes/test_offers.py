"""Offered protocols and the history of a search, in the scheduler and a real catalog."""

import asyncio

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import OffersJob, encode
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.serving.intake import Intake
from rbfoundry.ledger.application import MAX_COMMAND_BYTES, Rejected
from tests.catalog.bench import LIAR, Bench, committee, proved
from tests.coordinator.for_networks import DEAR, GOOD, Networked, price
from tests.coordinator.for_sizes import EVERYTHING
from tests.coordinator.world import World

MINE = committee(7, core=4)
OFFERED = (api.OfferedProtocol(MINE),)
PROVEN = (api.OfferResult("mine", "proven", ""),)


def test_offers_outlast_a_coordinator_and_give_a_finished_search_a_new_start():
    world = World(2, quick=EVERYTHING)
    world.submit("earlier")
    world.find(committee(7, core=6))
    world.run(policy.LONG_TIME_LIMIT + 1)
    assert world.submit("known").closed and not world.submit("r", offered=OFFERED).closed
    world.time_up("r")
    world.fail_over()
    world.run(1)
    assert len(world.holders(OffersJob)) == 1 and "r" in [task.id for task in world.overview().tasks]
    world.do(c.Offer(world.stamp, (proved(MINE, LIAR),), offered=True))
    world.do(c.SaveOffers(world.stamp, "r", PROVEN))
    world.fail_over()
    world.run(0.5)
    assert not world.request("r").closed
    assert any((MINE, 7) in one.search.advice.seeds for one in world.orders.values() if one.search)
    world.run(policy.LONG_TIME_LIMIT + 1)
    assert (world.request("r").answer.winner.offered, world.request("r").offers) == (True, PROVEN)


def test_a_report_proves_nothing_and_a_cancel_ends_the_job():
    bench = Bench()
    for name in "r", "gone":
        bench.submit(name, offered=OFFERED, seconds=0)
    bench.do(c.Cancel("gone", api.Engineer("ada")))
    with pytest.raises(Rejected, match="one result for each"):
        bench.do(c.SaveOffers(bench.stamp, "r", ()))
    bench.do(c.SaveOffers(bench.stamp, "r", PROVEN))
    bench.time_up("r")
    assert (bench.request("r").answer.outcome, bench.jobs) == ("none-found", [])


def test_a_burst_of_the_largest_offers_fits_the_ledgers_commands():
    bench, sizes = Bench(), []
    question = api.Question(7, ("crash:1",), 20, offered=(api.OfferedProtocol("#" * api.MAX_OFFERED_BYTES),))

    async def save(batch):
        sizes.append(len(encode(batch)))
        return bench.do(batch)

    async def burst(intake):
        await asyncio.gather(*(intake.submit(c.Submit(f"r{i}", "ada", question, None)) for i in range(40)))

    asyncio.run(burst(Intake(save)))
    assert max(sizes) < MAX_COMMAND_BYTES < sum(sizes)


def test_a_long_search_keeps_its_time_its_seeds_and_its_history():
    world = World(2, quick=EVERYTHING)
    world.submit("r", budget=30, seconds=20)
    for core in 6, 4:
        world.run(4)
        world.find(committee(7, core))
        world.run(3)
        world.fail_over()
    world.run(1)
    assert any((MINE, 7) in one.search.advice.seeds for one in world.orders.values() if one.search)
    world.run(7)
    request = world.request("r")
    first, second = request.history
    assert request.closed and (first.cost, second.cost) == (36, 24)
    assert 3 < first.seconds < 7 and 10 < second.seconds < 14


def test_the_history_of_plans_is_their_mean_price():
    world = Networked()
    world.search("r", seconds=20)
    for text in DEAR, GOOD:
        world.run(3)
        world.find_plan(text)
        world.run(3)
        world.fail_over()
    assert [gain.cost for gain in world.request("r").history] == [price(DEAR), price(GOOD)]


def test_a_closed_request_keeps_its_fronts_and_history_while_the_atlas_moves_on():
    world = Networked()
    before = world.solved(DEAR)
    world.search("later", seconds=2)
    world.find_plan(GOOD)
    world.run(4)
    assert world.request("first") == before and before.history and before.fronts[0].plans
    assert world.ask(c.GetAtlas(None)).networks[0].fronts[0].plans[0].price == price(GOOD)
