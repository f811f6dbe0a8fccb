"""What a coordinator offers engineers. Knows nothing of HTTP.

Every answer comes from the ledger, by a linearizable read or by the command itself, so an active and a
standby coordinator serve alike. Only progress, which is never promised, comes from memory.
"""

import asyncio
import logging
import math
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from typing import TypeVar

import msgspec
from msgspec import Raw
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.api.batches import SentPart
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.commands.queries import PlanPlace
from rbfoundry.catalog.records import TASK_PREFIX, CheckJob
from rbfoundry.catalog.requests.origins import submission
from rbfoundry.catalog.verdicts.admission import is_costly
from rbfoundry.catalog.verdicts.disputes import MAX_LISTED
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.coordinator.process import Coordinator
from rbfoundry.coordinator.serving import status
from rbfoundry.coordinator.serving.cancels import Cancels
from rbfoundry.coordinator.serving.computing import Computing
from rbfoundry.coordinator.serving.intake import Intake
from rbfoundry.coordinator.serving.parts import Parts, StillSaving
from rbfoundry.coordinator.serving.studies import Studies
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.language.cost import may_pass_the_limit, require_few_placements
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import require_links
from rbfoundry.net.credentials import opens_metrics
from rbfoundry.net.ledger_client import silence
from rbfoundry.net.telemetry import READY, READY_MEANS, Sample
from rbfoundry.net.tokens import REVOCATION_SECONDS, Tokens
from rbfoundry.system import timeouts

R = TypeVar("R")
Work = TypeVar("Work", api.Request, api.Check, api.Audit)
READY_SECONDS = 0.5
SMALL_NETWORK_BYTES = 4096
ALARMS_A_SCAN = 10
PAGES_A_SECOND, LONGEST_GATHERING = 100, 0.5

_log = logging.getLogger(__name__)


