"""What a disk knows of the addresses that replicas have left."""

from contextlib import closing

from testbed.ledger.rig import ALL
from tests.ledger.test_moves import until_running
from tests.ledger.test_new_lists import assert_no_start, copy_elsewhere, run_and_stop
from tests.ledger.test_processes import rig, start_settled, trial, until

__all__ = ["rig"]


@trial
async def test_left_folders_that_were_once_filled_again_start_no_ledger_beside_an_old_disk(rig, client):
    saved, first = await run_and_stop(rig, {}), (rig.addresses, rig.folders)
    rig.copy_disk(4), copy_elsewhere(rig, 1)
    saved = await run_and_stop(rig, saved)
    rig.wipe(2, 3)
    saved = await run_and_stop(rig, saved)
    copy_elsewhere(rig, 2, 3)
    await run_and_stop(rig, saved)
    rig.addresses, rig.folders = first
    rig.put_back_old_disk(4), rig.wipe(5)
    await assert_no_start(rig, "address")


async def start_once_with_a_wrong_list(rig, client, wrong) -> None:
    saved, listed = await run_and_stop(rig, {}), rig.addresses
    rig.addresses = wrong
    rig.start(3)
    rig.addresses = listed
    rig.start(1, 2, 4, 5)
    await until(client, lambda health: all(r.recovered for r in health.replicas))
    rig.kill(*ALL), rig.start(3)
    assert not (await until_running(client, 3)).replicas[2].returned
    rig.kill(3)
    await run_and_stop(rig, saved)


@trial
async def test_an_address_that_was_mistyped_in_a_cold_start_holds_up_no_later_one(rig, client):
    await start_once_with_a_wrong_list(rig, client, [*rig.addresses[:4], rig.new_address()])


@trial
async def test_nor_do_two_that_were_swapped(rig, client):
    await start_once_with_a_wrong_list(rig, client, [*rig.addresses[:3], *reversed(rig.addresses[3:])])


@trial
async def test_an_old_disk_from_a_replicas_time_away_holds_up_no_start(rig, client):
    saved, first = await run_and_stop(rig, {}), rig.addresses
    copy_elsewhere(rig, 1)
    saved = await run_and_stop(rig, saved)
    rig.copy_disk(4)
    with closing(rig.client()) as told:
        await start_settled(rig, told, *ALL)
    rig.kill(1)
    rig.addresses = first
    for number in reversed(ALL):
        rig.kill(*{number} - {1}), rig.start(number)
        await until(client, lambda health, number=number: health.replicas[number - 1].recovered)
    await until(client, lambda health: all(r.recovered and not r.relisted for r in health.replicas))
    rig.kill(*ALL), rig.put_back_old_disk(4), rig.start(*ALL)
    assert "an earlier address" not in (await until_running(client, *ALL)).summary
    rig.kill(*ALL)
    await run_and_stop(rig, saved)
