"""Passes on the keys that workers have checked, so that others need not check them again. Pure.

The keys ride on heartbeats, cut short, and are only hints: whatever is dropped here costs a repeated check,
which the ledger counts and ignores. When there are too many to pass on, those that came up twice go first.
"""

from msgspec import Struct, field

from rbfoundry.search.goal import HINT_DIGITS

ENTRY_BYTES = (HINT_DIGITS + 1) // 2
"""The start of a key, and a last digit that says whether it was verified."""
KEPT = 32768
"""Keys remembered for a family of fault models; the older half is then forgotten."""
FAMILIES_KEPT = 64


class _Log(Struct):
    """Packed keys in order of arrival. The first `forgotten` are gone."""

    packed: bytearray = field(default_factory=bytearray)
    members: set[bytes] = field(default_factory=set)
    forgotten: int = 0

    def add(self, entries: set[bytes]) -> set[bytes]:
        """Returns those that it had already."""
        if len(self.members) >= KEPT:
            self.forgotten = self.end - KEPT // 2
            del self.packed[: -ENTRY_BYTES * (KEPT // 2)]
            self.members = _entries(bytes(self.packed))
        again = entries & self.members
        self.packed += b"".join(sorted(entries - again))
        self.members |= entries
        return again

    def since(self, cursor: int, most: int) -> bytearray:
        start = max(0, cursor - self.forgotten)
        return self.packed[ENTRY_BYTES * start : ENTRY_BYTES * (start + most)]

    @property
    def end(self) -> int:
        return self.forgotten + len(self.members)


class Cursor(Struct):
    """How far one worker's search has been told."""

    seen: int = 0
    popular: int = 0


class Gossip:
    def __init__(self) -> None:
        self._families: dict[str, tuple[_Log, _Log]] = {}

    def hear(self, family: str, packed: bytes) -> None:
        logs = self._families.pop(family) if family in self._families else (_Log(), _Log())
        seen, popular = self._families[family] = logs  # The family heard of last is dropped last.
        if len(self._families) > FAMILIES_KEPT:
            del self._families[next(iter(self._families))]
        if again := seen.add(_entries(packed)):
            popular.add(again)

    def tell(self, family: str, cursor: Cursor, most: int) -> bytes:
        """Up to `most` keys that are new to the cursor, which moves on."""
        if family not in self._families:
            return b""
        seen, popular = self._families[family]
        first = popular.since(cursor.popular, most)
        count = len(first) // ENTRY_BYTES
        cursor.popular = min(max(cursor.popular, popular.forgotten) + count, popular.end)
        latest = seen.since(max(cursor.seen, seen.end - (most - count)), most - count)
        cursor.seen = seen.end
        return bytes(first + latest)


def pack_key(key: str, verified: bool) -> bytes:
    return bytes.fromhex(f"{key[:HINT_DIGITS]}{verified:d}")


def unpack_keys(packed: bytes) -> tuple[list[str], list[str]]:
    """The starts of the verified keys, and of the failed."""
    entries = packed.hex(" ", ENTRY_BYTES).split()
    return [e[:-1] for e in entries if e[-1] == "1"], [e[:-1] for e in entries if e[-1] == "0"]


def _entries(packed: bytes) -> set[bytes]:
    return {packed[start : start + ENTRY_BYTES] for start in range(0, len(packed), ENTRY_BYTES)}
