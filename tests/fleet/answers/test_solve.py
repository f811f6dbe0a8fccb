"""Which request answers which group."""

from unittest.mock import Mock

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.fleet.answers.solve import ledger_first, solve
from rbfoundry.fleet.inventory.reader import Group
from testbed.known import source
from tests.fleet.simulated import Batching
from tests.web.staged import found

RING, FLOODING = (found(source(name), 7, "crash:1") for name in ("ring", "eager"))


def group(budget, problem=None, max_steps=None):
    return Group(f"{budget} {problem} {max_steps}", "row", 7, ("crash:1",), budget, problem, max_steps)


def solved(groups, offer, later=lambda request: request):
    """The results, and each request's question. `offer` gives the protocol that a question finds."""
    saved = {}

    def submit(question, request_id):
        protocol = offer(question)
        answer = api.Answer("found", (protocol,)) if protocol else api.Answer("none-found")
        saved[request_id] = api.Request(request_id, "e", question, "done", 0, answer=answer)

    results = solve(Batching(submit=submit, request=lambda name, wait=0: later(saved[name])), groups)
    return results, [request.question for request in saved.values()]


def test_groups_share_the_best_protocol_that_fits_their_own_budget():
    groups = [group(budget) for budget in (11, 12, 20, 40, 50)] + [group(40, "a problem")]
    results, asked = solved(groups, lambda question: RING)
    assert (RING.messages, FLOODING.messages) == (12, 36)
    assert [result.winner for result in results] == [None, RING, RING, RING, RING, None]
    assert [results[0].outcome, results[-1].outcome] == ["impossible", "unreadable"]
    assert {question.budget for question in asked} == {50}


def test_a_budget_that_is_not_met_is_told_the_nearest_miss():
    results, _ = solved([group(budget) for budget in (12, 13, 20, 40)], lambda question: FLOODING)
    assert [result.outcome for result in results] == ["none-found"] * 3 + ["found"]
    assert "budget 13" in results[1].why_not
    assert "takes 36 messages" in results[1].why_not


def test_a_report_is_no_dearer_than_what_the_ledger_has_come_to_hold():
    offers = iter([FLOODING, FLOODING, FLOODING, RING])

    def improve(request):
        return replace(request, cheaper=RING if request.answer.protocols == (FLOODING,) else None)

    results, _ = solved([group(12), group(40)], lambda question: next(offers), improve)
    assert [result.winner for result in results] == [RING, RING]


def test_most_time_goes_to_the_sizes_that_the_others_are_resized_from():
    gaps = {7: 9, 8: 5, 9: 5, 10: 5, 11: 0}
    groups = [Group(str(n), "row", n, ("crash:1",), 99, None) for n in gaps]
    _, asked = solved(groups, lambda q: replace(RING, messages=2 * (q.n - 1) + gaps[q.n]))
    assert [question.n for question in asked if question.seconds > 20] == [7, 8]


def test_small_sizes_are_searched_even_if_resizing_has_made_them_all_alike():
    groups = [Group(str(n), "row", n, ("byzantine:2",), 999, None) for n in range(7, 14)]
    _, asked = solved(groups, lambda q: replace(RING, messages=5 * (q.n - 1) + 10))
    assert [question.n for question in asked if question.seconds > 20] == [7, 8, 9, 10]


def test_a_bound_on_steps_is_asked_for_and_not_shared():
    results, asked = solved(
        [group(40), group(40, max_steps=1)], lambda question: FLOODING if question.max_steps else RING
    )
    assert [result.winner for result in results] == [RING, FLOODING]
    assert {question.max_steps for question in asked} == {None, 1}


def test_a_protocol_that_is_retracted_meanwhile_is_not_reported():
    def retract(request):
        return replace(request, answer=api.Answer("found", (FLOODING,), retracted=(RING.key,)))

    (tight, loose), _ = solved([group(12), group(40)], lambda question: RING, retract)
    assert (tight.outcome, tight.winner, loose.winner) == ("none-found", None, FLOODING)
    assert "disputed or withdrawn" in tight.why_not


def test_a_dry_run_waits_only_for_what_the_ledger_lacks():
    held = {1: ("found", True), 2: ("found", False), 3: ("none-found", False), 4: ("impossible", False)}
    asked = []

    def answer(groups, seconds):
        asked.append(([one.budget for one in groups], seconds))
        return [
            Mock(group=one, outcome=held[one.budget][0], is_confirmed=held[one.budget][1], seconds=seconds)
            for one in groups
        ]

    assert [one.seconds for one in ledger_first(list(map(group, held)), answer)] == [0, 0.001, None, 0]
    assert [budgets for budgets, _ in asked] == [[1, 2, 3, 4], [3], [2]]
