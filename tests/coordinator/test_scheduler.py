"""The scheduler as a pure machine, on a real catalog and a made-up clock."""

from collections import Counter

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import AuditJob, CheckJob, LiveJob
from rbfoundry.coordinator import gossip, retries, shares
from rbfoundry.coordinator.scheduler import LEASE_SECONDS, SILENT_SECONDS, Scheduler
from rbfoundry.net.messages import JobReport, Orders, Poll, Work
from tests.catalog.bench import Bench, evidence

TICK = 0.25


class World(Bench):
    def __init__(self, workers):
        super().__init__()
        self.now, self.silent, self.quorum, self.unsaved, self.proving = 0.0, set(), True, None, False
        self.stalled, self.setbacks, self.tries, self.speed = set(), {}, [], 1.0
        self.stamps = {f"w{i}": self.do(c.Join(f"w{i}", "life")) for i in range(workers)}
        self.do(c.Supervise(self.epoch, {}, (), (self.stamp,)))
        self.stamp = self.stamps.get("w0")
        self.scheduler, self.version, self.orders = Scheduler(self.epoch, self.now), None, {}
        self.run(0)

    def run(self, seconds):
        """Returns the worker-seconds that each budget got."""
        spent = Counter()
        for step in range(round(seconds / TICK) + 1):
            self.now += TICK if step else 0
            spent.update({budget: TICK * count * bool(step) for budget, count in self.budgets().items()})
            changes = self.ask(c.GetChanges(self.version))
            self.version = changes.version
            self.scheduler.update(changes, self.now)
            for name in sorted(self.stamps.keys() - self.silent, reverse=True):
                self.scheduler.heard(self.poll(name), self.now)
                self.orders |= {seat.stamp.worker: seat.orders for seat in self.scheduler.plan(self.now)}
            self.unsaved = self.unsaved or self.scheduler.news(self.now)
            if self.unsaved and self.quorum:
                self.do(self.unsaved)
                self.scheduler.saved(self.unsaved)
                self.unsaved = None
        return spent

    def poll(self, name):
        orders = self.orders.get(name, Orders())
        work = {orders.search.id: Work(api.Effort(proposed=1))} if orders.search else {}
        setback, jobs = self.setbacks.get(name), {}
        for order in orders.jobs:
            if setback and (name, order) not in self.tries:
                self.tries.append((name, order))
            jobs[order.job.id] = JobReport(order.handed, setback=None if setback in order.final else setback)
        poll = Poll(self.stamps[name], ("build",), f"m{int(name[1:]) // 2}:1", 0, work=work, jobs=jobs)
        proving = tuple(work) if self.proving else ()
        return replace(poll, proving=proving, stalled=name in self.stalled, speed=self.speed)

    def budgets(self):
        return Counter(orders.search.shape.budget for orders in self.orders.values() if orders.search)

    def holders(self, kind):
        return [name for name in self.orders if self.job(name, kind)]

    def job(self, name, kind):
        return next((order.job for order in self.orders[name].jobs if isinstance(order.job, kind)), None)

    def fail_over(self):
        self.epoch = self.do(c.TakeLead(2, self.ask(c.GetChanges(None)).leader)).epoch
        self.scheduler, self.version = Scheduler(self.epoch, self.now), None

    def check(self, check_id, engineer="ada"):
        self.do(c.SubmitCheck(CheckJob(check_id, engineer, api.CheckQuestion("text", 7, "crash:1"))))


def test_identical_requests_share_one_search_at_once_on_every_worker():
    world = World(8)
    world.submit("a", "ada")
    world.submit("b", "bob", first=True, seconds=30)
    world.run(0)
    assert len({orders.search.id for orders in world.orders.values()}) == 1
    assert len({orders.search.stream for orders in world.orders.values()}) == 8


def test_a_flood_from_one_engineer_gets_no_more_than_one_request_from_another():
    world = World(8)
    for budget in range(20, 60):
        world.submit(f"flood-{budget}", "ada", budget=budget, seconds=999)
    world.submit("lone", "bob", budget=19, seconds=999)
    spent = world.run(40)
    assert 0.4 < spent[19] / spent.total() < 0.65
    assert min(spent[budget] for budget in range(20, 60)) > 0


def test_engineers_take_turns_when_they_outnumber_the_workers():
    world = World(2)
    for budget in range(20, 30):
        world.submit(f"r{budget}", f"engineer{budget}", budget=budget, seconds=999)
    spent = world.run(100)
    assert len(spent) == 10
    assert max(spent.values()) < 1.25 * min(spent.values())


