"""Wirings for the annealer to start from: drawn afresh, or read from a threshold circuit. None need be right.

A wiring says only who hears which signal. Node i owns slots 4i to 4i+3, one for each of the kinds that
native/annealer.h lists, and slot 0 is the origin's broadcast.
"""

from random import Random
from typing import NamedTuple

from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.search.nodes.net import BROADCAST, WIDTH, Gate, Net, delivery, is_delivery, reads, slots
from rbfoundry.search.plans._native import lib
from rbfoundry.search.plans.layout import Layout

KINDS: int = lib.KINDS


class Wiring(NamedTuple):
    heard: list[int]  # by each node
    flipped: list[int]  # for each slot, the exceptions to what a signal of its kind reads

    def readers(self, slot: int) -> int:
        return mask(node for node, signals in enumerate(self.heard) if signals >> slot & 1)

    def likely_voters(self) -> list[int]:
        """The nodes that send a vote: first those that count their own, and then the most widely heard."""
        readers = {node: self.readers(_vote(node)) for node in range(1, len(self.heard))}
        voters = filter(readers.get, readers)
        return sorted(voters, key=lambda node: (not readers[node] >> node & 1, -readers[node].bit_count()))


def blank(n: int) -> Wiring:
    return Wiring([0] * n, [0] * KINDS * n)


def read(net: Net, layout: Layout) -> Wiring:
    """A signal's kind is guessed from its gate. The guess is right for what an annealer has written."""
    gates = layout.within_links(net).gates
    kinds = {slot: _kind(gate, gates[delivery(slot // WIDTH)], layout) for slot, gate in gates.items()}

    kinds |= {slot: lib.UNIQUE * layout.origin_relays for slot in range(1, WIDTH) if slot in gates}

    def inputs(gate: Gate) -> int:
        return mask({KINDS * (slot // WIDTH) + kinds.get(slot, 0) for slot in slots(reads(gate))})

    (heard, flipped), used = blank(net.size), [0] * KINDS * net.size
    for slot, gate in gates.items():
        node, kind = slot // WIDTH, lib.FINAL if is_delivery(slot) else kinds[slot]
        heard[node] |= inputs(gate)
        for term in gate:
            used[KINDS * node + (max(kind, lib.UNIQUE) if term.relay else kind)] |= inputs((term,))
    for slot, signals in enumerate(used):
        node, kind = divmod(slot, KINDS)
        near = mask(one for one in slots(heard[node]) if layout.near[node] >> one // KINDS & 1)
        if signals and kind != lib.AUTHENTIC:
            flipped[slot] = signals ^ heard[node] ^ near * (kind == lib.HEARD)
    return Wiring(heard, flipped)


def fitted(wiring: Wiring, voters: int, layout: Layout, random: Random) -> Wiring:
    """With all that the annealer cannot do without.

    A voter that nobody hears is told by the origin and heard by all, and each node hears as many near nodes
    as Theorem N3 asks for. Of its own signals, a node hears only its vote.
    """
    unheard, heard = mask(node for node in ranks(voters) if not wiring.readers(_vote(node))), []
    for node, before in enumerate(wiring.heard):
        luck = [price * random.lognormvariate(0, 0.5) for price in layout.prices[node]]
        nearest = sorted(ranks(layout.linked[node] ^ 1 << node), key=luck.__getitem__)
        signals = [_vote(node)] * ((voters | ORIGIN) >> node & 1)
        if node or layout.origin_relays or not layout.sure_of_itself:
            signals += [slot for slot in slots(before) if slot // KINDS in nearest]
            signals += [0] * (unheard >> node & layout.linked[node] & ORIGIN)
            writers = mask({slot // KINDS for slot in signals} - {node})
            signals += [_vote(other) for other in nearest if unheard >> other & 1]
            for other in nearest:
                bit = node << layout.n | writers
                if node and not (writers >> other | layout.enough_writers[bit // 8] >> bit % 8) & 1:
                    writers |= 1 << other
                    signals.append(other and KINDS * other + lib.UNIQUE)
        heard.append(mask(list(dict.fromkeys(signals))[: lib.MOST_INPUTS]))
    return Wiring(heard, [signals & heard[slot // KINDS] for slot, signals in enumerate(wiring.flipped)])


def with_vote_moved(wiring: Wiring, old: int, new: int) -> Wiring:
    """Those that heard the old voter hear the new one, and the origin tells it."""
    moved = [
        signals ^ 1 << _vote(old) | 1 << _vote(new) if signals >> _vote(old) & 1 else signals
        for signals in wiring.heard
    ]
    moved[new] |= BROADCAST
    return wiring._replace(heard=moved)


def _vote(node: int) -> int:
    return int(KINDS * node + lib.AUTHENTIC)


def _kind(gate: Gate, delivering: Gate, layout: Layout) -> int:
    sends = [term for term in gate if not term.relay]
    lone = reads(tuple(term for term in sends if sum(least for least, _ in term.quorums) == 1))
    if lone & ~BROADCAST:
        return int(lib.HEARD)
    if lone or 0 < len(sends) < len(gate):
        return int(lib.AUTHENTIC)
    if not sends and layout.relays_final:
        is_final = {term.quorums for term in gate} == {term.quorums for term in delivering}
    else:
        is_final = bool(sends) and reads(gate) == reads(delivering)
    return int(lib.FINAL if is_final else lib.UNIQUE)
