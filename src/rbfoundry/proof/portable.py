"""A protocol's rules as JSON, and conformance traces for another implementation of them.

docs/evidence.md defines both formats. The traces' expected outputs come from the step function that the
controllers run.
"""

import json
from collections.abc import Iterator, Sequence
from random import Random
from typing import Any, NamedTuple

from rbfoundry.core.protocol import Action, Protocol, Test, ranks
from rbfoundry.core.step import LocalRule, Node, Program
from rbfoundry.core.verdict import Verdict, faults_to_json
from rbfoundry.language.cost import floodable

FORMAT = 1
SHUFFLES = 2  # for each node


class _Broadcast(NamedTuple):
    value: int


class _Message(NamedTuple):
    sender: int
    type: int
    value: int
    is_forged: bool = False


_Input = _Broadcast | _Message


def portable_files(protocol: Protocol, verdict: Verdict, names: Sequence[str] = ()) -> dict[str, str]:
    """By file name. `names` are a plan's nodes, by rank."""
    programs = [Program(protocol, rank) for rank in range(protocol.n)]
    described = {
        "format": FORMAT,
        "verdict": verdict.outcome.value,
        "violation": verdict.violation,
        "key": verdict.key,
        "name": protocol.name,
        "model": faults_to_json(verdict.faults)["model"],
        "signed": protocol.signed,
        "floodable": None if verdict.violation else floodable(protocol, verdict.faults),
        "types": protocol.types,
        "nodes": [
            {
                "rank": program.rank,
                "name": names[program.rank] if names else None,
                "rules": [_rule(protocol, rule) for rule in _effective(program)],
            }
            for program in programs
        ],
    }
    traces = (
        {"node": program.rank, "about": about, "steps": list(_steps(protocol, program, inputs))}
        for program in programs
        for about, inputs in _scripts(protocol, program)
    )
    files = {
        "protocol.json": json.dumps(described) + "\n",
        "traces.jsonl": "".join(json.dumps(trace) + "\n" for trace in traces),
    }
    if verdict.trace:
        ranked = {"ranks": names} if names else {}
        files["counterexample.json"] = json.dumps(verdict.to_json() | ranked) + "\n"
    return files


def _effective(program: Program) -> list[LocalRule]:
    """A send to nobody takes no lock. Leaving it out spares the format that exception."""
    return [rule for rule in program.rules if rule.targets or rule.action is Action.DELIVER]


def _rule(protocol: Protocol, rule: LocalRule) -> dict[str, Any]:
    tests = [
        {"type": protocol.types[test.type], "count": test.count, "from": ranks(test.senders)}
        for test in rule.tests
    ]
    fields = {"when": tests or "broadcast", "do": rule.action.name.lower()}
    if rule.action is Action.DELIVER:
        return fields
    return fields | {"type": protocol.types[rule.type], "to": ranks(rule.targets)}


def _steps(protocol: Protocol, program: Program, inputs: Sequence[_Input]) -> Iterator[dict[str, Any]]:
    """Each input, with all that a fresh node does in answer to it."""
    node: Node[int] = Node(program)
    for given in inputs:
        step: dict[str, Any]
        rules: Sequence[LocalRule] = ()
        if isinstance(given, _Broadcast):
            step = {"do": "broadcast", "value": given.value}
            node.broadcast, rules = given.value, program.on_broadcast
        else:
            kind = protocol.types[given.type]
            step = {"do": "receive", "from": given.sender, "type": kind, "value": given.value}
            if protocol.signed:
                step["forged"] = given.is_forged
            if not given.is_forged:
                node.receive(given.sender, given.type, given.value)
                rules = program.on_receive[given.type]
        sends, delivers = node.run(rules, given.value)
        sent = sorted((protocol.types[kind], rank) for kind, receivers in sends for rank in ranks(receivers))
        yield step | {"sends": sent, "delivers": delivers}


def _scripts(protocol: Protocol, program: Program) -> Iterator[tuple[str, list[_Input]]]:
    """The inputs of each of a node's traces, and what the trace is about."""
    start: list[_Input] = []
    if program.rank == 0:
        yield "a broadcast", [_Broadcast(1)]
        start = [_Broadcast(0)]
    for number, rule in enumerate(_effective(program)):
        for place, test in enumerate(rule.tests):
            others = rule.tests[:place] + rule.tests[place + 1 :]
            about = f"rule {number}, test {place}"
            for quorum in _quorums(test):
                yield f"{about}: a quorum for each value", _meeting(others, test, quorum, (1, 0))
            yield f"{about}: messages that do not count", _near_misses(protocol, others, test)
    for seed in range(SHUFFLES):
        inputs = start + [
            _Message(sender, kind, value)
            for sender in range(protocol.n)
            for kind in range(program.types)
            for value in (0, 1)
        ]
        Random(SHUFFLES * program.rank + seed).shuffle(inputs)
        yield "every message, shuffled", inputs


def _quorums(test: Test) -> list[list[int]]:
    """Sets of just enough senders, which between them have every sender that the test counts."""
    senders = ranks(test.senders)
    return [(senders[first:] + senders[:first])[: test.count] for first in range(0, len(senders), test.count)]


def _meeting(others: Sequence[Test], test: Test, senders: list[int], values: Sequence[int]) -> list[_Input]:
    """For each value in turn, just enough for the other tests, and then these senders' messages."""
    counted = [(sender, other.type) for other in others for sender in ranks(other.senders)[: other.count]]
    counted += [(sender, test.type) for sender in senders]
    return [_Message(sender, kind, value) for value in values for sender, kind in counted]


def _near_misses(protocol: Protocol, others: Sequence[Test], test: Test) -> list[_Input]:
    """One sender short of the count: a repeat, forgeries, outsiders and another value. Then the rest."""
    senders = ranks(test.senders)
    first, rest = senders[: test.count - 1], senders[test.count - 1 :]
    return [
        *_meeting(others, test, first + first[:1], (0,)),
        *(_Message(sender, test.type, 0, is_forged=True) for sender in rest[:1] if protocol.signed),
        *(_Message(sender, test.type, 0) for sender in ranks(protocol.everyone & ~test.senders)),
        *(_Message(sender, test.type, 1) for sender in rest[:1]),
        *(_Message(sender, test.type, 0) for sender in rest),
    ]