@pytest.mark.parametrize("engineer", ["newcomer", "engineer20"])
def test_hopeless_requests_make_way_for_a_new_one_but_are_not_starved(engineer):
    world = World(16)
    for budget in range(20, 23):
        world.submit(f"r{budget}", f"engineer{budget}", budget=budget, seconds=999)
    world.run(30)
    world.submit("new", engineer, budget=50, seconds=999)
    world.run(0)
    assert world.budgets()[50] == shares.FIRST_WORKERS
    world.run(TICK)
    assert world.budgets()[50] >= 15
    world.run(30)
    assert world.budgets().keys() == {20, 21, 22, 50}


def test_a_search_starts_on_a_few_workers_and_soon_has_them_all():
    world = World(64)
    world.submit("r", seconds=99)
    world.run(0)
    assert world.budgets().total() == shares.FIRST_WORKERS
    world.run(0.5)
    assert world.budgets().total() == 64


def test_young_searches_are_served_side_by_side_and_the_most_wanted_first():
    popular = shares.Claim(1, frozenset(f"fan{number}" for number in range(20)), 0.0)
    lone = [shares.Claim(number, frozenset([f"e{number}"]), 0.0) for number in (2, 3, 4)]
    assert shares.divide([*lone, popular], 4, {})[0] == {1: 1, 2: 1, 3: 1, 4: 1}
    assert shares.divide([*lone, popular], 1, {})[0] == {1: 1}


@pytest.mark.parametrize(("tried", "winner"), [(False, 1), (True, 2)])
def test_a_search_makes_way_for_an_unstarted_one_after_its_first_glance(tried, winner):
    running = shares.Claim(1, frozenset(["ada"]), shares.GLANCE_SECONDS, workers=1, tried=tried)
    fresh = [shares.Claim(number, frozenset(["bob"]), 0.0) for number in (2, 3, 4)]
    assert shares.divide([running, *fresh], 1, {"bob": 1.0})[0] == {winner: 1}


def test_a_flood_of_unstarted_searches_does_not_go_before_anothers_old_one():
    flood = [shares.Claim(number, frozenset(["ada"]), 0.0) for number in range(1, 100)]
    old = shares.Claim(0, frozenset(["bob"]), 1.0, workers=4, tried=True)
    assert shares.divide([*flood, old], 8, {})[0][0] == 4


def test_an_answer_seeds_the_new_searches_of_its_fault_model_alone():
    world = World(2)
    world.submit("answered", first=True)
    for budget, fault in ((50, "byzantine:1"), (51, "crash:1")):
        world.do(c.Submit(f"r{budget}", "bob", api.Question(8, (fault,), budget), None))
    world.run(0)
    world.offer(evidence("bracha"))
    world.run(0)
    seeds = {orders.search.shape.budget: orders.search.known.seeds for orders in world.orders.values()}
    assert seeds == {50: ((world.request("answered").front[0].source, 7),), 51: ()}
    assert [orders.search.rank for orders in world.orders.values()] == [0, 0]


def test_in_a_burst_a_search_gets_more_workers_only_once_it_has_not_ended_at_once():
    def claims(*used):
        return [shares.Claim(n, frozenset([f"e{n}"]), s, workers=1, tried=s > 0) for n, s in enumerate(used)]

    assert shares.divide(claims(0, 0), 16, {}, arrivals=2)[0] == {0: 8, 1: 8}
    assert shares.divide(claims(0, 0, shares.GLANCE_SECONDS, 1.0), 12, {}, arrivals=16)[0] == {
        0: 1,
        1: 1,
        2: 4,
        3: 4,
    }


@pytest.mark.parametrize(("workers", "searching"), [(12, 12), (32, 20), (64, 48)])
def test_a_burst_leaves_some_of_many_workers_idle_but_not_for_long(workers, searching):
    world = World(workers)
    for budget in range(20, 40):
        world.submit(f"r{budget}", f"engineer{budget}", budget=budget, seconds=999)
    world.run(0)
    assert min(shares.BURST_WORKERS, workers) <= world.budgets().total() <= searching
    world.run(1.25)
    assert world.budgets().total() == workers


@pytest.mark.parametrize(("speed", "searching"), [(1.0, 64), (0.05, shares.FIRST_WORKERS)])
def test_a_search_stays_young_longer_on_workers_that_seldom_have_a_core(speed, searching):
    world = World(64)
    world.speed = speed
    world.run(0)
    world.submit("r", seconds=99)
    world.run(0.5)
    assert world.budgets().total() == searching


