"""Makes a protocol readable: fewer rules, like nodes in one role, and the listeners last.

It is as untrusted as the rest of the search. What it returns is what the two checkers are then given.
"""

import math
import time
from collections.abc import Callable, Iterator, Sequence

from rbfoundry.core.protocol import MAX_RULES, MAX_TESTS, Action, Protocol, Rule, Test
from rbfoundry.language.roles import listeners, with_roles
from rbfoundry.search.tidy.restate import restated

Accept = Callable[[Protocol], bool]
"""Whether a protocol is right, and no dearer or slower than the one being tidied."""

_Head = tuple[int, tuple[Test, ...]]


def tidy(protocol: Protocol, accept: Accept | None = None, seconds: float = math.inf) -> Protocol:
    """Without `accept`, only changes that keep a verified protocol verified are made.

    With it, bolder ones are tried too, for about `seconds`.
    """
    deadline, n = time.monotonic() + seconds, protocol.n
    best = min(with_roles(n, protocol.rules), _shortest(n, protocol.rules) or protocol, key=length)
    refused: set[tuple[Rule, ...]] = set()
    improved, skip = accept is not None, 0
    while improved and accept:
        improved, guesses = False, list(_guesses(best))
        # Go on where the last gain was, since the guesses before it have just failed.
        for index in (*range(skip, len(guesses)), *range(min(skip, len(guesses)))):
            if time.monotonic() > deadline:
                break
            shorter = _shortest(n, guesses[index])
            if shorter is None or length(shorter) >= length(best) or shorter.rules in refused:
                continue
            if accept(shorter):
                best, improved, skip = shorter, True, index
                break
            refused.add(shorter.rules)
    return best


def length(protocol: Protocol) -> tuple[int, int, int]:
    """Its lines of roles and rules; then its tests and its actions."""
    heads = _lines(protocol)
    roles = sum(role.name != "others" for role in protocol.roles[1:])
    return roles + len(heads), sum(len(tests) for _, tests in heads), len(protocol.rules)


def _shortest(n: int, rules: Sequence[Rule]) -> Protocol | None:
    again = restated(n, rules)
    if not again or len(again) > MAX_RULES or any(len(rule.tests) > MAX_TESTS for rule in again):
        return None
    return with_roles(n, again)


def _lines(protocol: Protocol) -> dict[_Head, list[Rule]]:
    lines: dict[_Head, list[Rule]] = {}
    for rule in protocol.rules:
        lines.setdefault((rule.at, rule.tests), []).append(rule)
    return lines


def _guesses(protocol: Protocol) -> Iterator[list[Rule]]:
    """Changes that often leave a found protocol right, those that save most first."""
    lines = {head: rules for head, rules in _lines(protocol).items() if head[1]}

    def replacing(head: _Head, rules: list[Rule]) -> list[Rule]:
        return [rule for rule in protocol.rules if (rule.at, rule.tests) != head] + rules

    yield from _like_listeners(protocol)
    yield from _fewer_types(protocol)
    for head in lines:
        yield replacing(head, [])
    for (at, tests), rules in lines.items():
        for place in range(len(tests) if len(tests) > 1 else 0):
            fewer = tests[:place] + tests[place + 1 :]
            yield replacing((at, tests), [rule._replace(tests=fewer) for rule in rules])
    for (at, tests), rules in lines.items():
        delivers = all(rule.action is Action.DELIVER for rule in rules)
        for (other_at, other), theirs in lines.items():
            shares = other_at & at or (delivers and theirs[-1].action is Action.DELIVER)
            if shares and other != tests:
                yield replacing((at, tests), [rule._replace(tests=other) for rule in rules])


def _like_listeners(protocol: Protocol) -> Iterator[list[Rule]]:
    """One role of listeners does as another, and is sent the same."""
    silent = listeners(protocol.n, protocol.rules)
    roles = [role.members for role in protocol.roles if role.members & silent]

    def like(nodes: int, role: int, model: int) -> int:
        return nodes | role if nodes & model else nodes & ~role

    for role in roles:
        for model in (other for other in roles if other != role):
            yield [r._replace(at=like(r.at, role, model), to=like(r.to, role, model)) for r in protocol.rules]


def _fewer_types(protocol: Protocol) -> Iterator[list[Rule]]:
    """A node sends one of its types in place of another, so that the two share a lock."""
    for rank in range(protocol.n):
        kinds = {rule.type for rule in protocol.rules if rule.at >> rank & 1 and rule.to}
        for old in kinds:
            for new in kinds - {old}:
                yield [again for rule in protocol.rules for again in _retyped(rule, 1 << rank, old, new)]


def _retyped(rule: Rule, node: int, old: int, new: int) -> Iterator[Rule]:
    """The rule, and beside it the ways in which it holds with the node's message under its new type."""
    triggers: list[tuple[Test, ...]] = [()]
    for test in rule.tests:
        ways: list[tuple[Test, ...]] = [(test,)]
        if test.type == old and test.senders & node:
            rest = (Test(old, test.count - 1, test.senders & ~node),) * (test.count > 1)
            ways.append((*rest, Test(new, 1, node)))
        triggers = [trigger + way for trigger in triggers for way in ways]
    for tests in triggers:
        if rule.to and rule.type == old and rule.at & node:
            yield rule._replace(tests=tests, at=node, type=new)
            yield rule._replace(tests=tests, at=rule.at & ~node)
        else:
            yield rule._replace(tests=tests)
