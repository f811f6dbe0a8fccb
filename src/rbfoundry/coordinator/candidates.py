"""The unproven protocols that may improve one problem's front, and which of them to prove. Pure.

A search improves on its own finds many times a second, so most are beaten before anyone needs them. Only the
ones that are `owed` to a request, or due for saving, get a proof, and each gets one.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from rbfoundry.catalog.preferences import is_beaten
from rbfoundry.catalog.records import Indexed, text_digest
from rbfoundry.net.messages import Find

MOST_CANDIDATES = 32
MOST_PROOFS, MOST_ROOMY_PROOFS = 4, 12
"""Of one problem at a time. With workers to spare, a whole front is proved in one round."""
MOST_RACING = 4
"""With workers to spare, unchecked finds of this many costs are proved at once. Any of them may be slow."""
MOST_REJECTED = 64
MOST_TRIES = 16
"""Of one proof, that are remembered."""
_HOSTLESS = -1
"""Stands for a try: the time for which a proof that needs shards was left no host."""
SLOW_SECONDS = 1.0
"""Once a proof has been computed for this long, no text that a request counts on waits behind it."""
BRIEFER = 1.5
"""A find is worth proving for its brevity alone if all that beat its cost have this many times its lines."""


@dataclass(slots=True)
class Candidate:
    entry: Indexed
    source: str
    checked: bool
    """The search's own check has passed it, so its proof is all but certain."""
    resized: bool
    """It was made from a protocol of another size."""
    owed: bool = False
    large: bool = False
    """Its proof has outgrown one worker. It may then take days, and still decide nothing."""
    started: bool = False
    held: bool = False
    """Its proof waits, so that an earlier request can close."""
    held_since: float | None = None
    saved_at: int | None = None
    """The version of the catalog that shows what came of its proof."""
    computed: float = 0.0
    """The seconds of computing that its proof has had, in the try that got furthest."""
    tries: dict[int, float] = field(default_factory=dict)
    """The same for each of its latest tries."""
    note: bytes | None = b""

    def computed_since(self, earlier: Mapping[int, float]) -> float:
        """The most that any one try has gained on those `tries`."""
        return max(
            (seconds - earlier.get(handed, 0.0) for handed, seconds in self.tries.items()), default=0.0
        )

    def is_beaten_by(self, other: Indexed) -> bool:
        own = self.entry
        same = own.costs == other.costs
        briefer = self.checked and (own.lines < other.lines if same else own.lines * BRIEFER <= other.lines)
        return other.cost <= own.cost and other.time <= own.time and not briefer

    def may_overtake(self, better: "Candidate") -> bool:
        """Whether its proof could well end first. Finds of one cost are mostly one protocol, reworded."""
        is_limited = better.checked or better.resized or self.resized
        return not is_limited and better.entry.cost < self.entry.cost


