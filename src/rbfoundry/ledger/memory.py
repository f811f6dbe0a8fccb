"""What an incarnation knows beyond its disk, and so needs in order to go on after it was interrupted."""

import msgspec

from rbfoundry.ledger.claims import Claim, Claims, Electors
from rbfoundry.ledger.disk import Disk, Identity, Position, Run
from rbfoundry.ledger.messages import Status


class Memory(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """It must be as late as the incarnation's last message. An older one would take back what that said."""

    incarnation: int
    status: Status
    claims: Claims
    rival: Claim | None
    cold_start: int
    electors: Electors
    # What the disk must hold
    identity: Identity | None
    blank: bool
    view: int
    run: Run
    synced: Position

    def is_held_by(self, disk: Disk) -> bool:
        meta, log, synced = disk.meta, disk.log, self.synced
        return (
            self.status is not Status.DOUBTFUL
            and (meta.identity, meta.history.runs[-1]) == (self.identity, self.run)
            and (self.blank or not meta.blank)
            and meta.view >= self.view
            and (synced.op < log.base.op or log.view_at(synced.op) == synced.view)
        )
