"""Turns saved verdicts into the search's library. Equal feeds give equal bytes."""

import hashlib

import msgspec
from msgspec import Struct, field

from rbfoundry.catalog.records import VerdictRecord, unpack_body
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.search.learning.library import Family, Faults, Library

FORMAT = 5
"""Weights of an earlier format were learned by other rules, so the feed is read again."""


class _Pass(Struct, array_like=True):
    """A text, and the models under which the latest verdicts passed it."""

    n: int = 0
    source: str = ""
    family: Family = ()
    steps: int = 0


class _State(Struct, array_like=True):
    chain: bytes = b""  # a digest of every key so far, in order, so that any slip shows in the weights
    latest: _Pass = field(default_factory=_Pass)
    library: Library = field(default_factory=Library)


class Learner:
    def __init__(self, weights: bytes | None = None) -> None:
        """Raises InputError if the weights are damaged or of another format."""
        self._state = _State()
        if weights is not None:
            if weights[:1] != bytes([FORMAT]):
                raise InputError(f"the weights are not in format {FORMAT}")
            try:
                self._state = msgspec.msgpack.decode(weights[1:], type=_State)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise InputError(f"the weights are damaged: {error}") from None

    @property
    def library(self) -> Library:
        return self._state.library

    def weights(self) -> bytes:
        """The whole state: a `Learner` made from it carries on exactly as this one would."""
        return bytes([FORMAT]) + msgspec.msgpack.encode(self._state)

    def learn(self, record: VerdictRecord) -> None:
        """A protocol for several models is saved as one verdict for each, in a row."""
        state = self._state
        state.chain = hashlib.sha256(state.chain + record.key.encode()).digest()
        # Earlier versions saved millions of passes that nobody had asked for. Only those have a note.
        if record.outcome != "verified" or record.note:
            return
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
