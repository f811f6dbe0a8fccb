"""`fleet status`, and the asking before a rollout writes, on real controllers."""
# ruff: noqa: F811

import shutil
import time
from pathlib import Path

import pytest

from rbfoundry.controller.group import Group
from rbfoundry.controller.streams.health import Wait
from rbfoundry.fleet.status.overview import fleet_status
from testbed.rollout import PATIENCE
from tests.fleet.desk import HEADER, certificate, desk, files  # noqa: F401
from tests.fleet.devices import (  # noqa: F401
    change_and_restore,
    devices,
    install,
    ports,
    rolled,
    shows,
    stack,
)

ONLINE = "fleet", "fleet.csv", "--rollout", "out"


def test_it_follows_a_change_and_finds_a_stale_member_and_a_stopped_one(rolled, devices):
    shows("ok")
    rolled.change("--renew-protocol", "West")
    shows("drift", "epoch 2 has not been copied out")
    install(devices[:2], 2)
    shows("drift", "c last read the files of epoch 1")
    install(devices[2:], 2)
    shows("ok")
    shutil.move("out/status.key", "copy.key")
    shutil.rmtree("out")
    assert rolled.run("fleet", "status", "copy.key", "--time", "120", "--json")["up"] == 3
    devices[1].stop()
    said = rolled.run("fleet", "status", "copy.key", "--time", "120", "--page", "status.html", code=20)
    assert said.startswith("1 of 1 group needs attention.")
    assert "west no margin 0 of 1 2 of 3 crash:1 2 2" in said
    assert "b does not answer (Connection refused)" in Path("status.html").read_text()


def test_a_restored_rollout_writes_no_epoch_until_it_has_the_controllers_own(rolled, devices):
    change_and_restore(rolled, devices, "--renew-protocol", "West")
    assert fleet_status("out", PATIENCE).groups[0].verdict == "rollout stale"
    rolled.propose("--renew-protocol", "West")
    before, renew = files(), ("fleet", "fleet.csv", "--rollout", "out", "--renew-protocol", "West")
    assert "has epoch 2, which the rollout lacks" in rolled.run("fleet", "apply", "change.json", code=10)
    assert "has epoch 2, which the rollout lacks" in rolled.run(*renew, code=20)
    assert files() == before
    shutil.copytree(devices[0].files, "out/west/epoch-2/a")
    rolled.run(*renew)
    install(devices, 3)
    shows("ok")


def test_a_step_of_a_renewal_waits_until_all_are_up_in_the_latest_epoch(rolled, devices):
    rolled.change("--renew", "West")
    step = *ONLINE, "--continue-keys"
    assert "up in epoch 2, but epoch 2 has not been copied out" in rolled.run(*step, code=20)
    devices[0].stop()
    install(devices[1:], 2)
    devices[0].install(Path("out/west/epoch-2/a")).start()
    shows("ok")
    devices[2].stop()
    assert "but c does not answer" in rolled.run(*step, code=20)
    devices[2].start()
    shows("ok")
    rolled.run(*step)
    assert certificate("west").number == 3


def test_a_group_that_has_closed_by_itself_is_not_forced(rolled, devices):
    shows("ok")
    assert "leave out --close" in rolled.run(*ONLINE, "--close", "all", code=20)
    devices[0].stop()
    assert "leave out --close" in rolled.run(*ONLINE, "--close", "all", code=20)
    rolled.run(*ONLINE, "--close", "all", "--offline")
    assert certificate("west").force


def test_a_dead_controller_holds_up_the_closing_and_new_keys_until_it_is_gone(rolled, devices):
    shows("ok")
    devices.pop().stop()
    Path("fleet.csv").write_text(Path("fleet.csv").read_text().rpartition("\n")[0])
    assert "if it is dead, pass --gone west c" in rolled.run(*ONLINE, code=20)
    rolled.roll()
    install(devices, 2)
    waits = Wait.SENDING, Wait.RANKING, Wait.CLOSING
    shows("held up", *(f"each of a, b warns that {wait.value}c" for wait in waits))
    assert "trust the retired key of c" in rolled.run(*ONLINE, "--new-key", "West", "a", code=20)
    assert rolled.change("--gone", "West", "c")["West"]["why"] == "c is gone"
    install(devices, 3)
    shows("ok")
    assert rolled.change("--gone", "West", "c")["West"]["state"] == "unchanged"
    while Group.load(devices[0].files / "group.json").closed_before < 3:
        time.sleep(0.05)
    rolled.run(*ONLINE, "--new-key", "West", "a")
    assert Group.load(Path("out/west/epoch-4/a/group.json")).closed_before == 3


def test_a_dead_controller_is_removed_in_one_step(rolled, devices):
    shows("ok")
    devices.pop().stop()
    Path("fleet.csv").write_text(Path("fleet.csv").read_text().rpartition("\n")[0])
    rolled.run(*ONLINE, "--gone", "West", "c")
    install(devices, 2)
    shows("ok")
    devices[0].client.send(b"alarm", confirm=True)


def test_a_new_status_key_shuts_the_old_one_out(rolled, devices):
    shutil.move("out/status.key", "stolen.key")
    assert rolled.change()["West"]["why"] == "the rollout has a new status key"
    shows("no answer", "each of a, b, c does not accept this status key, and has epoch 1")
    install(devices, 2)
    shows("ok")
    assert fleet_status("stolen.key").groups[0].margin is None


def test_silence_blocks_a_change_unless_the_operator_says_offline(rolled):
    said = rolled.run("fleet", "fleet.csv", "--rollout", "out", "--renew-protocol", "West", code=20)
    assert "too few of its controllers answer" in said and certificate("west").number == 1
    rolled.roll("--renew-protocol", "West")
    assert certificate("west").number == 2


def test_the_status_key_is_private_and_holds_no_other_secret(rolled):
    path = Path("out/status.key")
    assert (path.stat().st_mode & 0o777, path.read_text().count('"secret"')) == (0o600, 1)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_copy_of_the_key_may_have_been_saved_by_an_editor(rolled, encoding):
    Path("copy.key").write_text(Path("out/status.key").read_text(), encoding, newline="\r\n")
    assert fleet_status("copy.key").controllers == 3


def test_bad_input_is_named(rolled):
    assert "has no status.key" in rolled.run("fleet", "status", ".", code=2)
    assert "expected a rollout's status key" in rolled.run("fleet", "status", "fleet.csv", code=2)
    assert "No such file" in rolled.run("fleet", "status", "absent", code=2)
    assert ".html" in rolled.run("fleet", "status", "out", "--page", "out/foundry.key", code=2)
    Path("out/west/epoch-1/a/group.json").write_text("{")
    assert "west not asked" in rolled.run("fleet", "status", "out", code=20)


def test_a_controller_that_was_only_reloaded_lacks_its_new_options(rolled, devices):
    header, *rows = Path("fleet.csv").read_text().splitlines()
    cells = zip(rows, ["expire PULSE=5", "-", "-"], strict=True)
    Path("fleet.csv").write_text("\n".join([f"{header},Node options", *map(",".join, cells)]))
    rolled.change()
    install(devices, 2)
    for rollout in "out", "out/status.key":
        shows("drift", "a has the node options of epoch 1, and needs a restart", rollout=rollout)
    devices[0].stop()
    devices[0].start()
    shows("ok")
