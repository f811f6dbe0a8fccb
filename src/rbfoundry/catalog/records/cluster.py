"""Leases, the lead and the catalog's counters."""

import msgspec
from msgspec import Struct

from rbfoundry.api import Counts
from rbfoundry.catalog.records.encoding import Record


class Stamp(Record, frozen=True):
    """Who writes: a worker, the incarnation of its process, and the epoch of the lease that it holds."""

    worker: str
    incarnation: str
    epoch: int


class Lease(Record, frozen=True):
    stamp: Stamp
    expired: bool = False
    """Only in the rows of earlier formats. An upgrade deletes those."""


class Leader(Record, frozen=True):
    """The active coordinator. Its commands carry its epoch, and `pulse` counts them."""

    number: int = 0
    epoch: int = 0
    pulse: int = 0


class Staff(Struct, array_like=True, frozen=True):
    """How many `hosts` a sharded check may hope for, and how many workers are `fit` for the coordinator."""

    hosts: int = 0
    fit: int = 0


class Meta(Struct):
    """The catalog's counters. `generation` grows whenever something saved stops being trusted.

    `revision` grows with every change to what is proven or run. `restored_at` names the era in which a proof
    must have been made to count, which began at position `restored_verdicts`. `reviewing` is how far the scan
    for doubted proofs has got. `restored_as` is the origin that a token must name, if the ledger was
    restored. `winners_reviewed` names the latest review of the answers' live runs, and `next_winner` is the
    request at which it goes on. While the active coordinator `is_reading` the open work, it listens to no
    worker.
    """

    counts: Counts = msgspec.field(default_factory=Counts)
    leader: Leader = Leader()
    lease_epoch: int = 0
    version: int = 0
    generation: int = 0
    withdrawn: list[str] = []
    revoked: list[str] = []
    born: float = 0.0
    restored_at: float = 0.0
    restored_verdicts: int = 0
    revision: int = 0
    reviewing: tuple[str, str] | None = None
    auditing: list[str] = []
    restored_as: str = ""
    winners_reviewed: tuple[int, bool] | None = None
    next_winner: str | None = None
    is_reading: bool = False
    upgraded_at: tuple[int, int] | None = None
    """The counts of requests and of withdrawals at the first command of format 9."""
    lists_sizes: bool = False
    """Whether the protocols are listed by size, as they are from the first command of format 10."""

    def review_again(self) -> None:
        """Have the answers' live runs reviewed from the start, once no proof is being redone."""
        self.winners_reviewed = self.generation, True

    @property
    def identity(self) -> str:
        """Differs between ledgers, and between one and what is restored from its backup."""
        return f"{self.born!r}/{self.restored_at!r}"

    @property
    def lineage(self) -> str:
        return self.lineage_in(self.generation)

    def lineage_in(self, generation: int) -> str:
        return f"{self.born!r}/{generation}" + (self.restored_as and f"/{self.restored_as}")
