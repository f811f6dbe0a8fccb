"""What the log asks of the application that it drives.

Owns the contract only. The log never looks inside a command, a query or an answer.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, Protocol, runtime_checkable

FORMAT_VERSION = 11
"""Of a ledger's folders and entries. It rises whenever a release changes what a command does."""
MAX_COMMAND_BYTES = 8 << 20
RESERVED_PREFIX = b"\x00"
"""Keys that start with this byte belong to the log."""


class Rejected(Exception):
    """The application refuses a command or query. It changes nothing, and its sender gets the message."""


class Context(NamedTuple):
    """What the leader recorded beside a command. It is the same on every replica."""

    op: int
    """The command's place in the log. It rises, with gaps."""
    time: float
    """The leader's wall clock, in Unix seconds. It can jump either way."""
    role: str
    """The role in the sender's certificate."""
    findings: bytes = b""
    """What the application's `vet` said of the command, if it has one."""
    memory: dict[type, Any] | None = None
    """The exception: this replica's own, kept between commands until it opens another table. Nothing in it is
    undone with a command, and it may change how long one takes but never what it does."""
    format: int = FORMAT_VERSION
    """That of the release which logged the command. It must do now what it did then. 2 stands for 1 too."""


class Wait(NamedTuple):
    """A query's way to say "nothing yet"."""

    keys: Sequence[bytes]
    """The query runs again when a command puts or deletes one of these."""
    answer: bytes
    """What the caller gets if it cannot wait any longer."""


class Reader(Protocol):
    """An ordered map from bytes to bytes."""

    def get(self, key: bytes) -> bytes | None: ...

    def scan(
        self, prefix: bytes, *, start: bytes | None = None, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        """Lazily yield the pairs under `prefix` in key order, from the whole key `start` on (inclusive)."""


class Store(Reader, Protocol):
    """The map as one command sees it. Reads see the command's writes, which take effect all or none."""

    def put(self, key: bytes, value: bytes) -> None: ...

    def delete(self, key: bytes) -> None: ...


class Application(Protocol):
    """A deterministic state machine whose whole state is in the store."""

    def apply(self, store: Store, command: bytes, context: Context) -> bytes:
        """Run a saved command, once however often it was sent. Any exception undoes it and rejects it."""

    def query(self, store: Reader, query: bytes, role: str) -> bytes | Wait:
        """Answer from a state that holds every command acknowledged before the query was sent."""


@runtime_checkable
class Converting(Protocol):
    """An application that must rewrite an earlier release's rows. It is pickled for another process."""

    def has_old_rows(self, store: Reader) -> bool:
        """If so, the store serves no query, and the next command of this format must find it converted."""
        ...

    def convert(self, old: Reader, new: Store, report: Callable[[str], None]) -> None:
        """Rewrite `new`, which begins as a copy of `old`, and `report` now and then how much is done.

        The result depends on the old rows alone, so it does not matter when a replica does this.
        """
        ...


@runtime_checkable
class Vetting(Protocol):
    """An application with costly tests that need no state. It is pickled for other processes."""

    def vet(self, command: bytes) -> bytes:
        """Runs before the command enters the log, at any replica that has the leader's code.

        It sees no state, so it does not matter which. If it returns findings, they are logged in place of the
        command, and `apply` gets an empty one.
        """


@runtime_checkable
class Weighing(Protocol):
    """An application that knows which commands would hold the interpreter's lock too long in `vet`."""

    def is_trifling(self, command: bytes) -> bool:
        """Whether `vet` only reads it, which takes less time than handing it to a thread would."""
        ...

    def is_costly(self, command: bytes, is_busy: bool) -> bool:
        """A leader that `is_busy` gets many commands at once, so it can afford less for each."""
        ...
