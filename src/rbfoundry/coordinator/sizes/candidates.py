"""The unproven texts that may improve one problem's front, and which of them to prove. Pure.

A search improves on its own finds many times a second, so most are beaten before anyone needs them. Only the
ones that are `owed` to a request, or due for saving, get a proof, and each gets one.
"""

import math
from collections import deque
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass

from rbfoundry.api import Question
from rbfoundry.catalog.atlas.preferences import beats, is_beaten, rank_of
from rbfoundry.catalog.records import Indexed, ProveJob, proof_id, text_digest
from rbfoundry.cluster.messages import Find
from rbfoundry.core.problem import Problem

MOST_CANDIDATES = MOST_REJECTED = 64
MOST_PROOFS, MOST_ROOMY_PROOFS = 4, 12
"""Of one problem at a time. With workers to spare, a whole front is proved in one round."""
MOST_RACING = 4
"""With workers to spare, unchecked finds of this many costs are proved at once. Any of them may be slow."""
SLOW_SECONDS = 1.0
"""Once a proof has been computed for this long, no text that a request counts on waits behind it."""
BRIEFER = 1.5
"""A protocol is worth proving for its brevity alone if all that beat it have this many times its lines."""
SHORT_LINES = 12
"""A text that is no longer than this needs no polish, and is likely to be proved in a few milliseconds."""
QUICK_PLACEMENTS, QUICK_LINES = 2000, 60
ADAPTED = -math.inf
"""The time of finding of a text that was made from one in the atlas."""


@dataclass(slots=True, eq=False)
class Candidate:
    entry: Indexed
    source: str
    checked: bool
    """The search's own check has passed it, so its proof is all but certain."""
    note: bytes | None
    found_at: float
    """A request that has an answer waits only for what was found before its search ended."""
    owed: bool = False
    large: bool = False
    """Its proof has outgrown one worker. It may then take days, and still decide nothing."""
    job: ProveJob | None = None
    """Its proof, while that is under way."""
    computed: float = 0.0
    """The seconds of computing that its proof has had, in the try that got furthest."""
    saved_at: int | None = None
    """The version of the catalog that shows what came of its proof."""

    @classmethod
    def of(cls, find: Find, found_at: float) -> "Candidate":
        lines = len(find.source.splitlines())
        entry = Indexed(text_digest(find.source), find.costs, lines, grown=find.grown)
        return cls(entry, find.source, find.checked, find.note, found_at)

    @property
    def name(self) -> str:
        return self.entry.digest

    def proof(self, problem: Problem) -> ProveJob:
        quick = self.checked and (self.entry.lines <= SHORT_LINES or is_quick(problem, self.entry.lines))
        name, grown = proof_id(problem.id, self.source), self.entry.grown
        return ProveJob(
            name, self.source, problem, quick=quick, grown=grown, note=self.note, problem_id=problem.id
        )

    def is_beaten_by(self, other: Indexed) -> bool:
        own = self.entry
        is_briefer = (
            own.lines < other.lines if own.costs == other.costs else own.lines * BRIEFER <= other.lines
        )
        return beats(other.costs, own.costs) and not (is_briefer and self.checked)

    def may_overtake(self, better: "Candidate") -> bool:
        """Whether its proof could well end first. Finds of one cost are mostly one protocol, reworded."""
        return not better.checked and better.entry.cost < self.entry.cost


class Candidates:
    """`rejected` names those whose proofs failed."""

    def __init__(self) -> None:
        self.rejected: deque[str] = deque(maxlen=MOST_REJECTED)
        self._all: dict[str, Candidate] = {}

    def __iter__(self) -> Iterator[Candidate]:
        return iter(self._all.values())

    def __len__(self) -> int:
        return len(self._all)

    def ranked(self, question: Question) -> list[Candidate]:
        """Best first. None is left out, since an answer is a whole front."""
        return sorted(self, key=lambda one: rank_of(question, one.entry.costs, one.entry.lines))

    def add(self, new: Candidate, front: Sequence[Indexed]) -> bool:
        """Returns whether it is news. A text from the atlas gives way only to what is proven."""
        if known := self._all.get(new.name):
            known.found_at = min(known.found_at, new.found_at)
            return False
        sure = [*front, *(other.entry for other in self if other.checked and new.found_at != ADAPTED)]
        if new.name in self.rejected or any(map(new.is_beaten_by, sure)):
            return False
        for other in list(self):
            if new.checked and other.is_beaten_by(new.entry) and not other.job and other.found_at != ADAPTED:
                del self._all[other.name]
                new.owed, new.found_at = new.owed or other.owed, min(new.found_at, other.found_at)
        self._all[new.name] = new
        return True

    def drop_worst(self, wanted: Collection[Candidate]) -> None:
        spare = (one for one in self if not (one.job or one.found_at == ADAPTED or one in wanted))
        if worst := max(spare, key=lambda one: (not one.checked, _cost(one)), default=None):
            del self._all[worst.name]

    def advance(self, candidate: Candidate, computed: float, is_on_shards: bool) -> None:
        """One that proves to need shards goes back in line if several have them."""
        if (
            is_on_shards
            and not candidate.large
            and sum(bool(one.job and one.large) for one in self) >= MOST_PROOFS
        ):
            candidate.job = None
        candidate.computed, candidate.large = (
            max(candidate.computed, computed),
            candidate.large or is_on_shards,
        )

    def reconsider(self) -> None:
        """Something has been doubted, and a proof may have been turned down only for its build."""
        self.rejected.clear()
        for one in self:
            one.saved_at = None

    def prune(self, front: Sequence[Indexed], version: int) -> None:
        """Drop what the ledger has or beats, as of `version`, and what it has turned down."""
        for one in list(self):
            if any(map(one.is_beaten_by, front)):
                del self._all[one.name]
            elif one.saved_at is not None and one.saved_at <= version:
                del self._all[one.name]
                if not is_beaten(one.entry.costs, front):
                    self.rejected.append(one.name)

    def to_start(self, roomy: bool, sole: Collection[Candidate] = ()) -> list[Candidate]:
        """The owed ones that need not wait to see whether a better one passes.

        The `sole` ones would be some request's only answer.
        """
        begun, chosen = [one for one in self if one.job], list[Candidate]()
        most = MOST_ROOMY_PROOFS if roomy else MOST_PROOFS
        for one in sorted((one for one in self if one.owed and not one.job), key=_cost):
            ahead = [other for other in (*begun, *chosen) if one.large or not other.large]
            if one.checked or one in sole:
                ahead = [other for other in ahead if other.computed < SLOW_SECONDS]
            rivals = (other for other in ahead if other.checked or not one.checked)
            better = [other for other in rivals if one.is_beaten_by(other.entry)]
            may_race = roomy and len(better) < MOST_RACING and all(map(one.may_overtake, better))
            if len(ahead) < most + one.checked and (may_race or not better):
                chosen.append(one)
        return chosen


def is_quick(problem: Problem, lines: int) -> bool:
    """Whether such a text is likely to be resized or proved in less time than a fork would take."""
    placements = (math.comb(model.n, model.f) for model in problem.thresholds)
    return lines <= QUICK_LINES and max(placements) <= QUICK_PLACEMENTS


def owe(candidates: Iterable[Candidate]) -> None:
    for candidate in candidates:
        candidate.owed = True


def _cost(candidate: Candidate) -> tuple[object, ...]:
    return candidate.entry.costs, not candidate.checked, candidate.entry.lines
