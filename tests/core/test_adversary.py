import json
import random

import msgspec
import pytest

from rbfoundry.core.adversary import Adversary, Faults, Placement, parse_adversary
from rbfoundry.core.caveats import warnings_of
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.network_file import parse_network
from testbed.networks.drawing import draw_problem, fault_models, network_text
from testbed.networks.literal import literal_placements
from testbed.networks.twin import as_masks

LAN = "lan = { price = 1, delay = 1 }\n"
FIVE = parse_network(LAN + '[sites]\na = ["a1", "a2", "a3"]\nb = ["b1", "b2"]\n[domains]\nv = [["a1", "b1"]]')
SIXTEEN = parse_network(LAN + f"[sites]\na = {[f'a{i}' for i in range(15)]}\nb = ['b1']")


def test_placements_are_those_of_the_definition_and_bad_requests_are_refused():
    rng, refused = random.Random(0), 0
    for _ in range(400):
        text, faults = network_text(rng, rng.randint(2, 7)), fault_models(rng)
        network = parse_network(text)
        expected = literal_placements(text, faults, network.nodes)
        failing = [liars | crashers for liars, crashers, *_ in expected]
        trusts = len(set().union(*failing)) < network.n and "crash:0" not in ",".join(faults)
        if trusts or any(len(nodes) == network.n for nodes in failing):
            refused += 1
            with pytest.raises(InputError, match="never lets" if trusts else "no node is correct"):
                parse_adversary(network, faults)
        else:
            listed = parse_adversary(network, faults).placements
            assert listed == tuple(sorted(as_masks(expected)))
    assert 40 < refused < 200


def test_an_outage_takes_a_whole_unit_or_one_node():
    crashers = [each.crashers for each in parse_adversary(FIVE, ["outage:1@site"]).placements]
    assert crashers == [0, 1, 2, 4, 0b111, 8, 16, 0b11000]


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        *(
            (text, "expected terms such as")
            for text in ("", "uniform", "crash", "crash:-1", "crash:1,", "liar:1")
        ),
        *(
            (text, "expected terms such as")
            for text in ("crash:1@", "crash:1.5", "uniform,crash:1", "cra\u017fh:1")
        ),
        ("crash:1,uniform,uniform", "the term 'uniform'"),
        ("crash:1@Site", "no such domain: expected one of site, node, v"),
        ("crash:1@v", "never lets a2, a3, b2 fail.*add --fault crash:0"),
        ("outage:2@site", "no node is correct"),
        ("byzantine:999999", "no node is correct"),
    ],
)
def test_bad_models(fault, message):
    with pytest.raises(InputError, match=message):
        parse_adversary(FIVE, [fault])


def test_nodes_can_be_trusted_on_purpose():
    assert parse_adversary(FIVE, ["crash:1@v", "crash:0"]).faulty_sets == (0b01001,)


def test_spelling_is_tidied_and_like_terms_add_up():
    adversary = parse_adversary(FIVE, [" Crash: 1 , crash:1 @ node, UNIFORM"])
    assert adversary.fault == "crash:1,crash:1@node,uniform"
    assert adversary.placements == parse_adversary(FIVE, ["crash:2,uniform"]).placements


def test_the_limit_on_placements():
    assert len(parse_adversary(SIXTEEN, ["crash:8"]).placements) == 39_203
    for faults in (
        ["crash:9"],
        ["byzantine:7,crash:8"],
        ["crash:8", "byzantine:8"],
        ["byzantine:1@site,crash:1"],
    ):
        with pytest.raises(InputError, match="more than the limit of 50,000 placements"):
            parse_adversary(SIXTEEN, faults)


def test_domains_and_outages_need_a_network():
    for fault in ("crash:1@node", "outage:1"):
        with pytest.raises(InputError, match="need a network file"):
            Model.parse(4, fault)


def test_a_placement_that_is_there_with_both_flags_is_taken_as_uniform():
    adversary = parse_adversary(FIVE, ["crash:2", "crash:1,uniform"])
    assert adversary.placement(0, 0b10) == Placement(0, 0b10, True)
    assert adversary.placement(0, 0b11) == Placement(0, 0b11, False)
    assert adversary.placement(1, 0) is None


def test_warnings():
    def warnings(*faults):
        return warnings_of(parse_adversary(FIVE, faults), FIVE)

    assert warnings("byzantine:1", "crash:1@site") == []
    (partial,) = warnings("outage:1@site", "outage:1@site,uniform")
    assert "Partial losses" in partial and "need crash:1@site" in partial
    (left_out,) = warnings("byzantine:1,outage:1@v")
    assert "leaves out a2, a3, b2" in left_out


def test_quorums_honest_sets_and_covering_models_follow_their_definitions():
    rng = random.Random(3)
    for _ in range(60):
        adversary = draw_problem(rng, rng.randint(2, 6)).adversary
        everyone, placements = (1 << adversary.n) - 1, adversary.placements
        for members in range(everyone + 1):
            assert adversary.is_quorum(members) == any(members | p.faulty == everyone for p in placements)
            assert adversary.is_honest_set(members) == all(members & ~p.liars for p in placements)
    threshold, listed = Model(5, 1, 1), parse_adversary(FIVE, ["byzantine:1,crash:1"])
    for members in range(32):
        assert threshold.is_quorum(members) == listed.is_quorum(members)
        assert threshold.is_honest_set(members) == listed.is_honest_set(members)
    uniform = parse_adversary(FIVE, ["outage:1@site,uniform"])
    covers = [uniform.is_covered_by(Model(5, 0, *rest)) for rest in ((3, True), (3, False), (2, True))]
    assert covers == [True, False, False]
    either, models = parse_adversary(FIVE, ["byzantine:1", "crash:2"]), (Model(5, 1), Model(5, 0, 2))
    assert either.is_covered_by(*models) and not any(map(either.is_covered_by, models))


@pytest.mark.parametrize("codec", [msgspec.json, msgspec.msgpack])
def test_one_field_can_hold_either_kind_of_faults(codec):
    for faults in (Model(5, 1), parse_adversary(FIVE, ["byzantine:1,outage:1@v,uniform", "crash:2"])):
        decoded = codec.decode(codec.encode(faults), type=Faults)
        assert (type(decoded), decoded) == (type(faults), faults)


@pytest.mark.parametrize(
    "term", [["fire", 1, "", [1]], ["crash", True, "", [1]], ["crash", 1, "", [32]], [1]]
)
def test_stored_adversaries_are_checked(term):
    adversary = parse_adversary(FIVE, ["byzantine:1,outage:1@v,uniform"])
    assert Adversary.from_json(5, json.loads(json.dumps(adversary.to_json()))) == adversary
    with pytest.raises((ValueError, TypeError)):
        Adversary.from_json(5, [{"terms": [term], "uniform": False}])