class Candidates:
    """`rejected` are the digests of those whose proofs failed."""

    def __init__(self) -> None:
        self.rejected: deque[str] = deque(maxlen=MOST_REJECTED)
        self._all: dict[str, Candidate] = {}

    def __iter__(self) -> Iterator[Candidate]:
        return iter(self._all.values())

    def __bool__(self) -> bool:
        return bool(self._all)

    def add(self, find: Find, front: Sequence[Indexed], resized: bool = False) -> bool:
        """Returns whether it is news."""
        lines = len(find.source.splitlines())
        entry = Indexed(text_digest(find.source), find.costs, lines, grown=find.grown)
        new = Candidate(entry, find.source, find.checked, resized, owed=resized, note=find.note)
        sure = [*front, *(other.entry for other in self if other.checked and not resized)]
        if known := self._all.get(entry.digest):
            known.resized |= resized
            known.owed |= resized
        if known or entry.digest in self.rejected or any(map(new.is_beaten_by, sure)):
            return False
        for other in list(self) if new.checked else ():
            if other.is_beaten_by(entry) and not (other.started or other.resized):
                new.owed |= self._all.pop(other.entry.digest).owed
                new.held_since = other.held_since if new.held_since is None else new.held_since
        self._all[entry.digest] = new
        if len(spare := [one for one in self if not (one.started or one.resized)]) > MOST_CANDIDATES:
            del self._all[max(spare, key=lambda one: (not one.checked, _cost(one))).entry.digest]
        return True

    def owe(self, wanted: Callable[[int, int], bool] = lambda messages, steps: True) -> None:
        for one in self:
            one.owed |= wanted(one.entry.cost, one.entry.time)

    def advance(self, digest: str, computed: float, handed: int = 0, on_shards: bool = False) -> None:
        """`handed` names the try. One that proves to need shards goes back in line if several have them."""
        if one := self._all.get(digest):
            if on_shards and not one.large:
                one.started &= sum(other.started and other.large for other in self) < MOST_PROOFS
            one.computed, one.large = max(one.computed, computed), one.large or on_shards
            one.tries[handed] = max(one.tries.pop(handed, 0.0), computed)
            if len(one.tries) > MOST_TRIES:
                del one.tries[next(iter(one.tries))]

    def wait_for_hosts(self, digest: str, seconds: float) -> None:
        """That counts as computing: it has outgrown a worker, and the checks ahead may last for hours."""
        if one := self._all.get(digest):
            self.advance(digest, one.tries.get(_HOSTLESS, 0.0) + seconds, _HOSTLESS, True)

    def saved(self, digest: str, version: int) -> None:
        if digest in self._all:
            self._all[digest].saved_at = version

    def too_large(self, digest: str, awaited: bool) -> None:
        """A resized text has not failed, but needs shards. If it is `awaited`, it goes on as a find would."""
        if (one := self._all.pop(digest, None)) and awaited:
            self._all[digest] = Candidate(
                one.entry, one.source, one.checked, False, True, True, computed=one.computed, tries=one.tries
            )

    def reconsider(self) -> None:
        """Something has been doubted, and a proof may have been turned down only for its build."""
        self.rejected.clear()
        for one in self:
            one.saved_at = None

    def prune(self, front: Sequence[Indexed], version: int) -> None:
        """Drop what the ledger has or beats, as of `version`, and what it has turned down."""
        for digest, one in list(self._all.items()):
            if any(map(one.is_beaten_by, front)):
                del self._all[digest]
            elif one.saved_at is not None and one.saved_at <= version:
                del self._all[digest]
                if not is_beaten(one.entry.costs, front):
                    self.rejected.append(digest)

    def in_line(self, roomy: bool, sole: Collection[str] = ()) -> list[Candidate]:
        """Those under way, and owed ones that need not wait to see whether a better one passes.

        The `sole` ones would be some request's only protocol.
        """
        chosen = [one for one in self if one.started]
        most = MOST_ROOMY_PROOFS if roomy else MOST_PROOFS
        for one in sorted((one for one in self if one.owed and not (one.started or one.held)), key=_cost):
            # Requests wait for resized texts, whose proofs have a limit. Unchecked finds may take minutes.
            ahead = [other for other in chosen if other.resized or other.checked or not one.resized]
            if not one.large:  # Those on shards may take days.
                ahead = [other for other in ahead if not other.large]
            if one.checked or one.entry.digest in sole:
                ahead = [other for other in ahead if other.computed < SLOW_SECONDS]
            rivals = [other for other in ahead if other.checked or not one.checked]
            better = [other for other in rivals if one.is_beaten_by(other.entry)]
            may_race = roomy and len(better) < MOST_RACING and all(map(one.may_overtake, better))
            if len(ahead) < most + one.checked and (may_race or not better):
                chosen.append(one)
        return chosen

    def to_prove(self, roomy: bool, sole: Collection[str] = ()) -> list[Candidate]:
        for one in (chosen := self.in_line(roomy, sole)):
            one.started = True
        return [one for one in chosen if one.saved_at is None]


def _cost(candidate: Candidate) -> tuple[int, int, bool, int]:
    entry = candidate.entry
    return entry.cost, entry.time, not candidate.checked, entry.lines
