"""Makes near-miss protocols: seeded random walks that keep to verified protocols and try small edits.

A walk is steered by the re-checker alone, so the cases do not depend on the checker under test.
"""

import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from enum import StrEnum
from functools import cache

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.recheck import Recheck, recheck
from testbed.known import ANSWERS, DATA
from testbed.records import RECORDS

SIZES = (4, 4, 4, 5, 5, 5, 6, 6, 7, 7, 7, 8, 8, 9, 9, 10, 11, 12, 13, 14, 15, 16, 16)
FAULTS = (
    (1, 0),
    (1, 0),
    (1, 0),
    (2, 0),
    (2, 0),
    (3, 0),
    (0, 1),
    (0, 2),
    (0, 3),
    (1, 1),
    (1, 1),
    (1, 2),
    (2, 1),
)
TINY_SIZES = (2, 3, 3)
MOST_RULES = 14
MOST_ROLES = 5
RECHECK_SECONDS = 60

COMMITTEE = """protocol committee
role core = 3*f
role rest = remaining
on broadcast: send INIT to core, deliver
at core on INIT from origin: send ECHO to core
at core on ECHO from 2*f of core: send READY to others
at core on READY from f+1 of core: send READY to others
at others on READY from 2*f of core: deliver
"""
SPOKESMEN = """protocol spokesmen
role core = 3*f
role rest = remaining
on broadcast: send INIT to core, deliver
at core on INIT from origin: send ECHO to core
at core on ECHO from 2*f of core: send READY to core
at core on READY from f+1 of core: send READY to core
at core on READY from 2*f of core: deliver, send DONE to rest
at rest on DONE from f+1 of core: deliver, relay DONE to next f of rest
"""
ACKED_RING = """protocol acked-ring
on broadcast: send M to others
on M from all: send M to next 2*f of all
on M from f of all: deliver
"""
TWO_LOCKS = """protocol two-locks
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+f)/2+1 of all: relay READY to all, relay ECHO to others
on READY from f+1 of all and ECHO from f+1 of all: send READY to all
on READY from 2*f+1 of all: deliver
"""


class Start(StrEnum):
    """Where a walk begins."""

    ROLES = "a few roles"
    TINY = "2 or 3 nodes"  # where the literal search can exhaust its states
    RECORD = "a record, with one role a node"
    SCATTERED = "random edits, with one role a node"


Roles = frozenset[int]
"""Indexes into `Draft.sizes`, where 0 is the origin."""


@dataclass(frozen=True)
class Test:
    type: int
    count: int
    senders: Roles


@dataclass(frozen=True)
class Rule:
    at: Roles
    tests: tuple[Test, ...]
    action: str
    type: int
    to: Roles
    hops: int


@dataclass(frozen=True)
class Draft:
    sizes: tuple[int, ...]
    rules: tuple[Rule, ...]
    model: Model

    def text(self, rng: random.Random) -> str:
        """The draft as a file, with its numbers spelled in different ways to test both readers."""
        n, f = self.model.n, self.model.f

        def number(k: int) -> str:
            return rng.choice(
                [f"{k}"] * 5 + [f"n-{n}+{k}", f"({2 * k + 1}+2*f)/2 - f", f"{k + 1}+(0-1)/(f+1)"]
            )

        def nodes(roles: Roles) -> str:
            if roles >= set(range(1, len(self.sizes))):
                return "all" if 0 in roles else "others"
            return "+".join(f"r{role}" if role else "origin" for role in sorted(roles))

        lines = [f"protocol near-miss  # n = {n}, f = {f}"]
        lines += [f"role r{role} = {number(size)}" for role, size in enumerate(self.sizes) if role]
        for rule in self.rules:
            tests = " and ".join(
                f"T{t.type} from {number(t.count)} of {nodes(t.senders)}" for t in rule.tests
            )
            hops = f"next {number(rule.hops)} of " if rule.hops else ""
            message = "" if rule.action == "deliver" else f" T{rule.type} to {hops}{nodes(rule.to)}"
            trigger = f"at {nodes(rule.at)} on {tests}" if tests else "on broadcast"
            lines.append(f"{trigger}: {rule.action}{message}")
        return "\n".join(lines) + "\n"


