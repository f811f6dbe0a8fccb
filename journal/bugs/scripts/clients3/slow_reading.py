"""Files within the limits that take many times as long to read as a twin of the same size."""

import itertools
import random
import resource

from reader_rig import rig

HEADER = "Group,Controller,Failure kind,Budget"
CODES = ["".join(one) for size in (3, 4) for one in itertools.product("BCDFGHKLMNPRSTVW", repeat=size)]


def coded(is_plain):
    names = [f"G{i}" for i in range(12000)] if is_plain else random.Random(1).sample(CODES, 12000)
    rows = (f"{name},C{8 * index + i},crash:3,90\n" for index, name in enumerate(names) for i in range(8))
    return f"{HEADER}\n{''.join(rows)}"


def points(is_plain):
    each = itertools.product(range(3), range(10), range(1000))
    rows = (f"G{group},C{group}{i:02},crash:3,90,P{point},Member\n" for group, i, point in each)
    return f"{HEADER},Point,{'Role' if is_plain else 'Group role'}\n{''.join(rows)}"


def seconds(file):
    before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    rig.dry_run(file)
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before


slow = []
for make in (coded, points):
    twin, its = seconds(make(True)), seconds(make(rig.CONTROL))
    print(f"{make.__name__}: {its:.1f} s of CPU, and {twin:.1f} s for its twin")
    if its > 4 * twin:
        slow.append(make.__name__)
rig.finish(slow, f"over four times as slow: {slow}")
