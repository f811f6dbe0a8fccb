"""The threshold requests on which the policy is trained, and those that are held out by size or by faults."""

from random import Random

from msgspec.structs import replace

from benchmarks.search.sizes import Request
from rbfoundry.language.theorems import lower_bound
from rbfoundry.search.goal import Goal

TRAINING = {
    "byzantine:2": "8 10 12 8@4 8@3 14@4",
    "byzantine:2 crash:3": "10 12 10@4 15@3",
    "byzantine:1,crash:1": "7 9@3 12",
    "byzantine:1,crash:2": "8 10 9@4",
    "byzantine:2,crash:1": "9 15 10@4",
    "byzantine:3": "10 13 18 12@2 15@4",
    "byzantine:3 crash:4": "14",
    "byzantine:4": "16 20",
    "byzantine:1 crash:2,uniform": "7",
    "crash:3,uniform": "7@4 10@3",
    "crash:4,uniform": "10",
}
"""For each set of fault models, the sizes, some with a limit on steps."""
RECORD_SIZES = {"byzantine:2": "7 9 16", "byzantine:2 crash:3": "9 13"}
"""benchmarks/search_targets.py times these, so they are in no set here."""
NEW_FAULTS = (
    "byzantine:1,crash:1,uniform",
    "byzantine:2 crash:4",
    "byzantine:3,crash:1",
    "byzantine:1,crash:3",
    "byzantine:2 crash:3,uniform",
    "crash:5,uniform",
    "byzantine:2,crash:2",
    "byzantine:1 crash:3,uniform",
    "byzantine:2 byzantine:1,crash:2",
    "byzantine:3 crash:5",
    "byzantine:5",
)
KINDS = ("training", "new sizes", "new faults")
_MOST_SPARE = 7  # nodes beyond the smallest group


def drawn_request(kind: str, number: int) -> Goal:
    """No theorem rules it out. The training requests take turns, and so do the others' fault models."""
    if kind == "training":
        listed = [(faults, size) for faults, sizes in TRAINING.items() for size in sizes.split()]
        faults, size = listed[number % len(listed)]
        n, _, steps = size.partition("@")
        return replace(Request(int(n), faults).goal, max_steps=int(steps) if steps else None)
    models, random = {"new sizes": list(TRAINING), "new faults": NEW_FAULTS}[kind], Random(f"{kind} {number}")
    faults = models[number % len(models)]
    sizes = f"{TRAINING.get(faults, '')} {RECORD_SIZES.get(faults, '')}".split()
    seen, smallest = (
        {int(size.partition("@")[0]) for size in sizes},
        Request(32, faults).goal.smallest_group(),
    )
    while True:
        goal = Request(smallest + random.randint(0, _MOST_SPARE), faults).goal
        steps = random.choice((None, None, None, None, 3, 4))
        if goal.n not in seen and lower_bound(goal.models, steps):
            return replace(goal, max_steps=steps)
