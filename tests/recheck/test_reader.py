"""The re-checker's reader, alone and against the product's parser."""

import random
import re

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.recheck.reader import Faults, UnreadableError, ranks, read
from testbed.known import DATA

ONE_CRASH = Faults(0, 1, False)


def rules_of(body, n=5):
    return read(f"protocol p\n{body}\n", n, ONE_CRASH)


def test_next_counts_up_wraps_round_and_skips_the_node_itself():
    (rule,) = rules_of("on M from all: send M to next 2 of others")
    assert [list(ranks(to)) for to in rule.targets] == [[1, 2], [2, 3], [3, 4], [1, 4], [1, 2]]


def test_a_rule_with_nobody_to_send_to_does_not_run():
    (rule,) = rules_of("role a = 1\nrole b = remaining\non M from all: send M to next 3 of a")
    assert list(ranks(rule.at)) == [0, 2, 3, 4]


@pytest.mark.parametrize(
    ("expression", "value"), [("n-f-1", 3), ("1+2*f", 3), ("(n+f)/2+1", 4), ("12/2/3", 2), ("3+(0-1)/2", 2)]
)
def test_arithmetic(expression, value):
    (rule,) = rules_of(f"on M from {expression} of all: deliver")
    assert rule.tests[0].threshold == value


@pytest.mark.parametrize(
    "body",
    [
        "on M from 0 of all: deliver",
        "on broadcast: send M to next f-1 of all",
        "on M from 1/0 of all: deliver",
        "on M from nobody: deliver",
        "on next from all: deliver",
        "at others on broadcast: deliver",
        "on broadcast: deliver deliver",
        "on broadcast:",
        "on M from",
        "role a = 2",
        "role a = 2\nrole a = 2",
        "role a = remaining\nrole b = 0",
        "role a = 5\nrole b = 0-1",
        "on broadcast: deliver\nrole a = 4",
        "on M from " + "(" * 5000 + "1" + ")" * 5000 + " of all: deliver",
        "on M from " + "9" * 5000 + " of all: deliver",
        "on broadcast: deliver\n" * 513,
        "".join(f"on broadcast: send T{k} to all\n" for k in range(17)),
        "on " + " and ".join(["M from all"] * 9) + ": deliver",
    ],
    ids=lambda body: body[:40],
)
def test_refuses(body):
    with pytest.raises(UnreadableError):
        rules_of(body)


@pytest.mark.parametrize("end", ["\n", "\r\n", "\r"])
def test_every_kind_of_line_end_closes_a_comment(end):
    assert len(rules_of(f"on broadcast: deliver # then{end}on M from all: deliver")) == 2


def as_the_parser_reads(text, model):
    protocol = parse(text, model)
    for rule in protocol.rules:
        tests = tuple((protocol.types[test.type], test.count, test.senders) for test in rule.tests)
        action = rule.action.name.lower()
        for node in ranks(rule.at):
            if action == "deliver":
                yield node, tests, action
            elif rule.targets(node):
                yield node, tests, action, protocol.types[rule.type], rule.targets(node)


def as_the_rechecker_reads(text, model):
    for rule in read(text, model.n, Faults(model.liars, model.crashes, model.uniform)):
        for node in ranks(rule.at):
            yield node, rule.tests, rule.action, *((rule.type, rule.targets[node]) if rule.type else ())


def capped(reading, n):
    """Counts above the group's size all mean "never"."""
    return {
        (node, frozenset((t, min(k, n + 1), s) for t, k, s in tests), *rest) for node, tests, *rest in reading
    }


def test_whatever_the_parser_accepts_is_read_the_same_way():
    rng = random.Random(1)
    texts = [path.read_text() for path in sorted((DATA / "protocols").glob("*.rbp"))]
    texts.append(
        "protocol p\nrole a = f\nrole b = 0\nrole c = remaining\nat origin+b on broadcast: relay M to a+c\n"
    )
    texts.append("protocol p\nrole a = n-1\nat a on M from a and N from 2 of all: send M to next 2 of a\n")
    odd = [
        *"\n\r\t\x0b\x0c\x1c\x85\xa0\u2028\ufeff #-+*/(),:_0\u0663\xe9",
        "",
        "\r\n",
        "and",
        "of",
        "remaining",
    ]
    accepted = 0
    for _ in range(20_000):
        pieces = re.findall(r"\w+|\W", rng.choice(texts))
        for _ in range(rng.randint(1, 2)):
            place = rng.randrange(len(pieces))
            pieces[place : place + rng.randint(0, 1)] = [rng.choice(rng.choice([odd, pieces]))]
        text, model = "".join(pieces), Model(rng.randint(4, 9), 1, rng.randint(0, 1))
        try:
            expected = capped(as_the_parser_reads(text, model), model.n)
        except InputError:
            continue
        accepted += 1
        assert capped(as_the_rechecker_reads(text, model), model.n) == expected, repr(text)
    assert accepted > 1000
