"""Turns saved verdicts into the search's policy and library. Equal feeds give equal bytes."""

import hashlib

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.records import VerdictRecord, unpack_body
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.learner.trial import Trial
from rbfoundry.net.messages import Policy
from rbfoundry.net.training import Training, short_digest
from rbfoundry.search.learning.library import Family, Faults, Library
from rbfoundry.search.policy.guard import Finder, Guard
from rbfoundry.search.policy.training import Folded, Trainer
from rbfoundry.search.policy.weights import HEADS

FORMAT = 6
"""Weights of an earlier format were learned by other rules, so the feed is read again."""
YOUNG_NOTES = 50_000
"""A policy that began untrained is young until it has had so many. All its searches take notes."""


class _Pass(Struct, array_like=True):
    """A text, and the models under which the latest verdicts passed it."""

    n: int = 0
    source: str = ""
    family: Family = ()
    steps: int = 0


class _State(Struct, array_like=True):
    basis: str  # a digest of the settings, the first policy and the heads, on which all the rest depends
    chain: bytes = b""  # a digest of every key so far, in order, so that any slip shows in the weights
    latest: _Pass = field(default_factory=_Pass)
    library: Library = field(default_factory=Library)
    trial: Trial = field(default_factory=Trial)
    notes: dict[Folded, int] = field(default_factory=dict)


class Learner:
    def __init__(self, weights: bytes | None = None, training: Training | None = None) -> None:
        """Raises InputError if the weights are damaged, or were learned in another way."""
        self._training = training = training or Training()
        first = training.first_policy()
        basis = short_digest(repr((training.start, training.keeps_library, first.version, HEADS)).encode())
        trial = Trial({family: Guard(is_on=False) for family in first.switched_off})
        self._state, self._trainer = _State(basis, trial=trial), Trainer(first, HEADS)
        self._lineage = first.lineage if training.is_on else ""
        self._first_rounds = sum(table.rounds for table in first.tables.values())
        if weights is None:
            return
        if weights[:1] != bytes([FORMAT]):
            raise InputError(f"the weights are not in format {FORMAT}")
        try:
            self._state, trainer = msgspec.msgpack.decode(weights[1:], type=tuple[_State, bytes])
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"the weights are damaged: {error}") from None
        if self._state.basis != basis:
            raise InputError("the weights were learned with other options, or by another release")
        self._trainer = Trainer.restore(trainer, HEADS)

    @property
    def library(self) -> Library:
        return self._state.library

    def weights(self) -> bytes:
        """The whole state: a `Learner` made from it carries on exactly as this one would."""
        return bytes([FORMAT]) + msgspec.msgpack.encode((self._state, self._trainer.checkpoint()))

    def policy(self) -> Policy:
        """What workers need. Most verdicts leave it as it was, and then it is not sent to them again."""
        off = self._state.trial.switched_off
        tables = replace(
            self._trainer.policy(), switched_off=off, source=self._lineage or msgspec.UNSET
        ).to_bytes()
        trains = self._training.is_on
        is_young = (
            self._training.start == "tuned" and self._notes(Folded.LEARNED, Folded.CLOSED) < YOUNG_NOTES
        )
        policy = Policy("", self.library.to_bytes(), tables, trains, is_young)
        return replace(policy, digest=short_digest(msgspec.msgpack.encode(policy)))

    def progress(self) -> api.Learning:
        training, trial, heads = self._training, self._state.trial, self._trainer.progress()
        return api.Learning(
            start=training.start,
            version=self._trainer.policy().version,
            rounds=self._rounds(),
            notes=self._notes(Folded.LEARNED, Folded.CLOSED),
            stale=self._notes(Folded.STALE),
            unused=self._notes(Folded.UNUSED, Folded.MALFORMED),
            examples=len(self.library.examples) if training.keeps_library else None,
            heads=tuple(api.PolicyHead(one.name, one.about, *heads[one.name]) for one in HEADS),
            families=trial.families(),
            curve=trial.curve(),
        )

    def learn(self, record: VerdictRecord) -> None:
        state, note = self._state, record.note or b""
        state.chain = hashlib.sha256(state.chain + record.key.encode()).digest()
        if not self._training.is_on:
            return
        finder = Finder.named_in(note)
        if note and not finder:  # So had the millions of passes that early releases saved unasked.
            folded = self._trainer.fold(note, self._lineage)
            state.notes[folded] = state.notes.get(folded, 0) + 1
        elif record.outcome == "verified":
            if record.plan:
                problem = record.plan.problem
                request = (
                    problem.network_text,
                    problem.faults + ("signed",) * problem.signed,
                    problem.ranks[:1],
                )
                name = short_digest(repr(request).encode())
                finder = state.trial.winner_after(name, finder)
            if finder and finder.lineage in ("", self._lineage):
                state.trial.count(finder, self._rounds())
            if self._training.keeps_library:
                self._add_example(record)

    def _notes(self, *kinds: Folded) -> int:
        return sum(self._state.notes.get(kind, 0) for kind in kinds)

    def _rounds(self) -> int:
        return sum(table.rounds for table in self._trainer.policy().tables.values()) - self._first_rounds

    def _add_example(self, record: VerdictRecord) -> None:
        """A protocol for several models is saved as one verdict for each, in a row."""
        state = self._state
        if not isinstance(record.model, Model):  # A plan's roles fit only its own network.
            return
        try:
            body = unpack_body(record.body)
        except InputError:  # An audit will dispute it.
            return
        messages, steps, n = body.get("messages"), body.get("steps"), record.model.n
        if not (isinstance(messages, int) and isinstance(steps, int)):
            return
        before = state.latest if (state.latest.n, state.latest.source) == (n, record.source) else _Pass()
        family = tuple(sorted({*before.family, Faults.of(record.model)}))
        state.latest = _Pass(n, record.source, family, max(before.steps, steps))
        state.library.add(family, n, record.source, messages, state.latest.steps)
