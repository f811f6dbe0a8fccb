"""The bound on a key's work treats all spellings of a file alike."""

import bisect
import itertools
import random

import pytest

from rbfoundry.core import labelling
from rbfoundry.core.model import Model
from rbfoundry.core.symmetry import orbits, permutation, stabiliser
from rbfoundry.language.canonical import KeyTooHard, canonical
from rbfoundry.language.parse import parse


def cycles(*lengths: int) -> list[tuple[int, int]]:
    starts = itertools.accumulate(lengths, initial=0)
    return [(s + i, s + (i + 1) % n) for s, n in zip(starts, lengths, strict=False) for i in range(n)]


def regular(seed: int) -> list[tuple[int, int]]:
    """Refining colours tells none of these roles apart. Some of the graphs have no symmetry, some much."""
    chance = random.Random(seed)
    n = chance.randint(6, 11)
    edges = [edge for _ in range(chance.randint(1, 2)) for edge in enumerate(chance.sample(range(n), n))]
    return edges + [(b, a) for a, b in edges] * (seed % 2)


def key(edges: list[tuple[int, int]], order: list[int]) -> str:
    rules = [f"on M from g{a} and N from g{b}: deliver" for a, b in edges]
    text = "\n".join(["protocol p", *(f"role g{i} = 1" for i in order), *rules])
    model = Model(len(order) + 1, 0, 1)
    return canonical(parse(text, model)).key(model)


def orders(edges: list[tuple[int, int]], count: int) -> list[list[int]]:
    n = max(map(max, edges)) + 1
    return [random.Random(seed).sample(range(n), n) for seed in range(count)]


def test_every_spelling_gets_a_key_if_one_does():
    edges, order = cycles(2, 3, 4, 5, 6, 7), list(range(27))
    assert key(edges, order) == key(edges, order[::-1])


@pytest.mark.parametrize("share", [1, 1000], ids=["symmetries", "least leaf"])
@pytest.mark.parametrize("edges", [cycles(1, 2, 2, 3, 3), cycles(2, 2, 2, 4), *map(regular, range(10))])
def test_all_spellings_are_refused_below_the_same_bound(edges, share, monkeypatch):
    monkeypatch.setattr(labelling, "SYMMETRY_SHARE", share)

    def gets_key(bound: int, order: list[int]) -> bool:
        monkeypatch.setattr("rbfoundry.language.canonical.MAX_WORK", bound)
        try:
            return bool(key(edges, order))
        except KeyTooHard:
            return False

    first, *others = orders(edges, 8)
    least = bisect.bisect(range(1 << 20), False, key=lambda bound: gets_key(bound, first))
    assert {(gets_key(least - 1, order), gets_key(least, order)) for order in others} == {(False, True)}


def test_symmetric_files_keep_the_keys_of_0_4_0():
    graphs = [cycles(*lengths) for lengths in itertools.combinations_with_replacement(range(1, 5), 4)]
    keys = [key(edges, *orders(edges, 1)) for edges in (*graphs, *map(regular, range(200)))]
    assert sum(int(found, 16) for found in keys) % 2**64 == 4163990317125014050


@pytest.mark.parametrize("seed", range(30))
def test_a_stabiliser_has_the_orbits_that_listing_the_group_gives(seed):
    chance = random.Random(seed)
    group = [permutation(chance.sample(range(3), 3) + chance.sample(range(3, 7), 4)) for _ in range(2)]
    members = set(group)
    while more := {member.translate(step) for member in members for step in group} - members:
        members |= more
    for fixed in chance.sample(range(7), 3):
        group, members = stabiliser(fixed, group), {member for member in members if member[fixed] == fixed}
        expected = {frozenset(member[point] for member in members) for point in range(7)}
        assert set(map(frozenset, orbits(range(7), group))) == expected
