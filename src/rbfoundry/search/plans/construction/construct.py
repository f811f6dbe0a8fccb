"""Constructs one circuit, stage by stage. docs/internals/construction.md says why it is right."""

import math
from collections.abc import Iterator
from functools import reduce
from random import Random

from rbfoundry.core.protocol import ORIGIN
from rbfoundry.search.plans.construction.cases import Cases, Doubts, Outline
from rbfoundry.search.plans.construction.circuit import (
    BROADCAST,
    DONE,
    READY,
    STAGES,
    VOTE,
    Circuit,
    Signal,
    StuckError,
    holding,
    inputs,
    signals,
)
from rbfoundry.search.plans.construction.learning import Learner
from rbfoundry.search.plans.construction.routing import Detour, Router, random_lane
from rbfoundry.search.plans.construction.runs import Runs, Threats
from rbfoundry.search.plans.construction.thinning import Duty, Part, thinned

_NOISE = 0.3
_LANES_TRIED = 5  # the detour for the hardest of them often serves the rest
_MOST_FORWARDERS, _MOST_TRIGGERS = 100, 1500


class Construction:
    def __init__(self, cases: Cases, outline: Outline, random: Random) -> None:
        self._cases, self._layout, self._outline, self._random = cases, cases.layout, outline, random
        self.circuit = Circuit({BROADCAST: ((),)}, {})
        self._everyone = (1 << self._layout.n) - 1
        self._voters, self._core = signals(VOTE, outline.voters), signals(READY, outline.core)
        self._hearers = signals(DONE, self._everyone & ~(ORIGIN * self._layout.sure_of_itself))
        self._outvoted = cases.outvoted(outline)
        self._doubts = [Doubts(READY, outline, cases)]

    def build(self) -> Iterator[None]:
        """Yields every few milliseconds. Raises StuckError."""
        cases, owed, [doubts] = self._cases, self._cases.owed(), self._doubts
        self._open(VOTE, self._everyone)
        self._open(DONE, self._everyone * cases.restarts)
        yield from self._establish(self._voters, owed, cases.invented)
        helpers = [one for one in reversed(self.circuit.triggers) if one not in (BROADCAST, *self._voters)]
        self.circuit = yield from thinned(self.circuit, self._uses(helpers), [Duty(owed, self._voters)])
        self._open(DONE, self._everyone * cases.restarts)
        owed.reset()
        self._open(READY, self._outline.core)
        yield from self._establish(self._core, owed, self._outvoted)
        yield from self._cure(doubts)
        self._open(DONE, self._everyone)
        for runs in (owed, cases.all_ready(self._outline.core)):
            yield from self._establish(self._hearers, runs, doubts.stalls)

    def hasten(self) -> Iterator[None]:
        """Each node learns to act on the first messages that allow it. Raises StuckError if that is too late.

        It may also deliver on so many votes that the whole core must become ready.
        """
        race, circuit, linked = self._cases.race(), self.circuit, self._layout.linked
        if self._voters:
            self._doubts.append(Doubts(VOTE, self._outline, self._cases))
            yield from self._cure(self._doubts[-1])
        threats = [[self._cases.invented], [self._outvoted], [doubts.stalls for doubts in self._doubts]]
        learners = [
            (signal, self._learner(signal, one))
            for stage in STAGES
            for one in threats[stage]
            for signal in circuit.holders(stage)
        ]
        for some in threats:
            for one in some:
                one.follow(circuit)
        for node, news in race.play(circuit, {signal: linked[signal.node] for signal in circuit.triggers}):
            for signal, learner in learners:
                if signal.node == node and (wanted := news & race.waiting(signal)):
                    inbox = race.inbox(node)
                    learner.learn(inbox, wanted ^ holding(circuit.triggers[signal], inbox, wanted), math.inf)
            self._require_room()
            yield
        if race.lacking(self._hearers):
            raise StuckError("some node is late")

    def thin(self, *, messages: bool) -> Iterator[None]:
        """Leaves out forwarders, then if asked the dearest messages, and then triggers."""
        cases = self._cases
        owed = [cases.all_ready(self._outline.core), cases.owed(), *[cases.race()] * bool(self._layout.limit)]
        duties = [Duty(runs, self._hearers) for runs in owed]
        duties += [Duty(cases.all_ready(self._outline.core), self._core)]  # It keeps the core's signals.
        for stage in reversed(STAGES):
            if stage == READY:
                duties[:0] = map(self._cures_owed, self._doubts)
            circuit = self.circuit
            forwarders = [one for one in reversed(circuit.sources) if circuit.root(one).type == stage]
            groups = self._uses(forwarders) + (self._dearest_first(stage) if messages else [])
            self.circuit = circuit = yield from thinned(circuit, groups, duties)
            triggers = [(one, trigger) for one in circuit.holders(stage) for trigger in circuit.triggers[one]]
            triggers.sort(key=lambda part: -len(part[1]))
            self.circuit = yield from thinned(circuit, [[part] for part in triggers], duties)

    def _dearest_first(self, stage: int) -> list[list[Part]]:
        circuit, prices, random = self.circuit, self._layout.prices, self._random
        parts = [(one, other) for one in circuit.holders(stage) for other in inputs(circuit.triggers[one])]
        parts.sort(key=lambda part: -prices[part[0].node][part[1].node] * random.lognormvariate(0, _NOISE))
        return [[part] for part in parts]

    def _uses(self, some: list[Signal]) -> list[list[Part]]:
        readers = [(one, inputs(triggers)) for one, triggers in self.circuit.triggers.items()]
        return [[(one, signal) for one, heard in readers if signal in heard] for signal in some]

    def _cures_owed(self, doubts: Doubts) -> Duty:
        """The least lanes that are no stalls, and in which some node may be done."""
        circuit, stalls, lanes = self.circuit, doubts.stalls, 0
        stalls.follow(circuit)
        for signal in circuit.holders(DONE):
            for trigger in circuit.triggers[signal]:
                possible = holding([trigger], stalls.inbox, stalls.truthful[signal.node])
                lanes |= 0 if possible & stalls.barred else possible
        return Duty(doubts.runs_in(stalls.table.only(stalls.table.least(lanes))), self._core)

    def _open(self, stage: int, nodes: int) -> None:
        for signal in signals(stage, nodes):
            self.circuit.triggers.setdefault(signal, ())

    def _learner(self, signal: Signal, threats: Threats) -> Learner:
        return Learner(self.circuit, signal, threats, self._layout, self._random)

    def _establish(
        self, ends: list[Signal], runs: Runs, threats: Threats, wanted: int = -1
    ) -> Iterator[None]:
        """Until the correct nodes send these signals, which are of one stage, in all the wanted lanes."""
        while ends:
            yield from self._teach(ends[0].type, runs, threats, wanted)
            if not (stuck := wanted & runs.lacking(ends)):
                return
            detours = []
            for lane in {random_lane(stuck, self._random) for _ in range(_LANES_TRIED)}:
                detours.append(self._detour(ends[0].type, runs, lane, threats))
                yield
            _, paths, stalls = max(detours)
            for path in paths:
                reduce(self.circuit.forwarder, path.through, path.source)
            if stalls:
                yield from self._establish(self._core, self._doubts[0].runs, self._outvoted, stalls)
                yield from self._cure(self._doubts[0])
            elif not paths:
                raise StuckError("a trigger would need too many tests")

    def _teach(self, stage: int, runs: Runs, threats: Threats, wanted: int) -> Iterator[None]:
        """Each node in turn learns one trigger, so that none learns what it could have been told."""
        circuit, gained = self.circuit, True
        threats.follow(circuit)
        runs.spread(circuit)
        learners = {signal: self._learner(signal, threats) for signal in circuit.holders(stage)}
        while gained:
            gained = False
            for signal, learner in learners.items():
                lanes = wanted & runs.waiting(signal)
                if lanes and learner.learn(runs.inbox(signal.node), lanes, 1):
                    gained = True
                    runs.spread(circuit)
                    yield
            self._require_room()

    def _cure(self, doubts: Doubts) -> Iterator[None]:
        """Every stall that needs no further forwarder."""
        yield from self._teach(READY, doubts.runs, self._outvoted, doubts.curable)
        doubts.review(self.circuit)

    def _detour(self, stage: int, runs: Runs, lane: int, threats: Threats) -> Detour:
        """The cheapest that lets one more node act in this lane, perhaps once some stalls are cured."""
        router = Router(self.circuit, runs, lane, self._layout, self._random)
        stuck = (signal for signal in self.circuit.holders(stage) if runs.waiting(signal) >> lane & 1)
        excused = self._doubts[0].curable if stage == DONE else 0
        if not (detours := [*filter(None, (router.detour(signal, threats, excused) for signal in stuck))]):
            raise StuckError("some liars stand on every path")
        return min(detours, key=lambda detour: (detour.cost, detour.harm.bit_count()))

    def _require_room(self) -> None:
        circuit = self.circuit
        triggers = sum(map(len, circuit.triggers.values()))
        if len(circuit.sources) > _MOST_FORWARDERS or triggers > _MOST_TRIGGERS:
            raise StuckError("it has grown too large")
