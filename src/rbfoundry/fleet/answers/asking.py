"""Sends many questions to a cluster as one batch, and waits until all have their answers.

A cluster says `none-found` only after a timed search has had its CPU time, which many hopeless requests on
few workers get long after their time is up. So such a request is cut short: one with no time to search takes
its place, and waits for the proofs of whatever has been found.
"""

import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.client.attempts import name_open_work
from rbfoundry.client.leaving import LEAVING_SECONDS
from rbfoundry.core.errors import InputError

AGAIN_SECONDS = 0.001
"""Unlike 0, this waits for the proofs of finds and for the winner's live run."""
OVERTIME, LEAST_CPU = 1.25, 0.5
"""A search is cut short after this much of its time, once each origin has had these CPU-seconds."""
TURN_SECONDS = 3.0
"""A request on a network shows the CPU time of its tasks only when they end."""
MOST_RETRACTIONS = 3
"""How often a question is asked again because its plans were retracted."""
_WAIT_SECONDS, _SWEPT = 0.5, 16


class Answered(NamedTuple):
    """A closed request. If there is a `refusal`, the cluster could not serve it, and it is cancelled."""

    request: api.Request
    refusal: str | None = None
    was_cut_short: bool = False


class Asking:
    """`on_progress` is told the questions that are left, and what holds them up."""

    def __init__(
        self,
        client: Client,
        questions: Iterable[api.Question],
        seconds: float | None,
        on_progress: Callable[[list[api.Question], str | None], None] = lambda left, delay: None,
        on_answer: Callable[[api.Question, Answered], None] = lambda question, answered: None,
    ) -> None:
        self._client, self._seconds, self._id = client, seconds, api.new_id()
        self._on_progress, self._on_answer = on_progress, on_answer
        # Small sizes go first, since larger ones are resized from them. Large networks take longest.
        self._asked = sorted(questions, key=lambda one: -one.n if one.is_on_network else one.n)
        self._timed = [replace(question, seconds=seconds) for question in self._asked]
        self._latest = {question: index for index, question in enumerate(self._asked)}
        self._open = dict.fromkeys(range(len(self._asked)))
        self._answers: dict[api.Question, Answered] = {}
        self._sent, self._after, self._refusal = 0, "", ""
        self._delay: str | None = None
        self._retractions = Counter[api.Question]()

    def answers(self) -> dict[api.Question, Answered]:
        """Call it again to hear of disputes since. If interrupted, it cancels what is open."""
        swept_at = 0.0
        with self._cancelling():
            while self._asked:
                self._submit()
                has_news = self._read()
                if not (self._open or has_news):
                    break
                if self._open and (not has_news or time.monotonic() > swept_at + _WAIT_SECONDS):
                    self._sweep(has_news)
                    swept_at = time.monotonic()
        return self._answers

    @contextmanager
    def _cancelling(self) -> Iterator[None]:
        try:
            yield
        except KeyboardInterrupt as interrupt:
            self._client.patience = LEAVING_SECONDS
            try:
                self._client.cancel_batch(self._id)
            except (api.Unavailable, InputError, KeyboardInterrupt):
                name_open_work(interrupt, "batch", self._id)
            raise
        except Exception as error:
            if self._sent and self._open:
                name_open_work(error, "batch", self._id)
            raise

    def _submit(self) -> None:
        """Send as many as there is room for. Each that ends makes room for another."""
        count = 0 if self._refusal else min(len(self._timed) - self._sent, api.MAX_OPEN_REQUESTS_EACH)
        while count:
            try:
                some = self._timed[self._sent : self._sent + count]
                self._sent = self._client.submit_batch(some, self._id, self._sent).size
                return
            except api.Overloaded:
                if not (count := count // 2) and min(self._open) >= self._sent:
                    raise

    def _read(self) -> bool:
        """Take in the next page of answers. Returns whether there may be more at once."""
        try:
            page = self._client.batch_page(self._id, self._after, _WAIT_SECONDS)
        except InputError as error:  # No worker can serve it. What the atlas holds must still be told.
            self._client.cancel_batch(self._id)
            self._refusal, page = str(error), self._client.batch_page(self._id, self._after)
        self._after, self._delay = page.next, page.delay
        for answer in page.answers:
            self._take(answer, may_ask_again=not page.cancelled)
        if page.cancelled and page.closed:
            for index in list(self._open):
                self._take(api.BatchAnswer(index, refusal="the batch was cancelled"))
        return bool(page.answers) and not page.closed

    def _take(self, answer: api.BatchAnswer, may_ask_again: bool = False) -> None:
        self._open.pop(answer.index, None)
        question, timed = self._asked[answer.index], self._timed[answer.index]
        may_ask_again &= self._retractions[question] < MOST_RETRACTIONS
        if self._latest[question] == answer.index and may_ask_again and has_lost_plans(answer.request):
            self._retractions[question] += 1
            self._ask_again(question, self._seconds)
        elif self._latest[question] == answer.index:
            nothing = api.Answer("none-found", reason=answer.refusal)
            request = (
                _compact(answer.request)
                if answer.request
                else api.Request("", "", timed, "cancelled", 0, answer=nothing)
            )
            refusal = (self._refusal or answer.refusal) if request.state == "cancelled" else None
            self._answers[question] = Answered(request, refusal, timed.seconds != self._seconds)
            self._on_answer(question, self._answers[question])

    def _sweep(self, has_news: bool) -> None:
        """Look at a few open requests in turn, to hear of delays and to find those that are overdue."""
        count = _SWEPT if (self._seconds or 0) > LEAST_CPU else int(not has_news)
        waiting = []
        for index in list(islice((index for index in self._open if index < self._sent), count)):
            self._open[index] = self._open.pop(index)
            with suppress(api.NotFound):  # It has yet to be prepared.
                waiting.append(request := self._client.request(api.batched_id(self._id, index)))
                if _is_overdue(request):
                    self._cut_short(index)
        left = dict.fromkeys(self._asked[index] for index in self._open)
        self._on_progress(list(left), next((one.delay for one in waiting if one.delay), self._delay))

    def _cut_short(self, index: int) -> None:
        """The other request comes first, so that the search and its finds are never left without one."""
        if self._latest[question := self._asked[index]] == index:
            self._ask_again(question, AGAIN_SECONDS)
            self._submit()
        if self._latest[question] < self._sent:
            self._client.cancel(api.batched_id(self._id, index))

    def _ask_again(self, question: api.Question, seconds: float | None) -> None:
        """A new request takes the place of its latest."""
        self._latest[question], self._open[len(self._asked)] = len(self._asked), None
        self._asked.append(question)
        self._timed.append(replace(question, seconds=seconds))


def has_lost_plans(request: api.Request | None) -> bool:
    """Whether it reads `none-found` only because of a dispute, a withdrawal or a restore."""
    if not (request and request.state == "done" and request.answer):
        return False
    return request.question.is_on_network and bool(request.answer.retracted)


def _compact(request: api.Request) -> api.Request:
    """JSON repeats the live run for each plan, and the text for alike origins. That is most of its memory."""
    run = request.plans[0].proof.live if request.plans else None
    plans = (
        replace(plan, source=sys.intern(plan.source), proof=replace(plan.proof, live=run))
        if plan.proof.live == run
        else plan
        for plan in request.plans
    )
    return replace(request, plans=tuple(plans))


def _is_overdue(request: api.Request) -> bool:
    """The cluster's clock for it stands still through faults, and once its search is over.

    A search that has a core of its own is left to end, which takes its time for each origin without a plan.
    """
    question, effort, seconds = request.question, request.effort, request.question.seconds or 0
    lacks_answer = bool(request.unserved) if question.is_on_network else not request.front
    was_tried = effort.cpu_seconds >= LEAST_CPU * max(1, len(request.fronts))
    is_searching = not request.closed and request.state != "confirming" and seconds > LEAST_CPU
    is_starved = effort.cpu_seconds < api.WHOLE_CORE * (
        effort.seconds - TURN_SECONDS * question.is_on_network
    )
    return lacks_answer and was_tried and is_searching and is_starved and effort.seconds > OVERTIME * seconds
