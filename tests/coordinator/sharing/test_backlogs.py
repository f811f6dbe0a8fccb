"""A backlog within the limits deposes no coordinator, and makes no step of its loop long."""

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import encode
from rbfoundry.catalog.requests.origins import submission
from rbfoundry.coordinator.leading.succession import Succession
from rbfoundry.coordinator.sizes import search
from rbfoundry.coordinator.sizes.search import Search
from tests.coordinator.for_networks import FAULTS, GOOD, PAIR, Networked, everywhere, price
from tests.coordinator.for_sizes import EVERYTHING, FAIR
from tests.coordinator.world import World, at_once


def test_a_coordinator_is_not_deposed_for_the_workers_that_wait_while_it_reads():
    world, standby = World(0), Succession(1, 0.0)
    for number in range(12):
        world.submit(f"r{number}", offered=(api.OfferedProtocol("#" * 250_000),))
    world.fail_over()
    at_once(world.scheduler.update(page := world.ask(c.GetChanges(None)), 0.0))
    assert page.cursor.listing and page.requests and len(encode(page)) < 250_000
    world.do(world.scheduler.news(0.0))
    seen = world.ask(c.GetChanges(None, leading=False))
    for now in range(60):
        standby.polled("w0", now)
        standby.observed(frozenset(), now, seen.staff.fit, seen.is_reading)
        assert not standby.has_stranded(now)
    world.run(1)
    assert not world.ask(c.GetChanges(None)).is_reading


def test_a_review_looks_at_few_of_many_requests_and_all_are_answered(monkeypatch):
    world, looked, review, prove = World(4, EVERYTHING), [], Search.review, search.assess
    monkeypatch.setattr(Search, "review", lambda *given: looked.append([]) or review(*given))
    monkeypatch.setattr(search, "assess", lambda *given: looked[-1].append(1) or prove(*given))
    for number in range(300):
        world.submit(f"r{number}", seconds=2)
    world.find(FAIR)
    world.run(15)
    assert max(map(len, looked)) <= 128 and all(world.costs(f"r{number}") for number in range(300))


def test_hundreds_of_timed_requests_for_one_network_hold_up_nobody_and_are_all_answered():
    world, one = Networked(), submission("r", "ada", api.Question(faults=FAULTS, network=PAIR, seconds=2))
    for number in range(300):
        world.do(replace(one, id=f"r{number}"))
    world.search("other", engineer="bob", seconds=0)
    assert world.request("other").closed
    world.find_plan(GOOD)
    world.run(15)
    assert all(world.prices(f"r{number}") == everywhere(price(GOOD)) for number in range(300))
