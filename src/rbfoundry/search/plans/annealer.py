"""The native annealer, which searches over who hears whom. It releases the GIL, and returns after its work.

A wiring holds no rule. Each signal is of one of four kinds, which say what its sender knows of the value, and
is sent on whatever gives its sender that knowledge. native/annealer.h lists the kinds.
"""

import math
from collections.abc import Generator, Iterator
from functools import lru_cache, reduce
from itertools import accumulate
from operator import or_
from random import Random
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from rbfoundry.core.families import family_of, subsets
from rbfoundry.core.pairs import partners, rows
from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.net import BROADCAST, WIDTH, Gate, Net, Quorum, Term, delivery, slots
from rbfoundry.search.plans._native import ffi, lib
from rbfoundry.search.plans.layout import Layout
from rbfoundry.search.plans.links import network_fields, usual_price
from rbfoundry.search.plans.tactics import Cooling
from rbfoundry.search.plans.terms import Product, products, table_of
from rbfoundry.search.plans.voting import Vote
from rbfoundry.search.plans.wirings import KINDS, Wiring

_SLICE = 10_000  # of work, which takes about three milliseconds
_NO_PRICE = 1 << 30
_RECENT_SLICES = 4
_THINNINGS = 12


class Annealed(NamedTuple):
    vote: Vote
    wiring: Wiring
    energy: float = _NO_PRICE  # its price, and more if it has flaws
    charges: Charges | None = None  # if it was proved within the limits

    @property
    def is_new(self) -> bool:
        return self.energy == _NO_PRICE


Traces = NDArray[np.uint16]
"""A row for each `Trace` of native/annealer.h."""
TRACE_WORDS: int = ffi.sizeof("Trace") // 2


