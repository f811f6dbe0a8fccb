"""What happens in a live run: seeded faults in three acts, or the steps of a counterexample."""

import random
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence

from rbfoundry.controller.machine.wire import ORDINARY, TAG, StreamName, Value, encode
from rbfoundry.core.protocol import Protocol, mask
from rbfoundry.core.trace import Receive, Send, Trace
from rbfoundry.live import orders
from rbfoundry.live.audit import Finding, Record, audit
from rbfoundry.live.drills.placements import Placements, place
from rbfoundry.live.drills.player import PHASES
from rbfoundry.live.drills.wire import pack
from rbfoundry.live.orders import WINDOW, Disk, fingerprint, read_log
from rbfoundry.live.stage import NodeLost, Stage, name_of, together

_TALKERS = 3  # origins, where an act does not need them all
_CRASHER_ALARMS = 2  # each loses different messages
_DISKS: tuple[Disk, ...] = ("current", "old", "empty")
_LACKS = "validity", "totality", "catch-up"
_LIES = "conflicting values", "forgery", "replay", "posing", "partial help", "silence", "fork", "flood"

_Orders = dict[int, list[orders.Order]]


class DrillsSpoiled(NodeLost):
    """A faulty node failed too early. The drills need every node, so the run must begin again."""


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

    def _order_to_broadcast(self, node: int, alarms: int, *others: bytes) -> orders.Broadcast:
        payloads = [*(self._rng.randbytes(self._rng.randint(100, 300)) for _ in range(alarms)), *others]
        self.broadcast[node] += map(fingerprint, payloads)
        return orders.Broadcast(payloads)

    def _some(self, nodes: Iterable[int], count: int) -> list[int]:
        nodes = list(nodes)
        return self._rng.sample(nodes, min(count, len(nodes)))

    async def _tell(self, given: _Orders) -> None:
        await together(self._stage.tell(node, *own) for node, own in given.items())

    async def _audit(self, *, caught_up: bool, drills: Placements | None = None) -> bool:
        """Until the `drills` are over, the nodes that will be faulty are held to everything, if they live."""
        stage = self._stage
        logs = [read_log(data) for data in await stage.logs()]
        behaving = stage.alive if drills else set()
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
            caught_up=caught_up,
        )
        self.findings = audit(record)
        if drills and record.drill_results:
            self.drills, self.placements_covered = drills.drills, drills.covered
            self._note(f"judged {self.drills} drills")
        self.deliveries = sum(
            isinstance(line, orders.Delivered) for node in record.correct for line in logs[node]
        )
        self._note(f"quiet; the audit of {self.deliveries} deliveries has {len(self.findings)} findings")
        return not self.findings

    async def _audit_at_rest(self) -> bool:
        """What is lacking counts only once every timeout has passed. Most runs lack nothing before that."""
        restless = await self._stage.run_timers(to_the_end=False)
        if not await self._audit(caught_up=True):
            # If the run is cut short now, only what no timeout could have mended stands.
            self.findings = [finding for finding in self.findings if finding.violation not in _LACKS]
            restless = await self._stage.run_timers(to_the_end=True)
            await self._audit(caught_up=True)
        if restless and not self.findings:
            raise NodeLost(f"nodes {restless} still had work to do after all their timeouts had passed")
        return not self.findings

    async def under_faults(self, faulty: Sequence[int] | None) -> None:
        stage, rng, model = self._stage, self._rng, self._stage.model
        if faulty is None:
            count = min(model.f, model.n - 1)  # with no correct node there is nothing to audit
            first = rng.randrange(model.n)  # neighbours are the worst case for rings and committees
            neighbours = [(first + offset) % model.n for offset in range(count)]
            faulty = rng.sample(neighbours if rng.random() < 0.7 else stage.nodes, count)
        liars, crashers = sorted(faulty[: model.liars]), sorted(faulty[model.liars :])
        disks = self._pick_disks(liars, crashers) if model.n - len(faulty) > model.liars else {}
        await stage.open(liars, crashers, [node for node, disk in disks.items() if disk != "empty"])
        self._note(f"started {model.n} nodes; liars {liars}, crashers {crashers}")
        old = [node for node, disk in disks.items() if disk == "old"]
        if await self._calm() and await self._storm(old) and disks:
            await self._repair(disks)

    def _pick_disks(self, liars: list[int], crashers: list[int]) -> dict[int, Disk]:
        """For the nodes that will start again: the crashers, or else an honest node in place of one liar."""
        if not crashers:
            return dict.fromkeys(self._some(liars, 1), "empty")
        disks = {node: self._rng.choice(_DISKS) for node in crashers}
        return disks | {self._rng.choice(crashers): self._rng.choice(_DISKS[1:])}

    async def _calm(self) -> bool:
        """The drills, and beside them a few broadcasts with no fault but delay, to count the messages.

        The clocks stand still, so nothing catches up: only the protocol can deliver.
        """
        stage = self._stage
        placed = place(self._protocol, stage.model, self._rng)
        self.placements = placed.possible
        drills = orders.Drills(placed.drills, [*map(pack, placed.lying)], [*map(pack, placed.crashing)])
        given: _Orders = {node: [drills, orders.Park("origin")] for node in stage.nodes}
        for node in stage.liars:
            given[node].append(orders.Listen(stage.liars_keys))
        await self._tell(given)
        await stage.settle()
        self._note("all are connected")
        reconnections, talkers = stage.reconnections, self._some(stage.nodes, _TALKERS)
        for number in range(len(PHASES)):
            given = {node: [orders.Phase(number)] for node in stage.nodes}
            for node in talkers if number == 0 else ():
                given[node].append(self._order_to_broadcast(node, 1))
            for node in stage.nodes if number == 1 else ():
                given[node].append(orders.Park("none"))
            if number < 2 or stage.model.liars:  # only a liar brings in another value
                await self._tell(given)
                await stage.settle()
        await self._tell({node: [orders.Do("EndDrills")] for node in stage.nodes})
        await stage.settle()
        self._need_everyone()
        if reconnections != stage.reconnections:
            raise NodeLost("a connection was reset during the drills, which may have lost their messages")
        if await self._audit(caught_up=False, drills=placed):
            self._need_everyone()  # its log may have gone with it
            total = sum(status.votes for status in stage.statuses.values())
            self.messages = round(total / len(talkers))
            if total != self._expected * len(talkers):
                detail = f"{len(talkers)} broadcasts took {total} messages, not {self._expected} each"
                self.findings = [Finding("cost", detail)]
        return not self.findings

    def _need_everyone(self) -> None:
        if lost := sorted(set(self._stage.nodes) - self._stage.alive):
            raise DrillsSpoiled(f"nodes {lost} were lost before the drills were judged")

    async def _storm(self, old: list[int]) -> bool:
        stage, rng = self._stage, self._rng
        honest = [node for node in stage.nodes if node not in stage.liars]
        correct = [node for node in honest if node not in stage.crashers]
        given: _Orders = {node: [orders.Disturb(stage.crashers), orders.Park("random")] for node in honest}
        for node in old:
            given[node].append(orders.Do("CopyDisk"))
        self._note("votes are delayed and reordered from here on", "delay", "reordering")
        for node in stage.liars:
            given[node] = [orders.Do("Attack")]
            self._note(f"node {node} lies", *_LIES)
        if stage.liars and len(correct) > 1:
            given[stage.liars[0]].append(orders.Pose(*rng.sample(correct, 2)))
        for node in stage.crashers:
            given[node].append(self._order_to_broadcast(node, _CRASHER_ALARMS))
            self._note(f"node {node} loses some of its votes", "lost messages")
        flooder, other = rng.choice(correct), rng.choice(correct)
        given[flooder].append(self._order_to_broadcast(flooder, WINDOW - 2, b"twice", b"twice", b""))
        given[other].append(self._order_to_broadcast(other, 0, rng.randbytes(2000)))
        self._note(f"node {flooder} broadcasts more than its window holds", "flood")
        await self._tell(given)
        await stage.settle()
        await self._change_epoch(honest, correct)
        self._note("quiet; the votes that were held back arrive, and the clocks run")
        await self._tell(
            {
                node: [orders.Do("Straddle") if node in stage.liars else orders.Park("none")]
                for node in stage.nodes
            }
        )
        return await self._audit_at_rest()

    async def _change_epoch(self, honest: list[int], correct: list[int]) -> None:
        """Under traffic, while the crashers die, and with one node cut off and one that moves last."""
        stage, rng = self._stage, self._rng
        stage.change_epoch()
        cut, paused = rng.choice(honest), rng.choice(correct)
        given: _Orders = {node: [] for node in rng.sample(stage.nodes, len(stage.nodes))}
        given[cut].append(orders.Cut(peers := self._some(set(stage.nodes) - {cut}, 3)))
        for node in (*stage.crashers, *self._some(correct, 2)):
            given[node].append(self._order_to_broadcast(node, 1))
        for node, own in given.items():
            own.append(
                orders.Do("Die")
                if node in stage.crashers
                else orders.Reconfigure(stage.group, stage.keys[node])
            )
        self._note(f"node {cut} is cut off from {peers}, and {paused} paused", "reset", "partition", "pause")
        self._note("the last nodes move to the new epoch", "change of epoch")
        if stage.crashers:
            self._note(f"nodes {stage.crashers} are killed in the middle of a frame", "kill in mid-send")
        await stage.signal(paused, "pause")
        last = given.pop(paused)
        await self._tell(given)
        await stage.signal(paused, "resume")
        await stage.tell(paused, *last)
        await stage.tell(cut, orders.Cut([]))
        await together(stage.signal(node, "kill") for node in stage.crashers)
        await stage.settle()

    async def _repair(self, disks: dict[int, Disk]) -> bool:
        """Under traffic, nodes start again. One at least has lost its disk, and so forks its own order."""
        stage, self._disks = self._stage, disks
        for node, disk in self._disks.items():
            self._note(f"node {node} starts again; its disk is {disk}", f"restart ({disk} disk)", "fork")

        async def restart(node: int, order: orders.Broadcast) -> None:
            await stage.start(node, self._disks[node])
            await stage.tell(node, order)

        correct = [node for node in stage.nodes if node not in stage.liars + stage.crashers]
        await together(
            (restart if node in disks else stage.tell)(node, self._order_to_broadcast(node, 1))
            for node in (*disks, *self._some(correct, 1))
        )
        return await self._audit_at_rest()

    async def along(self, trace: Trace) -> None:
        stage = self._stage
        await stage.open(trace.liars, trace.crashers, (), steered=True)
        self._note(
            f"started {len(stage.nodes)} nodes; liars {stage.liars}, crashers {stage.crashers}", "steering"
        )
        await stage.settle()
        values = [encode(Value.of(TAG.pack(1, b"", 0), 1, b"value %d" % number)) for number in (0, 1)]
        if 0 in trace.liars:
            stream = StreamName(stage.group.epoch, 0, ORDINARY, name_of(0)).id
        else:
            status = await stage.tell(0, self._order_to_broadcast(0, 0, b"value 0"))
            if status is None or not status.stream:
                raise NodeLost("the origin did not begin its broadcast")
            stream, values[0] = status.stream, status.value
        for number, step in enumerate(trace.steps, 1):
            value = values[step.value]
            if isinstance(step, Receive):
                kind = self._protocol.types.index(step.type)
                if step.sender in trace.liars:
                    await self._step(step.sender, orders.Step("send", stream, value, kind, 1 << step.node))
                await stage.settle()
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
        await stage.settle()
        await self._audit(caught_up=False)

    async def _step(self, node: int, step: orders.Step) -> None:
        if await self._stage.tell(node, step) is None:
            raise NodeLost(f"node {node} ended before its steps were taken")
