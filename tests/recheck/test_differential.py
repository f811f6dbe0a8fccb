"""A seeded slice of the differential run."""

import random
from collections import Counter

import pytest

from rbfoundry.core.model import Model
from testbed.differential import NAMED_SWEEPS, Case, Limits, compare, make_cases, shortfalls
from testbed.near_misses import second_opinion

pytestmark = pytest.mark.slow

LIMITS = Limits(full=30_000, exhaustive=5_000)


@pytest.mark.parametrize("seed", range(4))
def test_checker_and_rechecker_agree_on_near_misses(seed):
    tally = Counter()
    for case in make_cases(seed, 500):
        counts, problems = compare(case, LIMITS)
        assert not problems, f"--n {case.n} --fault {case.fault}\n{case.source}"
        tally += counts
    assert tally["checker agrees on verified"] >= 100
    assert tally["checker agrees on failed"] >= 100
    assert tally["literal search agrees on failed (n under 4)"] > 0
    assert tally["one role a node, verified"] and tally["one role a node, failed"]
    assert tally["another order agrees on verified"] >= 100
    for sweep in NAMED_SWEEPS:
        assert tally[f"{sweep} agrees on verified"] >= 50 and tally[f"{sweep} agrees on failed"] >= 50
    assert all(tally[f"uses {word}"] for word in ("relay", "and", "next"))


@pytest.mark.parametrize("change", [{"outcome": "failed"}, {"messages": 1}, {"steps": 99}])
def test_a_wrong_answer_is_reported(change):
    case = next(case for case in make_cases(0, 60) if case.answer.outcome == "verified" and case.n < 4)
    assert compare(case._replace(answer=case.answer._replace(**change)), LIMITS)[1]


def test_undecided_cases_do_not_count():
    tally = Counter({"checker agrees on verified": 1, "checker agrees on failed": 8, "checker undecided": 5})
    assert {"only 9 of the 10 wanted cases were decided by both", "under a quarter are verified"} <= set(
        shortfalls(tally, 10)
    )


def odd_protocol(rng, n):
    """Random rules over roles that may be empty, with counts that may exceed their sets."""

    def nodes():
        return rng.choice(["all", "all", "others", "origin", "a", "b", "a+origin"])

    def action():
        message, hops = rng.choice("AAB"), rng.choice(["", "", "next 1 of ", "next 2 of "])
        return rng.choice(
            ["deliver", *(f"{verb} {message} to {hops}{nodes()}" for verb in ("send", "relay"))]
        )

    def trigger():
        tests = range(rng.choice([1, 1, 1, 2]))
        return " and ".join(f"{rng.choice('AAB')} from {rng.randint(1, 3)} of {nodes()}" for _ in tests)

    lines = [
        "protocol odd",
        f"role a = {rng.randrange(n)}",
        "role b = remaining",
        "on broadcast: send A to all",
    ]
    lines.append(rng.choice(["on A from origin: deliver", "on A from all: deliver, send A to all"]))
    lines += [f"at {nodes()} on {trigger()}: {action()}" for _ in range(rng.randint(0, 3))]
    return "\n".join(lines)


def test_they_agree_on_tiny_groups_with_any_number_of_faults():
    rng, tally = random.Random(0), Counter()
    for number in range(600):
        n = rng.randint(1, 3)
        liars = rng.randint(0, n)
        model = Model(n, liars, rng.randint(0, n - liars), rng.random() < 0.5)
        text = odd_protocol(rng, n)
        case = Case(f"{number:x}", text, n, model.fault, second_opinion(text, model))
        counts, problems = compare(case, LIMITS._replace(literal=500))
        assert not problems, (text, model)
        tally += counts
    assert tally["literal search agrees on verified (n under 4)"] > 100
    assert tally["literal search agrees on failed (n under 4)"] > 100
