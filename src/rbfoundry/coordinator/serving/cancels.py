"""Sees a cancel through when the ledger did not answer the submit before it.

Such a submit may still be saved once the ledger is back, long after its engineer pressed Ctrl-C and left.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import Any

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.core.errors import InputError

MOST_IN_DOUBT = 1000
"""The oldest is forgotten first."""

Submission = c.Submit | c.SubmitCheck
Job = tuple[type[Submission], str, str]
"""Its kind, its engineer's name and its id."""

_log = logging.getLogger(__name__)


class Cancels:
    """`save` waits for the ledger for as long as it takes."""

    def __init__(self, save: Callable[[c.Command[Any]], Awaitable[object]]) -> None:
        self._save = save
        self._in_doubt: dict[Job, Submission] = {}
        self._under_way: set[asyncio.Task[None]] = set()

    @contextmanager
    def submitting(self, job: Job, command: Submission) -> Iterator[None]:
        try:
            yield
        except (api.Unavailable, asyncio.CancelledError):
            self._in_doubt[job] = command
            if len(self._in_doubt) > MOST_IN_DOUBT:
                del self._in_doubt[next(iter(self._in_doubt))]
            raise
        self._in_doubt.pop(job, None)

    def see_through(self, job: Job, authorize: Callable[[], Awaitable[api.Engineer]]) -> None:
        """If the job's submit is in doubt, save it and cancel it, once `authorize` has returned."""
        if job in self._in_doubt and len(self._under_way) < MOST_IN_DOUBT:
            task = asyncio.create_task(self._cancel(job[2], self._in_doubt.pop(job), authorize))
            self._under_way.add(task)
            task.add_done_callback(self._under_way.discard)

    async def _cancel(
        self, name: str, submission: Submission, authorize: Callable[[], Awaitable[api.Engineer]]
    ) -> None:
        try:
            engineer = await authorize()
            await self._save(submission)  # Then a copy that arrives later changes nothing.
            await self._save(
                (c.Cancel if isinstance(submission, c.Submit) else c.CancelCheck)(name, engineer)
            )
        except (InputError, api.Unavailable) as error:
            _log.warning("a late cancel failed: %s", error, extra={"job": name})
