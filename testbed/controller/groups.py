"""The groups that the simulator draws from: fault models, and the protocols that are proven under them."""

from typing import NamedTuple

from testbed.known import DATA, source

COMMITTEE = """protocol committee
role voters = 4
role listeners = n-5
on broadcast: send A to voters
at voters on A from origin: send B to all
on B from 3 of voters: deliver
"""
COMMITTEE_OF_5 = COMMITTEE.replace("role listeners = n-5\n", "")
MIXED = """protocol one-liar-and-one-crash
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from 4 of all: send READY to all
on READY from 2 of all: send READY to all
on READY from 4 of all: deliver
"""
# One voter's word is enough to make the last node vote, so a liar can put words in a correct mouth.
HEARSAY = """protocol hearsay
role first = 1
role second = 2
role last = 1
on broadcast: send A to first+second, send A to origin
at origin+first+second on A from origin: send B to origin+first+second
at origin+first+second on B from 3 of origin+first+second: send C to all
at origin+first+second on C from 2 of origin+first+second: send C to all
at last on C from 1 of first: send D to second
at second on D from 1 of last and C from 2 of origin+first+second: send C to all
on C from 3 of origin+first+second: deliver
"""


class Family(NamedTuple):
    """A group may move from any of its designs to any other whose size differs by at most one."""

    faults: tuple[str, ...]  # each must be survived, by itself
    designs: tuple[tuple[str, int], ...]  # protocol and size
    weight: float  # large groups cost more, so they are drawn less often


def _records(*patterns):
    paths = [
        path
        for pattern in patterns
        for path in sorted(DATA.glob(f"records/*/{pattern}-*.rbp"), key=lambda path: path.name)
    ]
    return tuple((path.read_text(), int(path.stem.split("-")[-4][1:])) for path in paths)


def _sized(text, *sizes):
    return tuple((text, n) for n in sizes)


FAMILIES = (
    Family(("byzantine:1",), _sized(source("bracha"), 4, 4, 4, 5), 36),
    Family(
        ("byzantine:1",),
        (
            (COMMITTEE, 6),
            (COMMITTEE_OF_5, 5),
            (HEARSAY, 5),
            (source("bracha"), 4),
        ),
        20,
    ),
    Family(("byzantine:1",), ((source("imbs-raynal"), 6),), 2),
    Family(("byzantine:1,uniform",), _sized(source("bracha"), 4, 5), 3),
    Family(("byzantine:2",), (*_records("byzantine2-n7", "byzantine2-n8"), (source("bracha"), 7)), 11),
    Family(("byzantine:2",), _records("byzantine2-n16"), 0.1),
    Family(("byzantine:1,crash:1",), ((MIXED, 6),), 4),
    Family(("byzantine:1,crash:1",), _records("byzantine1-crash1-n9"), 1),
    Family(("byzantine:2", "crash:3"), _records("byzantine2-or-crash3-n9"), 1),
    Family(("crash:1",), (*_sized(source("ring"), 2, 3, 4), (source("eager"), 3)), 4),
    Family(("crash:2",), _sized(source("ring"), 4, 5), 5),
    Family(("crash:1,uniform",), _sized(source("majority-ack"), 3, 4), 7),
    Family(("crash:2,uniform",), _sized(source("majority-ack"), 5), 3),
    Family(("crash:3,uniform",), _records("crash3-uniform-n7", "crash3-uniform-n8"), 3),
)
# For runs that go from any family to any other.
ANY_FAMILY = (
    *(family for family in FAMILIES if family.weight >= 1),
    Family(("byzantine:1",), _sized(source("bracha"), 6, 7), 8),
    Family(("crash:1",), (*_sized(source("eager"), 4), *_sized(source("ring"), 4, 5, 7)), 12),
    Family(("crash:3",), _sized(source("ring"), 4, 7, 8), 8),
    Family(("crash:0",), _sized(source("eager"), 2), 1),
)
