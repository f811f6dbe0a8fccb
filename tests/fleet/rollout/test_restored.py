"""A rollout's folder that is old, cut short, or ahead of its controllers."""
# ruff: noqa: F811

import random
import re
import shutil
from functools import partial
from pathlib import Path

import pytest

from rbfoundry import api
from rbfoundry.controller.keys import Keys
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.status.objections import Heard
from testbed.rollout import started
from tests.fleet.desk import certificate, desk, edit, write  # noqa: F401
from tests.fleet.devices import devices, ports, rolled, shows, stack  # noqa: F401
from tests.fleet.rollouts import NORTH, SOUTH, roll  # noqa: F401

ONLINE = "fleet", "fleet.csv", "--rollout", "out"


def latest(tmp_path):
    return epochs.roster_of(epochs.epochs_of(tmp_path / "out", "north")[-1]).certificate


def copy(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target, symlinks=True)


@pytest.fixture
def back_up(tmp_path):
    return partial(copy, tmp_path / "out", tmp_path / "backup")


@pytest.fixture
def restore(tmp_path):
    return partial(copy, tmp_path / "backup", tmp_path / "out")


@pytest.mark.parametrize("is_reported", [False, True])
def test_a_roll_back_that_is_run_again_does_not_undo_itself(roll, tmp_path, is_reported):
    roll(NORTH, "eager")
    good = latest(tmp_path).bundle
    roll(NORTH, renew=["all"])
    roll(NORTH, roll_back=[("all", "previous")], is_reported=is_reported)
    assert roll(NORTH, roll_back=[("all", "previous")])["North"][1] == "epoch-3"
    assert latest(tmp_path).bundle == good


@pytest.mark.parametrize("epoch", ["1", "previous"])
def test_a_roll_back_to_the_present_protocol_signs_no_other(roll, tmp_path, epoch):
    roll(NORTH, "eager")
    good = latest(tmp_path).bundle
    assert roll([*NORTH[:3], NORTH[3] + "9"], roll_back=[("North", epoch)])["North"][0] == "changed"
    assert latest(tmp_path).bundle == good
    assert roll(NORTH[:3], roll_back=[("North", epoch)])["North"][0] == "blocked"


def test_a_closing_that_was_cut_short_is_finished_by_the_same_command(roll):
    roll(NORTH), roll(NORTH, close=["all"], is_reported=False)
    assert roll(NORTH, close=["all"])["North"][:2] == ("changed", "epoch-2")


def test_a_roll_back_and_a_renewal_outlast_a_restore(roll, tmp_path, back_up, restore):
    roll(NORTH, "eager")
    first = latest(tmp_path)
    roll(NORTH, renew=["all"]), back_up()
    roll(NORTH, roll_back=[("all", "previous")]), roll(NORTH, renew_keys=["all"]), restore()
    assert "still trusts 3 old keys" in roll(NORTH)["North"][2]
    for _ in range(3):
        roll([*NORTH[:3], NORTH[3] + "9"], continue_keys=True)
    assert latest(tmp_path).bundle == first.bundle and set(latest(tmp_path).keys).isdisjoint(first.keys)


def test_a_protocol_that_a_restore_has_lost_is_not_replaced_unasked(roll, back_up, restore):
    roll(NORTH), back_up(), roll(NORTH, "eager", renew=["all"]), restore()
    assert "whose protocol the folder lacks" in roll(NORTH)["North"][2]
    assert roll(NORTH, renew=["all"])["North"][:2] == ("changed", "epoch-3")


def test_a_closing_after_a_restore_follows_the_true_latest_epoch(roll, back_up, restore):
    roll(NORTH), back_up(), roll(NORTH, renew_keys=["all"]), restore()
    assert roll(NORTH, close=["all"])["North"][:2] == ("changed", "epoch-3")


