"""One search on one worker: runs the searcher in slices, saves its verdicts and proves its winners.

Slices run on a thread, so the worker's loop stays free for heartbeats and new orders.
"""

import asyncio
import hashlib
import logging
import secrets
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import product

from rbfoundry.api import Effort
from rbfoundry.catalog.commands import Known
from rbfoundry.catalog.records import VerdictRecord, family_of
from rbfoundry.coordinator.gossip import pack_key, unpack_keys
from rbfoundry.coordinator.searches import added
from rbfoundry.coordinator.shares import GLANCE_SECONDS
from rbfoundry.core.model import Model
from rbfoundry.net.messages import Policy, SearchOrder, Work
from rbfoundry.search.goal import Found, Goal, Harvest
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker.apart import ChildFailed
from rbfoundry.worker.proving import Prover, Witness, record_of
from rbfoundry.worker.session import Session

SLICE_SECONDS = GLANCE_SECONDS
"""Of CPU time, or on a busy machine a search would be called fruitless before it had begun."""
MAX_CANDIDATES = 16
MAX_ADVICE = 1024
NEAREST_SECONDS = 1.0
"""From then on the first worker, with nothing found, proves each miss that is nearer than any known, which
gives it to the others as a seed. They join in one by one, within twice as long."""
SEEDS_SECONDS = 0.1
"""Seeds lead every worker to the same protocols, so the first has them to itself for this long."""

_log = logging.getLogger(__name__)


