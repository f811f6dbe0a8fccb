"""A repeated question on a network misses nothing that happened while the first one was open."""

from rbfoundry.core.problem import Problem
from tests.catalog.scenes import with_the_best_protocol_disputed_meanwhile
from tests.coordinator.for_networks import DEAR, FAULTS, GOOD, LOCAL, LONG, PAIR, Networked, listed, price


def price_of_a_repeat(world):
    assert world.request("first").answer.outcome == "found"
    world.search("again")
    world.run(LONG)
    return world.prices("again")["a1"]


def test_a_plan_that_came_meanwhile_under_another_tariff_is_priced():
    world, dearer = Networked(), Problem.on_network(PAIR.replace("price = 20", "price = 30"), FAULTS, LOCAL)
    world.search("first")
    world.find_plan(DEAR)
    world.do(world.plan_offer(GOOD, listed(GOOD, dearer)))
    assert not world.request("first").closed
    world.run(LONG)
    assert price_of_a_repeat(world) == price(GOOD)


def test_the_next_best_protocol_is_priced_if_the_best_was_disputed_meanwhile():
    assert price_of_a_repeat(with_the_best_protocol_disputed_meanwhile()) == price(DEAR)


def test_a_repeat_that_the_ledger_answers_needs_no_place_among_the_open_requests(monkeypatch):
    world = Networked()
    world.search("first")
    world.find_plan(GOOD)
    world.run(LONG)
    monkeypatch.setattr("rbfoundry.api.MAX_OPEN_REQUESTS_EACH", 0)
    world.search("again")
    assert world.prices("again") == world.prices("first")
    assert world.request("again").plans[0].proof.live.outcome == "confirmed"
