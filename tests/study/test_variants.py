"""What-if questions become the networks that they say, and the theorems choose the cheapest candidates."""

import re
from decimal import Decimal
from itertools import combinations

import pytest
from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import parse_network
from rbfoundry.explain.sites import site_map
from rbfoundry.fleet.inventory.kinds import failure_kind, fault_models
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.fleet.inventory.networks.links import network_text
from rbfoundry.language.milder import covers
from rbfoundry.language.refusal import impossible_plans
from rbfoundry.study import pruning, purchases
from rbfoundry.study.designs import Add, Design, changed, variant_of
from rbfoundry.study.sent import StudyQuestion, designs_of
from rbfoundry.study.what_ifs import USUAL, read_what_if, variants_of
from tests.study.accepts import accepting
from tests.study.workbooks import designs, north, ring

REGION = designs()


def cheapest(*arguments):
    purchase, is_sure = purchases.cheapest(*arguments)
    assert is_sure
    return purchase


def one(group, text):
    design = REGION[group] if isinstance(group, str) else group
    (changes,) = read_what_if(design, text)
    return variant_of(design, changes)


def link(variant, node, other):
    network = parse_network(variant.design.network)
    return network.links[network.nodes.index(node)][network.nodes.index(other)]


def test_a_bought_link_replaces_the_route_and_its_rent():
    bought = one("Weir", "BUY fenwick  to elton")
    assert (bought.name, bought.rent) == ("buy Elton to Fenwick", 1250)
    assert bought.proviso.startswith("its rent leaves out Colne to Elton and Colne to Fenwick")
    assert link(bought, "RTU-301", "RTU-304") == (12, 5)
    assert not parse_network(bought.design.network).transits


def test_a_dropped_span_takes_its_routes_with_it():
    dropped = one("Weir", "drop Elton to Colne")
    assert (dropped.rent, link(dropped, "RTU-301", "RTU-304")) == (0, None)


def test_a_link_with_no_quote_shows_what_is_assumed_and_has_no_rent():
    bought = one("Valley", "buy Rydal to Thorpe")
    assert (bought.name, bought.rent) == ("buy Rydal to Thorpe at price 12, 7 ms", None)
    assert one("Valley", "buy Rydal to Thorpe at price 9, 3 ms, rent 99.50").rent == 949.5


def test_changes_combine_and_every_name_reads_back():
    both = one("Heath", "add a controller at Penny Cross; survive 1 lies or 3 crash; within 9 ms")
    assert both.design.sites["Penny-Cross"] == ["RTU-604", "RTU-605", "RTU-606", "RTU-607"]
    assert (both.design.faults, both.design.max_delay) == (("byzantine:1", "crash:3"), 9)
    for name, design in REGION.items():
        asked = [*USUAL, "add a controller at each site; survive a cut fibre; within any time"]
        goods = [variant_of(design, [item]) for item in purchases.links_to_buy(design)]
        for variant in (*variants_of(design, asked)[0], *goods):
            assert one(name, variant.name) == variant


def test_a_network_file_keeps_its_exceptions_and_domains():
    text = ring([2, 2, 2], "crash:1").network.replace("}]", "}, { between = ['s0n0', 's1'], absent = true }]")
    design = Design(
        "file", text + "\n[domains]\nvendor = [['s0'], ['s1'], ['s2n0'], ['s2n1']]", ("crash:1@vendor",)
    )
    dropped = one(design, "drop s1 to s2")
    assert [bool(link(dropped, node, "s1n0")) for node in ("s0n0", "s0n1", "s2n0")] == [False, True, False]
    assert parse_network(dropped.design.network).domains == parse_network(design.network).domains
    for site, unit, proviso in (
        ("s0", ["s0n0", "s0n1", "s0n2"], ""),
        ("s2", ["s2n2"], "same vendor as s2n2"),
    ):
        added = one(design, f"add a controller at {site}")
        network = parse_network(added.design.network)
        assert unit in map(network.names, network.domains["vendor"])
        assert added.proviso.endswith(proviso) and bool(added.proviso) == bool(proviso)


@pytest.mark.parametrize(
    "text",
    [
        "sell A to B",
        "survive 2",
        "survive power loss",
        "within -1 ms",
        "x" * 1001,
        "add a controller at Elton with address =A1",
        "buy Elton to Colne at price 1, 1 ms, rent lots",
        "buy Elton to Colne at price 1, 1 ms, rent $400",
        "buy Elton to Colne at price 0, 1 ms",
        "buy Elton to Colne at price 1, 1 ms, 0 circuits",
    ],
)
def test_a_bad_question_is_refused(text):
    with pytest.raises(InputError):
        read_what_if(REGION["Weir"], text)


def test_a_variant_that_is_no_network_is_refused_by_itself():
    assert "expected 2 to 16 nodes" in one(ring([8, 8], "crash:1"), "add a controller at s0").refused
    assert read_what_if(REGION["Weir"], "drop Ashby to Mill Lane") == []


