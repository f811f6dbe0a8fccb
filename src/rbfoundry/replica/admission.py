"""Whether a replica may open its folder: it must be told a ledger, and the folder must hold no other."""

import asyncio
import logging
from pathlib import Path

from rbfoundry.ledger.disk import QUORUM, REPLICAS, DiskDiffers
from rbfoundry.ledger.health import ReplicaStatus
from rbfoundry.ledger.storage.folder import read_label, write_name
from rbfoundry.net.credentials import Credentials
from rbfoundry.net.directory import Directory
from rbfoundry.replica.earlier_moves import earlier_moves
from rbfoundry.replica.relay import Relay

_log = logging.getLogger(__name__)


class Admission:
    def __init__(self, folder: Path, directory: Directory, credentials: Credentials) -> None:
        self._folder, self._directory, self._credentials = folder, directory, credentials
        self.problem = ""
        """Why the replica waits."""
        self.other_ledger = ""
        """The one that its folder holds, if it is told another."""

    async def is_granted(self, relay: Relay) -> bool:
        """Raises DiskDiffers for another ledger's folder, once three of this one's are there to refill it.

        Until then it is left as it is, since it may be the name that is out of date.
        """
        earlier, self.problem, self.other_ledger = self.problem, "", ""
        label, directory = read_label(self._folder), self._directory
        held = label and label.meta.origin
        if held and not directory.is_told():
            self._write_down(held)
        if not directory.is_told():
            self.problem = self._credentials.untold
        elif held and held != directory.ledger:
            self.other_ledger = held
            self.problem = f"its folder holds ledger {held}, and it is told ledger {directory.ledger}"
        elif held:
            directory.learn(earlier_moves(self._folder, held))
        if self.problem not in ("", earlier):
            _log.error("the replica waits: %s", self.problem)
        if self.other_ledger and await self._count_holders(relay) >= QUORUM:
            self.problem = self.other_ledger = ""
            raise DiskDiffers(f"it belongs to ledger {held}, and three others to {directory.ledger}")
        return not self.problem

    def _write_down(self, held: str) -> None:
        """A replica that is told nothing, as after an upgrade, reads the name from its own folder."""
        try:
            write_name(self._credentials.folder, held, replace=False)
        except OSError as error:
            if not self._directory.is_told():
                _log.warning("write %s into %s (%s)", held, self._credentials.ledger_file, error.strerror)
                self._directory.ledger = held

    async def _count_holders(self, relay: Relay) -> int:
        answers = await asyncio.gather(*map(relay.inspect, range(REPLICAS)), return_exceptions=True)
        holders = (one for one in answers if isinstance(one, ReplicaStatus) and not one.blank)
        return len({r.number for r in holders if r.identity and r.identity.origin == self._directory.ledger})
