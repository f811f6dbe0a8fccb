"""A dry run, its saved proposal, and the apply."""
# ruff: noqa: F811

import json
import os
import shutil
import signal
import sys
import tarfile
from functools import partial
from itertools import count
from pathlib import Path

import msgspec
import pytest

from rbfoundry.cli.fleet import rollouts
from rbfoundry.controller.certificates.keyring import Record
from rbfoundry.controller.keys import Keys
from rbfoundry.controller.upgrade.archive_file import ArchiveFile, write_archive
from rbfoundry.fleet.rollout import epochs, proposal
from rbfoundry.fleet.status.objections import Heard
from testbed.record_controllers import FIXTURES
from tests.fleet import rollouts as earlier
from tests.fleet.desk import HEADER, MOOR, NORTH, certificate, desk, edit, files  # noqa: F401


def states(steps):
    return [step["state"] for step in steps.values()]


def test_a_dry_run_writes_and_searches_nothing_and_an_apply_does_what_it_showed(desk):
    before = files(".")
    said = desk.run("fleet", "fleet.csv", "--rollout", "out", "--dry-run", "--offline")
    assert said.startswith("DRY RUN: 2 groups would get a new epoch.") and "out/moor/epoch-1" in said
    assert (files("."), Path("out").exists(), set(desk.searches)) == (before, False, {0})
    assert states(desk.change()) == ["new", "new"]
    edit("fleet.csv", "127.9.1.4", "127.9.1.9")
    bundle, steps = certificate("north").bundle, desk.propose()
    assert (states(steps), steps["North"]["why"]) == (["changed", "unchanged"], "moved n4")
    desk.is_improved = True  # What is found after the review is not what was approved.
    assert desk.apply().startswith("APPLIED: wrote 1 epoch.")
    assert (certificate("north").bundle, certificate("north").members[3].address) == (
        bundle,
        "127.9.1.9:7600",
    )
    assert desk.apply().startswith("APPLIED: wrote 0 epochs. An earlier apply had written 1.")
    assert (certificate("north").number, certificate("moor").number) == (2, 1)


def forge(change):
    """An edit by someone who knows how an id is made."""
    fields = json.loads(Path("change.json").read_text())
    change(fields)
    Path("change.json").write_text(json.dumps(fields | {"id": proposal._digest(fields)}))


@pytest.mark.parametrize(
    ("move", "cause"),
    [
        (lambda _: edit("fleet.csv", "127.9.2.6", "127.9.2.7"), "Moor has changed in the inventory: moved f"),
        (lambda _: edit("fleet.csv", ",30,", ",31,"), "its budget is now 31"),
        (lambda _: edit("fleet.csv", "127.9.1.1", "TBD"), "row 2 has no address"),
        (lambda _: edit("fleet.csv", "Moor", "Weir"), "Moor is no longer in the inventory. - Weir is new"),
        (lambda _: edit("net.toml", "price = 20", "price = 21"), "net.toml was edited"),
        (lambda desk: desk.roll("--renew-protocol", "Moor"), "Moor had epoch 1"),
        (lambda desk: desk.roll("--new-key", "North", "n1"), "North had epoch 1"),
        (lambda _: shutil.rmtree("out/north"), "and has no epoch now"),
        (lambda _: shutil.rmtree("out"), "there is no out/foundry.key"),
        (lambda desk: setattr(desk, "standing", "withdrawn"), "disputed or withdrawn"),
        (lambda _: edit("change.json", '"n1"', '"n2"'), "was edited after it was saved"),
        (lambda _: forge(lambda it: it["orders"]["north"].update(new_keys=["n2"])), "n2 got a new key"),
        (lambda _: forge(lambda it: it["orders"].update(moor={"renew": True})), "Moor was to be unchanged"),
        (
            lambda _: forge(lambda it: (it["orders"].update(moor={"renew": True}), it["steps"].pop())),
            "one step for each group",
        ),
        (lambda _: forge(lambda it: it["groups"][0][0]["roster"][0].update(address="h:1")), "moved n1"),
    ],
)
def test_an_apply_names_what_has_moved_and_writes_nothing(desk, move, cause):
    desk.change()
    desk.propose("--new-key", "North", "n1")
    move(desk)
    before, said = files(), desk.apply(code=10)
    assert said.startswith("REFUSED") and cause in said
    assert files() == before


