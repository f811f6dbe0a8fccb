"""How a cluster is to train its search, as its learner and its workers are told when they start."""

import hashlib

from msgspec import Struct

from rbfoundry.api import PolicyStart
from rbfoundry.net import messages
from rbfoundry.search.policy.weights import UNTRAINED, Policy, shipped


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

    def first_policy(self) -> Policy:
        if self.start == "file":
            return Policy.from_bytes(self.tables)
        return shipped() if self.start == "shipped" else UNTRAINED

    def until_published(self) -> messages.Policy:
        """What a worker goes by until it hears from the learner."""
        tables = b"" if self.start == "shipped" else self.first_policy().to_bytes()
        return messages.Policy(tables=tables, trains=self.is_on)


def short_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]
