"""Knows whether the log has the history from before the upgrade, which certificates name by a digest.

No rule needs that history and no peer serves it. `upgrade.archive` puts it into the log, from a file.
"""

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams.reading.log import Log, read_note, write_note

LACKS_ARCHIVE = "this member may lack broadcasts from before the upgrade: start it with the group's archive"


class Archive:
    def __init__(self, store: Store, log: Log) -> None:
        self._store, self._log = store, log
        self._held = read_note(store, "archive held", bytes, b"")
        self._reported = read_note(store, "archive reported", bytes, b"")

    def is_lacking(self, chain: Chain) -> bool:
        return chain.latest.archive not in (None, self._held)

    def review(self, chain: Chain) -> None:
        """Report each archive that the log lacks as missed, once."""
        if self.is_lacking(chain) and (digest := chain.latest.archive) and digest != self._reported:
            self._log.add_missed(None, 1, is_loss=False)  # health warns for as long as it is lacking
            self._reported = digest
            write_note(self._store, "archive reported", digest)

    def note_held(self, digest: bytes) -> None:
        self._held = digest
        write_note(self._store, "archive held", digest)
