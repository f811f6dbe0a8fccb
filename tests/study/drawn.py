"""Draws small groups with links, routes and offers, and writes them as workbooks."""

from decimal import Decimal
from itertools import combinations, pairwise

from xlsxwriter import Workbook

from rbfoundry.fleet.inventory.networks.link_tables import Link

FAULTS = "a cut fibre", "loss of one substation", "1 crash", "1 crash or a cut fibre", "1 lies"
TITLES = "From", "To", "Price", "Delay (ms)", "Via", "Circuits", "Monthly rent (EUR)", "Status"


def links_for(random, sites, offers):
    """A tree of spans and two to an outside site, with routes over it. Offers may be better or worse."""

    def span(ends, exists):
        rent = Decimal(random.choice((0, 50, 100, 400, 900)) + random.randrange(400) / Decimal(8))
        return Link(
            ends,
            (),
            random.randint(5, 15),
            random.choice((2, 5, 5, 20)),
            random.choice((1, 1, 2)),
            rent,
            exists,
        )

    def route(way, exists):
        hops = [spans.get(frozenset(hop)) for hop in pairwise(way)]
        delay = sum(hop.delay if hop else 5 for hop in hops) + random.randrange(2)
        return Link((way[0], way[-1]), way[1:-1], 30, delay, 1, Decimal(random.choice((0, 30, 700))), exists)

    pairs = [(random.choice(sites[:at]), site) for at, site in enumerate(sites) if at]
    outside = tuple(random.sample(sites, 2))
    pairs += [(end, "Exchange") for end in outside]
    spans = {frozenset(ends): span(ends, True) for ends in pairs}
    ways = [(outside[0], "Exchange", outside[1])]
    ways += [
        (one, via, other)
        for one, other in combinations(sites, 2)
        for via in sites
        if {frozenset((one, via)), frozenset((via, other))} <= spans.keys()
    ]
    links, taken = list(spans.values()), set(spans)
    for way in ways:
        exists = (ends := frozenset((way[0], way[-1]))) not in taken and random.random() < 0.7
        links += [route(way, exists)] * (exists or way is ways[0] or random.random() < 0.3)
        taken |= {ends} if exists else set()
    return links + [span(random.choice([*pairs, *combinations(sites, 2)]), False) for _ in range(offers)]


def draw_workbook(path, random, offers=4, decorate=None):
    """North is drawn. South has sites of its own, and must never change."""
    sites = ["Alton", "Barry", "Mill Lane", "Dover"][: random.randint(3, 4)]
    homes = [site for site in sites for _ in range(random.randint(1, 2))]
    asked = [random.choice(FAULTS), *[random.choice((12, 25, 40))] * random.randrange(2)]
    controllers = [("North", f"RTU-{at}", site, *asked) for at, site in enumerate(homes, 1)]
    south = [
        ("South", f"RTU-{at}", site, "1 crash", *[90] * len(asked[1:])) for at, site in enumerate("QQRR", 51)
    ]
    rows = [
        (
            *one.ends,
            one.price,
            one.delay,
            ", ".join(one.via) or "direct",
            one.circuits,
            float(one.rent),
            state,
        )
        for one in links_for(random, sites, offers)
        for state in ["exists" if one.exists else "could be bought"]
    ]
    rows.append(("Q", "R", 10, 5, "direct", 1, 75, "exists"))
    random.shuffle(rows)
    header = ("Group", "Controller", "Substation", "Must survive", "Max delay (ms)")[: 3 + len(asked)]
    with Workbook(path) as book:
        for name, table in (("Controllers", [header, *south, *controllers]), ("Links", [TITLES, *rows])):
            sheet = book.add_worksheet(name)
            if decorate:
                decorate(book, sheet, table)
            for number, row in enumerate(table):
                sheet.write_row(number, 0, row)
    return path
