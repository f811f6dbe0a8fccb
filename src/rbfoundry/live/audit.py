"""Judges the nodes' own logs against what was broadcast. Knows nothing of processes or of the protocol."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from msgspec import Struct
from msgspec.structs import astuple

from rbfoundry.core.properties import PROPERTIES, violations
from rbfoundry.live.drills.judge import broken_drills
from rbfoundry.live.drills.placements import Placements
from rbfoundry.live.orders import REFUSED, Decided, Delivered, Drilled, Heard, Injected, Line, Proposed

LACKS = "validity", "totality", "catch-up"  # what more time might mend

_RANKING = (*PROPERTIES, "duplicate", "order", "catch-up", "cost")
_EXAMPLES = 3  # kept for each property


class Finding(Struct, frozen=True):
    violation: str
    detail: str
    origin: str | None = None  # whose broadcast shows it


@dataclass(frozen=True)
class Record:
    """What a run did and saw, once it is quiet. `broadcast` has the payloads' fingerprints in order."""

    names: Sequence[str]
    logs: Sequence[Sequence[Line]]
    broadcast: Mapping[int, Sequence[str]]
    liars: frozenset[int] = frozenset()
    crashers: frozenset[int] = frozenset()
    uniform: bool = False
    signed: frozenset[str] = frozenset()  # the origins whose protocols rely on their signatures
    restarted: frozenset[int] = frozenset()  # faulty nodes that are running again, and must have caught up
    lost_disk: frozenset[int] = frozenset()
    drills: Placements | None = None
    caught_up: bool = False  # a node may have fetched a value from its peers, and so not have decided it
    held_up: bool = False  # a broadcast may be waiting for room, or behind a slot that nobody has decided

    @property
    def correct(self) -> list[int]:
        return [node for node in range(len(self.names)) if node not in self.liars | self.crashers]

    def unproposed(self) -> Iterator[tuple[int, Heard]]:
        """The batches that have reached an honest node's rules, though no origin began them honestly."""
        proposed = {astuple(line) for log in self.logs for line in log if isinstance(line, Proposed)}
        for node, log in enumerate(self.logs):
            for line in log if node not in self.liars else ():
                if isinstance(line, Heard) and astuple(line) not in proposed:
                    yield node, line

    @property
    def met_a_lie(self) -> bool:
        """By the logs of honest nodes, and not by a liar's own word."""
        honest = (log for node, log in enumerate(self.logs) if node not in self.liars)
        return any(self.unproposed()) or any(Injected(REFUSED) in log for log in honest)

    @property
    def drill_results(self) -> list[Drilled]:
        """Empty unless every node lived to the end of the drills: a lost one would be a fault too many."""
        lines = [line for log in self.logs for line in log if isinstance(line, Drilled)]
        return lines if len(lines) == len(self.names) else []


def audit(record: Record) -> list[Finding]:
    """Some examples of each violation, the four properties first."""
    found: defaultdict[str, list[Finding]] = defaultdict(list)
    deliveries = (one for one in _audit_deliveries(record) if not (record.held_up and one.violation in LACKS))
    instances = *_audit_instances(record), *_audit_signatures(record)
    for finding in (*_audit_drills(record), *instances, *deliveries):
        if len(found[finding.violation]) < _EXAMPLES:
            found[finding.violation].append(finding)
    return [finding for name in _RANKING for finding in found[name]]


def _audit_drills(record: Record) -> Iterator[Finding]:
    if record.drills and (lines := record.drill_results):
        for origin in lines[0].delivered:
            packed = (line.delivered[origin] for line in lines)
            delivered = [(int.from_bytes(zero), int.from_bytes(one)) for zero, one in packed]
            for violation, detail in broken_drills(record.drills, delivered, origin):
                yield Finding(violation, detail, record.names[origin])


def _audit_instances(record: Record) -> Iterator[Finding]:
    """Each instance by itself, as the proof sees it. Ordering can hide a bad one behind a stuck one."""
    instances: defaultdict[tuple[str, str, int], dict[int, str]] = defaultdict(dict)
    proposals = {}
    for node, log in enumerate(record.logs):
        for line in log if node not in record.liars else ():
            if isinstance(line, Decided):
                instances[line.origin, line.lane, line.slot].setdefault(node, line.batch)
            elif isinstance(line, Proposed):
                instances.setdefault(key := (line.origin, line.lane, line.slot), {})
                proposals[key] = line.batch
    for (name, lane, slot), values in instances.items():
        origin, proposed = record.names.index(name), proposals.get((name, lane, slot))
        numbers = {proposed: 0} if proposed else {}
        for value in values.values():
            numbers.setdefault(value, len(numbers) + 1)
        # The properties tell only the origin from the rest, so any ranks will do that give it 0.
        ranks = {node: 0 if node == origin else node + 1 for node in range(len(record.names))}
        delivered = {
            rank: numbers[values[node]] if node in values else None
            for node, rank in ranks.items()
            if node not in record.liars
        }
        crashers = frozenset(ranks[node] for node in record.crashers)
        for violation in violations(delivered, crashers, uniform=record.uniform, final=not record.caught_up):
            groups = {value: [node for node in values if values[node] == value] for value in numbers}
            seen = [f"nodes {nodes} delivered {batch[:8]}" for batch, nodes in groups.items() if nodes]
            if idle := [node for node in record.correct if node not in values]:
                seen.append(f"nodes {idle} delivered nothing")
            detail = f"in instance {lane}/{slot} of node {origin}, {', and '.join(seen)}"
            yield Finding(violation, detail, name)


