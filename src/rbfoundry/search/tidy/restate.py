"""States a protocol again, in fewer lines, from what each of its nodes does.

Every change keeps a verified protocol verified and makes it no dearer: signals that never arrive or that
nobody reads go, each sender's types are lettered anew, and triggers are replaced by equivalent ones.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import count as counting
from typing import NamedTuple

from rbfoundry.core.protocol import ORIGIN, Action, Rule, Test, mask, ranks
from rbfoundry.search.tidy.cover import Table, Term, cover, interchangeable, table_of

MAX_INPUTS = 16  # of one node: a truth table has 2**inputs bits

Signal = tuple[int, int]
"""A sender and a type."""


class _Effect(NamedTuple):
    action: Action
    type: int = 0
    target: int = 0


class _Node:
    """What one node does, as functions of the signals that reach it."""

    def __init__(self, rank: int, rules: Sequence[Rule], inputs: list[Signal]) -> None:
        self.rank, self.inputs, self.width = rank, inputs, len(inputs)
        self.tables: dict[_Effect, Table] = defaultdict(int)
        self.terms: dict[Term, None] = {}
        for rule in rules:
            term = tuple(sorted({(test.count, self._counted(test)) for test in rule.tests}))
            if term and (table := table_of(self.width, term)):
                self.terms[term] = None
                for effect in _effects(rule, rank):
                    self.tables[effect] |= table

    def _counted(self, test: Test) -> int:
        return mask(
            index
            for index, (sender, kind) in enumerate(self.inputs)
            if kind == test.type and test.senders >> sender & 1
        )

    def alike(self) -> Iterator[list[Signal]]:
        for table in set(self.tables.values()):
            for members in interchangeable(self.width, table):
                yield [self.inputs[index] for index in ranks(members)]

    def lines(self, letter: dict[Signal, int]) -> Iterator[tuple[tuple[Test, ...], list[_Effect]]]:
        masks: dict[int, int] = defaultdict(int)
        for index, signal in enumerate(self.inputs):
            masks[letter[signal]] |= 1 << index
        lines: dict[Term, list[_Effect]] = {}
        for effect, table in sorted(self.tables.items(), key=lambda item: -item[0].action):
            # Where a relay goes out anyway, a send may or may not.
            free = self.tables.get(effect._replace(action=Action.RELAY), 0) * (effect.action is Action.SEND)
            known = tuple({**lines, **self.terms})
            for term in cover(self.width, table & ~free, table | free, tuple(masks.values()), known):
                lines.setdefault(term, []).append(effect)
        for term, effects in lines.items():
            signals = [(count, [self.inputs[index] for index in ranks(inputs)]) for count, inputs in term]
            tests = [
                Test(letter[some[0]], count, mask(sender for sender, _ in some)) for count, some in signals
            ]
            yield tuple(sorted(tests)), effects


def restated(n: int, rules: Sequence[Rule]) -> list[Rule] | None:
    """None if some node has too many inputs."""
    own = [[rule for rule in rules if rule.at >> rank & 1] for rank in range(n)]
    inputs = _arriving(own)
    if max(map(len, inputs)) > MAX_INPUTS:
        return None
    while True:
        nodes = [_Node(rank, own[rank], sorted(inputs[rank])) for rank in range(n)]
        for node in nodes:
            node.tables = {e: table for e, table in node.tables.items() if _is_read(e, node.rank, inputs)}
        read = [{signal for signals in node.alike() for signal in signals} for node in nodes]
        if read == inputs:
            break
        inputs = read
    letter = _letters(nodes)
    first = [e for rule in own[0] if not rule.tests for e in _effects(rule, 0) if _is_read(e, 0, inputs)]
    lines = [_Line(ORIGIN, (), _actions(first, 0, letter))]
    for node in nodes:
        lines += [
            _Line(1 << node.rank, tests, _actions(effects, node.rank, letter))
            for tests, effects in node.lines(letter)
        ]
    hears_itself = {
        (rank, letter[rank, kind]) for rank in range(n) for by, kind in inputs[rank] if by == rank
    }
    return [
        Rule(line.at, line.tests, action, kind, to)
        for line in _shared(lines, hears_itself)
        for action, kind, to in line.actions
    ]


def _effects(rule: Rule, rank: int) -> list[_Effect]:
    if rule.action is Action.DELIVER:
        return [_Effect(Action.DELIVER)]
    return [_Effect(rule.action, rule.type, target) for target in ranks(rule.targets(rank))]


def _is_read(effect: _Effect, rank: int, inputs: list[set[Signal]]) -> bool:
    return effect.action is Action.DELIVER or (rank, effect.type) in inputs[effect.target]


def _arriving(own: list[list[Rule]]) -> list[set[Signal]]:
    """What each node gets in the run without faults."""
    heard: list[dict[int, int]] = [defaultdict(int) for _ in own]
    waiting = [(rank, rule) for rank, rules in enumerate(own) for rule in rules if rule.to]
    while firing := {
        (rank, rule)
        for rank, rule in waiting
        if all((heard[rank][kind] & senders).bit_count() >= count for kind, count, senders in rule.tests)
    }:
        waiting = [pair for pair in waiting if pair not in firing]
        for rank, rule in firing:
            for target in ranks(rule.targets(rank)):
                heard[target][rule.type] |= 1 << rank
    return [{(sender, kind) for kind, senders in got.items() for sender in ranks(senders)} for got in heard]


def _letters(nodes: list[_Node]) -> dict[Signal, int]:
    """A test counts one type, so signals that are counted together get one letter where they can.

    Two signals of one sender cannot share a letter, as they would then share a lock.
    """
    wishes: dict[tuple[Signal, Signal], int] = defaultdict(int)
    for node in nodes:
        for signals in node.alike():
            for place, signal in enumerate(signals):
                for other in signals[:place]:
                    wishes[other, signal] += 1
    group = {signal: frozenset([signal]) for node in nodes for signal in node.inputs}
    for one, other in sorted(wishes, key=lambda pair: (-wishes[pair], pair)):
        joined = group[one] | group[other]
        if len({sender for sender, _ in joined}) == len(joined):
            group.update(dict.fromkeys(joined, joined))
    letter: dict[Signal, int] = {}
    for members in sorted(set(group.values()), key=lambda members: (-len(members), min(members))):
        senders = {sender for sender, _ in members}
        taken = {number for (sender, _), number in letter.items() if sender in senders}
        letter.update(dict.fromkeys(members, next(number for number in counting() if number not in taken)))
    return letter


_Actions = tuple[tuple[Action, int, int], ...]


class _Line(NamedTuple):
    at: int
    tests: tuple[Test, ...]
    actions: _Actions


def _actions(effects: list[_Effect], rank: int, letter: dict[Signal, int]) -> _Actions:
    targets: dict[tuple[Action, int], int] = defaultdict(int)
    for action, kind, target in effects:
        if action is Action.DELIVER:
            targets[action, 0] = 0
        else:
            targets[action, letter[rank, kind]] |= 1 << target
    return tuple(sorted((action, kind, to) for (action, kind), to in targets.items()))


def _shared(lines: list[_Line], hears_itself: set[Signal]) -> list[_Line]:
    """Join the lines of different nodes.

    A node that neither writes to itself nor counts itself may do either one for free. That often makes its
    line equal to another's.
    """
    chosen = lines
    for liberty in (_counting_itself, _writing_to_itself):
        # A node takes one liberty at most, or it would count what it writes.
        settled = {old.at for old, plain in zip(chosen, lines, strict=True) if old != plain}
        trial = [line if line.at in settled else liberty(line, hears_itself) for line in chosen]
        for at in dict.fromkeys(line.at for line in lines):
            without = [old if old.at == at else new for old, new in zip(chosen, trial, strict=True)]
            if len(_joined(without)) <= len(_joined(trial)):
                trial = without
        chosen = min(chosen, trial, key=lambda some: len(_joined(some)))
    return [_Line(at, *rest) for rest, at in _joined(chosen).items()]


def _joined(lines: list[_Line]) -> dict[tuple[tuple[Test, ...], _Actions], int]:
    joined: dict[tuple[tuple[Test, ...], _Actions], int] = defaultdict(int)
    for at, tests, actions in lines:
        joined[tests, actions] |= at
    return joined


def _counting_itself(line: _Line, hears_itself: set[Signal]) -> _Line:
    rank = line.at.bit_length() - 1
    tests = [
        test._replace(senders=test.senders | line.at)
        if test.senders != ORIGIN and (rank, test.type) not in hears_itself
        else test
        for test in line.tests
    ]
    return line._replace(tests=tuple(sorted(tests)))


def _writing_to_itself(line: _Line, hears_itself: set[Signal]) -> _Line:
    rank = line.at.bit_length() - 1
    actions = [
        (action, kind, to | line.at if to and (rank, kind) not in hears_itself else to)
        for action, kind, to in line.actions
    ]
    return line._replace(actions=tuple(actions))
