"""One epoch's seats and protocols, and the four sets of members that the rules speak of."""

from collections.abc import Callable, Collection, Iterable, Mapping
from functools import cached_property
from itertools import repeat
from typing import TypeVar

from rbfoundry.controller.bundle import Plan
from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.certificates.quorums import Quorums
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.wire import Place
from rbfoundry.core.protocol import ranks

Value = TypeVar("Value", int, Place)


class Epoch(Quorums):
    """A seat belongs to a name, so an old key and its successor never count as two."""

    def __init__(self, certificate: Certificate) -> None:
        super().__init__(certificate)
        self.certificate, self.number = certificate, certificate.number
        self.seats: tuple[Peer | None, ...] = ()  # in the roster's order; None while a gone key has no heir
        self.bits: dict[Peer, int] = {}
        self.vacant = 0
        self.bundle = b""  # the digest of the one that it has
        self.plans: tuple[Plan, ...] = ()

    def seat(self, seats: Iterable[Peer | None]) -> None:
        self.seats = tuple(seats)
        self.bits = {peer: 1 << at for at, peer in enumerate(self.seats) if peer}
        self.vacant = self.everyone & ~sum(self.bits.values())

    def mask(self, peers: Iterable[Peer]) -> int:
        return sum(map(self.bits.get, peers, repeat(0)))

    def reach(self, is_set: "Set", values: Mapping[Peer, Value], floor: Value) -> Value:
        """The highest value above `floor` that such a set of this epoch has reached, or else `floor`."""
        bits, members = self.bits, 0
        above: dict[Value, int] = {}  # the members at each value, of which there are few
        for peer, value in values.items():
            if value > floor and peer in bits:
                above[value] = above.get(value, 0) | bits[peer]
        for value in sorted(above, reverse=True):
            members |= above[value]
            if is_set(self, members):
                return value
        return floor

    def names_but(self, peers: Iterable[Peer]) -> list[str]:
        present = self.mask(peers)
        return [name for at, name in enumerate(self.certificate.names) if not present >> at & 1]

    def outlives_faults(self, members: int) -> bool:
        return not self.may_all_fail(members)

    def is_strong(self, members: int) -> bool:
        """Whether they share with every quorum a member that has neither lied nor forgotten."""
        return members == self.everyone or (self.is_quorum(members) and not self.may_fail_in_turn(members))

    def may_fail_in_turn(self, members: int) -> bool:
        """Whether some of them may fail together, and all the rest at another time."""
        if self._placements:
            return any(self.may_all_fail(members & ~faulty) for faulty in self._faulty_sets)
        return members.bit_count() <= 2 * self._most_faults

    def mask_of(self, names: Collection[str]) -> int:
        return sum(1 << at for at, name in enumerate(self.certificate.names) if name in names)

    def may_fail_before(self, other: "Epoch", names: set[str]) -> bool:
        """Whether some of them may fail here, and all the rest there. Only a network tries every choice."""
        own = self.certificate.names
        placed = ({own[at] for at in ranks(faulty)} for faulty in self._faulty_sets)
        choices = placed if self._placements else [set(sorted(names)[: self._most_faults])]
        return any(other.may_all_fail(other.mask_of(names - faulty)) for faulty in choices)

    @cached_property
    def _faulty_sets(self) -> set[int]:
        return {placement.faulty for placement in self._placements}

    @cached_property
    def has_brief_quorums(self) -> bool:
        """Whether some quorum is not lasting, as in a pair."""
        if self._placements:
            return any(self.is_quorum(one.faulty) for one in self._placements)
        return self._n > 1 and self._n <= 2 * self._most_faults

    @cached_property
    def saves_votes(self) -> bool:
        """Whether an image is within the model beside all its liars, and a quorum could tell it its votes.

        A network is left out, since the messages would cross links that its plans have not priced.
        """
        return any(model.liars and model.crashes for model in self._models) and self.has_strong_quorums

    @cached_property
    def is_mixed(self) -> bool:
        return self.has_liars and self.has_mortal_witnesses

    @cached_property
    def has_mortal_witnesses(self) -> bool:
        """Whether some honest set can fail as a whole, because crashes are allowed."""
        if self._placements:
            return any(self.is_honest(placement.faulty) for placement in self._placements)
        return self._most_faults > self._most_liars

    @cached_property
    def has_strong_quorums(self) -> bool:
        if self._placements:
            return not any(self.may_fail_in_turn(self.everyone & ~faulty) for faulty in self._faulty_sets)
        return self._n > 3 * self._most_faults


Set = Callable[[Epoch, int], bool]
HONEST: Set = Epoch.is_honest
QUORUM: Set = Epoch.is_quorum
LASTING: Set = Epoch.is_lasting
SURVIVING: Set = Epoch.outlives_faults
