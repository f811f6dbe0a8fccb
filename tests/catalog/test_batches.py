"""A batch loses no question, answers each once, and can be sent, read and cancelled again at any point."""

import pytest
from msgspec import Raw, json
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import PrepareJob, Staff
from rbfoundry.catalog.requests import batches
from rbfoundry.catalog.requests.origins import prepared_or_refused, submission
from rbfoundry.check import build_id
from rbfoundry.ledger.application import Rejected
from tests.catalog.bench import evidence
from tests.coordinator.for_networks import FAULTS, PAIR

ADA = api.Engineer("ada")
OPEN, KNOWN = (api.Question(7, ("byzantine:1",), 200, seconds=seconds) for seconds in (None, 0))
NETWORK = api.Question(faults=FAULTS, network=PAIR)
IMPOSSIBLE = api.Question(faults=FAULTS, network=PAIR, budget=1)
UNREADABLE = api.Question(faults=FAULTS, network="[sites")


def submit(bench, *questions, first=0, more=0, engineer="ada"):
    return bench.do(batches.submission("b", engineer, api.BatchPart(questions, first, more)))


def preparing(bench):
    return [job for job in bench.jobs if isinstance(job, PrepareJob)]


def prepare(bench, job, build=""):
    results = tuple(prepared_or_refused(question) for _, question in job.questions)
    results = tuple(
        replace(one, origins=replace(one.origins, build=build)) if build else one for one in results
    )
    bench.do(c.SavePrepared(bench.stamp, job.id, results, build=build or build_id()))


def endings(bench, after=""):
    page = bench.ask(c.GetBatch("b", after))
    return [(one.index, one.request.answer.outcome if one.request else "refused") for one in page.answers]


def test_answers_come_in_the_order_of_their_ends_and_bad_questions_are_refused_alone(bench):
    submit(bench, OPEN, UNREADABLE, api.Question(7, ("nonsense",), 9), IMPOSSIBLE, KNOWN, NETWORK)
    assert endings(bench) == [(2, "refused"), (4, "none-found")]
    assert bench.counts.open_requests == 4
    cursor = bench.ask(c.GetBatch("b")).next
    assert not bench.ask(c.AwaitBatch("b", cursor))
    (job,) = preparing(bench)
    prepare(bench, job), prepare(bench, job)
    assert bench.ask(c.AwaitBatch("b", cursor))
    assert endings(bench, cursor) == [(1, "refused"), (3, "impossible")]
    assert bench.counts.open_requests == 2
    assert bench.request("b.5").question.n == 8
    assert all(record.bulk for page in bench.pages() for record in page.requests.values())
    bench.time_up("b.0")
    assert not bench.ask(c.GetBatch("b")).closed
    bench.do(c.Cancel("b.5", ADA))
    assert [index for index, _ in endings(bench)] == [2, 4, 1, 3, 0, 5]
    assert bench.ask(c.GetBatch("b")).closed and bench.counts.open_requests == 0


def test_parts_may_be_sent_again_and_cut_otherwise(bench):
    submit(bench, OPEN, NETWORK)
    assert submit(bench, NETWORK, KNOWN, first=1).size == submit(bench, OPEN).size == 3
    assert bench.counts.open_requests == 2
    for questions, options in ((KNOWN,), {}), ((OPEN,), {"first": 4}), ((OPEN,), {"engineer": "bob"}):
        with pytest.raises(Rejected, match="Conflict"):
            submit(bench, *questions, **options)


def test_a_batch_without_room_is_refused_at_its_first_part(bench, monkeypatch):
    monkeypatch.setattr(api, "MAX_OPEN_REQUESTS_EACH", 3)
    with pytest.raises(Rejected, match=r"Overloaded.*limit of 3"):
        submit(bench, OPEN, NETWORK, more=2)
    with pytest.raises(Rejected, match="NotFound"):
        bench.ask(c.GetBatch("b"))
    submit(bench, NETWORK, NETWORK, NETWORK)
    prepare(bench, *preparing(bench))
    assert (endings(bench), bench.counts.open_requests) == ([], 3)


