"""Gives bare rules the roles that they need, and writes them as a file that an engineer can resize.

A listener is a node that sends nothing. Listeners come last, in a role that is written as `remaining`.
"""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from itertools import groupby
from string import ascii_uppercase

from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Role, Rule, Test, mask, ranks, split
from rbfoundry.language.cost import Cost
from rbfoundry.language.printer import render

LISTENERS = "listeners"


def listeners(n: int, rules: Iterable[Rule]) -> int:
    """The nodes other than the origin that have no rule to send anything."""
    silent = (1 << n) - 1 & ~ORIGIN
    for rule in rules:
        if rule.action is not Action.DELIVER:
            silent &= ~rule.at
    return silent


def moved(rules: Iterable[Rule], order: Sequence[int]) -> list[Rule]:
    """The rules after rank `order[i]` has become rank `i`. A rank that is left out goes, with its rules."""

    def move(nodes: int) -> int:
        return mask(new for new, old in enumerate(order) if nodes >> old & 1)

    result = []
    for rule in rules:
        tests = tuple(test._replace(senders=move(test.senders)) for test in rule.tests)
        rule = rule._replace(at=move(rule.at), tests=tests, to=move(rule.to))
        acts = rule.to or rule.action is Action.DELIVER
        if rule.at and acts and all(test.count <= test.senders.bit_count() for test in tests):
            result.append(rule)
    return result


def _parts(n: int, rules: Sequence[Rule]) -> tuple[int, ...]:
    sets = {ORIGIN} | {rule.at for rule in rules} | {rule.to for rule in rules}
    sets.update(test.senders for rule in rules for test in rule.tests)
    return split((1 << n) - 1, sets)


def role_order(n: int, rules: Sequence[Rule]) -> list[int]:
    """For each rank that `with_roles` gives, the rank that it had."""
    if any(rule.next for rule in rules):
        return list(range(n))
    silent = listeners(n, rules)
    last = sorted(_parts(n, rules), key=lambda part: (part & silent).bit_count())
    return [rank for part in last for rank in ranks(part)]


def with_roles(n: int, rules: Sequence[Rule]) -> Protocol:
    """The same protocol with as few roles as its rules allow, and types lettered in order of first use.

    Ranks change so that like nodes are neighbours, unless a rule uses `next`.
    """
    order, silent = role_order(n, rules), listeners(n, rules)
    owner = {rank: part for part in _parts(n, rules) for rank in ranks(part)}
    runs = [(part, mask(run)) for part, run in groupby(range(n), lambda new: owner[order[new]])]
    roles = [Role(f"r{number}", members) for number, (_, members) in enumerate(runs)]
    roles[0] = Role("origin", ORIGIN)
    if len(roles) == 2:
        roles[1] = roles[1]._replace(name="others")
    elif runs[-1][0] & silent:
        roles[-1] = roles[-1]._replace(name=LISTENERS)
    types, lettered = _lettered(moved(rules, order))
    return Protocol("protocol", n, types, tuple(roles), lettered)


def _lettered(rules: Sequence[Rule]) -> tuple[tuple[str, ...], tuple[Rule, ...]]:
    numbers: dict[int, int] = {}

    def number(kind: int) -> int:
        return numbers.setdefault(kind, len(numbers))

    lettered = tuple(
        rule._replace(
            tests=tuple(Test(number(kind), count, senders) for kind, count, senders in rule.tests),
            type=0 if rule.action is Action.DELIVER else number(rule.type),
        )
        for rule in rules
    )
    return tuple(ascii_uppercase[: len(numbers)]), lettered


def written(protocol: Protocol, cost: Cost) -> str:
    """The text of a protocol from `with_roles`, named after its size and cost."""
    text = render(replace(protocol, name=f"n{protocol.n}-{cost.messages}-messages-{cost.steps}-steps"))
    size = protocol.roles[-1].members.bit_count()
    return text.replace(f"\nrole {LISTENERS} = {size}\n", f"\nrole {LISTENERS} = remaining\n")
