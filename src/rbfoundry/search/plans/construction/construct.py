"""Constructs one circuit, stage by stage. docs/internals/construction.md says why it is right."""

import math
from collections.abc import Iterator, Mapping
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
from rbfoundry.search.plans.construction.routing import Detour, Path, Router, random_lane
from rbfoundry.search.plans.construction.runs import Race, Runs, Threats
from rbfoundry.search.plans.construction.thinning import Need, need_of, thinned

_NOISE = 0.3
_FORWARDER = 3  # the sends that it counts as
_LANES_TRIED = 5  # the detour for the hardest of them often serves the rest
_MOST_FORWARDERS, _MOST_TRIGGERS = 120, 1500


class Construction:
    def __init__(self, cases: Cases, outline: Outline, random: Random) -> None:
        self._cases, self._layout, self._outline, self._random = cases, cases.layout, outline, random
        self.circuit = Circuit({BROADCAST: ((),)}, {})
        self._everyone = (1 << self._layout.n) - 1
        self._voters, self._core = signals(VOTE, outline.voters), signals(READY, outline.core)
        self._hearers = signals(DONE, self._everyone & ~(ORIGIN * self._layout.sure_of_itself))
        self._outvoted = cases.outvoted(outline)
        self._doubts = [Doubts(READY, outline, cases)]

    def run(self) -> Iterator[None]:
        """Yields every few milliseconds. Raises StuckError."""
        yield from self._build()
        if self._layout.limit:
            yield from self._hasten()
        yield from self._thin()

    def _build(self) -> Iterator[None]:
        cases, owed, [doubts] = self._cases, self._cases.owed(), self._doubts
        self._add(VOTE, self._everyone)
        self._add(DONE, self._everyone * cases.restarts)
        yield from self._establish(self._voters, owed, cases.invented)
        for signal in [*self._voters, *self.circuit.holders(VOTE)]:  # A needless helper takes up a type.
            heard = inputs(triggers := self.circuit.triggers[signal])
            helpers = [one for one in reversed(heard) if one not in (BROADCAST, *self._voters)]
            self.circuit.triggers[signal] = thinned(triggers, helpers, [need_of(signal, self.circuit, owed)])
            yield
        self.circuit = self.circuit.needed_for(self._voters)
        owed.reset()
        self._add(DONE, self._everyone * cases.restarts)
        self._add(READY, self._outline.core)
        yield from self._establish(self._core, owed, self._outvoted)
        yield from self._cure(doubts)
        self._add(DONE, self._everyone)
        for runs in (owed, cases.all_ready(self._outline.core)):
            yield from self._establish(self._hearers, runs, doubts.stalls)

    def _hasten(self) -> Iterator[None]:
        """Where some node is late, all learn to act on the first messages that allow it, and get shortcuts.

        Failing that, a hasty outline lets them be done on so many votes that the core must become ready.
        """
        race = self._cases.race()
        self._add(VOTE, self._everyone)
        race.spread(self.circuit)
        yield from self._shorten(race)
        if race.lacking(self._hearers) and self._outline.is_hasty:
            self._doubts.append(Doubts(VOTE, self._outline, self._cases))
            yield from self._cure(self._doubts[-1])
            yield from self._shorten(race)
        if race.lacking(self._hearers):
            raise StuckError("some node is late")

    def _shorten(self, race: Race) -> Iterator[None]:
        """Until no node is late, or no path lets any node act sooner in some run that ends late."""
        yield from self._hurry(race)
        while late := race.lacking(self._hearers):
            if not (paths := self._shortcut(race, random_lane(late, self._random))):
                return
            for path in paths:
                reduce(self.circuit.forwarder, path.through, path.source)
            self._require_room()
            yield from self._hurry(race)

    def _shortcut(self, race: Race, lane: int) -> list[Path]:
        """The cheapest by which a late node is done in time, or else some node is ready or votes sooner."""
        router, limit = self._router(race, lane), self._layout.limit or 0
        late = [one for one in self._hearers if race.waiting(one) >> lane & 1]

        def sooner(ends: list[Signal], threats: Threats) -> Iterator[Detour | None]:
            correct = (one for one in ends if race.table.alive[one.node] >> lane & 1)
            return (router.detour(one, threats, 0, router.sent.get(one, limit) - 1) for one in correct)

        for detours in (
            (router.detour(one, doubts.stalls, 0, limit) for one in late for doubts in self._doubts),
            sooner(self._core, self._outvoted),
            sooner(self._voters, self._cases.invented),
        ):
            if useful := [one for one in detours if one and one.paths]:
                return min(useful).paths
        return []

    def _thin(self) -> Iterator[None]:
        """Leaves out forwarders, the dearest messages, and triggers.

        In the lanes that this would make late, each signal must still be sent as soon as it was.
        """
        whole, race, critical = self.circuit, self._cases.race(), 0
        causes = race.causes(whole) if self._layout.limit else {}
        while True:
            self.circuit = whole.needed_for([*self._hearers, *self._core])
            timely = {one: (inbox, lanes & critical) for one, (inbox, lanes) in causes.items()}
            yield from self._thin_each(timely)
            self.circuit = self.circuit.needed_for(self._hearers)
            if causes:
                race.spread(self.circuit)
            if not (causes and (late := race.lacking(self._hearers) & ~critical)):
                return
            critical |= late

    def _hurry(self, race: Race) -> Iterator[None]:
        circuit, linked, late = self.circuit, self._layout.linked, race.lacking(self._hearers)
        threats = [(VOTE, self._cases.invented), (READY, self._outvoted)]
        threats += [(DONE, doubts.stalls) for doubts in self._doubts]
        learners = [
            (signal, self._learner(signal, one))
            for stage, one in threats
            for signal in circuit.holders(stage)
        ]
        for _, one in threats:
            one.follow(circuit)
        for node, news in race.play(circuit, {signal: linked[signal.node] for signal in circuit.triggers}):
            for signal, learner in learners:
                if signal.node == node and (wanted := late & news & race.waiting(signal)):
                    inbox = race.inbox(node)
                    wanted ^= holding(circuit.triggers[signal], inbox, wanted)
                    if learner.learn(inbox, wanted, math.inf):
                        self._require_room()
                        yield

    def _thin_each(self, timely: Mapping[Signal, Need]) -> Iterator[None]:
        cases, random = self._cases, self._random
        runs = [cases.all_ready(self._outline.core), owed := cases.owed()]
        for stage in reversed(STAGES):
            runs += map(self._cures_owed, self._doubts if stage == READY else ())
            holders = self.circuit.holders(stage)
            for signal in random.sample(holders, len(holders)):
                circuit = self.circuit
                needs = [need_of(signal, circuit, one) for one in ([owed] if stage == VOTE else runs)]
                needs += [timely[signal]] if signal in timely else []
                unwanted = self._worst_inputs(signal)
                circuit.triggers[signal] = thinned(circuit.triggers[signal], unwanted, needs)
                yield
            self.circuit = self.circuit.needed_for([*self._hearers, *self._core])

    def _worst_inputs(self, signal: Signal) -> list[Signal]:
        """Forwarders first, and then roughly the dearest messages. Or else those of the busiest senders."""
        circuit, prices = self.circuit, self._layout.prices[signal.node]
        sends = circuit.sends() if self._outline.spreads_sends else None

        def rank(one: Signal) -> tuple[float, ...]:
            is_forwarder, noise = one in circuit.sources, self._random.lognormvariate(0, _NOISE)
            if sends:
                return ((one.node != signal.node) * sends[one.node] + _FORWARDER * is_forwarder + noise,)
            return is_forwarder, prices[one.node] * noise

        return sorted(inputs(circuit.triggers[signal]), key=rank, reverse=True)

    def _cures_owed(self, doubts: Doubts) -> Runs:
        """The least lanes that are no stalls, and in which some node may be done."""
        circuit, stalls, lanes = self.circuit, doubts.stalls, 0
        stalls.follow(circuit)
        for signal in circuit.holders(DONE):
            for trigger in circuit.triggers[signal]:
                possible = holding([trigger], stalls.inbox, stalls.truthful[signal.node])
                lanes |= 0 if possible & stalls.barred else possible
        return doubts.runs_in(stalls.table.only(stalls.table.least(lanes)))

    def _add(self, stage: int, nodes: int) -> None:
        for signal in signals(stage, nodes):
            self.circuit.triggers.setdefault(signal, ())

    def _router(self, runs: Runs, lane: int) -> Router:
        return Router(self.circuit, runs, lane, self._layout, self._random, self._outline.spreads_sends)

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
        router = self._router(runs, lane)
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