def test_searches_stay_small_while_more_arrive_and_then_get_every_worker():
    world = World(200)
    for budget in range(20, 26):
        world.submit(f"r{budget}", f"engineer{budget}", budget=budget, seconds=999)
    world.run(0.75)
    assert set(world.budgets().values()) == {shares.HELD_WORKERS}
    world.run(1)
    assert world.budgets().total() == 200


@pytest.mark.parametrize("trouble", ["silent", "stalled"])
def test_a_search_whose_worker_is_late_or_cut_off_from_the_ledger_gets_another(trouble):
    world = World(2)
    world.submit("a", "ada", budget=20, seconds=99)
    world.submit("b", "bob", budget=21, seconds=99)
    world.run(0)
    kept = world.orders["w0"]
    setattr(world, trouble, {"w0"})
    world.scheduler.seats["w0"].answered = world.now
    spent = world.run(2)
    assert world.orders["w0"] == kept
    assert spent[kept.search.shape.budget] > 2


@pytest.mark.parametrize(("first", "meanwhile"), [(True, 0), (False, 4)])
def test_workers_leave_a_search_for_a_moment_while_its_last_winner_is_proved(first, meanwhile):
    world = World(4)
    world.submit("r", first=first, seconds=99)
    world.run(0)
    world.proving = True
    world.run(0)
    assert world.budgets().total() == meanwhile
    world.run(TICK)
    assert world.budgets().total() == 4


def test_a_slow_worker_keeps_the_search_that_it_was_sent_however_often_its_orders_change():
    world = World(1)
    world.submit("sent", budget=20)
    world.run(0)
    seat = world.scheduler.seats["w0"]
    sent = seat.orders.search.id
    seat.answer(world.now)
    world.scheduler.searches.open[sent].truce_until = 99
    world.silent = {"w0"}
    for budget in (21, 22):
        world.submit(f"r{budget}", budget=budget)
        world.run(0)
        world.scheduler.plan(world.now)
        assert (seat.orders.search.shape.budget, seat.orders.keep) == (budget, (sent,))
        world.do(c.Cancel(f"r{budget}", api.Engineer("ada")))


def test_a_search_that_kills_its_workers_gets_one_until_one_lasts():
    world = World(12)
    world.submit("poison", "ada", budget=20, seconds=99)
    world.run(0)
    world.submit("other", "bob", budget=21, seconds=99)
    for _ in range(4):
        for name in [name for name, o in world.orders.items() if o.search and o.search.shape.budget == 20]:
            world.scheduler.lose(name)
        world.run(TICK)
    assert world.budgets()[20] <= 1
    assert "died searching" in world.scheduler.overview(world.now).warnings[0]
    world.run(10)
    assert world.budgets()[20] > 1
    assert not world.scheduler.overview(world.now).warnings


def test_a_request_queues_without_workers_and_its_clock_stands_still():
    world = World(1)
    world.silent = {"w0"}
    world.run(SILENT_SECONDS + 1)
    world.scheduler.lose("w0")
    world.submit("r", seconds=1)
    world.run(3)
    assert not world.request("r").closed
    world.silent = set()
    world.run(1.5)
    assert world.request("r").answer.outcome == "none-found"


def test_the_default_effort_is_short_with_an_answer_and_long_without():
    world = World(2)
    world.submit("easy", budget=100)
    world.submit("hard", budget=20)
    world.offer(evidence("bracha"))
    world.run(api.FRONT_SECONDS + 1)
    assert (world.request("easy").state, world.request("hard").state) == ("confirming", "searching")
    assert len(world.holders(LiveJob)) == 1
    world.run(api.PATIENCE_SECONDS - api.FRONT_SECONDS)
    assert world.request("hard").effort.seconds == pytest.approx(api.PATIENCE_SECONDS, abs=1)
    assert world.request("hard").answer.outcome == "none-found"


def test_a_silent_worker_loses_its_job_and_then_its_lease():
    world = World(3)
    world.check("k")
    world.run(0)
    (holder,) = world.holders(CheckJob)
    world.silent = {holder}
    world.run(SILENT_SECONDS + 1)
    assert world.holders(CheckJob) not in ([], [holder])
    assert not world.do(c.SaveVerdicts(world.stamps[holder], ())).stale
    world.run(LEASE_SECONDS)
    assert world.do(c.SaveVerdicts(world.stamps[holder], ())).stale
    assert world.scheduler.heard(Poll(world.stamps[holder], (), "", 0), world.now)[0] is None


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
    world.run(retries.PATIENCE_SECONDS + 5)
    assert {name for name, _ in world.tries} == world.setbacks.keys()
    assert {orders.final for _, orders in world.tries} == {()}
    world.stalled = set()
    world.run(1)
    assert "w0" in world.holders(kind)


