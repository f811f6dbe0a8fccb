"""No sequence of changes takes a group past its faults, signs plans that have not run, or destroys a key."""
# ruff: noqa: F811

import re
import shutil
import tarfile
from pathlib import Path

import pytest

from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.keys import Keys
from rbfoundry.controller.queries import Report
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.proposal import load_proposal
from rbfoundry.fleet.status import objections
from rbfoundry.fleet.status.assessment import assess
from rbfoundry.fleet.status.objections import Heard
from rbfoundry.fleet.status.query import Answer
from rbfoundry.fleet.status.survey import Survey
from rbfoundry.study import review
from testbed.record_controllers import FIXTURES
from tests.controller.certificates.commands import run
from tests.fleet.desk import certificate, desk, edit, write  # noqa: F401
from tests.fleet.devices import devices, install, ports, rolled, shows, stack  # noqa: F401
from tests.fleet.rollouts import NORTH, roll, rows  # noqa: F401

FIVE = rows("North", 1, size=5, kind="1 liar", budget=100)


class Controllers:
    """They answer from the files of one epoch of North."""

    def __init__(self, folder):
        self.folder, self.epoch, self.dead, self.has_closed = folder, 1, (), True
        self.recovering = self.cut_off = self.cut_link = ()
        self.started = {}

    def survey(self, group):
        survey, home = Survey(group), self.folder / f"north/epoch-{self.epoch}"
        running = epochs.roster_of(home)
        keys = [Keys.load(home / name / epochs.KEYS) for name in running.names]
        drained = [Drained.of(own, running.certificate) for own in keys] * self.has_closed
        for own in keys:
            states = dict.fromkeys(running.names, "up") | dict.fromkeys(self.recovering, "recovering")
            for name in running.names:
                if name in self.dead or (name in self.cut_off) != (own.member in self.cut_off):
                    states[name] = "unreachable"
            if own.member in self.cut_link:
                states |= {name: "unreachable" for name in self.cut_link if name != own.member}
            report = Report(
                self.epoch,
                self.epoch,
                states,
                [],
                drained=drained,
                started_epoch=self.started.get(own.member, 0),
            )
            answer = Answer(key=own.public, newest=self.epoch, certificates=running.signed, report=report)
            survey.take(own.member, Answer("is silent") if own.member in self.dead else answer)
        return survey

    def ask(self, groups, _):
        return {group.name: objections._heard(self.survey(group)) for group in groups}


@pytest.fixture
def north(roll, tmp_path):
    roll(FIVE, "bracha")
    roll.ask = (controllers := Controllers(tmp_path / "out")).ask
    return controllers


def new_key(roll, name, **options):
    return roll(FIVE, "bracha", new_keys=[("North", name)], **options)["North"]


@pytest.mark.parametrize("order", [{"renew_keys": ["all"]}, {"new_keys": [("North", "n1")]}])
@pytest.mark.parametrize("fault", ["dead", "cut_off"])
def test_no_running_controller_loses_its_key_beside_an_absent_one(roll, north, order, fault):
    setattr(north, fault, ["n5"])
    state, _, why = roll(FIVE, "bracha", **order)["North"]
    assert (state, "n1 would stop while epoch 1 also lacks n5" in why) == ("blocked", True)
    assert new_key(roll, "n5")[0] == "changed"


def test_a_recovering_controller_keeps_its_key_while_the_quorum_needs_it(roll, north):
    north.dead, north.recovering = ["n5"], ["n1"]
    assert "n1 would stop while epoch 1 also lacks n5" in new_key(roll, "n1")[2]
    north.dead = []
    assert new_key(roll, "n1")[0] == "changed"


THREE = rows("North", 1, size=3)


