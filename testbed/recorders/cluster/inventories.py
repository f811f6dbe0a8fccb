"""Draws groups for commands.py, and writes them as an inventory with a sheet of links.

Groups share a few designs under other names, orders and prices, so a command that mixes them up is wrong.
Each group also has its network as a file's text, which only the judge reads.
"""

import csv
import itertools

from .judge_sizes import fewest
from .variety import toml

NAMES = "Harbour Quarry Moor Weir Ferry Forest Ridge Heath Valley Brook Marsh Abbey Castle Meadow"
PLACES = [
    "".join(parts)
    for parts in itertools.product(
        ["Ash", "El", "Kir", "Lin", "Nor", "Den", "Fen", "Ry"],
        ["by", "ton", "wick", "dal", "ford", "ham", "ley", "worth"],
    )
]
FAULTS = [
    ["byzantine:1"],
    ["crash:1"],
    ["crash:2"],
    ["outage:1@site"],
    ["crash:1,cut:1"],
    ["byzantine:1,cut:1"],
    ["byzantine:1", "outage:1@site"],
]
SIZED_FAULTS = [["byzantine:1"], ["crash:2"], ["crash:3"], ["crash:1,uniform"]]
HEADER = "Group,Controller,Substation,Must survive,Max delay (ms),Budget,Network file,Address"
LINKS_HEADER = "From,To,Price,Delay (ms),Via,Circuits,Monthly rent (EUR),Status"


def design(rng):
    """A chain of sites, by number. The other links exist, are routed or could be bought."""
    sizes = [rng.choice([1, 2, 2, 3, 3]) for _ in range(rng.choice([3, 4]))]
    links = []
    for a, b in itertools.combinations(range(len(sizes)), 2):
        exists = b == a + 1 or rng.random() < (0.9 if b - a == len(sizes) - 1 else 0.6)
        via = [a + 1] if exists and b == a + 2 and len(sizes) == 4 and rng.random() < 0.5 else []
        figures = {"price": rng.choice([3, 10, 40]), "delay": rng.choice([2, 5, 30]) + 60 * len(via)}
        own = {
            "circuits": 1 if via else rng.choice([1, 1, 2]),
            "rent": 0 if via else 10 * rng.randint(20, 99),
        }
        links.append({"ends": [a, b], "via": via, "exists": exists} | figures | own)
    return {"sizes": sizes, "links": links, "faults": rng.sample(FAULTS, 2)}


def network(sites, links):
    entries = [
        {"between": link["ends"], "price": link["price"], "delay": link["delay"]}
        | ({"via": link["via"]} if link["via"] else {"circuits": link["circuits"]})
        for link in links
        if link["exists"]
    ]
    lines = ["lan = { price = 1, delay = 1 }", f"links = {toml(entries)}", "[sites]"]
    return "\n".join([*lines, *(f"{site} = {toml(nodes)}" for site, nodes in sites.items()), ""])


class Inventories:
    def __init__(self, rng, designs):
        self.rng, self.designs = rng, [design(rng) for _ in range(designs)]
        self.reached = {}  # by a group's place, design and faults: the worst delay of its latest plans

    def on_network(self, place, drawn):
        """`place` gives the names. The design's first link has one of two prices."""
        rng, places = self.rng, PLACES[4 * place : 4 * place + 4]
        nodes = (f"RTU-{place + 1}{number:02}" for number in itertools.count(1))
        sites = [
            (site, list(itertools.islice(nodes, size)))
            for site, size in zip(places, drawn["sizes"], strict=False)
        ]
        sites = dict(reversed(sites) if place % 2 else sites)
        links = [
            link | {key: [places[at] for at in link[key]] for key in ("ends", "via")}
            for link in drawn["links"]
        ]
        links[0]["price"] += rng.choice([0, 0, 7])
        group = {
            "name": NAMES.split()[place],
            "sites": sites,
            "links": links,
            "network": network(sites, links),
        }
        group |= {"faults": rng.choice(drawn["faults"]), "budget": rng.choice([None] * 5 + [60])}
        reached = self.reached.get((group["network"], *group["faults"]))
        return group | {"max_delay": rng.choice([None, None, reached, reached, reached, 200, 3])}

    def of_size(self, place):
        rng = self.rng
        n, faults = rng.randint(4, 10), rng.choice(SIZED_FAULTS)
        nodes = [f"RTU-{place + 1}{number + 1:02}" for number in range(n)]
        group = {
            "name": NAMES.split()[place],
            "sites": {"": nodes},
            "links": [],
            "network": None,
        }
        least = fewest(n, faults, None)
        return group | {"faults": faults, "budget": rng.choice([3, 2 * least, 999]), "max_delay": None}

    def fleet(self, size):
        """One design is new, so that the cluster has something to search for."""
        self.designs = [*self.designs[1:], design(self.rng)]
        return [
            self.of_size(place)
            if self.rng.random() < 0.25
            else self.on_network(place, self.rng.choice(self.designs))
            for place in range(size)
        ]

    def for_study(self):
        return self.on_network(0, self.rng.choice([design(self.rng), *self.designs[:2]])) | {"budget": None}

    def notice(self, group, plans):
        if plans:
            self.reached[group["network"], *group["faults"]] = max(plan["delay"] for plan in plans)


def write(folder, groups):
    rows, links = [HEADER.split(",")], [LINKS_HEADER.split(",")]
    for group in groups:
        needs = (
            " or ".join(group["faults"]),
            group["max_delay"],
            group["budget"],
            group["network"] and "links.csv",
        )
        rows += [
            (group["name"], node, site, *needs, f"127.0.0.1:2{node[4:]:0>4}")
            for site, some in group["sites"].items()
            for node in some
        ]
        for link in group["links"]:
            way = ", ".join(link["via"]) or "direct", 1 if link["via"] else link["circuits"], link["rent"]
            status = "exists" if link["exists"] else "could be bought"
            links.append((*link["ends"], link["price"], link["delay"], *way, status))
    folder.mkdir()
    for name, table in ("groups.csv", rows), ("links.csv", links):
        with open(folder / name, "w", newline="") as file:
            csv.writer(file).writerows(table)
    answers = [f'blank."{title}" = "none"' for title in rows[0][4:7]]
    for a, b in itertools.pairwise(NAMES.split()):  # A small group may be a splinter of the one beside it.
        answers.append(f'alike."{a}"."{b}" = "{a}"')
    names = " | ".join(group["name"] for group in groups)
    answers.append(f'groups.confirmed = "{names}"')
    (folder / "groups.mapping.toml").write_text("\n".join([*answers, ""]))
