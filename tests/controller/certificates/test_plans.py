"""Bundles and certificates for plans on a network."""

import json
import random
from itertools import combinations, product
from pathlib import Path

import pytest
from msgspec.structs import replace

from rbfoundry.controller.bundle import Bundle, OriginPlan, load_bundle
from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.certificates.changes import UnsafeChange, check_change, check_quorums
from rbfoundry.controller.certificates.quorums import Quorums
from rbfoundry.controller.controller import Controller
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import parse_network
from testbed.certificates import Operator, unproven
from testbed.known import source
from testbed.networks.bundles import answer_file, proven_bundle
from testbed.networks.drawing import draw_problem
from testbed.networks.known import FOLDER, NETWORKS, problem_of
from tests.controller.certificates.commands import follow, group_in, run

PAIR = FOLDER / "pair-8.toml"


def bundle(answer, network, *options, code=0):
    return run("bundle", answer, "--network", network, "--key", "f.key", "--out", "b", *options, code=code)


def keys(names, *options, code=0):
    return run("keys", "one", *(f"{name}={name}:1" for name in names), *options, code=code)


def mesh(*sites):
    """A network file. Each site is a string of its nodes' one-letter names."""
    links = [f'{{ between = ["s{a}", "s{b}"], price = 9, delay = 9 }}' for a, b in combinations(sites, 2)]
    lines = [f"s{site} = {json.dumps(list(site))}" for site in sites]
    return "\n".join(["lan = { price = 1, delay = 1 }", f"links = [{', '.join(links)}]", "[sites]", *lines])


@pytest.mark.parametrize("name", NETWORKS)
def test_every_example_can_be_deployed_in_any_order_of_its_members(name):
    problem, network = problem_of(name), FOLDER / f"{name}.toml"
    assert bundle(answer_file(name), network, "--fault", *problem.faults).count("Verified") == problem.n
    keys(problem.ranks[::-1], "--network", network, "--foundry", "f.key.pub", "--bundle", "b")
    group = group_in("one")
    assert group.faults == problem.faults and len(group.signed[0]) < 2500
    plans = load_bundle(Path("b"), group).plans(group.certificate)
    assert [plan.ranks[0] for plan in plans] == list(range(problem.n))


def _with_rule(rule):
    return lambda plans: plans[0].update(source=plans[0]["source"] + rule + "\n")


@pytest.mark.parametrize(
    ("spoil", "code", "message"),
    [
        (lambda plans: plans.pop(), 2, "b4 has no plan"),
        (lambda plans: plans.append(plans[1]), 2, "a2 has several plans"),
        (lambda plans: plans[0]["ranks"].pop(), 2, "has no place for b3"),
        (_with_rule("on A from 1 of all: deliver"), 10, "the plan from a1 is not verified with byzantine:1"),
        (_with_rule("on Z from 1 of all: relay Y to all"), 2, "the plan from a1 is floodable"),
    ],
)
def test_nothing_is_signed_unless_every_origin_has_a_proven_plan(spoil, code, message):
    answer = json.loads(PAIR.with_suffix(".json").read_text()) | {"question": {"faults": ["byzantine:1"]}}
    spoil(answer["plans"])
    Path("a.json").write_text(json.dumps(answer))
    assert message in bundle("a.json", PAIR, code=code)
    assert not Path("b").exists()


def test_a_protocol_is_not_taken_for_plans_or_plans_for_a_protocol():
    Path("p.rbp").write_text(source("bracha"))
    assert "is one protocol" in bundle("p.rbp", PAIR, "--fault", "byzantine:1", code=2)
    assert "--fault" in bundle(PAIR.with_suffix(".json"), PAIR, code=2)
    options = "--n", 8, "--fault", "byzantine:1", "--key", "f.key", "--out", "b"
    assert "expected --network" in run("bundle", PAIR.with_suffix(".json"), *options, code=2)
    keys(problem_of("pair-8").ranks, "--network", PAIR, "--fault", "byzantine:1")
    assert "bundle of plans" in run(
        "node", "p.rbp", "one/group.json", "--keys", "one/a1.keys", "--data", "d", code=2
    )


def test_a_controller_runs_only_plans_that_are_proven_for_its_own_faults_and_links():
    problem, plans = problem_of("mesh-12-outage"), proven_bundle("mesh-12-outage")

    def start(bundle=plans, text=problem.network_text, faults=problem.faults):
        operator = Operator()
        operator.certify(problem.ranks, faults, bundle, network=text and parse_network(text))
        Controller(bundle, operator.group, operator.keys("a1"), Path("a1"))

    text = problem.network_text
    start()
    start(text=text.replace("price = 25", "price = 70"), faults=["outage:1@site, byzantine:1"])
    for message, spoiled in {
        "no proven plan for a1": {"bundle": replace(plans, proofs=())},
        "no proven plan for d3": {"bundle": replace(plans, origins=plans.origins[:-1])},
        "needs byzantine:1,crash:1@site": {"faults": ["byzantine:1,crash:1@site"]},
        "on other sites": {"text": text.replace('"a3"', "?").replace('"b3"', '"a3"').replace("?", '"b3"')},
        "that the network does not have": {"text": text.replace("price = 10, delay = 4", "absent = true")},
        "but the group has none": {"text": "", "faults": ["byzantine:1"]},
        "expected plans": {"bundle": unproven(source("bracha"), 12, ["byzantine:1"])},
    }.items():
        with pytest.raises(InputError, match=message):
            start(**spoiled)


