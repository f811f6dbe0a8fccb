"""The least changes that get a group served. The theorems choose what to try, and a search settles it."""

from collections.abc import Callable, Sequence
from functools import partial

from rbfoundry import api
from rbfoundry.language.milder import Faults
from rbfoundry.study import pruning, purchases
from rbfoundry.study.asking import Asker, all_of
from rbfoundry.study.designs import Add, Change, Design, Require, changed, variant_of
from rbfoundry.study.relinking import Buy

MOST_TRIES, MOST_MODELS = 3, 3
"""The rounds of searches for one kind of change, and the sets of milder faults that are suggested."""

_GAVE_UP = "it may not be the cheapest, since there were too many choices to try"
_UNSETTLED = "it may not be the cheapest, since a cheaper choice gave no plan, but no theorem rules one out"

Changes = tuple[Change, ...]
_Goods = Callable[[Design], Sequence[Buy | Add]]


class Adviser:
    """For a design that is not served as it is. `doubts` gets the purchases that may not be the cheapest."""

    def __init__(self, asker: Asker, design: Design, doubts: dict[Changes, str]) -> None:
        self._doubts = doubts
        self._asker, self._design, self._compute = asker, design, asker.cluster.compute

    async def suggestions(self) -> list[Changes]:
        """Links, controllers, a longer delay and milder faults. They are mixed only if none will do alone."""
        kinds: list[_Goods] = [purchases.links_to_buy, purchases.controllers_to_add]
        links, controllers, longer, milder = await all_of(
            [*map(self._purchase, kinds), self._longer(()), self._milder()]
        )
        bought = [*links, *controllers] or await self._purchase(*kinds)
        if (found := [*bought, *longer, *milder]) or self._design.max_delay is None:
            return found
        unhurried = Adviser(self._asker, changed(self._design, [Require("max_delay", None)]), self._doubts)
        return [
            one for some in await all_of(map(self._longer, await unhurried.suggestions())) for one in some
        ]

    async def _plans(self, changes: Sequence[Change], **options: object) -> tuple[api.Plan, ...]:
        variant = await self._compute(partial(variant_of, self._design, changes))
        return await self._asker.first_plans(variant, **options)

    async def _purchase(self, *kinds: _Goods) -> list[Changes]:
        """They are tried from the cheapest up, so whatever a suggestion could spare has failed before it."""
        goods = [item for kind in kinds for item in await self._compute(partial(kind, self._design))]
        failed: list[purchases.Purchase] = [()]
        for _ in range(MOST_TRIES):
            purchase, is_sure = await self._compute(partial(purchases.cheapest, self._design, goods, failed))
            if purchase is None:
                break
            if await self._plans(purchase):
                if failed[1:] or not is_sure:
                    self._doubts[purchase] = _GAVE_UP if not is_sure else _UNSETTLED
                return [purchase]
            failed.append(purchase)
        # The theorems are no guide here. So buy every link, and give back all that can be spared.
        kept = list({one.link.pair: one for one in goods[::-1] if isinstance(one, Buy)}.values())
        if not (kept and await self._plans(kept)):
            return []
        for link in kept.copy():
            if (fewer := [one for one in kept if one != link]) and await self._plans(fewer):
                kept = fewer
        self._doubts[purchase := tuple(kept[::-1])] = _GAVE_UP if not is_sure else _UNSETTLED
        return [purchase]

    async def _longer(self, changes: Changes) -> list[Changes]:
        """With the lowest delay that a search finds after these changes."""
        if (limit := self._design.max_delay) is None:
            return []
        plans = await self._plans([*changes, Require("max_delay", None)], prefer="fastest")
        delay = max((plan.delay for plan in plans), default=0)
        return [(*changes, *[Require("max_delay", delay)] * (delay > limit))] if plans else []

    async def _milder(self) -> list[Changes]:
        failed: list[Faults] = [self._design.faults]
        found: list[Changes] = []
        for _ in range(MOST_TRIES):
            strongest = await self._compute(partial(pruning.strongest_faults, self._design, failed))
            tried = {faults: (Require("faults", faults),) for faults in strongest[:MOST_MODELS]}
            served = dict(zip(tried, await all_of(map(self._plans, tried.values())), strict=True))
            found = [changes for faults, changes in tried.items() if served[faults]]
            if len(found) == len(tried):
                break
            failed += [faults for faults in tried if not served[faults]]
        return found
