"""A ledger and a copy of it have both run, and a folder of the copy takes the place of a lost disk."""

import shutil
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rbfoundry.ledger import runs
from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.disk import DiskUnusable, History, Position, Run
from rbfoundry.ledger.health import assess
from rbfoundry.ledger.messages import Append, Vote
from rbfoundry.ledger.storage import folder as layout
from testbed.ledger.copies import simulate_copies
from testbed.ledger.promises import Violation
from testbed.ledger.rig import ALL, read
from tests.ledger import plants
from tests.ledger.moving import copy_elsewhere, fork, run, run_and_stop, set_aside, until_running
from tests.ledger.replicas import (
    PATIENCE,
    assert_silent,
    command,
    fill,
    rig,
    start_settled,
    statuses,
    trial,
    until,
)
from tests.ledger.steered import Steered, goes_on

__all__ = ["rig"]


async def assert_only_the_copies_go(rig, client, saved: dict[bytes, bytes], *numbers: int) -> None:
    await until(client, lambda health: all(r.recovered for r in health.replicas) or set_aside(rig)[2:])
    assert set_aside(rig) == list(numbers)
    assert await read(client, saved) == saved
    assert "may hold records that this ledger lacks" in (await client.health()).explanation


@trial
async def test_folders_of_a_copy_that_was_started_more_often_win_no_cold_start(rig, client):
    await run_and_stop(rig, {})
    saved = await fork(rig, 4, 5, starts=3)
    rig.start(*ALL)
    await assert_only_the_copies_go(rig, client, saved, 4, 5)


@trial
async def test_a_folder_that_only_voted_in_the_copy_speaks_for_it_no_more_once_it_has_rejoined(rig, client):
    await run_and_stop(rig, {})
    original = rig.addresses, rig.folders
    copy_elsewhere(rig, *ALL)
    for start in range(4):
        await run(rig, f"only in the copy {start}", 3)
    copies, (rig.addresses, rig.folders) = rig.folders, original
    last_run, label = layout.read_label(copies[2]).meta.history.runs[-1], layout.read_label(rig.folders[2])
    voted = replace(label.meta, history=runs.with_vote(label.meta.history, last_run.id))
    layout.write_label(rig.folders[2], replace(label, meta=voted))
    saved = await run(rig, "saved", 20)
    rig.wipe(4, 5), copies[3].rename(rig.folders[3]), copies[4].rename(rig.folders[4]), rig.start(*ALL)
    await assert_only_the_copies_go(rig, client, saved, 4, 5)


@trial
async def test_nor_does_one_whose_entries_have_the_originals_views_and_numbers(rig, client):
    await run_and_stop(rig, {})
    saved = await fork(rig, 5)
    rig.start(*ALL)
    await assert_only_the_copies_go(rig, client, saved, 5)


@trial
async def test_a_running_ledger_sets_such_a_folder_aside_too(rig, client):
    await run_and_stop(rig, {})
    saved = await fork(rig, 5, starts=3)
    theirs = rig.folders[4].rename(rig.data / "theirs")
    await start_settled(rig, client, *ALL)
    rig.kill(5), rig.wipe(5), theirs.rename(rig.folders[4]), rig.start(5)
    await assert_only_the_copies_go(rig, client, saved, 5)


@trial
async def test_beside_an_idle_original_it_is_the_operator_who_decides(rig, client):
    saved, original = await run_and_stop(rig, {}), (rig.addresses, rig.folders)
    copy_elsewhere(rig, *ALL)
    await run(rig, "only in the copy", 3)
    copies, (rig.addresses, rig.folders) = rig.folders, original
    rig.wipe(5), shutil.copytree(copies[4], rig.folders[4]), rig.start(*ALL)
    health = await until_running(client, *ALL)
    await assert_silent(client)
    assert "The folder at replica 5 has run since" in health.summary and not set_aside(rig)
    assert (await command("attest", "--current", "1,2,3,5", *rig.options)).exit_code == 2
    rig.kill(5), rig.wipe(5), rig.start(5)
    assert await client.settle(PATIENCE) and await read(client, saved) == saved