def test_each_try_of_a_live_run_is_on_another_machine():
    world, machines = World(6), set()
    queue_a_live_run(world)
    for attempt in (1, 2, 3):
        (holder,) = world.holders(LiveJob)
        machines.add(world.scheduler.seats[holder].machine)
        world.live(world.job(holder, LiveJob).key, "inconclusive", attempt)
        world.run(TICK)
    assert len(machines) == 3


@pytest.mark.parametrize(("setback", "seconds"), [("crashed", 2), ("unable", retries.PATIENCE_SECONDS + 2)])
@pytest.mark.parametrize("workers", [1, 3])
def test_a_job_that_nobody_can_do_ends(workers, setback, seconds):
    world = World(workers)
    world.setbacks = dict.fromkeys(world.stamps, setback)
    world.check("k")
    world.run(seconds)
    assert setback not in world.tries[0][1].final
    assert setback in world.tries[-1][1].final
    assert len(world.tries) <= workers * seconds + 1


def test_a_coordinator_that_stood_still_blames_no_worker():
    world = World(3)
    world.scheduler.plan(world.now + 60)
    assert len(world.scheduler.overview(world.now + 60).workers) == 3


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
    assert world.budgets().total() == 6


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


def test_the_winner_is_run_before_the_time_is_up_so_that_the_answer_need_not_wait():
    world = World(2)
    world.offer(evidence("bracha"))
    world.submit("r", seconds=10)
    world.run(7.5)
    assert not world.holders(LiveJob)
    world.run(1)
    (holder,) = world.holders(LiveJob)
    world.live(world.job(holder, LiveJob).key, "confirmed")
    world.run(1)
    assert world.request("r").state == "searching"
    world.run(0.75)
    assert world.request("r").answer.protocols[0].proofs[0].live.outcome == "confirmed"


def test_a_sharded_check_never_stops_more_than_half_from_searching():
    world = World(8)
    assert len(world.scheduler.lend("w0", 100, world.now)) == 8
    world.submit("r", seconds=99)
    world.run(1)
    assert world.budgets().total() == 4
    world.run(3)  # The loan was not renewed.
    assert world.budgets().total() == 8
    assert len(world.scheduler.lend("w0", 100, world.now)) == 4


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


def test_gossip_tells_each_key_once_and_popular_ones_first():
    keys = [f"{number:09x}" for number in range(6)]
    packed = [gossip.pack_key(key.ljust(64, "f"), verified=key != keys[4]) for key in keys]
    pool, cursor = gossip.Gossip(), gossip.Cursor()
    pool.hear("scope", b"".join(packed))
    pool.hear("scope", packed[1])
    told = pool.tell("scope", cursor, 3)
    assert gossip.unpack_keys(told) == ([keys[1], keys[5]], [keys[4]])
    assert pool.tell("scope", cursor, 3) == pool.tell("another", gossip.Cursor(), 3) == b""


def test_gossip_forgets_the_oldest_keys_and_a_cursor_keeps_its_place(monkeypatch):
    monkeypatch.setattr(gossip, "KEPT", 8)
    keys, pool, cursor = [f"{number:09x}" for number in range(30)], gossip.Gossip(), gossip.Cursor()
    for key in keys:
        pool.hear("scope", gossip.pack_key(key, True))
        assert gossip.unpack_keys(pool.tell("scope", cursor, 99)) == ([key], [])
    assert gossip.unpack_keys(pool.tell("scope", gossip.Cursor(), 99)) == (keys[-6:], [])


@pytest.mark.parametrize(
    ("field", "during", "after"),
    [("quorum", False, True), ("silent", {"w0"}, set()), ("proving", True, False)],
)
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


def test_a_first_find_is_improved_on_even_when_searches_outnumber_workers():
    world = World(2)
    world.offer(evidence("bracha"))
    for budget in (20, 100, 101, 102, 103):
        world.submit(f"r{budget}", budget=budget, seconds=3)
    spent = world.run(8)
    assert min(spent[budget] for budget in (100, 101, 102, 103)) >= 1
    assert not world.scheduler.searches.open
