"""One search's part in training: the policy that it runs on, and the notes that go with its verdicts."""

import time
from collections import Counter
from functools import lru_cache
from random import Random

import msgspec
from msgspec.structs import replace

from rbfoundry.catalog.records import VerdictRecord
from rbfoundry.cluster import messages
from rbfoundry.search.goal import Harvest
from rbfoundry.search.policy.families import threshold_family
from rbfoundry.search.policy.guard import ONE_CONTROL_IN, Finder
from rbfoundry.search.policy.notes import NOTE_BYTES, Note
from rbfoundry.search.policy.weights import UNTRAINED, Policy, shipped
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker.proving import record_of
from rbfoundry.worker.session import Session

NOTE_SECONDS = 0.25
"""The work that one note is drawn from."""
STUDYING_WORKERS, STUDY_SECONDS = 3, 30.0
"""Unless the policy is young, about so many workers take notes. Problems have turns this long."""
MOST_WASTED = 40
"""Taking notes slows a search. After so many in a row that had no failure to go with, it stops."""


class Trainee:
    """`finder` is the note for the search's finds. It is empty unless the search is in the guard's trial."""

    def __init__(self, order: messages.SearchOrder, seed: int, session: Session) -> None:
        random = Random(f"{order.problem_id} {seed}")
        self._id = random.getrandbits(63)
        self._is_control = order.has_rival and not random.randrange(ONE_CONTROL_IN)
        self._order, self._problem, self._session = order, order.problem, session
        self._turn = Random(order.problem_id).random()
        self._published: messages.Policy | None = None
        self._is_trained = self._is_noting = self._owes_a_note = self._has_just_begun = False
        self._note: Note | None = None
        self._wasted, self.finder, self._lineage = 0, b"", ""

    def prepare(self, searcher: Searcher, published: messages.Policy) -> None:
        """Call it before each step. A note that was begun is finished, whatever the allowance."""
        if published is not self._published:
            self._published = published
            searcher.set_policy(self._choose(published))
        # Taking notes changes a search, and a request's seed must fix its draws.
        may_note = self._is_trained and self._wasted < MOST_WASTED and self._order.seed is None
        begins = self._session.wants_notes and (published.is_young or self._is_studied())
        was_noting, self._is_noting = self._is_noting, may_note and (self._owes_a_note or begins)
        self._owes_a_note, self._has_just_begun = self._is_noting, self._is_noting and not was_noting
        searcher.take_notes(NOTE_SECONDS if self._is_noting else None)
        searcher.sample_failures(self._session.wants_failures or self._is_noting)

    def records(self, harvest: Harvest) -> list[VerdictRecord]:
        """Of that step's failures. Notes are gathered into one until there is a failure to carry it."""
        for note in () if self._has_just_begun else harvest.notes:  # Or it would hold only one step.
            self._note = _gathered(self._note, replace(Note.from_bytes(note), lineage=self._lineage))
        self._wasted += len(harvest.notes)
        records = []
        for one in harvest.checked:
            if self._note or self._session.wants_failures:
                note = self._note.to_bytes() if self._note else b""
                records.append(record_of(one.source, one.verdict, note))
            if self._note:
                self._note, self._wasted, self._owes_a_note = None, 0, False
        return records

    def _is_studied(self) -> bool:
        """All of a problem's workers take notes at once, since much is learned by comparing them."""
        share = STUDYING_WORKERS / self._session.shares
        return (self._turn + share * time.time() / STUDY_SECONDS) % 1 < share

    def _choose(self, published: messages.Policy) -> Policy:
        if not published.trains:
            self._is_trained, self._note, self.finder = False, None, b""
            return UNTRAINED
        policy, self._lineage = _decoded(published.tables)
        family = threshold_family(self._problem.thresholds)
        self._is_trained = self._is_control == (family in policy.switched_off)
        if self._order.has_rival:
            self.finder = Finder(
                self._id, family, self._is_control, self._is_trained, self._lineage
            ).to_bytes()
        return Policy(policy.tables) if self._is_trained else UNTRAINED


def _gathered(earlier: Note | None, note: Note) -> Note | None:
    """The head that takes most room gives way, so that rare samples survive. Samples come in random order."""
    lessons = [*note.lessons, *(earlier.lessons if earlier and earlier.request == note.request else ())]
    while len((note := replace(note, lessons=tuple(lessons))).to_bytes()) > NOTE_BYTES:
        room = Counter[str]()
        for one in lessons:
            room[one.head] += len(msgspec.msgpack.encode(one))
        lessons.remove(largest := max(lessons, key=lambda one: (room[one.head], len(one.samples))))
        if kept := largest.samples[: len(largest.samples) * 3 // 4]:
            lessons.append(replace(largest, samples=kept))
    return note if lessons else None


@lru_cache(maxsize=2)
def _decoded(tables: bytes) -> tuple[Policy, str]:
    policy = Policy.from_bytes(tables) if tables else shipped()
    return policy, policy.lineage