def test_an_apply_can_be_held_to_the_id_that_was_approved(desk):
    desk.propose()
    approved = json.loads(Path("change.json").read_text())["id"]
    assert approved in desk.apply("--id", "0" * 32, code=10)
    desk.apply("--id", approved)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_proposal_survives_an_editor_and_a_move(desk, tmp_path, monkeypatch, encoding):
    desk.propose("--column", "budget=D")
    text = json.dumps(json.loads(Path("change.json").read_text()), indent=1, sort_keys=True)
    Path("change.json").write_text(text, encoding, newline="\r\n")
    monkeypatch.chdir(tmp_path)
    Path("desk").rename("moved")
    assert "moved/out/north/epoch-1" in desk.run("fleet", "apply", "moved/change.json", "--offline")


def test_a_network_file_may_have_been_saved_anew(desk):
    desk.propose()
    Path("net.toml").write_text(f"# Checked.\n{Path('net.toml').read_text()}\n", "utf-8-sig", newline="\r\n")
    assert desk.apply().startswith("APPLIED: wrote 2 epochs.")
    assert states(desk.propose()) == ["unchanged"] * 2


def test_the_option_that_replaced_every_key_in_0_5_0_renews_keys_and_counts_those_left(desk):
    desk.roll()
    before, desk.is_improved = certificate("north"), True
    said = desk.run("fleet", "fleet.csv", "--rollout", "out", "--offline", "--renew", "North")
    assert "it still trusts 3 old keys, so go on with --continue-keys" in said
    after = certificate("north")
    assert (len(set(before.keys) - set(after.keys)), after.bundle) == (1, before.bundle)


def test_the_first_line_counts_the_blocked_groups(desk):
    desk.roll()
    dry_run = "fleet", "fleet.csv", "--rollout", "out", "--offline", "--dry-run", "--save", "change.json"
    said = desk.run(*dry_run, "--roll-back", "North", "9")
    assert said.startswith("DRY RUN: 0 groups would get a new epoch. 1 group is blocked.")
    assert desk.apply(code=20).startswith("APPLIED: wrote 0 epochs. 1 group is blocked.")


def test_a_mistyped_command_is_told_the_commands(desk):
    assert "expected apply, status" in desk.run("fleet", "aply", "change.json", code=2)


def test_bad_input_loses_nothing(desk):
    before, fleet = (
        files("."),
        partial(desk.run, "fleet", "fleet.csv", "--rollout", "out", "--offline", code=2),
    )
    assert "would overwrite" in fleet("--dry-run", "--save", "fleet.csv")
    assert "--dry-run" in fleet("--save", "change.json")
    assert "no such group" in fleet("--renew", "Nowhere")
    assert "two protocols" in fleet("--renew-protocol", "North", "--roll-back", "North", "1")
    assert "expected its number" in fleet("--roll-back", "North", "last")
    for file in "fleet.csv", "absent.json":
        assert "a proposal" in desk.run("fleet", "apply", file, code=2)
    assert "holds no rollout" in desk.run("fleet", "log", "out", code=2)
    assert files(".") == before


def is_killed_at(number, action):
    """Runs `action` in a child, which is killed just before it changes the disk for that time."""
    if pid := os.fork():
        code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        assert code in (0, -signal.SIGKILL)
        return bool(code)
    changes = count()

    def watch(event, arguments):
        is_write = event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR)
        names = ("os.mkdir", "os.rename", "os.link", "os.remove", "os.rmdir")
        if (is_write or event in names) and next(changes) == number:
            os.kill(os.getpid(), signal.SIGKILL)

    try:
        sys.addaudithook(watch)
        action()
        os._exit(0)
    finally:
        os._exit(1)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("is_first", [True, False])
