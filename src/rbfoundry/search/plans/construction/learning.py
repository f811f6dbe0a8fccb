"""Finds a node's triggers: counts that hold on what it is sure to hear, and under no threat."""

from collections import defaultdict
from collections.abc import Iterable
from functools import reduce
from itertools import accumulate
from operator import and_, or_
from random import Random

from rbfoundry.core.protocol import MAX_TESTS, Test, ranks
from rbfoundry.search.plans.construction.circuit import Circuit, Inbox, Signal, Trigger, holding
from rbfoundry.search.plans.construction.runs import Threats
from rbfoundry.search.plans.layout import Layout


class Learner:
    """For one signal. It may count any other signal that the links can bring."""

    def __init__(
        self, circuit: Circuit, signal: Signal, threats: Threats, layout: Layout, random: Random
    ) -> None:
        self._circuit, self._signal, self._threats, self._random = circuit, signal, threats, random
        self._prices, linked = layout.prices[signal.node], layout.linked[signal.node]
        self._offered = [
            one for one in circuit.triggers if linked >> one.node & 1 and circuit.root(one) != signal
        ]
        self._every, self._shunned = threats.truthful[signal.node], 0
        self._unsafe, self._heard = 0, [0] * len(self._offered)  # lanes, for as long as no more is heard

    def learn(self, inbox: Inbox, wanted: int, most: float) -> bool:
        """Adds triggers for the `wanted` lanes that can safely have one. Returns whether there were any."""
        threats, added = self._threats, 0
        heard_before, self._heard = self._heard, [inbox[one.type][one.node] for one in self._offered]
        for before, now in zip(heard_before, self._heard, strict=True):
            if before is not now:
                self._unsafe ^= self._unsafe & (before ^ now)
        wanted ^= wanted & self._unsafe
        arrived = {one: lanes for one in self._offered if (lanes := inbox[one.type][one.node] & wanted)}
        wanted = reduce(or_, arrived.values(), 0)
        while wanted and added < most:
            lane = 1 << wanted.bit_length() - 1
            heard = [one for one, lanes in arrived.items() if lanes & lane]
            possible, wanted = reduce(and_, map(threats.may, heard), self._every), wanted ^ lane
            if threats.harm(possible):  # So is every lane with no more than the worst such threat can send.
                unsent = []
                for one in (one for one in arrived if one not in heard):
                    if threats.harm(fewer := possible & threats.may(one)):
                        possible = fewer
                    else:
                        unsent.append(arrived[one])
                left = wanted & reduce(or_, unsent, 0)
                self._unsafe, wanted = self._unsafe | lane | wanted ^ left, left
            else:
                self._shunned = 0 if possible & threats.shunned else threats.shunned
                ways = [(holding([way], inbox, wanted), way) for way in self._generalised(heard)]
                if ways:
                    met, best = max(ways, key=lambda way: way[0].bit_count())
                    self._circuit.triggers[self._signal] += (best,)
                    threats.allow(holding([best], threats.inbox, self._every))
                    wanted, added = wanted ^ met, added + 1
        return bool(added)

    def _generalised(self, heard: list[Signal]) -> list[Trigger]:
        """From the fewest of the signals that will do, and from those types counted among all senders."""
        offered, counts = _by_type(self._offered), _by_type(heard)
        tests = [
            Test(kind, nodes.bit_count(), nodes) for kind, nodes in _by_type(self._fewest(heard)).items()
        ]
        if len(tests) > MAX_TESTS:
            return []
        for place, (kind, count, nodes) in enumerate(tests):
            known = {test.senders for test in self._circuit.tests_at(self._signal.node) if test.type == kind}
            wider = sorted(
                (one for one in {offered[kind], *known} if not nodes & ~one), key=int.bit_count, reverse=True
            )
            if not any(self._try(tests, place, Test(kind, count, senders)) for senders in wider):
                others = [Signal(other, kind) for other in ranks(offered[kind] & ~nodes)]
                for other, _ in sorted(
                    others, key=lambda one: (one in self._circuit.sources, self._cost(one))
                ):
                    self._try(tests, place, Test(kind, count, tests[place].senders | 1 << other))
        whole = [Test(test.type, counts[test.type].bit_count(), offered[test.type]) for test in tests]
        if all(test.senders == offered[test.type] for test in tests) or not self._try(whole, 0, whole[0]):
            return [tuple(sorted(tests))]
        for place, (kind, count, nodes) in enumerate(whole):
            while count > 1 and self._try(whole, place, Test(kind, count - 1, nodes)):
                count -= 1
        return [tuple(sorted(tests)), tuple(sorted(whole))]

    def _fewest(self, heard: list[Signal]) -> list[Signal]:
        """None can be spared. Later stages, a node's own word and common types come first."""
        circuit, counts, may = self._circuit, _by_type(heard), self._threats.may

        def rank(one: Signal) -> tuple[float, ...]:
            is_forwarded, rarity = one in circuit.sources, -counts[one.type].bit_count()
            return -circuit.root(one).type, is_forwarded, rarity, one.type, self._cost(one)

        order, kept, lanes = sorted(heard, key=rank), list[Signal](), self._every
        earlier = list(accumulate(map(may, order), and_, initial=self._every))
        for place in reversed(range(len(order))):
            if not (place or kept) or not self._is_safe(lanes & earlier[place]):
                kept.append(order[place])
                lanes &= may(order[place])
        return kept

    def _try(self, tests: list[Test], place: int, test: Test) -> bool:
        """Puts the test in that place, if that is safe."""
        trial = (*tests[:place], *tests[place + 1 :], test)
        if is_safe := self._is_safe(holding([trial], self._threats.inbox, self._every)):
            tests[place] = test
        return is_safe

    def _is_safe(self, lanes: int) -> bool:
        return not (lanes & self._shunned or self._threats.harm(lanes))

    def _cost(self, signal: Signal) -> float:
        return self._prices[signal.node] * self._random.random()


def _by_type(some: Iterable[Signal]) -> dict[int, int]:
    senders: dict[int, int] = defaultdict(int)
    for node, kind in some:
        senders[kind] |= 1 << node
    return senders