def test_a_floodable_plan_from_a_peer_does_not_run():
    problem, plans = problem_of("pair-8"), proven_bundle("pair-8").origins
    flooding = OriginPlan(plans[0].ranks, plans[0].source + "on Z from 1 of all: relay Y to all\n")
    certificate = Operator().certify(problem.ranks, problem.faults, network=problem.network)
    with pytest.raises(InputError, match="floodable"):
        Bundle("", 8, (), (flooding, *plans[1:])).plans(certificate)


@pytest.mark.parametrize(
    ("names", "text", "fault", "message"),
    [
        ("abcx", mesh("ab", "cd"), "crash:1", "the network lacks x, and has d, which the group does not"),
        ("abcdef", mesh("ab", "cd", "ef"), "byzantine:1@site", "theorem N1"),
        ("abcdef", mesh("ab", "cd", "ef"), "byzantine:1,outage:1@site", "no plans can serve"),
        ("abcd", mesh("ab", "cd").replace("price = 9, delay = 9", "absent = true"), "crash:1", "no path"),
    ],
)
def test_keys_says_why_a_network_cannot_be_served(names, text, fault, message):
    Path("n.toml").write_text(text)
    assert message in keys(names, "--network", "n.toml", "--fault", fault, code=2)


def test_later_epochs_keep_the_network_until_they_get_a_protocol():
    bundle(PAIR.with_suffix(".json"), PAIR, "--fault", "byzantine:1")
    Path("p.rbp").write_text(source("bracha"))
    run("bundle", "p.rbp", "--n", 8, "--fault", "byzantine:1", "--key", "f.key", "--out", "p")
    keys(problem_of("pair-8").ranks, "--fault", "byzantine:1", "--foundry", "f.key.pub", "--bundle", "p")
    assert "--network" in follow("two", "one", "--bundle", "b", code=2)
    follow("two", "one", "--bundle", "b", "--network", PAIR)
    follow("three", "two", "--bundle", "b", "--new-key", "a1")
    assert "the network has b4" in follow("four", "three", "--remove", "b4", code=2)
    assert "connect directly" in follow("four", "three", "--bundle", "p")
    first, second, third, fourth = (each.layout for each in group_in("four").chain)
    assert first is fourth is None and second == third is not None


@pytest.mark.parametrize("seed", range(60))
def test_quorums_on_a_drawn_network_are_those_of_its_placements(seed):
    problem = draw_problem(random.Random(seed), 3 + seed % 4, 0)
    adversary, everyone = problem.adversary, (1 << problem.n) - 1
    certificate = Operator().certify(problem.ranks, problem.faults, network=problem.network)
    certificate = Certificate.from_bytes(certificate.to_bytes())
    assert certificate.adversary.placements == adversary.placements
    assert certificate.network.links == problem.network.links
    quorums = Quorums(certificate)
    for members in range(everyone + 1):
        assert quorums.is_quorum(members) == problem.is_quorum(members)
        assert quorums.is_honest(members) == problem.is_honest_set(members)
    if all(
        problem.is_honest_set(everyone & ~absent & ~then.faulty)
        for absent, then in product(adversary.faulty_sets, adversary.placements)
        if quorums.has_liars or then.uniform
    ):
        check_quorums(adversary, problem.network)
    else:
        with pytest.raises(InputError, match="controllers cannot run"):
            check_quorums(adversary, problem.network)


@pytest.mark.parametrize("faults", list(product(["crash:1", "byzantine:1,crash:1", "byzantine:2"], repeat=2)))
def test_a_change_is_judged_alike_with_a_network_and_without(faults):
    def is_safe(rosters, on_network):
        operator = Operator()
        operator.certify(rosters[0], faults[:1])
        certificates = [
            operator.certify(names, [fault], network=has and parse_network(mesh(names)))
            for names, fault, has in zip(rosters, faults, on_network, strict=True)
        ]
        try:
            check_change(*certificates)
        except UnsafeChange:
            return False
        return True

    verdicts = [
        {is_safe(("abcdefg", "abcdefghijklmn"[out : out + 7]), kinds) for kinds in product((0, 1), repeat=2)}
        for out in range(8)
    ]
    assert {*map(frozenset, verdicts)} == {frozenset([True]), frozenset([False])}


def test_a_site_may_leave_at_once_but_not_one_member_of_each():
    faults, before = ["outage:1@site"], parse_network(mesh("abcd", "e", "f", "g"))

    def leave(*sites):
        operator = Operator()
        first = operator.certify("abcdefg", faults, network=before)
        check_change(first, operator.certify("".join(sites), faults, network=parse_network(mesh(*sites))))

    leave("e", "f", "g")
    with pytest.raises(UnsafeChange, match="only members that may fail together"):
        leave("abc", "g")