def test_a_shape_ignores_names_and_nothing_else():
    base = ring([3, 2, 1], "crash:1 or cut:1")
    assert variant_of(base, ()).shape == variant_of(ring([1, 3, 2], "cut:1 or crash:1", prefix="t"), ()).shape
    texts = "", "within 9 ms", "survive 2 crash", "drop s0 to s1", "drop s1 to s2", "add a controller at s0"
    texts += "buy s0 to s1 at price 10, 5 ms, 2 circuits", "buy s0 to s1 via s2 at price 10, 10 ms"
    texts += "buy s0 to s1 at price 11, 5 ms", "buy s0 to s1 at price 10, 6 ms"
    shapes = [one(base, text).shape for text in texts] + [variant_of(replace(base, signed=True), ()).shape]
    assert all(shapes) and len(set(shapes)) == len(shapes)


def is_ruled_out(design):
    return impossible_plans(design.origins(), max_delay=design.max_delay) is not None


@pytest.mark.parametrize(
    "design",
    [
        REGION["Forest"],
        REGION["Ridge"],
        ring([2, 2, 2, 2], "byzantine:1 or cut:1", closed=False),
        ring([2, 1, 2, 1, 2], "byzantine:1,outage:1@site"),
        ring([2, 2], "crash:0,cut:1", closed=False),
    ],
)
def test_no_cheaper_set_of_links_passes_the_theorems(design):
    def cost(items):
        return sum(item.link.rent is None for item in items), sum(item.link.rent or 0 for item in items)

    goods = purchases.links_to_buy(design)
    chosen = cheapest(design, goods, [()])
    assert chosen and not is_ruled_out(changed(design, chosen))
    subsets = (some for size in range(len(goods) + 1) for some in combinations(goods, size))
    assert all(is_ruled_out(changed(design, some)) for some in subsets if cost(some) < cost(chosen))
    assert cheapest(design, goods, [(), chosen]) != chosen


def test_the_fewest_controllers():
    design = ring([2, 2], "byzantine:2", closed=False)
    chosen = cheapest(design, purchases.controllers_to_add(design), [()])
    assert len(chosen) == 3 and not is_ruled_out(changed(design, chosen))
    apart = ring([1, 1, 1], "outage:1@site", closed=False)
    assert cheapest(apart, purchases.controllers_to_add(apart), [()]) is None
    assert purchases.controllers_to_add(ring([8, 7], "crash:1")) == [Add("s0"), Add("s1")]


@pytest.mark.parametrize("sizes", [[4, 4], [4, 3], [2, 2, 2], [3, 2, 2, 1]])
def test_milder_faults_are_the_strongest_and_none_is_redundant(sizes):
    design = ring(sizes, "byzantine:2 or crash:3 or outage:1@site", closed=len(sizes) > 2)
    network, found = parse_network(design.network), pruning.strongest_faults(design, [design.faults])
    assert found and is_ruled_out(design)
    for faults in found:
        assert covers(network, design.faults, faults) and not is_ruled_out(replace(design, faults=faults))
        assert not any(covers(network, other, faults) for other in found if other != faults)
        assert not any(
            covers(network, [m for m in faults if m != model], [model]) for model in faults if faults[1:]
        )
        kind = failure_kind(" or ".join(faults))
        assert tuple(sorted(kind.models or fault_models(kind, None))) == faults
    models = "byzantine:2", "byzantine:1,crash:1", "byzantine:1", "crash:3", "crash:2", "outage:1@site"
    for faults in (some for size in (1, 2, 3) for some in combinations(models, size)):
        assert is_ruled_out(replace(design, faults=faults)) or any(
            covers(network, it, faults) for it in found
        )


def test_a_refusal_suggests_no_model_that_another_covers():
    design = ring([4, 4], "byzantine:2 or crash:3 or outage:1@site", closed=False)
    faults = re.search("milder faults, (.*)", impossible_plans(design.origins()).reason)[1].split(" or ")
    assert not {"crash:3", "crash:2"} <= set(faults) and "byzantine:1,crash:1" in faults


@pytest.mark.parametrize(
    ("strong", "mild", "expected"),
    [
        ("byzantine:1", "crash:1", True),
        ("crash:1", "byzantine:1", False),
        ("byzantine:1", "crash:1,uniform", False),
        ("crash:1,uniform", "crash:1", True),
        ("crash:1@site", "outage:1@site", True),
        ("outage:1@site", "crash:2", False),
        ("crash:1,cut:1", "crash:1", True),
        ("crash:3", "crash:0,cut:1", False),
    ],
)
def test_which_faults_cover_which(strong, mild, expected):
    assert covers(parse_network(ring([3, 3, 3], "crash:1").network), [strong], [mild]) == expected


def test_the_cheapest_link_counts_the_rent_that_it_saves():
    present = Link(("s0", "s1"), (), 10, 5, 1, Decimal(400), True)
    second_fibre = Link(("s0", "s1"), (), 10, 5, 2, Decimal(700))
    detour = Link(("s0", "s2"), (), 10, 5, 1, Decimal(500))
    design = one(ring([1, 1, 1], "crash:0,cut:1", False), "buy s1 to s2 at price 10, 5 ms, 2 circuits").design
    design = replace(design, links=(present, second_fibre, detour))
    assert variant_of(design, cheapest(design, purchases.links_to_buy(design), [()])).rent == 700


