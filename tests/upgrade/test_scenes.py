"""What earlier releases left undone or got wrong is put right after an upgrade.

record_scenes.py shows how each scene came about.
"""

import lzma
from functools import cache

import msgspec
import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import MOST_STEPS, Aim, ReproveJob
from rbfoundry.worker.pricing import Pricing
from testbed.upgrade.record_answers import DATA
from tests.catalog.bench import LIAR, Bench, committee, proved
from tests.catalog.scenes import BRACHA, ids, queued, submit
from tests.coordinator.for_networks import GOOD, Networked, everywhere, price
from tests.coordinator.for_sizes import dispute

KEY = BRACHA.verdict.key


@cache
def scenes() -> dict[str, dict[bytes, bytes]]:
    return msgspec.msgpack.decode(lzma.decompress((DATA / "catalog-scenes.xz").read_bytes()))


def upgraded(scene, kind=Bench, **attributes):
    return type("Upgraded", (kind,), {"rows": scenes()[scene], **attributes})()


def test_a_cancelled_request_keeps_the_protocols_that_it_showed_and_its_winner_is_run():
    before = (bench := upgraded("cancelled")).request("mill")
    assert (before.answer.outcome, before.cheaper) == ("found", None)
    assert [found.key for found in before.answer.protocols] == [KEY]
    assert queued(bench) == {KEY}

    bench.offer(cheaper := proved(committee(7), LIAR))
    after = bench.request("mill")
    assert (after.answer, after.cheaper.key) == (before.answer, cheaper.verdict.key)
    assert (
        "mill" in bench.ask(c.PreviewWithdrawal(before.front[0].proofs[0].checker_build)).withdrawal.requests
    )


def test_a_doubted_protocol_is_retracted_from_it():
    (bench := upgraded("cancelled")).live(KEY, "violated")
    answer = bench.request("mill").answer
    assert (answer.protocols, answer.retracted) == ((), (KEY,))


def test_an_open_request_that_a_newer_theorem_rules_out_ends_as_impossible():
    bench = upgraded("impossible")
    assert bench.request("tight").answer.outcome == "impossible"
    assert [request.id for request in bench.ask(c.ListRequests(None, True, 10, None)).requests] == ["loose"]
    assert bench.counts.open_requests == 1


def test_the_atlas_counts_earlier_requests_with_later_ones():
    (bench := upgraded("uncounted")).submit("new", seconds=0)
    assert [cell.requests for cell in bench.ask(c.GetAtlas(None)).cells] == [1201]


def test_a_run_that_was_confirmed_without_drills_does_not_count():
    bench = upgraded("no drills")
    assert bench.request("ended").front[0].proofs[0].live is None
    assert queued(bench) == {KEY}
    bench.live(KEY, "confirmed")
    assert bench.request("ended").front[0].proofs[0].live.outcome == "confirmed"


def test_a_winner_that_format_4_gave_up_running_is_run():
    assert queued(upgraded("run given up")) == {KEY}


def test_a_search_that_format_4_gave_up_is_tried_again_once():
    bench = upgraded("search given up")
    assert not bench.submit("now").closed
    bench.record(aims={MOST_STEPS: Aim(spent=True)})
    assert bench.submit("later").closed


def test_a_proof_to_redo_that_format_4_dropped_is_queued_again():
    (bench := upgraded("proof dropped")).time_up()
    assert [(type(job), job.source) for job in bench.jobs] == [(ReproveJob, BRACHA.verdict.source)]


def test_a_file_that_was_only_checked_is_named_where_it_beats_a_new_answer():
    assert KEY[:12] in upgraded("only checked").submit("r", seconds=0).warnings[0]


def test_checks_that_had_no_number_are_listed_last():
    submit(bench := upgraded("checks"), "new")
    assert ids(bench) == ["new", "y", "x", "a", "b", "c"]
    assert ids(bench, "bob") == ["x", "b", "c"]
    assert ids(bench, before="a") == ["b", "c"]
    assert [check.submitted for check in bench.ask(c.ListChecks("bob", 9, None)).checks] == [1.0, None, None]


@pytest.mark.parametrize("scene", ["uniform, ended", "uniform, open"])
def test_a_request_for_uniform_against_liars_alone_gets_the_refusal_and_no_plans(scene):
    (world := upgraded(scene, Networked)).run(3)
    request = world.request("r")
    assert (request.state, request.plans, request.fronts, request.answer.retracted) == ("done", (), (), ())
    assert request.answer.outcome == "none-found"
    assert "ask for both byzantine:1 and crash:1,uniform" in request.answer.reason
    assert world.request("sound").plans and not world.counts.open_requests and not world.sizes()
    world.search("new", seconds=0)
    served = {plan.key for plan in world.request("new").plans}
    assert served and served.isdisjoint(world.request("r").answer.retracted)


@pytest.mark.parametrize("scene", ["plans with few faults", "one storm"])
def test_plans_with_an_outdated_run_are_run_again_before_a_new_answer_is_confirmed(scene):
    old = upgraded(scene).request("first").plans[0].proof.live
    quick, (world := upgraded(scene, Networked)).quick = Networked().quick, (Pricing, ReproveJob)
    world.search("r")
    world.search("lookup", seconds=0)
    world.run(10)
    assert world.request("first").plans[0].proof.live == old and old.is_outdated
    assert (world.request("r").state, world.request("lookup").plans[0].proof.live) == ("confirming", None)
    world.quick = quick
    world.run(10)
    assert world.request("r").closed and not world.jobs
    assert all(world.request(name).plans[0].proof.live not in (None, old) for name in ("first", "r"))


def test_a_protocol_with_an_outdated_run_is_run_again_unasked_by_an_upgraded_worker():
    bench = upgraded("protocol with few faults")
    assert queued(bench) == {KEY}
    report = {"outcome": "confirmed", "drills": 9000}
    bench.do(c.SaveLive(bench.stamp, KEY, 1, api.LiveRun("confirmed", "worker", "folder", 1.0, report)))
    bench.time_up("open")
    assert not bench.request("open").closed
    assert bench.submit("new", seconds=0).front[0].proofs[0].live is None
    run = api.LiveRun("confirmed", "worker", "folder", 2.0, report | {"ledger_format": 8})
    bench.do(c.SaveLive(bench.stamp, KEY, 1, run))
    assert bench.request("ended").front[0].proofs[0].live == run and not queued(bench)


def test_a_plan_of_format_6_falls_with_a_protocol_that_was_disputed_before_the_upgrade():
    sound, doubted = upgraded("no twins", Networked), upgraded("no twins, one disputed", Networked)
    for world in sound, doubted:
        world.run(10)
    assert sound.prices("first") == everywhere(price(GOOD)) and not sound.jobs
    assert not doubted.request("first").plans and not doubted.jobs


@pytest.mark.parametrize("fallen", [0, 2], ids=["the protocol", "the plan"])
def test_the_ties_of_format_7_hold_in_both_directions(fallen):
    (world := upgraded("twins", Networked)).run(1)
    dispute(world, fallen)
    assert world.counts.disputes == 2 and not world.request("first").plans
