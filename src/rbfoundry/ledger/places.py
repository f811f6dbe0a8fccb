"""Where a disk last knew the five replicas to be, and which of them its list now puts elsewhere.

A replica that gets another address may leave a folder behind, and three such folders look like a ledger that
has lost two disks. So a replica is *relisted* if its address has changed with no move, and in a cold start
its disk does not count as one with data. That works both ways:

- A ledger cannot leave three folders at once. The first of any three replicas to run at a new address needs
  one of the other two, at its old one, to recover from or to vote with.
- That one saves the change first. If the three folders later meet at their old addresses, it finds the first
  one *returned* or does not reach it. Either prevents a cold start, whatever the other two disks hold.

- Its disk may be lost or put back before it is left. So followers tell the leader which addresses have been
  left, leaders and candidates tell everyone, and a disk saves those before it counts again.

An old disk has missed changes, so only those whose logs end in the latest view say who is relisted. Nor is it
heeded that a replica has returned, if a disk that is no earlier saw that return and has run with it since.
One whose list alone is out of date is not heeded either, since the replica's own disk shows where it is.

A list that shares no address with the saved one is that of a copy of the whole ledger, and relists nobody.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from rbfoundry.ledger.disk import Disk, Place
from rbfoundry.ledger.messages import Relayed, Report, Status


class Account(NamedTuple):
    """What one disk says of the five addresses."""

    replica: int
    is_blank: bool
    last_view: int
    promised_view: int
    places: Sequence[Place]
    relisted: Collection[int]
    returned: Collection[int]

    def overrules(self, other: "Account", index: int) -> bool:
        """This is that replica's disk from the address which the other knows, and so no left folder.

        Or each has it at an address that the other knows it to have left, and this is no earlier.
        """
        if not self.places:
            return False
        own, theirs = self.places[index], other.places[index]
        if self.replica == index != other.replica and own.address == theirs.address:
            return True
        if index in self.relisted:
            return False
        is_earlier = (self.last_view, self.promised_view) < (other.last_view, other.promised_view)
        return not is_earlier and theirs.address in own.left and own.address in theirs.left


def relisted_in(accounts: Collection[Account]) -> set[int]:
    latest = max((one.last_view for one in accounts), default=0)
    return {index for one in accounts if one.last_view == latest for index in one.relisted}


def returned_in(accounts: Collection[Account]) -> set[int]:
    claims = ((one, index) for one in accounts for index in one.returned)
    heeded = {index for one, index in claims if not any(other.overrules(one, index) for other in accounts)}
    # Such a folder has not run since before addresses were kept, and may be at one that was left back then.
    return heeded | (relisted_in(accounts) & {a.replica for a in accounts if not (a.is_blank or a.places)})


class Places:
    def __init__(self, index: int, disk: Disk) -> None:
        self._index, self._disk = index, disk
        self._now: Sequence[Place] = ()
        self._told: Sequence[Place] = ()
        self._left: dict[int, set[str]] = {}
        self._answered: dict[int, str] = {}
        """Each with the address at which it says that it is."""
        self._joined = {index}
        """This one, and those that were past recovering when they answered."""
        self._is_anew = self._is_saved = True
        self.relisted = frozenset[int]()
        self.returned = frozenset[int]()
        """Those of the relisted that are at an address which they had left."""

    @property
    def addresses(self) -> tuple[str, ...]:
        return tuple(place.address for place in self._now)

    @property
    def own_address(self) -> str:
        return self._now[self._index].address if self._now else ""

    @property
    def unfound(self) -> frozenset[int]:
        """The relisted replicas that have yet to answer at their new addresses."""
        return frozenset(index for index in self.relisted if not self._is_found(index))

    def would_misdirect(self, relayed: Relayed, via: int) -> bool:
        """Whether its sender means another machine. Lists that differ even for `via` cannot be compared."""
        pairs = enumerate(zip(self.addresses, relayed.addresses, strict=False))
        differing = {index for index, (own, theirs) in pairs if own != theirs}
        return relayed.to in differing and via not in differing

    def use(self, now: Sequence[Place]) -> None:
        """Take the addresses to which messages go from now on."""
        pairs = list(enumerate(zip(self._disk.meta.places, now, strict=False)))
        self._now, self._is_anew = now, all(was.address != new.address for _, (was, new) in pairs)
        self.relisted = frozenset(i for i, pair in pairs if not (self._is_anew or _follows(*pair)))
        self.returned = self.relisted & {index for index, (was, new) in pairs if new.address in was.left}
        self._is_saved = False

    def _is_comparable(self, theirs: Sequence[Place], sender: int) -> bool:
        """Not if the two lists differ even for the sender, as they do behind a proxy for each link."""
        return not (theirs and self._now) or theirs[sender].address == self._now[sender].address

    def hear(self, told: Sequence[Place], sender: int) -> None:
        """Take what a leader's or a candidate's disk holds."""
        if told != self._told and self._is_comparable(told, sender):
            self._told, self._is_saved = told, False
            self.note_left(told, sender)

    def note_left(self, theirs: Sequence[Place], sender: int) -> None:
        """Take the left addresses that any disk of this ledger knows."""
        for index, place in enumerate(theirs if self._is_comparable(theirs, sender) else ()):
            if place.left and not (known := self._left.setdefault(index, set())).issuperset(place.left):
                known.update(place.left)
                self._is_saved = False

    def note_answer(self, report: Report) -> None:
        self._answered[report.header.sender] = report.address
        if report.header.status is not Status.DOUBTFUL:
            self._joined.add(report.header.sender)

    def _is_found(self, index: int) -> bool:
        """An old machine answers too. So at a left address, three others must have taken the replica in.

        Its own word on its address counts, since a list may only spell that in a way that passes for left.
        """
        saved = () if self._is_anew else self._disk.meta.places[index].left
        is_left = self._answered.get(index) in (*saved, *self._left.get(index, ()))
        return index in self._joined or (index in self._answered and not is_left)

    def save(self, *, is_cold: bool = False) -> None:
        """Call it before helping the ledger to run on them.

        A list may be mistyped, so a replica has not left its address until it answers, and from another one.
        The `unfound` stay relisted on any list, and so do all the relisted until a cold start is over.
        """
        if self._is_saved or not self._now:
            return
        meta = self._disk.meta
        places = tuple(self._next(index, is_cold=is_cold) for index in range(len(self._now)))
        if places != meta.places:
            self._disk.save(replace(meta, places=places))
            self.use(self._now)
        self._is_saved = not self.relisted

    def _next(self, index: int, *, is_cold: bool) -> Place:
        now = self._now[index]
        was = now._replace(is_sure=True) if self._is_anew else self._disk.meta.places[index]
        told = self._told[index] if self._told else was
        left = {*was.left, *self._left.get(index, ())}
        if self._is_found(index):
            new = now._replace(is_sure=not is_cold or _follows(was, now))
            # Its own address may only be spelled anew. If it has left, the others say so.
            if _follows(was, now) or (index != self._index and was.address != self._answered[index]):
                left.add(was.address)
        else:
            # The leader may have the address that is about to be left, and a disk that began empty has none.
            may_lack = not is_cold and (self._is_anew or not told.is_sure)
            is_lacking = may_lack and told.address not in (was.address, *was.left)
            if (is_lacking or was.address in told.left) and now.move <= told.move:
                was = was._replace(address=told.address, is_sure=False)
            new = now._replace(is_sure=True) if _follows(was, now) else was._replace(is_sure=False)
            left.add(was.address)
        return new._replace(left=tuple(sorted(left - {new.address})))


def _follows(was: Place, now: Place) -> bool:
    return (was.is_sure and was.address == now.address) or (now.is_sure and now.move > was.move)
