"""Engineers' calls on studies. The ledger answers them all, so either coordinator can."""

import time
from collections.abc import Awaitable
from typing import Protocol, TypeVar

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import StudyGroup, StudyRecord
from rbfoundry.net.tokens import token_id
from rbfoundry.system import timeouts

R = TypeVar("R")


class _Ledger(Protocol):
    def __call__(self, message: c.Command[R] | c.Query[R], wait: float = 0) -> Awaitable[R]: ...


class Studies:
    def __init__(self, call: _Ledger) -> None:
        self._call = call

    async def submit(
        self, engineer: api.Engineer, token: str, name: str, label: str, is_of_workbook: bool, question: bytes
    ) -> None:
        """Returns once the study is saved. It is idempotent."""
        batch = f"study-{api.new_id()}"
        await self._call(
            c.SubmitStudy(name, engineer.name, token_id(token), label, is_of_workbook, batch, question)
        )

    async def read(self, name: str, wait: float = 0) -> c.SavedStudy:
        """Returns the moment that the study ends, or after `wait` seconds."""
        until = time.monotonic() + min(wait, timeouts.LONGEST_WAIT)
        while True:
            left = max(0, until - time.monotonic())
            saved = await self._call(c.GetStudy(name), min(left, timeouts.LEDGER_POLL))
            if saved.record.state != "running" or time.monotonic() >= until:
                return saved

    async def question(self, name: str) -> bytes:
        return await self._call(c.GetStudyQuestion(name))

    async def groups(self, name: str) -> list[StudyGroup]:
        groups = list[StudyGroup]()
        while page := await self._call(c.GetStudyGroups(name, groups[-1].index + 1 if groups else 0)):
            groups += page
        return groups

    async def latest(self, limit: int, before: int | None) -> list[StudyRecord]:
        return await self._call(c.ListStudies(limit, before))

    async def cancel(self, engineer: api.Engineer, name: str) -> None:
        while not await self._call(c.CancelStudy(name, engineer)):
            pass
