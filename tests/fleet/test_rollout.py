"""From an inventory to running groups."""

import json
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.controller.bundle import Bundle, Proof, load_bundle
from rbfoundry.controller.group import Group, Keys
from rbfoundry.fleet.addresses import file_name
from rbfoundry.fleet.inventory import ReadOptions, read_inventory
from rbfoundry.fleet.rollout import Rollout
from rbfoundry.fleet.solve import Result
from testbed.known import source
from testbed.rollout import all_to_all, exchange, fleet, start
from tests.web.staged import found

KEY = Ed25519PrivateKey.generate()


def rows(group, network, size=4, kind="1 crash", budget=30):
    return [f"{group},{group[0]}{host},{kind},{budget},127.9.{network}.{host}" for host in range(1, size + 1)]


NORTH, SOUTH = rows("North", 1), rows("South", 2)


def inventory(tmp_path, lines):
    path = tmp_path / "fleet.csv"
    path.write_text("\n".join(["Group,Controller,Failure kind,Budget,IP address", *lines]))
    return path


@pytest.fixture
def roll(tmp_path):
    def result(group, name, live):
        protocol = found(source(name), group.n, group.fault)
        proofs = tuple(replace(proof, live=api.LiveRun(live, "", "", 0, {})) for proof in protocol.proofs)
        answer = api.Answer("found", (replace(protocol, proofs=proofs),))
        question = api.Question(group.n, group.faults, group.budget)
        return Result(group, api.Request("id", "e", question, "done", 0, answer=answer))

    def prove(one, models):
        return Bundle(one.source, models[0].n, (Proof(models[0].fault, one.key, one.messages, one.steps),))

    def roll(lines, name="ring", live="confirmed", doubted=False, key=KEY, renew=()):
        groups = read_inventory(inventory(tmp_path, lines), ReadOptions(rosters=True)).groups
        results = [result(group, name, live) for group in groups]
        changes = Rollout(tmp_path / "out", key, prove, lambda _: doubted).write(results, renew)
        return {one.group: (one.state, one.folder and one.folder.name, one.why) for one in changes}

    return roll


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
        assert load_bundle(home / "protocol.bundle", group).protocol_for(group.models)
        own = b"".join(files(home).values())
        for other in set(homes) - {home}:
            theirs = json.loads((other / "member.keys").read_text())["pairs"]
            assert not any(key.encode() in own for peer, key in theirs.items() if peer != home.name)


def test_only_what_changed_gets_a_new_epoch(tmp_path, roll):
    roll(NORTH + SOUTH, "eager")
    before = files(tmp_path / "out")
    again = roll(SOUTH[::-1] + NORTH)
    assert again["North"] == ("unchanged", "epoch-1", "--renew would move it to 6 messages")
    assert files(tmp_path / "out") == before
    changed = roll(rows("North", 1, size=5) + SOUTH)
    assert (changed["North"], changed["South"][0]) == (("changed", "epoch-2", "added n5"), "unchanged")
    assert before.items() <= files(tmp_path / "out").items()
    assert Group.load(tmp_path / "out/north/epoch-2/n5/group.json").epoch == 2
    assert roll(SOUTH)["north"][:2] == ("unlisted", "epoch-2")


@pytest.mark.parametrize(
    ("lines", "options", "why"),
    [
        (NORTH[:3], {}, "removed n4"),
        (rows("North", 3), {}, "moved n1, n2, n3, n4"),
        (rows("North", 1, kind="2 crashes"), {}, "its fault model is now crash:2"),
        (rows("North", 1, budget=6), {}, "its budget is now 6"),
        (NORTH, {"doubted": True}, "its protocol was disputed or withdrawn"),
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
        (NORTH[:2], {}, "n3, n4 would leave at once"),
        ([line.replace(",N", ",N0") for line in NORTH], {}, "n1, n2, n3, n4 would leave at once"),
        (NORTH, {"key": Ed25519PrivateKey.generate()}, "signed with another key"),
    ],
)
def test_a_group_that_cannot_move_keeps_its_folders(roll, lines, options, why):
    roll(NORTH)
    state, folder, reason = roll(lines, **options)["North"]
    assert (state, folder) == ("blocked", "epoch-1")
    assert why in reason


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


def test_groups_start_from_their_folders_and_deliver(tmp_path):
    lines = NORTH + rows("South", 2, kind="1 liar")
    first = fleet(inventory(tmp_path, lines), tmp_path, "--workers", "2")
    assert [change["state"] for change in first] == ["new", "new"]
    for change in first:
        assert exchange(change["folder"], tmp_path / "states") == 16
    again = fleet(inventory(tmp_path, lines), tmp_path, "--workers", "2")
    assert [change["state"] for change in again] == ["unchanged", "unchanged"]


def test_a_controller_joins_a_running_group_from_the_new_epochs_folders(tmp_path):
    def installed(size):
        lines = rows("West", 4, size, kind="1 liar")
        (change,) = fleet(inventory(tmp_path, lines), tmp_path, "--workers", "2")
        return Path(shutil.copytree(change["folder"], tmp_path / "etc", dirs_exist_ok=True))

    with ExitStack() as stack:
        nodes = {home.name: start(stack, home, tmp_path / home.name) for home in installed(4).iterdir()}
        assert all_to_all(nodes, "before") == 16
        home = installed(5) / "w5"
        for node in nodes.values():
            node.send_signal(signal.SIGHUP)
        nodes["w5"] = start(stack, home, tmp_path / "w5")
        for node in nodes.values():
            assert any(event.get("epoch") == 2 for event in map(json.loads, node.stdout))
        # What is broadcast before the old epoch is sealed reaches the new member as `replayed`.
        assert all_to_all(nodes, "after", ("delivery", "replayed")) == 25


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_accepts_every_unit(tmp_path, roll):
    roll(NORTH)
    examples = (Path(__file__).parents[2] / "examples/systemd").glob("*.service")
    for unit in (*examples, *tmp_path.glob("out/north/*/n1/*.service")):
        text = unit.read_text().replace("/opt/rbfoundry/bin", str(Path(sys.executable).parent))
        (tmp_path / unit.name).write_text(text)
    units = list(tmp_path.glob("*.service"))
    run = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert (len(units), run.returncode) == (5, 0), run.stderr
    assert "rbfoundry" not in run.stderr