def test_a_cancel_ends_everything_in_bounded_steps_and_bars_late_parts(bench, monkeypatch):
    monkeypatch.setattr(batches, "CANCELLED_AT_ONCE", 1)
    submit(bench, OPEN, OPEN, OPEN, *[NETWORK] * 5)
    late = preparing(bench)[0]
    with pytest.raises(Rejected, match="Forbidden"):
        bench.do(c.CancelBatch("b", api.Engineer("bob")))
    assert [bench.do(c.CancelBatch("b", ADA)).answered for _ in range(4)] == [5, 7, 8, 8]
    prepare(bench, late)
    assert sorted(index for index, _ in endings(bench)) == list(range(8))
    assert (bench.jobs, bench.counts.open_requests) == ([], 0)
    with pytest.raises(Rejected, match="was cancelled"):
        submit(bench, OPEN, first=8)


def test_a_cancel_that_overtakes_its_batch_holds(bench):
    assert bench.do(c.CancelBatch("b", ADA)).closed
    with pytest.raises(Rejected, match="was cancelled"):
        submit(bench, OPEN)


def test_only_the_question_that_cannot_be_prepared_is_refused(bench):
    submit(bench, NETWORK, IMPOSSIBLE)
    for _ in range(2):
        bench.do(c.SavePrepared(bench.stamp, preparing(bench)[0].id, (), "it crashed"))
    prepare(bench, *preparing(bench))
    assert endings(bench) == [(0, "refused"), (1, "impossible")]


def test_a_request_that_has_the_id_already_is_not_taken_for_the_answer(bench):
    bench.do(c.Submit("b.0", "ada", OPEN, None))
    submit(bench, OPEN)
    assert endings(bench) == [(0, "refused")]


def test_after_a_dispute_the_answers_are_told_again(bench):
    bench.offer(evidence("bracha"))
    submit(bench, KNOWN, OPEN)
    cursor = bench.ask(c.GetBatch("b")).next
    assert (endings(bench), endings(bench, cursor)) == ([(0, "found")], [])
    bench.live(evidence("bracha").verdict.key, "violated")
    assert bench.ask(c.AwaitBatch("b", cursor))
    assert endings(bench, cursor) == [(0, "none-found")]


def test_a_network_is_prepared_once_for_all_batches_but_each_question_is_tested(bench):
    submit(bench, NETWORK)
    prepare(bench, *preparing(bench))
    again, bad = replace(NETWORK, seconds=5, label="again"), replace(NETWORK, seconds=-1)
    submit(bench, again, bad, IMPOSSIBLE, first=1)
    assert [job.questions for job in preparing(bench)] == [((3, IMPOSSIBLE),)]
    assert bench.request("b.1").lower_bounds == bench.request("b.0").lower_bounds
    assert (bench.request("b.1").question.seconds, endings(bench)) == (5, [(2, "refused")])


@pytest.mark.parametrize("huge", [{"budget": 10**30}, {"n": -(10**30)}, {"seed": 2**64}], ids=str)
@pytest.mark.parametrize("question", [KNOWN, NETWORK], ids=["size", "network"])
def test_a_number_that_no_record_can_hold_is_refused_alone(bench, question, huge):
    for _ in range(2):
        submit(bench, replace(question, **huge), KNOWN)
    refused, known = bench.ask(c.GetBatch("b")).answers
    assert refused.refusal.startswith(f"{next(iter(huge))} is ") and known.request.closed
    with pytest.raises(Rejected, match="Conflict"):
        submit(bench, replace(question, **huge, label="another"))


def test_a_cancel_that_overtakes_a_later_part_holds_although_nothing_was_open(bench):
    submit(bench, KNOWN, more=1)
    assert bench.do(c.CancelBatch("b", ADA)).cancelled
    with pytest.raises(Rejected, match="was cancelled"):
        submit(bench, OPEN, first=1)


