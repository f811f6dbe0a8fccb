"""How the workers are shared, and what happens to their work when they or the coordinator fail."""

from itertools import islice

import pytest

from rbfoundry.catalog import changes
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import AuditJob, CheckJob, LiveJob, ProveJob, ResizeJob
from rbfoundry.cluster.messages import BorrowHosts, Find
from rbfoundry.coordinator import policy, shares, timing
from rbfoundry.core.model import Model
from tests.catalog.bench import committee, evidence, proved
from tests.coordinator.world import TICK, World


def divide(claims, workers):
    shared = shares.Shares()
    for claim in claims:
        shared.put(claim.problem_id, claim)
    list(shared.balance(workers, 0.0))
    return shared.given


def test_a_flood_from_one_engineer_gets_no_more_than_one_request_from_another():
    world = World(8)
    flood = [(n, fault) for n in range(12, 32) for fault in ("byzantine:1", "byzantine:2")]
    for n, fault in flood:
        world.submit(f"flood-{n}-{fault[-1]}", "ada", (fault,), n=n, seconds=999)
    world.submit("lone", "bob", seconds=999)
    spent = world.run(40)
    assert 0.4 < spent[7] / spent.total() < 0.65
    assert min(world.request(f"flood-{n}-{fault[-1]}").effort.cpu_seconds for n, fault in flood) > 0


def test_engineers_take_turns_when_they_outnumber_the_workers():
    world = World(2)
    for n in range(20, 30):
        world.submit(f"r{n}", f"engineer{n}", n=n, seconds=999)
    spent = world.run(100)
    assert len(spent) == 10
    assert max(spent.values()) < 1.25 * min(spent.values())


@pytest.mark.parametrize("engineer", ["newcomer", "engineer20"])
def test_hopeless_requests_make_way_for_a_new_one_but_are_not_starved(engineer):
    world = World(16)
    for n in range(20, 23):
        world.submit(f"r{n}", f"engineer{n}", n=n, seconds=999)
    world.run(30)
    world.submit("new", engineer, seconds=999)
    world.run(0)
    assert world.sizes()[7] == shares.FIRST_WORKERS
    world.run(TICK)
    assert world.sizes()[7] >= 15
    world.run(30)
    assert world.sizes().keys() == {20, 21, 22, 7}


def test_a_search_starts_on_a_few_workers_and_soon_has_them_all():
    world = World(64)
    world.submit("r", seconds=99)
    world.run(0)
    assert world.sizes().total() == shares.FIRST_WORKERS
    world.run(0.5)
    assert world.sizes().total() == 64


def test_a_flood_of_unstarted_searches_does_not_go_before_anothers_old_one():
    flood = [shares.Claim(str(number), frozenset(["ada"]), 0.0) for number in range(1, 100)]
    old = shares.Claim("old", frozenset(["bob"]), 1.0)
    assert divide([*flood, old], 8)["old"] == 4


def test_a_flood_of_live_runs_does_not_go_before_anothers():
    world = World(2)
    for n in range(8, 21):
        world.offer(proved(committee(n), Model(n, liars=1)))
        world.submit(f"r{n}", "ada" if n < 20 else "bob", n=n)
    world.run(0)
    assert sorted(world.job(name, LiveJob).problem.n for name in world.holders(LiveJob)) == [8, 20]


@pytest.mark.parametrize("trouble", ["silent", "stalled"])
def test_a_search_whose_worker_is_late_or_cut_off_from_the_ledger_gets_another(trouble):
    world = World(2)
    world.submit("a", "ada", n=20, seconds=99)
    world.submit("b", "bob", n=21, seconds=99)
    world.run(0)
    kept = world.orders["w0"]
    setattr(world, trouble, {"w0"})
    world.scheduler.answered(world.scheduler.workers["w0"], world.now)
    spent = world.run(2)
    assert world.orders["w0"].search.id == kept.search.id
    assert spent[kept.search.problem.n] > 2


@pytest.mark.parametrize("trouble", ["silent", "stalled"])
def test_a_proof_whose_worker_is_late_or_cut_off_from_the_ledger_goes_to_another_as_well(trouble):
    world = World(3, quick=())
    world.submit("r", first=True)
    world.run(0)
    world.find(committee(7))
    (holder,) = world.holders(ProveJob)
    setattr(world, trouble, {holder})
    world.scheduler.answered(world.scheduler.workers[holder], world.now)
    world.quick = (ProveJob,)
    world.run(timing.OVERDUE_POLL)
    assert world.request("r").closed


def test_a_search_that_kills_its_workers_gets_one_until_one_lasts():
    world = World(12)
    world.submit("poison", "ada", n=20, seconds=99)
    world.run(0)
    world.submit("other", "bob", n=21, seconds=99)
    for _ in range(4):
        for name in [name for name, o in world.orders.items() if o.search and o.search.problem.n == 20]:
            world.scheduler.lose(name)
        world.run(TICK)
    assert world.sizes()[20] <= 1
    assert "died searching" in world.overview().warnings[0]
    world.run(10)
    assert world.sizes()[20] > 1
    assert not world.overview().warnings


