"""An explorer that also searches for one liar fewer, and scales those circuits up. It gained nothing.

python -m benchmarks.alternatives.crowd_ladder N LIARS     the costs that each explorer reaches in equal work

journal/search/search-over-crowds.md has the figures.
"""

import sys
from collections.abc import Iterator
from functools import cache
from random import Random

from rbfoundry.core.model import Model
from rbfoundry.search.crowds.circuit import Circuit
from rbfoundry.search.crowds.explorer import Explorer
from rbfoundry.search.crowds.tactics import TABLE, Tactics
from rbfoundry.search.dials import Dials
from rbfoundry.search.goal import Goal
from rbfoundry.search.nodes.tactics import tactics_for
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.weights import UNTRAINED


def scaled(circuit: Circuit, ratio: float, random: Random) -> Circuit:
    """A guess at the same circuit for `ratio` times the faults. A count keeps its place in its range."""
    spread = random.random()
    sizes = {
        crowd: max(round(size * ratio + spread * random.uniform(-1, 1)), 1) if crowd else 1
        for crowd, size in circuit.sizes.items()
    }
    grown = Circuit(sizes, circuit.gates)

    @cache
    def count(inputs: int, doubled: int, least: int) -> int:
        before, after = (one.mass(inputs) + one.mass(doubled) - 1 for one in (circuit, grown))
        return 1 + round((least - 1) * after / max(before, 1) + random.uniform(-0.3, 0.3))

    gates = {
        slot: tuple(term._replace(least=count(*term[:3])) for term in gate)
        for slot, gate in circuit.gates.items()
    }
    return Circuit(sizes, gates)


def tuned(goal: Goal) -> Dials:
    return Dials(goal, Guide("", 0, UNTRAINED), TABLE, tactics_for(goal.models), 0)


class Ladder(Explorer):
    def __init__(self, n: int, liars: int, random: Random) -> None:
        super().__init__(goal := Goal(n, (Model(n, liars),)), tuned(goal), random)
        self._ratio = liars / (liars - 1)
        self._below = Ladder(1 + round((n - 1) / self._ratio), liars - 1, random) if liars > 2 else None

    @property
    def work(self) -> int:
        return super().work + (self._below.work if self._below else 0)

    def _from_nothing(self, tactics: Tactics) -> Iterator[None]:
        yield from super()._from_nothing(tactics)
        if below := self._below:
            while below.work < self.work / 4:
                below.step()
            if below.archive:
                circuit = below.archive.draw(tactics, self._random)[0].snapshot.circuit
                guesses = (scaled(circuit, self._ratio, self._random) for _ in range(6))
                if start := next(filter(self._walk.start, guesses), None):
                    yield from self._set_out(start, tactics)


def cheapest(explorer: Explorer) -> float:
    while explorer.work < 5e6:
        explorer.step()
    return explorer.archive.fewest


if __name__ == "__main__":
    n, liars = map(int, sys.argv[1:])
    goal = Goal(n, (Model(n, liars),))
    print("plain ", sorted(cheapest(Explorer(goal, tuned(goal), Random())) for _ in range(6)))
    print("ladder", sorted(cheapest(Ladder(n, liars, Random())) for _ in range(6)))
