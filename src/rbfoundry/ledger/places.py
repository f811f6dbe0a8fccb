"""Where a disk last knew the five replicas to be, and which of them its list now puts elsewhere.

A replica that gets another address may leave a folder behind, and three such folders look like a ledger that
has lost two disks. So a replica is *relisted* if its address has changed with no move, and in a cold start
its disk does not count as one with data. That works both ways:

- A ledger cannot leave three folders at once. The first of any three replicas to run at a new address needs
  one of the other two, at its old one, to recover from or to vote with.
- That one saves the change first. If the three folders later meet at their old addresses, it finds the first
  one *returned* or does not reach it. Either prevents a cold start, whatever the other two disks hold.

An old disk has missed changes, so only those whose logs end in the latest view say who is relisted.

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
        self._is_anew = self._is_saved = True
        self.relisted = frozenset[int]()
        self.returned = frozenset[int]()
        """Those of the relisted that are at an address which they had left."""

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
        pairs = list(enumerate(zip(self._disk.meta.places, now, strict=False)))
        differing = {index for index, (was, new) in pairs if was.address != new.address}
        self._now, self._is_anew = now, len(differing) == len(pairs)
        self.relisted = frozenset(i for i, pair in pairs if not (self._is_anew or _follows(*pair)))
        self.returned = self.relisted & {index for index, (was, new) in pairs if new.address in was.left}
        self._is_saved = not now or not (self._is_anew or differing or self.relisted)

    def save(self, unsure: Container[int] = (), unfound: Container[int] = ()) -> None:
        """Call it before helping the ledger to run on them. The `unsure` stay relisted, on any list.

        So do the `unfound`. Nothing has answered at their new addresses, so they have not left the last.
        """
        if self._is_saved:
            return
        meta, places = self._disk.meta, []
        for index, place in enumerate(self._now):
            was = place if self._is_anew else meta.places[index]
            left = tuple(sorted({*was.left, was.address} - {place.address}))
            new = place._replace(is_sure=index not in unsure, left=left)
            places.append(was._replace(is_sure=False) if index in unfound else new)
        if tuple(places) != meta.places:
            self._disk.save(replace(meta, places=tuple(places)))
            self.use(self._now)


def _follows(was: Place, now: Place) -> bool:
    return (was.is_sure and was.address == now.address) or (now.is_sure and now.move > was.move)
