"""The ledger holds the verdict of a plan on a network to the same rules as that of a protocol."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.preferences import pareto
from rbfoundry.catalog.records import CheckJob, Indexed, Placed, unpack_body
from rbfoundry.coordinator.serving.service import _check_job
from rbfoundry.core import adversary
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.learner.student import Student
from rbfoundry.ledger.application import Rejected
from rbfoundry.worker.jobs import _for_caller, audit_verdict
from testbed.networks.known import ANSWERS, load_plan
from tests.catalog.bench import altered, evidence, rebuilt
from tests.catalog.plans import PLAN, proved

ADA = api.Engineer("ada")


def ask(bench, name="c", source=PLAN.source, problem=PLAN.problem):
    question = api.CheckQuestion(
        source, None, problem.faults, network=problem.network_text, ranks=problem.ranks
    )
    return bench.do(c.SubmitCheck(_check_job(name, ADA, question)))


def answer(bench, piece, name="c", body=None):
    bench.do(c.SaveCheck(bench.stamp, name, body or _for_caller(piece.verdict.source, piece), piece))
    return bench.ask(c.GetCheck(name)).verdict


def retariffed(problem):
    return Problem.on_network(
        problem.network_text.replace("price = 1,", "price = 2,"), problem.faults, problem.ranks
    )


def test_known_answers_are_saved_with_their_costs_and_pass_an_audit(bench):
    for number, case in enumerate(ANSWERS[::12]):
        problem = load_plan(case)
        ask(bench, name := f"c{number}", case["source"], problem)
        got = answer(bench, proved(case["source"], problem), name)
        fields = "verdict", "price", "delay", "most_sends", "messages", "steps", "ranks"
        assert [got[field] for field in fields] == [case[field] for field in fields]
        assert got["warnings"] == problem.warnings
        assert bench.standing(got["key"]) == case["verdict"]
    page = bench.ask(c.ReadVerdicts(0, 1000, "trusted"))
    findings = tuple(filter(None, (audit_verdict(*saved) for saved in page.verdicts)))
    assert findings and all(finding.recheck.outcome == "verified" for finding in findings)
    bench.do(c.SaveAudit(bench.stamp, "background", 0, page.end, findings))
    assert (bench.alarms, bench.feed()) == ([], [])


def test_a_new_tariff_has_the_same_key_and_its_own_price(bench):
    dear = retariffed(PLAN.problem)
    ask(bench, "cheap"), ask(bench, "dear", problem=dear)
    first, second = answer(bench, proved(), "cheap"), answer(bench, proved(problem=dear), "dear")
    assert first["key"] == second["key"] and first["price"] == PLAN.costs[0] < second["price"]
    assert (second["verdict"], bench.counts.verdicts, bench.alarms) == ("verified", 1, [])
    assert [(one.n, one.origin) for one in bench.ask(c.ListChecks(None, 9, None)).checks] == [(9, "a1")] * 2


def milder(problem):
    return Problem.on_network(problem.network_text, ["crash:1"], problem.ranks)


def with_plan(piece, verdict=None, recheck=None):
    return replace(
        piece,
        verdict=replace(piece.verdict, plan=verdict or piece.verdict.plan),
        recheck=replace(piece.recheck, plan=recheck or piece.recheck.plan),
    )


def unbalanced(piece):
    accounts = unpack_body(proved(problem=milder(PLAN.problem)).verdict.body)
    return replace(
        piece, verdict=altered(piece.verdict, accounts=accounts["accounts"], states=accounts["states"])
    )


FORGERIES = {
    "does not say on which network": lambda p: replace(p, verdict=replace(p.verdict, plan=None)),
    "not those of its network": lambda p: with_plan(p, Placed(milder(PLAN.problem), p.verdict.plan.charges)),
    "placements are not those": lambda p: with_plan(p, Placed(Problem.of_size(9, ["crash:1"]), None)),
    "does not say what it costs": lambda p: with_plan(p, Placed(PLAN.problem, None)),
    "for other placements": lambda p: replace(p, recheck=proved(problem=milder(PLAN.problem)).recheck),
    "is for other placements": lambda p: replace(p, recheck=replace(p.recheck, plan=None)),
    "placements that were expanded": unbalanced,
    "not that of the text": lambda p: replace(p, verdict=altered(p.verdict, key="0" * 64)),
    "without a proof": lambda p: replace(p, recheck=None),
    "a proof of its text and model": lambda p: proved(problem=milder(PLAN.problem)),
    "called verified without": lambda p: proved(problem=retariffed(PLAN.problem)),
    "is called verified": lambda p: evidence("bracha", note=None),
}


@pytest.mark.parametrize("why", FORGERIES)
def test_a_pass_is_refused_unless_both_checkers_read_this_very_plan(bench, why):
    ask(bench)
    forged = FORGERIES[why](proved())
    if why == "for other placements":
        forged = replace(forged, recheck=replace(forged.recheck, key=forged.verdict.key))
    with pytest.raises(Rejected, match=why):
        answer(bench, forged, body=_for_caller(PLAN.source, proved()))
    assert (bench.ask(c.GetCheck("c")).state, bench.counts.verdicts) == ("queued", 0)


def test_checkers_that_differ_on_the_price_dispute_the_key(bench):
    ask(bench)
    wrong = Placed(PLAN.problem, proved().recheck.plan.charges._replace(price=1))
    got = answer(bench, with_plan(proved(), recheck=wrong))
    assert (got["verdict"], got["reason"], bench.standing(got["key"])) == (
        "inconclusive",
        "disagreement",
        "disputed",
    )
    (alarm,) = bench.alarms
    assert "says price 1," in alarm.message and alarm.evidence["problem"]["ranks"] == list(PLAN.problem.ranks)


def test_a_withdrawal_takes_a_plans_verdict_back_and_has_it_checked_again(bench):
    ask(bench)
    key = answer(bench, rebuilt(proved(), checker="faulty"))["key"]
    assert bench.do(c.Withdraw("faulty", "olga")).requests == ("c",)
    assert (bench.standing(key), bench.ask(c.GetCheck("c")).verdict) == ("withdrawn", None)
    (job,) = bench.jobs
    assert isinstance(job, CheckJob) and job.redone and not job.question.network
    assert answer(bench, proved())["verdict"] == bench.standing(key) == "verified"


def test_replicas_list_no_placements_to_apply_or_show_a_check(bench, monkeypatch):
    ask(bench)
    body, piece = _for_caller(PLAN.source, proved()), proved()
    monkeypatch.setattr("rbfoundry.catalog.verdicts.admission.require_sound", lambda _: None)
    monkeypatch.setattr(adversary, "_listed", lambda _: pytest.fail("the placements were listed"))
    key = answer(bench, piece, body=body)["key"]
    assert bench.ask(c.ShowKey(key)).problem == PLAN.problem


def test_a_plan_changes_the_learners_digest_but_not_its_library():
    student, before = Student(), Student().snapshot()[1]
    student.read(c.Page([(0, proved(note=b"").verdict)], 0, 1, 1, ""))
    after = student.snapshot()[1]
    assert after.status.digest != before.status.digest and after.policy == before.policy


@pytest.mark.parametrize(
    ("fields", "why"),
    [
        ({"n": 8}, "the network has 9 nodes"),
        ({"fault": ()}, "number of fault models"),
        ({"ranks": ("a1",)}, "the ranks leave out"),
        ({"network": ""}, "is missing"),
        ({"network": api.UNSET}, "unless there is a `network`"),
        (
            {"source": "protocol p\non broadcast: send A to all\non A from f+1 of all: deliver\n"},
            "cannot use f",
        ),
        (
            {"network": "lan = {price=1, delay=1}\n[sites]\na=['a1']\nb=['b1']\n", "fault": "crash:0"},
            "a link",
        ),
    ],
)
def test_a_bad_question_is_refused_before_it_is_saved(fields, why):
    text = "protocol p\non broadcast: send A to all\non A from origin: deliver\n"
    question = api.CheckQuestion(text, None, PLAN.problem.faults, network=PLAN.problem.network_text)
    with pytest.raises(InputError, match=why):
        _check_job("c", ADA, replace(question, **fields))


def test_a_later_plan_with_fewer_sends_takes_its_equals_place_in_a_front():
    entries = [Indexed("digest", (198, 24, sends), 1) for sends in (3, 2)]
    assert pareto(entries) == entries[1:]