def test_a_group_that_a_restore_has_lost_gets_no_rival_but_a_deleted_one_may_begin_anew(
    roll, tmp_path, back_up, restore
):
    roll(SOUTH), back_up(), roll(SOUTH + NORTH)
    shutil.rmtree(tmp_path / "out/north")
    assert roll(SOUTH + NORTH)["North"][0] == "new"
    restore()
    state, folder, why = roll(SOUTH + NORTH)["North"]
    assert (state, folder) == ("blocked", None)
    for record in re.findall(r"\S+\.json", why):
        Path(record).unlink()
    assert roll(SOUTH + NORTH)["North"][0] == "new"


def test_a_group_is_not_changed_because_a_backups_protocol_is_over_its_budget(roll, back_up, restore):
    tight = [row.replace(",30,", ",6,") for row in NORTH]
    roll(NORTH, "eager"), back_up()
    assert roll(tight)["North"][0] == "changed"
    restore()
    assert "budget" not in roll(tight)["North"][2]


def test_a_replaced_status_key_does_not_come_back(roll, tmp_path, back_up, restore):
    roll(NORTH), back_up()
    stolen = latest(tmp_path).monitor
    (tmp_path / "out/status.key").unlink()
    roll(NORTH), restore(), roll(NORTH)
    assert latest(tmp_path).monitor != stolen


def test_a_second_renewal_replaces_the_keys_that_the_first_had_made(roll, tmp_path):
    roll(NORTH), roll(NORTH, renew_keys=["all"]), roll(NORTH, continue_keys=True)
    leaked = set(latest(tmp_path).keys)
    roll(NORTH, renew_keys=["all"])
    for _ in range(3):
        roll(NORTH, continue_keys=True)
    assert leaked.isdisjoint(latest(tmp_path).keys)


def test_a_link_to_the_key_shares_its_record(roll, tmp_path, back_up, restore):
    roll(NORTH), back_up(), roll(NORTH, renew=["all"]), restore()
    (tmp_path / "link.key").symlink_to("company.key")
    assert roll(NORTH, key="link.key", renew_keys=["all"])["North"][1] == "epoch-3"


@pytest.mark.parametrize("seed", range(12))
def test_no_order_interruption_or_restore_splits_a_group_or_undoes_an_order(
    roll, tmp_path, back_up, restore, seed
):
    """The devices take each epoch that a run reports. Each interrupted run is run again."""
    chance, devices = random.Random(seed), tmp_path / "devices"
    orders = [
        {"renew": ["all"]},
        {"roll_back": [("all", "previous")]},
        {"new_keys": [("North", "n2")]},
        {"renew_keys": ["all"]},
        {"continue_keys": True},
        {"close": ["all"]},
        {},
    ]

    def ask(groups, _):
        held = [Keys.load(file) for file in sorted(devices.glob(f"*/{epochs.KEYS}"))]
        outdated = (own.member for own in held if own.public not in groups[0].certificate.index)
        return {"north": Heard(outdated=tuple(outdated))}

    def run(winner, order):
        state, folder, why = roll(NORTH, winner, **order)["North"]
        if advised := re.search(r"--new-key (north) (\w+)", why):
            return run(winner, order | {"new_keys": [*order.get("new_keys", ()), advised.groups()]})
        if state in ("new", "changed"):
            shutil.copytree(tmp_path / "out/north" / folder, devices, dirs_exist_ok=True)
        return state, epochs.roster_of(devices).chain

    roll.ask = ask
    (_, chain), leaked = run("eager", {}), set()
    back_up()
    for _ in range(25):
        order, winner, before = chance.choice(orders), chance.choice(["ring", "eager"]), chain.latest
        written = None
        if chance.random() < 0.3 and roll(NORTH, winner, is_reported=False, **order)["North"][0] == "changed":
            written = latest(tmp_path)
        chance.choice([back_up, restore, int, int])()
        state, chain = run(winner, order)
        assert chain.get(before.number) == before
        now = chain.latest
        assert now.keys == tuple(Keys.load(devices / name / epochs.KEYS).public for name in now.names)
        if state == "blocked":
            _, chain = run(winner, {"renew": ["all"]})
        elif "roll_back" in order and written:
            assert now.bundle == written.bundle
        elif not order.keys() & {"renew", "roll_back"}:
            assert now.bundle == before.bundle
            leaked |= set(before.keys) if "renew_keys" in order else set()
    for _ in range(5):
        _, chain = run("ring", {"continue_keys": True})
    assert leaked.isdisjoint(chain.latest.keys)


