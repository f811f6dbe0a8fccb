"""Where one process looks for the five replicas of the ledger that it was told.

A list gives the first contact. Where it names an address that a seat has left, the seat's own is used. That
comes from a roster in the log, from another process, or from an operator who announces a move. An address
only says where to send, so a wrong one costs time and no record. `net/directory.py` does the asking.
"""

from collections.abc import Sequence

from rbfoundry.ledger.seats import FIRST_SEATS, Seat, Seats


class AddressBook:
    def __init__(self, ledger: str, listed: Sequence[str], *, is_local: bool = False) -> None:
        """The five replicas of a ledger that `is_local` are always started as one, on any free ports."""
        self.ledger, self.listed, self.is_local = ledger, tuple(listed), is_local
        self.seats = FIRST_SEATS
        """The latest of each that has moved, to or from the listed address."""
        self.is_vouched = False
        """An operator has said that this replica's earlier folder never starts again."""
        self.coordinators: dict[int, str] = {}
        """The addresses of those that have called this replica, by number."""

    def route(self, index: int) -> str:
        return self.seats[index].address or self.listed[index]

    def has_left(self, index: int) -> bool:
        """Whether the listed address is one that this replica has moved away from."""
        return self.route(index) != self.listed[index]

    def announcement(self, index: int, address: str, former: Sequence[str] = (), version: int = 0) -> Seats:
        """The seats after a move, which outranks that version and all that is known here."""
        last = self.seats[index]
        left = {*former, self.listed[index], self.route(index), *last.left} - {address}
        moved = Seat(max(last.version, version), address, None, tuple(sorted(left)), True, last.announced + 1)
        return (*self.seats[:index], moved, *self.seats[index + 1 :])

    def learn(self, seats: Seats) -> None:
        if (merged := merge(self.listed, self.seats, seats)) != self.seats:
            self.seats = merged
            self._changed()

    def _changed(self) -> None:
        """A subclass redirects its connections."""


def merge(listed: Sequence[str], known: Seats, told: Seats) -> Seats:
    """A seat that says nothing of the listed address is older than the list, or is a copy's."""
    return tuple(
        new
        if new.redirects and new.address and address in (new.address, *new.left) and new.rank > old.rank
        else old
        for address, old, new in zip(listed, known, told, strict=True)
    )