@pytest.mark.parametrize(
    ("lines", "order", "state"),
    [
        (THREE, {"renew": ["North"]}, "blocked"),
        (rows("North", 1, size=4), {}, "blocked"),  # The first epoch stays open.
        (THREE, {"new_keys": [("North", "n3")]}, "changed"),
        ([*THREE[:2], THREE[2].replace("1.3", "1.9")], {}, "changed"),
        (THREE[:2], {"gone": [("North", "n3")]}, "changed"),
    ],
)
@pytest.mark.parametrize("fault", ["dead", "cut_off"])
def test_a_group_that_needs_every_member_changes_only_to_repair_an_absent_one(
    roll, tmp_path, lines, order, state, fault
):
    roll(THREE)
    roll.ask = (north := Controllers(tmp_path / "out")).ask
    setattr(north, fault, ["n3"])
    got, _, why = roll(lines, **order)["North"]
    assert (got, "without n3, it would send only alarms" in why) == (state, state == "blocked"), why


def test_a_dead_controller_bars_only_the_changes_that_would_leave_too_many_faults(roll, north):
    north.dead = ["n5"]
    six = rows("North", 1, size=6, kind="1 liar", budget=100)
    assert "n5, n6 would count as faults" in roll(six, "bracha")["North"][2]
    assert roll(FIVE, "bracha", renew=["North"])["North"][0] == "changed"
    assert roll([*FIVE[:4], six[5]], "bracha", gone=[("North", "n5")])["North"][0] == "changed"


def test_a_link_that_is_down_counts_as_a_fault_of_one_of_its_ends(roll, north):
    north.cut_link = ["n4", "n5"]
    assert "n1 would stop while epoch 1 also lacks n4" in new_key(roll, "n1")[2]
    assert roll(FIVE, "bracha", renew=["North"], is_reported=False)["North"][0] == "changed"
    north.epoch = 2
    assert new_key(roll, "n5")[0] == "changed"


def test_no_change_stops_the_ends_of_a_link_that_is_down(roll, tmp_path):
    roll(THREE)
    roll.ask = (north := Controllers(tmp_path / "out")).ask
    north.cut_link = ["n2", "n3"]
    assert "n2 cannot reach n3" in roll(THREE, renew=["North"])["North"][2]
    assert roll([*THREE[:2], THREE[2].replace("1.3", "1.9")])["North"][0] == "changed"


def test_a_recovering_controller_counts_against_adding_another(roll, tmp_path):
    def eight(size=8):
        return roll(rows("North", 1, size, kind="2 liars", budget=400), "bracha")["North"]

    eight()
    roll.ask = (north := Controllers(tmp_path / "out")).ask
    north.dead, north.recovering = ["n7"], ["n8"]
    assert "n7, n8, n9 would count as faults" in eight(9)[2]
    north.recovering = []
    assert eight(9)[0] == "changed"


def test_a_forced_closing_does_not_stop_a_group_that_works_beside_a_dead_controller(roll, tmp_path):
    roll(THREE)
    roll.ask = (north := Controllers(tmp_path / "out")).ask
    roll(THREE, renew=["North"])
    north.epoch, north.dead = 2, ["n3"]
    for north.has_closed, why in (
        (False, "without n3, it would send only alarms"),
        (True, "leave out --close"),
    ):
        assert why in roll(THREE, close=["North"])["North"][2]
    assert roll(THREE[:2], close=["North"], gone=[("North", "n3")])["North"][0] == "changed"


def test_a_pair_that_has_byzantine_faults_from_0_8_0_is_told_to_change(roll, monkeypatch):
    pair = rows("North", 1, size=2, kind="1 liar")
    with monkeypatch.context() as earlier:
        earlier.setattr("rbfoundry.fleet.rollout.deciding.check_pair", lambda _: None)
        assert roll(pair, "eager")["North"][0] == "new"
    state, _, why = roll(pair, "eager")["North"]
    assert (state, "give it crash:1 in the inventory" in why) == ("blocked", True)
    assert roll(rows("North", 1, size=2), "eager")["North"][0] == "changed"


