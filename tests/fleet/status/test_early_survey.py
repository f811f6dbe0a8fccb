"""A dry run asks the controllers beside its other work, and gets the answers that asking afterwards gives."""
# ruff: noqa: F811

import os
import shutil
import signal
from multiprocessing import Event
from pathlib import Path

import pytest

from rbfoundry.fleet.rollout import early_survey
from rbfoundry.fleet.status.objections import Heard
from testbed.rollout import PATIENCE
from tests.fleet.desk import certificate, desk, edit  # noqa: F401
from tests.fleet.devices import change_and_restore, devices, ports, rolled, stack  # noqa: F401

DRY_RUN = "fleet", "fleet.csv", "--rollout", "out", "--dry-run"


@pytest.fixture
def asked(desk, monkeypatch):
    """Every group that is asked objects, and says how it was asked."""
    parent = os.getpid()

    def hear(groups, key):
        when = "late" if os.getpid() == parent else "early"
        if when == "early" and Path("kill").exists():
            os.kill(os.getpid(), signal.SIGKILL)
        return {group.name: Heard(stale=f"{when};") for group in groups}

    monkeypatch.setattr(early_survey, "hear", hear)
    desk.roll()
    return lambda *options: {
        step["group"]: step["why"].partition(";")[0]
        for step in desk.run(*DRY_RUN, "--json", *options)["rollout"]
        if step["state"] != "unchanged"
    }


def test_groups_that_an_option_changes_are_asked_early_and_the_rest_afterwards(desk, asked):
    assert asked("--renew", "all") == {"North": "early", "Moor": "early"}
    assert asked("--close", "North") == {"North": "early"}
    desk.roll("--renew", "North")
    edit("fleet.csv", "127.9.2.6", "127.9.2.7")
    assert asked("--continue-keys") == {"North": "early", "Moor": "late"}


def test_an_answer_to_another_question_is_not_used(desk, asked):
    assert asked("--roll-back", "North", "1") == {}
    desk.roll("--new-key", "North", "n1")
    shutil.rmtree("out/north/epoch-2")  # The key's record still has it.
    assert asked("--new-key", "North", "n2") == {"North": "late"}


def test_all_are_asked_again_if_the_process_dies(asked):
    Path("kill").touch()
    assert asked("--renew", "all") == {"North": "late", "Moor": "late"}


def test_real_controllers_block_a_dry_run_on_a_restored_folder_and_so_does_their_silence(rolled, devices):
    change_and_restore(rolled, devices, "--close", "West")
    assert "has epoch 2, which the rollout lacks" in rolled.run(*DRY_RUN, "--renew", "all")
    for device in devices:
        device.stop()
    assert "too few of its controllers answer" in rolled.run(*DRY_RUN, "--renew", "all")


def test_a_group_that_recovers_after_the_dry_run_stays_as_it_was_and_holds_up_no_other(desk, monkeypatch):
    desk.roll()
    monkeypatch.setattr(early_survey, "hear", lambda *_: {"moor": Heard(unheard="a is not up")})
    desk.run(*DRY_RUN, "--save", "change.json", "--renew", "all")
    assert desk.apply(code=20).startswith("APPLIED: wrote 1 epoch. 1 group is blocked.")
    assert (certificate("north").number, certificate("moor").number) == (2, 1)


def test_the_asking_begins_though_nobody_reads_more_questions_than_a_pipe_holds(desk, monkeypatch):
    desk.roll()
    begun = Event()
    monkeypatch.setattr(early_survey, "_question", lambda group, *_: (group.name, bytes(1 << 21)))
    monkeypatch.setattr(early_survey, "hear", lambda *_: begun.set())
    with early_survey.asking_early(Path("out"), {"renew_keys": ["all"]}):
        assert begun.wait(PATIENCE)
