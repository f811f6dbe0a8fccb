"""Answers an inventory's groups on a cluster. Groups that differ only in budget share their requests.

A request improves its whole cell whatever its budget, so each shape is asked for once, at its loosest budget.
Most of the time then goes to the few sizes from which the others are resized. At the end each shape is asked
again, to get what has been found for the other sizes since.

Offered protocols are sent first, once for each size and set of models. They are in the atlas from then on.
Unless the cheapest is preferred, the winner depends on the budget, so each budget gets its own request.

Groups on networks are asked for once, with a request's usual effort. The cluster recognizes one design under
any names, and searches it once.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.fleet.answers.asking import AGAIN_SECONDS, Answered, Asking, has_lost_plans
from rbfoundry.fleet.answers.results import Result, budget_of
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.language.resize import large_enough

DEFAULT_SECONDS = 48.0
"""Longer than one request's default, since a fleet's protocols stay in service. Optimal ones take no time."""
_SURVEY = 0.15  # the share of the time in which every shape is searched
_MOST_REPEATS = 5
_STARVED = (
    "The time was up before its search had had most of a core, for each kind of origin on a network: "
    "use more workers, or ask for this group alone with `rbfoundry search`."
)
_WORK = {"none-found": None, "found": AGAIN_SECONDS}  # the seconds that each outcome gets, in this order


def solve(
    client: Client,
    groups: Sequence[Group],
    seconds: float | None = None,
    seed: int | None = None,
    on_progress: Callable[[int, str | None], None] = lambda waiting_groups, delay: None,
    installed: Mapping[Group, tuple[api.InstalledPlan, ...]] | None = None,
    prefer: api.Preference = "cheapest",
    offered: tuple[api.OfferedProtocol, ...] = (),
    on_plans: Callable[[Result], None] = lambda result: None,
) -> list[Result]:
    """A result for each group, in order. If interrupted, it cancels the requests that it left open.

    `on_plans` hears of each group on a network as its answer comes. A later answer may take its place.
    """
    results = {group: Result(group, None) for group in groups}
    plan_seconds, seconds = seconds, DEFAULT_SECONDS if seconds is None else seconds
    designs: dict[api.Question, list[Group]] = {}
    shapes: dict[api.Question, list[Group]] = {}
    preferred = UNSET if prefer == "cheapest" else prefer
    for group in groups:
        if (group.problem and not group.provisional) or group.n is None:
            continue
        if group.network:
            question = api.Question(
                group.n,
                group.faults,
                seed=seed,
                network=group.network.network_text,
                max_delay=group.max_delay and min(group.max_delay, api.MAX_PRICE),
                installed=(installed or {}).get(group, ()),
                prefer=preferred,
                signed=group.signed or UNSET,
            )
            designs.setdefault(question, []).append(group)
            continue
        steps = group.max_steps and min(group.max_steps, api.MAX_BUDGET)
        question = api.Question(group.n, group.faults, budget_of(group), steps, seconds=seconds, seed=seed)
        question = replace(question, signed=group.signed or UNSET)
        if reason := question.why_impossible():
            answer = api.Answer("impossible", reason=reason)
            results[group] = Result(group, api.Request("", "", question, "done", 0, answer=answer))
        else:
            shape = replace(question, prefer=preferred) if preferred else replace(question, budget=0)
            shapes.setdefault(shape, []).append(group)
    sized = {
        replace(shape, budget=max(map(budget_of, some)), label=_label(some)): some
        for shape, some in shapes.items()
    }
    networked = {replace(design, label=_label(some)): some for design, some in designs.items()}
    offering = {one.problem(): replace(one, offered=offered) for one in sized if offered}
    members = sized | networked
    unfinished: dict[api.Question, str] = {}

    def progress(left: list[api.Question], delay: str | None) -> None:
        on_progress(sum(len(members[replace(question, offered=UNSET)]) for question in left), delay)

    def ask(questions: Iterable[api.Question], seconds: float | None) -> dict[api.Question, Answered]:
        return Asking(client, questions, seconds, progress).answers()

    def note(question: api.Question, answered: Answered) -> None:
        offers = offers_of.get(question.problem(), ()) if question in sized else ()
        why = unfinished.get(question) or _lack_of(answered)
        for group in members[question]:
            results[group] = Result(group, answered.request, answered.refusal, offers=offers, unfinished=why)
            if group.network:
                on_plans(results[group])

    offers_of = {one.problem(): got.request.offers for one, got in ask(offering.values(), 0).items()}
    answers, stale = ask(sized, seconds * _SURVEY), list(sized) if seconds else []
    if seconds:
        surveyed = {question: _afresh(client, got).request for question, got in answers.items()}
        hopeful = (_worth_more_time if prefer != "fastest" else _one_for_each_speed)(surveyed)
        answers |= (searched := ask(hopeful, seconds * (1 - _SURVEY)))
        unfinished |= {one: why for one, got in searched.items() if (why := _lack_of(got))}
        # The other sizes are searched by way of these.
        kin = {_family(one): why for one, why in unfinished.items()}
        unfinished |= {
            one: why for one in sized if one not in searched and (why := kin.get(_family(one), ""))
        }
    latest = Asking(client, networked, plan_seconds, progress, note).answers()
    plans = dict(latest)
    # With fewer cores than kinds of origin, a group that nothing fits takes longer to have its search.
    while short := [
        question
        for question, got in latest.items()
        if _had_a_core(got) and any(results[group].outcome == "unfinished" for group in members[question])
    ]:
        latest = ask(short, plan_seconds)
        for question, got in latest.items():
            plans[question] = _after(plans[question], got)
            note(question, plans[question])
    for _ in range(_MOST_REPEATS):
        answers |= ask(stale, min(seconds, AGAIN_SECONDS))
        # Read last, so that nothing is reported that has been disputed or beaten in the meantime.
        answers = {question: _afresh(client, got) for question, got in answers.items()}
        if not (stale := [question for question, got in answers.items() if got.request.cheaper]):
            break
    for question, answered in answers.items():
        note(question, answered)
    requests = {question: got.request for question, got in plans.items()}
    # A search on a network limits no messages. The cheapest plans may fit a budget that these do not.
    if over := [
        g
        for question in networked
        if preferred and not requests[question].unserved
        for g in networked[question]
        if not results[g].plans
    ]:
        results |= zip(over, solve(client, over, plan_seconds, seed, on_progress, installed), strict=True)
    return [results[group] for group in groups]


def _afresh(client: Client, answered: Answered) -> Answered:
    return answered._replace(request=client.request(answered.request.id)) if answered.request.id else answered


def needs_work(result: Result) -> bool:
    """Whether it lacks a search or a live run."""
    return result.outcome in _WORK and not result.is_confirmed


def ledger_first(
    groups: Sequence[Group],
    answer: Callable[[Sequence[Group], float | None], list[Result]],
    known: Sequence[Result] | None = None,
    repriced: Sequence[Group] = (),
) -> list[Result]:
    """What the ledger holds, which may be `known` already. A group waits only for work that it needs.

    The plans of a `repriced` group were chosen for other links, so it needs a search.
    """
    results = {result.group: result for result in known or answer(groups, 0)}
    if repriced := [group for group in repriced if results[group].outcome == "found"]:
        results |= zip(repriced, answer(repriced, None), strict=True)
    for outcome, seconds in _WORK.items():
        if some := [one.group for one in results.values() if one.outcome == outcome and needs_work(one)]:
            results |= zip(some, answer(some, seconds), strict=True)
    return [results[group] for group in groups]


def _one_for_each_speed(requests: dict[api.Question, api.Request]) -> Iterator[api.Question]:
    """Of a shape's budgets that have reached the same steps, the loosest is the first to allow fewer."""
    loosest = {}
    for question in sorted(requests, key=lambda question: question.most_messages):
        winner = answer.winner if (answer := requests[question].answer) else None
        loosest[question.problem(), question.max_steps, winner and winner.steps] = question
    yield from loosest.values()


