"""Turns saved verdicts into the search's policy, guard and curve. Equal feeds give equal bytes."""

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.records import VerdictRecord
from rbfoundry.cluster.messages import Policy
from rbfoundry.cluster.training import Training, short_digest
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.learner.trial import Trial
from rbfoundry.search.policy.guard import Finder, Guard
from rbfoundry.search.policy.training import Folded, Trainer
from rbfoundry.search.policy.weights import HEADS

YOUNG_NOTES = 50_000
"""A policy that began untrained is young until it has had so many. All its searches take notes."""


class _State(Struct, array_like=True):
    basis: str  # a digest of the settings, the first policy and the heads, on which all the rest depends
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
        self._lineage = first.lineage[-64:] if training.is_on else ""
        self._first_rounds = sum(table.rounds for table in first.tables.values())
        if weights is None:
            return
        try:
            self._state, trainer = msgspec.msgpack.decode(weights, type=tuple[_State, bytes])
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"the weights are damaged: {error}") from None
        if self._state.basis != basis:
            raise InputError("the weights were learned with other options, or by another release")
        self._trainer = Trainer.restore(trainer, HEADS)

    def weights(self) -> bytes:
        """The whole state: a `Learner` made from it carries on exactly as this one would."""
        return msgspec.msgpack.encode((self._state, self._trainer.checkpoint()))

    def policy(self, library: bytes = b"") -> Policy:
        """What workers need. Most verdicts leave it as it was, and then it is not sent to them again."""
        off = self._state.trial.switched_off
        tables = replace(
            self._trainer.policy(), switched_off=off, source=self._lineage or msgspec.UNSET
        ).to_bytes()
        trains = self._training.is_on
        is_young = (
            self._training.start == "tuned" and self._notes(Folded.LEARNED, Folded.CLOSED) < YOUNG_NOTES
        )
        policy = Policy("", library, tables, trains, is_young, self._training.has_shipped_shapes)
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
            examples=None,
            heads=tuple(api.PolicyHead(one.name, one.about, *heads[one.name]) for one in HEADS),
            families=trial.families(),
            curve=trial.curve(),
        )

    def learn(self, record: VerdictRecord) -> None:
        state, note = self._state, record.note or b""
        if not (self._training.is_on and is_for_the_policy(record)):
            return
        if not (finder := Finder.named_in(note)):
            folded = self._trainer.fold(note, self._lineage)
            state.notes[folded] = state.notes.get(folded, 0) + 1
        elif record.outcome == "verified" and finder.lineage in ("", self._lineage):
            state.trial.count(finder, self._rounds())

    def _notes(self, *kinds: Folded) -> int:
        return sum(self._state.notes.get(kind, 0) for kind in kinds)

    def _rounds(self) -> int:
        return sum(table.rounds for table in self._trainer.policy().tables.values()) - self._first_rounds


def is_for_the_policy(record: VerdictRecord) -> bool:
    """The tables serve the searches without a network. A plan's note is for the library of shapes."""
    return bool(record.note) and isinstance(record.model, Model)
