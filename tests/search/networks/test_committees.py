"""The committee annealer, against both checkers on drawn networks."""

from random import Random

import pytest

from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ORIGIN, ranks
from rbfoundry.language.plan_bounds import floors, lowest_price
from rbfoundry.search.goal import Limits
from rbfoundry.search.nodes.net import Net, Quorum, Term, delivery
from rbfoundry.search.plans.committees.annealer import CommitteeAnnealer
from rbfoundry.search.plans.committees.cases import Committee
from rbfoundry.search.plans.committees.choosing import dense_wirings
from rbfoundry.search.plans.layout import Layout
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.tactics import CommitteeTactics
from rbfoundry.search.plans.voting import Voting
from testbed.networks.drawing import draw_problem
from testbed.networks.known import problem_of
from tests.search.on_networks import finished, patient_check, plans_of, proven_charges, searching, until


@pytest.mark.parametrize("seed", range(4))
def test_every_plan_is_verified_and_costs_no_more_than_it_claims(seed):
    rng, proved = Random(seed), 0
    while proved < 25:
        problem = draw_problem(rng, rng.randint(4, 10), missing=0.15)
        if not (any(problem.adversary.liar_sets) and lowest_price(problem)):
            continue
        limits = Limits(None, rng.choice([None, 4 * floors(problem).slowest.delay]), rng.choice([None, 12]))
        for net, claimed in plans_of(problem, limits, rng, 3):
            referee, proved = PlanReferee(problem, Limits(), patient_check), proved + 1
            assert referee.judge(net)
            charges = proven_charges(problem, *referee.harvest.found)
            assert limits.admit(charges)
            assert charges.price <= claimed.price


def test_a_smallest_committee_can_vote_and_holds_no_other():
    voting = Voting(Layout(problem_of("mesh-12-outage")), Random(0))
    committees = voting.smallest_committees()
    assert committees
    for members in committees:
        assert voting.can_vote(members)
        assert not members & ORIGIN
        assert not any(members ^ 1 << node in committees for node in ranks(members))


def test_three_liars_need_nine_members():
    problem = Problem.on_network(problem_of("mesh-12").network_text, ["byzantine:3"])
    assert {one.bit_count() for one in Voting(Layout(problem), Random(0)).smallest_committees()} == {9}


def test_a_site_and_two_liars_get_a_plan_within_a_limit_on_sends():
    """The walks and the annealer over wirings found none here in a minute."""
    sites = dict(zip("abcdef", (3, 2, 2, 2, 3, 2), strict=True))
    links = [f'{{ between = ["{a}", "{b}"], price = 10, delay = 5 }}' for a in sites for b in sites if a < b]
    members = [f"{site} = {[f'{site}{i}' for i in range(size)]}" for site, size in sites.items()]
    text = "\n".join(["lan = { price = 1, delay = 1 }", f"links = [{', '.join(links)}]", "[sites]", *members])
    problem = Problem.on_network(text, ["outage:1@site,byzantine:2"])
    found = until(searching(problem, Limits(max_sends=16), 0), bool, 400)[0]
    assert proven_charges(problem, found).most_sends <= 16


def one_site(nodes, absent, *faults):
    links = ", ".join(f'{{ between = ["n{one}", "n{other}"], absent = true }}' for one, other in absent)
    sites = f"[sites]\nhall = {[f'n{i}' for i in range(nodes)]}"
    return Problem.on_network(f"lan = {{ price = 1, delay = 1 }}\nlinks = [{links}]\n{sites}", faults)


def assert_has_a_proven_plan(problem):
    referee = PlanReferee(problem, Limits(), patient_check)
    assert referee.judge(plans_of(problem, Limits(), Random(0), 4)[0][0])
    assert proven_charges(problem, *referee.harvest.found)


def test_the_origin_tells_a_node_that_has_no_writer_to_spare():
    assert_has_a_proven_plan(one_site(9, [(8, 5), (8, 6), (8, 7)], "byzantine:1,crash:2"))


def test_a_vote_with_more_forgeries_than_the_other_annealer_takes():
    assert_has_a_proven_plan(one_site(13, [], "byzantine:4"))


def test_a_start_that_lacks_links_is_mended_with_forwarders():
    problem, rng = one_site(10, [(1, 2), (3, 4)], "byzantine:2"), Random(0)
    layout, committee = Layout(problem), Committee(0b1111110, 0b1111110)
    vote = finished(Voting(layout, rng).among(ranks(committee.voters), by_units=False))
    annealer = CommitteeAnnealer(layout, 0, committee, vote, rng)
    *_, unbridged = dense_wirings(layout, committee, rng)
    annealer.start(unbridged)
    assert annealer.lack
    finished(annealer.mend(20))
    assert not annealer.lack
    finished(annealer.run(5, CommitteeTactics()))
    assert PlanReferee(problem, Limits(), patient_check).judge(annealer.net())


def test_a_rule_that_another_implies_is_left_out_of_the_text():
    problem = one_site(4, [], "byzantine:1")
    net, _ = plans_of(problem, Limits(), Random(0), 1)[0]
    [(least, signals)] = net.gates[delivery(1)][0].quorums
    stricter = (*net.gates[delivery(1)], Term((Quorum(least + 1, signals),)))
    referees = [PlanReferee(problem, Limits(), patient_check) for _ in range(2)]
    referees[0].judge(net)
    referees[1].judge(Net(net.size, {**net.gates, delivery(1): stricter}))
    plain, padded = (referee.harvest.found[0].source.count("deliver") for referee in referees)
    assert least < signals.bit_count() and padded == plain
