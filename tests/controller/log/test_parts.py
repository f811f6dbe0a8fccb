"""Quorums, health's margin and the store in memory, each against a naive twin."""

from itertools import combinations
from random import Random

import pytest

from rbfoundry.controller.certificates.certificate import Placement
from rbfoundry.controller.certificates.margin import Margin, cover
from rbfoundry.controller.certificates.quorums import Quorums
from rbfoundry.controller.storage.store import MemoryStore
from rbfoundry.core.protocol import mask
from testbed.certificates import Operator


@pytest.mark.parametrize(("n", "liars", "crashers"), [(4, 1, 0), (4, 0, 3), (6, 1, 1), (7, 2, 0)])
def test_thresholds_answer_as_the_list_of_their_placements_does(n, liars, crashers):
    placements = tuple(
        Placement(mask(lying), mask(down))
        for lying in combinations(range(n), liars)
        for down in combinations(set(range(n)) - set(lying), crashers)
    )
    names = "abcdefg"[:n]
    by_count = Operator().certify(names, [f"byzantine:{liars},crash:{crashers}"])
    by_list = Operator().certify(names, placements=placements)
    counted, listed = Quorums(by_count), Quorums(by_list)
    for members in range(1 << n):
        assert counted.is_quorum(members) == listed.is_quorum(members)
        assert counted.is_honest(members) == listed.is_honest(members)
        survives = all(members & ~each.faulty for each in placements)
        assert counted.is_lasting(members) == (survives and counted.is_quorum(members))
        assert counted.is_lasting(members) == listed.is_lasting(members)
        for known in 0, 1, 3:
            left = [max(Margin(each, known).faults_left(members), -1) for each in (by_count, by_list)]
            assert left[0] == left[1]


def test_part_of_a_site_is_no_quorum_beside_part_of_another():
    quorums = Quorums(Operator().certify("abcd", placements=(Placement(0, 0b0011), Placement(0, 0b1100))))
    assert [members for members in range(16) if members.bit_count() == 2 and quorums.is_quorum(members)] == [
        3,
        12,
    ]


@pytest.mark.parametrize("seed", range(20))
def test_the_cover_of_broken_links_is_the_least(seed):
    links = set(Random(seed).sample(list(combinations(range(7), 2)), seed % 9))
    covers = [
        each for each in range(1 << 7) if all(each >> one & 1 or each >> other & 1 for one, other in links)
    ]
    assert cover(links, 7) in covers
    assert cover(links, 7).bit_count() == min(map(int.bit_count, covers))


@pytest.mark.parametrize("seed", range(10))
def test_a_memory_store_loses_exactly_what_was_not_synced(seed):
    random, store, written, committed, synced = Random(seed), MemoryStore(), {}, {}, {}
    for _ in range(300):
        key, value = bytes(random.choices(b"ab", k=3)), random.choice([None, random.randbytes(2)])
        store.put(key, value)
        written = {each: kept for each, kept in (written | {key: value}).items() if kept is not None}
        if random.random() < 0.3:
            store.commit()
            committed = written
        if random.random() < 0.2:
            store.sync()
            synced = committed
        assert (store.copy().rows, store.copy(unsynced=True).rows) == (synced, committed)
        found = sorted((each[1:], kept) for each, kept in written.items() if b"ab" <= each < b"b")
        assert store.scan(b"a", b"b", 1) == found[:1]
