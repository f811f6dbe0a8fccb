"""An earlier release's folder goes on only in its own group."""

import json
import re
from contextlib import closing, nullcontext
from pathlib import Path

import pytest

from rbfoundry.cli.commands.node import load_member
from rbfoundry.controller.changes import UnsafeChange
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.disk import OLDEST_FORMAT, Disk, format_of
from rbfoundry.controller.group import Member, make_group
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.upgrade.groups import EarlierGroup, EarlierMember, check_upgrade
from rbfoundry.core.errors import InputError
from testbed.certificates import Operator
from testbed.ports import reserved_ports
from tests.controller.certificates.commands import follow, run
from tests.controller.certificates.test_upgrade import recorded, unpack


@pytest.fixture
def sign():
    """Makes the first certificate after an altered copy of the group's file, with every member moved."""
    with reserved_ports(4) as ports:

        def sign(folder, **changes):
            file = json.loads(Path("now/group.json").read_text()) | changes
            Path(before := f"before-{folder}").mkdir()
            Path(before, "group.json").write_text(json.dumps(file))
            moves = (f"{name}=127.0.0.1:{port}" for name, port in zip("abcd", ports, strict=True))
            follow(folder, before, *moves, "--bundle", "bracha.bundle")

        yield sign


async def start(files):
    given = load_member(Path("bracha.bundle"), Path(files, "group.json"), Path(files, "c.keys"))
    async with Controller(*given, Path("c")):
        pass


@pytest.mark.parametrize(
    ("names", "refusal"),
    [
        ("abcg", None),
        ("abfg", "would leave at once"),
        ("efgh", "no member would stay"),
        ("abcdefg", "too few"),
    ],
)
def test_an_upgrade_is_checked_like_any_change(names, refusal):
    before = EarlierGroup("g", 1, ("byzantine:1",), tuple(EarlierMember(name, "?") for name in "abcd"))
    first = Operator().certify(names, [f"byzantine:{len(names) // 3}"])
    with pytest.raises(UnsafeChange, match=refusal) if refusal else nullcontext():
        check_upgrade(before, first)


@pytest.mark.parametrize(("replaced", "refusal"), [("d", None), ("cd", r"c \(with its old key\), d")])
def test_keys_counts_a_replaced_device_as_leaving_in_an_upgrade(replaced, refusal):
    unpack("0.5.0")
    change = [word for name in replaced for word in ("--new-key", name)]
    said = follow("next", "now", *change, "--bundle", "bracha.bundle", code=2 * bool(refusal))
    assert re.search(refusal, said) if refusal else Path("next").exists()


@pytest.mark.parametrize("first", [1, 2])
def test_an_upgraded_pair_may_not_outgrow_the_holders_of_its_old_history_at_once(first):
    members = [Member(name, f"127.0.0.1:{port}") for port, name in enumerate("abcdefg", 7000)]
    pair, _ = make_group("g", members[:2], ["crash:1"], epoch=first)
    with pytest.raises(UnsafeChange, match="earlier release's history") if first > 1 else nullcontext():
        make_group("g", members, ["byzantine:2"], after=pair)


def test_keys_signs_no_upgrade_that_replaces_most_members():
    unpack("0.5.0")
    change = "--remove", "c", "--remove", "d", "e=127.0.0.1:1", "f=127.0.0.1:2", "--bundle", "bracha.bundle"
    assert "would leave at once" in follow("next", "now", *change, code=2)
    assert not Path("next").exists()


async def test_a_folder_of_0_4_0_refuses_another_group(sign):
    unpack("0.4.0")
    sign("other", key_set="0" * 32)
    sign("next")
    run("enrol", "c", "--keys", "other/c.keys", "--data", "c")
    with pytest.raises(InputError, match="these files do not follow"):
        await start("other")
    await start("next")


BEFORE_KEY_SETS = pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])


@BEFORE_KEY_SETS
async def test_a_folder_that_kept_only_a_digest_refuses_another_group(sign, release):
    unpack(release)
    sign("other", key_set="0" * 32, epoch=7)
    sign("next")
    with pytest.raises(InputError, match="of another group"):
        await start("other")
    assert format_of(Path("c/history.db")) < OLDEST_FORMAT
    await start("next")


@BEFORE_KEY_SETS
@pytest.mark.parametrize("key_set", ["0" * 32, ""], ids=["other keys", "signed as by 0.6.0"])
@pytest.mark.parametrize("keys", [None, "next/c.keys", "new.keys"])
async def test_such_a_folder_is_bound_to_its_group_however_it_is_converted(sign, release, key_set, keys):
    unpack(release)
    sign("other", key_set=key_set, epoch=7)
    sign("next")
    if keys:
        run("enrol", "c", "--keys", keys, "--data", "c")
    with pytest.raises(InputError, match="another group"):
        await start("other")
    await start("next")
    with pytest.raises(InputError, match="another group"):
        await start("other")


@BEFORE_KEY_SETS
async def test_such_a_folder_that_missed_an_epoch_goes_on_at_the_operators_word(sign, release):
    unpack(release)
    sign("next", key_set="0" * 32, epoch=7)
    run("enrol", "c", "--keys", "next/c.keys", "--data", "c")
    await start("next")


@pytest.mark.parametrize(
    ("release", "changes"),
    [("0.4.0", {"key_set": ""}), ("0.5.0", {"key_set": ""}), ("0.4.0", {"key_set": "0" * 32, "epoch": 3})],
    ids=["0.4.0, signed as by 0.6.0", "0.5.0, signed as by 0.6.0", "0.4.0, an epoch behind"],
)
async def test_without_key_sets_to_compare_other_addresses_need_the_operators_word(sign, release, changes):
    unpack(release)
    sign("next", **changes)
    with pytest.raises(InputError, match="every member has moved"):
        await start("next")
    assert format_of(Path("c/history.db")) < OLDEST_FORMAT
    run("enrol", "c", "--keys", "next/c.keys", "--data", "c")
    await start("next")


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def test_a_converted_folder_knows_how_far_each_lane_was_pruned(release):
    unpack(release)
    kept = {event.get("id") for event in recorded("b")}
    pruned = [each["id"] for each in recorded("c") if each.get("origin") == "c" and each["id"] not in kept]
    run("enrol", "b", "--keys", "b.keys", "--data", "b")
    with closing(Disk(Path("b"))) as disk:
        log, id = Log(disk), bytes.fromhex(pruned[0])[:24]
        assert [log.may_have_delivered(("c", urgent), id) for urgent in (False, True)] == [True, False]
        assert not log.may_have_delivered(("c", False), b"\x7f" * 24)
