"""From an inventory to controllers' folders."""
# ruff: noqa: F811

import json
import shutil
import subprocess
import sys
import tarfile
from functools import partial
from pathlib import Path

import pytest

from rbfoundry import api
from rbfoundry.controller.bundle import load_bundle
from rbfoundry.controller.certificates.signing_keys import signing_key
from rbfoundry.controller.group import Group, Keys
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.trust import trust_in
from testbed.known import source
from testbed.record_controllers import FIXTURES
from tests.controller.certificates.commands import run
from tests.fleet.rollouts import NORTH, SOUTH, inventory, roll, rows  # noqa: F401


def files(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_folder_holds_its_own_keys_and_no_others(tmp_path, roll):
    assert roll(NORTH + SOUTH) == {"North": ("new", "epoch-1", ""), "South": ("new", "epoch-1", "")}
    homes = list((tmp_path / "out").glob("*/epoch-1/*"))
    assert len(homes) == 8
    for home in homes:
        group, keys = Group.load(home / "group.json"), Keys.load(home / "member.keys")
        assert keys.member == home.name
        assert (home / "member.keys").stat().st_mode & 0o077 == 0
        assert group.entry_of(keys).name == home.name
        assert load_bundle(home / "protocol.bundle", group).digest == group.certificate.bundle
        own = b"".join(files(home).values())
        for other in set(homes) - {home}:
            assert json.loads((other / "member.keys").read_text())["secret"].encode() not in own
        assert b"PRIVATE" not in own


def test_only_what_changed_gets_a_new_epoch(tmp_path, roll):
    roll(NORTH + SOUTH, "eager")
    before = files(tmp_path / "out")
    again = roll(SOUTH[::-1] + NORTH)
    assert again["North"] == ("unchanged", "epoch-1", "--renew-protocol would move it to 6 messages")
    assert files(tmp_path / "out") == before
    changed = roll(rows("North", 1, size=5) + SOUTH)
    assert (changed["North"], changed["South"][0]) == (("changed", "epoch-2", "added n5"), "unchanged")
    del before[tmp_path / "out/status.key"]  # It lists the latest certificates.
    assert before.items() <= files(tmp_path / "out").items()
    assert Group.load(tmp_path / "out/north/epoch-2/n5/group.json").epoch == 2
    assert roll(SOUTH)["north"][:2] == ("unlisted", "epoch-2")


@pytest.mark.parametrize(
    ("lines", "options", "why"),
    [
        (NORTH[:3], {}, "removed n4"),
        (rows("North", 3), {}, "moved n1, n2, n3, n4"),
        (rows("North", 1, kind="2 crashes"), {}, "its fault model is now crash:2, and was crash:1"),
        (rows("North", 1, budget=6), {}, "its budget is now 6"),
        (NORTH, {"trust": {"eager": "doubted"}}, "its protocol was disputed or withdrawn"),
        (NORTH, {"renew": ["NORTH"]}, "it was renewed"),
    ],
)
def test_reasons_for_a_new_epoch(roll, lines, options, why):
    roll(NORTH, "eager")
    assert roll(lines, **options) == {"North": ("changed", "epoch-2", why)}


@pytest.mark.parametrize(
    ("lines", "options", "why"),
    [
        (rows("North", 2) + SOUTH, {}, "two controllers have the address 127.9.2.1:7600"),
        ([*NORTH[:3], "North,N4,1 crash,30,TBD"], {}, "row 5 has no address"),
        ([*NORTH[:3], "North,N4,1 crash,30,127.9.1"], {}, "not one host or IP address"),
        (rows("North", 3), {"live": "inconclusive"}, "its live run is inconclusive"),
        (rows("North", 3), {"live": None}, "but it has had no live run"),
        (NORTH[:2], {}, "n3, n4 would leave at once"),
        ([line.replace(",N", ",N0") for line in NORTH], {}, "n1, n2, n3, n4 would leave at once"),
        (NORTH, {"key": "other.key"}, "signed with another key"),
    ],
)
def test_a_group_that_cannot_move_keeps_its_folders(roll, lines, options, why):
    roll(NORTH)
    state, folder, reason = roll(lines, **options)["North"]
    assert (state, folder) == ("blocked", "epoch-1")
    assert why in reason


def test_a_group_that_keeps_another_protocol_than_the_reports_is_told(roll):
    roll(NORTH)
    assert roll(NORTH, "eager")["North"][2].startswith("it keeps its earlier protocol, with the key ")


def test_a_group_that_gets_no_epoch_is_still_told_of_a_withdrawal(roll):
    roll(NORTH + SOUTH, "eager")
    got = roll(rows("North", 1, budget="TBD"), trust={"eager": "doubted"})
    assert [got[name][0] for name in ("North", "south")] == ["blocked", "unlisted"]
    assert all(why.endswith("its protocol was disputed or withdrawn") for _, _, why in got.values())


def group_at(tmp_path, home):
    return Group.load(tmp_path / "out" / home / "group.json")


def archive_for(tmp_path, home):
    folder = tmp_path / "out" / home
    run("archive", folder.parents[1] / epochs.ARCHIVE, folder / "group.json", "--empty")


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_an_earlier_releases_rollout_opens_whole_and_is_upgraded_on_request(tmp_path, roll, release):
    with tarfile.open(FIXTURES / f"{release}.tar.xz") as archive:
        archive.extractall(tmp_path / "old", filter="data")
    (tmp_path / "old/rollout").rename(tmp_path / "out")
    with epochs.opened(tmp_path / "out", None):
        before, roll = files(tmp_path / "out"), partial(roll, key="out/foundry.key")
    got = roll(NORTH + SOUTH)
    assert [got[name][:2] for name in got] == [("unchanged", "epoch-2"), ("unchanged", "epoch-1")]
    assert all("--upgrade" in why for _, _, why in got.values())
    assert roll(NORTH + SOUTH, close=["North"])["North"][0] == "blocked"
    assert files(tmp_path / "out") == before
    for orders, lack in ({}, "needs --upgrade"), ({"upgrade": True}, "south/history.archive"):
        state, folder, why = roll(NORTH + SOUTH[:3], **orders)["South"]
        assert (state, folder, lack in why) == ("blocked", "epoch-1", True)
    assert files(tmp_path / "out") == before
    archive_for(tmp_path, "south/epoch-1/s1")
    (stray := tmp_path / "out/north" / epochs.ARCHIVE).hardlink_to(tmp_path / "out/south" / epochs.ARCHIVE)
    got = roll(NORTH + SOUTH[:3], upgrade=True)
    assert "another group file, of epoch 1 of south" in got["North"][2]
    stray.unlink()
    assert [got[name][:2] for name in got] == [("blocked", "epoch-2"), ("changed", "epoch-2")]
    assert got["South"][2].startswith("removed s4; it gets the archive")
    archive_for(tmp_path, "north/epoch-2/n1")
    got = roll(NORTH + SOUTH[:3], "eager", upgrade=True)
    assert [got[name][:2] for name in got] == [("changed", "epoch-3"), ("unchanged", "epoch-2")]
    bundles = [(tmp_path / f"out/north/epoch-{number}/n1/protocol.bundle").read_bytes() for number in (2, 3)]
    assert bundles[0] == bundles[1]
    assert roll(NORTH[:3] + SOUTH[:3])["North"] == ("changed", "epoch-4", "removed n4")
    assert [each.number for each in group_at(tmp_path, "north/epoch-4/n1").chain] == [3, 4]
    assert before.items() <= files(tmp_path / "out").items()
    home = tmp_path / "out/north/epoch-4/n1"
    assert (home / epochs.ARCHIVE).samefile(tmp_path / "out/north/epoch-3/n2" / epochs.ARCHIVE)
    signed = (tmp_path / "out/north" / epochs.ARCHIVE).read_bytes()
    (tmp_path / "out/north" / epochs.ARCHIVE).write_bytes(b"as `cp` would write the next")
    assert (home / epochs.ARCHIVE).read_bytes() == signed
    assert "--archive" in (home / "start").read_text()
    (tmp_path / "out/north" / epochs.ARCHIVE).unlink()
    assert "history.archive is not here" in roll(NORTH + SOUTH[:3])["North"][2]
    assert "--archive" not in (tmp_path / "out/north/epoch-5/n1/start").read_text()
    (tmp_path / "out/north" / epochs.ARCHIVE).write_bytes(signed)
    (home / epochs.ARCHIVE).write_bytes(signed[:-1])  # which damages the copy that the epochs share
    assert roll(NORTH[:3] + SOUTH[:3])["North"][1] == "epoch-6"
    assert (tmp_path / "out/north/epoch-6/n1" / epochs.ARCHIVE).read_bytes() == signed


def test_a_key_is_replaced_and_its_epoch_closed_under_the_same_protocol(tmp_path, roll):
    roll(NORTH + SOUTH, "eager")
    got = roll(NORTH + SOUTH, new_keys=[("NORTH", "N2")])
    assert (got["North"][:2], got["South"][0]) == (("changed", "epoch-2"), "unchanged")
    why = "its earlier epochs were closed by force"
    assert roll(NORTH, close=["North"])["North"] == ("changed", "epoch-3", why)
    first, second, third = group_at(tmp_path, "north/epoch-3/n1").chain
    assert [old == new for old, new in zip(first.keys, second.keys, strict=True)] == [True, False, True, True]
    assert (second.gone, third.force) == (first.keys[1:2], True)
    assert (third.bundle, third.keys) == (first.bundle, second.keys)
    assert (
        tuple(Keys.load(path).public for path in sorted(tmp_path.glob("out/north/epoch-3/*/*.keys")))
        == third.keys
    )
    for wrong in ["N9"], ["N1", "N2"]:
        assert roll(NORTH, new_keys=[("North", name) for name in wrong])["North"][:2] == (
            "blocked",
            "epoch-3",
        )


def test_no_epoch_is_closed_behind_one_that_was_never_reported(roll):
    roll(NORTH)
    roll(NORTH[:3], is_reported=False)
    assert roll(NORTH[:3], close=["North"])["North"][:2] == ("blocked", "epoch-2")


@pytest.mark.parametrize(
    ("titles", "cells", "columns", "address"),
    [
        ("IP address,Switch,Port", "10.1.1.{0},SW-01,{0}", {}, None),
        ("IP address,Port", "10.1.1.{0},502", {"port": "F"}, "10.1.1.1:502"),
        ("IP address,Broadcast port", "10.1.1.{0},7001", {}, "10.1.1.1:7001"),
        ("Address", "00-30-A7-00-00-0{0}", {}, None),
        ("Address", "0030.a700.000{0}", {}, None),
        ("Address", "0x0{0}", {}, None),
        ("IP address", "001A2B3C4D5{0}", {}, None),
        ("IP address,Address", "10.1.1.{0},10.1.1.{0}:7700", {}, None),
        ("IP address,Address", "10.1.1.{0},10.1.1.{0}:7600", {}, "10.1.1.1:7600"),
        ("IP address,Address", "10.1.1.{0},10.1.1.{0}:7700", {"address": "Address"}, "10.1.1.1:7700"),
        ("IP address,Port No.", "10.1.1.{0},7001", {}, "10.1.1.1:7001"),
    ],
)
def test_what_is_not_where_a_controller_listens(tmp_path, titles, cells, columns, address):
    lines = [f"North,N{number},1 crash,30,{cells.format(number)}" for number in (1, 2, 3)]
    (tmp_path / "fleet.csv").write_text("\n".join([f"Group,Controller,Kind,Budget,{titles}", *lines]))
    (group,) = read_inventory(tmp_path / "fleet.csv", ReadOptions(rosters=True, columns=columns)).groups
    assert (None if group.problem else group.roster[0].address) == address


def test_what_a_run_wrote_before_it_was_cut_short_is_reported_by_the_next(roll, monkeypatch):
    roll(NORTH + SOUTH)
    lines, write = rows("West", 3) + NORTH[:3] + SOUTH[:3], epochs.write_epoch

    def until_south(folder, roster, *rest):
        if roster.name == "south":
            raise KeyboardInterrupt
        return write(folder, roster, *rest)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(epochs, "write_epoch", until_south)
        roll(lines)
    expected = {
        "West": ("new", "epoch-1", ""),
        "North": ("changed", "epoch-2", "removed n4"),
        "South": ("changed", "epoch-2", "removed s4"),
    }
    assert roll(lines, is_reported=False) == expected
    assert roll([*NORTH[:2], "North,N3,1 crash,30,TBD"])["North"][0] == "blocked"
    assert roll(lines) == expected
    assert {state for state, _, _ in roll(lines).values()} == {"unchanged"}


def test_a_change_must_be_safe_from_the_epoch_that_was_last_reported(roll):
    roll(NORTH)
    roll(NORTH[:3], is_reported=False)
    state, folder, why = roll(NORTH[:2])["North"]
    assert (state, folder) == ("blocked", "epoch-2")
    assert "Copy it out, and then run again" in why
    roll(NORTH[:2], is_reported=False)
    assert roll(NORTH[:2], renew=["North"])["North"] == ("changed", "epoch-4", "removed n3; it was renewed")


@pytest.mark.parametrize(
    ("standing", "withdrawn", "trust"),
    [
        ("verified", True, "verified"),  # A later build has re-checked it.
        ("unconfirmed", True, "doubted"),
        ("inconclusive", True, "doubted"),
        ("disputed", False, "doubted"),
        ("unconfirmed", False, "unknown"),
    ],
)
def test_a_withdrawn_recheck_casts_doubt(standing, withdrawn, trust):
    recheck = api.SavedRecheck("verified", "", "build", withdrawn)
    assert trust_in(api.KeyReport("key", 4, "crash:1", "", standing, (), (recheck,))) == trust


@pytest.mark.parametrize("word", ["doubted", "unknown"])
def test_a_winner_that_the_ledger_no_longer_vouches_for_is_not_signed(roll, word):
    assert roll(NORTH, trust={"ring": word})["North"][:2] == ("blocked", None)


def test_a_protocol_that_the_ledger_lacks_is_proved_again(roll):
    roll(NORTH, "eager")
    state, _, why = roll(NORTH, trust={"eager": "unknown"})["North"]
    assert (state, "so it was proved again" in why) == ("unchanged", True)
    roll.unprovable.add(source("eager"))
    assert roll(NORTH, trust={"eager": "unknown"})["North"][:2] == ("changed", "epoch-2")


def test_no_group_gets_an_address_that_another_still_uses(roll):
    west = rows("West", 3)
    roll(NORTH + SOUTH + west)
    # South would take an address from North, and West one from South.
    south, west = [*SOUTH[:3], "South,S4,1 crash,30,127.9.1.4"], [*west, "West,W5,1 crash,30,127.9.2.4"]
    for north in (NORTH[:2], []):
        got = roll(west + south + north)
        assert (got["South"][:2], got["West"][:2]) == (("blocked", "epoch-1"),) * 2
        assert "127.9.1.4:7600 is still the address" in got["South"][2]
    got = roll(west + south + NORTH[:3])
    assert {change[:2] for change in got.values()} == {("changed", "epoch-2")}
    assert "127.9.1.4:7600 is free only once north has" in got["South"][2]


@pytest.mark.parametrize("renew", [(), ["South"]])
def test_an_unreported_epoch_gets_no_address_that_a_blocked_group_still_uses(roll, renew):
    roll(NORTH + SOUTH)
    south = [*SOUTH[:3], "South,S4,1 crash,30,127.9.1.4"]
    roll(south + NORTH[:3], is_reported=False)
    for _ in range(2):
        got = roll(south + rows("North", 1, size=3, budget="TBD"), renew=renew)
        assert (got["North"][0], got["South"][0]) == ("blocked", "blocked")
        assert "127.9.1.4:7600 is still the address" in got["South"][2]
    assert {change[:2] for change in roll(south + NORTH[:3]).values()} == {("changed", "epoch-2")}


def test_a_folder_that_was_renamed_is_not_continued(tmp_path, roll):
    roll(NORTH)
    (tmp_path / "out/north").rename(tmp_path / "out/nord")
    lines = [line.replace("North", "Nord") for line in NORTH]
    assert roll(lines, renew=["Nord"])["Nord"][:2] == ("blocked", "epoch-1")


def test_a_folder_keeps_to_its_one_signing_key(tmp_path, roll):
    out, company, other = tmp_path / "out", tmp_path / "company.key", tmp_path / "other.key"
    with epochs.opened(out, company):
        roll(NORTH)
        with pytest.raises(InputError, match="another run"), epochs.opened(out, company):
            pass
    signing_key(other)
    before = files(tmp_path)
    for wrong in (None, tmp_path / "compnay.key", other):
        with pytest.raises(InputError, match="--key"), epochs.opened(out, wrong):
            pass
    assert files(tmp_path) == before


def test_renewing_moves_a_group_to_the_key_of_the_others(tmp_path, roll):
    roll(NORTH, key="other.key")
    assert "north/operator.key" in roll(NORTH, renew=["North"])["North"][2]
    (tmp_path / "other.key").rename(tmp_path / "out/north/operator.key")
    assert roll(NORTH, renew=["North"])["North"][:2] == ("changed", "epoch-2")
    (tmp_path / "out/north/operator.key").unlink()
    assert roll(NORTH)["North"][0] == "unchanged"


def test_half_a_key_from_a_first_run_stops_no_other(tmp_path):
    (tmp_path / "foundry.key.pub").write_text("00" * 32)
    with epochs.opened(tmp_path, None) as signer:
        assert (tmp_path / "foundry.key.pub").read_text().strip() == signer.public


@pytest.mark.parametrize(
    "cell",
    [
        *(
            "0.0.0.0",
            "255.255.255.0",
            "224.0.0.9",
            "10.0.0.0/24",
            "10.0.0.255/24",
            "::",
            "fe80::1",
            "127.0.0.1",
        ),
        *("DHCP", "on-order", "10.0.2.x", "10.0.2.tbd", "xx.xx.xx.xx", "t.b.d", "a..example", "localhost"),
    ],
)
def test_a_placeholder_is_no_address(tmp_path, cell):
    lines = [
        f"North,N{number},1 crash,30,{text}" for number, text in enumerate([cell, "10.0.0.1", "10.0.0.2"])
    ]
    (group,) = read_inventory(inventory(tmp_path, lines), ReadOptions(rosters=True)).groups
    assert "row 2" in group.problem


def test_host_names_are_addresses_and_two_port_columns_are_a_question(tmp_path):
    lines = [f"North,{host},1 crash,30,{host},11,7700" for host in ("alpha", "rtu2", "3.sub.example")]
    path = tmp_path / "fleet.csv"
    path.write_text("\n".join(["Group,Controller,Failure kind,Budget,Host,Port,TCP port", *lines]))
    assert "--column port=F or G" in read_inventory(path, ReadOptions(rosters=True)).groups[0].problem
    (group,) = read_inventory(path, ReadOptions(rosters=True, columns={"port": "G"})).groups
    assert [member.address for member in group.roster] == ["alpha:7700", "rtu2:7700", "3.sub.example:7700"]


def test_a_file_of_groups_alone_gives_no_rollout(tmp_path):
    (tmp_path / "fleet.csv").write_text("Group,Controllers,Failure kind,Budget\nNorth,4,1 crash,30\n")
    (group,) = read_inventory(tmp_path / "fleet.csv", ReadOptions(rosters=True)).groups
    assert "a row for each controller" in group.problem


def test_addresses_as_people_write_them(tmp_path):
    cells = ["10.0.0.1/24", "Relay-2.example:7001", "[fd00::3]:7002", "fd00::4"]
    lines = [f"North,N{number},1 crash,30,{cell}" for number, cell in enumerate(cells)]
    (group,) = read_inventory(inventory(tmp_path, lines), ReadOptions(rosters=True)).groups
    expected = ["10.0.0.1:7600", "relay-2.example:7001", "[fd00::3]:7002", "[fd00::4]:7600"]
    assert [member.address for member in group.roster] == expected


def test_any_name_gives_a_plain_and_distinct_file_name():
    names = ["../..", "a'; rm x", "a rm x", "Süd", "Sud", "北", "南", "x" * 99, "x" * 98, "%n"]
    assert len(set(map(file_name, names))) == len(names)
    assert all(file_name(name).replace("-", "").isalnum() and len(file_name(name)) <= 64 for name in names)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")
def test_the_unit_is_well_formed(tmp_path, roll):
    roll(NORTH)
    (unit,) = (tmp_path / "out/north/epoch-1/n1").glob("*.service")
    checked = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert (checked.returncode, unit.name in checked.stderr) == (0, False), checked.stderr


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_every_unit(tmp_path, roll):
    roll(NORTH)
    examples = (Path(__file__).parents[3] / "examples/systemd").glob("*.service")
    for unit in (*examples, *tmp_path.glob("out/north/*/n1/*.service")):
        text = unit.read_text().replace("/opt/rbfoundry/bin", str(Path(sys.executable).parent))
        (tmp_path / unit.name).write_text(text)
    units = list(tmp_path.glob("*.service"))
    run = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert (len(units), run.returncode) == (5, 0), run.stderr
    assert "rbfoundry" not in run.stderr


def test_a_folder_that_was_put_back_writes_no_second_epoch_of_one_number(roll, tmp_path):
    roll(NORTH)
    shutil.copytree(tmp_path / "out", tmp_path / "backup")
    roll(rows("North", 1, size=5))
    running = group_at(tmp_path, "north/epoch-2/n5")
    shutil.rmtree(tmp_path / "out")
    (tmp_path / "backup").rename(tmp_path / "out")
    state, folder, why = roll(rows("North", 1, size=6))["North"]
    assert (state, folder, "the key of n5 is not here" in why) == ("changed", "epoch-3", True)
    chain = running.chain.extended(group_at(tmp_path, "north/epoch-3/n5").certificates)
    assert chain.latest.keys[:5] == running.certificate.keys
    assert not (tmp_path / "out/north/epoch-3/n5/member.keys").exists()


def test_one_controllers_folder_puts_right_a_backup_that_held_the_key(roll, tmp_path):
    roll = partial(roll, key="out/foundry.key")
    roll(NORTH)
    shutil.copytree(tmp_path / "out", tmp_path / "backup")
    roll(NORTH, renew=["North"])
    running = group_at(tmp_path, "north/epoch-2/n1")
    shutil.copytree(tmp_path / "out/north/epoch-2/n1", tmp_path / "backup/north/epoch-2/n1")
    shutil.rmtree(tmp_path / "out")
    (tmp_path / "backup").rename(tmp_path / "out")
    assert roll(NORTH[:3])["North"] == ("changed", "epoch-3", "removed n4")
    assert running.chain.extended(group_at(tmp_path, "north/epoch-3/n2").certificates).latest.number == 3