def _worth_more_time(requests: dict[api.Question, api.Request]) -> Iterator[api.Question]:
    """Those above the lower bound, except for large sizes that are as far above it as the next smaller.

    A listener costs what it adds to the bound, so such a one gains whenever the smaller one does.
    """
    smaller: dict[object, float] = {}
    for question in sorted(requests, key=lambda question: question.n):
        answer, family = requests[question].answer, _family(question)
        best = answer and next(iter(answer.protocols), answer.cheapest_over_budget)
        least = question.lower_bound(question.max_steps) or 0
        gap = best.messages - least if best and question.in_time(best.steps) else math.inf
        small = question.n <= large_enough(question.models(), question.max_steps, bool(question.signed)) + 1
        if gap == math.inf or (gap > 0 and (small or gap != smaller.get(family))):
            yield question
        smaller[family] = gap


def _family(question: api.Question) -> tuple[frozenset[str], int | None]:
    return frozenset(question.faults), question.max_steps


def _lack_of(answered: Answered) -> str:
    if has_lost_plans(answered.request):
        return "Its plans were disputed or withdrawn each time: see `rbfoundry status`, and run again."
    return _STARVED if answered.was_cut_short else _lack(answered.request)


def _lack(request: api.Request) -> str:
    """Why its search is no ground for `none-found`, if it is not.

    One that has an answer ends by the clock, though a group's own budget may rule that answer out.
    """
    if request.state == "cancelled":
        return "Its search was cancelled on the cluster: run again."
    effort, seconds = request.effort, request.question.seconds or 0
    if seconds <= AGAIN_SECONDS or request.unserved:
        return ""
    optimal = {plan.origin for plan in request.plans if plan.optimal}
    searches = sum(optimal.isdisjoint(front.origins) for front in request.fronts) if request.plans else 1
    return _STARVED if effort.cpu_seconds < searches * api.WHOLE_CORE * min(effort.seconds, seconds) else ""


def _had_a_core(answered: Answered) -> bool:
    effort, seconds = answered.request.effort, answered.request.question.seconds or 0
    is_whole = answered.request.state == "done" and not answered.was_cut_short
    if has_lost_plans(answered.request):
        return False
    return is_whole and 0 < api.WHOLE_CORE * min(effort.seconds, seconds) <= effort.cpu_seconds


def _after(earlier: Answered, later: Answered) -> Answered:
    """The later answer, with the CPU time of both."""
    effort = later.request.effort + api.Effort(cpu_seconds=earlier.request.effort.cpu_seconds)
    return later._replace(request=replace(later.request, effort=effort))


def _label(groups: list[Group]) -> str:
    return f"fleet: {groups[0].name[:100]}" + (f" and {len(groups) - 1:,} more" if len(groups) > 1 else "")