class Search:
    """Lives from the first order to the end of the search, and is paused while the worker does another."""

    def __init__(
        self,
        order: SearchOrder,
        session: Session,
        prover: Prover,
        policy: Policy,
        on_news: Callable[[], None],
    ) -> None:
        shape = order.shape
        self._work = Work(Effort())
        self._goal = Goal(shape.models[0].n, shape.models, shape.budget, shape.max_steps)
        self._session, self._prover, self._on_news = session, prover, on_news
        self._witness = Witness()
        self._searcher = Searcher(
            self._goal, _seed(order), policy.weights or None, checker=self._witness.check
        )
        self._policy, self._known = policy.digest, Known()
        self._advice: deque[Callable[[], object]] = deque(maxlen=MAX_ADVICE)
        self._winners: list[Found] = []
        self._others: list[Found] = []
        self._passes: dict[tuple[str, Model], VerdictRecord] = {}
        self._proving: tuple[Found, asyncio.Task[None]] | None = None
        self._nearest: Found | None = None
        self._started = time.monotonic()
        rank = order.rank
        self._scouting = rank == 0  # Others may be waiting for the result of its first slice.
        self._nearest_after = NEAREST_SECONDS * (1 + rank / (rank + 8))
        self._seeds, self._seeds_at = Known().seeds, self._started + (SEEDS_SECONDS if rank else 0.0)
        self._running = self._ended = False
        self._stirred = asyncio.Event()

    def resume(self, known: Known, policy: Policy, keys: bytes) -> None:
        """Go on, with what the cluster has checked, proved and learned meanwhile."""
        searcher = self._searcher
        if policy.digest != self._policy and policy.weights:
            self._policy = policy.digest
            self._advice.append(partial(searcher.set_weights, policy.weights))
        if keys:
            self._advice.append(partial(searcher.add_known, *unpack_keys(keys)))
        if known.seeds != self._seeds and time.monotonic() >= self._seeds_at:
            self._advice += [partial(searcher.add_seed, *s) for s in known.seeds if s not in self._seeds]
            self._seeds = known.seeds
        if known != self._known:
            self._advice += [partial(searcher.raise_bar, *p) for p in known.front if self._goal.admits(*p)]
            self._known = known
            if self._proving and self._is_beaten(self._proving[0]):
                self._proving[1].cancel()
        self._running = True
        self._stirred.set()

    @property
    def has_winner(self) -> bool:
        return bool(self._winners)

    def take_work(self) -> Work | None:
        """What it has done since this was last called, if anything."""
        work, self._work = self._work, Work(Effort())
        return None if work == self._work else work

    def pause(self) -> None:
        """Stop after this generation. A winner that is being proved is seen through."""
        self._running = False

    def end(self) -> None:
        """Stop for good. The slice under way still has its verdicts saved."""
        self._running, self._ended = False, True
        self._stirred.set()
        if self._proving:
            self._proving[1].cancel()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as proofs:
            while not self._ended:
                self._stirred.clear()
                self._start_proof(proofs)
                # A winner's proof gets the whole core, since somebody waits for it.
                if not self._running or (self._proving and self._proving[0] in self._winners):
                    await self._stirred.wait()
                elif not self._session.has_room.is_set():
                    await self._session.has_room.wait()
                else:
                    self._gather(*await self._prover.apart.on_thread(self._slice))
        self._session.add(self._spare_passes([]), hurry=True)

    def _slice(self) -> tuple[Harvest, list[VerdictRecord]]:
        """Advice and new orders are heeded after each generation, which takes a few milliseconds."""
        self._witness.forget()
        harvest, deadline = Harvest(), time.thread_time() + SLICE_SECONDS
        while self._running and not harvest.found and time.thread_time() < deadline:
            while self._advice:
                self._advice.popleft()()
            more = self._searcher.run(0, self._session.audits)
            harvest = Harvest(
                harvest.checked + more.checked,
                more.found,
                harvest.oversized + more.oversized,
                more.nearest or harvest.nearest,
                harvest.screened + more.screened,
            )
        return harvest, [record_of(one.source, one.verdict, one.note) for one in harvest.checked]

    def _hold_passes(self, winners: list[Found], records: list[VerdictRecord]) -> list[VerdictRecord]:
        """A winner's verdicts are saved with its proof, as those of its own text. Returns the others."""
        others = {record.key: record for record in records}
        for found, model in product(winners, self._goal.models):
            if verdict := self._witness.pass_of(found.source, model):
                own = others.pop(verdict.key, None)
                self._passes[found.source, model] = record_of(found.source, verdict, own.note if own else b"")
        return list(others.values()) if winners else records

    def _spare_passes(self, winners: list[Found]) -> list[VerdictRecord]:
        """Take those that no proof will save."""
        wanted = {found.source for found in winners}
        return [self._passes.pop(held) for held in list(self._passes) if held[0] not in wanted]

    def _gather(self, harvest: Harvest, records: list[VerdictRecord]) -> None:
        self._session.add(self._hold_passes(harvest.found, records))
        failed = [record.key for record in records if record.outcome == "failed"]
        keys = [pack_key(record.key, record.outcome == "verified") for record in records]
        if keys:
            self._session.untold[family_of(self._goal.models)] += b"".join(keys)
        self._work = Work(
            added(
                self._work.effort, Effort(0, 0, harvest.screened, len(records), len(records) - len(failed))
            ),
            failed[-1] if failed else self._work.last_failure,
        )
        self._session.tally.update(proposed=harvest.screened, checked=len(records))
        self._winners += harvest.found
        if harvest.found or (self._scouting and harvest.screened):
            self._scouting = False
            self._on_news()
        self._nearest = harvest.nearest or self._nearest
        if self._nearest and time.monotonic() - self._started > self._nearest_after:
            if not any(self._goal.admits(*point) for point in self._known.front):
                self._others.append(self._nearest)
            self._nearest = None
        self._others = sorted({*self._others, *harvest.oversized}, key=_cost)[:MAX_CANDIDATES]
        if harvest.found and self._proving and self._proving[0] not in self._winners:
            self._others.append(self._proving[0])
            self._proving[1].cancel()

    def _start_proof(self, proofs: asyncio.TaskGroup) -> None:
        if self._proving:
            return
        self._winners = sorted((found for found in self._winners if not self._is_beaten(found)), key=_cost)
        self._session.add(self._spare_passes(self._winners))
        self._others = [found for found in self._others if not self._is_beaten(found)]
        if self._winners or (self._others and self._running):
            found = self._winners[0] if self._winners else self._others.pop(0)
            self._proving = found, proofs.create_task(self._prove(found))
            self._proving[1].add_done_callback(lambda _: self._proved(found))

    def _proved(self, found: Found) -> None:
        self._proving = None
        self._winners = [other for other in self._winners if other != found]
        self._stirred.set()

    async def _prove(self, found: Found) -> None:
        evidence, confirmed = [], False
        about = {"key": found.keys[0], "messages": found.messages, "steps": found.steps}
        _log.info("proving a protocol", extra=about)
        try:
            for model in self._goal.models:
                if passed := self._passes.get((found.source, model)):
                    evidence.append(piece := await self._prover.confirm(passed))
                else:
                    evidence.append(piece := await self._prover.evidence(found.source, model, note=b""))
                if piece.recheck is None or piece.recheck.outcome != "verified":
                    break
        except ChildFailed as error:
            _log.error("a proof failed", extra={"why": str(error), "key": found.keys[0]})
        for piece in evidence:
            self._passes.pop((found.source, piece.verdict.model), None)
        if evidence:
            # Shielded, because the news that this very offer is saved ends the search.
            offer = asyncio.ensure_future(self._session.offer(evidence))
            offer.add_done_callback(lambda _: offer.cancelled() or offer.exception())  # Nobody may be left.
            proven = await asyncio.shield(offer)
            confirmed = proven and len(evidence) == len(self._goal.models)
        _log.info("saved a proof" if confirmed else "a protocol was not confirmed", extra=about)
        if not confirmed:
            self._advice.append(partial(self._searcher.reject, found.source))

    def _is_beaten(self, found: Found) -> bool:
        return any(
            messages <= found.messages and steps <= found.steps for messages, steps in self._known.front
        )


def _cost(found: Found) -> tuple[int, int, str]:
    return found.messages, found.steps, found.source


def _seed(order: SearchOrder) -> int:
    if order.shape.seed is None:
        return secrets.randbits(63)
    return int.from_bytes(hashlib.sha256(f"{order.shape.seed}/{order.stream}".encode()).digest()[:7])
