"""What happens in a live run: seeded faults in four acts, or the steps of a counterexample."""

import random
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import partial

from rbfoundry.core.adversary import Placement
from rbfoundry.core.model import Model
from rbfoundry.core.pairs import listed, pairs_of
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.core.trace import Receive, Send, Trace
from rbfoundry.live import orders
from rbfoundry.live.audit import LACKS, Finding, Record, audit
from rbfoundry.live.drills.placements import Placements, place
from rbfoundry.live.drills.player import PHASES
from rbfoundry.live.drills.wire import pack
from rbfoundry.live.orders import STEERED, WINDOW, Disk, fingerprint, read_log
from rbfoundry.live.stage import NodeLost, Spoiled, Stage, together
from rbfoundry.live.subject import placement_of

_TALKERS = 3  # origins, where an act does not need them all
_CRASHER_ALARMS = 2  # each loses different messages
_DISKS: tuple[Disk, ...] = ("current", "old", "empty")

_Orders = dict[int, list[orders.Order]]


class Script:
    """`findings` is filled by the first audit that finds anything, and the run stops there.

    `faults` has what the nodes' logs show, and what the script itself did once its orders were answered.
    """

    def __init__(self, stage: Stage, rng: random.Random) -> None:
        self.findings: list[Finding] = []
        self.timeline: list[tuple[float, str]] = []
        self.faults: set[str] = set()
        self.messages: int | None = None
        self.deliveries = self.drills = self.placements = self.placements_covered = 0
        self.broadcast: defaultdict[int, list[str]] = defaultdict(list)
        self.prices: dict[str, int] = {}
        self._stage, self._subject = stage, stage.subject
        self._rng, self._began = rng, time.monotonic()
        self._disks: dict[int, Disk] = {}
        self._told_to_die: list[int] = []
        self._met_a_lie = False
        self._vouching = False  # until then, nothing but the protocol can deliver

    def _note(self, text: str, *faults: str) -> None:
        self.timeline.append((round(time.monotonic() - self._began, 3), text))
        self.faults.update(faults)

    def _order_to_broadcast(self, node: int, alarms: int, *others: bytes) -> orders.Broadcast:
        if node not in self._subject.messages:  # It has no plan.
            return orders.Broadcast([])
        payloads = [*(self._rng.randbytes(self._rng.randint(20, 100)) for _ in range(alarms)), *others]
        self.broadcast[node] += map(fingerprint, payloads)
        return orders.Broadcast(payloads)

    def _talkers(self) -> list[int]:
        return [node for node in self._stage.correct if node in self._subject.messages]

    def _some(self, nodes: Iterable[int], count: int) -> list[int]:
        nodes = list(nodes)
        return self._rng.sample(nodes, min(count, len(nodes)))

    async def _tell(self, given: _Orders) -> None:
        await together(self._stage.tell(node, *own) for node, own in given.items())

    async def _audit(self, *, held_up: bool = False, drills: Placements | None = None) -> bool:
        """Until the `drills` are over, the nodes that will be faulty are held to everything."""
        stage = self._stage
        logs = [read_log(data) for data in await stage.logs()]
        for node in self._told_to_die:
            if orders.Died() not in logs[node]:
                raise Spoiled(node, "its log does not show the death that was ordered")
        self.faults.update(line.fault for log in logs for line in log if isinstance(line, orders.Injected))
        behaving = stage.alive if drills else set()
        begun = {
            node for node, log in enumerate(logs) if any(isinstance(one, orders.Proposed) for one in log)
        }
        unsent = sorted(self.broadcast.keys() - begun) if drills else []  # That is no fault of the protocol.
        record = Record(
            self._subject.names,
            logs,
            self.broadcast,
            frozenset(stage.liars) - behaving,
            frozenset(stage.crashers) - behaving,
            stage.uniform,
            frozenset(self._subject.names[at] for at in stage.nodes if self._subject.protocol(at).signed),
            restarted=frozenset(self._disks.keys() & stage.alive),
            lost_disk=frozenset(node for node, disk in self._disks.items() if disk != "current"),
            drills=drills,
            caught_up=self._vouching,
            held_up=held_up or bool(unsent),
        )
        self.findings = audit(record)
        self._met_a_lie |= bool(record.liars) and record.met_a_lie
        if drills and record.drill_results:
            self.drills, self.placements_covered = drills.drills, drills.covered
            self._note(f"judged {self.drills} drills")
        self.deliveries = sum(
            isinstance(line, orders.Delivered) for node in record.correct for line in logs[node]
        )
        self._note(f"quiet; the audit of {self.deliveries} deliveries has {len(self.findings)} findings")
        if unsent and not self.findings:
            raise NodeLost(f"nodes {unsent} never began their broadcasts")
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

    async def under_faults(self, placement: Placement, *, with_drills: bool) -> None:
        """On a network it ends after the storm, since the later acts test the runtime and not the plans."""
        stage, subject = self._stage, self._stage.subject
        liars, crashers = list(ranks(placement.liars)), list(ranks(placement.crashers))
        model, correct = subject.faults, len(stage.nodes) - len(liars) - len(crashers)
        disks = (
            self._pick_disks(liars, crashers) if isinstance(model, Model) and correct > model.liars else {}
        )
        await stage.open(placement, [node for node, disk in disks.items() if disk != "empty"])
        self._note(f"started {model.n} nodes; liars {liars}, crashers {crashers}")
        old = [node for node, disk in disks.items() if disk == "old"]
        await (self._calm() if with_drills else self._warm_up())
        if not self.findings:
            await self._cut_links(listed(placement.cut))
        if self.findings or not await self._storm(old):
            return
        self._require_faults(placement)
        if not subject.network and await self._change_epoch() and disks:
            await self._repair(disks)

    def _require_faults(self, placement: Placement) -> None:
        """A storm that lacked one of its model's kinds of fault shows nothing about that model."""
        faults = self._subject.faults
        if isinstance(faults, Model):  # The caller may have picked fewer nodes.
            placement = placement_of(range(min(faults.f, faults.n - 1)), faults)
        if placement.liars and not self._met_a_lie:
            raise NodeLost("no lie reached an honest node in the storm, so it says nothing about liars")
        if placement.crashers and "kill" not in self.faults:
            raise NodeLost("no node was killed in the storm, so it says nothing about crashes")

    async def _cut_links(self, pairs: Sequence[tuple[int, int]]) -> None:
        if pairs:
            await self._stage.cut_links(pairs)
            self._note(f"the connections of {list(pairs)} are cut for good", "cut link")

    def _pick_disks(self, liars: list[int], crashers: list[int]) -> dict[int, Disk]:
        """For the nodes that will start again: the crashers, or else an honest node in place of one liar."""
        if not crashers:
            return dict.fromkeys(self._some(liars, 1), "empty")
        disks = {node: self._rng.choice(_DISKS) for node in crashers}
        return disks | {self._rng.choice(crashers): self._rng.choice(_DISKS[1:])}

    async def _connect(self, given: _Orders) -> None:
        """From here on, liars overhear broadcasts that they can replay."""
        stage = self._stage
        for node in stage.liars:
            given[node].append(orders.Listen([stage.keys[liar] for liar in stage.liars]))
        await self._tell(given)
        await stage.settle()
        self._note("all are connected")

    async def _warm_up(self) -> None:
        """Stands for the calm before each later storm."""
        stage = self._stage
        await self._connect({node: [orders.Do("AddDelays")] for node in stage.nodes})
        talker = self._rng.choice(self._talkers())
        await stage.tell(talker, self._order_to_broadcast(talker, 1))
        await stage.settle()

    async def _calm(self) -> None:
        """The drills, and beside them a few broadcasts with no fault but delay, to count the messages."""
        stage, subject = self._stage, self._subject
        placed = place(subject.protocol(0), subject.faults, self._rng)
        self.placements = placed.possible
        drills = partial(
            orders.Drills, placed.drills, [*map(pack, placed.lying)], [*map(pack, placed.crashing)]
        )
        given: _Orders = {
            node: [drills([*map(pack, placed.cut_from(node))], subject.drilled), orders.Park("origin")]
            for node in stage.nodes
        }
        await self._connect(given)
        reconnections = stage.reconnections
        talkers = subject.origins if subject.network else self._some(stage.nodes, _TALKERS)
        for number in range(len(PHASES)):
            given = {node: [orders.Phase(number)] for node in stage.nodes}
            for node in stage.nodes if number == 0 and subject.network else ():
                given[node].append(orders.Do("AddDelays"))
            for node in talkers if number == 0 else ():
                given[node].append(self._order_to_broadcast(node, 1))
            for node in stage.nodes if number == 1 else ():
                given[node].append(orders.Park("none"))
            if number < 2 or any(placed.lying):  # only a liar brings in another value
                await self._tell(given)
                await stage.settle()
        await self._tell({node: [orders.Do("EndDrills")] for node in stage.nodes})
        await stage.settle()
        if reconnections != stage.reconnections:
            raise NodeLost("a connection was reset during the drills, which may have lost their messages")
        counted = list(stage.statuses.values())  # A later reset would have votes sent again.
        if await self._audit(drills=placed):
            self._count(talkers, counted)

    def _count(self, talkers: list[int], statuses: list[orders.Status]) -> None:
        subject = self._subject
        total, expected = (
            sum(status.votes for status in statuses),
            sum(subject.messages[at] for at in talkers),
        )
        self.messages = round(total / len(talkers))
        for origin, price in sorted(subject.prices.items()):
            name = subject.names[origin]
            counted = self.prices[name] = sum(status.prices[origin] for status in statuses)
            if counted != price:
                self.findings.append(
                    Finding("cost", f"a broadcast of {name} cost {counted}, not {price}", name)
                )
        if total != expected:
            detail = f"{len(talkers)} broadcasts took {total} messages, not {expected}"
            self.findings.append(Finding("cost", detail))

    async def _storm(self, old: list[int]) -> bool:
        """The model's faults. The protocol alone must finish each instance, since a change would cure any."""
        stage, rng, correct = self._stage, self._rng, self._stage.correct
        given: _Orders = {
            node: [orders.Disturb(stage.crashers * (node not in correct)), orders.Park("random")]
            for node in correct + stage.crashers
        }
        for node in old:
            given[node].append(orders.Do("CopyDisk"))
        self._note("votes are delayed and reordered from here on")
        for node in stage.liars:
            given[node] = [orders.Do("Attack")]
            self._note(f"node {node} is told to lie")
        for liar in stage.liars[:1]:
            if len(near := [node for node in correct if stage.neighbours[liar] >> node & 1]) > 1:
                given[liar].append(orders.Pose(*rng.sample(near, 2)))
        await self._tell({node: given.pop(node) for node in stage.liars})  # or a slow one would still help
        for node in stage.crashers:
            given[node] += (self._order_to_broadcast(node, 1) for _ in range(_CRASHER_ALARMS))
            self._note(f"node {node} may lose some of its votes")
        for node in self._talkers() if self._subject.network else ():
            given[node].append(self._order_to_broadcast(node, 1))
        flooder, other = rng.choice(self._talkers()), rng.choice(self._talkers())
        given[other].append(self._order_to_broadcast(other, 0, rng.randbytes(2000)))
        given[flooder].append(self._order_to_broadcast(flooder, 1, b"twice", b"twice", b""))
        given[flooder].append(self._order_to_broadcast(flooder, WINDOW - 3))
        await self._tell(given)
        self._note(f"node {flooder} broadcasts more than its window holds", "flood")
        await stage.settle()
        given = {node: [self._order_to_broadcast(node, 1), orders.Do("Die")] for node in stage.crashers}
        if stage.crashers:
            self._note(f"nodes {stage.crashers} are told to die in the middle of a frame")
        await self._on_a_bad_network(given)
        self._told_to_die = stage.crashers
        await stage.settle()
        self._note("quiet; the votes that were held back arrive")
        await self._tell({node: [orders.Park("none")] for node in correct})
        return await self._audit_at_rest()

    async def _on_a_bad_network(self, given: _Orders) -> None:
        """Give these orders under traffic, while one node is cut off from some peers and one is paused."""
        stage, rng = self._stage, self._rng
        cut, paused, talker = map(rng.choice, (stage.correct, stage.correct, self._talkers()))
        peers = self._some(ranks(stage.neighbours[cut]), 3)
        given.setdefault(talker, []).insert(0, self._order_to_broadcast(talker, 1))
        given.setdefault(cut, []).insert(0, orders.Cut(peers + stage.cut_off_from(cut)))
        await stage.signal(paused, "pause")
        last = given.pop(paused, [])
        await self._tell(given)
        await stage.signal(paused, "resume")
        await stage.tell(paused, *last)
        await stage.tell(cut, orders.Cut(stage.cut_off_from(cut)))
        self._note(f"node {paused} was paused", "pause")
        if peers:
            self._note(f"node {cut} was cut off from {peers}", "reset", "partition")

    async def _change_epoch(self) -> bool:
        """One node is given a certificate. Statuses and offers then spread what only a few have."""
        stage, self._vouching = self._stage, True
        stage.change_epoch()
        first = self._rng.choice(stage.correct)
        await self._on_a_bad_network({first: [orders.Reconfigure(stage.group)]})
        self._note(f"node {first} was given a new certificate", "change of epoch")
        await stage.settle()
        given: _Orders = {node: [orders.Do("Straddle")] for node in stage.liars[-1:]}
        await self._tell(given | {first: [self._order_to_broadcast(first, 1)]})
        return await self._audit_at_rest()

    async def _repair(self, disks: dict[int, Disk]) -> bool:
        """Under traffic, nodes start again. One at least has lost its disk."""
        stage, self._disks = self._stage, disks

        async def restart(node: int, order: orders.Broadcast) -> None:
            await stage.start(node, self._disks[node])
            await stage.tell(node, order)
            self._note(
                f"node {node} starts again; its disk is {disks[node]}", f"restart ({disks[node]} disk)"
            )

        await together(
            (restart if node in disks else stage.tell)(node, self._order_to_broadcast(node, 1))
            for node in (*disks, *self._some(stage.correct, 1))
        )
        return await self._audit_at_rest()

    async def along(self, trace: Trace) -> None:
        """Node 0 is its origin. In a proof a liar can write to any node, so it may connect to any."""
        stage, faults, types = self._stage, self._subject.faults, self._subject.protocol(0).types
        for step in trace.steps:
            if isinstance(step, Receive) and step.sender in trace.liars:
                stage.join(step.sender, step.node)
        faulty = mask(trace.liars), mask(trace.crashers)
        allowed = faults if isinstance(faults, Model) else faults.placement(*faulty, pairs_of(trace.cut))
        await stage.open(Placement(*faulty, bool(allowed and allowed.uniform)), (), steered=True)
        self._note(
            f"started {len(stage.nodes)} nodes; liars {stage.liars}, crashers {stage.crashers}", "steering"
        )
        await stage.settle()
        self.broadcast[0] += [fingerprint(STEERED[0])] * (0 not in trace.liars)
        await together(stage.tell(node, orders.Step("begin")) for node in stage.nodes[1:])
        await stage.tell(0, orders.Step("begin"))
        for number, step in enumerate(trace.steps, 1):
            value = step.value
            if isinstance(step, Receive):
                kind = types.index(step.type)
                if step.sender in trace.liars:
                    await stage.tell(step.sender, orders.Step("send", value, kind, 1 << step.node))
                await stage.settle()
                await stage.tell(step.node, orders.Step("receive", value, kind, 1 << step.sender))
                text = f"receives {step.type}({value}) from {step.sender}"
            elif isinstance(step, Send):
                kind = types.index(step.type)
                await stage.tell(step.node, orders.Step("send", value, kind, mask(step.to)))
                text = f"sends {step.type}({value}) to {list(step.to)}"
            else:
                await stage.tell(step.node, orders.Step("deliver", value))
                text = f"delivers {value}"
            self._note(f"step {number}: node {step.node} {text}")
        await stage.settle()
        await together(stage.signal(node, "kill") for node in trace.crashers)
        await stage.settle()
        await self._cut_links(trace.cut)
        self._note("the crashers are killed, and the correct nodes run on by themselves")
        await together(
            stage.tell(node, orders.Step("release", nodes=mask((*trace.crashers, *stage.cut_off_from(node)))))
            for node in stage.alive - set(trace.liars)
        )
        await stage.settle()
        await self._audit()
