"""Changes that often leave a found protocol right and let it be stated in fewer lines. None is certain."""

from collections.abc import Iterator
from random import Random

from rbfoundry.core.protocol import Action, Protocol, Rule, Test, ranks
from rbfoundry.language.roles import listeners

Head = tuple[int, tuple[Test, ...]]
"""What a line has before its colon."""


def lines_of(protocol: Protocol) -> dict[Head, list[Rule]]:
    lines: dict[Head, list[Rule]] = {}
    for rule in protocol.rules:
        lines.setdefault((rule.at, rule.tests), []).append(rule)
    return lines


def nudged(protocol: Protocol, chance: Random) -> list[Rule]:
    """One small random change, which saves nothing by itself but may let a guess succeed."""
    chosen = chance.choice([rule for rule in protocol.rules if rule.tests])
    place = chance.randrange(len(chosen.tests))
    test, roll = chosen.tests[place], chance.randrange(5)
    if roll == 0 and chosen.to:
        other = chosen._replace(action=Action.SEND if chosen.action is Action.RELAY else Action.RELAY)
        return [other if rule == chosen else rule for rule in protocol.rules]
    if roll <= 2:
        theirs = [rule.tests for rule in protocol.rules if rule.tests and rule.at & chosen.at]
        other = chosen._replace(tests=chance.choice(theirs))
        return [*(rule for rule in protocol.rules if rule != chosen or roll == 1), other]
    count = max(1, test.count + chance.choice((-1, 0, 0, 1)))
    test = Test(test.type, count, test.senders ^ 1 << chance.choice(ranks(protocol.everyone)) * (roll == 3))
    tests = (*chosen.tests[:place], test, *chosen.tests[place + 1 :])
    return [rule._replace(tests=tests) if rule[:2] == chosen[:2] else rule for rule in protocol.rules]


def guesses(protocol: Protocol) -> Iterator[list[Rule]]:
    """Those that save most come first."""
    lines = {head: rules for head, rules in lines_of(protocol).items() if head[1]}

    def replacing(head: Head, rules: list[Rule]) -> list[Rule]:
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
