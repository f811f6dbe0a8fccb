"""Spans and routes in a network file, and the pairs that each placement cuts."""

from itertools import combinations, count

import msgspec
import pytest

from rbfoundry.controller.certificates.layout import Layout
from rbfoundry.core.adversary import Adversary, Faults, parse_adversary, require_quick_to_list
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.network_file import parse_network, read_network, require_unambiguous
from rbfoundry.core.pairs import listed, touching
from rbfoundry.core.problem import Problem
from rbfoundry.language.refusal import impossible_plans
from testbed.networks.cuts import chain, hub_and_spurs, link, network, ring

SIZES = {"a": 2, "b": 2, "c": 1}
SPANS = link("a", "b"), link("b", "c")
THROUGH_A_POP = network(
    {"a": 1, "pop": 0, "c": 1}, link("a", "pop"), link("pop", "c"), link("a", "c", via=["pop"])
)


def cuts(text, *faults):
    """Each placement that cuts something, as its faulty nodes and its pairs."""
    file = parse_network(text)
    return {
        (" ".join(file.names(one.faulty)), *(file.nodes[i] + file.nodes[j] for i, j in listed(one.cut)))
        for one in parse_adversary(file, [*faults, "crash:0"]).placements
        if one.cut
    }


def test_a_route_is_cut_with_each_span_on_its_way_once_all_circuits_are():
    text = network(
        dict.fromkeys("abc", 1), link("a", "b"), link("b", "c", circuits=2), link("c", "a", via=["b"])
    )
    first, second = ("", "a1b1", "a1c1"), ("", "a1c1", "b1c1")
    assert cuts(text, "cut:1") == {first}
    assert cuts(text, "cut:2") == cuts(text, "cut:1,cut:1") == {first, second}
    assert cuts(text, "cut:3") == {first, second, ("", "a1b1", "a1c1", "b1c1")}


@pytest.mark.parametrize("kind", ["outage", "crash", "byzantine"])
def test_only_a_whole_site_takes_the_routes_through_it(kind):
    text = network(SIZES, *SPANS, link("a", "c", via=["b"])) + '[domains]\nhall = [["b1", "b2"]]\n'
    assert cuts(text, f"{kind}:1@site") == {("b1 b2", "a1c1", "a2c1")}
    assert cuts(text, f"{kind}:2") == cuts(text, f"{kind}:1@hall") == set()
    assert cuts(THROUGH_A_POP, f"{kind}:1@site") == cuts(THROUGH_A_POP, "cut:1") == {("", "a1c1")}


@pytest.mark.parametrize("kind", ["outage", "crash", "byzantine"])
def test_a_whole_unit_takes_the_routes_through_each_site_that_it_names(kind):
    def with_zones(text, *units):
        return cuts(f"{text}[domains]\nzone = {list(units)}\n", f"{kind}:1@zone")

    text = network(SIZES, *SPANS, link("a", "c", via=["b"]))
    assert with_zones(text, ["b"]) == with_zones(text, ["b1", "b2"], ["b"]) == {("b1 b2", "a1c1", "a2c1")}
    assert with_zones(text, ["b", "a1"]) == {("a1 b1 b2", "a2c1")}
    assert with_zones(THROUGH_A_POP, ["pop"]) == {("", "a1c1")}
    lone = network(dict.fromkeys("abc", 1), *SPANS, link("a", "c", via=["b"]))
    assert with_zones(lone, ["b"]) == {("b1", "a1c1")} and with_zones(lone, ["b1"]) == set()


def test_a_region_is_the_same_problem_as_its_site_and_a_certificate_states_it():
    text = hub_and_spurs(via=["hub"]) + '[domains]\nzone = [["west"], ["hub"], ["east"]]\n'
    by_zone, by_site = (Problem.on_network(text, [f"outage:1@{name}"]) for name in ("zone", "site"))
    assert by_zone.id == by_site.id and "a site that a unit of zone names" in by_zone.assumption
    names = by_zone.ranks[::-1]
    layout = msgspec.json.decode(
        msgspec.json.encode(Layout.of(by_zone.network, by_zone.faults, names)), type=Layout
    )
    layout.check(len(names))
    assert parse_adversary(layout.network(names), by_zone.faults).cuts == by_site.ranked(names).adversary.cuts


