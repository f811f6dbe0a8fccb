"""How a cluster is to train its search, as its learner and its workers are told when they start."""

import hashlib
from collections.abc import Mapping

from msgspec import Struct

from rbfoundry.api import PolicyStart
from rbfoundry.cluster import messages
from rbfoundry.search.policy.weights import UNTRAINED, Policy, shipped

SHELF_BYTES_A_CALL = 1 << 20


class Training(Struct, frozen=True):
    """The policy that it starts from, which for a "file" is in `tables`, and whether it keeps a library."""

    start: PolicyStart = "shipped"
    tables: bytes = b""
    library: bool = True

    @property
    def is_on(self) -> bool:
        return self.start != "none"

    @property
    def keeps_library(self) -> bool:
        return self.is_on and self.library

    @property
    def has_shipped_shapes(self) -> bool:
        return self.start in ("shipped", "file")

    def first_policy(self) -> Policy:
        if self.start == "file":
            return Policy.from_bytes(self.tables)
        return shipped() if self.start == "shipped" else UNTRAINED

    def until_published(self) -> messages.Policy:
        """What a worker goes by until it hears from the learner."""
        tables = b"" if self.start == "shipped" else self.first_policy().to_bytes()
        return messages.Policy(tables=tables, trains=self.is_on, has_shipped_shapes=self.has_shipped_shapes)


def lacking(
    shelves: Mapping[str, bytes], digests: Mapping[str, str], held: Mapping[str, str]
) -> dict[str, bytes]:
    """As many of the shelves that differ from those `held` as one message should carry."""
    given, size = {}, 0
    for name, data in shelves.items():
        if digests[name] != held.get(name) and size < SHELF_BYTES_A_CALL:
            given[name], size = data, size + len(data)
    return given


def short_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]
