"""Decides what the walks try under one pair of limits: which line goes on, and where a new one starts."""

import math
from collections import deque
from collections.abc import Iterator
from functools import partial
from random import Random

from rbfoundry.language.tariff import Charges
from rbfoundry.search.goal import Limits
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.nodes.walk import Proved
from rbfoundry.search.plans.building import Builder
from rbfoundry.search.plans.line import PlanLine
from rbfoundry.search.plans.referee import Candidate, PlanReferee
from rbfoundry.search.plans.tactics import PlanTactics

_LINES = 12  # kept, at half a megabyte each


class PlanSearch:
    def __init__(
        self, layout: Layout, limits: Limits, referee: PlanReferee, tactics: PlanTactics, random: Random
    ) -> None:
        self._layout, self._limits, self._referee = layout, limits, referee
        self._tactics, self._random = tactics, random
        self._builder = Builder(layout, random)
        self._lines: list[PlanLine] = []
        self._seeds: deque[Net] = deque(maxlen=_LINES)
        self._bar = math.inf  # the lowest price that a line of its own has proved
        self._slices = [0, 0]  # of old lines, and of new ones
        self._steps = self._run()

    def add_seed(self, net: Net) -> None:
        self._seeds.append(net)

    def step(self) -> None:
        """One slice of one walk, or one try at a start."""
        next(self._steps)

    def _run(self) -> Iterator[None]:
        tactics = self._tactics
        while True:
            share = tactics.fresh_share if self._bar < math.inf else 0.7
            if self._seeds:
                yield from self._try_start(self._seeds.pop())
            elif not self._lines or self._slices[True] < share * sum(self._slices):
                whole = self._random.random() < tactics.whole_share
                yield from self._try_start(self._builder.build(whole).net)
            else:
                lowest = min(line.standing for line in self._lines)
                line = min(
                    self._lines,
                    key=lambda one: math.log(one.idle + 1) + (one.standing / lowest - 1) / tactics.tolerance,
                )
                yield from self._follow(line, is_new=False)
                if line.dropped or (line.best and line.best.brief and not line.walk.lows[0]):
                    self._lines.remove(line)

    def _try_start(self, net: Net) -> Iterator[None]:
        line = PlanLine(self._layout, self._limits.max_sends or 0, self._tactics, self._random)
        self._slices[True] += 1
        yield
        if line.walk.start(net):
            yield from self._follow(line, is_new=True)
        if line.best and not line.dropped:
            self._lines = sorted([*self._lines, line], key=lambda one: one.standing)[:_LINES]

    def _follow(self, line: PlanLine, *, is_new: bool) -> Iterator[None]:
        line.bar = self._bar
        for found in line.excursion():
            self._slices[is_new] += 1
            for proved in found:
                self._offer(proved, line)
            yield
            if line.dropped:
                return

    def _offer(self, proved: Proved, line: PlanLine) -> None:
        line.bar = self._bar = min(self._bar, proved.messages)
        charges = Charges(proved.messages, proved.steps * self._layout.tick, proved.most_sends)
        self._referee.offer(Candidate(charges, proved.net, partial(self._drop, line)))

    def _drop(self, line: PlanLine) -> None:
        line.dropped = True
        self._bar = min((one.standing for one in self._lines if not one.dropped), default=math.inf)
