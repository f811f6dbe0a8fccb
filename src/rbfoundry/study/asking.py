"""Gets variants answered on a cluster: equal ones once, and each with the best plans that the others have.

Every plan here comes from the answer to a request for that very variant, or for one that differs only in
names. A plan that fits another variant is only offered to it, and the cluster proves and prices it there.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate
from typing import Any, TypeVar

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.language.fit import misfit
from rbfoundry.language.milder import covers
from rbfoundry.language.stated_ranks import with_ranks
from rbfoundry.study import pruning
from rbfoundry.study.batch import Batch, Cluster
from rbfoundry.study.designs import Design, Variant

TRY_SECONDS = 8.0
"""How long a candidate for advice is searched for its first plans."""

R = TypeVar("R")


async def all_of(work: Iterable[Awaitable[R]]) -> list[R]:
    """If one fails, the others are cancelled."""
    tasks = list(map(asyncio.ensure_future, work))
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


@dataclass
class Outcome:
    """What is known of one shape, in the names of the `variant` that came first."""

    variant: Variant
    refused: str = ""
    ruled_out: dict[str, str] = field(default_factory=dict)
    request: api.Request | None = None
    offered: set[tuple[str, tuple[str, ...]]] = field(default_factory=set)
    was_cancelled: bool = False
    """Whether its search was. The `request` may be a later one, which only offers plans."""
    has_lost_plans: bool = False
    """Whether such a later request lacks plans that its search had given."""
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)

    def name_in(self, variant: Variant, node: str) -> str:
        return variant.nodes[self.variant.nodes.index(node)]

    def plans_in(self, variant: Variant) -> dict[str, api.Plan]:
        """By origin, in the names of a variant of its shape."""
        names, plans = dict(zip(self.variant.nodes, variant.nodes, strict=True)), {}
        for plan in self.request.plans if self.request else ():
            ranks = tuple(map(names.__getitem__, plan.ranks))
            plans[ranks[0]] = replace(plan, origin=ranks[0], ranks=ranks)
        return plans


class Asker:
    def __init__(self, cluster: Cluster, seconds: float | None) -> None:
        self.cluster, self.batch, self.outcomes = cluster, Batch(cluster), dict[str, Outcome]()
        self._seconds, self._begun = seconds, dict[Hashable, asyncio.Future[Any]]()

    def close(self) -> None:
        for task in self._begun.values():
            task.cancel()

    def once(self, name: Hashable, work: Callable[[], Coroutine[Any, Any, R]]) -> Awaitable[R]:
        if name not in self._begun:
            self._begun[name] = asyncio.ensure_future(work())
        return self._begun[name]

    async def judge(self, variant: Variant) -> Outcome:
        """By the theorems alone."""

        async def work() -> Outcome:
            outcome = Outcome(variant)
            try:
                outcome.ruled_out = await self.cluster.compute(partial(pruning.ruled_out, variant.design))
            except InputError as error:
                outcome.refused = str(error)
            self.outcomes[variant.shape] = outcome
            return outcome

        return Outcome(variant, variant.refused) if variant.refused else await self.once(variant.shape, work)

    async def search(self, variant: Variant) -> Outcome:
        """One that a theorem rules out is searched only if it has no change, for the origins that remain."""
        outcome = await self.judge(variant)

        if not outcome.refused and len(outcome.ruled_out) < (1 if variant.changes else len(variant.nodes)):
            await self.once(("search", variant.shape), partial(self._search, outcome))
        return outcome

    async def _search(self, outcome: Outcome) -> None:
        outcome.request = request = await self._ask(outcome, seconds=self._seconds)
        outcome.was_cancelled = request is not None and request.state == "cancelled"
        outcome.offered, outcome.has_lost_plans = set(), False

    async def first_plans(self, variant: Variant, **options: Any) -> tuple[api.Plan, ...]:
        """A plan for every origin, at any price, or none. A whole search is waited for if there is one."""
        if (outcome := await self.judge(variant)).refused or outcome.ruled_out:
            return ()
        is_searched = ("search", variant.shape) in self._begun and not options
        if is_searched and not (await self.search(variant)).was_cancelled:
            request = outcome.request
        else:
            asked = options or {"first": True, "seconds": TRY_SECONDS}
            asked |= {} if self._seconds is None else {"seconds": self._seconds}
            request = await self.once((variant.shape, *options), partial(self._try, outcome, **asked))
        return request.plans if request and not request.unserved else ()

    async def _try(self, outcome: Outcome, **options: Any) -> api.Request | None:
        """A trial has no row that could show a cancel, and advice would take one for a failed search."""
        while (request := await self._ask(outcome, **options)) and request.state == "cancelled":
            pass
        return request

    async def _ask(self, outcome: Outcome, **options: Any) -> api.Request | None:
        variant = outcome.variant
        label = f"study: {variant.design.name[:60]}, {variant.name}"[: api.MAX_LABEL]
        if outcome.ruled_out:
            options["origins"] = tuple(node for node in variant.nodes if node not in outcome.ruled_out)
        answer = await self.batch.ask(replace(variant.design.question, label=label, **options))
        outcome.refused = answer.refusal or outcome.refused
        return answer.request

    async def share_plans(self, variants: Sequence[Variant]) -> bool:
        """Offers each of a group's variants the others' cheaper plans, until none is left. True if it did."""
        has_offered, asked = False, [one for one in variants if self._is_asked(one)]
        while any(await all_of(self._offer(one, asked) for one in asked)):
            has_offered = True
        return has_offered

    def _is_asked(self, variant: Variant) -> bool:
        return variant.shape in self.outcomes and self.outcomes[variant.shape].request is not None

    async def _offer(self, variant: Variant, others: Sequence[Variant]) -> bool:
        outcome = self.outcomes[variant.shape]
        async with outcome.turn:
            cheaper = sorted(self._cheaper(variant, others), key=lambda one: one[1].price)
            if not cheaper:
                return False
            chosen, unfit = await self.cluster.compute(partial(_fitting, outcome.variant.design, cheaper))
            sizes = accumulate(len(offer.source.encode()) for _, offer in chosen)
            chosen = chosen[: max(1, sum(size <= api.MAX_OFFERED_BYTES for size in sizes))]
            outcome.offered |= {(plan.key, plan.ranks) for plan in (*unfit, *(plan for plan, _ in chosen))}
            if chosen:
                served = outcome.plans_in(variant).keys()
                outcome.has_lost_plans |= self._is_retracted(outcome)
                outcome.request = await self._ask(outcome, seconds=0, offered=tuple(o for _, o in chosen))
                outcome.has_lost_plans |= not served <= outcome.plans_in(variant).keys()
            return bool(chosen)

    def _cheaper(self, variant: Variant, others: Sequence[Variant]) -> Iterator[tuple[Design, api.Plan]]:
        """The other variants' plans that cost less than its own, in the names in which it was asked for."""
        outcome, limit = self.outcomes[variant.shape], variant.design.max_delay
        own, names = outcome.plans_in(variant), dict(zip(variant.nodes, outcome.variant.nodes, strict=True))
        for other in (other for other in others if set(other.nodes) == names.keys()):
            for origin, plan in self.outcomes[other.shape].plans_in(other).items():
                is_better = origin not in own or plan.price < own[origin].price
                if is_better and plan.delay <= (plan.delay if limit is None else limit):
                    ranks = tuple(map(names.__getitem__, plan.ranks))
                    if ranks[0] not in outcome.ruled_out and (plan.key, ranks) not in outcome.offered:
                        yield other.design, replace(plan, origin=ranks[0], ranks=ranks)

    async def replace_retracted(self) -> bool:
        """Asks again where a plan has been disputed or withdrawn since it was given. True if one was."""
        await self.batch.catch_up()
        stale = [one for one in self.outcomes.values() if one.has_lost_plans or self._is_retracted(one)]
        await all_of(map(self._search, stale))
        return bool(stale)

    def _is_retracted(self, outcome: Outcome) -> bool:
        """The answer to an offer may have been so already when it was first read."""
        if (request := outcome.request) is None:
            return False
        is_short = len(self.batch.latest[request.id].plans) < len(request.plans)
        return is_short or bool(request.answer and request.answer.retracted)


def _fitting(
    design: Design, plans: Sequence[tuple[Design, api.Plan]]
) -> tuple[list[tuple[api.Plan, api.OfferedProtocol]], list[api.Plan]]:
    """For each origin, the first that survives the design's faults on its links. Then the unfit ones."""
    problem, chosen, unfit = design.question.problem(), dict[str, tuple[api.Plan, api.OfferedProtocol]](), []
    is_strong = {design.faults: True}
    for giver, plan in (one for one in plans if one[1].origin not in chosen):
        if giver.faults not in is_strong:
            is_strong[giver.faults] = covers(problem.network, giver.faults, design.faults)
        # Without liars nobody forges, so a signed plan needs no signature.
        source = plan.source if problem.signed else plan.source.replace("\nsigned\n", "\n", 1)
        if is_strong[giver.faults] and not misfit(source, plan.ranks, problem):
            chosen[plan.origin] = plan, api.OfferedProtocol(with_ranks(source, plan.ranks), plan.origin)
        else:
            unfit.append(plan)
    return list(chosen.values()), unfit
