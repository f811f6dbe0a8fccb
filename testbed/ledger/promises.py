"""The simulator's application and its checkers, one for each promise."""

from collections.abc import Collection, Sequence

from rbfoundry.ledger.application import Context, Reader, Store
from rbfoundry.ledger.disk import QUORUM, START, Entry, Identity, Position
from rbfoundry.ledger.machine import Machine
from testbed.ledger.memory import MemoryDisk

_COUNT = b"count"


class Violation(Exception):
    pass


class Tickets:
    """Gives each command the next number, so that a lost, repeated or reordered command shows."""

    def apply(self, store: Store, command: bytes, context: Context) -> bytes:
        ticket = b"%d" % (int(store.get(_COUNT) or 0) + 1)
        store.put(_COUNT, ticket)
        store.put(b"ticket " + ticket, command)
        return ticket

    def query(self, store: Reader, query: bytes, role: str) -> bytes:
        return store.get(_COUNT) or b"0"


class Promises:
    def __init__(self) -> None:
        self.saved: list[Entry] = []
        self.tickets: dict[bytes, int] = {}
        self.highest_seen = 0
        """The highest ticket that any client has been told of."""
        self.leaders: dict[tuple[Identity | None, int], int] = {}
        self.basis: bytes | None = None

    def leads(self, machine: Machine) -> None:
        """A view has one leader, in one incarnation."""
        if (
            self.leaders.setdefault((machine.disk.meta.identity, machine.view), machine.incarnation)
            != machine.incarnation
        ):
            raise Violation(f"view {machine.view} had two leaders")

    def commits(
        self, machine: Machine, after: int, disks: Sequence[MemoryDisk], bad: Collection[int]
    ) -> None:
        """A saved entry is never rewritten, and three disks held it when it was saved."""
        for op in range(max(after, machine.log.base.op) + 1, machine.commit + 1):
            entry = machine.log.read(op, op, 0)[0]
            if op > len(self.saved):
                if len(holders := _holders(Position(entry.view, op), disks, bad)) < QUORUM:
                    raise Violation(f"entry {op} was saved on the disks {holders} only")
                self.saved.append(entry)
            elif self.saved[op - 1] != entry:
                raise Violation(f"replica {machine.index} rewrote saved entry {op}")

    def still_held(self, disks: Sequence[MemoryDisk], bad: Collection[int]) -> None:
        """A replica that deletes its own data leaves every saved entry on three disks."""
        position = Position(self.saved[-1].view, len(self.saved)) if self.saved else START
        if len(holders := _holders(position, disks, bad)) < QUORUM:
            raise Violation(f"saved entry {position.op} was left on the disks {holders} only")

    def answers(self, command: bytes | None, ticket: int, seen_before: int) -> None:
        """Commands, and queries (None), are linearizable."""
        if ticket < seen_before + (command is not None):
            raise Violation(f"a client was told {ticket} after another had been told {seen_before}")
        if command is not None and self.tickets.setdefault(command, ticket) != ticket:
            raise Violation(f"command {command!r} was applied twice")
        self.highest_seen = max(self.highest_seen, ticket)

    def answers_from(self, basis: bytes) -> None:
        """States with different bases may disagree, so every answer comes from the same one."""
        if self.basis not in (None, basis):
            raise Violation("clients were answered from states with different bases")
        self.basis = basis

    def ends_with(self, table: Reader) -> None:
        """Every acknowledged command is there, once, in the place that its client was told."""
        held = {int(key.split()[1]): command for key, command in table.scan(b"ticket ")}
        if len(set(held.values())) != len(held):
            raise Violation("a command was applied twice")
        for command, ticket in self.tickets.items():
            if held.get(ticket) != command:
                raise Violation(f"acknowledged command {command!r} was lost")


def _holders(position: Position, disks: Sequence[MemoryDisk], bad: Collection[int]) -> list[int]:
    return [index for index, disk in enumerate(disks) if index in bad or disk.durably_holds(position)]
