"""`keys` and `enrol` as an operator runs them."""

import json
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from rbfoundry.controller.bundle import load_bundle, save_bundle
from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.certificates.files import pretty
from rbfoundry.controller.certificates.signing_keys import signing_key
from rbfoundry.controller.group import Group, Keys
from rbfoundry.core.errors import InputError
from testbed.certificates import unproven
from testbed.known import source
from tests.controller.certificates.commands import LIAR, MEMBERS, follow, group_in, provision, run


def files(folder):
    return sorted(path.name for path in Path(folder).iterdir())


def test_each_member_has_its_own_key_and_keeps_it():
    first = provision()
    follow("two", "one", "e=127.0.0.1:7009", "a=127.0.0.1:7010", "--remove", "b")
    second = group_in("two")
    assert (second.epoch, second.names, second.faults) == (2, list("acde"), ("byzantine:1",))
    assert files("two") == ["a.keys", "c.keys", "d.keys", "e.keys", "group.json", "operator.key"]
    assert second.certificate.keys == tuple(Keys.load(Path(f"two/{name}.keys")).public for name in "acde")
    assert len({*first.certificate.keys, *second.certificate.keys}) == 5
    assert first.chain.extended(second.certificates).latest.members[0].address == "127.0.0.1:7010"
    for secret in ("one/a.keys", "two/e.keys", "one/operator.key", "two/operator.key", "foundry.key"):
        assert Path(secret).stat().st_mode & 0o777 == 0o600


ALONE = "g", "a=h:1", "--fault", "crash:0"
NEXT = "g", "--after", "one/group.json"


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["g", "a=h:1"], "--fault is missing"),
        (["g", "a", "--fault", "crash:0"], "NAME=HOST:PORT"),
        (["g", "../a=h:1", "--fault", "crash:0"], "the name is '../a'"),
        (["g", "a=h:99999", "--fault", "crash:0"], "expected HOST:PORT"),
        (["g", "a=127.000.000.010:1", "--fault", "crash:0"], "without leading zeros"),
        ([*ALONE, "b=h:1"], "listed twice"),
        ([*ALONE, "b=H:1"], "listed twice"),
        ([*ALONE, "a=h:2"], "listed twice"),
        (["g", "a=h:1", "--fault", "crash:2"], "expected at most n = 1"),
        (["g", *MEMBERS, "--fault", "byzantine:2"], "no protocol can serve this group"),
        (["g", "--fault", "crash:0"], "expected a group of 1 to 32"),
        (["g", "--after", "missing.json"], "cannot read a group file"),
        (["g", "--after", "one/a.keys"], "expected a group file"),
        (["one", "a=h:1", "--fault", "crash:0"], "is not empty"),
        ([*ALONE, "--foundry", "foundry.key"], "is a private key"),
        ([*ALONE, "--foundry", "one/group.json"], "expected 64 hex digits"),
        ([*ALONE, "--bundle", "bracha.bundle"], "trusts no foundry"),
        ([*ALONE, "--close"], "need --after"),
        ([*ALONE, "--key", "a=12"], "expected 64 hex digits"),
        ([*ALONE, "b=h:2", "--key", f"a={'1' * 64}", "--key", f"b={'1' * 64}"], "have one key"),
        ([*ALONE, "--prefix", "x=ALARM"], "'x' is not in the group"),
        ([*ALONE, "--prefix", "a=ALARM", "--listener", "a"], "contradict"),
        ([*ALONE, "--prefix", f"a={'x' * 129}"], "1 to 128 bytes"),
        ([*ALONE, "--operator", "foundry.key.pub"], "a public key"),
        ([*NEXT, "--new-key", "x"], "'x' is not in the group"),
        ([*NEXT, "--gone", "x"], "never been in the group"),
        ([*NEXT, "--gone", "d", "d=h:1"], "--new-key d"),
        ([*NEXT, "--remove", "d", "x=h:1", "--close"], "Leave out --close"),
        ([*NEXT, "--closing", "one/a.keys"], "expected a group file"),
        ([*NEXT, "--archive", "0" * 64], "a file of an earlier release"),
        ([*ALONE, "--archive", "0" * 64], "a file of an earlier release"),
        ([*NEXT, "--remove", "x"], "expected a member"),
        ([*NEXT, "--remove", "d", "d=h:1"], "--new-key d"),
        ([*NEXT, "--name", "other"], "keeps its name"),
        ([*NEXT, "--share", "64"], "has fixed the group's share"),
        ([*NEXT, "--operator", "foundry.key"], "only the operator's key"),
        ([*NEXT, "x=h:1", "y=h:2", "--remove", "a", "--remove", "b"], "would leave at once"),
        ([*NEXT, "x=h:1", "--bundle", "bracha.bundle"], "needs n=5 with byzantine:1"),
        (["one", *NEXT[1:], "x=h:1"], "is not empty"),
    ],
)
def test_a_refusal_writes_nothing_and_uses_up_no_number(arguments, message):
    provision()
    assert message in run("keys", *arguments, code=2)
    assert not Path("g").exists()
    follow("two", "one")