def test_a_pair_with_a_faulty_end_is_not_also_cut():
    assert cuts(chain("abc"), "crash:1,cut:1") == {("", "a1b1"), ("", "b1c1"), ("c1", "a1b1"), ("a1", "b1c1")}


def test_each_entry_is_a_span_and_a_route_depends_on_all_that_join_two_sites():
    text = network(
        SIZES, link("a1", "b1"), link("a2", "b2"), link("b", "c", circuits=2), link("a1", "c", via=["b"])
    )
    assert cuts(text, "cut:1") == {("", "a1b1", "a1c1"), ("", "a1c1", "a2b2")}
    assert "2 entries join the sites a and b" in Problem.on_network(text, ["cut:1,crash:1"]).warnings[0]


def test_an_entry_that_is_repeated_is_one_span():
    assert cuts(network({"a": 1, "b": 1}, link("a", "b"), link("b", "a")), "cut:1") == {("", "a1b1")}


@pytest.mark.parametrize(
    ("entries", "message"),
    [
        ([link("a", "b"), link("a", "c", via=["b"])], "entry 2 .* needs a span between b and c"),
        ([*SPANS, link("b", "c", absent=True), link("a", "c", via=["b"])], "needs a span between b and c"),
        ([*SPANS, link("a", "c", via="b")], "via is 'b': expected a list"),
        ([*SPANS, link("a", "c", via=["x"])], "via: 'x' is not in"),
        ([*SPANS, link("a", "c", via=["b1"])], "b1 is a node: expected a site, such as its site b"),
        ([*SPANS, link("a", "c", via=["b", "b"])], "b is on the route twice"),
        ([*SPANS, link("a1", "c", via=["a", "b"])], "a is on the route twice"),
        ([*SPANS, link("a", "c", via=["b"], circuits=2)], "only a span has `circuits`"),
        ([link("a1", "a2", circuits=2)], "only a span has `circuits`"),
        ([link("a", "b", absent=True, circuits=2)], "an absent link has no `via` or `circuits`"),
        *(
            ([link("a", "b", circuits=bad)], "circuits is .*from 1 to 100")
            for bad in (0, 101, 1.5, True, "2")
        ),
    ],
)
def test_bad_spans_and_routes(entries, message):
    with pytest.raises(InputError, match=message):
        parse_network(network(SIZES, *entries))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (THROUGH_A_POP.replace(', via = ["pop"]', ""), r"pop is empty: .*unless some `via` names it"),
        (THROUGH_A_POP.replace('["a", "pop"]', '["pop", "pop"]'), "the same site, which has no nodes"),
        (THROUGH_A_POP.replace('["a", "pop"]', '["a", "pop"], via = ["c"]'), "the route ends at pop"),
    ],
)
def test_a_site_without_nodes_is_only_passed_through(text, message):
    with pytest.raises(InputError, match=message):
        parse_network(text)