@pytest.mark.parametrize("is_reported", [True, False])
def test_two_applies_write_off_no_more_keys_than_one_may(roll, north, is_reported):
    new_key(roll, "n4", is_reported=is_reported)
    if not is_reported:
        roll.ask = lambda *_: {}
    assert new_key(roll, "n5")[:2] == ("blocked", "epoch-2")
    north.epoch, roll.ask = 2, north.ask
    assert new_key(roll, "n5")[:2] == ("changed", "epoch-3")


def test_a_replaced_key_counts_as_a_fault_until_the_closing(roll, north):
    new_key(roll, "n4")
    group = epochs.roster_of(north.folder / "north/epoch-2")
    north.epoch, north.has_closed = 2, False
    assert "epoch 1 also lacks n4" in new_key(roll, "n5")[2]
    status = assess(north.survey(group))
    assert (status.verdict, status.margin) == ("drift", 0)
    assert status.problems == ["n4 counts as a fault until the earlier epochs close"]
    north.has_closed = True
    assert assess(north.survey(group)).verdict == "ok"


def test_a_second_apply_repeats_the_steps_that_the_controllers_have_not_taken(roll, north):
    new_key(roll, "n4")
    for north.epoch, step in (1, "restart"), (2, "reload"):
        roll(FIVE, "bracha", renew=["North"], is_reported=False)
        steps = epochs.device_steps(north.folder, "north")
        assert steps == dict.fromkeys(["n1", "n2", "n3", "n5"], "reload") | {"n4": step}


@pytest.mark.parametrize("is_silent", [True, False])
def test_a_controller_that_has_missed_its_restart_is_not_told_to_reload(roll, north, is_silent):
    """The others have entered the epoch that has moved it."""
    moved = [*FIVE[:4], FIVE[4].replace("1.5", "1.9")]
    roll(moved, "bracha")
    north.epoch, north.dead, north.started = 2, ["n5"] * is_silent, {"n5": 1, "n4": 1}
    roll(moved, "bracha", renew=["North"], is_reported=False)
    steps = epochs.device_steps(north.folder, "north")
    assert steps == dict.fromkeys(["n1", "n2", "n3", "n4"], "reload") | {"n5": "restart"}


def earlier_rollout(tmp_path, release):
    """With an empty archive. Returns its inventory."""
    with tarfile.open(FIXTURES / f"{release}.tar.xz") as recording:
        recording.extractall(tmp_path / "old", filter="data")
    old = epochs.roster_of(tmp_path / "old")
    (home := tmp_path / f"out/group/epoch-{old.epoch}/a").mkdir(parents=True)
    shutil.copy(tmp_path / "old/now/group.json", home)
    shutil.copy(tmp_path / "old/bracha.bundle", home / epochs.BUNDLE)
    if release == "0.7.0":
        shutil.copy(tmp_path / "old/now/operator.key", home.parents[1])
    run("archive", home.parents[1] / epochs.ARCHIVE, home / "group.json", "--empty")
    return [f"group,{name},1 liar,99,127.9.1.{host}" for host, name in enumerate(old.names, 1)]


def test_a_rollout_goes_on_from_an_archive_that_keys_has_signed_in_the_place_of_a_wrong_one(roll, tmp_path):
    lines, group = earlier_rollout(tmp_path, "0.7.0"), tmp_path / "out/group"
    order = {"upgrade": True, "renew": ["all"], "key": "another.key"}
    assert roll(lines, "bracha", **order)["group"][:2] == ("changed", "epoch-4")
    (group / epochs.ARCHIVE).unlink()
    before = group / "epoch-3/a/group.json"
    run("archive", group / epochs.ARCHIVE, before, f"a={tmp_path}/old/level/a")
    options = "--operator", tmp_path / "another.key", "--archive", group / epochs.ARCHIVE
    run("keys", tmp_path / "scratch", "--after", before, "--discard", *options)
    assert roll(lines, "bracha", **order)["group"][:2] == ("changed", "epoch-6")
    assert (
        epochs.roster_of(group / "epoch-6").certificate.archive
        == epochs.archive_in(group.parent, "group").digest
    )
    assert (group / "epoch-6/a" / epochs.ARCHIVE).exists()


