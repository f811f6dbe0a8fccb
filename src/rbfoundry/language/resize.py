"""Carries a protocol to a group of another size, by adding or dropping listeners.

It only proposes. Some of the ways are always right (journal/proof/bounds.md, "Adding nodes") and some are
merely often right and cheaper, so each text still needs its own verdict.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.protocol import Action, Protocol, Rule, Test, mask, ranks
from rbfoundry.language.cost import Cost, cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.roles import listeners, moved, with_roles, written
from rbfoundry.language.theorems import lower_bound

_IMITATED = 3  # nodes whose way of delivering is tried for the new listeners


class Resized(NamedTuple):
    """Not proven. `steps` is the worst under the models."""

    messages: int
    steps: int
    source: str


def resized(source: str, n: int, models: Sequence[Model]) -> list[Resized]:
    """Texts for the group of `models`, cheapest first, from one for `n` nodes. They are signed if it is."""
    size, worst = models[0].n, max(models, key=lambda model: model.f)
    protocol = parse(source, replace(worst, n=n))
    if size == n:
        messages, steps = cost(protocol, worst)
        return [] if steps is None else [Resized(messages, steps, source)]
    found = []
    for rules in _grown(protocol, models) if size > n else _shrunk(protocol, size):
        candidate = replace(with_roles(size, rules), signed=protocol.signed)
        try:
            messages, steps = cost(candidate, worst)
            text = written(candidate, Cost(messages, steps))
            parse(text, models[0])
        except InputError:  # It has outgrown a limit of the language.
            continue
        if steps is None or any(floodable(candidate, model) for model in models):
            continue
        least = lower_bound(models, steps, protocol.signed)
        if least is not None and messages >= least:
            found.append(Resized(messages, steps, text))
    return sorted(dict.fromkeys(found), key=lambda one: (one.messages, one.steps))


def large_enough(models: Sequence[Model], max_steps: int | None, signed: bool = False) -> int:
    """The size from which a group is taken to hold the best voters, so that larger ones only add listeners.

    It is a rule of thumb: the fewest nodes possible, and one more for each liar.
    """
    faults, liars = max(model.f for model in models), max(model.liars for model in models)
    groups = ([replace(model, n=n) for model in models] for n in range(faults + 2, MAX_NODES + 1))
    possible = (group[0].n for group in groups if lower_bound(group, max_steps, signed) is not None)
    return next(possible, MAX_NODES) + max(liars, 1)


def savings(protocol: Protocol) -> tuple[int, ...] | None:
    """What dropping each listener would save at most, largest first. None for a ring."""
    if protocol.uses_next:
        return None
    silent = ranks(listeners(protocol.n, protocol.rules))
    return tuple(sorted((len(_signals_to(protocol, rank)) for rank in silent), reverse=True))


def _shrunk(protocol: Protocol, size: int) -> Iterator[list[Rule]]:
    """Drop the listeners that are sent most. A ring has none, and may simply close sooner."""
    surplus = protocol.n - size
    silent = ranks(listeners(protocol.n, protocol.rules))
    if len(silent) >= surplus:
        dropped = sorted(silent, key=lambda rank: -len(_signals_to(protocol, rank)))[:surplus]
        yield moved(protocol.rules, [rank for rank in range(protocol.n) if rank not in dropped])
    elif protocol.uses_next:
        yield moved(protocol.rules, range(size))


def _grown(protocol: Protocol, models: Sequence[Model]) -> Iterator[list[Rule]]:
    n, size = protocol.n, models[0].n
    new = mask(range(n, size))
    f, liars = max(model.f for model in models), max(model.liars for model in models)
    if protocol.uses_next:  # A ring grows by more nodes like its last.
        yield moved(protocol.rules, [*range(n), *[n - 1] * (size - n)])

    # A twin of a listener comes first, since it is right whenever the listener is.
    silent = listeners(n, protocol.rules)
    examples = [ranks(part)[-1] for part in protocol.classes()]
    examples = [rank for rank in examples if all(rule.tests for rule in _delivering(protocol, 1 << rank))]
    examples.sort(key=lambda rank: (not silent >> rank & 1, len(_signals_needed(protocol, rank))))
    for rank in examples[:_IMITATED]:
        yield _imitating(protocol, rank, new)

    # One more than the liars vouches for the value. One more than all faults is needed where the delivery
    # of a node that then crashes proves nothing about the others.
    for count in sorted({liars + 1, f + 1}):
        if count + f <= n:
            yield _told(protocol, count, count + f, new)
    # A signed value can be forged only by liars that include the origin, so one teller fewer may do.
    if protocol.signed and liars and liars + f < n:
        yield _told(protocol, liars, liars + f, new, first=1)


def _signals_to(protocol: Protocol, rank: int) -> set[tuple[int, int]]:
    """Each sender and type that a rule would send to `rank`."""
    return {
        (sender, rule.type)
        for rule in protocol.rules
        if rule.to >> rank & 1
        for sender in ranks(rule.at)
        if rule.targets(sender) >> rank & 1
    }


def _signals_needed(protocol: Protocol, rank: int) -> set[tuple[int, int]]:
    """Those that its `deliver` rules count."""
    tests = [test for rule in _delivering(protocol, 1 << rank) for test in rule.tests]
    return {
        (sender, kind)
        for sender, kind in _signals_to(protocol, rank)
        if any(test.type == kind and test.senders >> sender & 1 for test in tests)
    }


def _delivering(protocol: Protocol, nodes: int) -> list[Rule]:
    return [rule for rule in protocol.rules if rule.action is Action.DELIVER and rule.at & nodes]


def _imitating(protocol: Protocol, rank: int, new: int) -> list[Rule]:
    """The new nodes deliver as `rank` does, and are sent what it needs for that."""
    needed, rules = _signals_needed(protocol, rank), []
    for rule in protocol.rules:
        if rule.action is Action.DELIVER:
            rules.append(rule._replace(at=rule.at | new) if rule.at >> rank & 1 else rule)
            continue
        senders = mask(
            sender
            for sender in ranks(rule.at)
            if (sender, rule.type) in needed and rule.targets(sender) >> rank & 1
        )
        if senders == rule.at and not rule.next:
            rules.append(rule._replace(to=rule.to | new))
        else:
            rules += [rule, rule._replace(at=senders, to=new, next=0)] if senders else [rule]
    return rules


def _told(protocol: Protocol, count: int, tellers: int, new: int, first: int = 0) -> list[Rule]:
    """Lemma 5: the nodes from `first` on with fewest `deliver` rules tell the new ones what they deliver."""
    by_brevity = sorted(range(first, protocol.n), key=lambda rank: len(_delivering(protocol, 1 << rank)))
    chosen, done = mask(by_brevity[:tellers]), len(protocol.types)
    telling = [
        Rule(rule.at & chosen, rule.tests, Action.RELAY, done, new) for rule in _delivering(protocol, chosen)
    ]
    return [*protocol.rules, *telling, Rule(new, (Test(done, count, chosen),), Action.DELIVER)]
