"""Which disk holds each of the five seats, and at which address.

A replica that gets another address may leave a folder behind, and three such folders look like a ledger that
has lost two disks. So the seats are written in the log, as a *roster*, and only a seated disk counts.

- A disk that is empty, or is not at its seat's address, has no seat. The leader seats it under the random
  number of its incarnation, and it counts once three other seated disks have saved that entry.
- So of any three folders that were left, one knows that the first has lost its seat. A cold start needs three
  seated disks, and does not begin if any voter's log shows that another voter was left behind.
- Five folders that all have new addresses have moved together, or are a copy. They keep their seats.

A ledger that was just formatted, restored or upgraded has no roster, and any disk with its data is seated.
Any of those may have been left behind, so its first start needs all five. A follower that must copy the
winner's state takes no entry meanwhile, so it is *told* the roster and saves that beside its log. A told
roster counts as if that leader's first entry were in the log.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Annotated, NamedTuple, Protocol

import msgspec
from msgspec.structs import replace

from rbfoundry.ledger.disk import QUORUM, REPLICAS, ROSTER_MARK, Entry, Log, Position, Ticket

_READ_BYTES = 1 << 20


class Seat(NamedTuple):
    version: int = 0
    """Rises with each change."""
    address: str = ""
    """As its replica writes it. Empty if any will do, as in a folder that `up` runs on free ports."""
    disk: int | None = 0
    """The id of the disk that holds it. None in an operator's announcement of a move."""
    left: tuple[str, ...] = ()
    """The addresses that the seat has moved away from. The empty one is the folder that `up` runs."""
    redirects: bool = False
    """Lists that name one of those lead here. Not once all five have moved together, as a copy does."""
    announced: int = 0
    """Counts the announcements since that version, so that the next in the log outranks them all."""

    @property
    def rank(self) -> tuple[int, int, str]:
        return self.version, self.announced, self.address


Seats = Annotated[tuple[Seat, ...], msgspec.Meta(min_length=REPLICAS, max_length=REPLICAS)]
FIRST_SEATS: Seats = (Seat(),) * REPLICAS


class Roster(msgspec.Struct, frozen=True):
    ledger: str = ""
    """A restored ledger ignores its source's rosters. Empty if the ledger has had none."""
    seats: Seats = FIRST_SEATS
    coordinators: dict[int, str] = {}
    """Their addresses by number, at which the leader tells them of moves."""
    told_in: int = 0
    """The view whose leader told it to a follower. It is 0 in a log."""

    def entry(self) -> bytes:
        return ROSTER_MARK + msgspec.msgpack.encode(self)


def roster_of(entry: bytes) -> Roster:
    return msgspec.msgpack.decode(entry[len(ROSTER_MARK) :], type=Roster) if entry else Roster()


class Tenant(NamedTuple):
    """A replica's word on its own disk and address."""

    ticket: Ticket | None = None
    address: str = ""
    is_vouched: bool = False
    """An operator has said that no folder at the seat's earlier address ever starts again."""
    is_announced: bool = False
    """An operator has moved the replica here. A folder that was left here then counts as a lost disk."""

    def holds(self, seat: Seat) -> bool:
        is_there = self.is_vouched or seat.address in ("", self.address)
        return is_there and self.ticket is not None and self.ticket.disk == seat.disk


class Voter(Protocol):
    """What a replica says of its disk in a cold start."""

    @property
    def blank(self) -> bool: ...

    @property
    def last(self) -> Position: ...

    @property
    def tenant(self) -> Tenant: ...

    @property
    def roster(self) -> Roster: ...


def in_force(winner: Voter, voters: Iterable[Voter]) -> Roster:
    """The winner's roster, unless a voter was told one in a later view than its log ends in."""
    told = max((voter.roster for voter in voters), key=lambda roster: roster.told_in)
    return replace(told if told.told_in > winner.last.view else winner.roster, told_in=0)


def left_behind(voters: Mapping[int, Voter]) -> set[int]:
    """Those from whose address some voter's log has moved their seat, and no later log has moved it back."""

    def is_left(index: int, tenant: Tenant) -> bool:
        if tenant.ticket is None or tenant.is_vouched:
            return False
        seats = [voter.roster.seats[index] for voter in voters.values()]
        last_there = max([tenant.ticket.version, *(s.version for s in seats if s.address == tenant.address)])
        return any(tenant.address in seat.left and seat.version > last_there for seat in seats)

    return {index for index, voter in voters.items() if is_left(index, voter.tenant)}


