"""Runs a study: every group's variants and its advice at once, and then the table."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Hashable, Sequence
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import Literal, cast

from msgspec import Struct
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import parse_network
from rbfoundry.fleet.inventory.reader import Inventory
from rbfoundry.fleet.sheets.grid import fold
from rbfoundry.study import pruning
from rbfoundry.study.advice import Adviser, Changes
from rbfoundry.study.asking import Asker, Outcome, all_of
from rbfoundry.study.batch import Cluster
from rbfoundry.study.designs import AS_IT_IS, Design, Require, Variant, variant_of
from rbfoundry.study.sharing import Sharing, effects_on_others
from rbfoundry.study.what_ifs import USUAL, variants_of

Verdict = Literal["found", "impossible", "none-found", "over-budget", "cancelled", "refused"]


class Row(Struct, frozen=True):
    """One variant's line. `price` is the mean and `delay` the worst of its plans, if every origin has one.

    `served` are the origins that have a plan. `request` holds the proofs, perhaps in another group's names.
    """

    group: str
    variant: str
    verdict: Verdict
    suggested: bool
    rent: float | None
    price: float | None
    delay: int | None
    served: tuple[str, ...]
    note: str
    request: str | None
    design: Design
    plans: tuple[api.Plan, ...]
    warnings: tuple[str, ...] = ()


class Progress(Struct):
    """`variants` grows as advice is found."""

    groups: int = 0
    groups_done: int = 0
    variants: int = 0
    variants_done: int = 0
    requests: int = 0

    def __str__(self) -> str:
        return (
            f"{self.variants_done:,} of {self.variants:,} variants and {self.groups_done:,} of "
            f"{self.groups:,} groups answered, by {self.requests:,} requests"
        )


def designs_in(
    inventory: Inventory, signed: bool, names: Sequence[str] = ()
) -> tuple[list[Design], list[str]]:
    """Its groups on networks, or those named, and a note on each that is left out or in question."""
    designs, notes, wanted = [], [], set(map(fold, names))
    sharing = Sharing(inventory)
    for name in wanted - {fold(group.name) for group in inventory.groups}:
        raise InputError(f"the inventory has no group {name[:80]!r}")
    for group in (group for group in inventory.groups if not wanted or fold(group.name) in wanted):
        if group.problem and not group.provisional:
            notes.append(f"{group.name} is left out, since it is unreadable: {group.problem}")
        elif group.network:
            designs.append(sharing.design_of(group, signed))
            notes += [f"{group.name} is provisional: {group.problem}"] * group.provisional
        else:
            notes.append(f"{group.name} is left out, since it has no sheet of links and no network file")
    if not designs:
        raise InputError(f"no group can be studied. {notes[0]}")
    return designs, notes


@dataclass
class _Group:
    """How far one group has got."""

    index: int
    variants: list[Variant]
    answered: set[Changes] = field(default_factory=set)
    advice: list[Changes] | None = None
    has_news: bool = False


class Study:
    """One run, of either kind."""

    def __init__(self, cluster: Cluster, seconds: float | None, asked: Sequence[bytes] = ()) -> None:
        """`asked` are the digests of the questions that earlier runs left in the cluster's batch."""
        api.require_within("seconds", seconds, 0, api.MAX_SECONDS)
        self._cluster, self._asker, self._progress = cluster, Asker(cluster, seconds), Progress()
        self._designs, self._doubts = dict[str, Design](), defaultdict[str, dict[Changes, str]](dict)
        self._asker.batch.resume(asked)
        self._groups: dict[str, _Group] = {}
        self._made: dict[Hashable, Row] = {}

    @property
    def progress(self) -> Progress:
        return replace(self._progress, requests=self._asker.batch.size)

    async def run(
        self, designs: Sequence[Design], what_ifs: Sequence[str] = (), most_variants: float = inf
    ) -> list[Row]:
        """Without `what_ifs` it buys and drops each link. Bad input raises InputError before any request."""
        self._designs = {design.name: design for design in designs}
        sizes = list[int]()

        async def expand(design: Design) -> tuple[list[Variant], set[str]]:
            variants, used = await self._cluster.compute(partial(variants_of, design, what_ifs or USUAL))
            sizes.append(len(variants))
            if sum(sizes) > most_variants:
                raise InputError(
                    f"the study has more than the limit of {most_variants:,} variants: ask fewer questions, "
                    "or send fewer groups"
                )
            return variants, used

        groups = await all_of(map(expand, designs))
        for text in (text for text in what_ifs if not any(text in used for _, used in groups)):
            raise InputError(
                f"{text[:120]!r} applies to no group: none has such sites, or such a link to buy or drop"
            )
        return await self._served(self._table([variants for variants, _ in groups], advises=True))

    async def prove(self, variants: Sequence[Variant], advises: bool = False) -> list[Row]:
        """Each of these is a group by itself."""
        return await self._served(self._table([[one] for one in variants], advises))

    async def changed_groups(self) -> list[tuple[int, int, list[Row]]]:
        """While it runs: those with news since the last call, by index, with their finished steps' number.

        A step is a variant or the advice. Each variant that has no answer yet is `cancelled`, as it would be
        if the study ended now.
        """

        async def so_far(group: _Group) -> tuple[int, int, list[Row]]:
            group.has_news, answered = False, [one for one in group.variants if one.changes in group.answered]
            waiting = [_unanswered(one) for one in group.variants if one.changes not in group.answered]
            steps = len(answered) + (group.advice is not None)
            rows = await self._rows(answered, group.advice or []) + waiting
            return group.index, steps, sorted(rows, key=lambda row: row.variant != AS_IT_IS)

        return await all_of(so_far(group) for group in self._groups.values() if group.has_news)

    async def _served(self, work: Awaitable[list[Row]]) -> list[Row]:
        batch = self._asker.batch
        tasks = [asyncio.ensure_future(one) for one in (work, batch.send(), batch.read())]
        try:
            return cast(list[Row], await next(iter(asyncio.as_completed(tasks))))
        finally:
            self._asker.close()
            for task in tasks:
                task.cancel()

    async def _table(self, groups: Sequence[list[Variant]], advises: bool) -> list[Row]:
        """Each group's variants start with the design as it is, and gain those that are suggested."""
        self._progress.groups, self._progress.variants = len(groups), sum(map(len, groups))
        self._groups = {variants[0].design.name: _Group(at, variants) for at, variants in enumerate(groups)}
        advice = await all_of(self._group(variants, advises) for variants in groups)
        # Groups share shapes, so one's gain may be a cheaper plan for another's variant.
        while (
            any(await all_of(map(self._asker.share_plans, groups))) or await self._asker.replace_retracted()
        ):
            pass
        return [row for rows in await all_of(map(self._rows, groups, advice)) for row in rows]

    async def _group(self, variants: list[Variant], advises: bool) -> list[Changes]:
        *_, advice = await all_of([*map(self._search, variants), self._advice(variants[0], advises)])
        advice = await all_of(self._within_budget(variants[0].design, changes) for changes in advice or ())
        new = [changes for changes in advice if not any(_is_same(changes, one.changes) for one in variants)]
        made = await all_of(self._cluster.compute(partial(variant_of, variants[0].design, c)) for c in new)
        self._progress.variants += len(made)
        variants += made
        await all_of(map(self._search, made))
        await self._asker.share_plans(variants)
        group = self._groups[variants[0].design.name]
        group.advice, group.has_news = advice, True
        self._progress.groups_done += 1
        return advice

    async def _search(self, variant: Variant) -> None:
        await self._asker.search(variant)
        group = self._groups[variant.design.name]
        group.answered.add(variant.changes)
        group.has_news = True
        self._progress.variants_done += 1

    async def _advice(self, variant: Variant, advises: bool) -> list[Changes]:
        if not (await self._asker.judge(variant)).ruled_out:
            await self._asker.search(variant)
        if not advises or (verdict := self._verdict(variant)[0]) not in (
            "impossible",
            "none-found",
            "over-budget",
        ):
            return []
        adviser = Adviser(self._asker, variant.design, self._doubts[variant.design.name])
        return [()] if verdict == "over-budget" else await adviser.suggestions()

    async def _within_budget(self, design: Design, changes: Changes) -> Changes:
        """With a larger budget, if their plans need one."""
        await self._asker.search(variant := await self._cluster.compute(partial(variant_of, design, changes)))
        verdict, plans = self._verdict(variant)
        if verdict != "over-budget":
            return changes
        return *changes, Require("budget", max(plan.messages for plan in plans))

    def _verdict(self, variant: Variant) -> tuple[Verdict, tuple[api.Plan, ...]]:
        """With its plans, in the order of its network's nodes."""
        if variant.refused or (outcome := self._asker.outcomes[variant.shape]).refused:
            return "refused", ()
        held, budget = outcome.plans_in(variant), variant.design.budget
        plans = tuple(held[node] for node in parse_network(variant.design.network).nodes if node in held)
        if outcome.ruled_out:
            return "impossible", plans
        if len(plans) < len(variant.nodes):
            return "cancelled" if outcome.was_cancelled else "none-found", plans
        is_within = budget is None or all(plan.messages <= budget for plan in plans)
        return "found" if is_within else "over-budget", plans

    async def _rows(self, variants: list[Variant], advice: list[Changes]) -> list[Row]:
        """A variant that makes do with part of a suggestion's changes is suggested in its place."""
        found = [one for one in variants if self._verdict(one)[0] == "found"]
        least = [one for one in found if not any(_is_part(other.changes, one.changes) for other in found)]
        suggested = [
            one
            for one in least
            if one.changes and any(_is_same(one.changes, c) or _is_part(one.changes, c) for c in advice)
        ]
        ordered = sorted(variants, key=lambda one: (bool(one.changes), one not in suggested))
        return [await self._row_once(one, one in suggested) for one in ordered]

    async def _row_once(self, variant: Variant, is_suggested: bool) -> Row:
        request = (await self._asker.judge(variant)).request
        if (
            key := (variant.design.name, variant.changes, request and request.id, is_suggested)
        ) not in self._made:
            self._made[key] = await self._row(variant, is_suggested)
        return self._made[key]

    async def _row(self, variant: Variant, is_suggested: bool) -> Row:
        (verdict, plans), outcome = self._verdict(variant), await self._asker.judge(variant)
        is_whole, request, design = verdict in ("found", "over-budget"), outcome.request, variant.design
        lacking = [node for node in variant.nodes if all(plan.origin != node for plan in plans)]
        if outcome.ruled_out:
            origin = outcome.name_in(variant, next(iter(outcome.ruled_out)))
            note = await self._cluster.compute(partial(pruning.cause, design, origin))
        elif verdict == "over-budget":
            note = f"its plans take up to {max(p.messages for p in plans)} messages, over {design.budget}"
        elif verdict == "none-found":
            note = f"the search gave no plan from {', '.join(lacking)}, but no theorem rules one out"
        elif any(one.outcome == "undecided" for one in (request.offers if request else ())):
            note = "a cheaper plan of another variant was offered, but its proof here did not finish"
        else:
            note = outcome.refused
        doubts = self._doubts[design.name].items() if is_suggested else ()
        doubt = next((why for bought, why in doubts if _buys_from(variant.changes, bought)), "")
        note = "; ".join(filter(None, (note, variant.proviso if is_whole else "", doubt)))
        return Row(
            design.name,
            variant.name,
            verdict,
            is_suggested,
            None if variant.rent is None else float(variant.rent),
            round(sum(plan.price for plan in plans) / len(plans), 1) if is_whole else None,
            max(plan.delay for plan in plans) if is_whole else None,
            tuple(plan.origin for plan in plans),
            note,
            request.id if request else None,
            design,
            plans,
            (
                *await self._warnings(variant, outcome),
                *await effects_on_others(self._asker, variant, self._designs),
            ),
        )

    async def _warnings(self, variant: Variant, outcome: Outcome) -> list[str]:
        """Those of its request, in its own names."""
        if not (outcome.request and outcome.request.warnings):
            return []
        warnings, asked = list(outcome.request.warnings), outcome.variant.design
        if asked.network == variant.design.network:
            return warnings
        theirs, own = await self._cluster.compute(partial(pruning.warnings_on, asked, variant.design))
        return [*own, *(one for one in warnings if one not in theirs)]


def _buys_from(changes: Changes, purchase: Changes) -> bool:
    bought = {one for one in changes if not isinstance(one, Require)}
    return bool(bought) and bought <= set(purchase)


def _unanswered(variant: Variant) -> Row:
    rent = None if variant.rent is None else float(variant.rent)
    design, note = variant.design, "the study ended before it had an answer"
    return Row(design.name, variant.name, "cancelled", False, rent, None, None, (), note, None, design, ())


def _is_same(some: Changes, others: Changes) -> bool:
    return Counter(some) == Counter(others)


def _is_part(some: Changes, more: Changes) -> bool:
    return len(some) < len(more) and all(some.count(one) <= more.count(one) for one in some)
