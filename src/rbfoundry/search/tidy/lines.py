"""A protocol as the lines of its file, in a form that is cheap to edit, to measure and to compare."""

from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.protocol import ORIGIN, Action, Rule, Test, ranks

Act = tuple[Action, int, int]
"""An action, with its type and targets."""
DELIVER: Act = (Action.DELIVER, 0, 0)


class Line(NamedTuple):
    at: int
    tests: tuple[Test, ...]
    acts: tuple[Act, ...]


Lines = tuple[Line, ...]
NOTHING = Line(0, (), ())


def lines_of(rules: Iterable[Rule]) -> Lines:
    return joined(
        Line(rule.at, tuple(sorted(rule.tests)), ((rule.action, rule.type, rule.to),)) for rule in rules
    )


def rules_of(lines: Lines) -> list[Rule]:
    return [Rule(at, tests, *act) for at, tests, acts in lines for act in acts]


def joined(lines: Iterable[Line]) -> Lines:
    """Lines become one if they differ only in their actions, or only in where they run."""
    heads: dict[tuple[int, tuple[Test, ...]], tuple[Act, ...]] = {}
    for at, tests, acts in lines:
        if at and acts:
            heads[at, tests] = united(heads[at, tests] + acts) if (at, tests) in heads else acts
    places: dict[tuple[tuple[Test, ...], tuple[Act, ...]], int] = {}
    for (at, tests), acts in heads.items():
        places[tests, acts] = places.get((tests, acts), 0) | at
    fewer = tuple(Line(at, *rest) for rest, at in places.items())
    return fewer if len(fewer) == len(heads) else joined(fewer)


@lru_cache(maxsize=4096)
def united(acts: tuple[Act, ...]) -> tuple[Act, ...]:
    """One of each action and type, in order, and none that sends to nobody."""
    targets: dict[tuple[Action, int], int] = {}
    for action, kind, to in acts:
        targets[action, kind] = targets.get((action, kind), 0) | to
    return tuple(sorted((*key, to) for key, to in targets.items() if to or key[0] is Action.DELIVER))


def writers(lines: Lines, kind: int, nodes: int) -> int:
    """The nodes that can send this type to any of these."""
    found = 0
    for at, _, acts in lines:
        for _, sent, to in acts:
            if sent == kind and to & nodes:
                found |= at
    return found


def readers(lines: Lines, kind: int, nodes: int) -> int:
    """The nodes that count this type from any of these."""
    found = 0
    for at, tests, _ in lines:
        for counted, _, senders in tests:
            if counted == kind and senders & nodes:
                found |= at
    return found


def roles_of(lines: Lines, atoms: Iterable[int]) -> list[int]:
    """Joins those of `atoms` that no line tells apart. No line may split one. The origin stays first."""
    sets = {ORIGIN}
    for line in lines:
        sets |= _sets_of(line)
    packed = 0
    for nodes in sets:
        packed = packed << MAX_NODES | nodes
    lowest_bits = ((1 << MAX_NODES * len(sets)) - 1) // ((1 << MAX_NODES) - 1)
    roles: dict[int, int] = {}
    for atom in atoms:
        membership = packed >> atom.bit_length() - 1 & lowest_bits
        roles[membership] = roles.get(membership, 0) | atom
    return list(roles.values())


@lru_cache(maxsize=4096)
def _sets_of(line: Line) -> frozenset[int]:
    return frozenset([line.at, *(test.senders for test in line.tests), *(to for _, _, to in line.acts)])


def most_messages(lines: Lines) -> int:
    """What it costs if every line fires."""
    links = 0
    for line in lines:
        links |= _links_of(line)
    return links.bit_count()


@lru_cache(maxsize=4096)
def _links_of(line: Line) -> int:
    """A bit for each type, sender and other receiver."""
    links = 0
    for _, kind, to in line.acts:
        for sender in ranks(line.at):
            links |= (to & ~(1 << sender)) << (kind * MAX_NODES + sender) * MAX_NODES
    return links
