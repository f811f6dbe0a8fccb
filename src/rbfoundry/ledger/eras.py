"""Which era of its ledger a disk belongs to.

Owns when a disk takes an identity, moves to the era of an attestation, or is fenced.
"""

from msgspec.structs import replace

from rbfoundry.ledger import election, runs
from rbfoundry.ledger.disk import START, Disk, DiskDiffers, DiskUnusable, Identity, Meta
from rbfoundry.ledger.messages import Report
from rbfoundry.ledger.timing import LEFT_TICKS


class Readmitted(Exception):
    """The disk is in a new era. This incarnation ends, and the next recovers there as after any restart."""


class Membership:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._invited: Identity | None = None
        self._left_at: int | None = None
        """The tick since which three others have gone on without this disk's attestation."""

    def invite(self, era: Identity) -> None:
        meta = self._disk.meta
        if meta.blank or (current := meta.identity) is None or not _supersedes(era, current):
            raise ValueError(f"cannot attest a blank disk, or move a disk from {meta.identity} to {era}")
        self._invited = era

    def move_to(self, era: Identity) -> None:
        meta, last = self._disk.meta, self._disk.log.last
        oldest, history = meta.oldest_era_at(last), runs.with_vote(meta.history, era.draw)
        self._disk.save(replace(meta, identity=era, attested_at=last, oldest_era=oldest, history=history))

    def consider(self, reports: list[Report], now: int) -> None:
        """Raises Readmitted, or DiskUnusable if the others show that the disk is not one of theirs."""
        self.follow(election.agreed_identity(reports))
        self._notice_being_left(reports, now)

    def follow(self, agreed: Identity | None) -> None:
        own = self._disk.meta.identity
        if agreed is None or agreed == own:
            return
        if own is None:
            self._disk.save(replace(self._disk.meta, identity=agreed))
        elif agreed == self._invited and _supersedes(agreed, own):
            self.move_to(agreed)
            raise Readmitted
        elif self._disk.meta.blank and self._disk.log.last == START:  # There is nothing to set aside.
            self._disk.save(Meta())
            raise Readmitted
        elif self._disk.meta.blank or agreed.era >= own.era:
            raise DiskUnusable(f"it was fenced when an operator attested the others (era {agreed.era})")

    def _notice_being_left(self, reports: list[Report], now: int) -> None:
        """An attestation of too few disks, or of a copy, leaves them in an era that nobody else enters."""
        meta = self._disk.meta
        if not election.runs_without(meta.identity, reports):
            self._left_at = None
        elif self._left_at is None:
            self._left_at = now
        elif now - self._left_at > LEFT_TICKS:
            kind = DiskUnusable if meta.attested_at == self._disk.log.last else DiskDiffers
            raise kind("its attestation was cut short or was a copy's, and the ledger went on without it")


def _supersedes(later: Identity, earlier: Identity) -> bool:
    return later.origin == earlier.origin and later.era > earlier.era
