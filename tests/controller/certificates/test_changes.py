"""Which epoch may follow which, in a program."""

from itertools import combinations, product
from pathlib import Path

import msgspec
import pytest

from rbfoundry.controller.certificates.changes import check_servable
from rbfoundry.controller.group import Group, Member, make_group, save_group
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from testbed.certificates import Operator
from testbed.streams.world import World


def members(names):
    return [Member(name, f"{name}:1") for name in names]


def change(old, old_fault, new, new_fault, new_keys="", gone="", close=False):
    before, _ = make_group("test", members(old), [old_fault])
    return make_group(
        "test", members(new), [new_fault], after=before, new_keys=new_keys, gone=gone, close=close
    )[0]


@pytest.mark.parametrize(
    "step",
    [
        ("ab", "crash:1", "abcdefg", "byzantine:2"),
        ("abcd", "crash:3", "axyz", "byzantine:1"),
        ("abcd", "byzantine:1", "abce", "byzantine:1"),
        ("abcdefg", "byzantine:1", "abcd", "byzantine:1"),
        ("ab", "crash:0", "a", "crash:0"),
        ("abcd", "crash:1", "abcd", "byzantine:1"),
        ("abcd", "byzantine:1", "abcd", "byzantine:1", "d"),
        ("abcdefg", "byzantine:2", "abcdefg", "byzantine:2", "fg"),
        ("abcd", "byzantine:1", "abcd", "byzantine:1", "", "", True),
        ("abcd", "byzantine:1", "abxy", "byzantine:1", "", "cd", True),
        ("abcd", "byzantine:1", "abcd", "byzantine:1", "cd", "", True),
    ],
)
def test_a_safe_change_is_accepted_and_names_the_epoch_before(step):
    group = change(*step)
    assert [(each.number, "".join(each.names)) for each in group.chain] == [(1, step[0]), (2, step[2])]


@pytest.mark.parametrize(
    ("step", "message"),
    [
        (("a", "crash:0", "b", "crash:0"), "no member would stay"),
        (("abcd", "byzantine:1", "abxy", "byzantine:1"), "Remove at most 1 in this epoch"),
        (("abcd", "byzantine:1", "abcx", "byzantine:1", "c"), r"c \(with its old key\), d would leave"),
        (("abcdefg", "byzantine:1", "abcdefg", "byzantine:1", "fg"), "only as many keys at once as may fail"),
        (("abcdefg", "byzantine:1", "abcde", "byzantine:1", "", "fg"), "--gone and --close"),
        (("abcd", "byzantine:1", "abce", "byzantine:1", "", "", True), "Leave out --close"),
        (("ab", "crash:1", "abcd", "byzantine:1", "", "", True), "Leave out --close"),
        (("abcd", "byzantine:1", "abcdefg", "byzantine:2", "", "", True), "Leave out --close"),
        (("ab", "crash:1", "xy", "crash:1", "", "ab", True), "no member would stay"),
    ],
)
def test_an_unsafe_change_is_refused_with_the_safe_steps(step, message):
    with pytest.raises(InputError, match=message):
        change(*step)


@pytest.mark.parametrize(
    ("old", "new", "roster"),
    [
        ("pair", "liar-4", "abcd"),
        ("liar-4", "two-liars-7", "abcdefg"),
        ("two-crashes-3", "liar-4", "abxy"),
    ],
)
def test_newcomers_get_closed_epochs_however_few_members_stay(old, new, roster):
    """So no such change is refused."""
    world = World.running(old)
    call = world.send("a", wait=1)
    world.change()
    world.rest()
    world.change(roster, new)
    world.rest()
    assert world.closed == 3
    assert set(roster) <= set(world.who_has(call.payload))


def test_a_program_gets_every_key_in_each_epoch_and_signs_each_number_once():
    first, keys = make_group("test", members("abc"), ["crash:1"])
    second, later = make_group("test", members("abcd"), ["crash:1"], after=first)
    assert (later[:3], later[3].public) == (keys, second.certificate.keys[3])
    with pytest.raises(InputError, match="signed already"):
        make_group("test", members("abce"), ["crash:1"], after=first)
    save_group(Path("two"), second, later)
    assert (
        make_group("test", second.members, second.faults, after=Group.load(Path("two/group.json")))[1]
        == later
    )
    with pytest.raises(InputError, match="signed already"):
        make_group("test", members("abc"), ["crash:1"], after=Group.load(Path("two/group.json")))


def test_a_group_that_is_sent_to_another_process_carries_no_secret():
    first, _ = make_group("test", members("abc"), ["crash:1"])
    copy = msgspec.msgpack.decode(msgspec.msgpack.encode(first), type=Group)
    assert (copy, copy.keyring) == (first, None)
    with pytest.raises(InputError, match="only the operator's key"):
        make_group("test", first.members, first.faults, after=copy)


@pytest.mark.parametrize("n", range(3, 10))
def test_in_every_group_that_is_served_a_quorum_less_its_faults_cannot_be_all_liars(n):
    """A pair runs as crash:1. Without liars or uniformity, the member that delivers is enough by itself."""
    kinds = product(range(3), range(4), (False, True))
    models = [
        Model(n, liars, crashes, uniform) for liars, crashes, uniform in kinds if 0 < liars + crashes < n
    ]
    served = 0
    for some in (*combinations(models, 1), *combinations(models, 2)):
        try:
            check_servable(Operator().certify("abcdefghi"[:n], [model.fault for model in some]))
        except InputError:
            continue
        served += 1
        quorum, liars = n - max(model.f for model in some), max(model.liars for model in some)
        assert all(quorum - model.f > liars for model in some if liars or model.uniform)
    assert served
