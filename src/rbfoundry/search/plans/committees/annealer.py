"""The native annealer for one committee. It releases the GIL, and returns after its work."""

from collections.abc import Iterator
from random import Random

from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.net import BROADCAST, WIDTH, Gate, Net, Quorum, Term, delivery, slots
from rbfoundry.search.plans.committees import cases
from rbfoundry.search.plans.committees._native import ffi, lib
from rbfoundry.search.plans.committees.cases import Committee
from rbfoundry.search.plans.committees.choosing import KINDS, Wiring
from rbfoundry.search.plans.layout import Layout
from rbfoundry.search.plans.links import network_fields, usual_price
from rbfoundry.search.plans.tactics import CommitteeTactics
from rbfoundry.search.plans.voting import Vote

_SLICE = 270_000  # of work, which takes about three milliseconds
_MENDING_SLICE = 450_000
_NO_PRICE = 1 << 30
_ROUNDS = 3  # in a slice, if there is a limit on delay
_GAIN = 0.7  # of a lack
_QUENCH = 0.05  # of a run
_MOST_WEIGHT = 20  # units


class CommitteeAnnealer:
    def __init__(
        self, layout: Layout, most_sends: int, committee: Committee, vote: Vote, random: Random
    ) -> None:
        self._layout, self.committee = layout, committee
        placements = Random(0).sample(layout.placements, len(layout.placements))
        self._tables = [
            cases.forged(vote.voters, [one for one in vote.forgeries if not one.liars & ORIGIN]),
            cases.forged(vote.voters, vote.forgeries),
            cases.owed(committee, placements),
            cases.undecided(committee, placements),
        ]
        addresses = [ffi.cast("void *", table.ctypes.data) for table in self._tables]
        self._committee = ffi.new("Committee *", (*committee, [*map(len, self._tables)], addresses))
        units = _wide_units(layout)
        self._fields = network_fields(ffi, layout, most_sends) | {"units": len(units), "unit": units}
        self._network = ffi.new("Network *", self._fields)
        self._progress = ffi.new("Progress *", {"best_price": _NO_PRICE})
        native = lib.annealer_new(self._network, self._committee, self._progress, random.getrandbits(64))
        if native == ffi.NULL:
            raise MemoryError("there is no room for an annealer")
        self._native = ffi.gc(native, lib.free)

    @property
    def charges(self) -> Charges | None:
        """Of the cheapest plan so far that keeps the limits."""
        progress = self._progress
        if progress.best_price == _NO_PRICE:
            return None
        return Charges(progress.best_price, progress.best_delay * self._layout.tick, progress.best_sends)

    @property
    def best(self) -> Wiring:
        wiring = self._progress.best.wiring
        return Wiring(list(wiring.heard), list(wiring.source))

    @property
    def delay(self) -> int:
        """Of the present wiring, in ticks. One that is over the limit may be longer still."""
        return int(lib.annealer_delay(self._native))

    @property
    def lack(self) -> int:
        """How far the present wiring is from one that some counts make right."""
        return int(self._progress.lack)

    def start(self, wiring: Wiring) -> None:
        lib.annealer_start(self._native, ffi.new("Wiring *", wiring))

    def resume(self) -> None:
        """Goes back to the best plan, if there is one."""
        if self.charges:
            lib.annealer_resume(self._native)

    def mend(self, patience: float) -> Iterator[None]:
        """Edits the wiring until it has no lack, or so many slices have gained little."""
        progress, idle = self._progress, 0
        mark = progress.lack
        while progress.lack and idle < patience:
            lib.annealer_mend(self._native, _MENDING_SLICE)
            mark, idle = (progress.lack, 0) if progress.lack < _GAIN * mark else (mark, idle + 1)
            yield

    def run(self, slices: int, tactics: CommitteeTactics) -> Iterator[None]:
        """Cools the wiring, and yields after each slice. It may take half as many again to keep a limit."""
        unit, rounds = usual_price(self._layout), _ROUNDS if self._layout.limit else 1
        weight, rounds_over = tactics.late_weight, 0
        for left in range(slices, -slices // 2, -1):
            if left < 0 and not rounds_over:
                return
            heat = tactics.last_heat * (tactics.first_heat / tactics.last_heat) ** (left / slices)
            heat = unit * (heat if left > _QUENCH * slices else tactics.quench_heat)
            for _ in range(rounds):
                lib.annealer_run(self._native, (heat, tactics.toll * heat, weight * unit), _SLICE // rounds)
                rounds_over = rounds_over + 1 if self._progress.excess else 0
                weight *= tactics.late_growth ** (1 if rounds_over else -1 / _ROUNDS)
                weight = min(max(weight, tactics.late_weight), _MOST_WEIGHT)
                if rounds_over > tactics.patience and self.charges:
                    lib.annealer_resume(self._native)
            yield

    def net(self) -> Net:
        """The best plan, without the terms and inputs that it can do without."""
        lib.annealer_resume(self._native)
        for kind in (lib.FINAL, lib.VOTE, lib.UNIQUE):
            for node in range(self._layout.n):
                lib.annealer_tidy(self._native, KINDS * node + kind)
        plan, gates = self._progress.now, dict[int, Gate]()

        def place(slot: int) -> int:
            return WIDTH * (slot // KINDS) + slot % KINDS

        def terms(node: int, kind: int, *, relay: bool) -> Gate:
            gate = plan.gate[node][kind]
            return tuple(
                Term((Quorum(term.count, mask(map(place, slots(term.inputs)))),), relay)
                for term in gate.term[0 : gate.terms]
            )

        for slot, source in enumerate(plan.wiring.source):
            if source != slot:
                gates[place(slot)] = (Term((Quorum(1, 1 << place(source)),)),)
        for node in range(self._layout.n):
            gates[delivery(node)] = terms(node, lib.FINAL, relay=False)
            gates[WIDTH * node + lib.FINAL] = terms(node, lib.FINAL, relay=True)
        for node in ranks(self.committee.members):
            gates[WIDTH * node + lib.UNIQUE] = terms(node, lib.UNIQUE, relay=True)
        for node in ranks(self.committee.voters):
            knowing = Quorum(1, 1 << WIDTH * node + lib.UNIQUE)
            relayed = (Term((knowing,), relay=True),) * self.committee.relays_votes
            gates[WIDTH * node + lib.VOTE] = terms(node, lib.VOTE, relay=False) + relayed
        if self._layout.sure_of_itself:
            gates[delivery(0)] = (Term((Quorum(1, BROADCAST),)),)
        return Net(self._layout.n, gates).pruned()


def _wide_units(layout: Layout) -> list[int]:
    """No node, and then the largest sets that fail together."""
    units = {unit for model in layout.adversary.models for term in model.terms for unit in term.units}
    wide = sorted((unit for unit in sorted(units) if unit.bit_count() > 1), key=int.bit_count, reverse=True)
    return [0, *wide][: lib.UNITS]
