"""The cases that a circuit must survive, once its voters and its core have been chosen."""

from functools import cached_property
from typing import NamedTuple

from rbfoundry.core.adversary import Placement
from rbfoundry.core.pairs import Pairs
from rbfoundry.core.protocol import ORIGIN, ranks
from rbfoundry.language.cost import at_least, lanes_of
from rbfoundry.search.plans.construction.circuit import BROADCAST, DONE, READY, VOTE, Circuit, Signal, signals
from rbfoundry.search.plans.construction.runs import Race, Runs, Threats
from rbfoundry.search.plans.construction.tables import Block, Table, size_of, table_of
from rbfoundry.search.plans.layout import Layout


class Outline(NamedTuple):
    """Neither set holds the origin."""

    voters: int
    core: int  # the nodes that say when they are ready
    heeds_crashers: bool = True  # if not, a node whose delivery does not count may be done when it likes
    is_hasty: bool = False  # whether a late node may be done on the votes alone, which takes long to learn
    spreads_sends: bool = False  # whether the busiest senders are spared, rather than the dearest links


class Doubts:
    """Under a faulty origin, the signals of one stage have been sent by any set of the correct nodes.

    A lane is a *stall* unless every correct node of the core is then sure to become ready.
    """

    def __init__(self, stage: int, outline: Outline, cases: "Cases") -> None:
        n, core, nodes = cases.layout.n, outline.core, outline.voters if stage == VOTE else outline.core
        self._stage, self._nodes, self._core = stage, nodes, core
        blocks = [
            Block(
                one if outline.heeds_crashers or one.uniform else Placement(one.faulty, 0, cut=one.cut), free
            )
            for one, free in cases.hostile_blocks(nodes)
        ]
        table = table_of([*blocks, *cases.inventions], n)
        hostile = table.every ^ table.alive[0]
        self.runs = self.runs_in(table)
        seeds = dict.fromkeys([*signals(VOTE, (1 << n) - 1), *signals(READY, core)], hostile)
        seeds |= {one: hostile & (table.chosen[one.node] | ~table.alive[one.node]) for one in self.runs.seeds}
        self.stalls = Threats(table, seeds, table.every)
        self.curable = hostile  # the lanes whose senders cannot all be lying
        for liars in {liars & nodes for liars in cases.forgers} | {0}:
            self.curable &= at_least(1, nodes & ~liars, table.chosen, table.every)

    def runs_in(self, table: Table) -> Runs:
        return Runs(table, {one: table.chosen[one.node] for one in signals(self._stage, self._nodes)})

    def review(self, circuit: Circuit) -> None:
        self.runs.spread(circuit)
        self.stalls.barred = self.runs.lacking(signals(READY, self._core)) | self.stalls.table.alive[0]
        self.stalls.follow(circuit)


class Cases:
    """Those that no outline affects.

    In a signed plan, any message shows the only value of an origin that does not lie. If the plan `restarts`,
    a node that is done takes the place of such an origin, which may have crashed.
    """

    def __init__(self, layout: Layout, *, restarts: bool = False) -> None:
        self.layout, self.restarts, n = layout, restarts, layout.n
        liar_sets = sorted({one.liars for one in layout.placements if one.liars})
        self.forgers = [liars for liars in liar_sets if liars & ORIGIN or not layout.signed]
        self.inventions = [Block(Placement(liars, 0)) for liars in self.forgers if not liars & ORIGIN]
        self.hostile, restarted = list[Placement](), set[tuple[int, Pairs]]()
        for one in layout.placements:
            if restarts and one.crashers & ORIGIN and not one.uniform:
                restarted.add((one.faulty, one.cut))
            elif one.faulty & ORIGIN:
                self.hostile.append(one)
        self._honest = _silences(layout.silences, n)
        self._hostile_silences = _silences(sorted({(one.faulty, one.cut) for one in self.hostile}), n)
        cases, self._starts = list(layout.silences), {BROADCAST: self._honest.every}
        for node in range(n):
            if own := sorted(case for case in restarted if not case[0] >> node & 1):
                self._starts[Signal(node, DONE)] = (1 << len(own)) - 1 << len(cases)
                cases += own
        self._owed = _silences(cases, n)

    def hostile_blocks(self, nodes: int) -> list[Block]:
        return [Block(one, nodes & ~one.faulty) for one in self.hostile]

    def owed(self) -> Runs:
        """The origin is correct, or one correct node restarts the broadcast."""
        return Runs(self._owed, self._starts)

    def race(self) -> Race:
        return Race(self._honest, {BROADCAST: self._honest.every}, self.layout)

    def all_ready(self, core: int) -> Runs:
        """The origin is faulty, and every correct node of the core is ready."""
        return Runs(table := self._hostile_silences, dict.fromkeys(signals(READY, core), table.every))

    @cached_property
    def invented(self) -> Threats:
        """Liars push a value that a truthful origin did not send."""
        return Threats(table := table_of(self.inventions, self.layout.n), {}, table.every)

    def outvoted(self, outline: Outline) -> Threats:
        """Those, and each way in which a lying origin can divide the vote."""
        n, voters = self.layout.n, outline.voters
        blocks = [Block(Placement(liars, 0), voters & ~liars) for liars in self.forgers if liars & ORIGIN]
        table, half = table_of([*blocks, *blocks, *self.inventions], n), size_of(blocks)
        first, votes = (1 << half) - 1, (1 << 2 * half) - 1
        voted = [votes & (table.chosen[node] ^ first) if voters >> node & 1 else votes for node in range(n)]
        ayes = [lanes & ~lying for lanes, lying in zip(voted, table.lying, strict=True)]
        noes = [votes & ~lanes & ~lying for lanes, lying in zip(voted, table.lying, strict=True)]
        losing = winning = minority = majority = 0
        for heard in {voters & ~silent for silent in self.layout.silent_sets}:
            losing |= votes ^ at_least(1, heard, ayes, votes)
            winning |= votes ^ at_least(1, heard, noes, votes)
        for count in range(1, voters.bit_count() + 1):
            for_it, against = (at_least(count, voters, side, votes) for side in (ayes, noes))
            minority, majority = minority | against & ~for_it, majority | for_it & ~against
        barred = table.every ^ votes | losing | minority & ~winning
        seeds = {Signal(node, VOTE): voted[node] for node in ranks((1 << n) - 1)}
        return Threats(table, seeds, barred, half, votes & ~majority & ~winning)


def _silences(cases: list[tuple[int, Pairs]], n: int) -> Table:
    """One lane for each set of silent nodes and its cut."""
    every, alive, cut = lanes_of(cases, n) if cases else (0, [0] * n, {})
    by_node = [{other: lanes for (one, other), lanes in cut.items() if one == node} for node in range(n)]
    return Table(every, alive, [0] * n, [0] * n, by_node, [])