class Annealer:
    """Its pool of scenarios lasts from one run to the next. One run must end before another begins."""

    def __init__(self, layout: Layout, most_sends: int, cooling: Cooling, random: Random) -> None:
        self._layout, self._unit, self._random = layout, usual_price(layout), random
        self._network, self._arrays = _network(layout, most_sends)
        self._tactics, self._progress = ffi.new("Tactics *"), ffi.new("Progress *")
        native = lib.annealer_new(self._network, self._tactics, self._progress, random.getrandbits(64))
        if native == ffi.NULL:
            raise MemoryError("there is no room for an annealer")
        self._native = ffi.gc(native, lib.free)
        self.take(cooling)

    def take(self, cooling: Cooling) -> None:
        """For the runs from now on."""
        self._cooling, self._tactics[0] = cooling, _tactics(cooling)[0]
        self._steer(self._unit, cooling.first_heat, 1)

    def traces(self, most: int) -> Traces:
        """Of the scenarios that have stopped edits most lately."""
        traces = np.zeros((most, TRACE_WORDS), np.uint16)
        return traces[: lib.annealer_take_traces(self._native, ffi.from_buffer("Trace[]", traces), most)]

    def give_traces(self, traces: Traces) -> None:
        lib.annealer_give_traces(self._native, ffi.from_buffer("Trace[]", traces), len(traces))

    @property
    def flaws_left(self) -> int:
        """Of the wiring at which the last run ended."""
        return int(self._progress.flaws)

    def flaws(self, annealed: Annealed) -> float:
        """How many of the known scenarios beat it."""
        return self._progress.flaws if self._load(annealed) else math.inf

    def run(
        self, start: Annealed, slices: int, warmth: float = 1, bar: float = math.inf, enough: float = 0
    ) -> Generator[None, None, Annealed]:
        """Yields after each slice. With less `warmth` than 1, it leaves out the hottest part of the cooling.

        A wiring with many flaws, or whose mends take it above the `bar`, is returned as it cooled.
        """
        cooling, progress = self._cooling, self._progress
        unit = self._unit * self._random.lognormvariate(0, cooling.spread)
        self._steer(unit, cooling.first_heat, 1)
        progress.best_price = _NO_PRICE
        if not self._load(start):
            yield
            return start
        for left in range(slices, 0, -1):
            if progress.best_price <= enough and cooling.keeps_start:
                return self._best(start.vote)
            heat = cooling.last_heat * (cooling.first_heat / cooling.last_heat) ** (warmth * left / slices)
            yield from self._slice(unit, heat, 1)
        if not cooling.keeps_start:
            progress.best_price = _NO_PRICE
        energy = progress.price * cooling.doubt + unit * cooling.flaw_price * progress.flaws
        cooled, ending = (
            Annealed(start.vote, self._copy(progress.now), energy),
            round(cooling.least_ending + cooling.ending * slices),
        )
        is_hopeful, recent_price = progress.flaws <= cooling.most_flaws, progress.price
        fewest, proofs, gained = math.inf, progress.proofs, 0
        for done in range(round(cooling.overtime * ending) if is_hopeful else 0):
            if progress.flaws < fewest or progress.proofs > proofs:
                fewest, proofs, gained = min(fewest, progress.flaws), progress.proofs, done
            elif done > gained + cooling.patience * ending:
                break
            recent_price += (progress.price - recent_price) / _RECENT_SLICES
            is_mended = done >= ending and progress.best_price <= progress.price + unit
            if is_mended or progress.best_price <= enough or recent_price >= bar * cooling.doubt:
                break
            yield from self._slice(unit, cooling.last_heat, cooling.pressure ** min((done + 1) / ending, 2))
        if progress.best_price == _NO_PRICE:
            return cooled
        if enough < progress.best_price < bar * cooling.doubt:
            self._load(self._best(start.vote))
            yield from self._quench(unit, 3 + round(cooling.quench * slices))
        return self._best(start.vote)

    def net(self, annealed: Annealed) -> Net | None:
        """Its rules as a threshold circuit, without the terms that a proved wiring can do without.

        A proof for each term would take seconds. So terms go if the known scenarios allow it, and one proof
        then confirms them all, or adds scenarios for another try.
        """
        for left in range(_THINNINGS if annealed.charges else 0, -1, -1):
            if not self._load(annealed):
                return None
            net = self._net(annealed, spare=left > 0)
            if not left or lib.annealer_confirm(self._native):
                break
        return net

    def _net(self, annealed: Annealed, *, spare: bool) -> Net:
        gates: dict[int, Gate] = {}
        sent, relays_final = reduce(or_, annealed.wiring.heard), self._layout.relays_final
        for node in range(self._layout.n):
            first = KINDS * node
            final = self._terms(first + lib.FINAL, relay=False, thin=spare)
            gates[WIDTH * node + lib.FINAL] = tuple(term._replace(relay=relays_final) for term in final)
            gates[delivery(node)] = final
            if kinds := [kind for kind in range(lib.FINAL) if (sent & ~BROADCAST) >> first + kind & 1]:
                unique = self._terms(first + lib.UNIQUE, relay=True, thin=spare)
                for kind in kinds:
                    gates[WIDTH * node + kind] = unique
                    if kind != lib.UNIQUE:
                        gates[WIDTH * node + kind] += self._terms(first + kind, relay=False, thin=spare)
        if self._layout.sure_of_itself:
            gates[delivery(0)] = (Term((Quorum(1, BROADCAST),)),)
        return Net(self._layout.n, gates).pruned()

    def _quench(self, unit: float, slices: int) -> Iterator[None]:
        cooling, progress = self._cooling, self._progress
        while slices:
            price = progress.best_price
            yield from self._slice(unit, cooling.quench_heat, cooling.pressure)
            slices = max(slices - 1, cooling.quench_patience * (progress.best_price < price))

    def _terms(self, slot: int, *, relay: bool, thin: bool) -> Gate:
        reads, table = self._condition(slot)
        inputs = list(slots(reads))
        chosen = list(products(table, len(inputs)))
        for product in chosen[::-1] if thin and len(chosen) > (slot % KINDS >= lib.UNIQUE) else ():
            fewer = reduce(or_, (table_of(one, len(inputs)) for one in chosen if one != product), 0)
            narrower = ffi.new("Condition *", [reads])
            ffi.buffer(narrower.table)[:] = fewer.to_bytes(8 * lib.TABLE_WORDS, "little")
            if lib.annealer_narrow(self._native, slot, narrower):
                chosen.remove(product)
        places = [WIDTH * (signal // KINDS) + signal % KINDS for signal in inputs]

        def term(product: Product) -> Term:
            return Term(tuple(Quorum(k, mask(places[i] for i in ranks(some))) for k, some in product), relay)

        return tuple(map(term, chosen))

    def _best(self, vote: Vote) -> Annealed:
        progress = self._progress
        charges = Charges(progress.best_price, progress.best_delay * self._layout.tick, progress.best_sends)
        return Annealed(vote, self._copy(progress.best), charges.price, charges)

    def _copy(self, native: Any) -> Wiring:
        return Wiring(list(native.heard)[: self._layout.n], list(native.flipped)[: KINDS * self._layout.n])

    def _condition(self, slot: int) -> tuple[int, int]:
        condition = lib.annealer_condition(self._native, slot)
        table = int.from_bytes(ffi.buffer(condition.table), "little")
        return condition.reads, table & (1 << (1 << condition.reads.bit_count())) - 1

    def _load(self, annealed: Annealed) -> bool:
        forgeries = annealed.vote.forgeries
        honest = sum(not liars & ORIGIN for liars, _ in forgeries)
        native = ffi.new("Forgery[]", forgeries)
        return bool(
            lib.annealer_start(
                self._native, ffi.new("Wiring *", annealed.wiring), native, honest, len(forgeries)
            )
        )

    def _slice(self, unit: float, heat: float, pressure: float) -> Iterator[None]:
        self._steer(unit, heat, pressure)
        lib.annealer_run(self._native, _SLICE)
        yield

    def _steer(self, unit: float, heat: float, pressure: float) -> None:
        cooling, native = self._cooling, self._tactics
        native.heat = unit * heat
        native.toll, native.flip_toll = cooling.toll * native.heat, cooling.flip_toll * native.heat
        native.weight = unit * cooling.weight * pressure**cooling.firmness
        native.late_weight = unit * cooling.late_weight
        native.rise, native.late_rise = unit * pressure * cooling.rise, unit * pressure * cooling.late_rise
        native.growth = cooling.growth * pressure
        native.focus = cooling.focus if pressure == 1 else cooling.ending_focus
        native.tidying = heat == cooling.quench_heat
        native.step_toll = cooling.step_toll * native.heat * (cooling.quench_toll if native.tidying else 1)


def _tactics(cooling: Cooling) -> Any:
    running = list(accumulate(astuple(cooling.odds)))
    ends = [0] + [round(lib.ODDS_TABLE * odds / running[-1]) for odds in running]
    edits = [edit for edit in range(lib.EDIT_KINDS) for _ in range(ends[edit], ends[edit + 1])]
    names = "again starving decay promotion restraint haste haste_again near_miss hope proof_states"
    fields = {
        "edits": edits,
        "further_audits": cooling.further_audits,
        "audit_states": round(cooling.audit_states),
        "reweigh_period": round(cooling.reweigh_period),
    }
    return ffi.new("Tactics *", fields | {name: getattr(cooling, name) for name in names.split()})


@lru_cache(maxsize=2)
def _network(layout: Layout, most_sends: int) -> tuple[Any, Any]:
    """The native network, and the arrays that it points to."""
    n, placements = layout.n, Random(0).sample(layout.placements, len(layout.placements))
    placements.sort(key=lambda one: not one.faulty & ORIGIN)
    faults = {(one.faulty, one.cut) for one in placements}

    def unheard(node: int) -> Iterator[int]:
        return (nodes | partners(cut, node) for nodes, cut in faults if not nodes >> node & 1)

    can_fail = sum(subsets(family_of(unheard(node), n), n) << (node << n) for node in range(n))
    fields = network_fields(ffi, layout, most_sends) | {
        "can_fail": ffi.from_buffer("uint8_t[]", can_fail.to_bytes((n << n) // 8 + 1, "little")),
        "placements": ffi.new("Placement[]", [(*one[:3], rows(one.cut)) for one in placements]),
        "origin_relays": layout.origin_relays,
        "hostile": sum(one.faulty & ORIGIN for one in placements),
        "placement_count": len(placements),
    }
    return ffi.new("Network *", fields), fields
