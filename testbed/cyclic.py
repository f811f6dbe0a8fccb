"""Small protocols that are rich in cycles of sends, rules that never fire, relays and messages to oneself.

A walk keeps an edit if every node still delivers when none is faulty, so most cases reach the solver.
"""

import random
from collections.abc import Iterator

from rbfoundry.recheck.reader import Faults, read
from rbfoundry.recheck.run import Adversary, Run
from rbfoundry.recheck.wiring import Wiring

FAULTS = [(0, 1), (0, 1), (0, 1), (0, 2), (1, 0), (1, 0), (1, 1)]
MOST_EXTRA_RULES = 7


def _delivers(text: str, n: int, faults: Faults) -> bool:
    wiring = Wiring(n, read(text, n, faults))
    run = Run(wiring, Adversary())
    run.finish()
    return run.may_deliver(0) == wiring.everyone


def walk(seed: str, length: int) -> Iterator[tuple[str, int, Faults]]:
    rng = random.Random(seed)
    n = rng.choice([3, 4, 4, 4, 5, 5, 6])
    faults = Faults(*rng.choice(FAULTS), uniform=rng.random() < 0.2)
    names, types = ["origin", *(f"r{rank}" for rank in range(1, n))], rng.choice(["A", "AB", "AAB", "AABC"])

    def nodes(whole: float) -> str:
        if rng.random() < whole:
            return rng.choice(["all", "all", "others"])
        return "+".join(rng.sample(names, rng.randint(1, n - 1)))

    def test() -> str:
        return f"{rng.choice(types)} from {rng.choice([1, 1, 1, 2, rng.randint(1, n)])} of {nodes(0.7)}"

    def rule() -> str:
        hops = rng.choice(["", f"next {rng.randint(1, n)} of "])
        send = f"{rng.choice(['send', 'relay'])} {rng.choice(types)} to {hops}{nodes(0.7)}"
        trigger = " and ".join(test() for _ in range(rng.choice([1, 1, 1, 2])))
        return f"at {nodes(0.3)} on {trigger}: {'deliver' if rng.random() < 0.1 else send}"

    head = ["protocol cyclic", *(f"role {name} = 1" for name in names[1:]), "on broadcast: send A to all"]
    source = "origin" if faults.liars else "all"
    rules = rng.choice(
        [
            ["on broadcast: deliver", f"at others on A from {source}: deliver"],
            [f"on A from {source}: send A to all", "on A from f+1 of all: deliver"],
            [
                "on A from origin: send B to all",
                "on B from f+1 of all: send B to all",
                "on B from n-f of all: deliver",
            ],
        ]
    )
    most = len(rules) + MOST_EXTRA_RULES
    while length:
        trial = rng.sample(rules, min(most - 1, len(rules) - (rng.random() < 0.5)))
        trial.insert(rng.randint(0, len(trial)), rule())
        text = "\n".join([*head, *trial, ""])
        if _delivers(text, n, faults):
            rules, length = trial, length - 1
            yield text, n, faults
