import random
from itertools import permutations

import msgspec
import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from testbed.networks.drawing import draw_problem
from testbed.networks.known import problem_of


def seen(problem, with_links=True):
    return problem.adversary.placements, problem.network.links if with_links else None


def test_a_threshold_request_is_a_problem():
    problem = Problem.of_size(7, ["Byzantine:2", "crash:3", "byzantine:2,crash:0"])
    assert problem.models == (Model(7, 2), Model(7, 0, 3))
    assert problem.origins() == [problem] and problem.warnings == []
    assert problem.digest == Problem.of_size(7, ["crash:3", "byzantine:2"]).digest
    assert problem.digest != Problem.of_size(8, problem.faults).digest
    assert [problem.is_quorum(members) for members in (0b111, 0b1111)] == [False, True]
    assert [problem.is_honest_set(members) for members in (0b11, 0b111)] == [False, True]


def test_an_id_names_a_problem_within_its_family():
    problem = Problem.of_size(7, ["crash:3,uniform", "byzantine:2"])
    assert (problem.id, problem.family) == ("byzantine:2+crash:3,uniform/07", "byzantine:2+crash:3,uniform")
    assert Problem.named(problem.id) == problem
    assert problem.resized(12) == Problem.named(f"{problem.family}/12")

    cheap = problem_of("ring-15")
    dear = Problem.on_network(cheap.network_text.replace("price = 1,", "price = 2,"), cheap.faults)
    assert cheap.family == dear.family and cheap.id != dear.id
    assert dear.id.startswith(f"{dear.family}/")
    with pytest.raises(TypeError, match="no other sizes"):
        cheap.resized(12)


@pytest.mark.parametrize("codec", [msgspec.json, msgspec.msgpack])
def test_a_problem_travels_as_it_is(codec):
    for problem in (Problem.of_size(4, ["crash:1"]), problem_of("ring-15").from_origin("c2")):
        assert codec.decode(codec.encode(problem), type=Problem) == problem


@pytest.mark.parametrize(
    ("name", "searches"),
    [("pair-8", 1), ("triangle-9", 3), ("vendors-12", 2), ("mesh-12", 1), ("ring-15", 1), ("dual-hub-16", 2)],
)
def test_alike_origins_share_a_digest(name, searches):
    assert len({each.digest for each in problem_of(name).origins()}) == searches


def test_digests_are_equal_just_if_a_renaming_keeps_the_origin_the_placements_and_the_links():
    rng, shared = random.Random(5), 0
    for _ in range(60):
        origins = draw_problem(rng, rng.randint(2, 5), missing=0.2).origins()
        for with_links in (True, False):
            views = [
                {
                    seen(each.ranked([each.ranks[0], *rest]), with_links)
                    for rest in permutations(each.ranks[1:])
                }
                for each in origins
            ]
            ids = [each.identity if with_links else each.proof_identity for each in origins]
            for index in range(1, len(origins)):
                assert (ids[0].digest == ids[index].digest) == (views[0] == views[index])
                if ids[0].digest == ids[index].digest:
                    shared += 1
                    ranks = ids[0].renamed(origins[0].ranks, ids[index])
                    assert ranks[0] == origins[index].ranks[0]
                    assert seen(origins[index].ranked(ranks), with_links) == seen(origins[0], with_links)
    assert shared > 50


def test_names_and_the_order_of_ranks_do_not_change_a_digest():
    rng = random.Random(6)
    for _ in range(40):
        problem = draw_problem(rng, rng.randint(6, 12), missing=0.2)
        origin, *rest = (name.replace("a", "z") for name in problem.ranks)
        text = problem.network_text.replace('"a', '"z').replace("\na =", "\nz =")
        assert (
            Problem.on_network(text, problem.faults, [origin, *rng.sample(rest, len(rest))]).digest
            == problem.digest
        )


def test_a_new_tariff_is_another_problem_with_the_same_proofs():
    before = problem_of("triangle-9")
    after = Problem.on_network(before.network_text.replace("price = 40", "price = 5"), before.faults)
    assert after.digest != before.digest
    assert after.proof_identity.digest == before.proof_identity.digest and after.models == before.models


def test_a_digest_stays_the_same_in_later_releases():
    assert problem_of("mesh-12").digest[:16] == "e32811012e94e981"


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda names: [*names, "z9"], "'z9', which the network does not have"),
        (lambda names: [*names, "a1"], "'a1' more than once"),
        (lambda names: names[1:], "leave out 'a1'"),
    ],
)
def test_ranks_name_each_node_once(change, message):
    problem = problem_of("pair-8")
    with pytest.raises(InputError, match=message):
        problem.ranked(change(problem.ranks))
