"""One typed method for each call of the HTTP API."""

import math
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from typing import TypeVar
from urllib.parse import urlencode

import msgspec

from rbfoundry import api
from rbfoundry.api.batches import MAX_BODY_BYTES, SentPart
from rbfoundry.client.attempts import Call, Reply, name_open_work
from rbfoundry.client.session import Session
from rbfoundry.core.errors import InputError
from rbfoundry.system import timeouts

# A frozen coordinator is noticed only after one of these and a grace have passed.
FIRST_POLL_SECONDS, POLL_SECONDS = 0.05, 0.5
POLL_SHARE = 0.1  # of the time that a request has waited
POLL_LATENESS = 20  # times the lateness of the last reply

PART_BYTES = 256 << 10
"""Of a batch's questions in one call. Workers start on one part while the next is sent."""
PAGE_SECONDS = 1.0
"""A page may stand in the ledger's queue for so long, before the other coordinator is asked for it too."""
ENVELOPE_BYTES = 64
"""Of a part, beside its questions."""

T = TypeVar("T")
Work = TypeVar("Work", api.Request, api.Check, api.Audit)


@contextmanager
def naming(kind: str, name: str, errors: type[BaseException] = BaseException) -> Iterator[None]:
    """Names submitted work in a note on any of these errors that ends the wait for it."""
    try:
        yield
    except errors as error:
        name_open_work(error, kind, name)
        raise


