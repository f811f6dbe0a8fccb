"""Answers an inventory's groups on a cluster. Groups that differ only in budget share their requests.

They are asked for at their loosest budget, since the cheapest protocol found there often fits them all. The
next request has the loosest budget that is still unmet.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.explain import answers
from rbfoundry.fleet.inventory import Group
from rbfoundry.language.theorems import impossible_together

MOST_OPEN = 256  # requests at a time: enough to fill a cluster, and far below an engineer's limit
_SWEEP_SECONDS = 0.5


@dataclass(frozen=True)
class Result:
    """`request` is closed, and may have had another group's budget. None means an unreadable group."""

    group: Group
    request: api.Request | None

    @property
    def answer(self) -> api.Answer | None:
        return answers.final_answer(self.request) if self.request else None

    @cached_property
    def front(self) -> tuple[api.Found, ...]:
        """The protocols within the group's own budget, cheapest first."""
        protocols = self.answer.protocols if self.answer else ()
        return tuple(found for found in protocols if found.messages <= (self.group.budget or 0))

    @property
    def winner(self) -> api.Found | None:
        return next(iter(self.front), None)

    @property
    def outcome(self) -> str:
        if self.answer is None:
            return "unreadable"
        return "none-found" if self.answer.protocols and not self.winner else self.answer.outcome

    @cached_property
    def why_not(self) -> str | None:
        if self.request is None or self.answer is None:
            return self.group.problem
        if self.outcome != "none-found":
            return None if self.winner else self.answer.reason
        if self.answer.protocols:
            return "What was found for it has since been disputed or withdrawn. Ask again."
        asked = answers.question_in_words(replace(self.request.question, budget=_budget(self.group)))
        return " ".join([f"Nothing was found for {asked}.", *answers.none_found(self.request)])


@dataclass
class _Shape:
    """Groups that differ only in budget. `asked` holds the requests so far, each tighter than the last."""

    question: api.Question
    groups: list[Group] = field(default_factory=list)
    asked: list[str] = field(default_factory=list)

    def next_question(self, last: api.Request | None = None) -> api.Question | None:
        unmet = self.groups
        if last is not None:
            # If nothing was found, a search within a tighter budget has no more to find.
            answer = answers.final_answer(last)
            cheapest = answer.protocols[0].messages if answer and answer.protocols else 0
            unmet = [group for group in unmet if _budget(group) < cheapest]
        if not unmet:
            return None
        more = f" and {len(unmet) - 1:,} more" if len(unmet) > 1 else ""
        label = f"fleet: {unmet[0].name[:100]}{more}"
        return replace(self.question, budget=max(map(_budget, unmet)), label=label)


def solve(
    client: Client,
    groups: Sequence[Group],
    seconds: float | None = None,
    seed: int | None = None,
    on_progress: Callable[[int], None] = lambda waiting_groups: None,
) -> list[Result]:
    """A result for each group, in order. If interrupted, it cancels the requests that it left open."""
    results = {group: Result(group, None) for group in groups}
    shapes: dict[api.Question, _Shape] = {}
    for group in groups:
        if group.problem or group.n is None:
            continue
        steps = group.max_steps and min(group.max_steps, api.MAX_BUDGET)
        question = api.Question(group.n, group.faults, _budget(group), steps, seconds=seconds, seed=seed)
        if reason := impossible_together(question.models(), question.budget, steps):
            answer = api.Answer("impossible", reason=reason)
            results[group] = Result(group, api.Request("", "", question, "done", 0, answer=answer))
        else:
            unbudgeted = replace(question, budget=0)
            shapes.setdefault(unbudgeted, _Shape(unbudgeted)).groups.append(group)
    _ask(client, list(shapes.values()), on_progress)
    for shape in shapes.values():
        # Read last, so that a protocol that was disputed while the others were searched is not reported.
        requests = [client.request(request_id) for request_id in shape.asked]
        results |= {group: _best_result(group, requests) for group in shape.groups}
    return [results[group] for group in groups]


def _ask(client: Client, shapes: list[_Shape], on_progress: Callable[[int], None]) -> None:
    # Small groups go first, since what is proven for them seeds the search for larger ones.
    waiting = sorted(shapes, key=lambda shape: -shape.question.n)
    pending: dict[str, _Shape] = {}

    def advance(shape: _Shape, last: api.Request | None) -> None:
        while (last is None or last.closed) and (question := shape.next_question(last)):
            shape.asked.append(request_id := api.new_id())
            pending[request_id] = shape
            last = client.submit(question, request_id)
            if last.closed:
                del pending[request_id]

    try:
        while waiting or pending:
            while waiting and len(pending) < MOST_OPEN:
                advance(waiting.pop(), None)
            on_progress(sum(len(shape.groups) for shape in (*waiting, *pending.values())))
            for index, request_id in enumerate(list(pending)):
                request = client.request(request_id, 0 if index else _SWEEP_SECONDS)
                if request.closed:
                    advance(pending.pop(request_id), request)
    except KeyboardInterrupt:
        client.patience = 0
        with suppress(api.NotFound, api.Unavailable):
            for request_id in pending:
                client.cancel(request_id)
        raise


def _best_result(group: Group, requests: list[api.Request]) -> Result:
    """The cheapest protocol that fits, a confirmed one first; else the search nearest to its budget."""
    results = [Result(group, request) for request in requests]
    ranked = [
        (answers.live_result(winner) != "confirmed", winner.messages, winner.steps, index)
        for index, result in enumerate(results)
        if (winner := result.winner)
    ]
    if ranked:
        return results[min(ranked)[-1]]
    covering = [request for request in requests if request.question.budget >= _budget(group)]
    return Result(group, covering[-1])


def _budget(group: Group) -> int:
    return min(group.budget or 0, api.MAX_BUDGET)
