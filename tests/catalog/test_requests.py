"""From a request to its answer, and what takes an answer back."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas import pages
from rbfoundry.catalog.records import MOST_STEPS, Aim, CheckJob, ReproveJob
from rbfoundry.catalog.requests.views import completed
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Verdict
from rbfoundry.ledger.application import Rejected
from tests.catalog.bench import CRASH, LIAR, altered, committee, evidence, live_job, proved, rebuilt

BRACHA, TWO_STEP = evidence("bracha"), evidence("imbs-raynal")
KEY = BRACHA.verdict.key


def keys(request):
    return [protocol.key for protocol in request.answer.protocols]


def test_submitting_is_idempotent(bench):
    assert bench.submit("r") == bench.submit("r")
    assert (bench.counts.requests, bench.counts.open_requests) == (1, 1)
    for different in ({"budget": 199}, {"engineer": "bob"}):
        with pytest.raises(Rejected, match="Conflict"):
            bench.submit("r", **different)


def test_a_first_answer_does_not_wait_for_its_live_run_but_queues_it(bench):
    bench.submit("loose", first=True)
    bench.submit("tight", first=True, budget=89)
    bench.offer(BRACHA)
    bench.time_up("loose")
    assert keys(bench.request("loose")) == keys(bench.submit("later", first=True)) == [KEY]
    assert [r.id for r in bench.ask(c.ListRequests(None, True, 10, None)).requests] == ["tight"]
    assert bench.jobs == [live_job(BRACHA)]


def test_the_ledger_answers_at_once_with_what_nothing_beats(bench):
    bench.offer(BRACHA)
    bench.offer(TWO_STEP)
    assert keys(bench.submit("r", seconds=0)) == [TWO_STEP.verdict.key]
    answer = bench.submit("too-tight", seconds=0, budget=30).answer
    assert (answer.outcome, answer.cheapest_over_budget.key) == ("none-found", TWO_STEP.verdict.key)


def test_without_first_the_answer_waits_for_the_live_run_of_the_cheapest_that_the_ledger_holds(bench):
    bench.submit("r")
    bench.offer(BRACHA)
    bench.live(KEY, "inconclusive")
    bench.time_up("r")
    assert not bench.request("r").closed
    bench.live(KEY, "confirmed", attempt=2)
    bench.offer(TWO_STEP)
    bench.time_up("r")
    assert not bench.request("r").closed
    bench.live(TWO_STEP.verdict.key, "confirmed")
    bench.time_up("r")
    (winner,) = bench.request("r").answer.protocols
    assert (winner.key, winner.proofs[0].live.outcome) == (TWO_STEP.verdict.key, "confirmed")
    assert (bench.jobs, bench.counts.open_requests) == ([], 0)


def test_a_cell_that_has_had_its_search_answers_any_budget_at_once(bench):
    bench.offer(BRACHA)
    bench.live(KEY, "confirmed")
    assert not bench.submit("young").closed
    effort = api.Effort(3, 90, 1000)
    bench.record(aims={MOST_STEPS: Aim(ripe=True)}, effort=effort)
    assert keys(bench.submit("loose", budget=91)) == [KEY]
    assert not any(
        bench.submit(f"r{i}", **o).closed
        for i, o in enumerate([{"budget": 20}, {"seconds": 5}, {"max_steps": 4}])
    )
    bench.record(aims={MOST_STEPS: Aim(ripe=True, spent=True)}, effort=effort)
    answer = bench.submit("open-band", budget=21).answer
    assert (answer.outcome, answer.lower_bound, answer.cheapest_over_budget.key) == ("none-found", 18, KEY)
    assert answer.searched == effort
    assert all(words in answer.reason for words in ("90 CPU-seconds", "18 messages", "takes 90"))


@pytest.mark.parametrize("size", [5, 9])
def test_no_answer_is_given_while_another_size_might_do_better(bench, size):
    bench.offer(BRACHA)
    bench.offer(proved(committee(size), Model(size, liars=1)))
    assert not bench.submit("r", first=True).closed
    bench.time_up("r")
    assert not bench.request("r").closed
    bench.offer(best := proved(committee(7), LIAR), grown=size < 7)
    bench.time_up("r")
    assert keys(bench.request("r")) == [best.verdict.key]


def test_an_answer_names_its_bound_its_optimal_entries_and_the_shortest_text(bench):
    bench.offer(best := proved(committee(7), LIAR))
    bench.offer(BRACHA)
    bench.offer(TWO_STEP)
    answer = bench.submit("r", seconds=0).answer
    assert [(p.key, p.optimal) for p in answer.protocols] == [(best.verdict.key, True)]
    assert (answer.lower_bound, answer.simplest.key, answer.simplest.optimal) == (
        18,
        TWO_STEP.verdict.key,
        False,
    )
    assert bench.submit("tight", seconds=0, budget=18).answer.simplest == answer.protocols[0]


@pytest.mark.parametrize("budget", [200, 50])
@pytest.mark.parametrize("ending", ["done", "cancelled"])
def test_a_closed_request_keeps_its_answer_and_effort_and_hears_of_a_cheaper_protocol(bench, ending, budget):
    bench.record(effort=api.Effort(1, 10))
    bench.submit("r", first=True, budget=budget)
    bench.offer(BRACHA)
    bench.save(failure := evidence("wrong-init-from-anyone").verdict)
    bench.record(effort=api.Effort(3, 15), failures=(failure.key, "0" * 64))
    bench.time_up("r") if ending == "done" else bench.do(c.Cancel("r", api.Engineer("ada")))
    before = bench.request("r")
    named = before.answer.protocols[0] if budget == 200 else before.answer.cheapest_over_budget
    assert (before.state, named.key, before.cheaper) == (ending, KEY, None)
    assert (before.effort, before.failures) == (api.Effort(2, 5), (failure.key,))
    bench.offer(TWO_STEP)
    bench.record(effort=api.Effort(9, 99))
    after = bench.request("r")
    assert after.cheaper.key == TWO_STEP.verdict.key
    assert replace(after, cheaper=None) == before


def test_an_answer_says_that_its_protocol_over_the_budget_was_withdrawn(bench):
    bench.offer(rebuilt(BRACHA, checker="buggy"))
    bench.submit("r", seconds=0, budget=50)
    bench.do(c.Withdraw("buggy", "root"))
    answer = bench.request("r").answer
    assert (answer.cheapest_over_budget, answer.retracted) == (None, (KEY,))


def test_no_number_of_unfinished_live_runs_lets_a_winner_out(bench):
    bench.offer(BRACHA)
    bench.submit("r")
    for attempt in (1, 1, 2, 3, 4):
        bench.live(KEY, "inconclusive", attempt)
        bench.time_up("r")
        assert not bench.request("r").closed
    bench.live(KEY, "confirmed", 5)
    bench.time_up("r")
    assert bench.request("r").answer.protocols[0].proofs[0].live.outcome == "confirmed"


def test_a_restored_ledger_serves_nothing_until_it_is_proved_and_run_again(bench):
    own = evidence("imbs-raynal", note=None)
    job = CheckJob("k", "ada", api.CheckQuestion(own.verdict.source, 7, "byzantine:1"))
    bench.do(c.SubmitCheck(job))
    bench.do(c.SaveCheck(bench.stamp, "k", own.verdict.body, own))
    bench.offer(BRACHA)
    bench.live(KEY, "confirmed")
    bench.record(aims={MOST_STEPS: Aim(ripe=True, spent=True)})
    assert keys(bench.submit("before")) == [KEY]

    bench.do(c.Restored("origin"), "operator")
    bench.do(c.SaveAudit(bench.stamp, "background", 1, 2, (c.Finding(1, BRACHA.recheck),)))
    assert (keys(bench.request("before")), bench.request("before").answer.retracted) == ([], (KEY,))
    assert (bench.submit("hit", seconds=0).front, bench.standing(KEY)) == ((), "unconfirmed")
    assert not bench.request("hit").closed
    assert bench.ask(c.GetAtlas(None)).cells[0].front == ()
    assert (bench.ask(c.GetCheck("k")).state, bench.ask(c.GetCheck("k")).verdict) == ("queued", None)

    check_again, prove_again = bench.jobs
    assert (check_again.id, prove_again.source) == ("k", BRACHA.verdict.source)
    bench.offer(BRACHA, job=prove_again.id)
    assert (keys(bench.request("before")), bench.standing(KEY)) == ([KEY], "verified")
    bench.submit("after")
    bench.time_up("after")
    assert not bench.request("after").closed
    bench.live(KEY, "confirmed")
    bench.time_up("after")
    assert keys(bench.request("after")) == [KEY]


def test_a_batch_is_served_as_its_requests_would_be_one_by_one(bench):
    bench.offer(BRACHA)
    bench.submit("taken", budget=199)
    asked = [
        (f"r{budget}", api.Question(7, ("byzantine:1",), budget, seconds=0)) for budget in (20, 21, 90, 91)
    ]
    asked += [("taken", asked[0][1]), ("open", api.Question(8, ("crash:1",), 99))]
    saved = bench.do(c.SubmitAll(tuple(c.Submit(name, "ada", question, None) for name, question in asked)))
    assert saved.results.pop(4).startswith("Conflict")
    assert (len(saved.views), bench.counts.requests) == (3, 6)
    for record, number in saved.results:
        assert completed(record, saved.views[number]) == bench.request(record.id)


def test_requests_that_are_repeated_in_one_batch_each_keep_their_own_offers(bench):
    bench.offer(BRACHA)
    question = api.Question(7, ("byzantine:1",), 99, seconds=0, offered=(api.OfferedProtocol("text"),))
    batch = tuple(c.Submit(outcome, "ada", question, None) for outcome in ("proven", "failed"))
    for one in batch:
        bench.do(one)
        bench.do(c.SaveOffers(bench.stamp, one.id, (api.OfferResult("mine", one.id, ""),)))
        bench.time_up(one.id)
    saved = bench.do(c.SubmitAll(batch))
    for record, number in saved.results:
        assert record.closed and completed(record, saved.views[number]) == bench.request(record.id)


def test_requests_are_found_by_label_id_size_and_outcome(bench):
    bench.offer(BRACHA)
    bench.submit("abc", seconds=0, label="North Substation")
    bench.submit("abd", seconds=0, budget=20)
    bench.submit("xyz", n=8, label="north")
    bench.do(c.Cancel("xyz", api.Engineer("ada")))
    for wanted, ids in [
        ({"text": "NORTH"}, ["xyz", "abc"]),
        ({"text": "ab"}, ["abd", "abc"]),
        ({"n": 8}, ["xyz"]),
        ({"outcome": "none-found"}, ["abd"]),
        ({"outcome": "cancelled", "text": "north"}, ["xyz"]),
    ]:
        assert [r.id for r in bench.ask(c.ListRequests(None, False, 9, None, **wanted)).requests] == ids


def test_the_atlas_has_each_cell_that_is_proven_or_asked_for(bench, monkeypatch):
    monkeypatch.setattr(pages, "CELLS_A_PAGE", 2)
    bench.offer(BRACHA)
    bench.offer(proved(committee(9), Model(9, liars=1)))
    bench.submit("r", n=8)
    bench.submit("other", faults=("crash:1",))
    bench.record(effort=api.Effort(2, 64))
    first = bench.ask(c.GetAtlas(None))
    last = bench.ask(c.GetAtlas(first.next))
    assert (len(first.cells), last.next) == (3, None)
    assert [(x.n, x.lower_bound, x.gap, x.requests, x.state) for x in (*first.cells, *last.cells)] == [
        (7, 18, 72, 0, "open"),
        (8, 21, None, 1, "open"),
        (9, 24, 0, 0, "optimal"),
        (7, 12, None, 1, "open"),
    ]
    assert (first.cells[0].front, first.cells[0].effort.cpu_seconds) == (
        (api.Point(KEY, 90, 3, 18, (KEY,)),),
        64,
    )


@pytest.mark.parametrize(
    ("faults", "refused"),
    [
        (("byzantine:2,uniform",), True),
        (("byzantine:2,uniform", "crash:3"), True),
        (("byzantine:2,uniform", "crash:3,uniform"), False),
        (("byzantine:1,crash:1,uniform",), False),
    ],
)
def test_uniform_without_a_crash_is_refused_with_the_model_to_ask_for(faults, refused):
    question = api.Question(12, faults, 500)
    assert question.models()
    with pytest.raises(InputError, match="crash:2,uniform") if refused else nullcontext():
        question.require_askable()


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
    assert not bench.request("r").front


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
    bench.offer(evidence("bracha", CRASH))
    assert not bench.request("both").front
    bench.offer(BRACHA, evidence("bracha", CRASH))
    bench.time_up("both")
    (protocol,) = bench.request("both").answer.protocols
    assert [proof.fault for proof in protocol.proofs] == ["crash:1", "byzantine:1"]
    assert bench.submit("one", first=True, faults=("crash:1",)).closed
    with pytest.raises(Rejected, match="different protocols"):
        bench.offer(BRACHA, evidence("bracha", Model(7, crashes=2)))


@pytest.mark.parametrize("side", ["checker", "rechecker"])
def test_withdrawing_a_build_retracts_lists_and_requeues(bench, side):
    bench.offer(rebuilt(BRACHA, **{side: "buggy"}))
    bench.submit("r", first=True)
    preview = bench.ask(c.PreviewWithdrawal("buggy")).withdrawal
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
    assert [r.id for r in bench.ask(c.ListRequests("ada", False, 2, "d")).requests] == ["b", "a"]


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
    assert (bench.ask(c.GetCheck("k")).verdict, [queued.id for queued in bench.jobs]) == (None, ["k"])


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


def test_a_protocol_that_is_too_slow_is_not_called_optimal(bench, monkeypatch):
    monkeypatch.setattr("rbfoundry.api.Question.lower_bound", lambda question, max_steps: 90)
    bench.offer(BRACHA)
    assert not bench.submit("r", seconds=0, max_steps=2).answer.cheapest_over_budget.optimal
