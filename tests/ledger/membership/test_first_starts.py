"""The first start after a format, a restore or an upgrade, when no folder has a seat or a run yet."""

import shutil
from contextlib import closing

import pytest
from msgspec.structs import replace

from rbfoundry.ledger.disk import Identity, Meta
from rbfoundry.ledger.election import leader_of
from rbfoundry.ledger.state import State
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.volume import Volume
from testbed.ledger.rig import ALL, WriteOnce, read
from tests.ledger.moving import (
    copy_elsewhere,
    fork,
    move,
    run,
    run_and_stop,
    set_aside,
    start_elsewhere,
    until_running,
)
from tests.ledger.replicas import (
    PATIENCE,
    assert_silent,
    command,
    fill,
    rig,
    start_settled,
    trial,
    until,
)

__all__ = ["rig"]


@pytest.mark.parametrize("moved", [(1, 2, 3), (1, 2, 3, 4)])
@trial
async def test_four_folders_that_never_ran_start_no_ledger_beside_an_empty_one(rig, client, moved):
    """They were left by moves, or one of them is an image of a folder that has run since."""
    for number in 1, 2, 3, 4:
        rig.copy_disk(number)
    rig.start(*(staying := sorted(set(ALL) - set(moved))))
    await until_running(client, *staying)
    for number in moved:
        assert (result := await move(rig, number, start_elsewhere(rig, number))).exit_code == 0, result.output
    await fill(client, "saved", 5)
    rig.kill(*ALL), rig.wipe(5)
    rig.folders[:4] = [rig.data / f"old-{number}" for number in (1, 2, 3, 4)]
    rig.start(*ALL)
    with closing(rig.client()) as with_the_old_list:
        health = await until_running(with_the_old_list, *ALL)
        await assert_silent(with_the_old_list)
    assert "never run" in health.summary


def as_if_format_7_had_written(rig, *others) -> None:
    """Its folders have no runs and no seats. Under a new name, their rosters count for nothing."""
    for folder in *rig.folders, *others:
        label = layout.read_label(folder)
        meta = Meta(Identity("ledger-7"), label.meta.view, blank=False)
        layout.write_label(folder, replace(label, format=7, meta=meta))
    layout.write_name(rig.credentials, "ledger-7")


def drop_the_log(folder) -> None:
    with closing(Volume(folder)) as volume:
        state = State(volume.table, WriteOnce())
        while state.applied.op < volume.log.last.op:
            state.apply(*volume.log.read(state.applied.op + 1, volume.log.last.op, 0))
        volume.table.flush(wait=True)
    for segment in layout.files_named(folder, layout.LOG_FILES):
        segment.unlink()


async def assert_it_waits_until_attested(rig, saved: dict[bytes, bytes], *copies: int) -> None:
    rig.start(*ALL)
    with closing(rig.client()) as client:
        await until(client, lambda health: "does not agree" in health.summary or health.available)
        await assert_silent(client)
        assert not set_aside(rig)
        rig.kill(*copies), rig.wipe(*copies), rig.start(*copies)
        await until_running(client, *ALL)
        result = await command("attest", "--current", "1,2,3", *rig.options)
        assert result.exit_code == 0, result.output
        assert await client.settle(PATIENCE) and await read(client, saved) == saved


@trial
async def test_a_restored_ledger_waits_for_its_fifth_folder_and_says_so(rig, client):
    await run_and_stop(rig, {})
    rig.copy_disk(1), rig.wipe(*ALL)
    assert (await command("restore", rig.data / "old-1", "--data", rig.data)).exit_code == 0
    shutil.copy(rig.data / layout.NAME_FILE, rig.credentials)
    restored = rig.folders[0].rename(rig.data / "restored-1")
    (rig.data / "old-1").rename(rig.folders[0]), rig.start(2, 3, 4, 5)
    with closing(rig.client()) as told:
        assert "empty folder will do" not in (await until_running(told, 2, 3, 4, 5)).summary
        rig.start(1)
        await until(told, lambda health: "first start needs all 5" in health.summary)
        rig.kill(1), rig.wipe(1), restored.rename(rig.folders[0]), rig.start(1)
        assert await told.settle(PATIENCE)


