"""Makes near-miss plans for small, uneven networks: a start that is likely to be right, and small edits."""

import json
from dataclasses import replace
from itertools import combinations
from typing import NamedTuple

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Action, Protocol, Role, Rule, Test, mask, ranks
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from testbed.networks import drawing

SIZES = (2, 3, 4, 4, 4, *[5] * 8, *[6] * 6, 7, 7)
MOST_RULES = 9
TRIES_FOR_A_START = 25

AGAINST_CRASHES = (
    """on broadcast: send A to {first}, deliver
    at core on A from all: send A to others
    at others on A from all: deliver""",
    """on broadcast: send A to core, deliver
    at core on A from origin: send B to others
    at {first} on B from core: send B to others
    at others on B from others: deliver""",
    """on broadcast: send A to all
    at {first} on A from all: send A to all
    on A from {a} of all: deliver""",
    """on broadcast: send A to next {a} of others, deliver
    at others on A from all: send A to next {a} of others, deliver""",
)
AGAINST_LIARS = (
    """on broadcast: send A to core, deliver
    at core on A from origin: send B to others
    at core on B from {a} of core: relay B to others
    at others on B from {b} of core: deliver""",
    """on broadcast: send A to core, deliver
    at core on A from origin: send B to core
    at core on B from {b} of core: send C to others
    at core on C from {a} of core: send C to others
    at others on C from {b} of core: deliver""",
    """on broadcast: send A to core, send B to all
    at core on A from origin: send B to all
    at origin+core on B from {a} of origin+core: relay B to all
    on B from {b} of origin+core: deliver""",
)
WITH_SIGNATURES = (  # One message proves that the origin has signed its value.
    """on broadcast: send A to core, deliver
    at core on A from all: send A to others
    at others on A from {a} of core: deliver""",
    """on broadcast: send A to core, deliver
    at core on A from all: send A to others
    at core on A from {a} of core: relay A to others
    at others on A from {b} of core: deliver""",
    """on broadcast: send A to all
    on A from all: send A to all
    on A from {b} of all: relay B to all, deliver
    on B from {a} of all: relay B to all, deliver""",
)


class Case(NamedTuple):
    problem: Problem
    protocol: Protocol

    @property
    def source(self):
        return render(self.protocol)


def start(rng, networks=drawing, signed=False):
    """Usually one that the checker passes, since near misses lie beside those.

    `networks` is the module that draws the problems and their fault models.
    """
    n, needs_liars = rng.choice(SIZES), rng.random() < 0.25 or signed
    while True:
        problem = networks.draw_problem(rng, n)
        if needs_liars and not any(problem.adversary.liar_sets):
            continue
        for _ in range(TRIES_FOR_A_START):
            protocol = _textbook(rng, problem, signed)
            if rng.random() < 0.003 or check(protocol, problem.adversary, key="none").outcome == "verified":
                return Case(problem, protocol)


def _textbook(rng, problem, signed):
    n, least = problem.n, rng.randint(1, 3)
    shapes = AGAINST_LIARS if any(problem.adversary.liar_sets) else AGAINST_CRASHES
    rules = rng.choice(shapes + WITH_SIGNATURES * 2 * signed).format(
        first=rng.choice(["core", "others"]), a=least, b=least + rng.randint(0, 1)
    )
    core = rng.randint(1, n - 1)
    roles = f"role core = {core}\n" + "role rest = remaining\n" * (core < n - 1)
    return parse("protocol case\n" + "signed\n" * signed + roles + rules, problem.adversary)


def edited(rng, case, networks=drawing):
    """One small change to the ranks, the faults, the roles or a rule. Raises InputError for bad faults."""
    problem, protocol = case
    rules, choice = list(protocol.rules), rng.random()
    if choice < 0.12:
        order, (one, other) = list(problem.ranks), rng.sample(range(problem.n), 2)
        order[one], order[other] = order[other], order[one]
        return Case(problem.ranked(order), protocol)
    if choice < 0.22:
        faults = rng.choice([networks.fault_models(rng), [problem.faults[0], networks.fault_models(rng)[0]]])
        return Case(Problem.on_network(problem.network_text, faults, problem.ranks), protocol)
    if choice < 0.34:
        protocol = _with_a_role_split(rng, protocol)
    index = rng.randrange(len(rules))
    if rng.random() < 0.2 and len(rules) < MOST_RULES and rules[index].tests:
        # Some of its nodes get a rule of their own, or all get one more.
        part = rng.choice(protocol.roles).members & rules[index].at
        rules.append(rules[index]._replace(at=rules[index].at & ~part or part or rules[index].at))
        rules[index] = rules[index]._replace(at=part or rules[index].at)
    rules[index : index + 1] = _edited_rule(rng, protocol, rules[index])
    if not rules:
        raise InputError("no rule is left")
    return Case(problem, parse(render(replace(protocol, rules=tuple(rules))), problem.adversary))


def _with_a_role_split(rng, protocol):
    parts = [role.members for role in protocol.roles[1:]]
    members = ranks(parts.pop(rng.randrange(len(parts))))
    cut = rng.randrange(len(members))
    parts = sorted(filter(None, [*parts, mask(members[:cut]), mask(members[cut:])]))
    return replace(
        protocol, roles=(protocol.roles[0], *(Role(f"r{i}", part) for i, part in enumerate(parts)))
    )


def _edited_rule(rng, protocol, rule: Rule):
    def toggled(nodes):
        return nodes ^ rng.choice(protocol.roles).members or nodes

    changes = [[]]
    if rule.tests:
        test, *rest = rng.sample(rule.tests, len(rule.tests))
        other = Test(rng.randrange(len(protocol.types)), 1, rng.choice(protocol.roles).members)
        tests = [test._replace(count=max(1, test.count + change)) for change in (-1, 1)]
        tests += [test._replace(senders=toggled(test.senders))] * 2 + [test._replace(type=other.type)]
        changes += [[rule._replace(tests=(each, *rest))] for each in tests]
        changes += [[rule._replace(at=toggled(rule.at))]] * 2 + [[rule._replace(tests=(test, other))]]
    if rule.action is not Action.DELIVER:
        changes += [[rule._replace(to=toggled(rule.to))]] * 3 + [
            [rule._replace(action=Action(1 - rule.action))]
        ]
        changes += [[rule._replace(next=rng.randrange(protocol.n))]]
    return rng.choice(changes)


def without_idle_links(case):
    """The same case on a network that has only the links which the plan's rules use."""
    (problem, protocol), used = case, set()
    for rule in protocol.rules:
        used.update(1 << one | 1 << other for one in ranks(rule.at) for other in ranks(rule.targets(one)))
    entries = [
        f"  {{ between = {json.dumps([problem.ranks[rank] for rank in pair])}, absent = true }},\n"
        for pair in combinations(range(problem.n), 2)
        if mask(pair) not in used
    ]
    text = problem.network_text.replace("]\n[sites]", "".join(entries) + "]\n[sites]")
    return Case(Problem.on_network(text, problem.faults, problem.ranks), protocol)
