"""One size's search on one worker: runs the searcher in slices, saves its verdicts and reports its finds.

Slices run on a thread, so the worker's loop stays free for heartbeats and new orders. It proves nothing: the
coordinator has each find proved once, if it is still the best when somebody needs it.
"""

import asyncio
import hashlib
import secrets
import time
from collections.abc import Callable

from rbfoundry.api import Effort
from rbfoundry.catalog.atlas.preferences import beats
from rbfoundry.catalog.records import VerdictRecord, text_digest
from rbfoundry.cluster.messages import Advice, Find, Policy, SearchOrder, Work
from rbfoundry.search.goal import Found, Goal
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.session import Session
from rbfoundry.worker.training import Trainee

SLICE_SECONDS = 0.025
"""Of CPU time."""
MOST_FINDS = 32


class WorkerSearch:
    """Lives from its first order until the worker needs its memory, and is paused for other work."""

    def __init__(
        self, order: SearchOrder, session: Session, offload: Offload, on_news: Callable[[], None]
    ) -> None:
        self.id = order.id
        self._problem, self._seed = order.problem, _seed(order)
        self._proofs_each = len(order.problem.faults)
        self._session, self._offload, self._on_news = session, offload, on_news
        self._searcher: Searcher | None = None
        self._trainee = Trainee(order, self._seed, session)
        self._told = self._heeded = Advice(), Policy()
        self._effort, self._last_failure = Effort(), ""
        self._finds: list[Find] = []
        self._unheard: list[Find] = []
        self._running = self._holds_back = self._ended = self._begun = False
        self._stirred = asyncio.Event()

    def resume(self, advice: Advice, policy: Policy) -> None:
        """Go on, with what the cluster has found and learned meanwhile."""
        if advice.rejected != self._told[0].rejected:  # The rejected one may have pushed out one of these.
            self.repeat_finds()
        self._told, self._running = (advice, policy), True
        self._stirred.set()

    def pause(self) -> None:
        """Stop after this step, which takes a few milliseconds."""
        if self._running:
            self._running = False
            self._stirred.set()

    def end(self) -> None:
        self._running, self._ended = False, True
        self._stirred.set()

    def forget(self) -> None:
        """Let go of the searcher's memory, once it runs no more."""
        self._searcher = None

    def take_work(self) -> Work | None:
        """What it has done since this was last called, with the finds that the coordinator may not have."""
        work = Work(self._effort, self._last_failure, tuple(self._unheard))
        self._effort, self._last_failure = Effort(), ""
        return None if work == Work() else work

    def heard(self, work: Work) -> None:
        self._unheard = [find for find in self._unheard if find not in work.finds]

    def repeat_finds(self) -> None:
        self._unheard = list(self._finds)

    async def run(self) -> None:
        while not self._ended:
            await self._session.await_room()
            self._stirred.clear()
            if self._running or self._holds_back:
                self._gather(*await self._offload.on_thread(self._slice))
            else:
                await self._stirred.wait()

    def _slice(self) -> tuple[Effort, list[Find], list[VerdictRecord]]:
        """The searcher holds back a find for a moment, in case it can improve it, so a pause flushes it."""
        began, proposed = time.thread_time(), 0
        finds: list[Find] = []
        records: list[VerdictRecord] = []
        while (
            (self._running or self._holds_back) and not finds and time.thread_time() < began + SLICE_SECONDS
        ):
            self._holds_back = self._running
            searcher = self._advised()
            self._trainee.prepare(searcher, self._heeded[1])
            harvest = searcher.run(0) if self._holds_back else searcher.flush()
            proposed += harvest.screened
            finds += [self._find(one, checked=True) for one in harvest.found]
            finds += [self._find(one, checked=False) for one in harvest.oversized]
            records += self._trainee.records(harvest)
        self._reject(finds)  # The coordinator will not hear of these again, so they must bar no other.
        passes = self._proofs_each * sum(find.checked for find in finds)
        return Effort(0, time.thread_time() - began, proposed, len(records) + passes, passes), finds, records

    def _advised(self) -> Searcher:
        """The searcher, once it has heard all that this worker was told."""
        (advice, policy), (earlier, old_policy) = self._told, self._heeded
        self._heeded = self._told
        if (searcher := self._searcher) is None:
            goal = Goal(self._problem.n, self._problem.thresholds, signed=self._problem.signed)
            searcher = self._searcher = Searcher(goal, self._seed, policy.weights or None)
        elif policy.weights not in (b"", old_policy.weights):
            searcher.set_weights(policy.weights)
        if advice is not earlier:
            _tell(searcher, advice, earlier)
            if advice.rejected != earlier.rejected:
                self._reject(self._finds)
        return searcher

    def _find(self, found: Found, *, checked: bool) -> Find:
        return Find(found.source, (found.messages, found.steps), checked, note=self._trainee.finder)

    def _reject(self, finds: list[Find]) -> None:
        for find in finds:
            if self._searcher and text_digest(find.source).startswith(self._heeded[0].rejected):
                self._searcher.reject(find.source)

    def _gather(self, effort: Effort, finds: list[Find], records: list[VerdictRecord]) -> None:
        self._session.add(records, self._heeded[1].is_young)
        self._session.tally.update(proposed=effort.proposed, checked=effort.checked)
        self._effort += effort
        self._last_failure = next((r.key for r in records if r.outcome == "failed"), self._last_failure)
        self._finds = _to_repeat(self._finds, finds)
        self._unheard = _to_repeat(self._unheard, finds)
        if (
            finds or not self._begun
        ):  # Other problems may be waiting to hear that this one is not done at once.
            self._begun = True
            self._on_news()


def _to_repeat(earlier: list[Find], new: list[Find]) -> list[Find]:
    """The latest, and any older one that they do not make up for, since it is never found again."""
    if not new:
        return earlier
    finds = [*earlier, *new]
    older = enumerate(finds[:-MOST_FINDS], 1)
    kept = [one for after, one in older if not any(_replaces(later, one) for later in finds[after:])]
    return [*kept, *finds[-MOST_FINDS:]]


def _replaces(later: Find, find: Find) -> bool:
    return later.checked >= find.checked and beats(later.costs, find.costs)


def _tell(searcher: Searcher, advice: Advice, earlier: Advice) -> None:
    """Pass on what is new in the advice."""
    if advice.targets != earlier.targets:
        searcher.aim(advice.targets)
    for costs in set(advice.bars).difference(earlier.bars):
        searcher.raise_bar(costs)
    for costs in set(earlier.bars).difference(advice.bars):
        searcher.lower_bar(costs)
    for seed in (seed for seed in advice.seeds if seed not in earlier.seeds):
        searcher.add_seed(seed.source, seed.n)


def _seed(order: SearchOrder) -> int:
    if order.seed is None:
        return secrets.randbits(63)
    return int.from_bytes(hashlib.sha256(f"{order.seed}/{order.stream}".encode()).digest()[:7])
