"""The parts that can be checked alone, most of them against a naive twin."""

from itertools import combinations
from random import Random

import pytest

from rbfoundry.controller.certificate import Placement
from rbfoundry.controller.margin import Margin, cover
from rbfoundry.controller.quorums import Quorums
from rbfoundry.controller.store import MemoryStore
from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import mask
from testbed.certificates import Operator
from tests.controller.machine.rig import Rig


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


@pytest.mark.parametrize("seed", range(5))
def test_the_jumps_find_the_same_window_and_ancestors_as_a_walk(seed):
    random, rig, refs, weights = Random(seed), Rig("a", "crash:0", share=40_000), [], []
    machine = rig["a"]
    lane = machine.context.own_lane(False)
    for _ in range(400):
        machine.broadcast(b"x" * random.choice([1, 1, 1, 1, 700, 9000]))
        rig.run(0.01)
        refs.append(lane.state.highest)
        weights.append(machine.chains.record(lane, refs[-1]).weight)
        first = len(refs) - 1
        while first and sum(weights[first:]) < 40_000:
            first -= 1
        assert [lane.is_old(ref) for ref in refs] == [at < first for at in range(len(refs))]
    for ref in random.sample(refs, 50):
        assert machine.chains.descends(lane, refs[-1], ref)
        assert not machine.chains.descends(lane, refs[-1], ref._replace(hash=bytes(32)))


def test_positions_of_every_run_and_replay_stay_valid_and_no_others():
    rig, given = Rig("a", "crash:0"), {}
    for turn in range(6):
        rig["a"].broadcast(b"%d" % turn)
        rig.run(0.01)
        given |= {event.position: int(event.payload) for event in rig.events["a"]}
        rig.restart("a") if turn % 2 else rig.start("a", rig.stores["a"].copy())
        rig.run()
    assert len(given) > 6
    for position, last in given.items():
        rig.readers["a"], rig.events["a"] = rig["a"].open_reader(position), []
        rig.run()
        assert [int(payload) for payload in rig.got("a")] == [*range(last + 1, 6)]
    for position in {each + step for each in given for step in (-9, 9)}:
        with pytest.raises(InputError, match="expected one that this disk can have given out"):
            rig["a"].open_reader(position)


def test_a_folder_is_refused_at_a_first_start_and_for_another_member():
    rig = Rig()
    with pytest.raises(InputError, match="not a first start"):
        rig.start("a", rig.stores["a"].copy(), first_start=True)
    with pytest.raises(InputError, match="belongs to another key, of a"):
        rig.start("b", rig.stores["a"].copy())


def test_a_removed_keys_head_that_was_skipped_is_still_handed_over():
    rig = Rig(share=512, history_bytes=1)
    rig["a"].broadcast(b"old")
    rig.run(4)
    for names, close in ("b", False), ("b", True):
        rig.certify(names, "crash:0", close=close)
        rig.give("b")
        rig.run(4)
    rig["b"].broadcast(b"makes it prune")
    rig.run(4)
    for old, new in "bc", "cd":
        rig.certify(old + new)
        rig.start(new, first_start=True)
        rig.connect(old + new)
        rig.run(15)
        assert 1 in rig.got(new)
        assert "a" in [event.origin for event in rig.events[new]]


@pytest.mark.parametrize("others_broadcast", [False, True])
def test_among_liars_a_flood_of_broadcasts_waits_only_while_others_broadcast(others_broadcast):
    rig = Rig("abcd", "byzantine:1", "bracha")
    for _ in range(20):
        while rig["a"].has_room(False):
            rig["a"].broadcast(b"spam")
        if others_broadcast:
            rig["b"].broadcast(b"alarm")
        rig.run(0.1)
    got = rig.got("c")
    assert got.count(b"alarm") == 20 * others_broadcast
    assert got.count(b"spam") <= 5 * 2048 if others_broadcast else got.count(b"spam") >= 19 * 2048
