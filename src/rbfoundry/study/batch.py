"""A study's requests as one batch, which grows as the answers give rise to more questions."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from itertools import accumulate
from typing import Protocol, TypeVar

from msgspec.json import encode

from rbfoundry import api
from rbfoundry.catalog.requests.batches import question_digest
from rbfoundry.core.errors import InputError

WAIT_SECONDS, PART_BYTES = 2.0, 1 << 19

R = TypeVar("R")


class Cluster(Protocol):
    """The calls for one batch, and a place to compute."""

    async def submit(self, questions: Sequence[api.Question], first: int) -> object: ...

    async def page(self, after: str, wait: float) -> api.Batch: ...

    def compute(self, work: Callable[[], R]) -> Awaitable[R]:
        """In another process."""


class Batch:
    """`send` and `read` must run for as long as it is used."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._questions, self._after = cluster, list[api.Question](), ""
        self._answers: list[asyncio.Future[api.BatchAnswer]] = []
        self._has_more, self._is_awaited, self._reading = asyncio.Event(), asyncio.Event(), asyncio.Lock()
        self._earlier: dict[bytes, list[asyncio.Future[api.BatchAnswer]]] = {}
        self.size = 0
        self.latest: dict[str, api.Request] = {}
        """By id. An answer comes again if one of its plans may have been retracted."""

    def resume(self, asked: Sequence[bytes]) -> None:
        """Goes on with a batch that has questions with these digests. Each answers one `ask` for the same."""
        for digest in asked:
            self._questions.append(api.Question())
            self._answers.append(answer := asyncio.Future[api.BatchAnswer]())
            self._earlier.setdefault(digest, []).append(answer)
        self.size = len(asked)
        self._is_awaited.set()

    async def ask(self, question: api.Question) -> api.BatchAnswer:
        """An answer that is retracted before it is read says nothing, so it is asked for again."""
        while _is_retracted((given := await self._ask_once(question)).request):
            pass
        return given

    async def _ask_once(self, question: api.Question) -> api.BatchAnswer:
        if self._earlier and (earlier := self._earlier.get(question_digest(question))):
            return await earlier.pop(0)
        self._questions.append(question)
        self._answers.append(answer := asyncio.Future[api.BatchAnswer]())
        self._has_more.set()
        return await answer

    async def send(self) -> None:
        while await self._has_more.wait():
            part = self._questions[self.size : self.size + api.MAX_BATCH_PART]
            part = part[: max(1, sum(size <= PART_BYTES for size in accumulate(map(len, map(encode, part)))))]
            try:
                await self._cluster.submit(part, self.size)
            except api.Overloaded:  # Each request that ends makes room.
                await asyncio.sleep(WAIT_SECONDS)
                continue
            self.size += len(part)
            self._is_awaited.set()
            if self.size == len(self._questions):
                self._has_more.clear()

    async def read(self) -> None:
        while await self._is_awaited.wait():
            self._is_awaited.clear()
            await self.catch_up()

    async def catch_up(self) -> None:
        """Returns once every question that has been sent has its latest answer."""
        async with self._reading:
            while self.size:
                page = await self._cluster.page(self._after, WAIT_SECONDS)
                if page.cancelled:
                    raise InputError(f"the study's batch {page.id} was cancelled on the cluster")
                for answer in page.answers:
                    self.latest |= {answer.request.id: answer.request} if answer.request else {}
                    if not self._answers[answer.index].done():
                        self._answers[answer.index].set_result(answer)
                self._after = page.next
                if page.closed:
                    return


def _is_retracted(request: api.Request | None) -> bool:
    return bool(request and request.state == "done" and request.answer and request.answer.retracted)
