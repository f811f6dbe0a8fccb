"""Which rules can bear on a delivery, and the order in which to decide them. Knows nothing of faults.

A node's sends of a type matter if a deliver rule, or a rule whose sends matter, can count them. The others
can change no delivery and are dropped, as are rules with a count above their set's size. Merging rules allows
every node the same moves as before. Traces are built and replayed with all the rules.

The kernel also uses implied triggers. `T from k of S` implies `T from j of R` when k, less the members of S
outside R, is at least j. So a promise that only one trigger can keep makes the triggers that it implies hold
in `least`, and a trigger that must not hold keeps those that imply it out of `most`.
"""

from collections.abc import Sequence
from functools import reduce
from operator import or_

from rbfoundry.core.protocol import MAX_RULES, Action, Rule, ranks


def relevant(rules: Sequence[Rule], types: int) -> list[Rule]:
    """The rules, each kept only at the nodes where it can lead to a delivery.

    A node's rules for one type share a lock, so they stay or go together.
    """
    rules = [rule for rule in rules if all(test.count <= test.senders.bit_count() for test in rule.tests)]
    matters = [0] * types  # by type: the nodes whose sends of it some relevant test counts
    senders_of = [[rule for rule in rules if rule.type == kind and rule.to] for kind in range(types)]
    followed = [0] * len(rules)  # by rule: the nodes at which its tests have been followed up
    while True:
        before = list(followed)
        for index, reader in enumerate(rules):
            readers = reader.at if reader.action is Action.DELIVER else reader.at & matters[reader.type]
            if readers == followed[index]:
                continue
            followed[index] = readers
            reaching: dict[int, int] = {}  # by type: the nodes that may send it to one of them
            for kind, _, senders in reader.tests:
                if kind not in reaching:
                    reaching[kind] = reduce(
                        or_, [rule.at for rule in senders_of[kind] if rule.to & readers], 0
                    )
                matters[kind] |= reaching[kind] & senders
        if followed == before:
            break
    kept = []
    for rule in rules:
        at = rule.at if rule.action is Action.DELIVER else rule.at & matters[rule.type]
        if at:
            kept.append(rule if at == rule.at else rule._replace(at=at))
    return kept


def merged(rules: Sequence[Rule]) -> list[Rule]:
    """The same steps in fewer rules, so that there are fewer questions, and nodes that are alike look alike.

    A node's rules with one trigger, action and type become one that sends to all their targets, unless they
    use `next`. Rules that differ only in where they run become one too.
    """
    groups: dict[Rule, list[Rule]] = {}
    for rule in rules:
        shape = rule._replace(at=0, tests=tuple(sorted(rule.tests)), to=rule.to if rule.next else 0)
        groups.setdefault(shape, []).append(rule)
    fewer = []
    for shape, group in groups.items():
        if len(group) == 1:
            fewer += group
            continue
        targets: dict[int, int] = {}  # by rank
        for rule in group:
            for rank in ranks(rule.at):
                targets[rank] = targets.get(rank, 0) | rule.to
        places: dict[int, int] = {}  # by set of targets
        for rank, to in targets.items():
            places[to] = places.get(to, 0) | 1 << rank
        joined = [shape._replace(at=at, to=to) for to, at in places.items()]
        fewer += joined
    return fewer if len(fewer) <= MAX_RULES else list(rules)


def upstream_first(rules: Sequence[Rule], types: int) -> list[Rule]:
    """The rules in the order in which messages flow, deliveries last. Any order would be sound."""
    sources = [1 << kind for kind in range(types)]  # by type: the types that can lead to it
    sending = [rule for rule in rules if rule.action is not Action.DELIVER]
    while True:
        before = list(sources)
        for rule in sending:
            for test in rule.tests:
                sources[rule.type] |= sources[test.type]
        if sources == before:
            break
    depths, rounds = [kinds.bit_count() for kinds in sources], _first_rounds(sending, types)

    def place(rule: Rule) -> tuple[int, ...]:
        reads = max([0] + [depths[test.type] for test in rule.tests])
        if rule.action is Action.DELIVER:
            return len(rules) + 1, reads
        counts = sum(test.count for test in rule.tests)
        return rounds.get(rule, len(rules)), depths[rule.type], reads, rule.action is Action.RELAY, counts

    return sorted(rules, key=place)


def _first_rounds(rules: Sequence[Rule], types: int) -> dict[Rule, int]:
    """When each rule first holds in a run without faults, if every message went to every node."""
    rounds: dict[Rule, int] = {}
    sent = [0] * types
    for number in range(len(rules)):
        firing = [
            rule
            for rule in rules
            if rule not in rounds
            and all((sent[kind] & senders).bit_count() >= count for kind, count, senders in rule.tests)
        ]
        if not firing:
            break
        for rule in firing:
            rounds[rule] = number
            sent[rule.type] |= rule.at
    return rounds
