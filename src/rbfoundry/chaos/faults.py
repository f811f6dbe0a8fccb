"""The faults, and the order in which a seed strikes them.

Faults of the ledger come one at a time, and all five replicas must catch up in between, so bad disks never
number more than the two that are promised. Faults of the other roles run beside them.
"""

import asyncio
import contextlib
import itertools
import math
import signal
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from random import Random

from rbfoundry import api
from rbfoundry.chaos import samples
from rbfoundry.chaos.history import Recorder
from rbfoundry.chaos.record import ENGINEERS
from rbfoundry.chaos.rig import COORDINATORS, LEARNER, REPLICAS, Rig
from rbfoundry.chaos.steps import CLOCK_JUMPS, OUTAGE_SECONDS, TORN_BYTES, NotRecovering, Steps
from rbfoundry.core.errors import InputError
from rbfoundry.net.ledger_client import LedgerUnavailable
from rbfoundry.replica import admin as ledger_admin

RIVAL_SECONDS = (4.5, 7.0)
"""A silent worker's job has gone to another by then, but its own lease still runs."""
LEASE_SECONDS = (10.5, 13.0)
LINK_SECONDS = (16.0, 18.0)
"""A worker that other shards cannot reach is fenced by then, though its director may hear it."""
AIM_SECONDS = 8.0
ROLE_FAULTS = ("kill", "pause", "cut off", "power loss")
LATER_ROLE_FAULTS = ("cut off one way", "cut off from its kind", "full disk", "clock jump")
"""These join in once each of the others has come."""
FOLLOWER_FAULTS = ("kill", "pause", "cut off", "cut off one way")
SLOW_SYNC_SECONDS = (0.2, 2.0)
STORM_FAULTS = 8
REPEATS = 3
"""Of a fault that has only a moment in which to meet a write."""
BACKLOG_CHECKS, BACKLOG_CHECK_BYTES = 140, 250_000
"""Together they are more than one frame can carry."""


