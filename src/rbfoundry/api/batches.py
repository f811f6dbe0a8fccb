"""Many questions under one id, and their answers in the order in which they came."""

from msgspec import Raw, Struct

from rbfoundry.api.answers import Request
from rbfoundry.api.errors import require_name, require_within
from rbfoundry.api.questions import MAX_OPEN_REQUESTS_EACH, Question

MAX_BATCH = 100_000
MAX_BATCH_PART = 64
"""The questions that one call may add."""
MAX_BODY_BYTES = 1 << 20
"""Of any call."""
ASK_NEXT = "Rbfoundry-Ask"
"""A header with which a coordinator advises a batch's client to ask the `same` one next, or the `other`."""


class BatchPart(Struct, frozen=True, forbid_unknown_fields=True):
    """Questions for a batch, which are numbered from `first` on. `more` is how many are about to follow."""

    questions: tuple[Question, ...]
    first: int = 0
    more: int = 0

    def require_askable(self) -> None:
        require_within("the number of questions", len(self.questions), 0, MAX_BATCH_PART)
        require_within("first", self.first, 0, MAX_BATCH)
        require_within("more", self.more, 0, MAX_OPEN_REQUESTS_EACH)
        require_within("the batch's size", self.first + len(self.questions) + self.more, 0, MAX_BATCH)


class SentPart(Struct, frozen=True, forbid_unknown_fields=True):
    """A `BatchPart` as it travels, so that each question is encoded and decoded by itself.

    A text in the place of a question is the reason why the client could not send that one.
    """

    questions: tuple[Raw, ...]
    first: int = 0
    more: int = 0


class BatchAnswer(Struct, frozen=True):
    """The closed request of the question at `index`, or else the reason why it has none."""

    index: int
    request: Request | None = None
    refusal: str | None = None


class Batch(Struct, frozen=True):
    """A batch of `size` questions, of which `answered` have an answer, and a page of those answers.

    `next` is the `after` that asks for the following page. The batch is `closed` if that would be empty, and
    no question is open. `delay` says what holds up the preparation of its questions, if that is a fault.
    Its sender has announced `more` questions that have yet to arrive, and those would open it again.
    """

    id: str
    engineer: str
    size: int
    answered: int
    cancelled: bool = False
    closed: bool = False
    answers: tuple[BatchAnswer, ...] = ()
    next: str = ""
    delay: str | None = None
    more: int = 0


def batched_id(batch_id: str, index: int) -> str:
    """The id of the request that a batch's question becomes."""
    return f"{batch_id}.{index}"


def require_batch_id(batch_id: str) -> str:
    require_name("the batch's id", batch_id)
    require_within("the length of the batch's id", len(batch_id), 1, 64 - len(batched_id("", MAX_BATCH - 1)))
    return batch_id
