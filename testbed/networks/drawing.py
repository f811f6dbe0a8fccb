"""Draws small, uneven networks and fault models for them."""

import json
from itertools import combinations

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem

TERMS = {  # each with its weight
    **{f"{kind}:1@{domain}": 4 for kind in ("crash", "outage") for domain in ("site", "vendor")},
    **{"byzantine:1": 5, "byzantine:1@vendor": 4, "byzantine:1@site": 1, "byzantine:2": 0.3},
    **{"crash:1": 2, "crash:2": 0.5, "crash:0": 0.5, "outage:2@vendor": 0.5, "outage:2@site": 0.5},
}


def network_text(rng, n, missing=0.0):
    """Sites of unlike sizes, and vendors that may overlap or leave nodes out. A link is absent by chance."""
    cuts = sorted(rng.sample(range(1, n), rng.randint(min(n - 1, (n + 1) // 3), min(n - 1, 5))))
    sizes = [end - start for start, end in zip([0, *cuts], [*cuts, n], strict=True)]
    sites = {
        site: [f"{site}{i + 1}" for i in range(size)] for site, size in zip("abcdef", sizes, strict=False)
    }
    nodes = [node for members in sites.values() for node in members]
    pairs = [*combinations(sites, 2), *(rng.sample(nodes, 2) for _ in range(rng.randrange(3)))]
    entries = [
        f"  {{ between = {json.dumps(pair)}, "
        + (
            "absent = true"
            if rng.random() < missing
            else f"price = {rng.choice([3, 10, 25])}, delay = {rng.choice([2, 5, 13])}"
        )
        + " },\n"
        for pair in pairs
    ]
    rest, vendors = rng.sample(nodes, n - (rng.random() < 0.15)), []
    while rest:
        size = rng.choice([1, 1, 2, 2, 3])
        vendors.append(rest[:size] + [rng.choice(nodes)] * (rng.random() < 0.1))
        rest = rest[size:]
    listed = "".join(f"{site} = {json.dumps(members)}\n" for site, members in sites.items())
    return (
        f"lan = {{ price = {rng.randint(1, 2)}, delay = 1 }}\nlinks = [\n{''.join(entries)}]\n"
        f"[sites]\n{listed}[domains]\nvendor = {json.dumps(vendors)}\n"
    )


def fault_models(rng):
    return [
        ",".join(rng.choices(list(TERMS), list(TERMS.values()), k=rng.choice([1, 1, 1, 2])))
        + ",uniform" * (rng.random() < 0.25)
        for _ in range(rng.choice([1, 1, 1, 2]))
    ]


def draw_problem(rng, n, missing=0.0):
    """One that is good input, in random ranks."""
    while True:
        try:
            problem = Problem.on_network(network_text(rng, n, missing), fault_models(rng))
        except InputError:
            continue
        return problem.ranked(rng.sample(problem.ranks, n))
