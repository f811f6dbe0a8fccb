"""Knows whether the log has the history from before the upgrade, which certificates name by a digest.

No rule needs that history and no peer serves it. `upgrade.taking` puts it into the log, from a file.
"""

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams.reading.log import Log, read_note, write_note

LACKS_ARCHIVE = "this member may lack broadcasts from before the upgrade: start it with the group's archive"
HAS_SURPLUS = (
    "this member has broadcasts from before the upgrade that the archive lacks, and so may the others: "
    "make a second archive with a copy of its folder from before the conversion"
)


class Archive:
    def __init__(self, store: Store, log: Log) -> None:
        self._store, self._log = store, log
        self._held = read_note(store, "archive held", bytes, b"")
        self._reported = read_note(store, "archive reported", bytes, b"")
        self._has_surplus = read_note(store, "archive surplus", bool, False)
        self._chain: Chain | None = None  # as last reviewed

    @property
    def holds_any(self) -> bool:
        return bool(self._held)

    def warnings(self, chain: Chain) -> list[str]:
        return [LACKS_ARCHIVE] if self.is_lacking(chain) else [HAS_SURPLUS] * self._has_surplus

    def is_lacking(self, chain: Chain) -> bool:
        return chain.latest.archive not in (None, self._held)

    def review(self, chain: Chain) -> None:
        """Report each archive that the log lacks as missed, once, and tell the log which origins are left."""
        if chain is not self._chain and chain.latest.archive:
            upgrade = next(each for each in chain if each.archive)
            old = chain.get(upgrade.number - 1) or upgrade
            self._chain = chain
            self._log.stayed = {member.name for member in old.members if member.key in chain.latest.index}
        if self.is_lacking(chain) and (digest := chain.latest.archive) and digest != self._reported:
            self._log.add_missed(None, 1, is_loss=False)  # health warns for as long as it is lacking
            self._reported = digest
            write_note(self._store, "archive reported", digest)

    def note_surplus(self, has_surplus: bool) -> None:
        """A folder has more than the archive only if an earlier release converted it without the file."""
        self._has_surplus = has_surplus
        write_note(self._store, "archive surplus", has_surplus)

    def note_held(self, digest: bytes) -> None:
        self._held = digest
        write_note(self._store, "archive held", digest)