def test_a_site_may_have_a_controllers_name_or_the_word_to(tmp_path):
    path = north(tmp_path, "1 crash", *(f"Alton,{end},10,5,direct,1,1,exists" for end in ("Barry", "Colne")))
    for file in (path, tmp_path / "links.csv"):
        file.write_text(file.read_text().replace("Barry", "Road to Ruin").replace("Colne", "RTU-1"))
    design = designs(path)["North"]
    assert one(design, "drop Road to Ruin to Alton").name == "drop Alton to Road-to-Ruin"
    assert one(design, "drop RTU-1 to Alton").name == "drop Alton to RTU-1.site"
    accepting(path, North="buy RTU-1.site to Road to Ruin")
    assert "RTU-1,Road to Ruin,10,5" in (tmp_path / "links.csv").read_text()


def test_a_link_may_be_named_in_full():
    assert one("Weir", "buy a link from Elton to Fenwick") == one("Weir", "buy Elton to Fenwick")
    assert one("Weir", "drop the link from Elton to Colne") == one("Weir", "drop Elton to Colne")


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"rent": Decimal("NaN")}, "rent"),
        ({"rent": Decimal(-5)}, "rent"),
        ({"price": 0}, "price"),
        ({"circuits": 0}, "circuits"),
        ({"ends": ("s0", "S2")}, "no site 'S2'"),
    ],
)
def test_a_bad_link_that_is_sent_is_refused(fields, cause):
    design = replace(ring([1, 1, 1], "crash:1", False), links=(Link(**{"ends": ("s0", "s2")} | fields),))
    with pytest.raises(InputError, match=cause):
        designs_of(StudyQuestion((design,)))


def test_rents_that_differ_little_do_not_stall_the_solver():
    present = [("AB", 2, 500), ("BC", 3, 400), ("CD", 4, 900)]
    offers = [("AB", 3, 2, 1586), ("AC", 7, 1, 886), ("AD", 9, 1, 609), ("BC", 4, 2, 569), ("BD", 8, 1, 1357)]
    links = [Link(tuple(ends), (), 5, delay, 1, Decimal(rent), True) for ends, delay, rent in present]
    text = network_text(
        {"A": ["a1"], "B": ["b1"], "C": ["c1", "c2"], "D": ["d1", "d2"]}, [one.entry for one in links], {}
    )
    links += [Link(tuple(ends), (), 5, *figures, Decimal(rent)) for ends, *figures, rent in offers]
    links += [Link(("C", "D"), (), 5, 9, 2, Decimal(1207))]
    links += [Link((one, other), (via,), 9, 9, 1, Decimal(50)) for one, via, other in ("ABC", "BCD")]
    design = Design("g", text, ("crash:1,uniform",), 10, links=tuple(links))
    goods = purchases.links_to_buy(design)
    chosen = cheapest(design, goods, [()])
    variants = (variant_of(design, some) for size in range(7) for some in combinations(goods, size))
    rents = [one.rent for one in variants if not one.refused and pruning.is_possible(one.design)]
    assert (chosen and variant_of(design, chosen).rent) == min(rents, default=None)


def test_a_variant_keeps_the_names_under_which_its_sites_are_drawn(tmp_path):
    links = "Évry,Hôtel,10,5,direct,1,1,exists", "Hôtel,Orly,10,5,direct,1,1,exists"
    path = north(
        tmp_path, "1 crash", *links, "Évry,Orly,20,10,Hôtel,1,1,exists", North=("1 crash", "Évry Orly")
    )
    design = designs(path)["North"]
    for one in design, variant_of(design, *read_what_if(design, "add a controller at Évry")).design:
        direct = "protocol direct\non broadcast: send A to all\non A from origin: deliver\n"
        drawn = site_map(direct, one.question.problem())
        assert {site.name for site in drawn.sites} == {"Évry", "Orly"}
        assert [edge.via for edge in drawn.edges] == [["Hôtel"]]


@pytest.mark.parametrize(("site", "is_spelled"), [("Северная", True), ("Évry", True), ("Évry;Süd", False)])
def test_a_variant_is_named_by_the_sheets_spelling_where_that_reads_back(tmp_path, site, is_spelled):
    links = f"{site},Orly,10,5,direct,1,1,exists", f"{site},Orly,10,4,direct,1,1,could be bought"
    design = designs(north(tmp_path, "1 crash", *links, North=("1 crash", f"{site} Orly")))["North"]
    asked = "buy each link", "drop each link", "add a controller at each site"
    variants = [variant_of(design, changes) for text in asked for changes in read_what_if(design, text)]
    assert sum(site in one.name for one in variants) == 3 * is_spelled
    assert all(read_what_if(design, one.name) == [one.changes] for one in variants)
