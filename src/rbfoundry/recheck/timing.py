"""The re-checker's own `delay` and `steps` for listed placements. It plays all of them, with no shortcut.

The runs go side by side: a set of runs is an integer with one bit for each set of silent nodes and cut.
"""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterable

from rbfoundry.recheck.reader import ORIGIN, Placement, Rule, Test, pair, ranks
from rbfoundry.recheck.solver import check_clock

Message = tuple[int, int, str]
"""A sender, a receiver and a type."""


class _Runs:
    def __init__(
        self, n: int, rules: tuple[Rule, ...], runs: list[tuple[int, int]], takes: Callable[[int, int], int]
    ) -> None:
        self._takes = takes
        self._awake = [int("".join("10"[silent >> node & 1] for silent, _ in runs), 2) for node in range(n)]
        with_cut: dict[int, int] = defaultdict(int)
        for bit, (_, cut) in enumerate(reversed(runs)):
            with_cut[cut] |= 1 << bit
        self._lost = [  # by sender and receiver, the runs in which that pair is cut
            [sum(with_cut[cut] for cut in with_cut if cut & pair(sender, to)) for to in range(n)]
            for sender in range(n)
        ]
        self.waiting = self._awake.copy()  # by node, the runs in which it is correct and has not delivered
        self.now = 0
        self.times: list[int] = []  # a heap of the keys of `_arriving`
        self._arriving: dict[int, dict[Message, int]] = {}
        self._sent: dict[Message, int] = defaultdict(int)
        # By node and type: for each test, the runs in which at least 0, 1, 2... of its senders were heard.
        self._heard: dict[tuple[int, str], dict[Test, list[int]]] = defaultdict(dict)
        self._listening: dict[tuple[int, Test], list[Rule]] = defaultdict(list)
        for rule in rules:
            for node in ranks(rule.at):
                for test in rule.tests:
                    self._heard[node, test.type][test] = [self._awake[node]] + [0] * min(
                        test.threshold, n + 1
                    )
                    self._listening[node, test].append(rule)
                if not rule.tests:
                    self._act(node, rule)

    def _act(self, node: int, rule: Rule) -> None:
        runs = self._awake[node]
        for test in rule.tests:
            runs &= self._heard[node, test.type][test][-1]
        if rule.action == "deliver":
            self.waiting[node] &= ~runs
            return
        for target in ranks(rule.targets[node] if runs else 0):
            message, time = (node, target, rule.type), self.now + self._takes(node, target)
            if fresh := runs & ~self._sent[message] & ~self._lost[node][target]:
                self._sent[message] |= fresh
                if time not in self._arriving:
                    self._arriving[time] = defaultdict(int)
                    heapq.heappush(self.times, time)
                self._arriving[time][message] |= fresh

    def advance(self) -> None:
        """Let the next messages arrive, and their receivers act."""
        self.now = heapq.heappop(self.times)
        grown = set[tuple[int, Test]]()
        for (sender, node, kind), runs in self._arriving.pop(self.now).items():
            for test, at_least in self._heard[node, kind].items():
                if test.senders >> sender & 1:
                    before = at_least[-1]
                    for count in range(len(at_least) - 1, 0, -1):
                        at_least[count] |= at_least[count - 1] & runs
                    if at_least[-1] != before:
                        grown.add((node, test))
        for node, test in grown:
            for rule in self._listening[node, test]:
                self._act(node, rule)


def last_delivery(
    n: int,
    rules: tuple[Rule, ...],
    placements: Iterable[Placement],
    takes: Callable[[int, int], int],
    deadline: float,
) -> int | None:
    """When the last correct node delivers, in the worst placement with a correct origin, or None for never.

    The faulty nodes are silent, a cut pair carries nothing, and `takes(sender, receiver)` is the time that a
    message needs.
    """
    distinct = {(each.faulty, each.cut) for each in placements if not each.faulty & ORIGIN}
    runs = _Runs(n, rules, sorted(distinct), takes)
    while any(runs.waiting):
        if not runs.times:
            return None
        check_clock(deadline)
        runs.advance()
    return runs.now
