"""The faults, and the order in which a seed strikes them.

Faults of the ledger come one at a time, and all five replicas must catch up in between, so bad disks never
number more than the two that are promised. Faults of the other roles run beside them.
"""

import asyncio
import contextlib
import itertools
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from random import Random
from typing import cast

from rbfoundry import api
from rbfoundry.catalog.commands import Receipt
from rbfoundry.chaos.history import BackedUp, Recorder, Struck, Tail, Target
from rbfoundry.chaos.rig import COORDINATORS, LEARNER, REPLICAS, Rig
from rbfoundry.chaos.writers import BUILD
from rbfoundry.core.errors import InputError
from rbfoundry.net.ledger_client import LedgerUnavailable
from rbfoundry.replica import admin as ledger_admin

OUTAGE_SECONDS = (2.0, 4.0)
"""Longer than an election or a coordinator's takeover."""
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
CLOCK_JUMPS = (-86_400, -30, 30, 86_400)
STORM_FAULTS = 8
POWER_LOSSES = 3
TORN_BYTES = 600
ENTRIES = 40
"""How far the log must grow before a fault goes on, so that there is always something new to lose."""


class NotRecovering(Exception):
    """The cluster stays down though it is owed a recovery."""


class Striker:
    def __init__(self, rig: Rig, calls: Path, log: Recorder, seed: int, patience: float) -> None:
        """`calls` is the history that the clients are writing."""
        self._rig, self._calls, self._log, self._patience = rig, calls, log, patience
        self._random, self._other_random = Random(f"{seed}/ledger"), Random(f"{seed}/others")
        self._hit: set[str] = set()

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
            await self._one_hit_check_has_ended()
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
        """The leader keeps one follower, and its clients."""
        async with self._rig.network.cut(self._struck("cut off", order[:2]), order[2:]):
            await self._outage()
            await self._written(order[2:])

    async def followers(self, order: list[str]) -> None:
        """Two at a time fail while they pass batches on to the leader, and its answers back."""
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
        self._rig.disks[self._struck("corrupt disk", order[:1])[0]].rot(self._random)
        self._rig.start(REPLICAS)
        await self._outage()
        await self._stop("kill", order[:1])  # It checks its files at a start, so no damage is left unseen.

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
        """It is asked for just as the leader dies, and restored when the run is over."""
        await self._stop("kill", order[:1])
        since, backup = time.monotonic(), self._rig.folder / f"backup-{len(self._rig.backups) + 1}"
        async with self._owed("no backup had been made"):
            while not backup.exists():
                with contextlib.suppress(LedgerUnavailable):
                    await ledger_admin.back_up(self._rig.ledger, backup)
        self._rig.backups.append(backup)
        self._log.add(BackedUp(since, time.monotonic()))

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
        for _ in range(POWER_LOSSES):
            self._rig.start(REPLICAS)
            await self._recovered()
            await self._acknowledged()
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
            if turn >= len(kinds) and enough.is_set():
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
                    self._hit.update(names)
                    return names, [w.name.rpartition("-")[0] for w in status.workers if "check" in w.doing]
            await asyncio.sleep(0.1)
        return (), []

    async def _one_hit_check_has_ended(self) -> None:
        """If none does in time, the judge will say that the run did too little."""
        deadline = time.monotonic() + self._patience
        while time.monotonic() < deadline:
            for name in list(self._hit):
                with contextlib.suppress(api.Unavailable, InputError):
                    if (await asyncio.to_thread(self._rig.client.check, name)).verdict:
                        return
            await asyncio.sleep(0.5)

    # Steps

    def _struck(self, fault: str, victims: list[str], during: tuple[str, ...] = ()) -> list[str]:
        if crashed := self._rig.crashed(self._rig.everyone):
            raise NotRecovering(f"{', '.join(crashed)} ended without being killed: see its log")
        roles = cast(tuple[Target, ...], tuple({name.partition("-")[0] for name in victims}))
        self._log.add(Struck(time.monotonic(), fault, roles, tuple(victims), during))
        return victims

    async def _inflict(self, kind: str, victims: list[str], seconds: float, random: Random) -> None:
        """Strike a fault that any role can have, and heal it after `seconds`."""
        rig = self._rig
        async with contextlib.AsyncExitStack() as undo:
            if kind == "pause":
                undo.enter_context(rig.paused(victims))
            elif kind.startswith("cut off"):
                role = victims[0].partition("-")[0] if kind.endswith("its kind") else ""
                others = [name for name in rig.everyone if name not in victims and name.startswith(role)]
                sides = random.sample([victims, others], 2)
                await undo.enter_async_context(rig.network.cut(*sides, one_way=kind.endswith("one way")))
            elif kind == "full disk":
                undo.enter_context(rig.without_room(victims, random))
            elif kind == "clock jump":
                undo.enter_context(rig.under(victims, clock_ahead=random.choice(CLOCK_JUMPS)))
            else:
                await rig.kill(victims)
                undo.callback(rig.start, victims)
                for name in victims if kind == "power loss" else ():
                    rig.disks[name].lose_unsynced(random.randrange(TORN_BYTES))
            await asyncio.sleep(seconds)

    async def _stop(self, fault: str, victims: list[str], how: signal.Signals = signal.SIGKILL) -> list[str]:
        await self._rig.kill(self._struck(fault, victims), how)
        return victims

    async def _lose_power(self, victims: list[str]) -> None:
        for name in await self._stop("power loss", victims):
            self._rig.disks[name].lose_unsynced()

    async def _acknowledged(self) -> None:
        """Return the moment that a writer hears of new verdicts saved. The log also grows without any."""
        tail = Tail(self._calls)
        async with self._owed("no new verdict was acknowledged"):
            while not any(
                write.got == Receipt() and write.verdicts[0].build == BUILD for write in tail.writes()
            ):
                await asyncio.sleep(0.002)

    async def _outage(self) -> None:
        await asyncio.sleep(self._random.uniform(*OUTAGE_SECONDS))

    async def _leader_first(self) -> list[str]:
        order = self._random.sample(REPLICAS, len(REPLICAS))
        leader = await self._written()
        return sorted(order, key=lambda name: name != leader)

    async def _written(self, among: Sequence[str] = REPLICAS) -> str:
        """Wait until a leader among these has saved more entries, and return its name."""
        first: dict[int, int] = {}
        async with self._owed("no writes were saved"):
            while True:
                health = await self._rig.ledger.health()
                for name, replica in zip(REPLICAS, health.replicas, strict=True):
                    leads = name in among and replica.state == "leader"
                    if leads and replica.commit >= first.setdefault(replica.view, replica.head) + ENTRIES:
                        return name
                await asyncio.sleep(0.05)

    async def _running(self, names: Sequence[str]) -> None:
        async with self._owed(f"{', '.join(names)} did not start"):
            while True:
                health = await self._rig.ledger.health()
                if all(health.replicas[REPLICAS.index(name)].running for name in names):
                    return
                await asyncio.sleep(0.05)

    async def _recovered(self) -> None:
        async with self._owed("the five replicas had not all caught up"):
            while not await self._rig.ledger.settle(1.0):
                await asyncio.sleep(0.05)

    @contextlib.asynccontextmanager
    async def _owed(self, otherwise: str) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(self._patience):
                yield
        except TimeoutError:
            health = await self._rig.ledger.health()
            raise NotRecovering(f"after {self._patience:g} s {otherwise} ({health.summary})") from None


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
        Striker.full_disks,
        Striker.slow_disks,
        Striker.clock_jumps,
        Striker.backup,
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
