"""Walks among verified protocols, each crowded with one feature that a reduction could get wrong.

    python -m tests.check.doubts [WALKS] [JOBS]

The near misses of the differential run shed messages as they go. These walks add rules and remove others,
so that the added ones come to carry the protocol. The re-checker alone steers them.
"""

import random
import sys
from collections import Counter
from dataclasses import replace
from itertools import pairwise, product
from multiprocessing import Pool

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Role, Rule
from rbfoundry.core.protocol import Test as Count
from rbfoundry.core.verdict import Reason
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.language.theorems import impossible_together
from rbfoundry.recheck import recheck
from testbed.known import source

TYPES = ("A", "B", "C", "D", "E")
MOST_RULES = 12
FAMILIES = ("bracha", "majority-ack", "eager", "ring")
MIXED_BRACHA = """protocol mixed
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from {echo} of all: send READY to all
on READY from {join} of all: send READY to all
on READY from {deliver} of all: deliver
"""
USUAL = [Model(4, 1), Model(5, 1), Model(6, 1), Model(7, 2), Model(6, 1, 1, True), Model(5, 0, 2, True)]
MIXED = [Model(n, 1, c, uniform) for n, c in ((6, 1), (7, 1), (8, 2)) for uniform in (False, True)]
MIXED += [Model(3, 0, 1, True), Model(4, 0, 1, True), Model(5, 0, 2, True)]
# Around f = n-2, where the checker starts to try placements with fewer than f faults.
CROWDED = [Model(n, 0, n - spare) for n in (2, 3, 4, 5) for spare in (0, 1, 2)]
CROWDED += [Model(2, 1), Model(2, 2), Model(2, 1, 1)]


class Editor:
    """Random edits to one protocol. Each doubt returns the rules that take the place of `rule`."""

    def __init__(self, rng, protocol):
        self.rng, self.protocol = rng, protocol

    def role(self):
        return self.rng.choice(self.protocol.roles).members

    def nodes(self):
        everyone = self.protocol.everyone
        return self.rng.choice((everyone, everyone - 1, everyone & ~self.role(), self.role() | self.role()))

    def kind(self):
        return self.rng.choice([rule.type for rule in self.protocol.rules] + [self.rng.randrange(len(TYPES))])

    def test(self, kind=None):
        senders = self.nodes()
        return Count(self.kind() if kind is None else kind, self.rng.randint(1, senders.bit_count()), senders)

    def trigger(self):
        return self.rng.choice([rule.tests or (self.test(),) for rule in self.protocol.rules])

    def sending(self):
        return self.rng.choice((Action.SEND, Action.RELAY))

    def locks(self, rule):
        tests = self.rng.choice((self.trigger(), (self.test(),)))
        action = Action.RELAY if rule.action is Action.SEND else Action.SEND
        return [
            rule,
            Rule(self.nodes(), tests, action, rule.type, self.rng.choice((self.role(), self.nodes()))),
        ]

    def self_messages(self, rule):
        """One role acts only on what it has sent to itself."""
        part, kind = self.role() & rule.at or rule.at, self.rng.choice((self.kind(), len(TYPES) - 1))
        heard = (Count(kind, self.rng.randint(1, part.bit_count()), part),)
        detour = Rule(part, rule.tests, self.sending(), kind, part)
        return [rule._replace(at=rule.at & ~part), detour, rule._replace(at=part, tests=heard)]

    def overlapping_senders(self, rule):
        if not rule.tests:
            return [rule]
        (kind, count, senders), *rest = rule.tests
        others = [self.rng.choice((senders ^ self.role() or senders, self.nodes())) for _ in range(2)]
        tests = [
            Count(kind, max(1, count - self.rng.randint(0, (senders & ~s).bit_count())), s) for s in others
        ]
        return [rule._replace(tests=(test, *rest)) for test in tests] + [rule] * self.rng.randrange(2)

    def conjunctions(self, rule):
        if not 1 <= len(rule.tests) <= 3:
            return [rule]
        first, *rest = rule.tests
        weaker = first._replace(count=max(1, first.count - self.rng.randrange(2)))
        extra = self.rng.choice((self.test(first.type), self.test(), self.trigger()[0]))
        return [rule._replace(tests=(*rest, weaker, extra))] + [rule] * self.rng.randrange(2)

    def rings(self, rule):
        ring = self.nodes() | ORIGIN * self.rng.randrange(2)
        hops = self.rng.randint(1, ring.bit_count())
        if rule.action is Action.DELIVER:
            return [rule, Rule(rule.at, rule.tests, self.sending(), self.kind(), ring, hops)]
        part = self.rng.choice((ORIGIN, self.role(), rule.at)) & rule.at or rule.at
        kept = (
            rule._replace(to=self.role(), next=0)
            if self.rng.randrange(2)
            else rule._replace(at=rule.at & ~part)
        )
        return [kept, rule._replace(at=part, to=ring, next=hops)]

    def anything(self, rule):
        edits = self.locks, self.self_messages, self.overlapping_senders, self.conjunctions, self.rings
        return self.rng.choice(edits)(rule)

    def nudge(self, rule):
        choices = [[], []]
        if rule.action is not Action.DELIVER:
            choices += [[rule._replace(action=self.sending())], [rule._replace(to=rule.to ^ self.role())]]
        if rule.tests:
            first, *rest = rule.tests
            changed = first._replace(count=max(1, first.count + self.rng.choice((-1, 1))))
            choices += [[rule._replace(tests=(*rest, changed))]] * 2 + [
                [rule._replace(at=rule.at ^ self.role())]
            ]
        return self.rng.choice(choices)

    def mutant(self, edit):
        rules = list(self.protocol.rules)
        for _ in range(self.rng.choice((1, 1, 2))):
            grow = len(rules) < MOST_RULES and self.rng.randrange(2)
            if rules:
                rule = rules.pop(self.rng.randrange(len(rules)))
                made = edit(self, rule) if grow else self.nudge(rule)
                rules += [new for new in made if new.at and (new.to or new.action is Action.DELIVER)]
        return replace(self.protocol, rules=tuple(rules or self.protocol.rules))


