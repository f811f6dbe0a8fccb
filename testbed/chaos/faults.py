"""The faults of the ledger.

They come one at a time, and all five replicas must catch up in between, so bad disks never number more than
the two that are promised.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from random import Random

from rbfoundry.core.errors import InputError
from rbfoundry.net.ledger_client import LedgerUnavailable
from rbfoundry.replica import admin as ledger_admin
from testbed.chaos import samples
from testbed.chaos.history import HealthCall, Recorder, follow
from testbed.chaos.processes import NotRecovering
from testbed.chaos.rig import COORDINATORS, REPLICAS, Rig
from testbed.chaos.steps import Steps, named_faults
from testbed.chaos.writers import AtTheLeader, Writer

FOLLOWER_FAULTS = ("kill", "pause", "cut off", "cut off one way")
STORM_FAULTS, STORM_LENGTH = ("kill", "pause", "cut off", "power loss, torn writes"), 8
SLOW_SYNC_SECONDS = (0.2, 2.0)
SLOW_VOTE_SECONDS = (1.3, 2.0)
REPEATS, MOST_REPEATS = 3, 12
"""Of a fault that has only a moment in which to meet a write. It gets more while it is seen to miss."""
BACKLOG_CHECKS, BACKLOG_CHECK_BYTES = 170, 250_000
"""Together they are more than one frame can carry, even compressed."""


class _Faults(Steps):
    """Each public method is a fault. It gets the replicas in a seeded order, the leader first."""

    def __init__(self, rig: Rig, calls: Path, log: Recorder, seed: str, patience: float) -> None:
        """It has a writer of its own, whose verdicts come at the worst moment and are never sent again."""
        super().__init__(rig, calls, log, seed, patience)
        verdicts = samples.Verdicts(Random(f"{seed}/verdicts"), samples.STRIKERS_SIZES)
        self._writer = Writer("striker", rig.catalog, rig.catalog, log, verdicts, 0)
        direct = AtTheLeader(rig.catalog)
        self._leaders_writer = Writer("leaders-striker", direct, direct, log, verdicts, 0)

    async def kill(self, order: list[str]) -> None:
        await self._stop("kill", order[: self._random.randint(1, 2)])
        await self._written()

    async def kill_three(self, order: list[str]) -> None:
        await self._inflict("kill", self._random.sample(order, 3))

    async def pause(self, order: list[str]) -> None:
        await self._inflict("pause", order[: self._random.randint(1, 3)])

    async def cut_leader(self, order: list[str]) -> None:
        one_way = self._random.random() < 0.5
        self._struck("cut off one way" if one_way else "cut off", order[:1])
        async with self._rig.network.cut(order[:1], order[1:], one_way=one_way):
            await self._outage()

    async def cut_minority(self, order: list[str]) -> None:
        """The leader keeps one follower, and its clients. It soon turns them away, so this is repeated.

        The write goes straight to the leader, since three of the four followers could not pass it on.
        """
        for _ in range(REPEATS):
            await self.recovered()
            order = await self._leader_first()
            write = await self._aimed_write(self._leaders_writer)
            async with self._rig.network.cut(self._struck("cut off", order[:2]), order[2:]):
                async with self._owed("three connected replicas had not taken a write"):
                    await asyncio.gather(write(), self._outage())
                await self._written(order[2:])

    async def followers(self, order: list[str]) -> None:
        """Two at a time fail in each way, so the leader needs both of the others."""
        for kind in self._random.sample(FOLLOWER_FAULTS, len(FOLLOWER_FAULTS)):
            await self._inflict(kind, self._random.sample(order[1:], 2), (0.3, 1.5))
            await self.recovered()

    async def empty_disks(self, order: list[str]) -> None:
        await self._stop("empty disk", order[:2])

    async def corrupt_disks(self, order: list[str]) -> None:
        await self._stop("corrupt disk", order[:2])

    async def rotten_source(self, order: list[str]) -> None:
        """The leader's disk goes bad under it, just as an empty replica needs a copy."""
        await self._rot(order, "log-*", "state-*/*.sst")
        await self._outage()
        await self._stop("kill", order[:1])  # It checks its files at a start, so no damage is left unseen.

    async def rotten_manifest(self, order: list[str]) -> None:
        """The leader never reads that file again, so only a copy shows it. Nobody restarts the leader."""
        await self._rot(order, "state-*/MANIFEST-*")
        await self._back_up()
        await self.recovered()
        await self._stop("kill", order[:1])  # In case another had taken the lead, and made the copies.

    async def _rot(self, order: list[str], *files: str) -> None:
        await self._stop("empty disk", order[1:2])
        self._struck("rot", order[:1])
        self._rig.disks[order[0]].rot(self._random, *files)
        self._rig.start(REPLICAS)

    async def failed_syncs(self, order: list[str]) -> None:
        """Syncs fail at some, then at all, and some of those are killed. Later writes meet a power loss."""
        await self._fail_syncs(order, self._random.randint(2, 4))
        await self._lose_power(order, after_failed_syncs=True)

    async def _fail_syncs(self, order: list[str], count: int) -> None:
        failing = self._struck("failed syncs", self._random.sample(order, count))
        with self._rig.under(failing, failing_syncs=True):
            await self._outage()
            await self._stop("kill", self._random.sample(failing, self._random.randint(1, count - 1)))
        await self.recovered()

    async def full_disks(self, order: list[str]) -> None:
        await self._inflict("full disk", order[: self._random.randint(1, 5)])

    async def slow_disks(self, order: list[str]) -> None:
        """All five then lose power, with syncs under way."""
        slow = self._struck("slow disk", order[: self._random.randint(1, 5)])
        with self._rig.under(slow, sync_seconds=self._random.uniform(*SLOW_SYNC_SECONDS)):
            await self._outage()
            await self._stop("power loss", order)

    async def slow_voters(self, order: list[str]) -> None:
        """The next leader needs a vote that takes longer than an election, until it serves."""
        slow = self._struck("slow disk", order[-self._random.randint(1, 2) :])
        with self._rig.under(slow, sync_seconds=self._random.uniform(*SLOW_VOTE_SECONDS)):
            await self._stop("kill", order[: 3 - len(slow)])
            async with self._owed("no leader was elected while a voter's disk was slow"):
                while not (await self._rig.ledger.health()).available:
                    await asyncio.sleep(0.05)
            await self._aimed_write()  # Its lease is a write, which needs the slow disks too.

    async def cut_clients(self, order: list[str]) -> None:
        """The leader keeps its followers alone. The cut holds until a coordinator has saved something."""
        clients = [name for name in self._rig.everyone if name not in REPLICAS]
        async with (
            self._rig.network.cut(self._struck("cut off from its clients", order[:1]), clients),
            self._owed("no coordinator had saved a check while the leader was cut off from them"),
        ):
            name, question = f"cut-{self._random.getrandbits(48):x}", samples.padded_check(self._random, 1000)
            await self._answered(self._rig.client.submit_check, question, name)
            await self._answered(self._rig.client.cancel_check, name)

    async def clock_jumps(self, order: list[str]) -> None:
        async with self._rig.suffering("clock jump", self._struck("clock jump", order[:3]), self._random):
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
        await self._stop("old disk", order[:2])

    async def old_majority(self, order: list[str]) -> None:
        """Three replicas that all lack saved writes start alone: two that were down, and an old disk."""
        writing, absent, old = order[:3], order[3:], order[2]
        await self._stop("kill", absent)
        await self._rig.copy_disks([old])
        await self._written()
        await self._stop("kill", writing)
        await self._stop("old disk", [old])
        await self._start([old, *absent])
        await self._outage()

    async def forgetful_voter(self, order: list[str]) -> None:
        """A replica helps to save writes, loses them, and then meets only the two that never had them."""
        keepers, old, absent = order[:2], order[2], order[3:]
        await self._rig.copy_disks([old])
        async with self._rig.network.cut(self._struck("cut off", absent), keepers):
            await self._written(order[:3])
            await self._stop("old disk", [old])
            async with self._rig.network.cut([old], keepers):
                await self._start([old])
                await self._outage()

    async def restart_all(self, order: list[str]) -> None:
        await self._stop("stop", order)

    async def cold_start(self, order: list[str]) -> None:
        """All five are killed, and come back with one empty disk and one old one."""
        await self._rig.copy_disks(order[1:2])
        await self._written()
        await self._stop("kill", order)
        await self._stop("empty disk", order[:1])
        await self._stop("old disk", order[1:2])

    async def power_loss(self, order: list[str]) -> None:
        await self._lose_power(order, after_failed_syncs=False)

    async def _lose_power(self, order: list[str], *, after_failed_syncs: bool) -> None:
        """Each loss comes as a verdict is acknowledged. It has missed if a checkpoint may have saved that."""
        hit = False
        for turn in range(1, MOST_REPEATS + 1):
            await self.recovered()
            if after_failed_syncs:
                await self._fail_syncs(order, len(order))
            await self._written()
            write = await self._aimed_write()
            tables = self._tables()
            async with self._owed("a write had not been taken"):
                saved = await write()
            await self._stop("power loss", order)
            hit |= saved and self._tables() <= tables
            if hit and turn >= REPEATS:
                return

    def _tables(self) -> set[Path]:
        """A checkpoint begins a new one."""
        return {path for name in REPLICAS for path in self._rig.disks[name].folder.glob("state-*/*.sst")}

    async def _aimed_write(self, writer: Writer | None = None) -> Callable[[], Awaitable[bool]]:
        async with self._owed("no lease had been given"):
            return await (writer or self._writer).aim()

    async def torn_writes(self, order: list[str]) -> None:
        await self._stop("power loss, torn writes", order)

    async def attest(self, order: list[str]) -> None:
        """Two are gone and a third restarts, so an operator must attest. Then the fenced disks return."""
        left = order[2:]
        await self._stop("kill", order[:2])
        await self._written()
        await self._stop("kill", left[:1])
        await self._start(left)
        self._struck("attest", left)
        try:
            await ledger_admin.attest(self._rig.ledger, [REPLICAS.index(name) + 1 for name in left])
        except (InputError, LedgerUnavailable) as error:
            raise NotRecovering(f"attesting {', '.join(left)} failed: {error}") from error
        await self._written()

    async def storm(self, order: list[str]) -> None:
        """Two disks are emptied, and more faults follow before anything has recovered."""
        await self.empty_disks(order)
        for _ in range(STORM_LENGTH):
            self._rig.start(REPLICAS)
            await asyncio.sleep(self._random.uniform(0.0, 1.5))
            victims = self._random.sample(order, self._random.randint(1, 3))
            await self._inflict(self._random.choice(STORM_FAULTS), victims, (0.0, 1.5))


LEDGER_FAULTS: dict[str, Callable[[_Faults, list[str]], Awaitable[None]]] = named_faults(_Faults)


class LedgerStriker(_Faults):
    async def strike(self, names: Sequence[str]) -> None:
        """Strike each named fault once, in a seeded order."""
        await self._watched()
        for name in self._random.sample(names, len(names)):
            await LEDGER_FAULTS[name](self, await self._leader_first())
            await self.recovered()

    async def destroy_two(self) -> None:
        await self._stop("destroyed: empty disk", (await self._leader_first())[:2])
        await self._written()

    async def _watched(self) -> None:
        """Wait until the clients have seen the leader and each incarnation: the judge counts changes."""
        seen: set[int] = set()
        led = False
        async with self._owed("the clients had not heard from every replica"):
            async for call in follow(self._calls, HealthCall):
                if health := call.got:
                    seen |= {replica.number for replica in health.replicas if replica.running}
                    led |= health.leader is not None
                if led and len(seen) == len(REPLICAS):
                    return
