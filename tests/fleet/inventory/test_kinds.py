"""A failure kind is read with every word and sign of its cell, or not at all."""

from itertools import product

import pytest

from rbfoundry.fleet.inventory import cells
from rbfoundry.fleet.inventory.kinds import failure_kind, fault_models


def models(text):
    try:
        return " or ".join(fault_models(failure_kind(text), None))
    except cells.Unreadable:
        return None


@pytest.mark.parametrize(
    "text",
    [
        "2 crashes and 1 compromised RTU or IED",
        "2 RTUs or relays offline and 1 hacked",
        "both 1 liar and 2 crashed or faulty nodes",
        "2 controllers down or sending faulty messages",
        "2 crashes or message faults",
        "2 crashes or any fault",
        "2 crashes, any faults",
        "2 crashes / faulty nodes",
        "2 crashes (faulty messages)",
        "2 crashes with faulty messages",
        "2 crashes and power loss",
        "2 crashes plus outage",
        "2 crashes, outage",
        "2 simultaneous crashes and 1 liar",
        "2 crashes or 1 liar at once",
        "2 crashes or both",
        "2 crashes or",
        "up to n/3 byzantine",
        "Byzantine (f ≤ n/3)",
        "Byzantine (n=4)",
        "n/2 crashes",
        "f+1 crashes",
        "2f crashes",
        "N+1 outage",
        "n-1 crashes",
        "crash (f ≤ n-2)",
        ".5 crashes",
    ],
)
def test_a_cell_that_the_grammar_cannot_use_whole(text):
    assert models(text) is None


@pytest.mark.parametrize(
    ("text", "right"),
    [
        ("Must tolerate up to 2 crash faults.", "crash:2"),
        ("max. 2 RTUs down", "crash:2"),
        ("2 simultaneous crashes", "crash:2"),
        ("2 controllers may crash at once", "crash:2"),
        ("crash (fail-stop), f=2", "crash:2"),
        ("2 node failures (crash)", "crash:2"),
        ("2 faults, byzantine", "byzantine:2"),
        ("2 controllers with power loss", "crash:2"),
        ("2 Byzantine (malicious/compromised)", "byzantine:2"),
        ("3 uniform crashes", "crash:3,uniform"),
        ("CRASH_2", "crash:2"),
        ("Crash \u2013 2", "crash:2"),
        ("2-crash tolerant", "crash:2"),
        ("2x crash", "crash:2"),
        ("N-2 crashes", "crash:2"),
        ("outage of any 2 nodes", "crash:2"),
        ("2 crashes with uniform delivery", "crash:2,uniform"),
        ("up to 2 send forged and conflicting messages", "byzantine:2"),
        ("either 3 dead or offline, or 2 hacked or forged", "byzantine:2 or crash:3"),
        ("3 crashes and 2 liars (separately)", "byzantine:2 or crash:3"),
        ("mixed: 1 liar, 2 crashes", "byzantine:1,crash:2"),
    ],
)
def test_ordinary_wordings(text, right):
    assert models(text) == right


def test_no_further_alternative_is_dropped_or_parts_two_kinds():
    words = ["2", "controllers", "down", "and", "1", "hacked", "RTU"]
    for at, joint, noun in product(range(8), ("or", "and", "plus", "/", ","), ("relays", "faulty", "msgs")):
        assert models(" ".join([*words[:at], joint, noun, *words[at:]])) is None
        assert models(f"2 controllers down {joint} {noun}") is None


@pytest.mark.parametrize(
    ("read", "cell"),
    [
        (cells.step_limit, "4.000"),
        (cells.step_limit, "4,000"),
        (cells.step_limit, "90 msgs"),
        (cells.fault_count, "n=4"),
        (cells.fault_count, "3 steps"),
        (cells.controller_count, "2 faults"),
    ],
)
def test_a_number_that_may_be_another(read, cell):
    assert not cells.reads(read, cell)