def test_an_apply_that_is_killed_at_any_write_can_be_run_again(desk, monkeypatch, is_first):
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)  # A kill loses nothing that was written.
    if is_first:
        pairs = [*NORTH[:2], *(row.replace("North", "Moor") for row in NORTH[2:])]
        Path("fleet.csv").write_text("\n".join([HEADER, *pairs]))
        Path("out").mkdir()
    else:
        desk.change()
        edit("fleet.csv", "127.9.1.4", "127.9.1.9")
        edit("fleet.csv", "127.9.2.6", "127.9.1.4")
        desk.is_improved = True
    steps = desk.propose("--renew", "all")
    shutil.copytree("out", "start")
    for number in count():
        shutil.rmtree("out")
        shutil.copytree("start", "out")
        if not is_killed_at(number, desk.apply):
            break
        if any(Path(step["folder"]).exists() for step in steps.values()):
            assert len(desk.run("fleet", "log", "out", "--json")["entries"]) == 2 - is_first
        written = {path: path.read_bytes() for path in Path("out").glob("*/epoch-*/*/*")}
        assert desk.apply("--json")["rollout"] == list(steps.values())
        assert written.items() <= files().items() and not list(Path("out").glob("*/epoch-*/.unreported"))
        for name, step in steps.items():
            signed, epoch = certificate(name.lower()), Path(step["folder"])
            assert signed.number == 2 - is_first
            assert signed.keys == tuple(Keys.load(epoch / one / epochs.KEYS).public for one in signed.names)
            assert Record(Path("out/foundry.key")).chain_of(signed).latest == signed
            assert Path("out/foundry.key.pub").read_text().strip() == signed.operator.hex()
    assert number > 50


def test_the_log_says_who_did_what_and_when(desk, monkeypatch):
    monkeypatch.setenv("SUDO_USER", "planner")
    desk.propose()
    monkeypatch.setenv("SUDO_USER", "signer")
    name = desk.apply("--json", "--note", "order 17")["proposal"]
    desk.roll()
    desk.roll("--new-key", "Moor", "e")
    second, first = desk.run("fleet", "log", "out", "--json")["entries"]
    assert first["by"]["user"].startswith("signer") and first["proposed_by"]["user"].startswith("planner")
    assert (first["proposal"], first["note"], len(first["steps"])) == (name, "order 17", 2)
    assert first["by"]["at"] <= first["finished"] and second["proposal"] is None
    assert "Moor epoch 2" in desk.run("fleet", "log", "out")
    assert "e got a new key" in desk.run("fleet", "log", "out", "--group", "moor")
    assert desk.run("fleet", "log", "out", "--group", "North").startswith("The log has 1 run.")


@pytest.mark.parametrize("standing", ["verified", "unconfirmed"])
def test_all_keys_are_renewed_in_safe_steps_under_the_same_protocols(desk, standing):
    edit("fleet.csv", "1 crash", "2 crashes")
    desk.change()
    first, desk.is_improved, desk.standing = [certificate("north"), certificate("moor")], True, standing
    assert "trusts 5 old keys" in desk.change("--renew", "all")["Moor"]["why"]
    assert states(desk.roll()) == ["unchanged"] * 2
    rounds = [desk.change("--continue-keys") for _ in range(5)]
    assert [states(steps) for steps in rounds] == [["changed"] * 2, *[["unchanged", "changed"]] * 4]
    assert rounds[-1]["Moor"]["why"].endswith("all its keys are renewed now")
    for old in first:
        new = certificate(old.name)
        assert set(old.keys).isdisjoint(new.keys) and old.bundle == new.bundle


def test_an_earlier_protocol_is_put_back_and_stays(desk):
    desk.change()
    first, desk.is_improved = [certificate(name).bundle for name in ("north", "moor")], True
    assert states(desk.roll("--roll-back", "all", "previous")) == ["unchanged"] * 2
    assert all("->" in step["protocol"] for step in desk.change("--renew-protocol", "all").values())
    desk.change("--new-key", "North", "n1")
    keys = certificate("north").keys
    steps = desk.change("--roll-back", "North", "previous", "--roll-back", "Moor", "1")
    assert {step["why"] for step in steps.values()} == {"it goes back to the protocol of epoch 1"}
    assert (certificate("north").number, certificate("north").keys) == (4, keys)
    assert states(desk.roll()) == ["unchanged"] * 2
    edit("fleet.csv", ".4,", ".9,")
    assert [step["protocol"] for step in desk.change().values()] == ["kept"] * 2
    assert [certificate(name).bundle for name in ("north", "moor")] == first
    edit("fleet.csv", ",30,", ",6,")
    assert "->" in desk.change()["North"]["protocol"]


