"""A question's preference chooses its winner, its live run and what is searched for."""

import pytest

from rbfoundry import api
from rbfoundry.catalog.records import LiveJob, ProveJob
from rbfoundry.coordinator import policy
from rbfoundry.core.errors import InputError
from tests.catalog.bench import LIAR, Bench, committee, proved
from tests.coordinator.for_networks import DEAR, GOOD, LOCAL, SHORT, SLOW, Networked, price
from tests.coordinator.for_sizes import EVERYTHING
from tests.coordinator.world import World

FAST = committee(7, core=5) + "#\n" * 4
WINNERS = {"cheapest": SLOW, "fastest": FAST, "simplest": SHORT}


def targets(world):
    return {target for one in world.orders.values() if one.search for target in one.search.advice.targets}


@pytest.mark.parametrize("prefer", api.PREFERENCES)
def test_the_answer_waits_for_the_live_run_of_what_it_prefers(prefer):
    world = World(2, quick=EVERYTHING)
    for text in WINNERS.values():
        world.offer(proved(text, LIAR))
    world.submit("r", prefer=prefer, seconds=1)
    world.run(0.5)
    world.fail_over()
    while not (answer := world.request("r").answer):
        assert world.now < 10
        world.run(0.25)
    assert (answer.winner.source, answer.winner.proofs[0].live.outcome) == (WINNERS[prefer], "confirmed")
    assert [found.source for found in answer.protocols] == [SLOW, FAST]


@pytest.mark.parametrize("prefer", ["fastest", "simplest"])
def test_the_winner_keeps_to_the_budget_and_a_disputed_one_is_replaced_and_run(prefer):
    bench = Bench()
    for text in WINNERS.values():
        bench.offer(proved(text, LIAR))
    bench.live(bench.submit("r", prefer=prefer, seconds=0).answer.winner.key, "violated")
    bench.time_up()
    assert bench.request("r").answer.winner.source == SLOW
    assert [bench.text_of(job) for job in bench.jobs if isinstance(job, LiveJob)] == [SLOW]
    assert bench.submit("tight", budget=20, prefer=prefer, seconds=0).answer.winner.source == SLOW


def test_fewer_steps_are_searched_for_until_a_theorem_rules_them_out():
    world = World(2, quick=EVERYTHING)
    world.submit("r", prefer="fastest", budget=40)
    world.find(SLOW)
    world.run(policy.LONG_TIME_LIMIT + 2)
    assert targets(world) == {(40, 2)} and not world.request("r").closed
    world.find(FAST)
    world.run(policy.LONG_TIME_LIMIT + 2)
    assert world.request("r").answer.winner.source == FAST


def test_a_vain_search_for_fewer_steps_ends_and_is_not_repeated():
    world = World(2, quick=(ProveJob, LiveJob))
    world.submit("r", prefer="fastest", budget=40)
    world.find(SLOW)
    world.run(policy.PATIENCE + 2)
    assert world.costs("r") == [(18, 3)]
    assert world.submit("again", prefer="fastest", budget=40).closed


def test_on_a_network_a_lower_delay_is_searched_for_although_the_price_has_had_its_search():
    world = Networked()
    (slow, *_) = world.solved(SLOW).plans
    world.search("r", prefer="fastest")
    assert {slow.delay, slow.delay - 1} <= {
        limits.max_delay for limits in world.searchers["r", "a1"]._targets()
    }
    world.find_plan(GOOD)
    world.run(policy.TURN + 2)
    assert world.request("r").closed and {plan.delay for plan in world.request("r").plans} == {slow.delay - 1}


def test_on_a_network_the_shortest_plan_within_the_limits_wins():
    world = Networked()
    world.solved(SLOW)
    world.search("offer", installed=(api.InstalledPlan(DEAR, LOCAL),), seconds=0)
    for name, budget, text in ("any", None, DEAR), ("tight", price(SLOW), SLOW):
        world.search(name, prefer="simplest", budget=budget, seconds=0)
        assert {plan.source for plan in world.request(name).plans} == {text}


def test_an_unknown_preference_is_refused():
    with pytest.raises(InputError, match="cheapest, fastest, simplest"):
        api.Question(7, ("crash:1",), 20, prefer="best").require_askable()
