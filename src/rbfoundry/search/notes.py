"""The note that is saved with a verdict: it tells the learner how the candidate came to be proposed."""

from typing import Annotated

import msgspec

from rbfoundry.search.features import FAMILIES, RULE_VALUES, SIZES
from rbfoundry.search.policy import CHOICES, VOCABULARY, Stage
from rbfoundry.search.rows import RULES

FORMAT = 2

_Choices = Annotated[list[Annotated[int, msgspec.Meta(ge=0, lt=1 << 16)]], msgspec.Meta(max_length=256)]
_Values = Annotated[bytes, msgspec.Meta(min_length=len(SIZES), max_length=len(SIZES))]


class Story(msgspec.Struct, array_like=True, frozen=True):
    """How an answer was reached: the choices that led to it, and a sample of all that were made."""

    vocabulary: int
    trail: _Choices
    tries: _Choices

    @property
    def legible(self) -> bool:
        """Whether its numbers name choices of today's policy."""
        largest = max(self.trail + self.tries, default=0)
        return self.vocabulary == VOCABULARY and largest < len(Stage) * CHOICES


class Note(msgspec.Struct, array_like=True, frozen=True):
    format: Annotated[int, msgspec.Meta(ge=1, le=FORMAT)]
    family: Annotated[int, msgspec.Meta(ge=0, lt=FAMILIES)]
    unused: list[tuple[int, int]]  # format 1 kept choices of another policy here
    # For each rule, the name in the canonical text of the type that it tests, and its features' values.
    rules: Annotated[list[tuple[str, _Values]], msgspec.Meta(max_length=RULES)]
    story: Story | None = None  # only a would-be answer has one, or the nearest miss so far

    def values(self) -> bytes:
        return b"".join([values for _, values in self.rules])

    def to_bytes(self) -> bytes:
        return msgspec.msgpack.encode(self)


_KNOWN_VALUES = bytes(range(RULE_VALUES))
_DECODER = msgspec.msgpack.Decoder(Note)


def read_note(data: bytes) -> Note | None:
    """None for anything that a search did not write, such as the empty note of a user's own check."""
    try:
        note = _DECODER.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    return None if note.values().translate(None, _KNOWN_VALUES) else note
