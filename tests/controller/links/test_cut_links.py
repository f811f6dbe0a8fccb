"""Controllers whose fault models cut links, while those links are really down."""

import random
from dataclasses import replace
from itertools import combinations, pairwise

import msgspec
import pytest

from rbfoundry.controller.certificates.layout import Layout
from rbfoundry.controller.routes import cheapest_route, cutting, next_route
from rbfoundry.core.adversary import parse_adversary
from rbfoundry.core.errors import InputError
from rbfoundry.core.pairs import pairs_of
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import mask, ranks
from testbed.networks.bundles import square
from testbed.networks.cuts import draw_problem, hub_and_spurs
from tests.controller.links.ends import CuttingRig, square_under_cuts
from tests.controller.runtime.network_rig import NetworkRig
from tests.controller.runtime.rig import QUICK, numbered, until


@pytest.mark.parametrize("silently", [False, True])
async def test_members_deliver_confirm_and_catch_up_round_a_cut_link_and_then_return_to_it(
    tmp_path, silently
):
    async with CuttingRig(tmp_path, silently) as rig:
        rig.cut_link("a", "b")
        await rig.send("a", numbered(20))
        await until(lambda: rig.relays("a", "b") in ("dc", "cd"))
        await rig.settle()
        await rig.stop("b", crash=True)
        await rig.send("a", numbered(20, "missed"))
        await rig.start("b")
        await rig.settle()
        await rig.send("b", numbered(5, "back"))
        await rig.settle()
        for name in "abcd":
            assert rig.payloads(name, "a") == numbered(20) + numbered(20, "missed")
            assert rig.payloads(name, "b") == numbered(5, "back")
        rig.down = set()
        await until(lambda: rig.relays("a", "b") == "")


@pytest.mark.parametrize("silently", [False, True])
async def test_a_mended_link_is_used_and_reported_long_before_failed_routes_are_forgotten(tmp_path, silently):
    async with CuttingRig(tmp_path, silently, timing=replace(QUICK, reroute=3600)) as rig:

        def relayed():
            return {peer for name in "ab" for peer in rig.nodes[name].links.report().relayed} & set("ab")

        for _ in range(2):
            while not relayed():  # A dial that was under way at a cut has the real address, and outlasts it.
                rig.cut_link("a", "b")
                await until(lambda: rig.relays("a", "b") is not None)
            rig.down = set()
            await until(lambda: rig.relays("a", "b") == "" and not relayed())


@pytest.mark.parametrize("seed", range(30))
def test_routes_that_fail_lead_to_one_that_avoids_a_placements_faults(seed):
    rng = random.Random(seed)
    problem = draw_problem(rng, 7)
    network, adversary = problem.network, problem.adversary
    faulty, cut = rng.choice(sorted(cutting(adversary)))
    for start, end in combinations(ranks(127 & ~faulty), 2):
        failed = []
        while cheapest_route(network, start, end, ~faulty, cut=cut) is not None:
            route = next_route(
                network, adversary.faulty_sets, start, end, -1, failed, cuts=cutting(adversary)
            )
            if not mask(route) & faulty and not pairs_of(pairwise((start, *route, end))) & cut:
                break
            assert route not in failed
            failed.append(route)


@pytest.mark.parametrize("faults", [["outage:1@site"], ["crash:1,cut:2"], ["crash:1@site,cut:1"]])
def test_a_certificate_holds_the_placements_of_its_network_file(faults):
    problem = Problem.on_network(hub_and_spurs(via=["hub"]), faults)
    names = problem.ranks[::-1]
    layout = msgspec.json.decode(msgspec.json.encode(Layout.of(problem.network, faults, names)), type=Layout)
    layout.check(6)
    placements = parse_adversary(layout.network(names), faults).placements
    assert placements == problem.ranked(names).adversary.placements
    assert problem.adversary.cuts_links


def test_a_layout_without_cuts_keeps_its_fields_and_cannot_be_given_a_cut_term_later():
    problem, _ = square()
    layout = Layout.of(problem.network, problem.faults, problem.ranks)
    assert list(msgspec.to_builtins(layout)) == ["sites", "domains", "links"]
    with pytest.raises(InputError, match="which links can be cut: give `keys` --network"):
        Layout.of(layout.network(problem.ranks), ["crash:1", "cut:1"], problem.ranks)


def test_a_bundle_that_was_proven_without_cuts_does_not_run_under_them(tmp_path):
    rig = NetworkRig(tmp_path, square_under_cuts())
    try:
        rig.bundle.check(rig.operator.group.certificate)
        with pytest.raises(InputError, match="the group needs cut:1 or crash:1"):
            square()[1].check(rig.operator.group.certificate)
    finally:
        for listening in rig.sockets.values():
            listening.close()
