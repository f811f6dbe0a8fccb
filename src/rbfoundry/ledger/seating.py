"""One replica's part in `seats.py`: what it says of its own seat, and whom it seats as leader."""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from rbfoundry.ledger import seats
from rbfoundry.ledger.addresses import AddressBook
from rbfoundry.ledger.application import Reader
from rbfoundry.ledger.disk import FIRST_TICKET, Disk, Entry, Ticket
from rbfoundry.ledger.seats import Roster, Rosters, Tenant
from rbfoundry.ledger.state import applied_position, roster_entry


class Seating:
    def __init__(self, index: int, disk: Disk, book: AddressBook) -> None:
        self._index, self._disk, self._book = index, disk, book
        self.rosters = Rosters(book.ledger, disk.log.last.op, b"", disk.log)

    def load(self, table: Reader) -> None:
        self.rosters = Rosters(
            self._book.ledger, applied_position(table).op, roster_entry(table), self._disk.log
        )
        self._book.learn(self.roster.seats)

    @property
    def roster(self) -> Roster:
        """The latest in the log, whether or not it is saved."""
        return self.rosters.latest

    @property
    def known(self) -> Roster:
        """The log's, or else the one that it was told."""
        return self.roster if self.roster.ledger else seats.roster_of(self._disk.meta.roster)

    def hear(self, roster: Roster) -> None:
        """The leader's, for a follower that takes no entries yet."""
        meta = self._disk.meta
        if not self.roster.ledger and self.known.told_in < meta.view:
            self._disk.save(replace(meta, roster=replace(roster, told_in=meta.view).entry()))

    @property
    def tenant(self) -> Tenant:
        """A seated disk knows its address better than a list from before its move does."""
        meta, book = self._disk.meta, self._book
        ticket = None if meta.blank and meta.ticket == FIRST_TICKET else meta.ticket
        is_seated = ticket is not None and ticket.disk == book.seats[self._index].disk
        address = book.route(self._index) if is_seated else book.listed[self._index]
        is_announced = book.seats[self._index].disk is None and book.route(self._index) == address
        return Tenant(ticket, "" if book.is_local else address, book.is_vouched, is_announced)

    def note(self, first: int, entries: Collection[Entry]) -> None:
        """The log holds these entries, from the op `first` on."""
        before = self.roster
        self.rosters.note(first, entries)
        if self.roster is not before:
            self._book.learn(self.roster.seats)

    def keep(self, ticket: Ticket) -> None:
        if ticket != self._disk.meta.ticket:
            self._disk.save(replace(self._disk.meta, ticket=ticket))

    # As the leader

    def with_tenants(self, roster: Roster, tenants: Mapping[int, tuple[Tenant, int]]) -> Roster:
        """The roster that seats these, each given with its incarnation."""
        book = self._book
        changed = {
            index: seats.seat_for(*tenant, roster.seats[index], book.seats[index], book.route(index))
            for index, tenant in tenants.items()
        }
        return seats.with_seats(roster, book.ledger, changed)

    def with_coordinators(self) -> Roster:
        called = {} if self._book.is_local else self._book.coordinators
        return replace(self.roster, coordinators=self.roster.coordinators | called)

    def ticket_for(self, index: int, tenant: Tenant, commit: int) -> Ticket | None:
        """For a tenant that the latest roster seats. None until an entry that gives it a new id is saved."""
        seat = self.roster.seats[index]
        is_due = tenant.holds(seat) or self.rosters.at(commit).seats[index].disk == seat.disk
        return Ticket(seat.disk, seat.version) if is_due and seat.disk is not None else None