class Client(Session):
    """A connection to a cluster. One client may be used from several threads.

    `address` is HOST:PORT or a base URL, or several. The token and the authority's certificate come from the
    arguments, else from RBFOUNDRY_TOKEN and RBFOUNDRY_CA, else from what `up` or `login` remembered. A call
    raises `api.Unavailable` once no coordinator has served it for `patience` seconds.
    """

    def whoami(self) -> api.Engineer:
        return self._call("GET", "me", api.Engineer)

    def submit(self, question: api.Question, request_id: str | None = None, wait: float = 0) -> api.Request:
        """Returns once the request is saved, and has closed or had `wait` seconds to."""
        _require_finite(question)
        return self._waiting(f"requests/{_part_or_new(request_id)}", api.Request, wait, question)

    def request(self, request_id: str, wait: float = 0) -> api.Request:
        """The request as it stands. With `wait`, returns the moment it closes or the time is up."""
        return self._waiting(f"requests/{_part(request_id)}", api.Request, wait)

    def follow(self, request_id: str, every: float = 2.0) -> Iterator[api.Request]:
        """The request now, then every `every` seconds, and last at the moment that it closes."""
        request = self.request(request_id)
        yield request
        while not request.closed:
            request = self.request(request_id, every)
            yield request

    def search(self, question: api.Question, request_id: str | None = None) -> api.Request:
        """Submit, and wait until the request is closed."""
        began, request = time.monotonic(), self.submit(question, request_id, wait=FIRST_POLL_SECONDS)
        due = began + FIRST_POLL_SECONDS
        with naming("request", request.id):
            while not request.closed:  # Hundreds that wait, above all on a busy cluster, must not add to it.
                now = time.monotonic()
                wait = max(POLL_SECONDS, (now - began) * POLL_SHARE, (now - due) * POLL_LATENESS)
                due = now + (wait := round(min(wait, timeouts.LONGEST_POLL), 1))
                request = self.request(request.id, wait)
        return request

    def batch(
        self, questions: Sequence[api.Question], batch_id: str | None = None
    ) -> Iterator[api.BatchAnswer]:
        """Submit the questions, and yield their answers as they come. A later answer for an index counts."""
        return self.answers(self.submit_batch(questions, batch_id).id)

    def submit_batch(
        self, questions: Sequence[api.Question], batch_id: str | None = None, first: int = 0
    ) -> api.Batch:
        """Returns once all are saved. They are numbered from `first`, so that a batch can be added to."""
        name = api.require_batch_id(api.new_id() if batch_id is None else batch_id)
        if len(questions) > api.MAX_OPEN_REQUESTS_EACH:
            raise api.Overloaded(
                f"{len(questions):,} questions would pass the limit of {api.MAX_OPEN_REQUESTS_EACH:,} open "
                "requests: add the rest to the batch as answers come"
            )
        send = partial(self._call, "PUT", f"batches/{name}", api.Batch, held=timeouts.LEDGER_CALL)
        for part in _parts(questions, first):
            with naming("batch", name) if part.first > first else nullcontext():
                try:
                    saved = send(part)
                except api.Overloaded:
                    if part.first > first:  # Its readers must not wait for the rest.
                        send(SentPart((), part.first))
                    raise
        return saved

    def batch_page(self, batch_id: str, after: str = "", wait: float = 0) -> api.Batch:
        """The answers after a cursor. It waits up to `wait` seconds, and at most 2, for the first."""
        api.require_within("wait", wait, 0, api.MAX_WAIT)
        wait = min(wait, timeouts.LONGEST_POLL)
        target = f"/api/v1/batches/{_part(batch_id)}?{_query(after=after, wait=wait)}"
        call = Call("GET", target, None, wait and wait + PAGE_SECONDS)
        return self._send(call, lambda got: msgspec.json.decode(got.body, type=api.Batch))

    def answers(self, batch_id: str, after: str = "") -> Iterator[api.BatchAnswer]:
        """A batch's answers as they come, until it is closed. After a dispute they all come again.

        It raises `api.Unavailable` if it has waited `patience` seconds only for parts that were announced.
        """
        since = time.monotonic()
        while True:
            with naming("batch", batch_id):
                page = self.batch_page(batch_id, after, timeouts.LONGEST_POLL)
            yield from page.answers
            if page.closed and not page.more:
                return
            if page.answers or not page.closed:
                since = time.monotonic()
            elif time.monotonic() - since > self.patience:
                raise api.Unavailable(
                    f"batch {batch_id} was to get {page.more:,} more questions, which have not arrived: "
                    "submit it again with the same id and questions, or cancel it"
                )
            after = page.next

    def cancel_batch(self, batch_id: str) -> api.Batch:
        return self._call("POST", f"batches/{_part(batch_id)}/cancel", api.Batch)

    def requests(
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
        """Newest first. For the next page, pass the last id as `before`.

        `text` is a part of the label, or the start of the id.
        """

        def read(reply: Reply) -> tuple[list[api.Request], str | None]:
            return msgspec.json.decode(reply.body, type=list[api.Request]), reply.go_on_before

        listed: list[api.Request] = []
        filters = {"engineer": engineer, "open": open_only, "text": text, "n": n, "outcome": outcome}
        while True:  # A filter that few requests match takes longer than one call may.
            query = _query(**filters, limit=limit - len(listed), before=before)
            part, before = self._send(Call("GET", f"/api/v1/requests?{query}", may_stop_short=True), read)
            listed += part
            if before is None:
                return listed

    def atlas(self) -> api.Atlas:
        """The best that the search has found for each size and set of models, and for each network."""
        pages = [self._call("GET", "atlas", api.Atlas)]
        while pages[-1].next is not None:
            pages.append(self._call("GET", f"atlas?{_query(after=pages[-1].next)}", api.Atlas))
        networks = tuple(design for page in pages for design in page.networks)
        return api.Atlas(tuple(cell for page in pages for cell in page.cells), None, networks)

    def cancel(self, request_id: str) -> api.Request:
        return self._call("POST", f"requests/{_part(request_id)}/cancel", api.Request)

    def show(self, key: str) -> api.KeyReport:
        """Everything saved under a key, or under a unique prefix of 8 or more of its digits."""
        report = self._call("GET", f"keys/{_part(key)}", api.KeyReport)
        return msgspec.structs.replace(report, disputes=tuple(map(self._whole, report.disputes)))

    def submit_check(
        self, question: api.CheckQuestion, check_id: str | None = None, wait: float = 0
    ) -> api.Check:
        return self._waiting(f"checks/{_part_or_new(check_id)}", api.Check, wait, question)

    def check(self, check_id: str, wait: float = 0) -> api.Check:
        return self._waiting(f"checks/{_part(check_id)}", api.Check, wait)

    def checks(
        self, engineer: str | None = None, *, limit: int = 100, before: str | None = None
    ) -> list[api.ListedCheck]:
        """Newest first. For the next page, pass the last id as `before`."""
        query = _query(engineer=engineer, limit=limit, before=before)
        return self._call("GET", f"checks?{query}", list[api.ListedCheck])

    def cancel_check(self, check_id: str) -> api.Check:
        return self._call("POST", f"checks/{_part(check_id)}/cancel", api.Check)

    def cancel_task(self, task_id: str) -> api.Cancellation:
        """Cancel any of `status().tasks`, or any request, check or audit, whether or not it has started."""
        return self._call("POST", f"tasks/{_part(task_id)}/cancel", api.Cancellation)

    def status(self) -> api.Status:
        """A coordinator that is cut off from the replicas cannot save, so another's word is preferred."""
        status = self._call("GET", "status", api.Status)
        for body in () if status.writable else self._ask_the_others(Call("GET", "/api/v1/status")):
            with suppress(msgspec.DecodeError):
                if (other := msgspec.json.decode(body, type=api.Status)).writable:
                    unseen = [sum(r.state == "unreachable" for r in one.replicas) for one in (status, other)]
                    cut = [f"the coordinator at {self.endpoint} is cut off from replicas"] * (
                        unseen[0] > unseen[1]
                    )
                    return msgspec.structs.replace(other, warnings=(*cut, *other.warnings))
        return status

    def alarms(self, limit: int = 100, *, before: int | None = None, whole: bool = True) -> list[api.Alarm]:
        """Newest first. Unless they are `whole`, each has only the first page of its requests."""
        listed = self._call("GET", f"alarms?{_query(limit=limit, before=before)}", list[api.Alarm])
        return list(map(self._whole, listed)) if whole else listed

    def alarm(self, number: int, after: str | None = None) -> api.Alarm:
        """An alarm with one page of its requests. For the next page, pass its `next` as `after`."""
        return self._call("GET", f"alarms/{_part(str(number))}?{_query(after=after)}", api.Alarm)

    def ready(self) -> dict[str, bool]:
        """Whether each coordinator passes its readiness probe. One attempt is made at each."""
        replies = {
            at: self._attempt(at, Call("GET", "/readyz"), timeouts.FIRST_GRACE) for at in self.endpoints
        }
        return {str(at): isinstance(reply, Reply) and reply.status == 200 for at, reply in replies.items()}

    def start_audit(self, audit_id: str | None = None) -> api.Audit:
        return self._call("PUT", f"audits/{_part_or_new(audit_id)}", api.Audit)

    def audit(self, audit_id: str, wait: float = 0) -> api.Audit:
        return self._waiting(f"audits/{_part(audit_id)}", api.Audit, wait)

    def cancel_audit(self, audit_id: str) -> api.Cancellation:
        return self._call("POST", f"audits/{_part(audit_id)}/cancel", api.Cancellation)

    def withdraw(self, build: str, dry_run: bool) -> api.Withdrawal:
        def part(method: str, query: str = "") -> api.Withdrawal:
            call = Call(method, f"/api/v1/withdrawals/{_part(build)}{query}", may_stop_short=True)
            return self._send(call, lambda got: msgspec.json.decode(got.body, type=api.Withdrawal))

        parts = [part("GET" if dry_run else "PUT")]
        while parts[-1].next is not None:
            parts.append(part("GET", f"?{_query(after=parts[-1].next)}"))
        requests = tuple(dict.fromkeys(name for one in parts for name in one.requests))
        keys = tuple(dict.fromkeys(key for one in parts for key in one.keys))
        return msgspec.structs.replace(parts[0], requests=requests, keys=keys, next=None)

    def metrics(self) -> bytes:
        return self._send(Call("GET", "/metrics"), _whole_metrics)

    def _whole(self, alarm: api.Alarm) -> api.Alarm:
        requests = list(alarm.requests)
        while alarm.next is not None:
            requests += (alarm := self.alarm(alarm.number, alarm.next)).requests
        return msgspec.structs.replace(alarm, requests=tuple(requests))

    def _waiting(self, path: str, kind: type[Work], wait: float, question: object = None) -> Work:
        """A long wait is made of short ones, since a frozen coordinator is noticed only at the end of one."""
        api.require_within("wait", wait, 0, api.MAX_WAIT)
        left = min(wait, timeouts.LONGEST_WAIT)
        until, poll = time.monotonic() + left, min(left, timeouts.LONGEST_POLL)
        work = self._call("GET" if question is None else "PUT", path, kind, question, poll)
        with nullcontext() if question is None else naming(kind.__name__, work.id):
            while not (work.closed or poll == left or (left := round(until - time.monotonic(), 3)) <= 0):
                work = self._call("GET", path, kind, None, poll := min(left, timeouts.LONGEST_POLL))
        return work

    def _call(
        self, method: str, path: str, reply: type[T], body: object = None, wait: float = 0, held: float = 0
    ) -> T:
        """A coordinator may have `held` the call for so long without being asked to `wait`."""
        target = f"/api/v1/{path}?wait={wait}" if wait else f"/api/v1/{path}"
        call = Call(method, target, None if body is None else msgspec.json.encode(body), wait + held)
        try:
            return self._send(call, lambda got: msgspec.json.decode(got.body, type=reply))
        except api.Unavailable as error:
            call.named_in(error)
            raise


def _require_finite(question: api.Question) -> None:
    """JSON would make null of such a number, which stands for no limit."""
    for name in question.__struct_fields__:
        if isinstance(value := getattr(question, name), float) and not math.isfinite(value):
            raise InputError(f"{name} is {value}: expected a finite number")


def _whole_metrics(reply: Reply) -> bytes:
    if not (reply.is_whole or reply.body.endswith(b"# EOF\n")):
        raise msgspec.DecodeError("the metrics lack their last line")
    return reply.body


def _parts(questions: Sequence[api.Question], first: int) -> Iterator[SentPart]:
    """At least one, even if it is empty."""
    part, size = list[msgspec.Raw](), 0
    for end, text in enumerate(map(_encoded, questions)):
        size += len(text)
        if part and (size > PART_BYTES or len(part) == api.MAX_BATCH_PART):
            yield SentPart(tuple(part), first + end - len(part), len(questions) - end)
            part, size = [], len(text)
        part.append(msgspec.Raw(text))
    yield SentPart(tuple(part), first + len(questions) - len(part))


def _encoded(question: api.Question) -> bytes:
    """The question, or else the reason why it cannot be sent."""
    try:
        _require_finite(question)
        text = msgspec.json.encode(question)
        api.require_within("its size in bytes", len(text), 0, MAX_BODY_BYTES - ENVELOPE_BYTES)
    except (InputError, UnicodeEncodeError, TypeError, OverflowError) as error:
        return msgspec.json.encode(f"it could not be sent: {error}")
    return text


def _query(**given: object) -> str:
    try:
        return urlencode({name: value for name, value in given.items() if value not in (None, "")})
    except UnicodeEncodeError as error:
        raise InputError(f"the filter is {error.object[:80]!r}: expected text in UTF-8") from None


def _part_or_new(name: str | None) -> str:
    return api.new_id() if name is None else _part(name)


def _part(name: str) -> str:
    return api.require_name("the id or key", name)