@pytest.mark.parametrize(("field", "during", "after"), [("quorum", False, True), ("silent", {"w0"}, set())])
def test_time_is_not_up_while_a_winner_could_not_have_been_saved(field, during, after):
    world = World(1)
    setattr(world, field, during)
    world.submit("r", seconds=3)
    world.run(8)
    world.quorum = True
    world.run(0.5)
    assert not world.request("r").closed
    setattr(world, field, after)
    world.run(3.5)
    assert world.request("r").closed


def test_a_new_coordinator_takes_over_a_backlog_of_many_pages(monkeypatch):
    monkeypatch.setattr(changes, "PAGE_BYTES", 8 * changes.ITEM_BYTES)
    world = World(4)
    for number in range(300):
        world.submit(f"r{number}", f"e{number % 7}", n=7 + number % 3, budget=30 + number, seconds=2)
    world.check("k")
    world.run(1)
    world.fail_over()
    world.run(2)
    assert (world.counts.open_requests, len(world.holders(CheckJob))) == (1, 1)


def test_a_run_that_nobody_waits_for_yields_to_requests_but_not_for_ever():
    world = World(4)
    world.offer(evidence("bracha"))
    world.submit("answered", first=True)
    for number in range(round(policy.OVERDUE) + 1):
        assert not world.holders(LiveJob)
        world.submit(f"busy-{number}", faults=(f"crash:{number + 1}",), n=20, seconds=0.5)
        world.run(1 - TICK * (number == 0))
    assert world.holders(LiveJob)


def test_a_request_queues_without_workers_and_its_clock_stands_still():
    world = World(1)
    world.silent = {"w0"}
    world.run(timing.SILENT + 1)
    world.scheduler.lose("w0")
    world.submit("r", seconds=1)
    world.run(3)
    assert not world.request("r").closed
    world.silent = set()
    world.run(1.5)
    assert world.request("r").answer.outcome == "none-found"


def test_a_silent_worker_loses_its_job_and_then_its_lease():
    world = World(3)
    world.check("k")
    world.run(0)
    (holder,) = world.holders(CheckJob)
    world.silent = {holder}
    world.run(timing.SILENT + 1)
    assert world.holders(CheckJob) not in ([], [holder])
    assert not world.do(c.SaveVerdicts(world.stamps[holder], ())).stale
    world.run(timing.LEASE)
    assert world.do(c.SaveVerdicts(world.stamps[holder], ())).stale
    assert world.scheduler.heard(world.poll(holder), world.now)[0] is None


def queue_a_live_run(world):
    world.offer(evidence("bracha"))
    world.submit("r", seconds=0.1)
    world.run(1)


@pytest.mark.parametrize("kind", [LiveJob, CheckJob, AuditJob])
def test_a_job_that_workers_are_unable_to_do_finds_the_one_that_can(kind):
    world = World(6)
    world.setbacks = dict.fromkeys(world.stamps.keys() - {"w0"}, "unable")
    world.stalled = {"w0"}
    world.run(0)
    if kind is LiveJob:
        queue_a_live_run(world)
    elif kind is CheckJob:
        world.check("k")
    else:
        world.save(evidence("bracha").verdict)
        world.do(c.StartAudit("a"))
    world.run(35)
    assert {name for name, _ in world.tries} == world.setbacks.keys()
    assert {orders.give_up for _, orders in world.tries} == {""}
    world.stalled = set()
    world.run(1)
    assert "w0" in world.holders(kind)


def test_each_try_of_a_live_run_is_on_another_machine():
    world, machines = World(6), set()
    queue_a_live_run(world)
    for attempt in (1, 2, 3):
        (holder,) = world.holders(LiveJob)
        machines.add(world.scheduler.workers[holder].machine)
        world.live(world.job(holder, LiveJob).key, "inconclusive", attempt)
        world.run(TICK)
    assert len(machines) == 3


@pytest.mark.parametrize(
    ("workers", "setback", "seconds"),
    [(1, "crashed", 3.25), (3, "crashed", 2), (1, "killed", 35), (3, "killed", 35)],
)
def test_a_job_that_nobody_can_do_ends(workers, setback, seconds):
    """A lone worker rests for one second after its first crash, and for two after its second."""
    world = World(workers)
    world.setbacks = dict.fromkeys(world.stamps, setback)
    world.check("k")
    world.run(seconds)
    assert not world.tries[0][1].give_up
    assert "it went wrong" in world.tries[-1][1].give_up
    assert len(world.tries) <= workers * seconds + 1


def test_a_coordinator_that_stood_still_blames_no_worker():
    world = World(3)
    world.scheduler.plan(world.now + 60)
    assert len(world.overview(60).workers) == 3


def test_a_new_coordinator_keeps_searches_effort_and_running_checks():
    world = World(4)
    world.submit("r", seconds=20)
    world.run(12)
    world.check("k")
    world.run(0)
    search, (holder,) = next(o.search.id for o in world.orders.values() if o.search), world.holders(CheckJob)
    world.fail_over()
    world.silent = {holder}
    world.run(1)
    world.silent = set()
    world.run(1)
    assert world.holders(CheckJob) == [holder]
    assert {orders.search.id for orders in world.orders.values() if orders.search} == {search}
    world.run(9)
    assert world.request("r").closed