def test_an_epoch_that_names_its_bundle_refuses_the_one_before():
    first = provision()
    other = unproven(source("bracha") + "on INIT from origin: send X to all\n", 4, ["byzantine:1"])
    save_bundle(Path("next.bundle"), other, signing_key(Path("foundry.key")))
    follow("two", "one", "--bundle", "next.bundle")
    second = group_in("two")
    load_bundle(Path("next.bundle"), second).check(second.certificate)
    load_bundle(Path("bracha.bundle"), first).check(first.certificate)
    with pytest.raises(InputError, match="made for another protocol"):
        load_bundle(Path("bracha.bundle"), second).check(second.certificate)


def test_an_epoch_without_a_bundle_says_that_every_member_needs_its_files():
    provision()
    assert "names no protocol" in follow("two", "one")


def test_an_enrolled_key_never_leaves_its_device():
    printed = run("enrol", "d", "--keys", "device/member.keys")
    (argument,) = {word for word in printed.split() if word.startswith("d=")}
    before = Path("device/member.keys").read_bytes()
    assert argument in run("enrol", "d", "--keys", "device/member.keys")
    assert "the key of d" in run("enrol", "c", "--keys", "device/member.keys", code=2)
    assert Path("device/member.keys").read_bytes() == before
    provision("--key", argument)
    assert "on its device" in follow("two", "one", "d=127.0.0.1:7013")
    assert "d.keys" not in files("one") + files("two")
    assert group_in("two").entry_of(Keys.load(Path("device/member.keys"))).address == "127.0.0.1:7013"


def test_a_stolen_key_is_replaced_and_never_comes_back():
    stolen = provision().certificate.keys[3]
    follow("two", "one", "--new-key", "d")
    second = group_in("two")
    assert second.entry_of(Keys.load(Path("two/d.keys"))).name == "d"
    with pytest.raises(InputError, match="is not in epoch 2"):
        second.entry_of(Keys.load(Path("one/d.keys")))
    assert "expected a new key" in follow("three", "two", "--key", f"d={stolen.hex()}", code=2)


def test_prefixes_and_the_share_are_taken_over_and_force_is_not():
    provision(
        "--prefix", "a=ALARM", "--prefix", "a=set x=", "--listener", "b", "--prefix", "c=é", "--share", 8
    )
    follow("two", "one", "--prefix", "c=")
    follow("three", "two", "--close")
    follow("four", "three")
    chain = group_in("four").chain
    assert [(each.force, each.share) for each in chain] == [(number == 2, 8 << 20) for number in range(4)]
    rights = [
        [one.may_send(text) for text in (b"ALARM 1", b"set x=1", b"set y", b"")]
        for one in chain.latest.members
    ]
    assert rights == [[True, True, False, False], [False] * 4, [True] * 4, [True] * 4]
    assert chain.first.members[2].prefixes == ("é".encode(),)


def test_one_number_is_signed_once_even_if_the_operator_discards_it():
    first = provision("--prefix", "a=ALARM").certificate
    follow("two", "one", "e=h:1", "--prefix", "a=")
    mistake = group_in("two").certificate
    shutil.rmtree("two")
    assert "signed already" in follow("two", "one", "b=h:2", code=2)
    assert not Path("two").exists()
    assert "earlier keys of e" in follow("two", "one", "b=h:2", "--discard")
    *earlier, right = group_in("two").certificates
    assert (earlier, {*right.gone}) == ([first, mistake], {mistake.keys[4]})
    assert (right.names, right.faults, right.members[0]) == (first.names, first.faults, first.members[0])
    assert right.keys == first.keys
    assert "signed already" in follow("other", "one", "b=h:3", code=2)


def test_no_key_is_added_while_the_files_let_a_retired_key_or_model_mislead_it():
    provision()
    follow("two", "one", "--remove", "d", "e=h:1")
    follow("three", "two", "a=h:2")
    for change in ["f=h:3"], ["--new-key", "a"]:
        assert "trust the retired key of d" in follow("four", "three", *change, code=2)
    run("keys", "other", *MEMBERS, *LIAR)
    assert "another group's" in follow("four", "three", "--closing", "other/group.json", code=2)
    follow("four", "three", "f=h:3", "--gone", "d", "--fault", "crash:1")
    assert "the earlier fault model byzantine:1" in follow("five", "four", "g=h:4", code=2)
    follow("five", "four", "--close")
    follow("six", "five", "g=h:4")


