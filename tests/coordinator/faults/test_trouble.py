"""Trouble in the cluster costs time. It never becomes an answer, and no job is left for ever."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import changes
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import Aim, AuditJob, CheckJob, LiveJob, ProveJob, ResizeJob, text_digest
from rbfoundry.coordinator import policy, retries, timing
from rbfoundry.coordinator.sizes.search import SUSPECT_LOSSES
from rbfoundry.core.model import Model
from rbfoundry.language.resize import resized
from tests.catalog.bench import LIAR, committee, evidence, proved
from tests.coordinator.for_sizes import EVERYTHING, FAIR, TWO_STEP, asked, die
from tests.coordinator.world import TICK, World


def warnings(world):
    return " ".join(world.overview().warnings)


@pytest.mark.parametrize("options", [{}, {"first": True}, {"seconds": 1}])
@pytest.mark.parametrize("checked", [True, False])
def test_a_request_waits_for_the_proof_of_its_only_protocol_however_long(options, checked):
    world = asked(quick=(), **options)
    world.find(FAIR, checked=checked)
    world.run(90)
    assert world.costs("r") is None
    assert not world.submit("later", budget=31).closed
    world.quick = EVERYTHING
    world.run(policy.LONG_TIME_LIMIT)
    assert world.costs("r") == world.costs("later") == [(30, 2)]


def test_a_cheaper_protocols_allowance_is_not_used_up_while_its_proof_waits():
    world = asked(workers=2)
    world.find(TWO_STEP)
    world.run(policy.SAVE)
    world.live(world.request("r").front[0].key, "confirmed")
    world.frozen = set(world.stamps)
    world.find(FAIR)
    world.run(25)
    assert not world.submit("later").closed
    world.frozen = set()
    world.run(TICK)
    assert world.costs("r") == world.costs("later") == [(30, 2)]


@pytest.mark.parametrize("options", [{}, {"seconds": 2}])
def test_a_find_that_is_lost_with_its_coordinator_and_worker_is_searched_for_again(options):
    world = asked(quick=(), **options)
    world.find(FAIR, checked=False)
    world.run(policy.PATIENCE + 1)
    world.fail_over()
    world.run(5)
    assert (world.costs("r"), world.sizes().keys()) == (None, {7})
    world.quick = EVERYTHING
    world.find(FAIR)
    world.run(policy.LONG_TIME_LIMIT)
    assert world.costs("r") == [(30, 2)]


def test_a_lost_find_that_never_comes_again_holds_no_request_for_ever():
    world = asked(quick=(), seconds=1)
    world.find(FAIR, checked=False)
    world.run(2)
    world.fail_over()
    world.run(policy.PATIENCE + 1)
    assert world.costs("r") == []


def test_a_search_that_has_had_little_cpu_time_is_not_given_up():
    world = asked(workers=1)
    for _ in range(round(2 * policy.PATIENCE / TICK)):
        world.now += TICK
        world.round(TICK / 10)
    assert world.costs("r") is None


def test_no_clock_runs_while_plans_fail(monkeypatch):
    world = asked(seconds=5)
    world.run(1)
    with monkeypatch.context() as patch:
        patch.setattr("rbfoundry.coordinator.shares.Shares.balance", lambda *_: 1 / 0)
        for _ in range(40):
            world.now += TICK
            with pytest.raises(ZeroDivisionError):
                world.round(0)
    world.run(1)
    assert world.costs("r") is None


@pytest.mark.parametrize("kind", [ProveJob, CheckJob, AuditJob])
@pytest.mark.parametrize("trouble", ["stalled", "frozen"])
def test_a_job_moves_on_until_it_finds_a_worker_that_advances(kind, trouble):
    world = World(4, quick=())
    if kind is ProveJob:
        world.submit("r", first=True)
        world.run(0)
        world.find(FAIR)
    elif kind is CheckJob:
        world.check("k")
    else:
        world.save(evidence("bracha").verdict)
        world.do(c.StartAudit("a"))
    world.run(0)
    troubled, job = getattr(world, trouble), world.job(world.holders(kind)[0], kind)

    def holders():
        return {name for name, orders in world.orders.items() if any(o.job == job for o in orders.jobs)}

    for _ in range(3):
        troubled |= holders()
        world.run(timing.SILENT + 1)
        assert holders() - troubled
    assert len(holders()) == 2
    assert ("it is cut off" in warnings(world)) == (trouble == "stalled")


def test_a_finished_check_that_waits_for_the_ledger_stays_on_its_worker():
    world = World(3)
    world.check("k")
    world.run(0)
    (holder,) = world.holders(CheckJob)
    order, world.stalled = world.orders[holder].jobs, {holder}
    world.run(2 * timing.STUCK)
    assert world.orders[holder].jobs == order
    world.stalled = set()
    world.run(1)
    assert world.holders(CheckJob) == [holder]


def test_a_worker_of_another_ledger_gets_no_work_and_is_named():
    world = World(2)
    world.ledgers["w1"] = "another"
    world.run(timing.SILENT + 1)
    world.orders.pop("w1")
    world.submit("r")
    world.run(1)
    assert (world.sizes(), "w1 use another ledger" in warnings(world)) == ({7: 1}, True)


@pytest.mark.parametrize("kind", [LiveJob, CheckJob])
def test_a_job_that_no_worker_is_able_to_do_stays_open_and_says_why(kind):
    world = World(2)
    world.offer(evidence("bracha"))
    world.setbacks = dict.fromkeys(world.stamps, "unable")
    world.check("k") if kind is CheckJob else world.submit("r", seconds=0.1)
    world.run(120)
    assert not any(order.give_up for _, order in world.tries)
    delays = world.overview().delays
    assert "it went wrong" in delays["k" if kind is CheckJob else "byzantine:1/07"]
    assert "it went wrong" in warnings(world)
    world.setbacks = {}
    world.run(retries.LONGEST_RETRY_SECONDS)
    assert world.holders(kind)


def kill_holders(world, others):
    """Returns the reason for which the check is given up, if it is."""
    for _ in range(3 * retries.MOST_DEATHS):
        while not (holders := world.holders(CheckJob)):
            world.run(1)
        if reason := world.orders[holders[0]].jobs[0].give_up:
            return reason
        die(world, holders[0])
        if others:
            die(world, next(name for name, orders in world.orders.items() if not orders.jobs))
    return ""


def test_a_check_that_kills_worker_after_worker_is_given_up_with_that_reason():
    world = World(4)
    world.check("k")
    assert "8 workers in a row died" in kill_holders(world, others=False)


def test_a_check_that_was_decided_once_is_never_given_up():
    world, own = World(4), evidence("bracha", note=None)
    world.do(c.SubmitCheck(CheckJob("k", "ada", api.CheckQuestion(own.verdict.source, 7, "byzantine:1"))))
    world.do(c.SaveCheck(world.stamp, "k", own.verdict.body, own))
    world.do(c.Restored("origin"), "operator")
    world.stamps = {name: world.do(c.Join(name, "later")) for name in world.stamps}
    world.fail_over()
    assert kill_holders(world, others=False) == ""


def test_a_check_is_not_blamed_while_other_workers_die_too():
    world = World(4)
    world.check("k")
    assert kill_holders(world, others=True) == ""


def test_a_takeover_restarts_no_timed_search_on_the_last_page(monkeypatch):
    monkeypatch.setattr(changes, "PAGE_BYTES", 8 * changes.ITEM_BYTES)
    world = World(2)
    for number in range(25):
        world.submit(f"r{number}", seconds=10)
    world.run(8)
    world.fail_over()
    world.run(3)
    assert world.counts.open_requests == 0


def test_one_engineers_long_checks_hold_up_no_other_check_audit_or_promised_run():
    world = World(2, quick=(ProveJob, ResizeJob))
    for number in range(10):
        world.check(f"ada-{number}")
    world.run(1)
    long = {name: orders.jobs[0] for name, orders in world.orders.items()}
    world.offer(evidence("bracha"))
    world.check("bob-0", "bob")
    world.submit("r", "bob", first=True)
    world.do(c.StartAudit("a"))
    world.run(policy.OVERDUE + 1)
    held = [order.job for orders in world.orders.values() for order in orders.jobs]
    assert {type(job) for job in held} == {CheckJob, AuditJob, LiveJob}
    assert "bob-0" in {job.id for job in held}
    assert {name: orders.jobs[0] for name, orders in world.orders.items()} == long


def test_only_workers_that_can_work_keep_the_standby_from_leading():
    world = World(3)
    world.stalled, world.ledgers = {"w0"}, {"w1": "another"}
    world.run(timing.SILENT + 1)
    overview = world.overview()
    assert (len(overview.workers), overview.fit) == (3, {"w2"})


def test_a_loose_limit_on_steps_reaches_the_workers_as_none():
    world = asked(max_steps=1_000_000)
    assert world.orders["w0"].search.advice.targets == ((200, None),)


def test_a_request_follows_no_size_whose_texts_it_does_not_admit():
    world, models = World(2, EVERYTHING), (Model(9, liars=1),)
    world.offer(proved(committee(9, core=5), *models))
    world.offer(proved(committee(16, core=7), Model(16, liars=1)))
    three_steps = min(resized(committee(5), 5, models), key=lambda way: (way.steps != 3, way.messages))
    world.offer(proved(three_steps.source, *models))
    assert three_steps.steps == 3
    tried = (f"9:{text_digest(committee(9, core=5))[:10]}",)
    world.record("byzantine:1/09", aims={2: Aim(ripe=True)})
    world.record("byzantine:1/16", resized=tried)
    world.submit("r", "bob", n=16, max_steps=2)
    for number in range(20):
        world.submit(f"busy-{number}", faults=(f"crash:{number + 1}",), n=30, seconds=0.5)
        world.run(0.5)
    assert world.request("r").closed


def test_a_resized_text_that_needs_shards_is_still_proved_if_a_request_has_nothing_else():
    world = World(2, EVERYTHING)
    world.too_large = {7}
    world.offer(proved(committee(5), Model(5, liars=1)))
    world.submit("r", seconds=1)
    world.run(2)
    assert world.costs("r") == [(18, 2)]


@pytest.mark.parametrize("takeover", [True, False])
def test_a_resized_text_that_needs_shards_is_served_though_idle_workers_met_it_first(takeover):
    world = World(2, EVERYTHING)
    world.too_large = {7}
    world.offer(proved(committee(5), Model(5, liars=1)))
    world.submit("small", n=5)
    world.run(3 * policy.CALM)
    jobs = len(world.done)
    world.run(10 * policy.CALM)
    assert len(world.done) == jobs
    if takeover:
        world.fail_over()
    world.submit("r", seconds=1)
    world.run(2)
    assert world.costs("r") == [(18, 2)]


def test_a_resized_text_that_was_too_large_bars_no_later_find_of_it():
    world = World(2, EVERYTHING)
    world.too_large = {7}
    world.offer(proved(committee(5), Model(5, liars=1)))
    world.submit("small", n=5)
    world.run(3 * policy.CALM)
    world.submit("r")
    world.run(0)
    world.find(resized(committee(5), 5, (LIAR,))[0].source)
    assert world.costs("r") == [(18, 2)]


def test_a_grown_text_is_shrunk_if_that_is_cheaper_than_growing_its_source():
    world = World(2, EVERYTHING)
    world.round_trips = True
    world.offer(proved(FAIR, LIAR))
    large = Model(12, liars=1)
    world.offer(proved(resized(FAIR, 7, (large,))[0].source, large), grown=True)
    world.submit("r", budget=29, seconds=0)
    world.run(0)
    assert world.costs("r") == [(28, 3)]


def test_a_text_that_is_beaten_at_its_own_size_is_resized_too():
    world, large = World(2, EVERYTHING), Model(9, liars=1)
    world.offer(proved(committee(9, core=5), large))
    chatty = committee(9) + "at rest on ECHO from 2 of core: send X to origin\n"  # It has no listeners.
    world.offer(proved(chatty, large))
    world.submit("best", n=9, seconds=0)
    world.submit("r", seconds=0)
    world.run(0)
    assert [one.source for one in world.request("best").answer.protocols] == [chatty]
    assert world.costs("r") == [(30, 2)]


def test_a_search_that_always_fails_says_why_and_keeps_only_one_worker():
    world = World(4)
    world.submit("r")
    world.run(0)
    for _ in range(SUSPECT_LOSSES):
        poll = replace(world.poll("w0"), errors={"byzantine:1/07": "ImportError: it is stale"})
        world.scheduler.heard(poll, world.now)
    world.run(0)
    seen, why = world.overview(), "the search of byzantine:1/07 has failed with ImportError: it is stale"
    assert (seen.warnings, seen.delays, world.sizes()) == ((why,), {"byzantine:1/07": why}, {7: 1})
    world.run(timing.LEASE + 1)
    assert (world.overview().warnings, world.sizes()) == ((), {7: 4})
