"""A backlog within the limits deposes no coordinator, and makes no step of its loop long."""

from collections import deque
from itertools import islice, repeat

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import changes
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, ProveJob, encode
from rbfoundry.catalog.requests import batches
from rbfoundry.catalog.requests.origins import prepared_or_refused, submission
from rbfoundry.cluster.messages import JobReport
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.leading.succession import Succession
from rbfoundry.coordinator.phases import Phase, Waiter
from rbfoundry.coordinator.placing import MOST_TASKS
from rbfoundry.coordinator.shares import Claim, Shares
from rbfoundry.coordinator.sizes import search
from rbfoundry.coordinator.sizes.search import Search
from rbfoundry.worker.pricing import Pricing
from tests.coordinator.for_batches import batch, until_closed
from tests.coordinator.for_networks import (
    FAULTS,
    GOOD,
    PAIR,
    UNEVEN,
    Networked,
    everywhere,
    hold,
    price,
    tariff,
)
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


def test_a_review_touches_few_of_a_sizes_thousands_of_requests(monkeypatch):
    world, touched = World(2, EVERYTHING), set()
    for first in range(0, 1920, 64):
        questions = tuple(api.Question(7, ("byzantine:1",), 100 + first + at) for at in range(64))
        world.do(batches.submission("b", "ada", api.BatchPart(questions, first)))
    world.run(1)
    (only,) = [one for one in world.scheduler.searches.active.values() if one.waiters]
    with monkeypatch.context() as patched:
        patched.setattr(
            Waiter, "__getattribute__", lambda *a: touched.add(a[0]) or object.__getattribute__(*a)
        )
        world.scheduler.searches.review(only.id, world.scheduler.searches.moment(2))
        world.scheduler.searches.order(only.id)
        world.overview()
    assert len(only.waiters) == 1920 and len(touched) < 150
    world.submit("single", budget=50)
    world.find(FAIR)
    until_closed(world)
    assert world.costs("single") and all(world.costs(f"b.{at}") for at in range(0, 1920, 97))


def test_a_single_request_gets_a_worker_while_a_page_of_batches_is_taken_in():
    scheduler = (world := Networked()).scheduler
    question = api.Question(faults=FAULTS, network=PAIR)
    world.do(
        c.SubmitBatch("b", "ada", api.BatchPart((question,) * 40), (prepared_or_refused(question),) * 40)
    )
    world.do(submission("single", "bob", api.Question(faults=FAULTS, network=UNEVEN)))
    for _ in scheduler.update(world.ask(c.GetChanges(world.cursor)), world.now):
        if ordered := scheduler.plan(world.now):
            break
    assert "single" in {order.job.request for worker in ordered for order in worker.orders.jobs}
    assert len(scheduler.searches.requests) < 5


def test_single_requests_are_reviewed_before_batches():
    groups = (world := Networked(0)).scheduler.groups
    batch(world, [PAIR] * 10)
    world.search("single", engineer="bob")
    groups.doubt(groups.generation)
    groups.open["single"].phase = None
    next(groups.reviews())
    assert groups.open["single"].phase is not None


def test_a_single_requests_live_run_does_not_wait_for_those_of_batches(monkeypatch):
    monkeypatch.setattr("rbfoundry.core.problem.Problem.design", property(lambda one: one.ranks[0]))
    world = Networked(1)
    world.solved()
    world.quick = (ProveJob, Pricing)
    batch(world, [PAIR.replace("a1", f"c{number}") for number in range(3)])
    world.search("single", PAIR.replace("a1", "d"), "bob")
    runs = [order.yields for order in world.orders["w0"].jobs if isinstance(order.job, LiveJob)]
    assert runs == [True, False]


def test_a_live_run_that_is_done_goes_to_nobody_else_while_the_ledgers_news_is_late():
    world = Networked()
    world.quick = (ProveJob, Pricing)
    world.solved()
    ((name, order),) = [(name, one) for name, its in world.orders.items() for one in its.jobs]
    world.report = lambda *_: JobReport(order.handed, True, awaited=True, still=2 * timing.SILENT)
    world.run(2 * timing.SILENT)
    assert world.holders(LiveJob) == [name]


