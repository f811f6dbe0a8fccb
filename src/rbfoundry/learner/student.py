"""All that the learner knows. It is a function of the feed, however that was read and whatever has left it.

The libraries are made from chapters, which are independent. The policy's tables cannot be, since each round
builds on the last. They are taught again from the start of the current term, or else of the feed.
"""

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from rbfoundry.api import LearnerStatus
from rbfoundry.catalog.commands import Doubts, Page
from rbfoundry.catalog.records import Record
from rbfoundry.cluster.messages import Publish
from rbfoundry.cluster.training import Training, short_digest
from rbfoundry.core.errors import InputError
from rbfoundry.learner.chapters import Chapters, Contents, Files, shapes_in
from rbfoundry.learner.learner import Learner, is_for_the_policy
from rbfoundry.search.plans.shapes.library import Library, shipped

FORMAT = 9
"""Weights of an earlier format were learned by other rules, so the feed is read again."""
TERM = 1 << 18
"""In positions."""
MOST_SHELVES = 64
"""Those that have had a note most lately."""


class Checkpoint(Record, frozen=True):
    """The weights after the feed's first `position` places, as the feed was in one `lineage`."""

    lineage: str
    position: int
    learned: int
    weights: bytes


class _State(Struct, array_like=True):
    contents: Contents = field(default_factory=Contents)
    taught: int = 0  # the position that the tables have reached
    inherited: bytes = b""  # the weights at the start of that position's term
    debuts: dict[str, int] = field(default_factory=dict)  # by build: no verdict of it was read before this


class Student:
    """Pages may come twice, late or out of order: only what is next counts."""

    def __init__(
        self,
        checkpoint: Checkpoint | None = None,
        training: Training | None = None,
        files: Files | None = None,
    ) -> None:
        """Raises InputError if the weights are damaged, or were learned in another way."""
        self._training, self.files = training or Training(), files or Files()
        self.lineage = checkpoint.lineage if checkpoint else ""
        self._shelves: dict[str, tuple[list[tuple[int, bytes]], bytes]] = {}
        self._begin(*_unpacked(checkpoint.weights) if checkpoint else (_State(), None))
        self.files.keep_only({summary.content for summary in self._state.contents.closed})

    def _begin(self, state: _State, weights: bytes | None) -> None:
        self._state, self._learner = state, Learner(weights, self._training)
        self._chapters = Chapters(state.contents, self.files, keeps_library=self._training.keeps_library)

    @property
    def position(self) -> int:
        """Where it must read next."""
        return min(self._state.taught, self._chapters.position)

    def read(self, page: Page) -> None:
        if page.lineage != self.lineage or page.end < self._chapters.end:
            # This is another ledger, or there is no saying what has left the feed.
            self.lineage = page.lineage
            self._begin(_State(), None)
        self._chapters.read(page)
        state = self._state
        for position, record in page.verdicts:
            state.debuts[record.build] = min(state.debuts.get(record.build, position), position)
        if page.start <= state.taught:
            for position, record in page.verdicts:
                if position >= state.taught:
                    self._teach_from(position)
                    self._learner.learn(record)
            self._teach_from(max(state.taught, page.next))

    def forget(self, doubts: Doubts) -> None:
        """Moves to a later lineage of the feed. What must be read again then lies at `position`."""
        if doubts.since != self.lineage:
            return
        self.lineage, state = doubts.lineage, self._state
        if doubts.is_unbounded:
            self._begin(_State(), None)
            return
        # A withdrawn verdict gives way to another build's, which can be anywhere after it.
        for debut in (state.debuts.pop(build) for build in doubts.builds if build in state.debuts):
            self._chapters.cut(debut)
            self._unteach(min(debut, self._chapters.end))
        for position, record in doubts.verdicts:
            if record.note is not None:
                self._chapters.reopen(position)
            if is_for_the_policy(record):
                self._unteach(position)

    def _teach_from(self, position: int) -> None:
        state = self._state
        if position // TERM != state.taught // TERM:
            state.inherited = self._learner.weights()
        state.taught = position

    def _unteach(self, position: int) -> None:
        state = self._state
        if position < state.taught:
            start = state.taught - state.taught % TERM
            state.taught, state.inherited = (start, state.inherited) if position >= start else (0, b"")
            self._learner = Learner(state.inherited or None, self._training)

    def shelves(self) -> dict[str, bytes]:
        """What the cluster adds to each shelf that workers start with. Only those that changed are made."""
        base = shipped() if self._training.has_shipped_shapes else Library()
        made, self._shelves = self._shelves, {}
        for name, sources in list(self._chapters.sources().items())[:MOST_SHELVES]:
            if name not in made or made[name][0] != sources:
                made[name] = (
                    sources,
                    base.shelf(name).supplement(self._chapters.notes(name, sources)).to_bytes(),
                )
            self._shelves[name] = made[name]
        if not self._chapters.is_whole:
            self._shelves = {}
        return {name: data for name, (_, data) in self._shelves.items()}

    @property
    def vouched(self) -> str:
        """The lineage that all its libraries rest on, or nothing while a chapter is read again."""
        return self.lineage if self._chapters.is_whole else ""

    def snapshot(self) -> tuple[Checkpoint, Publish]:
        examples, summaries, tables = (
            self._chapters.examples(),
            self._chapters.summaries(),
            self._learner.weights(),
        )
        learned, learning = sum(summary.learned for summary in summaries), self._learner.progress()
        if self._training.is_on:
            learning = replace(learning, shapes=shapes_in(summaries))
        if self._training.keeps_library:
            learning = replace(learning, examples=len(examples.examples))
        digest = short_digest(msgspec.msgpack.encode((tables, examples, summaries)))
        status = LearnerStatus(self.position, learned, 0, 0.0, digest, learning)
        weights = bytes([FORMAT]) + msgspec.msgpack.encode((self._state, tables))
        return (
            Checkpoint(self.lineage, self.position, learned, weights),
            Publish(status, self._learner.policy(examples.to_bytes()), self.vouched),
        )


def _unpacked(weights: bytes) -> tuple[_State, bytes]:
    if weights[:1] != bytes([FORMAT]):
        raise InputError(f"the weights are not in format {FORMAT}")
    try:
        return msgspec.msgpack.decode(weights[1:], type=tuple[_State, bytes])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"the weights are damaged: {error}") from None
