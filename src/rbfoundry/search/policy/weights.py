"""The policy's weights, in fixed point. They describe features of searches, and hold no protocol."""

import hashlib
from collections.abc import Sequence
from functools import cache
from pathlib import Path

import msgspec
from msgspec import UNSET, Struct, UnsetType, field

from rbfoundry.core.errors import InputError
from rbfoundry.search.policy import threshold_heads
from rbfoundry.search.policy.head import Head

HEADS = threshold_heads.HEADS
ONE = 1 << 14
"""A weight of 1."""
TABLES = Path(__file__).with_name("tables")
"""The shipped tables, with one file for each head, and a list of the families that they do not help."""
_FORMAT = b"\x01"
_MOST_WEIGHT = 1 << 31


class Table(Struct, frozen=True):
    rounds: int  # of training
    weights: tuple[int, ...]  # all the features of one context, and then those of the next


class Policy(Struct, frozen=True):
    """A head with no table is untrained, so `Policy()` is the tuned constants alone."""

    tables: dict[str, Table] = field(default_factory=dict)
    switched_off: tuple[str, ...] = ()  # the families of requests that are to be searched untrained
    source: str | UnsetType = UNSET  # the version of the tables that these were trained from, if they were

    @property
    def version(self) -> str:
        return hashlib.sha256(self.to_bytes()).hexdigest()[:16]

    @property
    def lineage(self) -> str:
        """Rounds are counted within it, so a note from another one says nothing of these tables."""
        return self.source or Policy(self.tables).version

    def fitting(self, heads: Sequence[Head] = HEADS) -> dict[str, Table]:
        """Those of its tables that have the size of a head of their name."""
        sizes = {head.name: head.contexts * head.features for head in heads}
        return {name: table for name, table in self.tables.items() if len(table.weights) == sizes.get(name)}

    def rounds(self, head: str) -> int:
        return self.tables[head].rounds if head in self.tables else 0

    def to_bytes(self) -> bytes:
        return _FORMAT + msgspec.msgpack.encode(self, order="deterministic")

    @staticmethod
    def from_bytes(data: bytes) -> "Policy":
        """Raises InputError on damage."""
        if data[:1] != _FORMAT:
            raise InputError(f"the policy is not in format {_FORMAT[0]}")
        try:
            policy = msgspec.msgpack.decode(data[1:], type=Policy)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"the policy is damaged: {error}") from None
        if any(max(map(abs, one.weights), default=0) > _MOST_WEIGHT for one in policy.tables.values()):
            raise InputError("the policy is damaged: a weight is out of range")
        return policy

    def save(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        for name, table in self.tables.items():
            (folder / f"{name}.json").write_bytes(msgspec.json.encode(table) + b"\n")

    @staticmethod
    def load(folder: Path) -> "Policy":
        files, off = sorted(folder.glob("*.json")), folder / "switched-off.txt"
        tables = {file.stem: msgspec.json.decode(file.read_bytes(), type=Table) for file in files}
        return Policy(tables, tuple(off.read_text().splitlines()) if off.exists() else ())


UNTRAINED = Policy()


@cache
def shipped() -> Policy:
    return Policy.load(TABLES)
