"""Sends many requests to a cluster, and waits until all have closed.

A cluster says `none-found` only after a timed search has had its CPU time, which many hopeless requests on
few workers get long after their time is up. So such a request is cut short: one with no time to search takes
its place, and waits for the proofs of whatever has been found.
"""

from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from itertools import islice
from threading import Thread

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.client.leaving import Asked, cancelling
from rbfoundry.core.errors import InputError

MOST_OPEN = 512
"""Requests at a time: enough to fill a large cluster, and far below an engineer's limit."""
NETWORKS_AT_ONCE = 24
"""A coordinator computes for a tenth of a second before it saves each, in several processes."""
AGAIN_SECONDS = 0.001
"""Unlike 0, this waits for the proofs of finds and for the winner's live run."""
OVERTIME, LEAST_CPU = 1.25, 0.5
"""A search is cut short after this much of its time, once each origin has had these CPU-seconds."""
_WAIT_SECONDS, _SWEPT = 0.5, 16


def ask_all(
    client: Client,
    questions: Iterable[api.Question],
    seconds: float | None,
    on_progress: Callable[[list[api.Question], str | None], None],
    refusals: dict[str, str],
    on_cut_short: Callable[[api.Question], None] = lambda question: None,
) -> dict[api.Question, str]:
    """Returns the id of a closed request for each. `refusals` gains those that it had to cancel, and why."""
    # Small sizes go first, since their protocols are resized for larger ones. Large networks take longest.
    ordered = sorted(questions, key=lambda one: one.n if one.is_on_network else -one.n)
    asked = {api.new_id(): question for question in ordered}
    unsent = {name: replace(question, seconds=seconds) for name, question in asked.items()}
    delay = None

    def cut_short(name: str) -> None:
        """The other request comes first, so that the search and its finds are never left without one."""
        question, other = replace(asked[name], seconds=AGAIN_SECONDS), api.new_id()
        _submit(client, left := {other: question}, pending)
        if not left:
            client.cancel(name)
            del pending[name]
            asked[other] = asked.pop(name)
            on_cut_short(asked[other])

    with cancelling(client) as pending:
        while unsent or pending:
            _submit(client, unsent, pending)
            on_progress([asked[name] for name in (*unsent, *pending)], delay)
            waiting = _sweep(client, pending, refusals)
            delay = next((request.delay for request in waiting if request.delay), None)
            for request in filter(_is_overdue, waiting):
                cut_short(request.id)
    return {question: name for name, question in asked.items()}


def _is_overdue(request: api.Request) -> bool:
    """The cluster's clock for it stands still through faults, and once its search is over."""
    question, effort, seconds = request.question, request.effort, request.question.seconds or 0
    lacks_answer = bool(request.unserved) if question.is_on_network else not request.front
    was_tried = effort.cpu_seconds >= LEAST_CPU * max(1, len(request.fronts))
    is_searching = request.state != "confirming" and seconds > LEAST_CPU
    return lacks_answer and was_tried and is_searching and effort.seconds > OVERTIME * seconds


def _submit(client: Client, unsent: dict[str, api.Question], pending: dict[str, Asked]) -> None:
    """Send the last of `unsent`, for as long as there is room."""
    calls, has_room = dict[Future[api.Request], tuple[str, api.Question]](), True
    while True:
        while has_room and unsent and len(pending) < MOST_OPEN and _may_overlap(calls.values()):
            name, question = unsent.popitem()
            pending[name] = Asked(question, is_acknowledged=False)
            calls[_submitting(client, question, name)] = name, question
        if not calls:
            return
        for call in wait(calls, return_when=FIRST_COMPLETED).done:
            name, question = calls.pop(call)
            if isinstance(refusal := call.exception(), api.Overloaded):
                del pending[name]
                if not pending:  # Otherwise each that ends makes room.
                    raise refusal
                unsent[name], has_room = question, False
            elif refusal:
                # The command ends, and must name all that the submits beside this one may have saved.
                for other, (other_name, other_question) in calls.items():
                    pending[other_name] = Asked(other_question, not _is_refused(other))
                raise refusal
            elif call.result().closed:
                del pending[name]
            else:
                pending[name] = Asked(question, is_acknowledged=True)


def _is_refused(call: Future[api.Request]) -> bool:
    error = call.exception()
    return isinstance(error, InputError) and not getattr(error, "__notes__", ())


def _may_overlap(under_way: Iterable[tuple[str, api.Question]]) -> bool:
    kinds = [question.is_on_network for _, question in under_way]
    return all(kinds) and len(kinds) < NETWORKS_AT_ONCE


def _submitting(client: Client, question: api.Question, name: str) -> Future[api.Request]:
    """A pool's thread would keep an interrupted command from exiting."""

    def submit() -> None:
        try:
            call.set_result(client.submit(question, name))
        except BaseException as error:
            call.set_exception(error)

    call = Future[api.Request]()
    Thread(target=submit, daemon=True).start()
    return call


def _sweep(client: Client, pending: dict[str, Asked], refusals: dict[str, str]) -> list[api.Request]:
    """Look at requests in turn, until a few have been found open. Returns those."""

    def still_open(name: str, seconds: float) -> api.Request | None:
        try:
            request = client.request(name, seconds)
        except InputError as error:  # No worker can serve it. The other groups still need their news.
            request, refusals[name] = client.cancel(name), str(error)
        if request.closed:
            del pending[name]
            return None
        pending[name] = pending.pop(name)
        return request

    looks = (still_open(name, 0 if index else _WAIT_SECONDS) for index, name in enumerate(list(pending)))
    return list(islice(filter(None, looks), _SWEPT))