DOUBTS = {
    "relay-with-send": (Editor.locks, USUAL[:-1]),
    "self-messages": (Editor.self_messages, USUAL),
    "overlapping-senders": (Editor.overlapping_senders, USUAL),
    "and": (Editor.conjunctions, USUAL),
    "next-with-the-origin": (Editor.rings, USUAL),
    "mixed-and-uniform": (Editor.anything, MIXED),
    "fewer-faults": (Editor.anything, CROWDED),
}


def second_opinion(text, model, seconds=None):
    return recheck(text, model.n, model.liars, model.crashes, model.uniform, seconds)


def verified_start(rng, model):
    """A textbook protocol, with the group cut into roles at random."""
    texts = [source(name) for name in rng.sample(FAMILIES, len(FAMILIES))]
    b, c = model.liars, model.crashes
    texts.append(MIXED_BRACHA.format(echo=(model.n + b) // 2 + 1, join=b + 1, deliver=2 * b + c + 1))
    texts.append("protocol pair\non broadcast: send M to all\non M from origin: deliver")
    for text in texts:
        if second_opinion(text, model).outcome == "verified":
            break
    else:
        raise ValueError(f"no textbook protocol is verified under {model}")
    cuts = sorted({1, model.n, *(rng.randint(1, model.n) for _ in range(rng.randint(1, 3)))})
    roles = [Role(f"r{low}", (1 << high) - (1 << low)) for low, high in pairwise(cuts)]
    return Protocol("doubt", model.n, TYPES, (Role("origin", ORIGIN), *roles), parse(text, model).rules)


def walk(doubt, seed, length=150, seconds=2):
    """Counts the outcomes that agree, and lists the cases that do not."""
    rng, (edit, models) = random.Random(f"{doubt}/{seed}"), DOUBTS[doubt]
    model = rng.choice(models)
    current, seen, outcomes, problems = verified_start(rng, model), set(), Counter(), []
    for _ in range(length):
        mutant = Editor(rng, current).mutant(edit)
        if (text := render(mutant)) in seen:
            continue
        seen.add(text)
        protocol, answer = parse(text, model), second_opinion(text, model, seconds)
        if "time limit" in answer.reason:  # the rest of this walk would be as slow
            outcomes["undecided"] += 1
            break
        verdicts = [
            check(form, model, max_states=100_000) for form in (protocol, canonical(protocol).protocol)
        ]
        got = {(v.outcome, v.messages, v.steps) for v in verdicts if v.reason is not Reason.STATE_LIMIT}
        if got - {(answer.outcome, answer.messages, answer.steps)}:
            problems.append(f"{model}: the checker {got}, the re-checker {answer}\n{text}")
        outcomes[answer.outcome if got else "undecided"] += 1
        if answer.outcome == "verified":
            current = mutant
            if reason := impossible_together([model], answer.messages, answer.steps):
                problems.append(f"{model}: verified, yet {reason}\n{text}")
    return outcomes, problems


def _walk(job):
    return job[1], *walk(job[1], job[0])


def main(walks=30, jobs=3):
    totals, wrong = {doubt: Counter() for doubt in DOUBTS}, 0
    with Pool(jobs) as pool:
        for doubt, outcomes, problems in pool.imap_unordered(_walk, product(range(walks), DOUBTS)):
            totals[doubt] += outcomes
            wrong += len(problems)
            for problem in problems:
                print(problem, flush=True)
    for doubt, outcomes in {**totals, "all": sum(totals.values(), Counter())}.items():
        print(doubt, dict(sorted(outcomes.items())))
    print(wrong, "disagreements")
    return bool(wrong)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
