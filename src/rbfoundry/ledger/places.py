"""Where a disk last knew the five replicas to be, and which of them its list now puts elsewhere.

A replica that gets another address may leave a folder behind, and three such folders look like a ledger that
has lost two disks. So a replica is *relisted* if its address has changed with no move, and in a cold start
its disk does not count as one with data. That works both ways:

- A ledger cannot leave three folders at once. The first of any three replicas to run at a new address needs
  one of the other two, at its old one, to recover from or to vote with.
- That one saves the change first. If the three folders later meet at their old addresses, it finds the first
  one relisted or does not reach it, and they start nothing.

A list that shares no address with the saved one is that of a copy of the whole ledger, and relists nobody.
"""

from collections.abc import Container, Sequence

from msgspec.structs import replace

from rbfoundry.ledger.disk import Disk, Place
from rbfoundry.ledger.messages import Relayed


class Places:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._now: Sequence[Place] = ()
        self._changed = frozenset[int]()
        self.relisted = frozenset[int]()

    @property
    def addresses(self) -> tuple[str, ...]:
        return tuple(place.address for place in self._now)

    def would_misdirect(self, relayed: Relayed, via: int) -> bool:
        """Whether its sender means another machine. Lists that differ even for `via` cannot be compared."""
        pairs = enumerate(zip(self.addresses, relayed.addresses, strict=False))
        differing = {index for index, (own, theirs) in pairs if own != theirs}
        return relayed.to in differing and via not in differing

    def use(self, now: Sequence[Place]) -> None:
        """Take the addresses to which messages go from now on."""
        pairs = list(zip(self._disk.meta.places, now, strict=False))
        self._now = now
        self._changed = frozenset(index for index, pair in enumerate(pairs) if not _follows(*pair))
        is_copy = len(self._changed) == len(pairs) and all(was.address != new.address for was, new in pairs)
        self.relisted = frozenset() if is_copy else self._changed

    def save(self, unsure: Container[int]) -> None:
        """Call it before helping the ledger to run on them. The `unsure` stay relisted, on any list."""
        meta = self._disk.meta
        if self._changed or not meta.places:
            places = tuple(
                place._replace(is_sure=index not in unsure) for index, place in enumerate(self._now)
            )
            if places != meta.places:
                self._disk.save(replace(meta, places=places))
                self.use(self._now)


def _follows(was: Place, now: Place) -> bool:
    return (was.is_sure and was.address == now.address) or (now.is_sure and now.move > was.move)