@pytest.mark.parametrize(
    ("release", "heard", "why"),
    [
        ("0.7.0", Heard(stale="a has epoch 5"), "a has epoch 5"),
        ("0.5.0", Heard(taken=("127.9.1.1:7600",)), "in a group that the rollout lacks"),
    ],
)
def test_a_restored_folder_does_not_upgrade_a_group_a_second_time(roll, tmp_path, release, heard, why):
    lines = earlier_rollout(tmp_path, release)
    for said, state in (heard, "blocked"), (Heard(unheard="all are silent"), "changed"):
        roll.ask = lambda *_, said=said: {"group": said}
        done = roll(lines, "bracha", upgrade=True, renew=["all"], key="another.key")["group"]
        assert (done[0], why in done[2]) == (state, state == "blocked"), done


def test_plans_are_not_put_back_under_faults_that_they_have_not_run_under(desk):
    desk.roll()
    desk.is_improved = True
    edit("fleet.csv", "1 liar", "1 crash")
    desk.roll()
    assert "no live run under crash:1" in desk.roll("--roll-back", "Moor", "1", code=20)["Moor"]["why"]
    edit("fleet.csv", ",1 crash,,", ",1 liar,,")
    assert desk.roll("--roll-back", "Moor", "1")["Moor"]["state"] == "changed"


def test_sorting_the_controllers_voids_no_proposal(desk):
    desk.propose()
    header, *lines = Path("fleet.csv").read_text().splitlines()
    Path("fleet.csv").write_text("\n".join([header, *reversed(lines)]))
    edit("net.toml", '"a", "b", "c", "d"', '"d", "c", "b", "a"')
    assert desk.apply().startswith("APPLIED")


def test_the_dossier_has_the_digest_that_a_controller_gives_after_a_change(rolled, devices):
    rolled.change("--renew-protocol", "West")
    install(devices, 2)
    shows("ok")
    write(rolled)
    page = Path("dossier.html").read_text()
    assert devices[0].client.health().digest in page
    assert "  group.json" not in page


def test_the_approvers_page_says_which_plan_a_reason_is_about_and_begins_with_blocked_groups(desk):
    desk.roll()
    edit("fleet.csv", "1 liar", "1 crash")
    edit("fleet.csv", "127.9.1.2", "127.9.1.1")
    desk.propose()
    proposal = load_proposal(Path("change.json"))
    coming = list(review.coming_in(proposal, Path("out")))
    page = review.page(proposal, coming, {"Moor": []}).decode()
    assert page.index("is blocked") < page.index("<h1><bdi>Moor")
    (paragraph,) = re.findall(r"<p[^>]*>([^<]*its fault model is now[^<]*)</p>", page)
    assert paragraph.startswith("Why the installed epoch is replaced")


@pytest.mark.parametrize(("size", "state"), [(2, "blocked"), (3, "changed")])
def test_a_controller_is_renamed_at_its_address_only_if_the_closing_can_do_without_it(roll, size, state):
    first, *others = rows("North", 1, size)
    roll([first, *others])
    renamed = [first.replace("N1", "N9"), *others]
    got, _, why = roll(renamed)["North"]
    assert (got, "n9 cannot start at the address of n1" in why) == (state, state == "blocked"), why
    assert roll(renamed, gone=[("North", "n1")])["North"][0] == "changed"


@pytest.mark.parametrize(
    ("damage", "gap"),
    [
        (lambda home: (home / "start").unlink(), "n3/start is missing"),
        (lambda home: shutil.copy(home / "../n2" / epochs.KEYS, home), "does not have the key of n3"),
    ],
)
def test_a_dossier_is_incomplete_if_a_controller_could_not_start_from_its_folder(desk, damage, gap):
    desk.roll()
    damage(Path("out/north/epoch-1/n3"))
    assert gap in write(desk, code=20)