def test_nothing_that_a_withdrawn_build_has_prepared_serves_a_later_question(bench):
    submit(bench, NETWORK, IMPOSSIBLE)
    prepare(bench, *preparing(bench), faulty := "faulty")
    bench.do(c.Withdraw(faulty, "olga"))
    submit(bench, NETWORK, first=2)
    (job,) = preparing(bench)
    prepare(bench, job, faulty)
    assert preparing(bench) == [job]
    prepare(bench, job)
    submit(bench, NETWORK, first=3)
    assert not preparing(bench)


def test_what_another_build_has_prepared_is_prepared_again(bench):
    submit(bench, NETWORK)
    prepare(bench, *preparing(bench), "earlier")
    submit(bench, NETWORK, first=1)
    assert preparing(bench)


def test_a_withdrawal_retracts_the_bounds_and_refusals_that_its_build_worked_out(bench):
    submit(bench, IMPOSSIBLE, NETWORK)
    prepare(bench, *preparing(bench), "faulty")
    bench.do(submission("single", "ada", IMPOSSIBLE))
    assert endings(bench) == [(0, "impossible")] and all(bench.request("b.1").lower_bounds.values())
    assert bench.do(c.Withdraw("faulty", "olga")).requests == ("b.0",)
    assert endings(bench) == [(0, "none-found")] and "withdrawn" in bench.request("b.0").answer.reason
    assert {*bench.request("b.0").lower_bounds.values(), *bench.request("b.1").lower_bounds.values()} == {0}
    assert bench.request("single").answer.outcome == "impossible"
    assert bench.do(c.Withdraw(build_id(), "olga")).requests == ("single",)
    assert bench.request("single").answer.outcome == "none-found"


def test_a_size_is_impossible_only_while_the_theorems_say_so(bench):
    assert bench.do(c.Submit("r", "ada", OPEN, "a theorem with a slip")).answer.outcome == "none-found"


def test_what_a_coordinator_on_a_withdrawn_build_rules_out_is_searched_for(bench):
    bench.do(c.Withdraw(build_id(), "olga", installed=True))
    request = bench.do(submission("r", "ada", IMPOSSIBLE))
    assert not request.closed and len(request.warnings) == len(set(request.warnings))
    (record,) = (record for page in bench.pages() for record in page.requests.values())
    assert {origin.lower_bound for origin in record.origins.each} == {0}


@pytest.mark.parametrize(("workers", "sizes"), [(2, [4, 4]), (5, [2] * 4), (9, [1] * 8)])
def test_questions_are_prepared_by_as_many_workers_as_there_are(bench, workers, sizes):
    bench.do(c.Report(bench.epoch, staff=Staff(workers, workers)))
    submit(bench, *[NETWORK] * 8)
    assert [len(job.questions) for job in preparing(bench)] == sizes


def test_questions_share_jobs_once_other_batches_fill_the_workers(bench):
    bench.do(c.Report(bench.epoch, staff=Staff(9, 9)))
    for name in "abcd":
        bench.do(batches.submission(name, name, api.BatchPart((NETWORK,) * 8)))
    assert [len(job.questions) for job in preparing(bench) if job.batch == "d"] == [4, 4]


def test_a_page_for_a_coordinator_has_the_same_answers_as_json(bench):
    bench.offer(evidence("bracha"))
    questions = tuple(api.Question(7, ("byzantine:1",), budget, first=True) for budget in (-1, 1, 200))
    bench.do(batches.submission("b", "ada", api.BatchPart(questions)))
    page = bench.ask(c.GetBatchPage("b"))
    sent = json.encode(replace(page.batch, answers=tuple(map(Raw, page.answers))))
    assert len(page.answers) == 3 and json.decode(sent, type=api.Batch) == bench.ask(c.GetBatch("b"))

    bench.record(unproven=((20, 2),))
    assert bench.ask(c.GetBatchPage("b")).answers[2].request.unproven == api.Unproven(20, 2)