def _draft(text: str, model: Model) -> Draft:
    protocol = parse(text, model)
    members = [role.members for role in protocol.roles if role.members]

    def roles(mask: int) -> Roles:
        return frozenset(index for index, role in enumerate(members) if role & mask)

    rules = tuple(
        Rule(
            roles(rule.at),
            tuple(Test(test.type, test.count, roles(test.senders) or roles(-1)) for test in rule.tests),
            rule.action.name.lower(),
            max(rule.type, 0),
            roles(rule.to) or roles(-1),
            rule.next,
        )
        for rule in protocol.rules
        if rule.at
    )
    return Draft(tuple(role.bit_count() for role in members), rules, model)


def _one_role_a_node(draft: Draft) -> Draft:
    owners = [role for role, size in enumerate(draft.sizes) for _ in range(size)]

    def nodes(roles: Roles) -> Roles:
        return frozenset(rank for rank, role in enumerate(owners) if role in roles)

    return _with_roles(draft, (1,) * len(owners), nodes)


def _with_roles(draft: Draft, sizes: tuple[int, ...], renamed: Callable[[Roles], Roles]) -> Draft:
    rules = tuple(
        replace(
            rule,
            at=renamed(rule.at),
            to=renamed(rule.to),
            tests=tuple(replace(test, senders=renamed(test.senders)) for test in rule.tests),
        )
        for rule in draft.rules
    )
    return replace(draft, sizes=sizes, rules=rules)


def _near(rng: random.Random, draft: Draft, roles: Roles) -> Roles:
    everyone = frozenset(range(len(draft.sizes)))
    return rng.choice([roles ^ {rng.choice(sorted(everyone))}] * 4 + [everyone, everyone - {0}]) or everyone


def _edit_rule(rng: random.Random, draft: Draft, rule: Rule) -> Rule:
    tests = [test for other in draft.rules for test in other.tests] or [Test(0, 1, frozenset({0}))]
    some_type = rng.randint(0, min(5, 1 + max(other.type for other in draft.rules)))
    step = rng.choice((-1, 1, -1, 1, -2, 2))
    choices = [
        replace(rule, at=_near(rng, draft, rule.at)),
        replace(rule, tests=(*rule.tests[:2], replace(rng.choice(tests), count=rng.randint(1, 3)))),
        replace(rule, action=rng.choice(("send", "relay", "deliver")), type=some_type),
    ]
    if rule.action != "deliver":
        reach = sum(draft.sizes[role] for role in rule.to)
        hops = max(0, rule.hops + step) if rule.hops else max(1, reach - rng.randint(1, 4))
        choices += [
            replace(rule, to=_near(rng, draft, rule.to)),
            replace(rule, action="send" if rule.action == "relay" else "relay"),
            replace(rule, hops=hops) if rule.hops or rng.random() < 0.4 else replace(rule, type=some_type),
        ]
    if rule.tests:
        test, *rest = rng.sample(rule.tests, len(rule.tests))
        edits = [replace(test, count=max(1, test.count + step))] * 3
        edits += [replace(test, senders=_near(rng, draft, test.senders)), replace(test, type=some_type)]
        choices += [replace(rule, tests=(edit, *rest)) for edit in edits]
        choices.append(replace(rule, tests=tuple(rest) or (rng.choice(tests),)))
    return rng.choice(choices)


def _split_role(rng: random.Random, draft: Draft) -> Draft:
    role = rng.randrange(1, len(draft.sizes))
    if draft.sizes[role] < 2 or len(draft.sizes) > MOST_ROLES:
        return draft
    first = rng.randint(1, draft.sizes[role] - 1)

    def widen(roles: Roles) -> Roles:
        return frozenset({r for r in roles if r <= role} | {r + 1 for r in roles if r >= role})

    sizes = (*draft.sizes[:role], first, draft.sizes[role] - first, *draft.sizes[role + 1 :])
    return _with_roles(draft, sizes, widen)


def _edit_group(rng: random.Random, draft: Draft) -> Draft:
    sizes, model = list(draft.sizes), draft.model
    if rng.random() < 0.5:
        for change in rng.choice(((1,), (-1,), (1, -1))):
            role = rng.randrange(1, len(sizes))
            sizes[role] = max(0, sizes[role] + change)
        fits = sum(sizes) in (SIZES if model.n in SIZES else TINY_SIZES) and sum(sizes) > model.f
        return replace(draft, sizes=tuple(sizes), model=replace(model, n=sum(sizes))) if fits else draft
    liars, crashes = rng.choice(
        [pair for pair in FAULTS if model.f - 1 <= sum(pair) <= min(model.f + 1, model.n)]
    )
    # Losing a liar makes nearly every edit harmless, and a walk that drifted there would stay.
    if liars < model.liars and liars + crashes <= model.f:
        liars, crashes = model.liars, model.crashes
    return replace(draft, model=Model(model.n, liars, crashes, crashes > 0 and rng.random() < 0.5))


