"""The open searches, the requests that share each, and when a request's time is up. Pure; knows no worker."""

import hashlib
import math
from collections import deque
from collections.abc import Container
from operator import add, sub

from msgspec import Struct, field
from msgspec.structs import astuple

from rbfoundry.api import FRONT_SECONDS, PATIENCE_SECONDS, Effort, Found, Request
from rbfoundry.catalog.commands import Changes, Known
from rbfoundry.catalog.records import encode, family_of, scope_of
from rbfoundry.coordinator.shares import BURST_SEARCHES, Claim
from rbfoundry.net.messages import Progress, Shape

LEAST_CPU_SECONDS = 30.0
"""However long it has queued, a request without a time is not given up before it has had this much."""
POLISH_SECONDS = 1.0
"""A first find is often far from the best, so a search gets this much CPU before it counts as answered."""
PROOF_GRACE_SECONDS = 30.0
"""How long past its time a request with no answer waits for a winner's proof."""
HEAD_START_SECONDS = 2.0
"""The live run starts this long before a request's time is up. By then the winner seldom changes."""
TRUCE_SECONDS, SECONDS_BETWEEN_TRUCES = 0.25, 1.0
"""A winner's proof and save rarely take longer, even in a burst. Other finds would only get in their way."""
SUSPECT_LOSSES, SURVIVAL_SECONDS = 8, 1.0
"""A search that has lost this many workers, with none lasting this long between, may be what kills them."""
FAILURES_SHOWN = 5
ARRIVAL_SECONDS = 1.0
"""How far back new searches are counted."""


def added(left: Effort, right: Effort, sign: int = 1) -> Effort:
    return Effort(*map(add if sign > 0 else sub, astuple(left), astuple(right)))


class Search(Struct):
    """`used` is the worker-seconds that it has been given, and `streams` how many workers have started it.

    `served` is the same as `used`, but for the time that its workers spent waiting for a core. Turns are
    measured in that, or on an overloaded machine each would end before the search had begun.
    """

    id: int
    shape: Shape
    scope: str
    requests: dict[str, Request] = field(default_factory=dict)
    effort: Effort = field(default_factory=Effort)
    used: float = 0.0
    served: float = 0.0
    workers: int = 0
    streams: int = 0
    losses: int = 0
    truce_until: float = -math.inf
    failures: deque[str] = field(default_factory=lambda: deque(maxlen=FAILURES_SHOWN))

    @property
    def satisfied(self) -> bool:
        return self.used >= POLISH_SECONDS and all(request.front for request in self.requests.values())

    @property
    def family(self) -> str:
        """Searches try smaller groups too, so those of one fault model meet the same keys."""
        return self.scope.rpartition("/")[0]

    @property
    def suspect(self) -> bool:
        return self.losses >= SUSPECT_LOSSES

    def lose_worker(self) -> None:
        """A suspect search pays for the restart, or it would stay young and go first for ever."""
        self.used += SURVIVAL_SECONDS * self.suspect
        self.served += SURVIVAL_SECONDS * self.suspect
        self.losses += 1

    def call_truce(self, now: float) -> bool:
        """A worker has a winner. If that will end the search, its workers are let go for a moment."""
        ending = all(request.question.first for request in self.requests.values())
        if called := ending and now > self.truce_until + SECONDS_BETWEEN_TRUCES:
            self.truce_until = now + TRUCE_SECONDS
        return called

    def claim(self) -> Claim:
        engineers = frozenset(request.engineer for request in self.requests.values())
        tried = self.effort.proposed > 0
        return Claim(self.id, engineers, self.served, self.satisfied, self.workers, self.suspect, tried)