@pytest.mark.parametrize("after", ["a takeover", "a lost connection"])
def test_a_worker_that_arrives_with_a_check_is_not_first_told_to_drop_it(after):
    world = World(1)
    world.check("k")
    world.run(0)
    poll, orders = world.poll("w0"), world.orders["w0"]
    world.silent = {"w0"}
    world.fail_over() if after == "a takeover" else world.scheduler.lose("w0")
    world.run(0)
    world.scheduler.plan(world.now)
    seat, replan = world.scheduler.heard(poll, world.now)
    assert (seat.number, replan) == (0, True)
    assert [seat.orders for seat in world.scheduler.plan(world.now)] == [orders]


def test_checks_are_shared_between_engineers_and_leave_most_workers_searching():
    world = World(8)
    world.submit("r", seconds=99)
    for number in range(9):
        world.check(f"ada-{number}")
    world.check("bob-0", "bob")
    world.run(1)
    assert sorted(world.job(w, CheckJob).engineer for w in world.holders(CheckJob)) == ["ada", "bob"]
    assert world.sizes().total() == 6


@pytest.mark.parametrize("workers", [1, 2, 8])
def test_long_checks_on_every_worker_neither_hold_up_a_winners_live_run_nor_are_displaced(workers):
    world = World(workers)
    for number in range(workers):
        world.check(f"hours-{number}")
    world.run(1)
    checks = {name: orders.jobs for name, orders in world.orders.items()}
    queue_a_live_run(world)
    assert len(world.holders(LiveJob)) == 1
    world.fail_over()
    world.run(1)
    (holder,) = world.holders(LiveJob)
    world.live(world.job(holder, LiveJob).key, "confirmed")
    world.run(TICK)
    assert world.request("r").closed
    assert {name: orders.jobs for name, orders in world.orders.items()} == checks


def test_a_sharded_check_never_stops_more_than_half_from_searching():
    world = World(8)
    assert len(world.scheduler.lend(BorrowHosts("w0", 100, "c", "s"), world.now)) == 8
    world.submit("r", seconds=99)
    world.run(1)
    assert world.sizes().total() == 4
    world.run(3)  # The reservation was not renewed.
    assert world.sizes().total() == 8
    assert len(world.scheduler.lend(BorrowHosts("w0", 100, "c", "s"), world.now)) == 4


def test_idle_workers_audit_and_stop_when_a_request_comes():
    world = World(2)
    world.save(evidence("bracha").verdict)
    world.run(3)
    (auditor,) = world.holders(AuditJob)
    job = world.job(auditor, AuditJob)
    world.submit("r", seconds=1)
    world.run(0)
    assert world.holders(AuditJob) == []
    world.run(5)
    assert [world.job(name, AuditJob) for name in world.holders(AuditJob)] == [job]


def test_live_runs_that_follow_their_answers_take_every_idle_worker_before_the_atlas_does():
    world = World(3)
    world.submit("open", faults=("byzantine:2",), seconds=0.1)
    for n in range(8, 12):
        world.offer(proved(committee(n), Model(n, liars=1)))
        world.submit(f"r{n}", n=n, first=True)
    world.run(3)
    assert (len(world.holders(LiveJob)), world.sizes()) == (3, {})
    world.quick += (LiveJob,)
    world.run(3)
    assert (world.jobs, world.sizes().keys()) == ([], {7})


def test_a_newcomer_does_not_queue_behind_the_review_of_a_flood():
    world = World(2)
    world.plan = lambda: world.scheduler.plan(world.now, lambda steps: islice(steps, 2))
    for n in range(8, 33):
        world.submit(f"flood-{n}", "ada", n=n)
    world.submit("lone", "bob")
    world.round(0)
    assert 7 in world.sizes()


def test_a_find_that_reaches_a_new_coordinator_before_its_problem_does_is_kept():
    world = World(1)
    world.submit("r", first=True)
    world.run(0)
    world.fail_over()
    world.finds["byzantine:1/07"] = (Find(committee(7), (18, 2), checked=True),)
    world.scheduler.heard(world.poll("w0"), world.now)
    world.run(0)
    assert world.costs("r") == [(18, 2)]


def test_a_search_keeps_its_workers_while_all_of_them_have_jobs():
    world = World(4, quick=())
    for n in (4, 5, 6, 8):
        world.submit(f"r{n}", f"engineer-{n}", n=n, first=True)
    world.run(0)
    for n in (4, 5, 6, 8):
        world.find(committee(n), Model(n, liars=1))
    world.submit("long", seconds=99)
    searching = []
    for _ in range(5):
        world.now += 0.01
        world.round(0)
        searching.append({name for name, orders in world.orders.items() if orders.search})
    assert (len(searching[0]), len(world.holders(ProveJob | ResizeJob))) == (2, 4)
    assert searching == searching[:1] * 5
