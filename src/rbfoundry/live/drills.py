"""Plans for single broadcasts under attack, each with its own placement of the faulty nodes. Does no I/O.

A drill's origin is node 0, and its values are 0 and 1. It runs in three phases, each until all is quiet: some
nodes hear value 1, then all hear value 0, then all hear value 1. Deliver steps come last. A rule tests one
value and only ever turns true, so the outcome does not depend on timing. No checker is asked: the plans know
only who listens to whom.
"""

from collections.abc import Iterator
from functools import reduce
from operator import or_
from random import Random

from msgspec import Struct

from rbfoundry.core.model import Model
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, mask, ranks

PHASES = 3
_MESSAGES = 50_000  # about what the drawn drills may cost in all
_DRAWN = (100, 600)

Reach = list[tuple[int, int]]  # by type: the nodes that get value 0, and those that get value 1


class Drill(Struct, array_like=True, frozen=True):
    """A liar sends all that `reach` has for it. A crasher's messages to any other nodes are lost."""

    liars: int
    crashers: int
    reach: dict[int, Reach]
    early: list[int]  # by type: the nodes that hear value 1 in the first phase
    rivals: int  # the nodes that deliver value 1 if they may deliver either


def plan_drills(protocol: Protocol, model: Model, seed: int, messages: int) -> list[Drill]:
    """Every size of camp against a few kinds of help, and then plans drawn from `seed`."""
    planner = _Planner(protocol, model, Random(seed))
    if not planner.faults or not protocol.types:
        return []
    count = min(max(_MESSAGES // max(messages, 1), _DRAWN[0]), _DRAWN[1])
    return [*planner.sweep(), *(planner.draw() for _ in range(count))]


class _Planner:
    def __init__(self, protocol: Protocol, model: Model, rng: Random) -> None:
        self.faults = min(model.f, model.n - 1)
        self._n, self._liars, self._rng, self._everyone = model.n, model.liars, rng, protocol.everyone
        self._types = range(len(protocol.types))
        self._first_types: set[int] = set()  # that the origin begins with
        self._targets = [[0] * len(self._types) for _ in range(model.n)]  # by sender and type
        self._listeners = [[0] * len(self._types) for _ in range(model.n)]
        crowds = {self._everyone}
        for rule in protocol.rules:
            if rule.action is not Action.DELIVER:
                self._first_types |= set() if rule.tests else {rule.type}
                for sender in ranks(rule.at):
                    self._targets[sender][rule.type] |= rule.targets(sender)
            for test in rule.tests:
                crowds.add(test.senders)
                for sender in ranks(test.senders):
                    self._listeners[sender][test.type] |= rule.at
        self._crowds = sorted(crowds - {ORIGIN})
        self._sends_to = [reduce(or_, targets, 0) for targets in self._targets]

    def sweep(self) -> Iterator[Drill]:
        """The attacks on a threshold: they need an exact size of camp, which a draw can miss."""
        everyone = self._everyone
        yield self._alike(list(range(1, self.faults + 1)), (0, everyone), (0, everyone), everyone)
        faulty, correct = list(range(self.faults)), range(self.faults, self._n)
        for size in range(len(correct) + 1):
            camp, rivals, favourite = mask(correct[:size]), mask(correct[size:]), 1 << correct[0]
            for later in (camp, rivals), (everyone, everyone), (favourite, rivals), (favourite, 0):
                yield self._alike(faulty, (camp, rivals), later, rivals)

    def _alike(self, faulty: list[int], first: tuple[int, int], later: tuple[int, int], rivals: int) -> Drill:
        reach = [first if kind in self._first_types else later for kind in self._types]
        return self._drill(faulty, dict.fromkeys(faulty, reach), [rivals] * len(reach), rivals)

    def _drill(self, faulty: list[int], reach: dict[int, Reach], early: list[int], rivals: int) -> Drill:
        return Drill(mask(faulty[: self._liars]), mask(faulty[self._liars :]), reach, early, rivals)

    def draw(self) -> Drill:
        rng, faulty, everyone = self._rng, self._place(), self._everyone
        liars, crashers = faulty[: self._liars], mask(faulty[self._liars :])
        favourites = ranks(everyone & ~mask(faulty))
        rng.shuffle(favourites)
        camp = self._some(favourites, self._sends_to[0])
        camp |= crashers & rng.choice((everyone, rng.getrandbits(self._n)))
        rivals = everyone & ~camp if 0 in liars or rng.random() < 0.5 else everyone
        two_values = liars and rng.random() < 0.5
        reach: dict[int, Reach] = {node: [] for node in faulty}
        for kind in self._types:
            is_first, as_one = kind in self._first_types, rng.random() < 0.85
            if rng.random() < 0.15:
                favourites.reverse()
            audience = reduce(
                or_, ((self._listeners if node in liars else self._targets)[node][kind] for node in faulty)
            )
            for node in faulty:
                if node == faulty[0] or not as_one:
                    choices = camp, self._some(favourites, audience), everyone, 0
                    (zero,) = rng.choices(choices, (12, 1, 1, 1) if is_first else (0.5, 6, 1, 1.5))
                    (one,) = rng.choices((rivals, everyone), (4, 1) if is_first else (1, 1))
                    zero |= rng.choice((crashers, crashers, crashers, 0))
                reach[node].append((zero, one if two_values else 0))
        early = [
            rivals if kind in self._first_types else rng.choice((0, rivals, everyone)) for kind in self._types
        ]
        return self._drill(faulty, reach, early, rng.choice((rivals, rng.getrandbits(self._n))))

    def _some(self, favourites: list[int], audience: int) -> int:
        """The first few `favourites` in the `audience`: often one, half, or all but one."""
        members = [node for node in favourites if audience >> node & 1] or favourites
        total, rng = len(members), self._rng
        sizes = 1, rng.randint(1, 3), total // 2, total - 1, rng.randint(1, total), rng.randint(1, total)
        return mask(members[: rng.choice(sizes)])

    def _place(self) -> list[int]:
        """Liars first. The worst are all in one set, all senders to one node, or a chain of senders."""
        rng = self._rng
        faulty, style = [0] * (rng.random() < 0.85), rng.choice(("set", "senders", "chain"))
        crowd = rng.choice(self._crowds)
        if style == "senders":
            victim = rng.randrange(self._n)
            crowd = mask(node for node, to in enumerate(self._sends_to) if to >> victim & 1)
        while len(faulty) < self.faults:
            if style == "chain":
                crowd = self._sends_to[faulty[-1] if faulty else 0]
            free = self._everyone & ~mask(faulty) & ~ORIGIN
            faulty.append(rng.choice(ranks(crowd & free or free)))
        if rng.random() < 0.2:
            rng.shuffle(faulty)
        return faulty
