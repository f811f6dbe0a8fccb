"""Replicas that get other addresses by a change of the list, before any move or with none."""

from contextlib import closing

from testbed.ledger.rig import ALL, read
from tests.ledger.moving import (
    assert_no_start,
    copy_elsewhere,
    move,
    replace_machine,
    run_and_stop,
    start_elsewhere,
    until_running,
)
from tests.ledger.replicas import (
    PATIENCE,
    assert_silent,
    fill,
    leader_of,
    rig,
    start_settled,
    trial,
    until,
)

__all__ = ["rig"]

THREE = 1, 2, 3


@trial
async def test_three_copies_on_the_new_list_do_not_start_even_if_they_are_moved(rig, client):
    saved, first = await run_and_stop(rig, {}), (rig.addresses, rig.folders)
    copy_elsewhere(rig, *THREE)
    await assert_no_start(rig, "replicas 1, 2, 3 has no seat")
    for number in THREE:
        result = await move(rig, number, rig.addresses[number - 1])
        assert "saves the move as soon as" in result.output, result.output
    await assert_silent(client)
    rig.kill(*ALL)
    rig.addresses, rig.folders = first
    await run_and_stop(rig, saved)


@trial
async def test_they_start_on_the_word_that_one_old_folder_is_gone_and_the_old_list_follows(rig, client):
    saved = await run_and_stop(rig, {})
    copy_elsewhere(rig, *THREE)
    await assert_no_start(rig, "has no seat")
    assert (await move(rig, 1, rig.addresses[0], "--old-folder-is-gone")).exit_code == 0
    for number in 2, 3:
        assert (result := await move(rig, number, rig.addresses[number - 1])).exit_code == 0, result.output
    assert await client.settle(PATIENCE) and await read(client, saved) == saved


@trial
async def test_three_folders_that_were_left_one_by_one_with_no_move_start_no_ledger(rig, client):
    saved, first = await run_and_stop(rig, {}), (rig.addresses, rig.folders)
    for number in THREE:
        copy_elsewhere(rig, number)
        saved = await run_and_stop(rig, saved)
    last, (rig.addresses, rig.folders) = (rig.addresses, rig.folders), first
    rig.wipe(4, 5)
    await assert_no_start(rig, "replicas 1, 2 was left behind")
    rig.kill(*ALL)
    rig.addresses, rig.folders = last
    await run_and_stop(rig, saved)


@trial
async def test_a_list_that_was_changed_by_restarts_in_turn_outlasts_two_lost_disks(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved", 5)
    rig.kill(1), copy_elsewhere(rig, 1)
    with closing(rig.client()) as told:
        for number in reversed(ALL):
            rig.kill(*{number} - {1}), rig.start(number)
            await until(told, lambda health, number=number: health.replicas[number - 1].recovered)
        await until(told, lambda health: all(r.recovered for r in health.replicas))
    rig.kill(*ALL), rig.wipe(4, 5)
    await run_and_stop(rig, saved)


@trial
async def test_a_copy_of_the_whole_ledger_starts_at_five_other_addresses(rig, client):
    saved = await run_and_stop(rig, {})
    copy_elsewhere(rig, *ALL)
    await run_and_stop(rig, saved)


@trial
async def test_so_it_does_if_one_is_moved_before_that_start(rig, client):
    saved = await run_and_stop(rig, {})
    copy_elsewhere(rig, *ALL), rig.start(1, 2, 3, 4)
    with closing(rig.client()) as told:
        await until_running(told, 1, 2, 3, 4)
        assert (await move(rig, 5, start_elsewhere(rig, 5))).exit_code == 0
        assert await read(told, saved) == saved


@trial
async def test_two_moves_and_then_three_copies_are_no_copy_of_the_whole_ledger(rig, client):
    await start_settled(rig, client, *ALL)
    listed = list(rig.addresses)
    for number in 4, 5:
        listed[number - 1] = await replace_machine(rig, number)
        assert await client.settle(PATIENCE)
    rig.kill(*ALL)
    rig.addresses = listed
    copy_elsewhere(rig, *THREE)
    await assert_no_start(rig, "replicas 1, 2, 3 has no seat")


@trial
async def test_an_old_disk_neither_helps_left_folders_to_start_nor_holds_up_the_ledger(rig, client):
    saved, first = await run_and_stop(rig, {}), (rig.addresses, rig.folders)
    rig.copy_disk(4)
    for numbers in (1,), (2, 3):
        copy_elsewhere(rig, *numbers)
        saved = await run_and_stop(rig, saved)
    last, (rig.addresses, rig.folders) = (rig.addresses, rig.folders), first
    rig.put_back_old_disk(4), rig.wipe(5)
    await assert_no_start(rig, "replica 1 was left behind")
    rig.kill(*ALL)
    rig.addresses, rig.folders = last
    await run_and_stop(rig, saved)


@trial
async def test_a_mistyped_address_at_which_nothing_answered_holds_up_no_later_start(rig, client):
    await start_settled(rig, client, *ALL)
    saved, listed = await fill(client, "saved", 5), rig.addresses
    wrong, misled = [number for number in ALL if number != await leader_of(client)][:2]
    rig.addresses = [*listed[: wrong - 1], rig.new_address(), *listed[wrong:]]
    rig.kill(misled), rig.start(misled)
    await until(client, lambda health: f"the list of replica {misled} has" in health.explanation)
    rig.kill(*ALL)
    rig.addresses = listed
    await run_and_stop(rig, saved)
