"""From a request to its answer, and what takes an answer back."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import CheckJob, LiveJob, ReproveJob
from rbfoundry.catalog.tables import CHANGES_KEPT
from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.parse import parse
from rbfoundry.ledger.application import Rejected
from rbfoundry.worker.proving import evidence_of
from tests.catalog.bench import CRASH, LIAR, altered, evidence, rebuilt

BRACHA, TWO_STEP = evidence("bracha"), evidence("imbs-raynal")
KEY = BRACHA.verdict.key


def proved(text, model):
    return evidence_of(text, check(parse(text, model), model), b"")


def keys(request):
    return [protocol.key for protocol in request.answer.protocols]


def test_submitting_is_idempotent(bench):
    assert bench.submit("r") == bench.submit("r")
    assert (bench.counts.requests, bench.counts.open_requests) == (1, 1)
    for different in ({"budget": 199}, {"engineer": "bob"}):
        with pytest.raises(Rejected, match="Conflict"):
            bench.submit("r", **different)


def test_the_offer_itself_closes_the_requests_it_answers(bench):
    bench.submit("loose", first=True)
    bench.submit("tight", first=True, budget=89)
    bench.submit("quick", first=True, max_steps=2)
    bench.submit("other", first=True, faults=("crash:1",))
    bench.offer(BRACHA)
    assert keys(bench.request("loose")) == [KEY]
    assert [r.id for r in bench.ask(c.ListRequests(None, True, 10, None))] == ["other", "quick", "tight"]
    assert bench.jobs == [LiveJob(f"live/{KEY}", KEY, BRACHA.verdict.source, LIAR)]


def test_the_ledger_answers_at_once_with_what_nothing_beats(bench):
    bench.offer(BRACHA)
    bench.offer(TWO_STEP)
    assert keys(bench.submit("r", seconds=0)) == [TWO_STEP.verdict.key]
    answer = bench.submit("too-tight", seconds=0, budget=30).answer
    assert (answer.outcome, answer.cheapest_over_budget.key) == ("none-found", TWO_STEP.verdict.key)


def test_without_first_the_answer_waits_for_the_live_run(bench):
    bench.submit("r")
    bench.offer(BRACHA)
    assert bench.request("r").state == "searching"
    bench.time_up("r")
    bench.live(KEY, "inconclusive")
    assert bench.request("r").state == "confirming"
    bench.live(KEY, "confirmed", attempt=2)
    assert bench.request("r").answer.protocols[0].proofs[0].live.outcome == "confirmed"
    assert (bench.jobs, bench.counts.open_requests) == ([], 0)
    assert bench.submit("same-again").closed
    assert not bench.submit("with-more-time", seconds=5).closed


def test_a_live_run_that_never_finishes_is_reported_as_such(bench):
    bench.offer(BRACHA)
    bench.submit("r")
    bench.time_up("r")
    for attempt in (1, 2, 3):
        bench.live(KEY, "inconclusive", attempt)
    assert bench.request("r").answer.protocols[0].proofs[0].live.outcome == "inconclusive"


def test_a_live_violation_takes_the_protocol_out_of_every_answer(bench):
    bench.offer(BRACHA)
    bench.submit("answered", first=True)
    bench.submit("waiting")
    bench.time_up("waiting")
    bench.live(KEY, "violated")
    answer = bench.request("answered").answer
    assert (answer.outcome, answer.protocols, answer.retracted) == ("none-found", (), (KEY,))
    assert bench.request("waiting").state == "searching"
    assert [(alarm.kind, alarm.requests) for alarm in bench.alarms] == [("live-violation", ("answered",))]
    assert not bench.offer(BRACHA).proven
    assert bench.offer(TWO_STEP).proven
    assert KEY not in keys(bench.submit("other", first=True))
    assert not bench.submit("later", budget=30, first=True).closed


@pytest.mark.parametrize("change", [{"outcome": "failed"}, {"messages": 1}, {"steps": 9}])
def test_a_disagreement_saves_both_results_and_answers_nobody(bench, change):
    bench.submit("r", first=True)
    bench.offer(replace(BRACHA, recheck=replace(BRACHA.recheck, **change)))
    (alarm,) = bench.alarms
    assert (alarm.kind, alarm.evidence["checker"]["verdict"]) == ("disagreement", "verified")
    assert change.items() <= alarm.evidence["rechecker"].items()
    assert not bench.request("r").closed


@pytest.mark.parametrize("recheck", [None, replace(BRACHA.recheck, outcome="inconclusive")])
def test_the_checker_alone_answers_nobody(bench, recheck):
    bench.offer(replace(BRACHA, recheck=recheck))
    assert bench.submit("r", seconds=0).answer.outcome == "none-found"
    assert bench.standing(KEY) == "unconfirmed"


def test_a_recheck_counts_only_for_the_exact_text(bench):
    with pytest.raises(Rejected, match="another text"):
        bench.offer(replace(BRACHA, recheck=replace(BRACHA.recheck, source=BRACHA.verdict.source + "\n")))


def test_an_offer_must_stand_by_itself_even_under_a_known_key(bench):
    bench.save(BRACHA.verdict)
    with pytest.raises(Rejected, match="refused"):
        bench.offer(replace(BRACHA, verdict=altered(BRACHA.verdict, states=1)))
    with pytest.raises(Rejected, match="not that of the text"):
        bench.offer(replace(TWO_STEP, verdict=altered(TWO_STEP.verdict, key=KEY)))


def test_a_floodable_protocol_is_never_an_answer(bench):
    floodable = proved(BRACHA.verdict.source + "on NOISE from all: relay NOISE to all\n", LIAR)
    assert floodable.recheck.outcome == "verified"
    with pytest.raises(Rejected, match="floodable"):
        bench.offer(floodable)


def test_several_models_need_one_text_proven_under_each(bench):
    bench.submit("both", first=True, faults=("crash:1", "byzantine:1"))
    bench.offer(BRACHA)
    assert not bench.request("both").closed
    bench.offer(BRACHA, evidence("bracha", CRASH))
    (protocol,) = bench.request("both").answer.protocols
    assert [proof.fault for proof in protocol.proofs] == ["crash:1", "byzantine:1"]
    assert bench.submit("one", first=True, faults=("crash:1",)).closed
    with pytest.raises(Rejected, match="different protocols"):
        bench.offer(BRACHA, evidence("bracha", Model(7, crashes=2)))


@pytest.mark.parametrize("side", ["checker", "rechecker"])
def test_withdrawing_a_build_retracts_lists_and_requeues(bench, side):
    bench.offer(rebuilt(BRACHA, **{side: "buggy"}))
    bench.submit("r", first=True)
    preview = bench.ask(c.PreviewWithdrawal("buggy"))
    assert (preview.dry_run, preview.requests, preview.keys) == (True, ("r",), (KEY,))
    assert (keys(bench.request("r")), bench.alarms) == ([KEY], [])

    assert bench.do(c.Withdraw("buggy", "root")) == replace(preview, dry_run=False)
    assert bench.request("r").answer.retracted == (KEY,)
    assert bench.standing(KEY) != "verified"
    (job,) = [job for job in bench.jobs if isinstance(job, ReproveJob)]
    bench.offer(rebuilt(BRACHA, **{side: "buggy"}), job=job.id)
    assert job in bench.jobs

    bench.offer(BRACHA, job=job.id)
    assert keys(bench.request("r")) == [KEY]
    assert job not in bench.jobs


def test_withdrawing_an_unknown_build_names_the_known_ones(bench):
    bench.save(BRACHA.verdict)
    with pytest.raises(Rejected, match=BRACHA.verdict.build):
        bench.do(c.Withdraw("typo", "root"))


def test_only_its_owner_or_an_operator_cancels_a_request(bench):
    bench.submit("r", first=True)
    with pytest.raises(Rejected, match="Forbidden"):
        bench.do(c.Cancel("r", api.Engineer("bob")))
    assert bench.do(c.Cancel("r", api.Engineer("bob", operator=True))).state == "cancelled"
    bench.offer(BRACHA)
    bench.time_up("r")
    assert (bench.request("r").state, bench.counts.open_requests) == ("cancelled", 0)


def test_the_limit_on_open_requests_is_each_engineers_own(bench, monkeypatch):
    monkeypatch.setattr(api, "MAX_OPEN_REQUESTS_EACH", 2)
    bench.submit("a")
    bench.submit("b")
    with pytest.raises(Rejected, match="Overloaded"):
        bench.submit("c")
    assert bench.submit("c", engineer="bob").state == "searching"
    assert bench.submit("d", seconds=0).closed
    assert [r.id for r in bench.ask(c.ListRequests("ada", False, 2, "d"))] == ["b", "a"]


def test_an_engineers_check_is_saved_but_answers_no_search(bench):
    own = evidence("bracha", note=None)
    job = CheckJob("k", "ada", api.CheckQuestion(own.verdict.source, 7, "byzantine:1"))
    bench.do(c.SubmitCheck(job))
    with pytest.raises(Rejected, match="without a proof"):
        bench.do(c.SaveCheck(bench.stamp, "k", own.verdict.body, replace(own, recheck=None)))
    bench.do(c.SaveCheck(bench.stamp, "k", own.verdict.body, own))
    assert bench.ask(c.GetCheck("k")).verdict["verdict"] == "verified"
    assert bench.submit("r", seconds=0).answer.outcome == "none-found"

    assert bench.do(c.Withdraw(own.recheck.build, "root")).requests == ("k",)
    assert (bench.ask(c.GetCheck("k")).verdict, bench.jobs) == (None, [job])


def test_a_check_needs_a_proof_under_its_own_model(bench):
    own = evidence("bracha", note=None)
    bench.do(c.SubmitCheck(CheckJob("k", "ada", api.CheckQuestion(own.verdict.source, 7, "byzantine:2"))))
    with pytest.raises(Rejected, match="without a proof"):
        bench.do(c.SaveCheck(bench.stamp, "k", own.verdict.body, own))


def test_a_check_of_a_disputed_key_reads_as_inconclusive(bench):
    own = evidence("bracha", note=None)
    bench.do(c.SubmitCheck(CheckJob("k", "ada", api.CheckQuestion(own.verdict.source, 7, "byzantine:1"))))
    bench.do(c.SaveCheck(bench.stamp, "k", own.verdict.body, own))
    bench.live(own.verdict.key, "violated")
    verdict = Verdict.from_json(bench.ask(c.GetCheck("k")).verdict)
    assert (verdict.outcome, verdict.rechecked) == ("inconclusive", False)
    assert "disputed" in verdict.detail


def test_a_coordinator_that_is_far_behind_gets_everything_again(bench):
    bench.submit("r")
    version = bench.ask(c.GetChanges(None)).version
    bench.submit("s")
    assert [request.id for request in bench.ask(c.GetChanges(version)).requests] == ["s"]
    for _ in range(CHANGES_KEPT):
        bench.do(c.Revoke("0" * 12))
    changes = bench.ask(c.GetChanges(version))
    assert (changes.whole, [request.id for request in changes.requests]) == (True, ["r", "s"])