@pytest.mark.parametrize(
    "entries",
    [
        [link("a", "b", 90, 300), link("a", "b")],
        [link("a", "b", 90, 300), link("b", "a")],
        [link("a", "b"), link("b", "a", 90, 300)],
        [link("a", "b"), link("b", "a", circuits=2)],
        [link("a", "b", absent=True), link("b", "a")],
        [link("a", "c", 90, 300), link("c1", "a")],
        [link("a1", "b1", 90, 300), link("b1", "a1")],
        [link("a1", "a2", 90, 300), link("a", "a")],
        [link("a1", "b", 90, 300), link("b1", "a")],
        [link("a1", "b1", 90, 300), link("b", "a")],
        [link("a", "b", 90, 300), link("b1", "a"), link("b2", "a")],
        [link("a", "c", via=["b"]), link("c", "a"), *SPANS],
    ],
)
def test_a_link_that_is_listed_twice_is_refused_in_a_new_file_but_not_in_a_stored_one(entries, tmp_path):
    (path := tmp_path / "grid.toml").write_text(text := network(SIZES, *entries))
    with pytest.raises(
        InputError, match=r"entry 1 .* is overridden by entry 2 .*worse direction.*`circuits`"
    ):
        read_network(path)
    assert parse_network(text).n == 5


@pytest.mark.parametrize(
    "entries",
    [
        [link("a", "b"), link("b", "a")],
        [link("a", "b"), link("b", "a", absent=True)],
        [link("a", "b", 90, 300), link("b1", "a")],
        [link("a", "b", absent=True), link("a1", "b1")],
        [link("a1", "b"), link("b1", "a", 90, 300)],
        [link("a1", "b", 90, 300), link("b1", "a"), link("a1", "b1", 90, 300)],
        [*SPANS, link("a", "c", delay=10, via=["b"]), link("c", "a", delay=10, via=["b"])],
    ],
)
def test_an_exception_a_removal_and_a_plain_repeat_are_taken(entries):
    require_unambiguous(network(SIZES, *entries))


@pytest.mark.parametrize(
    ("spans", "via", "least"),
    [
        ([link("a", "b", delay=7), link("b", "d", delay=4)], ["b"], 10),
        ([link("a", "b"), link("b", "c"), link("c", "d", delay=30)], ["b", "c"], 38),
        ([link("a", "b1", delay=50), link("a", "b2", delay=3), link("b", "d")], ["b"], 7),
    ],
)
def test_a_route_that_is_quicker_than_its_spans_is_refused_in_a_new_file(spans, via, least):
    def with_route(delay):
        return network({"a": 1, "b": 2, "c": 1, "d": 1}, *spans, link("a", "d", delay=delay, via=via))

    require_unambiguous(with_route(least))
    with pytest.raises(InputError, match=rf"between a and d.* quicker than its spans .* at least {least},"):
        require_unambiguous(with_route(least - 1))
    assert parse_network(with_route(least - 1)).n == 5


def routed_through_pops(routes):
    """Six controllers. So many of their pairs each have a route through a site with only routers."""
    sizes, entries = dict.fromkeys("abcdef", 1), []
    for number, ends in enumerate(combinations("abcdef", 2)):
        if number < routes:
            sizes[pop := f"x{number}"] = 0
            entries += [*(link(end, pop) for end in ends), link(*ends, delay=10, via=[pop])]
        else:
            entries.append(link(*ends, circuits=99))
    return network(sizes, *entries)


def test_the_work_of_listing_cuts_goes_by_the_placements_and_not_by_the_ways_to_reach_them(monkeypatch):
    steps, file = count(), parse_network(routed_through_pops(8))

    def counted(nodes):
        assert next(steps) < 500_000
        return touching(nodes)

    monkeypatch.setattr("rbfoundry.core.adversary.touching", counted)
    placements = parse_adversary(file, ["byzantine:2@site,outage:2@site,cut:8"]).placements
    assert next(steps) > len(placements) > 1000


def test_a_refusal_tries_few_milder_faults_if_each_is_slow_to_list_and_still_names_some(monkeypatch):
    tries = []
    monkeypatch.setattr("rbfoundry.language.refusal.strongest", lambda *given: tries.append(given[-1]) or ())
    problem = Problem.on_network(routed_through_pops(12), ["byzantine:2@site,outage:3@site,cut:12"])
    assert "milder faults, down to crash:0" in impossible_plans([problem]).reason and max(tries) < 5


