"""Rewrites rules so that it no longer shows how they were split, repeated or ordered.

Ranks and types keep their numbers. Every node is allowed exactly the same steps before and after.
"""

from collections.abc import Collection, Iterator

from rbfoundry.core.protocol import Action, Protocol, Rule, Test, split

_Effect = tuple[Action, int, int, int]  # action, type, next, and the set of a `next`
_Trigger = tuple[Test, ...]
_Reach = dict[int, int]  # a part of the group -> the nodes it sends to, or 1 if the effect has no plain `to`


def normal_rules(protocol: Protocol) -> list[Rule]:
    """One rule for each trigger, effect and distinct `to` set, without what never fires or only repeats."""
    parts = split(protocol.everyone, {rule.at for rule in protocol.rules})
    effects: dict[_Effect, dict[_Trigger, _Reach]] = {}
    for at, tests, action, kind, to, neighbours in protocol.rules:
        if (action is not Action.DELIVER and not to) or any(t.count > t.senders.bit_count() for t in tests):
            continue
        triggers = effects.setdefault((action, kind, neighbours, to if neighbours else 0), {})
        reach = triggers.setdefault(_strongest(tests), {})
        for part in parts:
            if part & at:
                reach[part] = reach.get(part, 0) | (1 if neighbours or action is Action.DELIVER else to)

    rules = []
    for (action, kind, neighbours, ring), triggers in effects.items():
        plain = not neighbours and action is not Action.DELIVER
        for tests, weaker in _weaker(triggers):
            senders: dict[int, int] = {}
            for part, to in triggers[tests].items():
                for other in weaker:
                    to &= ~triggers[other].get(part, 0)
                if to:
                    senders[to] = senders.get(to, 0) | part
            rules += [
                Rule(at, tests, action, kind, to if plain else ring, neighbours) for to, at in senders.items()
            ]
    return rules


def _strongest(tests: tuple[Test, ...]) -> tuple[Test, ...]:
    """The tests in order, keeping the highest count for each type and set."""
    if len(tests) < 2:
        return tests
    return tuple(sorted({(test.type, test.senders): test for test in sorted(tests)}.values()))


def _weaker(triggers: Collection[_Trigger]) -> Iterator[tuple[_Trigger, list[_Trigger]]]:
    """Each trigger, with the others whose every test it repeats, exactly or with a higher count."""
    by_first: dict[tuple[int, int], list[_Trigger]] = {}
    for tests in filter(None, triggers):
        by_first.setdefault((tests[0].type, tests[0].senders), []).append(tests)
    for tests in triggers:
        counts = {(test.type, test.senders): test.count for test in tests}
        near = (other for counted in counts for other in by_first.get(counted, ()) if other != tests)
        yield tests, [one for one in near if all(counts.get((t.type, t.senders), 0) >= t.count for t in one)]
