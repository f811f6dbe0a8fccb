"""The faults of the coordinators, the workers and the learner. They run beside those of the ledger."""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Sequence
from hashlib import sha256

from rbfoundry import api
from rbfoundry.catalog.commands import GetTotals, ReadVerdicts
from rbfoundry.catalog.records import decode
from rbfoundry.core.errors import InputError
from rbfoundry.learner.student import Checkpoint
from testbed.chaos.judge.learner import LEAST_ROUNDS
from testbed.chaos.record import EXAMINER
from testbed.chaos.rig import LEARNER
from testbed.chaos.steps import OUTAGE_SECONDS, Steps
from testbed.chaos.writers import BUILD, DOUBTING_BUILD, WITHDRAWN_BUILD

RIVAL_SECONDS = (4.5, 7.0)
"""A silent worker's job has gone to another by then, but its own lease still runs."""
LEASE_SECONDS = (10.5, 13.0)
LINK_SECONDS = (16.0, 18.0)
"""A worker that other shards cannot reach is fenced by then, though its director may hear it."""
AIM_SECONDS = 8.0
RECENT_POSITIONS = 50
"""A learner that read so many again as it resumed must count a lesson twice."""
FAULTS = ("kill", "pause", "cut off", "power loss, torn writes")
LATER_FAULTS = ("cut off one way", "cut off from its kind", "full disk", "clock jump")
"""These join in once each of the others has come."""


class RoleStriker(Steps):
    async def harass(self, role: Sequence[str], enough: asyncio.Event) -> None:
        """Each kind of fault comes once, however soon it is `enough`, and then they go on until it is.

        Workers are struck further, until a sharded check that met a fault has a verdict. If none has in time,
        the judge will say that the run did too little.
        """
        random, of_workers = self._random, role is self._rig.workers
        kinds = random.sample(FAULTS, len(FAULTS))
        later = [*random.sample(LATER_FAULTS, len(LATER_FAULTS)), *kinds]
        hit: set[str] = set()
        deadline = math.inf
        for turn, kind in enumerate(itertools.chain(kinds, itertools.cycle(later))):
            if turn >= len(kinds) and enough.is_set():
                deadline = min(deadline, time.monotonic() + self._patience)
                if not of_workers or time.monotonic() >= deadline or await self._one_has_ended(hit):
                    return
            await asyncio.sleep(random.uniform(1.0, 3.0))
            victims = random.sample(role, 1 if random.random() < 0.8 else len(role))
            outages = [OUTAGE_SECONDS, OUTAGE_SECONDS, RIVAL_SECONDS, LEASE_SECONDS]
            outage = OUTAGE_SECONDS if turn < len(kinds) else random.choice(outages)
            during, directors = await self._sharded_checks() if of_workers else ([], [])
            hit.update(name for name in during if name.startswith(EXAMINER))
            if of_workers and turn < len(kinds) and kind in ("pause", "cut off"):
                victims, outage = directors or victims, RIVAL_SECONDS
            elif of_workers and kind == "cut off from its kind":
                outage = random.choice([OUTAGE_SECONDS, LINK_SECONDS])
            await self._inflict(kind, victims, outage, *during)

    async def restart_learner(self) -> None:
        """Last of all it resumes from a checkpoint, with no dispute or lost file to make it read again."""
        catalog = self._rig.catalog
        async with self._owed("no real answer had been disputed, or no build withdrawn"):
            while not await self._are_doubts_over():
                await asyncio.sleep(0.5)
        async with self._owed("the learner had never resumed just after a lesson"):
            follows_a_lesson, file = False, self._rig.disks[LEARNER].folder / "checkpoint"
            while not follows_a_lesson:
                for _ in range(2):  # The first may be of an empty learner.
                    since = time.time()
                    while not file.exists() or file.stat().st_mtime <= since:
                        await asyncio.sleep(0.1)
                await self._stop("kill", [LEARNER])
                saved = decode(file.read_bytes()[: -sha256().digest_size], Checkpoint)
                self._rig.start([LEARNER])
                start = max(saved.position - RECENT_POSITIONS, 0)
                page = await catalog.query(ReadVerdicts(start, max(saved.position - start, 1), "feed"))
                follows_a_lesson = page.lineage == saved.lineage and any(
                    record.build == BUILD and record.outcome == "failed" and record.note
                    for _, record in page.verdicts
                )
        with contextlib.suppress(TimeoutError):  # The judge will say that the run did too little.
            await asyncio.wait_for(self._more_rounds(), self._patience)

    async def _are_doubts_over(self) -> bool:
        builds = {build.id: build for build in (await self._rig.catalog.query(GetTotals())).builds}
        return DOUBTING_BUILD in builds and WITHDRAWN_BUILD in builds and builds[WITHDRAWN_BUILD].withdrawn

    async def _more_rounds(self) -> None:
        """Enough for the judge must close on verdicts that are yet to be saved."""
        saved, wanted = (await self._rig.catalog.query(GetTotals())).counts.verdicts, math.inf
        while True:
            learner = (await self._answered(self._rig.client.status)).learner
            if learner and learner.learning and learner.position > saved:
                wanted = min(wanted, learner.learning.rounds + LEAST_ROUNDS)
                if learner.learning.rounds > wanted:
                    return
            await asyncio.sleep(0.2)

    async def _sharded_checks(self) -> tuple[list[str], list[str]]:
        """Wait a while for one to be under way. Returns their ids, and the workers that hold a check."""
        deadline = time.monotonic() + AIM_SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(api.Unavailable, InputError):
                status = await asyncio.to_thread(self._rig.client.status)
                if names := [one["id"] for one in status.sharded_checks if one.get("frontier")]:
                    return names, [w.name.rpartition("-")[0] for w in status.workers if "check" in w.doing]
            await asyncio.sleep(0.1)
        return [], []

    async def _one_has_ended(self, checks: set[str]) -> bool:
        for name in list(checks):
            with contextlib.suppress(api.Unavailable, InputError):
                check = await asyncio.to_thread(self._rig.client.check, name)
                if check.verdict:
                    return True
                if check.state == "cancelled":
                    checks.remove(name)
        return False