def test_too_many_ways_to_combine_lost_routes_are_refused_before_any_is_listed():
    require_quick_to_list(parse_network(routed_through_pops(12)), ["byzantine:2@site,outage:3@site,cut:12"])
    with pytest.raises(InputError, match="2,000,000 ways to combine"):
        require_quick_to_list(parse_network(routed_through_pops(12)), ["byzantine:5@site,outage:5@site"])


def test_bad_cut_terms():
    with pytest.raises(InputError, match="`cut` counts circuits between sites and has no domain"):
        Problem.on_network(ring(), ["crash:1,cut:1@site"])
    with pytest.raises(InputError, match="add --fault crash:0"):
        Problem.on_network(ring(), ["cut:1"])
    with pytest.raises(InputError, match="`cut` need a network file"):
        Model.parse(4, "crash:1,cut:1")
    with pytest.raises(InputError, match="limit of 50,000 placements"):
        Problem.on_network(ring("abcdefghijklmnop"), ["cut:16", "crash:0"])


def test_no_threshold_model_covers_a_cut():
    assert Problem.on_network(ring(circuits=2), ["crash:1,cut:1"]).adversary.is_covered_by(Model(4, 0, 1))
    assert not Problem.on_network(ring(), ["crash:1,cut:1"]).adversary.is_covered_by(Model(4, 0, 3))


def test_an_adversary_is_stored_whole_and_one_without_cuts_keeps_its_bytes():
    adversary = Problem.on_network(hub_and_spurs(via=["hub"]), ["outage:1@site,cut:2"]).adversary
    assert Adversary.from_json(6, msgspec.json.decode(msgspec.json.encode(adversary.to_json()))) == adversary
    for codec in (msgspec.json, msgspec.msgpack):
        assert codec.decode(codec.encode(adversary), type=Faults) == adversary
    plain = Problem.on_network(chain("ab"), ["crash:1@site"]).adversary
    assert msgspec.json.encode(plain) == b'[2,[[[["crash",1,"site",[1,2]]],false]]]'


@pytest.mark.parametrize(
    ("faults", "words"),
    [
        (["crash:1"], "since no fault here cuts one"),
        (["outage:1@site"], "except under outage:1@site those whose `via` names a site that fails whole."),
        (["crash:1", "cut:2"], "except under cut:2 those that 2 cut circuits between sites can take down."),
    ],
)
def test_one_sentence_says_which_links_stay_up(faults, words):
    sentence = Problem.on_network(hub_and_spurs(via=["hub"]), faults).assumption
    assert (
        sentence.startswith("Every link between two correct nodes is assumed to stay up")
        and words in sentence
    )


def test_an_exception_to_a_route_must_say_which_way_it_goes():
    def with_a_slower_node(**way):
        route = link("a", "c", delay=10, via=["b"])
        return network(SIZES, *SPANS, route, link("a1", "c", delay=30, **way))

    with pytest.raises(InputError, match=r"entry 4 .* takes pairs from the route of entry 3 .*via = \[\]"):
        require_unambiguous(with_a_slower_node())
    for via, cut in (["b"], ("b1 b2", "a1c1", "a2c1")), ([], ("b1 b2", "a2c1")):
        require_unambiguous(text := with_a_slower_node(via=via))
        assert cuts(text, "outage:1@site") == {cut}


def test_under_a_cut_term_an_exception_to_a_span_must_say_that_it_is_another_fibre():
    text = network(SIZES, *SPANS, link("a1", "b", delay=30))
    require_unambiguous(text)
    assert not Problem.on_network(text, ["crash:1"]).adversary.cuts_links
    with pytest.raises(InputError, match=r"entry 3 .* takes pairs from the span of entry 1 .*circuits = 1"):
        Problem.on_network(text, ["crash:1,cut:1"], ["c1", "a1", "a2", "b1", "b2"])
    assert ("", "a1b1", "a1b2") in cuts(network(SIZES, *SPANS, link("a1", "b", circuits=1)), "cut:1")
