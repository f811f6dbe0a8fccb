"""Open bugs of requests and audits. Each test says what should happen."""

import msgspec
import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.origins import submission
from rbfoundry.catalog.records import CheckJob
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from tests.catalog.bench import Bench, evidence
from tests.catalog.test_runs import in_format_4
from tests.coordinator.test_networks import FAULTS, GOOD, LOCAL, PAIR, Networked, price
from tests.coordinator.test_outcomes_last import tariff
from tests.coordinator.test_what_falls import dispute


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a check puts nothing in the atlas")
def test_a_protocol_that_was_checked_answers_a_lookup():
    bench, piece = Bench(), evidence("bracha", note=None)
    bench.do(c.SubmitCheck(CheckJob("k", "ada", api.CheckQuestion(piece.verdict.source, 7, "byzantine:1"))))
    bench.do(c.SaveCheck(bench.stamp, "k", piece.verdict.body, piece))
    assert bench.submit("r", seconds=0).answer.outcome == "found"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="skipped verdicts count as audited")
def test_an_audit_names_a_key_that_was_disputed_before_it():
    (bench := Bench()).offer(piece := evidence("bracha"))
    dispute(bench, 0)
    bench.do(c.StartAudit("a", "ada"))
    read = bench.ask(c.ReadVerdicts(0, 1, "trusted")).verdicts
    bench.do(c.SaveAudit(bench.stamp, "a", 0, 1, tuple(c.Finding(at, piece.recheck) for at, _ in read)))
    assert bench.ask(c.GetAudit("a")).disputed == (piece.verdict.key,)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is stored when the request closes")
def test_the_history_of_an_ended_request_drops_a_disputed_plan():
    (world := Networked()).solved()
    dispute(world, 0)
    assert price(GOOD) not in [gain.cost for gain in world.request("first").history]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it silently has the first tariff's")
def test_a_keys_report_does_not_contradict_the_price_in_the_latest_answer():
    (world := Networked()).solved()
    world.search("r", tariff(30), seconds=0)
    plan = world.request("r").plans[0]
    front = world.ask(c.ShowKey(plan.key)).front
    assert front is None or front.plans[0].price == plan.price


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="they are ignored")
def test_unknown_fields_of_an_installed_plan_are_refused():
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"installed": [{"source": GOOD, "ranks": LOCAL, "keep": False}]}, api.Question)


@pytest.mark.xfail(strict=True, raises=InputError, reason="only the reading of a file drops the mark")
def test_a_protocol_may_be_sent_with_a_byte_order_mark():
    installed = (api.InstalledPlan("\ufeff" + GOOD, LOCAL),)
    saved = submission("r", "ada", api.Question(faults=FAULTS, network=PAIR, installed=installed))
    assert saved.origins.each[0].installed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its clock runs on while it waits for a worker")
def test_a_timed_search_in_a_backlog_gets_its_time_before_it_finds_none():
    world, names = Networked(workers=1), [f"r{number}" for number in range(12)]
    for number, name in enumerate(names):
        world.search(name, tariff(30 + number), seconds=3)
    world.run(60)
    assert min(world.request(name).answer.searched.cpu_seconds for name in names) >= 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only answers on networks are retracted")
def test_an_early_answer_for_uniform_against_liars_alone_is_marked():
    with in_format_4():
        (bench := Bench()).offer(evidence("bracha", Model.parse(7, fault := "byzantine:1,uniform")))
        bench.submit("r", faults=(fault,), seconds=0)
    assert bench.request("r").warnings or bench.request("r").answer.outcome != "found"