class Service:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._catalog = coordinator.catalog
        self._waiting = CatalogClient(
            coordinator.layout, coordinator.credentials, self._catalog.ledger.directory
        )
        """For calls that the ledger holds. However many there are, they leave room for the scheduler's."""
        self._intake = Intake(self._call)
        self._parts = Parts(partial(self._catalog.submit, timeout=timeouts.LONGEST_GRACE))
        self._readers = 0
        self.studies = Studies(self._call)
        self._computing = Computing()
        self._cancels = Cancels(self._catalog.submit)
        self._tokens = Tokens(coordinator.layout.credentials)

    def authenticate(self, token: str) -> api.Engineer:
        coordinator = self._coordinator
        ledger = self._catalog.ledger.directory.ledger
        return self._tokens.holder(token, coordinator.revoked, coordinator.restored_as, ledger)

    def is_scraper(self, authorization: str) -> bool:
        """The metrics' own token needs no quorum, since they must show an outage."""
        return opens_metrics(self._coordinator.layout.credentials, authorization)

    async def catch_up(self) -> None:
        """Wait until `authenticate` knows of every revocation."""
        if not await self._has_read(time.monotonic(), timeouts.LEDGER_CALL):
            await self._require_a_ledger()
            raise api.Unavailable(
                f"no quorum of the ledger answered in {timeouts.LEDGER_CALL:g} s, so no token can be tested; "
                "`rbfoundry ledger status` says why"
            )

    async def _has_read(self, moment: float, seconds: float | None) -> bool:
        """Whether it learns in that time of every revocation that had returned at that moment."""
        if self._coordinator.read_at < moment - REVOCATION_SECONDS:
            try:
                await asyncio.wait_for(self._coordinator.read_since(moment - REVOCATION_SECONDS), seconds)
            except TimeoutError:
                return False
        return True

    def cancel_later(self, token: str, name: str, *, is_check: bool) -> None:
        """For a cancel that the ledger did not answer."""

        async def authorize() -> api.Engineer:
            await self._has_read(time.monotonic(), None)
            return self.authenticate(token)

        job = c.SubmitCheck if is_check else c.Submit, self._tokens.holder(token).name, name
        self._cancels.see_through(job, authorize)

    async def submit(
        self, engineer: api.Engineer, question: api.Question, request_id: str, wait: float = 0
    ) -> api.Request:
        """Returns once the request is saved, and has closed or had `wait` seconds to. It is idempotent."""
        question.require_askable()
        compute = partial(submission, request_id, engineer.name, question)
        if question.is_on_network:
            is_brief = not self._coordinator.counts.open_requests and _is_small(question)
            try:
                command = await self._computing.run(question, compute, engineer.name, is_brief)
            except InputError:
                if await self._has_saved(engineer, question, request_id):
                    return await self.request(request_id, wait)
                raise
            command = replace(command, id=request_id, engineer=engineer.name)  # It may have been another's.
        else:
            command = compute()
        with self._cancels.submitting((c.Submit, engineer.name, request_id), command):
            saved = await self._intake.submit(command)
        if saved.closed:  # These come by the thousand, and the ledger is their record.
            return self._with_progress(saved)
        _log.info("saved a request", extra={"request": saved.id, "engineer": saved.engineer})
        return await self.request(request_id, wait) if wait else self._with_progress(saved)

    async def _has_saved(self, engineer: api.Engineer, question: api.Question, request_id: str) -> bool:
        """An earlier release may have taken a network that this one refuses."""
        try:
            saved = await self._call(c.GetRequest(request_id))
        except InputError:
            return False
        return (saved.engineer, saved.question) == (engineer.name, replace(question, n=saved.question.n))

    async def request(self, request_id: str, wait: float = 0) -> api.Request:
        """Returns the moment that the request closes, or after `wait` seconds."""
        return self._with_progress(await self._until_closed(c.GetRequest(request_id), wait, "request"))

    async def requests(self, query: c.ListRequests) -> list[api.Request]:
        return (await self.some_requests(query, math.inf)).requests

    async def some_requests(self, query: c.ListRequests, seconds: float) -> c.Listing:
        """Those that it finds in about that time. There is a `next` only if the time ran out."""
        api.require_within("the text's length", len(query.text or ""), 0, api.MAX_LABEL)
        listed, until = list[api.Request](), time.monotonic() + seconds
        while True:
            page = await self._call(replace(query, limit=query.limit - len(listed)))
            listed += map(self._with_progress, page.requests)
            if page.next is None or len(listed) >= query.limit:
                return c.Listing(listed, None)
            if time.monotonic() >= until:
                return c.Listing(listed, page.next)
            query = replace(query, before=page.next)

    async def cancel(self, engineer: api.Engineer, request_id: str) -> api.Request:
        return self._with_progress(await self._call(c.Cancel(request_id, engineer)))

    async def submit_batch(self, engineer: api.Engineer, batch_id: str, part: SentPart) -> api.Batch:
        """Returns once the questions are saved. Workers prepare those on networks. It is idempotent."""
        try:
            return await self._parts.submit(engineer.name, batch_id, part)
        except StillSaving:
            await self.catch_up()  # One that is cut off from the ledger must not keep its caller.
            raise

    @property
    def prefers_the_standby(self) -> bool:
        return self._coordinator.prefers_the_standby

    async def batch(self, batch_id: str, after: str = "", wait: float = 0) -> api.Batch:
        """Returns the moment that there are answers after the cursor, or after `wait` seconds.

        It is only for encoding, since most of its answers are JSON already.
        """
        self._readers += 1
        try:
            page = await self._page(batch_id, after, time.monotonic() + min(wait, timeouts.LONGEST_WAIT))
        finally:
            self._readers -= 1
        answers = (
            Raw(one)
            if isinstance(one, bytes)
            else replace(one, request=one.request and self._with_progress(one.request))
            for one in page.answers
        )
        delay = None if page.batch.closed else self._coordinator.overview().delays.get(f"batch/{batch_id}")
        return replace(page.batch, answers=tuple(answers), delay=delay)

    async def _page(self, batch_id: str, after: str, until: float) -> c.BatchPage:
        """A page costs as much as several answers, so among many readers one that has caught up waits."""
        while (left := until - time.monotonic()) > 0:
            if await self._call(c.AwaitBatch(batch_id, after), min(left, timeouts.LEDGER_POLL)):
                break
            self._require_workers("batch", batch_id)
        page = await self._call(c.GetBatchPage(batch_id, after))
        if page.batch.next.startswith(f"{page.batch.answered}-") and not page.batch.closed:
            pause = min((self._readers - 1) / PAGES_A_SECOND, LONGEST_GATHERING)
            await asyncio.sleep(min(pause, until - time.monotonic()))
        return page

    async def answers(self, batch_id: str, after: str) -> api.Batch:
        return await self._call(c.GetBatch(batch_id, after))

    async def cancel_batch(
        self, engineer: api.Engineer, batch_id: str, only_known: bool = False
    ) -> api.Batch:
        while not (batch := await self._call(c.CancelBatch(batch_id, engineer, only_known))).closed:
            pass
        return batch

    async def atlas(self, after: str | None = None) -> api.Atlas:
        page, searching = await self._call(c.GetAtlas(after)), self._coordinator.overview().searching
        cells = (
            replace(cell, state="searching")
            if Problem(cell.n, cell.faults, signed=cell.signed).id in searching
            else cell
            for cell in page.cells
        )
        return replace(page, cells=tuple(cells))

    async def show(self, key: str, place: PlanPlace | None = None) -> api.KeyReport:
        report = await self._call(c.ShowKey(key, place))
        return replace(report, disputes=tuple(map(_with_next, report.disputes)))

    async def submit_check(
        self, engineer: api.Engineer, question: api.CheckQuestion, check_id: str
    ) -> api.Check:
        compute = partial(_check_job, check_id, engineer, question)
        if question.network or _may_be_too_large(question):
            job = await self._computing.run((check_id, engineer, question), compute, engineer.name)
        else:
            job = await asyncio.to_thread(compute)
        if question.reduce is not None and question.reduce not in list(Reduction):
            raise InputError(f"reduce is {question.reduce[:40]!r}: expected one of {', '.join(Reduction)}")
        api.require_within("max_states", question.max_states, 1, 2**62)
        api.require_within("shards", question.shards, 1, api.MAX_SHARDS)
        command = c.SubmitCheck(job)
        with self._cancels.submitting((c.SubmitCheck, engineer.name, check_id), command):
            return await self._call(command)

    async def check(self, check_id: str, wait: float = 0) -> api.Check:
        check = await self._until_closed(c.GetCheck(check_id), wait, "job")
        if check.state != "queued":
            return check
        overview = self._coordinator.overview()
        if (progress := overview.running.get(check_id)) is not None:
            check = replace(check, state="running", progress=progress)
        delay = overview.delays.get(check_id)
        return replace(check, progress=check.progress | {"delay": delay}) if delay else check

    async def checks(self, engineer: str | None, limit: int, before: str | None) -> list[api.ListedCheck]:
        listed, query = list[api.ListedCheck](), c.ListChecks(engineer, limit, before)
        while True:
            page = await self._call(query)
            listed += page.checks
            if page.next is None or len(listed) >= limit:
                break
            query = c.ListChecks(engineer, limit - len(listed), page.next)
        running = self._coordinator.overview().running
        return [
            replace(check, state="running") if check.state == "queued" and check.id in running else check
            for check in listed
        ]

    async def cancel_check(self, engineer: api.Engineer, check_id: str) -> api.Check:
        return await self._call(c.CancelCheck(check_id, engineer))

    async def cancel_task(self, engineer: api.Engineer, name: str) -> api.Cancellation:
        page = await self._call(c.FindTask(name)) if name.startswith(TASK_PREFIX) else c.TaskPage("", None)
        while page.next:
            page = await self._call(c.FindTask(name, page.next))
        ended = await self._call(c.CancelTask(name, engineer, page.subject, may_be_batch=True))
        if ended.kind == "batch":
            return replace(ended, cancelled=(await self.cancel_batch(engineer, name, True)).cancelled)
        return ended

    async def start_audit(self, engineer: api.Engineer, audit_id: str) -> api.Audit:
        return await self._call(c.StartAudit(audit_id, engineer.name))

    async def audit(self, audit_id: str, wait: float = 0) -> api.Audit:
        return await self._until_closed(c.GetAudit(audit_id), wait, "audit")

    async def cancel_audit(self, engineer: api.Engineer, audit_id: str) -> api.Cancellation:
        return await self._call(c.CancelTask(audit_id, engineer, only_audit=True))

    async def withdraw(
        self,
        engineer: api.Engineer,
        build: str,
        dry_run: bool,
        after: str | None = None,
        seconds: float = math.inf,
    ) -> api.Withdrawal:
        """It lists what it finds in about that time, since the whole ledger must be read for that."""
        if not (dry_run or engineer.operator):
            raise api.Forbidden("withdrawing a build takes an operator's token; anyone may ask for a dry run")
        if not dry_run:
            await self._call(c.Withdraw(build, engineer.name, build in await asyncio.to_thread(_installed)))
        requests: dict[str, None] = {}
        keys: dict[str, None] = {}
        try:
            start = msgspec.json.decode(after, type=tuple[str, str, str]) if after else None
        except msgspec.DecodeError:
            raise InputError("expected after to be the `next` of an earlier reply") from None
        until = time.monotonic() + seconds
        while True:
            page = await self._call(c.PreviewWithdrawal(build, start))
            requests |= dict.fromkeys(page.withdrawal.requests)
            keys |= dict.fromkeys(page.withdrawal.keys)
            if (start := page.next) is None or time.monotonic() >= until:
                found = replace(page.withdrawal, dry_run=dry_run, requests=tuple(requests), keys=tuple(keys))
                return replace(found, next=msgspec.json.encode(start).decode()) if start else found

    async def alarms(self, limit: int = 100, before: int | None = None) -> list[api.Alarm]:
        """Each has the first page of its requests."""
        listed: list[api.Alarm] = []
        while len(listed) < limit and before != 1:
            page = await self._call(c.ListAlarms(min(limit - len(listed), ALARMS_A_SCAN), before))
            listed += map(_with_next, page)
            before = page[-1].number if page else 1
        return listed

    async def alarm(self, number: int, after: str | None = None) -> api.Alarm:
        found = await self.alarms(1, number + 1)
        if not found or (alarm := found[0]).number != number:
            raise api.NotFound(f"there is no alarm {number}")
        if after is None:
            return alarm
        later = await self._call(c.ListHanded(alarm.key, after)) if alarm.key else []
        return _with_next(replace(alarm, requests=tuple(later)))

    def alarm_count(self) -> int:
        """It costs the ledger nothing, and is as recent as `catch_up` has made it."""
        return self._coordinator.counts.alarms

    async def is_ready(self) -> bool:
        """Whether it serves engineers' calls, which takes a quorum within its reach."""
        return await self._has_read(time.monotonic(), READY_SECONDS)

    async def status(self) -> api.Status:
        return await status.gather(self._coordinator)

    def samples(self) -> Iterator[Sample]:
        yield Sample(
            READY,
            READY_MEANS,
            time.monotonic() - self._coordinator.read_at < REVOCATION_SECONDS + READY_SECONDS,
        )
        yield from status.samples(self._coordinator)

    async def _until_closed(self, query: c.Query[Work], wait: float, kind: str) -> Work:
        left = min(wait, timeouts.LONGEST_WAIT)
        until = time.monotonic() + left
        while True:
            work = await self._call(query, min(left, timeouts.LEDGER_POLL))
            if work.closed or left <= timeouts.LEDGER_POLL or (left := until - time.monotonic()) <= 0:
                break
        if wait and not work.closed:
            self._require_workers(kind, work.id)
        return work

    def _require_workers(self, kind: str, name: str) -> None:
        if self._coordinator.withdrawn and self._coordinator.overview().barred:
            raise InputError(
                f"{kind} {name} is saved and stays queued, but every worker runs a "
                "withdrawn build: it will be served once one is upgraded"
            )

    async def _call(self, message: c.Command[R] | c.Query[R], wait: float = 0) -> R:
        try:
            if isinstance(message, c.Command):
                return await self._catalog.submit(message, timeout=timeouts.LEDGER_CALL)
            return await self._read(message, wait)
        except api.Unavailable:
            await self._require_a_ledger()
            raise

    async def _read(self, query: c.Query[R], wait: float) -> R:
        """It keeps its place in the queue while the ledger answers other reads.

        With a fixed limit, a queue that is longer than that would serve nobody.
        """
        loop, catalog = asyncio.get_running_loop(), self._waiting if wait else self._catalog
        timers: list[asyncio.Handle] = []
        try:
            async with asyncio.timeout(None) as limit:
                timers.append(loop.call_later(wait + timeouts.LEDGER_CALL, self._look, limit, timers))
                return await catalog.query(query, wait, timeouts.LONGEST_GRACE)
        except TimeoutError:
            raise api.Unavailable(silence(timeouts.LEDGER_CALL)) from None
        finally:
            timers.pop().cancel()

    def _look(self, limit: asyncio.Timeout, timers: list[asyncio.Handle]) -> None:
        """As a closure it would refer to itself, and keep the whole reply in memory as garbage."""
        if (left := self._coordinator.read_at + timeouts.LEDGER_CALL - time.monotonic()) > 0:
            left = min(left, timeouts.LEDGER_CALL)
            timers[0] = asyncio.get_running_loop().call_later(left, self._look, limit, timers)
        else:
            limit.reschedule(0)

    async def _require_a_ledger(self) -> None:
        health = await self._catalog.ledger.health(status.INSPECT_SECONDS)
        if health.lost:  # Trying again would not help. The caller's token is untested, so it gets no details.
            raise InputError(
                "the ledger will not start, since too many of its disks are lost or are not those that "
                "ledger.name names. `rbfoundry ledger status` says which. Put the lost folders back, or use "
                "`rbfoundry ledger restore` on a backup or a surviving replica's folder"
            ) from None

    def _with_progress(self, request: api.Request) -> api.Request:
        if request.closed and request.unproven is None:
            return request
        overview = self._coordinator.overview()
        question = request.question
        if request.unproven is not None:
            task = overview.proving.get(question.problem().id)
            return replace(request, unproven=replace(request.unproven, task=task))
        is_offering = bool(question.offered and not request.offers)
        name = f"request/{request.id}" if question.is_on_network or is_offering else question.problem().id
        request, workers = (
            replace(request, delay=overview.delays.get(name)),
            overview.searching.get(name, 0),
        )
        if request.state == "confirming" or request.id in overview.confirming:
            return replace(request, state="confirming")
        begun = workers or request.effort.cpu_seconds
        return replace(request, state="searching" if begun else "queued", workers=workers)