@trial
async def test_a_restored_ledger_attested_beside_its_sources_folder_takes_nothing_from_it(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved", 5)
    rig.kill(*ALL), rig.copy_disk(1)
    await start_settled(rig, client, *ALL)
    later = await fill(client, "after the backup", 20)
    rig.kill(*ALL)
    stray = rig.folders[4].rename(rig.data / "stray")
    rig.wipe(1, 2, 3, 4)
    assert (await command("restore", rig.data / "old-1", "--data", rig.data)).exit_code == 0
    shutil.copy(rig.data / layout.NAME_FILE, rig.credentials)
    rig.wipe(5), stray.rename(rig.folders[4]), rig.start(*ALL)
    with closing(rig.client()) as told:
        await until(told, lambda health: "first start needs all 5" in health.summary)
        await assert_silent(told)
        result = await command("attest", "--current", "1,2,3", *rig.options)
        assert result.exit_code == 0, result.output
        assert await told.settle(PATIENCE)
        assert await read(told, saved | later) == saved | dict.fromkeys(later)


@pytest.mark.parametrize("is_trimmed", [False, True])
@trial
async def test_a_copy_that_ran_before_the_upgrade_wins_no_first_start(rig, client, is_trimmed):
    await run_and_stop(rig, {})
    saved = await fork(rig, 4, 5, starts=7)
    for folder in rig.folders[3:] if is_trimmed else ():
        drop_the_log(folder)
    as_if_format_7_had_written(rig)
    await assert_it_waits_until_attested(rig, saved, 4, 5)


@trial
async def test_nor_does_it_beside_an_idle_original(rig, client):
    saved, original = await run_and_stop(rig, {}), (rig.addresses, rig.folders)
    copy_elsewhere(rig, *ALL)
    await run(rig, "only in the copy", 3)
    copies, (rig.addresses, rig.folders) = rig.folders, original
    rig.wipe(5), shutil.copytree(copies[4], rig.folders[4])
    as_if_format_7_had_written(rig)
    await assert_it_waits_until_attested(rig, saved, 5)


@pytest.mark.parametrize("comes_later", [False, True])
@trial
async def test_its_folder_is_set_aside_if_it_has_only_the_originals_views_and_numbers(
    rig, client, comes_later
):
    await run_and_stop(rig, {})
    original = rig.addresses, rig.folders
    copy_elsewhere(rig, *ALL)
    await run(rig, "only in the copy", 3)
    theirs, (rig.addresses, rig.folders) = rig.folders[4], original
    saved = await run(rig, "saved", 20)
    as_if_format_7_had_written(rig, theirs)
    if comes_later:
        await run_and_stop(rig, saved)
    rig.wipe(5), theirs.rename(rig.folders[4]), rig.start(*ALL)
    with closing(rig.client()) as told:
        assert await told.settle(PATIENCE) and await read(told, saved) == saved
    assert set_aside(rig) == [5]


@pytest.mark.parametrize("is_winner", [False, True])
@trial
async def test_a_folder_that_was_refilled_just_before_the_upgrade_agrees(rig, client, is_winner):
    """It has a copy of the state and no log, while the logs of the others end in a command."""
    saved = await run(rig, "saved", 5)
    with closing(Volume(rig.folders[0])) as volume:
        winner = leader_of(volume.log.last.view)
    drop_the_log(rig.folders[winner if is_winner else winner - 1])
    as_if_format_7_had_written(rig)
    rig.start(*ALL)
    with closing(rig.client()) as told:
        health = await until(told, lambda health: "does not agree" in health.summary or health.available)
        assert health.available and await read(told, saved) == saved
        await until(told, lambda health: all(replica.recovered for replica in health.replicas))
    assert not set_aside(rig)
