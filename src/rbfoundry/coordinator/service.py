"""What a coordinator offers engineers. Knows nothing of HTTP.

Every answer comes from the ledger, by a linearizable read or by the command itself, so an active and a
standby coordinator serve alike. Only progress, which is never promised, comes from memory.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar, cast

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import CheckJob
from rbfoundry.coordinator import status
from rbfoundry.coordinator.process import Coordinator
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.language.theorems import impossible_together
from rbfoundry.net.telemetry import render_metrics
from rbfoundry.net.tokens import REVOCATION_SECONDS, Tokens

LEDGER_SECONDS = 2.0
MAX_WAIT_SECONDS = 60.0
MAX_SHARDS = 4096

R = TypeVar("R")
_log = logging.getLogger(__name__)


class Service:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._catalog = coordinator.catalog
        self._tokens = Tokens(coordinator.layout.credentials)

    def authenticate(self, token: str) -> api.Engineer:
        return self._tokens.holder(token, self._coordinator.revoked)

    async def catch_up(self) -> bool:
        """Wait until `authenticate` knows of every revocation. Returns whether it had to."""
        moment = time.monotonic() - REVOCATION_SECONDS
        if self._coordinator.read_at >= moment:
            return False
        try:
            await asyncio.wait_for(self._coordinator.read_since(moment), LEDGER_SECONDS)
        except TimeoutError:
            await self._require_a_ledger()
            raise api.Unavailable(
                f"the ledger did not answer in {LEDGER_SECONDS:g} s; `rbfoundry status` says why"
            ) from None
        return True

    async def submit(
        self, engineer: api.Engineer, question: api.Question, request_id: str, wait: float = 0
    ) -> api.Request:
        """Returns once the request is saved, and has closed or had `wait` seconds to. It is idempotent."""
        api.require_name("the request's id", request_id)
        question.require_askable()
        reason = impossible_together(question.models(), question.budget, question.max_steps)
        command = c.Submit(request_id, engineer.name, question, reason)

        async def save() -> api.Request:
            saved = await self._call(command)
            _log.info(
                "saved a request",
                extra={"request": saved.id, "engineer": saved.engineer, "state": saved.state},
            )
            return saved

        query = c.GetRequest(request_id)
        return self._with_progress(await self._await(f"request/{request_id}", query, wait, _is_closed, save))

    async def request(self, request_id: str, wait: float = 0) -> api.Request:
        """Returns the moment that the request closes, or after `wait` seconds."""
        query = c.GetRequest(request_id)
        return self._with_progress(await self._await(f"request/{request_id}", query, wait, _is_closed))

    async def requests(
        self,
        engineer: str | None = None,
        *,
        open_only: bool = False,
        limit: int = 100,
        before: str | None = None,
        text: str | None = None,
        n: int | None = None,
        outcome: api.Ending | None = None,
    ) -> list[api.Request]:
        """Newest first. `before` is the id of the last request on the page before.

        `text` is a part of the label, in either case, or the start of the id.
        """
        listed = await self._call(c.ListRequests(engineer, open_only, _count(limit), before))
        return [self._with_progress(request) for request in listed]

    async def cancel(self, engineer: api.Engineer, request_id: str) -> api.Request:
        return self._with_progress(await self._call(c.Cancel(request_id, engineer)))

    async def atlas(self, after: str | None = None) -> api.Atlas:
        return api.Atlas(())

    async def show(self, key: str) -> api.KeyReport:
        return await self._call(c.ShowKey(key))

    async def submit_check(
        self, engineer: api.Engineer, question: api.CheckQuestion, check_id: str
    ) -> api.Check:
        parse(question.source, Model.parse(question.n, question.fault))
        if question.reduce is not None and question.reduce not in list(Reduction):
            raise InputError(f"reduce is {question.reduce[:40]!r}: expected one of {', '.join(Reduction)}")
        api.require_within("max_states", question.max_states, 1, 2**62)
        api.require_within("shards", question.shards, 1, MAX_SHARDS)
        return await self._call(c.SubmitCheck(CheckJob(check_id, engineer.name, question)))

    async def check(self, check_id: str, wait: float = 0) -> api.Check:
        check = await self._await(
            f"job/{check_id}", c.GetCheck(check_id), wait, lambda k: k.state != "queued"
        )
        progress = self._coordinator.overview().running.get(check_id) if check.state == "queued" else None
        return check if progress is None else replace(check, state="running", progress=progress)

    async def cancel_check(self, engineer: api.Engineer, check_id: str) -> api.Check:
        return await self._call(c.CancelCheck(check_id, engineer))

    async def start_audit(self, engineer: api.Engineer, audit_id: str) -> api.Audit:
        return await self._call(c.StartAudit(audit_id))

    async def audit(self, audit_id: str, wait: float = 0) -> api.Audit:
        return await self._await(f"audit/{audit_id}", c.GetAudit(audit_id), wait, lambda audit: audit.done)

    async def withdraw(self, engineer: api.Engineer, build: str, dry_run: bool) -> api.Withdrawal:
        if dry_run:
            return await self._call(c.PreviewWithdrawal(build))
        if not engineer.operator:
            raise api.Forbidden("withdrawing a build takes an operator's token; anyone may ask for a dry run")
        return await self._call(c.Withdraw(build, engineer.name))

    async def alarms(self, limit: int = 100) -> list[api.Alarm]:
        return await self._call(c.ListAlarms(_count(limit)))

    async def status(self) -> api.Status:
        return await status.gather(self._coordinator)

    def metrics(self) -> bytes:
        return render_metrics(lambda: status.samples(self._coordinator))

    async def _call(self, message: c.Command[R] | c.Query[R]) -> R:
        try:
            if isinstance(message, c.Command):
                return await self._catalog.submit(message, timeout=LEDGER_SECONDS)
            return await self._catalog.query(message, timeout=LEDGER_SECONDS)
        except api.Unavailable:
            await self._require_a_ledger()
            raise

    async def _require_a_ledger(self) -> None:
        health = await self._catalog.ledger.health(status.INSPECT_SECONDS)
        if health.lost:  # Trying again would not help.
            raise InputError(health.explanation) from None

    async def _await(
        self,
        name: str,
        query: c.Query[R],
        wait: float,
        ended: Callable[[R], bool],
        first: Callable[[], Awaitable[R]] | None = None,
    ) -> R:
        """Read, or do `first`, then follow the changes until `ended` or for `wait` seconds."""
        clock = asyncio.get_running_loop().time
        deadline = clock() + min(wait, MAX_WAIT_SECONDS)
        with self._coordinator.following(name) as changes:
            state = await (first() if first else self._call(query))
            while wait and not ended(state):
                try:
                    async with asyncio.timeout_at(deadline):
                        latest = await changes.get()
                except TimeoutError:
                    self._require_usable_workers(name)
                    break
                # A change may be older than the read, so only a final state is taken as it is.
                if latest is not None and ended(latest):
                    return cast(R, latest)
                if latest != state and changes.empty():
                    state = await self._call(query)
                if clock() >= deadline:
                    break
        return state

    def _require_usable_workers(self, name: str) -> None:
        if self._coordinator.withdrawn and self._coordinator.overview().barred:
            raise InputError(
                f"{name.replace('/', ' ')} is saved and stays queued, but every worker runs a "
                "withdrawn build: it will be served once one is upgraded"
            )

    def _with_progress(self, request: api.Request) -> api.Request:
        progress = self._coordinator.progress(request.id)
        if progress is not None:
            effort, workers, failures = progress.effort, progress.workers, progress.failures
            request = replace(
                request, effort=effort, workers=0 if request.closed else workers, failures=failures
            )
        if request.state == "searching" and not (request.workers or request.effort.cpu_seconds):
            return replace(request, state="queued")
        return request


def _is_closed(request: api.Request) -> bool:
    return request.closed


def _count(limit: int) -> int:
    return max(0, min(limit, 2**31))