def test_a_change_must_be_safe_from_the_epoch_that_the_controllers_run(rolled, devices, ports):
    shows("ok")
    old = Path("fleet.csv").read_text().splitlines()
    new = [f"West,{name},1 crash,30,127.0.0.2:{port}," for name, port in zip("def", ports, strict=False)]
    Path("fleet.csv").write_text("\n".join(old + new))
    rolled.run(*ONLINE)
    Path("fleet.csv").write_text("\n".join(old[:1] + new))
    assert "may still run epoch 1" in rolled.run(*ONLINE, code=20)
    assert certificate("west").number == 2


def test_no_epoch_is_signed_while_too_few_controllers_answer(rolled, devices):
    shows("ok")
    devices[0].stop(), devices[1].stop()
    assert "too few of its controllers answer" in rolled.run(*ONLINE, "--renew-protocol", "all", code=20)


def test_a_renewal_goes_on_only_once_all_are_up_in_its_last_epoch(rolled, devices):
    shows("ok")
    rolled.run(*ONLINE, "--renew", "all")
    assert "needs every controller up in epoch 2" in rolled.run(*ONLINE, "--continue-keys", code=20)


def test_a_new_folder_makes_no_rival_of_a_running_group(rolled, devices):
    shows("ok")
    shutil.rmtree("out")
    assert "in a group that the rollout lacks" in rolled.run(*ONLINE, code=20)


def test_controllers_are_also_asked_where_the_inventory_has_them(rolled, stack, tmp_path):
    copy(Path("out"), Path("backup"))
    edit("fleet.csv", "127.0.0.1", "127.0.0.2")
    rolled.roll("--new-key", "West", "a")
    started(stack, Path("out/west/epoch-2").absolute(), tmp_path)
    shows("ok")
    copy(Path("backup"), Path("out"))
    assert "has epoch 2, which the rollout lacks" in rolled.run(*ONLINE, code=20)


def test_a_deleted_status_key_is_replaced_before_a_step_that_needs_all_up(rolled, devices):
    shows("ok")
    rolled.roll("--renew", "all")
    keys = certificate("west").keys
    Path("out/status.key").unlink()
    assert "give the option again" in rolled.run(*ONLINE, "--continue-keys")
    assert (certificate("west").number, certificate("west").keys) == (3, keys)


def test_a_dossier_cites_no_build_that_was_withdrawn(desk, monkeypatch):
    desk.roll()
    edit("out/moor/record-1.json", '"other"', '"fallen-build"')
    rechecks = (api.SavedRecheck("verified", "", "fallen-build", withdrawn=True),)
    monkeypatch.setattr(desk, "show", lambda key: api.KeyReport(key, 4, "", "", "verified", (), rechecks))
    assert write(desk).startswith("COMPLETE")
    assert "fallen-build" not in Path("dossier.html").read_text()


@pytest.mark.parametrize(
    ("damage", "gap"),
    [
        (lambda: Path("out/applied.log/000001.json").unlink(), "the log lacks its epoch 1"),
        (lambda: shutil.rmtree("out/north/epoch-2/n3"), "n3/group.json is missing"),
        (lambda: shutil.copy("out/north/epoch-1/n3/group.json", "out/north/epoch-2/n3"), "unlike the others"),
    ],
)
def test_a_dossier_is_incomplete_unless_every_epoch_and_file_is_there(desk, damage, gap):
    desk.roll(), desk.roll("--renew", "North")
    damage()
    assert gap in write(desk, code=20)