def test_seeds_pass_with_folders_of_a_started_copy():
    counts = sum(map(simulate_copies, range(150)), Counter())
    assert counts["disks of other runs"] > 80 and counts["waits for the operator"]


def test_so_they_do_if_the_copy_went_on_in_a_run_that_the_original_has_since_ended():
    assert (
        sum((simulate_copies(seed, goes_on=True) for seed in range(60)), Counter())["disks of other runs"]
        > 30
    )


def test_one_disk_that_holds_the_next_run_and_two_that_voted_for_it_outvote_such_a_copy():
    ended, later = History(), History((*History().runs, Run(7, Position(5, 10))))
    copy = SimpleNamespace(history=ended, last=Position(50, 11))
    holder = SimpleNamespace(history=later, last=Position(10, 20))
    voter = SimpleNamespace(history=ended._replace(votes=(0, 7)), last=Position(5, 10))
    assert runs.is_outvoted(copy, [holder, voter, voter, copy])
    assert len(runs.strangers_to(holder, [voter, voter, copy, copy])) == 2


@trial
async def test_a_backup_in_place_of_the_leaders_folder_counts_as_an_old_disk(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved", 5)
    assert await client.settle(PATIENCE)
    assert (await command("backup", rig.data / "backup", *rig.options)).exit_code == 0
    leader = (await client.health()).leader
    rig.kill(*ALL), rig.wipe(leader), (rig.data / "backup").rename(rig.folders[leader - 1])
    await start_settled(rig, client, *ALL)
    assert await read(client, saved) == saved and not set_aside(rig)


def test_status_does_not_call_an_attested_copy_the_survivor_of_three_other_disks():
    replicas = statuses(*["recovering"] * 5)
    era = replicas[0].identity._replace(era=replicas[0].identity.era + 1)
    replicas[:2] = [replace(replica, identity=era, oldest_era=era.era) for replica in replicas[:2]]
    health = assess(replicas)
    assert "replicas 1, 2 was attested without" in health.summary
    assert not health.lost and not health.recovery_command


def test_they_fail_if_every_cold_start_goes_on_with_the_same_run(monkeypatch):
    plants.begin_no_run(monkeypatch)
    with pytest.raises((Violation, DiskUnusable, Rejected)) as caught:
        for seed in range(150):
            simulate_copies(seed)
    assert "had not recovered" not in str(caught.value)


def test_cold_starts_that_fail_again_and_again_do_not_make_the_voters_forget_a_run():
    """Only its winner has the first run's entry, and the others know that run only by their votes."""
    world = Steered(0)
    world.holds = lambda receiver, message: isinstance(message, Append)
    while not world.held:
        world.run(1)
    world.run(1)
    world.holds = lambda receiver, message: isinstance(message, Append | Vote)
    for _ in range(2 * runs.KEPT_VOTES):
        world.reboot(*range(5)), world.run(5)
    assert world.disks[4].meta.view > 5 * runs.KEPT_VOTES
    world.hold_no_more()
    assert goes_on(world)


def test_a_long_history_forgets_only_runs_in_which_no_voters_log_ends():
    history, behind = History(), Position(3, 3)
    for number in range(1, 2 * runs.KEPT_RUNS):
        history = runs.with_run(history, Run(number, Position(number, number)), [behind, Position(0, 0)])
    assert runs.continues(history.runs, History(history.runs[:1]), behind) and history.runs[0].id == 2
    assert len(runs.with_run(history, Run(-1, Position(999, 999)), []).runs) == runs.KEPT_RUNS


@trial
async def test_the_original_cannot_know_that_its_copy_has_run_and_so_starts(rig, client):
    def content() -> dict:
        return {path: path.read_bytes() for one in original[1] for path in one.rglob("*") if path.is_file()}

    saved, original = await run_and_stop(rig, {}), (rig.addresses, rig.folders)
    before = content()
    copy_elsewhere(rig, *ALL)
    await run(rig, "only in the copy", 3)
    assert content() == before
    rig.addresses, rig.folders = original
    await run_and_stop(rig, saved)