def at_cold_start(roster: Roster, voters: Mapping[int, Voter]) -> Roster:
    """The winner's roster, less its addresses if all five have new ones. A copy must call no original."""
    if any(roster.seats[index].address in ("", voter.tenant.address) for index, voter in voters.items()):
        return roster
    return Roster(roster.ledger, tuple(seat._replace(address="", redirects=False) for seat in roster.seats))


def seated(roster: Roster, voters: Mapping[int, Voter]) -> set[int]:
    """Those that hold data, and their seats in the winner's `roster`."""
    seats = at_cold_start(roster, voters).seats
    holders = {i for i, voter in voters.items() if not voter.blank and voter.tenant.holds(seats[i])}
    if any(seat.address for seat in seats):  # The seats with none are then in the folder that `up` runs.
        moved = (i for i, voter in voters.items() if voter.tenant.address and not voter.tenant.is_vouched)
        holders -= {i for i in moved if not seats[i].address}
    return holders - left_behind(voters)


def in_the_way(voters: Mapping[int, Voter]) -> set[int]:
    """Left folders whose replicas' present disks may be elsewhere, with records that the voters lack."""
    return {index for index in left_behind(voters) if not voters[index].tenant.is_announced}


def disks_needed(roster: Roster, voters: Iterable[Voter]) -> int:
    return REPLICAS if not roster.ledger and any(voter.tenant.address for voter in voters) else QUORUM


def may_start(winner: Voter, voters: Mapping[int, Voter]) -> bool:
    roster = in_force(winner, voters.values())
    return not in_the_way(voters) and len(seated(roster, voters)) >= disks_needed(roster, voters.values())


def seat_for(tenant: Tenant, incarnation: int, seat: Seat, announced: Seat, route: str) -> Seat:
    """What `seat` must become for a replica that the leader reaches at `route`.

    `announced` is the latest move that the leader has heard of. The replica's own list may be older.
    """
    if seat.disk == incarnation or (tenant.holds(seat) and tenant.address in ("", seat.address)):
        return seat
    is_outdated = bool(tenant.address) and tenant.address in announced.left and not tenant.holds(seat)
    address = announced.address if is_outdated else tenant.address
    left = set(announced.left if announced.address == address else ())
    if seat.address not in (address, route):  # At `route`, it only writes its address in another way.
        left.add(seat.address)
    version, disk = max(seat.version, announced.version) + 1, seat.disk if tenant.holds(seat) else incarnation
    all_left = tuple(sorted(left.union(seat.left) - {address}))
    return Seat(version, address, disk, all_left, seat.redirects or any(left))


def with_seats(roster: Roster, ledger: str, seats: Mapping[int, Seat]) -> Roster:
    return replace(roster, ledger=ledger, seats=tuple(seats.get(i, s) for i, s in enumerate(roster.seats)))


class Rosters:
    """Those in one disk's state and log."""

    def __init__(self, ledger: str, applied: int, applied_entry: bytes, log: Log) -> None:
        """`applied_entry` is the last roster's entry up to the op `applied`, or empty."""
        self._ledger, self._applied = ledger, applied
        self._by_op = {0: Roster()}
        self.latest = Roster()
        self._note(applied, applied_entry)
        first = applied + 1
        while first <= log.last.op:
            self.note(first, entries := log.read(first, log.last.op, _READ_BYTES))
            first += len(entries)

    def at(self, op: int) -> Roster:
        return self._by_op[max(known for known in self._by_op if known <= op)]

    def note(self, first: int, entries: Collection[Entry]) -> None:
        """The log holds these entries, from the op `first` on."""
        for op, entry in enumerate(entries, first):
            if op > self._applied:
                self._note(op, entry.body)

    def drop_from(self, op: int) -> None:
        self._by_op = {known: roster for known, roster in self._by_op.items() if known < op}
        self.latest = self.at(op)

    def _note(self, op: int, body: bytes) -> None:
        if body.startswith(ROSTER_MARK):
            roster = roster_of(body)
            if roster.ledger == self._ledger:
                self._by_op[op] = roster
                self.latest = self._by_op[max(self._by_op)]