def _with_next(alarm: api.Alarm) -> api.Alarm:
    is_full = alarm.key is not None and len(alarm.requests) == MAX_LISTED
    return replace(alarm, next=alarm.requests[-1] if is_full else None)


def _is_small(question: api.Question) -> bool:
    text = question.network or ""
    with suppress(InputError):
        is_short = len(text) + sum(map(len, question.faults)) <= SMALL_NETWORK_BYTES
        return is_short and not is_costly(Problem(question.n, question.faults, text))
    return False


def _may_be_too_large(question: api.CheckQuestion) -> bool:
    """Counting the placements of such a protocol can take a second."""
    with suppress(InputError):
        problem = question.askable_problem()
        return problem.is_threshold and any(may_pass_the_limit(one.n, one.f) for one in problem.thresholds)
    return False


def _check_job(check_id: str, engineer: api.Engineer, question: api.CheckQuestion) -> CheckJob:
    """Raises InputError for what `check` refuses on its own machine. Only a worker tries to find the key."""
    for fault in () if question.network else question.faults:
        api.require_within("the fault model's length", len(fault), 0, api.MAX_FAULT)
    problem = question.askable_problem()
    protocol = parse(question.source, problem.models[0])
    if problem.is_threshold:
        if _may_be_too_large(question):
            require_few_placements(protocol, problem.thresholds[0])
        return CheckJob(check_id, engineer.name, question)
    require_links(protocol, problem.network)
    return CheckJob(check_id, engineer.name, question.about(problem), warnings=tuple(problem.warnings))


def _installed() -> tuple[str, str]:
    """This installation's builds. After a restore, the ledger may have no record of them."""
    from rbfoundry import recheck  # A coordinator has no other use for the checkers.
    from rbfoundry.check.identity import build_id

    return build_id(), recheck.build_id()
