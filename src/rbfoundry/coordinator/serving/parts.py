"""Saves the parts of batches, each with one command, however often its caller has to ask."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from hashlib import sha256

import msgspec
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.api.batches import SentPart
from rbfoundry.catalog.commands import SubmitBatch
from rbfoundry.catalog.requests.batches import submission
from rbfoundry.coordinator.slices import Steps, in_slices
from rbfoundry.net.followers import YIELDS
from rbfoundry.system import timeouts

MOST_PARTS, MOST_PARTS_EACH = 128, 16
"""Under way at once, in all and for one engineer."""
LONGEST_REFUSAL = 300

_Name = tuple[str, str, bytes]
_decode = msgspec.json.Decoder(api.Question | str).decode


class StillSaving(api.Unavailable):
    """The part keeps its place in this coordinator's queue, so its caller should ask here again."""


class Parts:
    def __init__(self, save: Callable[[SubmitBatch], Awaitable[api.Batch]]) -> None:
        self._save = save
        self._saving: dict[_Name, asyncio.Task[api.Batch]] = {}
        self._of = Counter[str]()

    async def submit(self, engineer: str, batch_id: str, sent: SentPart) -> api.Batch:
        name = engineer, batch_id, sha256(msgspec.json.encode(sent)).digest()
        if name not in self._saving:
            if len(self._saving) >= MOST_PARTS or self._of[engineer] >= MOST_PARTS_EACH:
                raise api.Unavailable("the coordinator is saving too many parts of batches")
            self._saving[name] = asyncio.create_task(self._see_through(engineer, batch_id, sent))
            self._saving[name].add_done_callback(partial(self._forget, name))
            self._of[engineer] += 1
        saving = self._saving[name]
        if not (await asyncio.wait([saving], timeout=timeouts.LEDGER_CALL))[0]:
            raise StillSaving(
                "the ledger has yet to save this part; `rbfoundry ledger status` says if it can"
            )
        return saving.result()

    async def _see_through(self, engineer: str, batch_id: str, sent: SentPart) -> api.Batch:
        YIELDS.set(True)
        return await self._save(await in_slices(command_for(batch_id, engineer, sent)))

    def _forget(self, name: _Name, saving: "asyncio.Task[api.Batch]") -> None:
        del self._saving[name]
        self._of -= Counter(name[:1])
        if not saving.cancelled():
            saving.exception()  # Its caller may have left.


def command_for(batch_id: str, engineer: str, sent: SentPart) -> Steps[SubmitBatch]:
    """Each step reads one question. One that cannot be read is refused alone. Raises InputError."""
    api.BatchPart((api.Question(),) * len(sent.questions), sent.first, sent.more).require_askable()
    whole = submission(batch_id, engineer, api.BatchPart((), sent.first, sent.more))
    questions, prepared = whole.part.questions, whole.prepared
    for text in sent.questions:
        if isinstance(question := _read(text), str):
            questions += (api.Question(label=sha256(text).hexdigest()),)
            prepared += (question[:LONGEST_REFUSAL],)
        else:
            one = submission(batch_id, engineer, api.BatchPart((question,)))
            questions, prepared = questions + one.part.questions, prepared + one.prepared
        yield
    return replace(whole, part=replace(whole.part, questions=questions), prepared=prepared)


def _read(text: msgspec.Raw) -> api.Question | str:
    """The question, or why it is refused."""
    try:
        read: api.Question | str = _decode(text)
    except (msgspec.DecodeError, RecursionError) as error:
        return f"it is not a valid Question: {error}"
    return read or "it is not a valid Question"
