"""Small networks with routes and cut links, and near-miss plans on them, for the checker's own tests."""

import json
from itertools import combinations, pairwise

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from testbed.networks.plans import AGAINST_CRASHES, AGAINST_LIARS, Case, edited

LAN = "lan = { price = 1, delay = 1 }\n"
FAULTS = (
    ["cut:1", "crash:0"],
    ["cut:2", "crash:0"],
    ["crash:1,cut:1"],
    ["crash:1,cut:1,uniform"],
    ["outage:1@site"],
    ["crash:1@site,cut:1"],
    *[["byzantine:1,cut:1"]] * 3,
    ["byzantine:1", "crash:1,cut:1"],
    ["byzantine:1@site"],
    ["byzantine:1,crash:1,cut:1"],
)
BY_ALL = (
    """on broadcast: send A to all
    on A from origin: send B to all
    on B from {a} of all: relay B to all
    on B from {b} of all: deliver""",
    """on broadcast: send A to all
    on A from origin: send B to all
    on B from 2 of all: send B to all
    on B from {b} of all: send C to all
    on C from 2 of all: send C to all
    on C from {a} of all and B from 2 of all: deliver""",
)


def link(one, other, price=10, delay=5, **more):
    fields = {"between": [one, other], "price": price, "delay": delay} | more
    if more.get("absent"):
        del fields["price"], fields["delay"]
    return "{ " + ", ".join(f"{key} = {json.dumps(value)}" for key, value in fields.items()) + " }"


def network(sizes, *entries):
    """`sizes` has each site's number of nodes. The nodes of the site a are a1, a2 and so on."""
    sites = "".join(f"{site} = {[f'{site}{i + 1}' for i in range(size)]}\n" for site, size in sizes.items())
    return f"{LAN}links = [\n" + "".join(f"  {entry},\n" for entry in entries) + f"]\n[sites]\n{sites}"


def ring(sites="abcd", size=1, **more):
    pairs = zip(sites, sites[1:] + sites[0], strict=True)
    return network(dict.fromkeys(sites, size), *(link(*pair, **more) for pair in pairs))


def chain(sites="abc", size=1, **more):
    return network(dict.fromkeys(sites, size), *(link(*pair, **more) for pair in pairwise(sites)))


def hub_and_spurs(**route):
    spurs = link("west", "hub"), link("east", "hub", circuits=2), link("west", "east", 20, 10, **route)
    return network({"west": 2, "hub": 2, "east": 2}, *spurs)


def draw_mesh(rng, n):
    """Every two nodes have a link, which for some sites is a route through a third."""
    sizes = {}
    while (left := n - sum(sizes.values())) > 0:
        sizes["abcdefgh"[len(sizes)]] = min(rng.choice([1, 1, 1, 2, 2, 3]), left, n - 1)
    spans, entries = set(), []
    for one, other in sorted(combinations(sizes, 2), key=lambda _: rng.random()):
        hubs = [hub for hub in sizes if {frozenset((one, hub)), frozenset((other, hub))} <= spans]
        if hubs and rng.random() < 0.4:
            entries.append(link(one, other, delay=rng.randint(2, 9), via=[rng.choice(hubs)]))
        else:
            entries.append(link(one, other, delay=rng.randint(2, 9), circuits=rng.choice([1, 1, 2, 3])))
            spans.add(frozenset((one, other)))
    return network(sizes, *entries)


def draw_problem(rng, n):
    """One in which some placement cuts a pair, in random ranks."""
    while True:
        try:
            problem = Problem.on_network(draw_mesh(rng, n), rng.choice(FAULTS))
        except InputError:
            continue
        if problem.adversary.cuts_links:
            return problem.ranked(rng.sample(problem.ranks, n))


def near_misses(rng, sizes=(3, 4, 4, 5, 5, 5, 6, 6, 7)):
    """Endless. Each line of edits starts from a plan that is right, at least while nothing is cut."""
    while True:
        case = _start(rng, draw_problem(rng, rng.choice(sizes)))
        for _ in range(6 if case else 0):
            yield case
            try:
                changed = edited(rng, case)
            except InputError:
                continue
            case = changed if changed.problem.adversary.cuts_links else case


def _start(rng, problem):
    adversary, best = problem.adversary, None
    uncut = adversary._replace(
        models=tuple(
            model._replace(terms=tuple(term.on_nodes for term in model.terms)) for model in adversary.models
        )
    )
    for _ in range(12):
        shape = rng.choice((*AGAINST_LIARS, *BY_ALL) if any(adversary.liar_sets) else AGAINST_CRASHES)
        least, core = rng.randint(1, 4), rng.randint(1, problem.n - 1)
        rules = shape.format(first=rng.choice(["core", "others"]), a=least, b=least + rng.randint(0, 2))
        roles = f"role core = {core}\n" + "role rest = remaining\n" * (core < problem.n - 1)
        protocol = parse(f"protocol case\n{roles}{rules}", adversary)
        if check(protocol, uncut, key="none").outcome == "verified":
            best = Case(problem, protocol)
            if check(protocol, adversary, key="none").outcome == "verified":
                break
    return best


def routed_ring(sites, size):
    """Each site also has a route to the next but one. It needs five sites or more."""
    turns = [(sites * 2)[at : at + 3] for at in range(len(sites))]
    routes = (link(one, far, 18, 10, via=[middle]) for one, middle, far in turns)
    return network(dict.fromkeys(sites, size), *(link(*turn[:2]) for turn in turns), *routes)


def dual_hub(spurs, size, hub_size=2):
    """Each spur has a fibre to both hubs, h and k, and a route to each other spur through one of them."""
    fibres = (link(spur, hub, 10 + at, 5 + at) for at, spur in enumerate(spurs) for hub in "hk")
    routes = (link(*pair, 25, 14, via=["hk"[at % 2]]) for at, pair in enumerate(combinations(spurs, 2)))
    sizes = dict.fromkeys("hk", hub_size) | dict.fromkeys(spurs, size)
    return network(sizes, link("h", "k", 5, 2, circuits=2), *fibres, *routes)


def mesh(sites, size):
    fibres = (link(*pair, 10 + at, 5 + at) for at, pair in enumerate(combinations(sites, 2)))
    return network(dict.fromkeys(sites, size), *fibres)
