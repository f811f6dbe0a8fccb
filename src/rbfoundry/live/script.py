"""What happens in a live run: seeded faults in four acts, or the steps of a counterexample."""

import random
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence

from rbfoundry.core.protocol import Protocol, mask
from rbfoundry.core.trace import Receive, Send, Trace
from rbfoundry.live import orders
from rbfoundry.live.audit import LACKS, Finding, Record, audit
from rbfoundry.live.drills.placements import Placements, place
from rbfoundry.live.drills.player import PHASES
from rbfoundry.live.drills.wire import pack
from rbfoundry.live.orders import STEERED, WINDOW, Disk, fingerprint, read_log
from rbfoundry.live.stage import NodeLost, Stage, name_of, together

_TALKERS = 3  # origins, where an act does not need them all
_CRASHER_ALARMS = 2  # each loses different messages
_DISKS: tuple[Disk, ...] = ("current", "old", "empty")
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
        self._vouching = False  # until then, nothing but the protocol can deliver

    def _note(self, text: str, *faults: str) -> None:
        self.timeline.append((round(time.monotonic() - self._began, 3), text))
        self.faults.update(faults)

    def _order_to_broadcast(self, node: int, alarms: int, *others: bytes) -> orders.Broadcast:
        payloads = [*(self._rng.randbytes(self._rng.randint(20, 100)) for _ in range(alarms)), *others]
        self.broadcast[node] += map(fingerprint, payloads)
        return orders.Broadcast(payloads)

    def _some(self, nodes: Iterable[int], count: int) -> list[int]:
        nodes = list(nodes)
        return self._rng.sample(nodes, min(count, len(nodes)))

    async def _tell(self, given: _Orders) -> None:
        await together(self._stage.tell(node, *own) for node, own in given.items())

    async def _audit(self, *, held_up: bool = False, drills: Placements | None = None) -> bool:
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
            caught_up=self._vouching,
            held_up=held_up,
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
        stage, held_up = self._stage, not self._vouching
        await stage.settle()
        restless = [] if held_up else await stage.run_timers(to_the_end=False)
        if not await self._audit(held_up=held_up):
            # If the run is cut short now, only what no timeout could have mended stands.
            self.findings = [finding for finding in self.findings if finding.violation not in LACKS]
            restless = await stage.run_timers(to_the_end=True)
            await self._audit(held_up=held_up)
        if restless and not held_up and not self.findings:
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
        if await self._calm() and await self._storm(old) and await self._change_epoch() and disks:
            await self._repair(disks)

    def _pick_disks(self, liars: list[int], crashers: list[int]) -> dict[int, Disk]:
        """For the nodes that will start again: the crashers, or else an honest node in place of one liar."""
        if not crashers:
            return dict.fromkeys(self._some(liars, 1), "empty")
        disks = {node: self._rng.choice(_DISKS) for node in crashers}
        return disks | {self._rng.choice(crashers): self._rng.choice(_DISKS[1:])}

    async def _calm(self) -> bool:
        """The drills, and beside them a few broadcasts with no fault but delay, to count the messages."""
        stage = self._stage
        placed = place(self._protocol, stage.model, self._rng)
        self.placements = placed.possible
        drills = orders.Drills(placed.drills, [*map(pack, placed.lying)], [*map(pack, placed.crashing)])
        given: _Orders = {node: [drills, orders.Park("origin")] for node in stage.nodes}
        for node in stage.liars:
            given[node].append(orders.Listen([stage.keys[liar] for liar in stage.liars]))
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
        if await self._audit(drills=placed):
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
        """The model's faults. The protocol alone must finish each instance, since a change would cure any."""
        stage, rng, correct = self._stage, self._rng, self._stage.correct
        given: _Orders = {
            node: [orders.Disturb(stage.crashers), orders.Park("random")] for node in correct + stage.crashers
        }
        for node in old:
            given[node].append(orders.Do("CopyDisk"))
        self._note("votes are delayed and reordered from here on", "delay", "reordering")
        for node in stage.liars:
            given[node] = [orders.Do("Attack")]
            self._note(f"node {node} lies", *_LIES)
        if stage.liars and len(correct) > 1:
            given[stage.liars[0]].append(orders.Pose(*rng.sample(correct, 2)))
        for node in stage.crashers:
            given[node] += (self._order_to_broadcast(node, 1) for _ in range(_CRASHER_ALARMS))
            self._note(f"node {node} loses some of its votes", "lost messages")
        flooder, other = rng.choice(correct), rng.choice(correct)
        given[other].append(self._order_to_broadcast(other, 0, rng.randbytes(2000)))
        given[flooder].append(self._order_to_broadcast(flooder, 1, b"twice", b"twice", b""))
        given[flooder].append(self._order_to_broadcast(flooder, WINDOW - 3))
        self._note(f"node {flooder} broadcasts more than its window holds", "flood")
        await self._tell(given)
        await stage.settle()
        given = {node: [self._order_to_broadcast(node, 1), orders.Do("Die")] for node in stage.crashers}
        if stage.crashers:
            self._note(f"nodes {stage.crashers} are killed in the middle of a frame", "kill in mid-send")
        await self._on_a_bad_network(given)
        await together(stage.signal(node, "kill") for node in stage.crashers)
        await stage.settle()
        self._note("quiet; the votes that were held back arrive")
        await self._tell({node: [orders.Park("none")] for node in correct})
        return await self._audit_at_rest()

    async def _on_a_bad_network(self, given: _Orders) -> None:
        """Give these orders under traffic, while one node is cut off from some peers and one is paused."""
        stage, rng = self._stage, self._rng
        cut, paused, talker = (rng.choice(stage.correct) for _ in range(3))
        peers = self._some(set(stage.nodes) - {cut}, 3)
        given.setdefault(talker, []).insert(0, self._order_to_broadcast(talker, 1))
        given.setdefault(cut, []).insert(0, orders.Cut(peers))
        self._note(f"node {cut} is cut off from {peers}, and {paused} paused", "reset", "partition", "pause")
        await stage.signal(paused, "pause")
        last = given.pop(paused, [])
        await self._tell(given)
        await stage.signal(paused, "resume")
        await stage.tell(paused, *last)
        await stage.tell(cut, orders.Cut([]))

    async def _change_epoch(self) -> bool:
        """One node is given a certificate. The handover spreads what the storm has left with only a few."""
        stage, self._vouching = self._stage, True
        stage.change_epoch()
        first = self._rng.choice(stage.correct)
        self._note(f"node {first} is given a new certificate", "change of epoch")
        await self._on_a_bad_network({first: [orders.Reconfigure(stage.group)]})
        await stage.settle()
        given: _Orders = {node: [orders.Do("Straddle")] for node in stage.liars[-1:]}
        await self._tell(given | {first: [self._order_to_broadcast(first, 1)]})
        return await self._audit_at_rest()

    async def _repair(self, disks: dict[int, Disk]) -> bool:
        """Under traffic, nodes start again. One at least has lost its disk."""
        stage, self._disks = self._stage, disks
        for node, disk in self._disks.items():
            self._note(f"node {node} starts again; its disk is {disk}", f"restart ({disk} disk)")

        async def restart(node: int, order: orders.Broadcast) -> None:
            await stage.start(node, self._disks[node])
            await stage.tell(node, order)

        await together(
            (restart if node in disks else stage.tell)(node, self._order_to_broadcast(node, 1))
            for node in (*disks, *self._some(stage.correct, 1))
        )
        return await self._audit_at_rest()

    async def along(self, trace: Trace) -> None:
        stage = self._stage
        await stage.open(trace.liars, trace.crashers, (), steered=True)
        self._note(
            f"started {len(stage.nodes)} nodes; liars {stage.liars}, crashers {stage.crashers}", "steering"
        )
        await stage.settle()
        self.broadcast[0] += [fingerprint(STEERED[0])] * (0 not in trace.liars)
        await together(self._step(node, orders.Step("begin")) for node in stage.nodes[1:])
        await self._step(0, orders.Step("begin"))
        for number, step in enumerate(trace.steps, 1):
            value = step.value
            if isinstance(step, Receive):
                kind = self._protocol.types.index(step.type)
                if step.sender in trace.liars:
                    await self._step(step.sender, orders.Step("send", value, kind, 1 << step.node))
                await stage.settle()
                await self._step(step.node, orders.Step("receive", value, kind, 1 << step.sender))
                text = f"receives {step.type}({value}) from {step.sender}"
            elif isinstance(step, Send):
                kind = self._protocol.types.index(step.type)
                await self._step(step.node, orders.Step("send", value, kind, mask(step.to)))
                text = f"sends {step.type}({value}) to {list(step.to)}"
            else:
                await self._step(step.node, orders.Step("deliver", value))
                text = f"delivers {value}"
            self._note(f"step {number}: node {step.node} {text}")
        await stage.settle()
        await together(stage.signal(node, "kill") for node in trace.crashers)
        await stage.settle()
        self._note("the crashers are killed, and the correct nodes run on by themselves")
        release = orders.Step("release", nodes=mask(trace.crashers))
        await together(self._step(node, release) for node in stage.alive - set(trace.liars))
        await stage.settle()
        await self._audit()

    async def _step(self, node: int, step: orders.Step) -> None:
        if await self._stage.tell(node, step) is None:
            raise NodeLost(f"node {node} ended before its steps were taken")