def test_a_worker_is_not_woken_only_to_drop_a_job_that_it_has_finished():
    world = Networked(1)
    world.quick = (ProveJob, Pricing)
    world.solved()
    seen = (worker := world.scheduler.workers["w0"]).number
    world.quick = (LiveJob,)
    world.run(0)
    assert worker.number > seen and not worker.orders.jobs and not worker.must_hear(seen)
    world.search("next", UNEVEN)
    assert worker.must_hear(seen) and not worker.must_hear(worker.number)


def test_a_worker_whose_writes_wait_gets_a_bounded_number_of_tasks():
    world = Networked(1)
    world.is_vetting = True
    networks = [tariff(price) for price in range(21, 29)]
    for network in networks:
        world.find_plan(GOOD, network=network)
    batch(world, networks)
    world.run(25)
    assert 2 <= len(world.orders["w0"].jobs) <= MOST_TASKS + 1


def test_a_single_requests_size_is_reviewed_before_those_of_batches():
    world = World(0)
    for number in range(20):
        question = api.Question(7 + number % 9, (f"crash:{1 + number // 9}",), 100)
        world.do(batches.submission(f"b{number}", f"engineer-{number}", api.BatchPart((question,))))
    world.submit("single")
    world.run(0)
    searches = world.scheduler.searches
    for one in list(searches.active.values()):
        searches.stir(one)
    assert len(searches.active) > 20 and list(searches.urgent()) == [
        searches.of(searches.requests["single"]).id
    ]


def test_no_worker_loses_its_lease_while_a_new_coordinator_lists_the_open_work(monkeypatch):
    world = World(1)
    for number in range(30):
        world.submit(f"r{number}")
    world.fail_over()
    monkeypatch.setattr(changes, "PAGE_BYTES", 1)
    while not world.scheduler.informed:
        world.now += 0.5
        at_once(world.scheduler.update(page := world.ask(c.GetChanges(world.cursor)), world.now))
        world.cursor = page.cursor
    world.plan()
    assert world.now > timing.LEASE and not world.scheduler.news(world.now).expired


def test_batches_that_trade_workers_leave_enough_moves_for_a_single_request():
    def claim(name, used, most, yields=True):
        shares.put(name, Claim(name, frozenset([name]), used, most=most, yields=yields))
        deque(shares.balance(500, 0.0), 0)

    shares = Shares()
    for number in range(10):
        claim(f"batches-{number}", 200.0, 500)
    claim("single", 0.0, 8, yields=False)
    assert shares.given["single"] == 8


def test_a_request_whose_awaited_proof_is_overtaken_by_anothers_pricing_is_answered():
    world = Networked()
    world.quick = (LiveJob, Pricing)
    batch(world, [PAIR], "ann", "earlier")
    world.find_plan(GOOD, checked=False)
    world.run(4)
    batch(world, [PAIR], "bob")
    world.run(1)
    group = world.scheduler.groups.open["b.0"]
    assert world.holders(ProveJob) and not group.tasks and group.phase is Phase.PROVING
    hold(world, GOOD)
    world.search("pricing", engineer="eve", seconds=0)
    world.quick += (ProveJob,)
    world.run(5)
    assert world.prices("b.0") == everywhere(price(GOOD))


def test_a_single_request_gets_a_task_although_the_sharing_of_workers_never_settles(monkeypatch):
    def unsettled(shares, workers, now, balance=Shares.balance):
        yield from balance(shares, workers, now)
        yield from repeat(None)

    world = Networked(40)
    monkeypatch.setattr(Shares, "balance", unsettled)
    world.do(submission("single", "bob", api.Question(faults=FAULTS, network=PAIR)))
    at_once(world.scheduler.update(world.ask(c.GetChanges(world.cursor)), world.now))
    for step in range(5):
        world.scheduler.plan(world.now + step / 10, lambda steps: islice(steps, 50))
    assert world.scheduler.groups.open["single"].tasks