def test_the_operators_key_may_be_kept_elsewhere_and_replaced():
    provision("--operator", "safe/old.key")
    assert "--operator FILE" in follow("two", "one", code=2)
    follow("two", "one", "--operator", "safe/old.key", "--new-operator", "safe/new.key")
    assert "only the operator's key" in follow("three", "two", "--operator", "safe/old.key", code=2)
    follow("three", "two", "--operator", "safe/new.key")
    assert "operator.key" not in files("one") + files("two") + files("three")
    assert group_in("one").chain.extended(group_in("three").certificates).latest.number == 3


def test_a_copy_may_spell_addresses_its_own_way():
    first = provision()
    text = Path("one/group.json").read_text()
    Path("local.json").write_text(text.replace(":7000", ":8000").replace(":7001", ":8001"))
    local = Group.load(Path("local.json"))
    assert local.certificate == first.certificate
    follow("two", "one", "b=127.0.0.1:7011")
    reached = [local.address_of(member)[-4:] for member in group_in("two").certificate.members]
    assert reached == ["8000", "7011", "7002", "7003"]


@pytest.mark.parametrize(
    ("old", "new", "count"),
    [
        ('"epoch": 2', '"epoch": -1', 1),
        ('"epoch": 2', f'"epoch": {1 << 70}', 1),
        ("byzantine:1", "crash:1", 1),
        ('"name": "d"', '"name": "x"', 1),
        ('"signed": [', '"signed": ["AAAA",', 1),
        ('"format": 2', '"format": 2, "other": 1', 1),
    ],
)
def test_any_other_edit_of_a_group_file_is_refused(old, new, count):
    provision()
    follow("two", "one")
    file = Path("two/group.json")
    file.write_text(file.read_text().replace(old, new, count))
    with pytest.raises(InputError, match=r"group\.json: expected a group file"):
        Group.load(file)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16", "utf-16-be"])
def test_files_read_the_same_however_an_editor_has_saved_them(encoding):
    first = provision("--bundle", "bracha.bundle")
    for path in map(Path, ("one/group.json", "one/a.keys", "bracha.bundle", "foundry.key.pub")):
        path.write_text(path.read_text(), encoding, newline="\r\n")
    follow("two", "one", "--bundle", "bracha.bundle", "--foundry", "foundry.key.pub")
    same = replace(group_in("two").certificate, number=1, previous=b"")
    assert (same.digest, files("two")[0]) == (first.certificate.digest, "a.keys")


def test_a_file_of_a_later_release_says_so():
    provision(*LIAR)
    Path("later.json").write_text(json.dumps({"format": 3, "other": True}))
    assert "the format version is 3" in run("keys", "two", "--after", "later.json", code=2)


@pytest.mark.parametrize("change", [[], ["d=127.0.0.1:7009"], ["e=127.0.0.1:7009"]])
def test_a_change_that_replaced_every_key_in_0_5_0_says_which_it_keeps(change):
    first = provision()
    said = follow("kept", "one", *change)
    assert "Kept 4 keys" in said and "--new-key NAME" in said
    assert "Kept 3 keys" in follow("two", "one", "--new-key", "d", "--discard", *change)
    assert len(set(first.certificate.keys) - set(group_in("two").certificate.keys)) == 1


def test_an_address_that_was_edited_in_a_copy_is_not_signed():
    provision()
    file = Path("one/group.json")
    file.write_text(file.read_text().replace("127.0.0.1:7003", "127.0.0.1:9999"))
    follow("two", "one")
    assert group_in("two").certificate.members[3].address == "127.0.0.1:7003"


def test_a_new_key_must_not_be_the_old_one_enrolled_again():
    provision("--key", argument := run("enrol", "d", "--keys", "d.keys"))
    assert "had this key already" in run("enrol", "d", "--keys", "d.keys")
    assert "is its old one" in follow("two", "one", "--new-key", "d", "--key", argument, code=2)


def test_no_epoch_follows_one_that_was_discarded():
    provision()
    follow("two", "one", "--new-key", "c")
    follow("three", "two")
    follow("instead", "one", "--discard")
    for discarded in "two", "three":
        assert "follows epoch 4" in follow("next", discarded, "a=h:1", code=2)
    follow("next", "instead")


@pytest.mark.parametrize("first", [["--new-key", "c"], ["--gone", "c", "e=h:1"]])
def test_a_second_key_is_not_replaced_before_the_first_replacement_has_closed(first):
    provision()
    follow("two", "one", *first)
    assert "too many keys" in follow("three", "two", "--new-key", "d", code=2)
    two = group_in("two")
    keys = [Keys.load(Path(f"two/{name}.keys")) for name in two.names]
    Path("closed.json").write_bytes(
        pretty(two.with_drained(Drained.of(own, two.certificate) for own in keys))
    )
    follow("three", "two", "--new-key", "d", "--closing", "closed.json")


def test_a_member_that_dies_before_a_closing_can_be_written_off():
    run("keys", "one", *MEMBERS, "e=h:1", "--fault", "crash:1")
    follow("two", "one", "--new-key", "a")
    follow("three", "two", "--gone", "e")
