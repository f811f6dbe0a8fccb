"""Whatever was derived from a proof falls with it."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import ResizeJob, text_digest
from rbfoundry.catalog.verdicts import admission
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.worker.rewriting import _resize
from tests.catalog.bench import LIAR, Bench, altered, committee, evidence, proved, rebuilt
from tests.coordinator.for_networks import (
    DEAR,
    FAULTS,
    GOOD,
    LOCAL,
    Networked,
    everywhere,
    hold,
    listed,
    price,
    tariff,
)
from tests.coordinator.for_sizes import dispute


def with_a_protocol_as_a_plan():
    world = Networked()
    for text in GOOD, DEAR:
        world.offer(proved(text, Model(8, liars=1)))
    world.search("first", seconds=0)
    assert world.prices("first") == everywhere(price(GOOD))
    return world


def test_a_plan_falls_with_the_protocol_that_it_was_made_from():
    dispute(world := with_a_protocol_as_a_plan(), 0)
    assert not world.request("first").plans and any("first" in alarm.requests for alarm in world.alarms)
    world.search("r", tariff(30), seconds=0)
    assert world.prices("r") == everywhere(price(DEAR, network=tariff(30)))


def test_a_protocol_falls_with_a_plan_that_it_covers():
    dispute(world := with_a_protocol_as_a_plan(), 2)
    assert world.standing(proved(GOOD, Model(8, liars=1)).verdict.key) == "disputed"
    assert world.standing(proved(DEAR, Model(8, liars=1)).verdict.key) == "verified"


def test_the_charges_of_a_withdrawn_build_are_not_served_on_anothers_proof(monkeypatch):
    world = Networked()
    hold(world, GOOD)
    listing = listed(GOOD, Problem.on_network(tariff(30), FAULTS, LOCAL))
    world.build, false = "faulty", listing.charges._replace(delay=listing.charges.delay - 1)
    with monkeypatch.context() as faulty:
        faulty.setattr(admission, "charges", lambda *_: false)
        world.do(world.plan_offer(GOOD, replace(listing, charges=false)))
    world.search("first", tariff(30), seconds=0)
    assert world.request("first").plans[0].delay == false.delay
    world.do(c.Withdraw("faulty", "olga", installed=True))
    world.build = None
    world.search("r", tariff(30), seconds=0)
    world.run(3)
    assert {plan.delay for plan in world.request("r").plans} == {listing.charges.delay}
    assert world.request("first").answer.retracted and not world.request("first").plans


def test_after_a_restore_the_answers_for_every_tariff_come_back_unasked():
    world = with_a_protocol_as_a_plan()
    world.search("second", tariff(30), seconds=0)
    world.do(c.Restored("backup"))
    assert not world.request("second").plans
    for job in (job for job in world.jobs if job.problem.is_threshold):
        world.offer(proved(job.source, *job.problem.models), job=job.id)
    world.run(10)
    assert world.prices("second") == everywhere(price(GOOD, network=tariff(30)))
    assert world.request("second").plans[0].proof.live and not world.jobs


def test_a_protocol_is_not_held_to_the_steps_that_a_withdrawn_build_gave_it(monkeypatch):
    bench, true = Bench(), proved(committee(7), LIAR)
    false = replace(true, verdict=altered(true.verdict, steps=1), recheck=replace(true.recheck, steps=1))
    with monkeypatch.context() as faulty:
        faulty.setattr(admission, "require_sound", lambda _: None)
        bench.offer(rebuilt(false, "faulty"))
    assert bench.submit("first", max_steps=1, seconds=0).answer.outcome == "found"
    bench.do(c.Withdraw("faulty", "olga"))
    bench.offer(true)
    bench.submit("second", max_steps=1, seconds=0)
    assert not bench.request("first").front and not bench.request("second").front
    assert bench.submit("third", max_steps=2, seconds=0).front[0].steps == 2


@pytest.mark.parametrize("doubt", ["dispute", "checker", "rechecker"])
def test_the_result_of_an_offer_falls_with_its_verdict(doubt):
    bench, piece = Bench(), rebuilt(evidence("bracha"), "checker", "rechecker")
    bench.submit("r", offered=(api.OfferedProtocol("text"),))
    bench.offer(piece)
    bench.do(c.SaveOffers(bench.stamp, "r", (api.OfferResult("mine", "proven", "", piece.verdict.key),)))
    dispute(bench, 0) if doubt == "dispute" else bench.do(c.Withdraw(doubt, "olga"))
    assert bench.request("r").offers[0].outcome == "undecided"


def test_an_offered_file_that_is_proved_again_teaches_nothing():
    bench = Bench()
    bench.do(c.Offer(bench.stamp, (rebuilt(evidence("bracha", note=None), "faulty"),), offered=True))
    bench.do(c.Withdraw("faulty", "olga"))
    assert bench.offer(evidence("bracha"), job=bench.jobs[0].id).proven and not bench.feed()


def test_what_is_resized_from_an_offered_file_teaches_nothing():
    bench, texts = Bench(), (committee(7), committee(7, 4))
    own, found = (proved(text, LIAR) for text in texts)
    bench.do(c.Offer(bench.stamp, (replace(own, verdict=replace(own.verdict, note=None)),), offered=True))
    bench.offer(found)
    assert bench.ask(c.WhichTeach(tuple(map(text_digest, texts)))) == [False, True]
    for text, note in zip(texts, (None, b""), strict=True):
        job = ResizeJob("", ((text, 7),), Problem.of_size(9, FAULTS))
        assert {find.note for find in _resize(job, texts[:1])} == {note}


def test_a_pass_leaves_the_feed_with_its_rechecker():
    bench = Bench()
    bench.offer(rebuilt(evidence("bracha"), rechecker="faulty"))
    assert bench.feed()
    bench.do(c.Withdraw("faulty", "olga"))
    assert not bench.feed()


def test_a_plan_falls_with_a_protocol_that_was_proved_after_it():
    hold(world := Networked(), GOOD)
    world.search("r", seconds=0)
    world.offer(proved(GOOD, Model(8, liars=1)))
    assert world.request("r").plans
    dispute(world, 1)
    assert not world.request("r").plans


@pytest.mark.parametrize("is_disputed_first", [False, True])
def test_a_protocol_falls_with_a_plan_that_was_proved_before_it(is_disputed_first):
    hold(world := Networked(), GOOD)
    if is_disputed_first:
        dispute(world, 0)
        assert len(world.alarms) == 1
    world.offer(piece := proved(GOOD, Model(8, liars=1)))
    if not is_disputed_first:
        dispute(world, 0)
    assert (world.standing(piece.verdict.key), len(world.alarms)) == ("disputed", 2)


def test_a_plan_outlasts_a_disputed_failure_of_its_rules_under_worse_faults():
    hold(world := Networked(), GOOD)
    world.search("r", seconds=0)
    world.save(failure := proved(GOOD, Model(8, liars=2)).verdict)
    dispute(world, 1)
    assert (failure.outcome, world.standing(failure.key)) == ("failed", "disputed")
    assert world.request("r").plans


def test_a_withdrawal_lists_the_answers_that_its_build_only_priced():
    hold(world := Networked(), GOOD)
    world.search("first", seconds=0)
    world.build = "faulty"
    world.search("priced", tariff(30), seconds=0)
    world.build = None
    assert world.ask(c.PreviewWithdrawal("faulty")).withdrawal.requests == ("priced",)
    assert world.do(c.Withdraw("faulty", "olga")).requests == world.alarms[0].requests == ("priced",)
    assert world.request("first").plans and not world.request("priced").plans
    world.run(10)
    assert world.request("priced").plans
    assert world.ask(c.PreviewWithdrawal("faulty")).withdrawal.requests == ("priced",)
