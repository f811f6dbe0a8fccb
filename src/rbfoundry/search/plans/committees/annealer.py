"""The native annealer for one committee. It releases the GIL, and returns after its work."""

from collections.abc import Generator, Iterator
from random import Random
from statistics import geometric_mean
from typing import Any

from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import BROADCAST, WIDTH, Gate, Net, Quorum, Term, delivery, slots
from rbfoundry.search.plans.committees import cases
from rbfoundry.search.plans.committees._native import ffi, lib
from rbfoundry.search.plans.committees.cases import Committee
from rbfoundry.search.plans.committees.choosing import KINDS, Wiring
from rbfoundry.search.plans.voting import Vote

_SLICE = 250_000  # of work, which takes about five milliseconds
_NO_PRICE = 1 << 30
import os
P=dict(h0=1.2,h1=0.1,toll=.6,late=0.5,up=1.15,down=0.95,cap=20,pat=10)|eval("dict(%s)"%os.environ.get("P",""))


class CommitteeAnnealer:
    def __init__(self, layout: Layout, most_sends: int, committee: Committee, vote: Vote, random: Random) -> None:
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
        self._network, self._arrays = _network(layout, most_sends)
        self._progress = ffi.new("Progress *", {"best_price": _NO_PRICE})
        native = lib.annealer_new(self._network, self._committee, self._progress, random.getrandbits(64))
        if native == ffi.NULL:
            raise MemoryError("there is no room for an annealer")
        self._native = ffi.gc(native, lib.annealer_free)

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

    def start(self, wiring: Wiring) -> bool:
        """False if no counts make it right."""
        return bool(lib.annealer_start(self._native, ffi.new("Wiring *", wiring)))

    def run(self, slices: int) -> Iterator[None]:
        """Cools the wiring, and yields after each slice."""
        layout = self._layout
        unit = geometric_mean(
            [p for node in range(layout.n) for row in [sorted(layout.prices[node][o] for o in ranks(layout.linked[node] & ~layout.near[node] or layout.linked[node] ^ 1 << node))] for p in row[: len(row) // 2 + 1]]
        )
        late, over = P["late"], 0
        lib.annealer_run(self._native, (1, 0, 1), 0)
        for left in range(slices, -slices // 2, -1):
            if left < 0 and not self._progress.excess:
                return
            heat = unit * P["h1"] * ((P["h0"] / P["h1"]) ** (left / slices) if left > slices // 20 else 0.1)
            for _ in range(rounds := 3 if layout.limit else 1):
                lib.annealer_run(self._native, (heat, P["toll"] * heat, late * unit), _SLICE // rounds)
                late = min(max(late * (P["up"] if self._progress.excess else P["down"]), P["late"]), P["cap"])
                over = over + 1 if self._progress.excess else 0
                if over > P["pat"] and self.charges:
                    lib.annealer_resume(self._native)
            yield

    def net(self) -> Generator[None, None, Net]:
        """The best plan, without the terms and inputs that it can do without."""
        lib.annealer_resume(self._native)
        for kind in (lib.FINAL, lib.VOTE, lib.UNIQUE):
            for node in range(self._layout.n):
                lib.annealer_tidy(self._native, KINDS * node + kind)
            yield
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
            relayed = gates[WIDTH * node + lib.UNIQUE] * self.committee.relays_votes
            gates[WIDTH * node + lib.VOTE] = terms(node, lib.VOTE, relay=False) + relayed
        if self._layout.sure_of_itself:
            gates[delivery(0)] = (Term((Quorum(1, BROADCAST),)),)
        return Net(self._layout.n, gates).pruned()


def _network(layout: Layout, most_sends: int) -> tuple[Any, Any]:
    """The native network, and the arrays that it points to."""
    units = {unit for model in layout.adversary.models for term in model.terms for unit in term.units}
    wide = [0, *sorted((unit for unit in units if unit.bit_count() > 1), key=int.bit_count, reverse=True)][: lib.UNITS]
    arrays = {
        "enough": ffi.from_buffer("uint8_t[]", layout.enough_writers),
        "silent_sets": ffi.new("uint16_t[]", layout.silent_sets),
    }
    fields = {
        "n": layout.n,
        "limit": layout.limit or 0,
        "most_sends": min(most_sends, layout.n * KINDS),
        "sure_of_itself": layout.sure_of_itself,
        "price": layout.prices,
        "delay": layout.ticks,
        "linked": layout.linked,
        "near": layout.near,
        "units": len(wide),
        "unit": wide,
        "silent_set_count": len(layout.silent_sets),
    }
    return ffi.new("Network *", fields | arrays), arrays