class Striker(Steps):
    def __init__(self, rig: Rig, calls: Path, log: Recorder, seed: int, patience: float) -> None:
        super().__init__(rig, calls, log, Random(f"{seed}/ledger"), patience)
        self._other_random = Random(f"{seed}/others")
        self._hit: set[str] = set()
        self._give_up_at = math.inf

    async def strike(self, names: Sequence[str], rounds: int) -> None:
        """Strike each named fault of the ledger once a round, and end with two replicas destroyed."""
        await self._recovered()
        enough = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            for role in (COORDINATORS, self._rig.workers, (LEARNER,)):
                random = Random(self._other_random.random())
                tasks.create_task(self._harass(role, random, enough))
            for _ in range(rounds):
                for name in self._random.sample(names, len(names)):
                    await LEDGER_FAULTS[name](self, await self._leader_first())
                    self._rig.start(REPLICAS)
                    await self._recovered()
            enough.set()
        await self._restart_learner()
        lost = (await self._leader_first())[:2]
        await self._stop("destroy", lost)
        for name in lost:
            self._rig.disks[name].empty()
        await self._written()

    # Faults of the ledger. Each gets the replicas in a seeded order, the leader first.

    async def kill(self, order: list[str]) -> None:
        await self._stop("kill", order[: self._random.randint(1, 2)])
        await self._written()

    async def kill_three(self, order: list[str]) -> None:
        await self._stop("kill", self._random.sample(order, 3))
        await self._outage()

    async def pause(self, order: list[str]) -> None:
        with self._rig.paused(self._struck("pause", order[: self._random.randint(1, 3)])):
            await self._outage()

    async def cut_leader(self, order: list[str]) -> None:
        one_way = self._random.random() < 0.5
        self._struck("cut off one way" if one_way else "cut off", order[:1])
        async with self._rig.network.cut(order[:1], order[1:], one_way=one_way):
            await self._outage()

    async def cut_minority(self, order: list[str]) -> None:
        """The leader keeps one follower, and its clients. It soon turns them away, so this is repeated."""
        for _ in range(REPEATS):
            await self._recovered()
            order = await self._leader_first()
            async with self._rig.network.cut(self._struck("cut off", order[:2]), order[2:]):
                await self._outage()
                await self._written(order[2:])

    async def followers(self, order: list[str]) -> None:
        """Two at a time fail in each way, so the leader needs both of the others."""
        for kind in self._random.sample(FOLLOWER_FAULTS, len(FOLLOWER_FAULTS)):
            victims = self._struck(kind, self._random.sample(order[1:], 2))
            await self._inflict(kind, victims, self._random.uniform(0.3, 1.5), self._random)
            await self._recovered()

    async def empty_disks(self, order: list[str]) -> None:
        for name in await self._stop("empty disk", order[:2]):
            self._rig.disks[name].empty()

    async def corrupt_disks(self, order: list[str]) -> None:
        for name in await self._stop("corrupt disk", order[:2]):
            self._rig.disks[name].corrupt(self._random)

    async def rotten_source(self, order: list[str]) -> None:
        """The leader's disk goes bad under it, just as an empty replica needs a copy."""
        self._rig.disks[(await self._stop("empty disk", order[1:2]))[0]].empty()
        self._rig.disks[self._struck("corrupt disk", order[:1])[0]].rot(
            self._random, "log-*", "state-*/*.sst"
        )
        self._rig.start(REPLICAS)
        await self._outage()
        await self._stop("kill", order[:1])  # It checks its files at a start, so no damage is left unseen.

    async def rotten_manifest(self, order: list[str]) -> None:
        """The leader never reads that file again, so only a copy shows it. Nobody restarts the leader."""
        self._rig.disks[(await self._stop("empty disk", order[1:2]))[0]].empty()
        self._rig.disks[self._struck("rotten manifest", order[:1])[0]].rot(self._random, "state-*/MANIFEST-*")
        self._rig.start(REPLICAS)
        await self._back_up()
        await self._recovered()
        await self._stop("kill", order[:1])  # In case another had taken the lead, and made the copies.

    async def failed_syncs(self, order: list[str]) -> None:
        """Syncs fail at some, then at all, and some of those are killed. Later writes meet a power loss."""
        for count in (self._random.randint(2, 4), len(order)):
            failing = self._struck("failed syncs", self._random.sample(order, count))
            with self._rig.under(failing, failing_syncs=True):
                await self._outage()
                await self._stop("kill", self._random.sample(failing, self._random.randint(1, count - 1)))
            self._rig.start(REPLICAS)
            await self._recovered()
        await self._written()
        await self._lose_power(order)

    async def full_disks(self, order: list[str]) -> None:
        with self._rig.without_room(
            self._struck("full disk", order[: self._random.randint(1, 5)]), self._random
        ):
            await self._outage()

    async def slow_disks(self, order: list[str]) -> None:
        """All five then lose power, with syncs under way."""
        slow = self._struck("slow disk", order[: self._random.randint(1, 5)])
        with self._rig.under(slow, sync_seconds=self._random.uniform(*SLOW_SYNC_SECONDS)):
            await self._outage()
            await self._lose_power(order)

    async def clock_jumps(self, order: list[str]) -> None:
        with self._rig.under(
            self._struck("clock jump", order[:3]), clock_ahead=self._random.choice(CLOCK_JUMPS)
        ):
            await self._written()
            await self.kill(order)

    async def backup(self, order: list[str]) -> None:
        """It is asked for just as the leader dies."""
        await self._stop("kill", order[:1])
        await self._back_up()

    async def full_backlog(self, order: list[str]) -> None:
        """Large checks queue, and then the leader and both coordinators die."""
        client, question = self._rig.client, samples.padded_check(self._random, BACKLOG_CHECK_BYTES)
        names = [f"backlog-{self._random.getrandbits(48):x}" for _ in range(BACKLOG_CHECKS)]
        async with self._owed("a full backlog had not been taken"):
            for name in names:
                await self._answered(client.submit_check, question, name)
        self._rig.start(await self._stop("kill with a full backlog", [order[0], *COORDINATORS]))
        async with self._owed("the full backlog was not served"):
            for name in reversed(names):
                check = await self._answered(client.cancel_check, name)
                if check.question != question or check.state not in ("cancelled", "done"):
                    raise NotRecovering(f"check {name} came back changed, or stayed open when cancelled")

    async def old_disks(self, order: list[str]) -> None:
        await self._rig.copy_disks(order[:2])
        await self._written()
        for name in await self._stop("old disk", order[:2]):
            self._rig.disks[name].put_copy_back()

    async def old_majority(self, order: list[str]) -> None:
        """Three replicas that all lack saved writes start alone: two that were down, and an old disk."""
        writing, absent, old = order[:3], order[3:], order[2]
        await self._stop("kill", absent)
        await self._rig.copy_disks([old])
        await self._written()
        await self._stop("kill", writing)
        self._rig.disks[self._struck("old disk", [old])[0]].put_copy_back()
        self._rig.start([old, *absent])
        await self._running([old, *absent])
        await self._outage()

    async def forgetful_voter(self, order: list[str]) -> None:
        """A replica helps to save writes, loses them, and then meets only the two that never had them."""
        keepers, old, absent = order[:2], order[2], order[3:]
        await self._rig.copy_disks([old])
        async with self._rig.network.cut(self._struck("cut off", absent), keepers):
            await self._written(order[:3])
            await self._stop("old disk", [old])
            self._rig.disks[old].put_copy_back()
            async with self._rig.network.cut([old], keepers):
                self._rig.start([old])
                await self._running([old])
                await self._outage()

    async def restart_all(self, order: list[str]) -> None:
        await self._stop("restart", order, signal.SIGTERM)

    async def cold_start(self, order: list[str]) -> None:
        """All five are killed, and come back with one empty disk and one old one."""
        await self._rig.copy_disks(order[1:2])
        await self._written()
        await self._stop("kill", order)
        self._rig.disks[self._struck("empty disk", order[:1])[0]].empty()
        self._rig.disks[self._struck("old disk", order[1:2])[0]].put_copy_back()

    async def power_loss(self, order: list[str]) -> None:
        """Each comes as new verdicts are acknowledged. A checkpoint may save those, but not every time."""
        for _ in range(REPEATS):
            self._rig.start(REPLICAS)
            await self._recovered()
            await self._written()
            await self._lose_power(order)

    async def torn_writes(self, order: list[str]) -> None:
        for name in await self._stop("power loss, torn writes", order):
            self._rig.disks[name].lose_unsynced(self._random.randrange(TORN_BYTES))

    async def attest(self, order: list[str]) -> None:
        """Two are gone and a third restarts, so an operator must attest. Then the fenced disks return."""
        left = order[2:]
        await self._stop("kill", order[:2])
        await self._written()
        self._rig.start(await self._stop("kill", left[:1]))
        await self._running(left)
        self._struck("attest", left)
        try:
            await ledger_admin.attest(self._rig.ledger, [REPLICAS.index(name) + 1 for name in left])
        except (InputError, LedgerUnavailable) as error:
            raise NotRecovering(f"attesting {', '.join(left)} failed: {error}") from error
        await self._written()

    async def storm(self, order: list[str]) -> None:
        """Two disks are emptied, and more faults follow before anything has recovered."""
        await self.empty_disks(order)
        for _ in range(STORM_FAULTS):
            self._rig.start(REPLICAS)
            await asyncio.sleep(self._random.uniform(0.0, 1.5))
            kind = self._random.choice(ROLE_FAULTS)
            victims = self._struck(kind, self._random.sample(order, self._random.randint(1, 3)))
            await self._inflict(kind, victims, self._random.uniform(0.0, 1.5), self._random)

    # Faults of the other roles

    async def _harass(self, role: Sequence[str], random: Random, enough: asyncio.Event) -> None:
        """Each kind of fault comes once, however soon it is `enough`, and then they go on until it is."""
        kinds = random.sample(ROLE_FAULTS, len(ROLE_FAULTS))
        later = [*random.sample(LATER_ROLE_FAULTS, len(LATER_ROLE_FAULTS)), *kinds]
        for turn, kind in enumerate(itertools.chain(kinds, itertools.cycle(later))):
            if turn >= len(kinds) and enough.is_set() and await self._has_done_its_part(role):
                return
            await asyncio.sleep(random.uniform(1.0, 3.0))
            victims = random.sample(role, 1 if random.random() < 0.8 else len(role))
            during: tuple[str, ...] = ()
            outages = [OUTAGE_SECONDS, OUTAGE_SECONDS, RIVAL_SECONDS, LEASE_SECONDS]
            outage = OUTAGE_SECONDS if turn < len(kinds) else random.choice(outages)
            if role is self._rig.workers:
                during, directors = await self._sharded_checks()
                if turn < len(kinds) and kind in ("pause", "cut off"):
                    victims, outage = directors or victims, RIVAL_SECONDS
                elif kind == "cut off from its kind":
                    outage = random.choice([OUTAGE_SECONDS, LINK_SECONDS])
            self._struck(kind, victims, during)
            await self._inflict(kind, victims, random.uniform(*outage), random)

    async def _restart_learner(self) -> None:
        """Last of all it resumes from a checkpoint, with no dispute or lost file to make it read again."""
        async with self._owed("the learner had written no checkpoint"):
            checkpoint = self._rig.disks[LEARNER].folder / "checkpoint"
            for _ in range(2):  # The first may be of an empty learner.
                since = time.time()
                while not checkpoint.exists() or checkpoint.stat().st_mtime <= since:
                    await asyncio.sleep(0.1)
        self._rig.start(await self._stop("kill", [LEARNER]))

    async def _sharded_checks(self) -> tuple[tuple[str, ...], list[str]]:
        """Wait a while for one to be under way. Returns their ids, and the workers that hold a check."""
        deadline = time.monotonic() + AIM_SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(api.Unavailable, InputError):
                status = await asyncio.to_thread(self._rig.client.status)
                if names := tuple(one["id"] for one in status.sharded_checks if one.get("frontier")):
                    self._hit.update(name for name in names if name.startswith(ENGINEERS))
                    return names, [w.name.rpartition("-")[0] for w in status.workers if "check" in w.doing]
            await asyncio.sleep(0.1)
        return (), []

    async def _has_done_its_part(self, role: Sequence[str]) -> bool:
        """Workers are struck until a sharded check that met a fault has a verdict.

        Such checks get the peace to end: on few cores, each further fault sends them back to their start.
        If none does in time, the judge will say that the run did too little.
        """
        if role is not self._rig.workers:
            return True
        self._give_up_at = min(self._give_up_at, time.monotonic() + self._patience)
        while time.monotonic() < self._give_up_at:
            if not self._hit:
                return False
            for name in list(self._hit):
                with contextlib.suppress(api.Unavailable, InputError):
                    check = await asyncio.to_thread(self._rig.client.check, name)
                    if check.verdict:
                        return True
                    if check.state == "cancelled":
                        self._hit.remove(name)
            await asyncio.sleep(0.5)
        return True


LEDGER_FAULTS: dict[str, Callable[[Striker, list[str]], Awaitable[None]]] = {
    fault.__name__.replace("_", "-"): fault
    for fault in (
        Striker.kill,
        Striker.kill_three,
        Striker.pause,
        Striker.cut_leader,
        Striker.cut_minority,
        Striker.followers,
        Striker.empty_disks,
        Striker.corrupt_disks,
        Striker.rotten_source,
        Striker.rotten_manifest,
        Striker.failed_syncs,
        Striker.full_disks,
        Striker.slow_disks,
        Striker.clock_jumps,
        Striker.backup,
        Striker.full_backlog,
        Striker.old_disks,
        Striker.old_majority,
        Striker.forgetful_voter,
        Striker.restart_all,
        Striker.cold_start,
        Striker.power_loss,
        Striker.torn_writes,
        Striker.attest,
        Striker.storm,
    )
}
