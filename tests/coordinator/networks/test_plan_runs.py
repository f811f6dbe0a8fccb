"""The live run that confirms the answer to a request on a network, in the scheduler and a real catalog."""

import re

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, task_id
from rbfoundry.coordinator import policy
from rbfoundry.ledger.application import Rejected
from tests.coordinator.for_batches import batch
from tests.coordinator.for_networks import DEAR, GOOD, LOCAL, PAIR, Networked, everywhere, price


class Held(Networked):
    """A live run lasts until the test ends it."""

    def __init__(self):
        super().__init__()
        self.quick = tuple(kind for kind in self.quick if kind is not LiveJob)

    def running(self):
        (holder,) = self.holders(LiveJob)
        return self.job(holder, LiveJob)

    def end_run(self, outcome="confirmed", broken=()):
        self.save_run(self.running(), outcome, broken)
        self.run(2)

    def outcomes(self, name):
        return {plan.proof.live and plan.proof.live.outcome for plan in self.request(name).plans}


def test_a_request_waits_for_one_run_from_every_origin():
    world = Held()
    assert world.solved().state == "confirming" and not world.sizes()
    assert tuple(plan.ranks[0] for plan in world.running().texts) == LOCAL
    with pytest.raises(Rejected, match="request first is waiting"):
        job = world.running().id
        world.do(c.CancelTask(task_id(job), api.Engineer("root", operator=True), job))
    world.save_run(world.running())
    assert world.request("first").answer.outcome == "found" and world.outcomes("first") == {"confirmed"}
    assert len(world.ask(c.ShowKey(world.request("first").plans[0].key)).live) == 1


def test_equal_answers_share_a_run_but_other_links_or_origins_get_their_own():
    world = Held()
    world.solved()
    world.search("meanwhile")
    world.end_run()
    world.search("later")
    assert world.prices("meanwhile") == world.prices("later") == everywhere(price(GOOD))
    assert world.counts.live_runs == 1
    for name, network, origins in (
        ("slow", PAIR.replace("delay = 10", "delay = 11"), ()),
        ("one", PAIR, ("a1",)),
    ):
        world.search(name, network, origins=origins)
        world.run(policy.TURN + 2)
        assert world.outcomes(name) == {None}
        world.end_run()
        assert world.outcomes(name) == {"confirmed"} and world.request(name).closed


def test_answers_that_differ_only_in_names_share_a_run_and_say_so():
    world, own = Held(), [name.replace("a", "z").replace("b", "y") for name in LOCAL]
    renamed = re.sub(r"\b[ab][1-4]\b", lambda name: own[LOCAL.index(name[0])], PAIR)
    world.solved()
    world.search("renamed", renamed)
    world.run(policy.TURN + 2)
    world.release |= {"nodes": list(LOCAL), "prices": dict(zip(LOCAL, range(8), strict=True))}
    world.end_run()
    assert world.counts.live_runs == 1 and world.request("renamed").closed
    first, second = (world.request(name).plans[0].proof.live.report for name in ("first", "renamed"))
    assert "ran_as" not in first and second["ran_as"] == first["nodes"] == list(LOCAL)
    assert second["nodes"] == own and second["prices"] == dict(zip(own, range(8), strict=True))


def test_the_run_that_a_single_request_shares_with_a_batch_closes_it_at_once():
    world = Held()
    batch(world, [PAIR.replace("a1", "c")])
    world.find_plan(GOOD)
    world.run(2 * policy.TURN)
    job = world.running()
    world.search("single", engineer="bob")
    world.run(policy.TURN + 2)
    assert world.request("single").state == "confirming" and world.running() == job
    world.save_run(job)
    assert world.request("single").closed
    world.run(2)
    assert (world.counts.open_requests, world.counts.live_runs) == (0, 1)


def test_the_same_placements_under_other_fault_models_get_a_run_of_their_own():
    """Each model has its own storm."""
    world = Held()
    world.solved()
    world.end_run()
    world.search("spelt", faults=("byzantine:1", "crash:0"))
    world.run(policy.TURN + 2)
    assert world.running().problem.faults == ("byzantine:1", "crash:0")


def test_a_new_coordinator_finishes_the_run_without_searching_again():
    world = Held()
    effort = world.solved().effort
    world.fail_over()
    world.run(5)
    assert not world.sizes()
    world.end_run()
    assert (world.request("first").state, world.request("first").effort) == ("done", effort)


def test_a_violation_disputes_the_plan_and_the_next_one_is_run():
    world = Held()
    key = world.solved().plans[0].key
    world.end_run("violated", (key,))
    assert world.ask(c.ShowKey(key)).standing == "disputed"
    assert world.request("first").state == "searching" and world.sizes()
    world.find_plan(DEAR)
    world.run(5)
    assert not world.request("first").closed
    world.end_run()
    assert world.prices("first") == everywhere(price(DEAR)) and world.outcomes("first") == {"confirmed"}


def test_a_cheaper_find_does_not_unfix_the_plans_that_are_being_run():
    world = Held()
    world.solved(DEAR)
    job = world.running()
    world.search("longer", seconds=60)
    world.find_plan(GOOD)
    world.run(2)
    assert world.request("longer").plans[0].price == price(GOOD)
    world.save_run(job)
    assert world.prices("first") == everywhere(price(DEAR)) and world.outcomes("first") == {"confirmed"}


def test_the_run_follows_an_answer_that_did_not_wait_and_is_repeated_after_a_restore():
    world = Held()
    world.search("quick", first=True)
    world.find_plan(GOOD)
    for _ in range(2):
        world.run(policy.OVERDUE + 2)
        assert world.request("quick").closed and world.outcomes("quick") == {None}
        world.end_run()
        assert world.outcomes("quick") == {"confirmed"}
        world.do(c.Restored("elsewhere"))


def test_the_atlas_lists_each_design_once_in_pages(monkeypatch):
    monkeypatch.setattr("rbfoundry.catalog.atlas.pages.NETWORKS_A_PAGE", 2)
    world = Networked()
    key = world.solved().plans[0].key
    for number, tariff in enumerate((20, 21, 22)):
        world.search(f"r{number}", PAIR.replace("price = 20", f"price = {tariff}"), seconds=0)
    first = world.ask(c.GetAtlas(None))
    last = world.ask(c.GetAtlas(first.next))
    designs = {one.request: one.fronts for one in (*first.networks, *last.networks)}
    assert (sorted(designs), len(first.networks), last.next) == (["r0", "r1", "r2"], 2, None)
    ((origins, (point,)),) = ((front.origins, front.plans) for front in designs["r0"])
    assert (origins, point.key, point.price) == (LOCAL, key, price(GOOD))
    assert world.ask(c.ShowKey(key)).front.plans == designs["r2"][0].plans


def test_a_key_never_loses_a_run_that_it_has_shown(monkeypatch):
    monkeypatch.setattr("rbfoundry.catalog.requests.runs.LISTED_RUNS", 1)
    world = Held()
    key = world.solved().plans[0].key
    world.end_run()
    for origin, outcome in ("a1", "confirmed"), ("a2", "violated"):
        world.search(origin, origins=(origin,))
        world.end_run(outcome)
    assert [run.outcome for run in world.ask(c.ShowKey(key)).live] == ["confirmed", "violated"]