def mutate(rng: random.Random, draft: Draft) -> Draft:
    """One small edit, which may come after splitting a role so that it can tell the halves apart."""
    if rng.random() < 0.15:
        draft = _split_role(rng, draft)
    kind = rng.random()
    if kind < 0.1:
        return _edit_group(rng, draft)
    rules = list(draft.rules)
    rule = rules.pop(rng.randrange(len(rules)))
    per_node = len(draft.sizes) > MOST_ROLES + 1
    if per_node and len(rule.at) > 1 and rng.random() < 0.5:  # the edit is for one node alone
        one = frozenset({rng.choice(sorted(rule.at))})
        rules.append(replace(rule, at=rule.at - one))
        rule = replace(rule, at=one)
    if kind > 0.2 or not rules:
        rules.append(_edit_rule(rng, draft, rule))
    if kind > 0.82 and (per_node or len(rules) < MOST_RULES):
        rules.append(rule)
    return replace(draft, rules=tuple(rules))


def neighbours(seed: str, text: str, model: Model, count: int) -> Iterator[tuple[str, Model]]:
    """Mutants that are each one to three edits from this protocol."""
    rng, draft = random.Random(seed), _draft(text, model)
    for _ in range(count):
        mutant = draft
        for _ in range(rng.randint(1, 3)):
            mutant = mutate(rng, mutant)
        yield mutant.text(rng), mutant.model


def second_opinion(text: str, model: Model) -> Recheck:
    return recheck(text, model.n, model.liars, model.crashes, model.uniform, seconds=RECHECK_SECONDS)


@cache
def found_protocols() -> list[tuple[str, Model]]:
    """The verified ones among the known answers."""
    return [(a["source"], Model.parse(a["n"], a["fault"])) for a in ANSWERS if a["verdict"] == "verified"]


@cache
def _families() -> list[str]:
    textbook = [path.read_text() for path in sorted((DATA / "protocols").glob("*.rbp"))]
    return [*textbook, COMMITTEE, COMMITTEE, SPOKESMEN, ACKED_RING, TWO_LOCKS]


def _verified_start(rng: random.Random, tiny: bool) -> Draft:
    families, found = _families(), found_protocols()
    if not tiny and rng.random() < 0.35:
        return _draft(*rng.choice(found))
    while True:
        liars, crashes = rng.choice(FAULTS)
        n = rng.choice(TINY_SIZES if tiny else SIZES)
        if n <= (liars + crashes if tiny or not liars else 3 * liars + 2 * crashes):
            continue
        model = Model(n, liars, crashes, crashes > 0 and rng.random() < 0.5)
        for text in rng.sample(families, len(families)):
            try:
                draft = _draft(text, model)
            except InputError:
                continue
            if second_opinion(text, model).outcome == "verified":
                return draft


def _start(rng: random.Random, start: Start) -> Draft:
    if start is Start.RECORD:
        record = rng.choice(RECORDS)
        return _one_role_a_node(_draft(record.source, rng.choice(record.models)))
    draft = _verified_start(rng, start is Start.TINY)
    return _one_role_a_node(draft) if start is Start.SCATTERED else draft


def walk(seed: str, length: int, start: Start = Start.ROLES) -> Iterator[tuple[str, Model, Recheck]]:
    """Up to `length` mutants, each an edit or two from a verified protocol, with the re-checker's answers."""
    rng = random.Random(seed)
    current = _start(rng, start)
    wandering = 1.0 if start is Start.SCATTERED else 0.15
    seen, messages = {current}, math.inf
    for _ in range(length):
        mutant = mutate(rng, current)
        if rng.random() < 0.4:
            mutant = mutate(rng, mutant)
        if mutant in seen:
            continue
        seen.add(mutant)
        text = mutant.text(rng)
        answer = second_opinion(text, mutant.model)
        yield text, mutant.model, answer
        # Follow edits that save messages, and few others: slack would keep later edits far from the edge.
        # A scattering walk follows them all, until no two nodes are alike.
        saved = answer.messages is not None and answer.messages < messages
        if answer.outcome == "verified" and (saved or rng.random() < wandering):
            current, messages = mutant, answer.messages
