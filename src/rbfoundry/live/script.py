"""What happens in a live run: seeded faults in four acts, or the steps of a counterexample."""

import asyncio
import random
import time
from collections import defaultdict
from collections.abc import Sequence

from rbfoundry.controller.config import Config, Limits
from rbfoundry.controller.wire import FIRST_LIFE, TAG_BYTES, StreamHead, encode
from rbfoundry.core.protocol import Protocol, mask
from rbfoundry.core.trace import Receive, Send, Trace
from rbfoundry.live import orders
from rbfoundry.live.audit import Finding, Record, audit
from rbfoundry.live.drills.placements import Placements, place
from rbfoundry.live.drills.player import PHASES
from rbfoundry.live.drills.wire import pack
from rbfoundry.live.orders import Disk, fingerprint, read_log
from rbfoundry.live.stage import NodeLost, Stage, name_of, together

_ALARMS = 4  # from each correct node under faults
_CRASHER_ALARMS = 12  # each loses different messages
_DISKS: tuple[Disk, ...] = ("current", "old", "empty")


class Script:
    """`findings` is filled by the first audit that finds anything, and the run stops there."""

    def __init__(self, stage: Stage, protocol: Protocol, seed: int, expected_messages: int) -> None:
        self.findings: list[Finding] = []
        self.timeline: list[tuple[float, str]] = []
        self.faults: set[str] = set()
        self.messages: int | None = None
        self.deliveries = self.drills = self.placements = self.placements_covered = 0
        self.broadcast: defaultdict[int, list[str]] = defaultdict(list)
        self._stage, self._protocol, self._expected = stage, protocol, expected_messages
        self._rng, self._began = random.Random(seed), time.monotonic()
        self._disks: dict[int, Disk] = {}

    def _note(self, text: str, *faults: str) -> None:
        self.timeline.append((round(time.monotonic() - self._began, 3), text))
        self.faults.update(faults)

    async def _broadcast(self, node: int, payloads: list[bytes]) -> orders.Status | None:
        self.broadcast[node] += map(fingerprint, payloads)
        return await self._stage.tell(node, orders.Broadcast(payloads))

    def _alarms(self, count: int) -> list[bytes]:
        return [self._rng.randbytes(self._rng.randint(100, 300)) for _ in range(count)]

    async def _tell_all(self, order: orders.Order) -> None:
        await together(self._stage.tell(node, order) for node in self._stage.nodes)

    async def _unpark(self) -> None:
        await self._stage.settle()
        await self._tell_all(orders.Park("none"))

    async def _audit(self, *, calm: bool = False, drills: Placements | None = None) -> bool:
        """In the `calm`, the nodes that will be faulty are still held to everything, unless they are gone."""
        stage = self._stage
        await stage.settle()
        logs = [read_log(data) for data in await stage.logs()]
        behaving = stage.alive if calm else set()
        record = Record(
            [name_of(node) for node in stage.nodes],
            logs,
            self.broadcast,
            frozenset(stage.liars) - behaving,
            frozenset(stage.crashers) - behaving,
            stage.model.uniform,
            restarted=frozenset(self._disks.keys() & stage.alive),
            lost_disk=frozenset(node for node, disk in self._disks.items() if disk != "current"),
            drills=drills,
        )
        self.findings = audit(record)
        self.deliveries = sum(
            isinstance(line, orders.Delivered) for node in record.correct for line in logs[node]
        )
        self._note(f"quiet; the audit of {self.deliveries} deliveries has {len(self.findings)} findings")
        return not self.findings

    async def under_faults(self, faulty: Sequence[int] | None) -> None:
        stage, rng, model = self._stage, self._rng, self._stage.model
        if faulty is None:
            count = min(model.f, model.n - 1)  # with no correct node there is nothing to audit
            first = rng.randrange(model.n)  # neighbours are the worst case for rings and committees
            neighbours = [(first + offset) % model.n for offset in range(count)]
            faulty = rng.sample(neighbours if rng.random() < 0.7 else stage.nodes, count)
        await stage.open(sorted(faulty[: model.liars]), sorted(faulty[model.liars :]))
        self._note(f"started {model.n} nodes; liars {stage.liars}, crashers {stage.crashers}")
        await stage.settle()
        await together(stage.copy_disk(node) for node in stage.crashers)
        can_catch_up = model.n - len(faulty) > model.liars
        if await self._calm() and await self._drill() and await self._storm() and faulty and can_catch_up:
            await self._repair()

    async def _calm(self) -> bool:
        """One broadcast from each node with no fault but delay, to count the messages."""
        stage = self._stage
        await self._tell_all(orders.Park("origin"))
        await together(self._broadcast(node, self._alarms(1)) for node in stage.nodes)
        await self._unpark()
        if not await self._audit(calm=True):
            return False
        if len(stage.alive) == len(stage.nodes):
            total = sum(status.health.messages_received for status in stage.statuses.values())
            self.messages = round(total / len(stage.nodes))
            if total != self._expected * len(stage.nodes):
                detail = f"{len(stage.nodes)} broadcasts took {total} messages, not {self._expected} each"
                self.findings = [Finding("cost", detail)]
        return not self.findings

    async def _drill(self) -> bool:
        """Single broadcasts, each with its own faulty nodes. Every node must live to play its parts."""
        stage = self._stage
        placed = place(self._protocol, stage.model, self._rng)
        self.placements = placed.possible
        await self._tell_all(
            orders.Drills(placed.drills, [*map(pack, placed.lying)], [*map(pack, placed.crashing)])
        )
        for number, value in enumerate(PHASES):
            if value == 0 or stage.model.liars:  # only a liar brings in another value
                await self._tell_all(orders.Phase(number))
                await stage.settle()
        await self._tell_all(orders.EndDrills())
        await stage.settle()
        if len(stage.alive) == len(stage.nodes):
            self.drills, self.placements_covered = placed.drills, placed.covered
        self._note(f"ran {self.drills} drills" if self.drills else "no drill was run to its end")
        return await self._audit(calm=True, drills=placed)

    def _stream_of_node_0(self, nonce: bytes) -> bytes:
        stage = self._stage
        digest = Config(self._protocol, stage.group, stage.keys[0], Limits()).digest
        return encode(StreamHead(digest, name_of(0), nonce, (FIRST_LIFE,) * len(stage.nodes), (), 0))

    async def _storm(self) -> bool:
        stage, rng = self._stage, self._rng
        honest = [node for node in stage.nodes if node not in stage.liars]
        lifetimes = {
            node: rng.choice((None, None, None, rng.randrange(8 * len(stage.nodes))))
            for node in stage.crashers
        }
        await together(
            stage.tell(node, orders.Disturb(mask(stage.crashers), lifetimes.get(node))) for node in honest
        )
        await together(stage.tell(node, orders.Park("random")) for node in honest)
        self._note("messages are delayed and reordered from here on", "delay", "reordering")
        if stage.liars:
            await together(stage.tell(node, orders.Attack(stage.liars)) for node in stage.liars)
            lies = "conflicting values", "forgery", "replay", "posing", "partial help", "flood", "silence"
            self._note("the liars attack", *lies)
        loads = {node: self._alarms(_CRASHER_ALARMS if node in lifetimes else _ALARMS) for node in honest}
        for node, extra in zip(honest, ([b"twice", b"twice"], [b""], [rng.randbytes(20_000)]), strict=False):
            loads[node] += extra
        await together([*(self._broadcast(node, loads[node]) for node in honest), self._interrupt(honest)])
        await self._unpark()
        for node in stage.crashers:
            await stage.tell(node, orders.Disturb(mask(stage.crashers), die_after=rng.randrange(2)))
            await self._broadcast(node, self._alarms(1))
            self._note(f"node {node} is killed in the middle of a send", "kill in mid-send", "lost messages")
        if stage.crashers:
            await stage.settle()
            await together(stage.signal(node, "kill") for node in stage.crashers)
        return await self._audit()

    async def _interrupt(self, honest: list[int]) -> None:
        stage, rng = self._stage, self._rng
        if not honest:
            return
        paused, cut = rng.choice(honest), rng.choice(honest)
        peers = [node for node in stage.nodes if node != cut and rng.random() < 0.6]
        await asyncio.sleep(rng.uniform(0, 0.01))
        await stage.tell(cut, orders.Cut(peers, rng.uniform(0, 0.04)))
        self._note(f"node {cut} is cut off from {peers} for a moment", "reset", "partition")
        await stage.signal(paused, "pause")
        self._note(f"node {paused} is paused", "pause")
        await asyncio.sleep(rng.uniform(0.01, 0.06))
        await stage.signal(paused, "resume")

    async def _repair(self) -> bool:
        """Under traffic, the crashers start again and one liar is replaced by an honest node."""
        stage, rng = self._stage, self._rng
        self._disks = {node: rng.choice(_DISKS) for node in stage.crashers}
        if stage.liars and not stage.crashers:
            self._disks[rng.choice(stage.liars)] = "empty"
        correct = [node for node in stage.nodes if node not in stage.liars + stage.crashers]
        for node, disk in self._disks.items():
            self._note(f"node {node} starts again; its disk is {disk}", f"restart ({disk} disk)")

        async def restart(node: int) -> None:
            await stage.start(node, self._disks[node])
            await self._broadcast(node, self._alarms(1))

        talkers = rng.sample(correct, min(len(correct), 4))
        await together(
            [*map(restart, self._disks), *(self._broadcast(node, self._alarms(2)) for node in talkers)]
        )
        await together(self._broadcast(node, self._alarms(1)) for node in talkers)
        return await self._audit()

    async def along(self, trace: Trace) -> None:
        stage = self._stage
        await stage.open(trace.liars, trace.crashers, steered=True)
        self._note(
            f"started {len(stage.nodes)} nodes; liars {stage.liars}, crashers {stage.crashers}", "steering"
        )
        await stage.settle()
        values = [bytes(TAG_BYTES) + b"value 0", bytes(TAG_BYTES) + b"value 1"]
        if 0 in trace.liars:
            stream = self._stream_of_node_0(b"")
        else:
            status = await self._broadcast(0, [b"value 0"])
            if status is None or not status.stream:
                raise NodeLost("the origin did not begin its broadcast")
            stream, values[0] = status.stream, status.value
        for number, step in enumerate(trace.steps, 1):
            value = values[step.value]
            if isinstance(step, Receive):
                kind = self._protocol.types.index(step.type)
                if step.sender in trace.liars:
                    await self._step(step.sender, orders.Step("send", stream, value, kind, 1 << step.node))
                await self._step(step.node, orders.Step("receive", stream, value, kind, 1 << step.sender))
                text = f"receives {step.type}({step.value}) from {step.sender}"
            elif isinstance(step, Send):
                kind = self._protocol.types.index(step.type)
                await self._step(step.node, orders.Step("send", stream, value, kind, mask(step.to)))
                text = f"sends {step.type}({step.value}) to {list(step.to)}"
            else:
                await self._step(step.node, orders.Step("deliver", stream, value))
                text = f"delivers {step.value}"
            self._note(f"step {number}: node {step.node} {text}")
        await stage.settle()
        await together(stage.signal(node, "kill") for node in trace.crashers)
        await stage.settle()
        self._note("the crashers are killed, and the correct nodes run on by themselves")
        release = orders.Step("release", stream, nodes=mask(trace.crashers))
        await together(self._step(node, release) for node in stage.alive - set(trace.liars))
        await self._audit()

    async def _step(self, node: int, step: orders.Step) -> None:
        if await self._stage.tell(node, step) is None:
            raise NodeLost(f"node {node} ended before its steps were taken")