@pytest.mark.parametrize(
    ("move", "epoch", "why"),
    [
        (lambda _: None, "7", "has no epoch 7"),
        (lambda _: edit("fleet.csv", ",30,", ",6,"), "1", "epoch 1: its budget is now 6"),
        (lambda _: edit("fleet.csv", NORTH[3] + "\n", ""), "1", "is for 4 controllers"),
        (lambda _: edit("fleet.csv", "1 crash", "2 crashes"), "1", "its fault model is now crash:2"),
        (lambda desk: setattr(desk, "standing", "disputed"), "1", "that protocol was disputed"),
    ],
)
def test_a_protocol_that_no_longer_serves_is_not_put_back(desk, move, epoch, why):
    desk.roll()
    desk.is_improved = True
    desk.roll("--renew-protocol", "all")
    move(desk)
    step = desk.propose("--roll-back", "North", epoch)["North"]
    assert step["state"] == "blocked" and why in step["why"]
    desk.apply(code=20)
    assert certificate("north").number == 2


def test_controllers_that_are_ahead_of_the_folder_stop_an_apply(desk, monkeypatch):
    desk.change()
    desk.propose("--renew-protocol", "North")
    make = rollouts.Rollout

    def ahead(groups, *_):
        return {group.name: Heard(stale=f"n2 has epoch {group.epoch + 1}") for group in groups}

    monkeypatch.setattr(rollouts, "Rollout", lambda *given, **_: make(*given[:4], ahead))
    assert "would now be blocked (n2 has epoch 2" in desk.apply(code=10)
    assert certificate("north").number == 1


def test_only_an_apply_needs_the_key_and_its_passphrase(desk):
    desk.run("passphrase", "safe/company.key", input="three old pylons\n")
    desk.propose("--key", "safe/company.key")
    assert "RBFOUNDRY_PASSPHRASE" in desk.apply(code=2)
    assert "passphrase is wrong" in desk.apply(code=2, env={"RBFOUNDRY_PASSPHRASE": "two"})
    desk.apply(env={"RBFOUNDRY_PASSPHRASE": "three old pylons"})
    assert not any(b"BEGIN PRIVATE" in data for data in files(".").values())
    Path("safe").rename("elsewhere")
    assert states(desk.propose("--renew-protocol", "all")) == ["changed"] * 2
    assert "--key" in desk.apply(code=10)
    desk.apply("--key", "elsewhere/company.key", env={"RBFOUNDRY_PASSPHRASE": "three old pylons"})
    assert certificate("moor").number == 2


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_an_earlier_releases_rollout_is_upgraded_by_a_proposal(desk, release):
    with tarfile.open(FIXTURES / f"{release}.tar.xz") as archive:
        archive.extractall("old", filter="data")
    Path("old/rollout").rename("out")
    earlier.inventory(Path(), earlier.NORTH + earlier.SOUTH)
    before = files()
    assert desk.run("fleet", "log", "out").startswith("The log has 0 runs.")
    assert "no certificate" in desk.run("fleet", "dossier", "fleet.csv", "--rollout", "out", code=20)
    assert states(desk.change()) == ["unchanged"] * 2
    for group, home in ("north", "epoch-2/n1"), ("south", "epoch-1/s1"):
        desk.run("archive", f"out/{group}/history.archive", f"out/{group}/{home}/group.json", "--empty")
    desk.propose("--upgrade")
    made = (archive := Path("out/north/history.archive")).read_bytes()
    write_archive(archive, msgspec.structs.replace(ArchiveFile(archive).header, is_partial=True), [])
    assert "North was to be changed" in desk.run("fleet", "apply", "change.json", code=10)
    archive.write_bytes(made)
    assert [step["protocol"] for step in desk.change("--upgrade").values()] == ["kept"] * 2
    assert certificate("north").number == 3 and before.items() <= files().items()
