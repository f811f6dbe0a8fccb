"""The texts of the atlas that a worker has read, so that its tasks read only those that are new.

They are only starts, which get their proofs as any plan does. All are read again after a dispute, a
withdrawal or a restore, since each of those changes the ledger's lineage.
"""

from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.starts import families_for
from rbfoundry.catalog.records import Bearings, Models, Order, ProtocolStart
from rbfoundry.core.problem import FamilyId, ProblemId

MOST_CHARACTERS = 8 << 20
"""A worker that has more than this forgets all of it."""


class HintedPlan(NamedTuple):
    """A plan with hints at its ranks: its `bearings`, and the `names` that answers gave it.

    `orders` are its ranks in this very problem, where it awaits a new proof or price.
    """

    text: c.PlanStart
    bearings: list[Bearings]
    names: list[tuple[str, ...]]
    orders: list[Order]


class Starts(NamedTuple):
    """What may serve one problem. The plans are by digest."""

    plans: dict[str, HintedPlan]
    protocols: list[ProtocolStart]


class Reading(NamedTuple):
    """A start as a plan. `sent` has its messages from each rank to each, which depend on no fault."""

    source: str
    lines: int
    is_signed: bool
    sent: bytes


@dataclass(slots=True)
class Texts:
    """Those of one lineage. `named` are the plans that each family's latest task was told of."""

    lineage: str = ""
    disputed: frozenset[str] = frozenset()
    plans: dict[str, c.PlanStart | None] = field(default_factory=dict)
    named: dict[FamilyId, set[str]] = field(default_factory=dict)
    protocols: dict[int, dict[tuple[str, Models], ProtocolStart]] = field(default_factory=dict)
    last_protocols: dict[int, str] = field(default_factory=dict)
    readings: dict[str, Reading | None] = field(default_factory=dict)
    characters: int = 0

    def add(self, group: c.Group) -> None:
        size = group.record.question.n
        self.plans |= group.plans
        self.protocols.setdefault(size, {}).update(((one.source, one.models), one) for one in group.protocols)
        self.last_protocols[size] = max(self.last_protocols.get(size, ""), group.last_protocol)
        self.characters += sum(len(one.source) for one in (*group.plans.values(), *group.protocols) if one)

    def starts(self, group: c.Group, problem_id: ProblemId) -> Starts:
        found: dict[str, tuple[list[Bearings], list[tuple[str, ...]], list[Order]]]
        found, hints = defaultdict(lambda: ([], [], [])), group.hints[problem_id]
        for digest, bearings in (one for family in families_for(problem_id) for one in group.latest[family]):
            found[digest][0].append(bearings)
        for digest, names in hints.names:
            found[digest][1].append(names)
        for digest, order in hints.orders:
            found[digest][2].append(order)
        self.named[families_for(problem_id)[0]] = set(found)
        plans = {name: HintedPlan(text, *found[name]) for name in sorted(found) if (text := self.plans[name])}
        return Starts(plans, list(self.protocols[group.record.question.n].values()))


class HeldStarts:
    def __init__(self) -> None:
        self._texts = Texts()

    async def read(
        self, ask: Callable[[c.GetGroup], Awaitable[c.Group]], request: str, priced: tuple[ProblemId, ...]
    ) -> tuple[c.Group, Texts]:
        """The texts include all that the group names. Other tasks may read meanwhile."""
        texts = self._texts = self._texts if self._texts.characters <= MOST_CHARACTERS else Texts()
        held = {digest for name in priced for digest in texts.named.get(families_for(name)[0], ())}
        while True:
            query = c.GetGroup(request, priced, texts.lineage, frozenset(held), dict(texts.last_protocols))
            if (group := await ask(query)).lineage != texts.lineage:
                texts, held = Texts(group.lineage, group.disputed), set()
            texts.add(group)
            held.update(group.plans)
            if not group.has_more:
                self._texts = texts
                return group, texts