def _audit_signatures(record: Record) -> Iterator[Finding]:
    """The proof of a signed protocol assumes that no such vote counts, whether or not it did harm here."""
    for node, line in record.unproposed() if record.signed else ():
        if line.origin in record.signed and (origin := record.names.index(line.origin)) not in record.liars:
            where = f"in instance {line.lane}/{line.slot} of node {origin}"
            detail = f"{where}, node {node} counted a vote for {line.batch[:8]}, which was not signed"
            yield Finding("integrity", detail, line.origin)


def _audit_deliveries(record: Record) -> Iterator[Finding]:
    """What the programs got."""
    got = [[line for line in log if isinstance(line, Delivered)] for log in record.logs]
    for node in record.correct:
        yield from _audit_correct(record, node, got[node])
    yield from _audit_sets(record, got)
    for node in sorted(record.restarted):
        yield from _audit_restarted(record, node, got[node])


def _audit_sets(record: Record, got: list[list[Delivered]]) -> Iterator[Finding]:
    crashers = sorted(record.crashers - record.lost_disk) if record.uniform else []
    holders: defaultdict[tuple[str, str], set[int]] = defaultdict(set)
    first: dict[tuple[str, str], Delivered] = {}
    correct = record.correct
    for node in correct + crashers:
        for line in got[node]:
            holders[line.origin, line.id].add(node)
            known = first.setdefault((line.origin, line.id), line)
            if (known.payload, known.version) != (line.payload, line.version):
                yield Finding("consistency", f"id {line.id} of {line.origin} names two payloads or versions")
    for (origin, alarm_id), nodes in holders.items():
        if lacking := [node for node in correct if node not in nodes]:
            yield Finding(
                "totality", f"nodes {sorted(nodes)} have alarm {alarm_id} of {origin}, but not {lacking}"
            )


def _audit_correct(record: Record, node: int, got: list[Delivered]) -> Iterator[Finding]:
    by_origin: defaultdict[str, dict[str, Delivered]] = defaultdict(dict)
    for line in got:
        if line.id in by_origin[line.origin]:
            yield Finding("duplicate", f"node {node} delivered alarm {line.id} of {line.origin} again")
        by_origin[line.origin].setdefault(line.id, line)
    for origin, name in enumerate(record.names):
        if origin in record.liars or not (name in by_origin or origin in record.broadcast):
            continue
        sent = list(record.broadcast.get(origin, ()))
        lines = by_origin[name].values()
        payloads = [line.payload for line in lines]
        if forged := Counter(payloads) - Counter(sent):
            yield Finding(
                "integrity", f"node {node} delivered {min(forged)[:8]}, which node {origin} did not broadcast"
            )
        elif origin not in record.crashers and len(payloads) < len(sent):
            yield Finding(
                "validity", f"node {node} delivered {len(payloads)} of node {origin}'s {len(sent)} alarms"
            )
        else:
            remaining = iter(sent)
            on_time = [
                line.payload for line in lines if line.kind != "late" or origin not in record.lost_disk
            ]
            if not all(payload in remaining for payload in on_time):
                yield Finding("order", f"node {node} delivered node {origin}'s alarms out of their order")


def _audit_restarted(record: Record, node: int, got: list[Delivered]) -> Iterator[Finding]:
    honest = {name: origin for origin, name in enumerate(record.names) if origin not in record.liars}
    counts = Counter(line.id for line in got if line.origin in honest and line.kind != "replayed")
    if node not in record.liars and (twice := [alarm_id for alarm_id, count in counts.items() if count > 1]):
        yield Finding("duplicate", f"node {node} delivered alarm {twice[0]} again after its restart")
    for origin in record.correct:
        payloads = {line.id: line.payload for line in got if line.origin == record.names[origin]}
        if Counter(payloads.values()) != Counter(record.broadcast.get(origin, ())):
            yield Finding(
                "catch-up", f"after its restart node {node} does not have exactly node {origin}'s alarms"
            )
