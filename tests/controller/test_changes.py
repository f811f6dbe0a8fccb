"""Which epoch may follow which, and which files belong together."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.group import Group, Member, make_group
from rbfoundry.core.errors import InputError
from tests.live.test_commands import BRACHA, MODEL, in_tmp_path, provision, refusal, run  # noqa: F401


def members(names):
    return [Member(name, f"{name}:1") for name in names]


def change(old, old_fault, new, new_fault, signed=True):
    before, _ = make_group("test", members(old), [old_fault])
    before = before if signed else replace(before, signers={})
    return make_group("test", members(new), [new_fault], after=before)[0]


@pytest.mark.parametrize(
    "step",
    [
        ("ab", "crash:1", "abcdefg", "byzantine:2"),
        ("abcd", "crash:3", "axyz", "byzantine:1"),
        ("abcd", "byzantine:1", "abce", "byzantine:1"),
        ("abcdefg", "byzantine:1", "abcd", "byzantine:1"),
        ("ab", "crash:0", "a", "crash:0"),
    ],
)
def test_a_safe_change_is_accepted_and_names_the_epoch_before(step):
    group = change(*step)
    assert [(each.epoch, "".join(each.names)) for each in group.earlier] == [(group.epoch - 1, step[0])]


@pytest.mark.parametrize(
    ("step", "message"),
    [
        (("a", "crash:0", "b", "crash:0"), "no member would stay"),
        (("abcd", "byzantine:1", "abxy", "byzantine:1"), "Remove at most 1 in this epoch"),
        (("abcd", "crash:1", "abcd", "byzantine:1", False), "First run an epoch with new keys"),
    ],
)
def test_an_unsafe_change_is_refused_with_the_safe_steps(step, message):
    with pytest.raises(InputError, match=message):
        change(*step)


def test_keys_writes_nothing_for_an_unsafe_change(tmp_path):
    provision()
    steps = "x=h:1", "y=h:2", "--remove", "a", "--remove", "b"
    assert "would leave at once" in run("keys", "two", *steps, "--after", "one/group.json", code=2).output
    assert not (tmp_path / "two").exists()


def test_an_epoch_that_names_its_bundle_refuses_the_one_before(tmp_path):
    provision()
    (tmp_path / "next.rbp").write_text(
        BRACHA.read_text().replace("2*f+1", "n-f") + "on INIT from origin: send X to all\n"
    )
    run("bundle", "next.rbp", *MODEL, "--key", "foundry.key", "--out", "next.bundle")
    run("keys", "two", "--after", "one/group.json", "--bundle", "next.bundle")
    assert "made for another protocol" in refusal("bracha.bundle", "two")
    assert not (tmp_path / "a").exists()


@pytest.mark.parametrize(
    ("old", "new"), [('"issued": ', f'"issued": {1 << 70}'), ('"epoch": 1', '"epoch": -1')]
)
def test_a_group_file_with_a_number_out_of_range_is_refused(tmp_path, old, new):
    provision()
    run("keys", "two", "--after", "one/group.json")
    file = tmp_path / "two/group.json"
    file.write_text(file.read_text().replace(old, new))
    with pytest.raises(InputError, match="expected a group file"):
        Group.load(file)