class Searches:
    def __init__(self) -> None:
        self.open: dict[int, Search] = {}
        self.known: dict[str, Known] = {}
        self.confirming: dict[str, Request] = {}
        self.ended: dict[str, Effort] = {}
        """The last effort of requests that have left their search, until it has been saved."""
        self._joined: dict[str, tuple[Search, Effort]] = {}
        self._near_end: dict[str, Found] = {}
        self._opened: deque[float] = deque(maxlen=BURST_SEARCHES)

    def update(self, changes: Changes, now: float) -> None:
        before = set(self.open)
        present = {request.id for request in changes.requests}
        for request_id in [*self._joined, *self.confirming] if changes.whole else ():
            if request_id not in present:
                self._leave(request_id)
        for request in changes.requests:
            if request.state == "searching":
                self._join(request, changes.generation)
                continue
            self._leave(request.id)
            if request.state == "confirming":
                self.confirming[request.id] = request
        self._opened += [now] * len(self.open.keys() - before)
        known = self.known | changes.known
        self.known = {search.scope: known[search.scope] for search in self.open.values()}
        self._pass_on(changes.requests)

    def _pass_on(self, requests: list[Request]) -> None:
        """Seed new searches with each other's answers: that of one group size often grows into another's."""
        answers: dict[str, dict[int, str]] = {}
        for request in requests:
            if request.front:
                family = family_of(request.question.models())
                answers.setdefault(family, {})[request.question.n] = request.front[0].source
        for search in self.open.values() if answers else ():
            if search.served < POLISH_SECONDS and (by_size := answers.get(search.family)):
                known = self.known[search.scope]
                if fresh := {n: text for n, text in by_size.items() if (text, n) not in known.seeds}:
                    seeds = [seed for seed in known.seeds if seed[1] not in fresh]
                    seeds += [(text, n) for n, text in fresh.items()]
                    self.known[search.scope] = Known(known.front, tuple(seeds))

    def arrivals(self, now: float) -> int:
        """How many searches have just opened, counting no more than make a burst."""
        return sum(now - opened < ARRIVAL_SECONDS for opened in self._opened)

    def _join(self, request: Request, generation: int) -> None:
        question = request.question
        shape = Shape(tuple(sorted(question.models())), question.budget, question.max_steps, question.seed)
        # The id outlasts a coordinator, so workers keep their progress. It changes with the generation, so
        # that they forget what they had built on a protocol that is now in doubt.
        search_id = int.from_bytes(hashlib.sha256(encode((shape, generation))).digest()[:7])
        joined = self._joined.get(request.id)
        if joined is None or joined[0].id != search_id:
            self._leave(request.id)
            so_far = self.ended.pop(request.id, request.effort)
            fresh = Search(
                search_id, shape, scope_of(shape.models), used=so_far.cpu_seconds, served=so_far.cpu_seconds
            )
            search = self.open.setdefault(search_id, fresh)
            joined = self._joined[request.id] = search, added(so_far, search.effort, -1)
        joined[0].requests[request.id] = request

    def _leave(self, request_id: str) -> None:
        self.confirming.pop(request_id, None)
        self._near_end.pop(request_id, None)
        if request_id in self._joined:
            self.ended[request_id] = self.effort(request_id)
            search, _ = self._joined.pop(request_id)
            del search.requests[request_id]
            if not search.requests:
                del self.open[search.id]

    def spend(self, seconds: float, speed: float) -> None:
        """Let time pass. It does not count for a search that has yet to have a worker."""
        for search in self.open.values():
            search.used += seconds * search.workers
            search.served += seconds * search.workers * speed
            if search.streams or search.satisfied:
                search.effort = added(search.effort, Effort(seconds, seconds * search.workers))

    def effort(self, request_id: str) -> Effort:
        search, offset = self._joined[request_id]
        return added(search.effort, offset)

    def progress(self, request_id: str) -> Progress | None:
        if request_id in self._joined:
            search = self._joined[request_id][0]
            return Progress(self.effort(request_id), search.workers, tuple(search.failures))
        return Progress(self.ended[request_id], 0, ()) if request_id in self.ended else None

    def efforts(self) -> dict[str, Effort]:
        """Of the requests whose search has begun."""
        begun = (search for search in self.open.values() if search.streams or search.satisfied)
        return {request_id: self.effort(request_id) for search in begun for request_id in search.requests}

    def near_end(self) -> tuple[str, ...]:
        """The requests whose winner so far should now be run. Each is named once."""
        due = {
            request.id: request.front[0]
            for search in self.open.values()
            for request in search.requests.values()
            if request.front and request.id not in self._near_end
            if _is_near_end(request, self.effort(request.id))
        }
        self._near_end |= due
        return tuple(due)

    def winners(self) -> list[Found]:
        """The protocols whose live runs somebody waits for, or soon will."""
        chosen = [request.front[0] for request in self.confirming.values() if request.front]
        return [*chosen, *self._near_end.values()]

    def time_up(self, proving: Container[int]) -> list[str]:
        """`proving` are the searches with a winner whose proof is under way."""
        return [
            request.id
            for search in self.open.values()
            for request in search.requests.values()
            if _is_spent(request, self.effort(request.id), search.used, search.id in proving)
        ]


def _is_near_end(request: Request, effort: Effort) -> bool:
    seconds = request.question.seconds or FRONT_SECONDS
    return effort.seconds >= max(HEAD_START_SECONDS, seconds - HEAD_START_SECONDS)


def _is_spent(request: Request, effort: Effort, used: float, proving: bool) -> bool:
    if proving and not request.front:
        effort = added(effort, Effort(seconds=PROOF_GRACE_SECONDS), -1)
    seconds = request.question.seconds
    if used < min(POLISH_SECONDS, seconds or POLISH_SECONDS):
        return False
    if seconds is not None:
        return effort.seconds >= seconds and bool(request.front or effort.proposed)
    if request.front:
        return effort.seconds >= FRONT_SECONDS
    return effort.seconds >= PATIENCE_SECONDS and effort.cpu_seconds >= LEAST_CPU_SECONDS
