"""Folders that were left behind, and lists that are mistyped or write an address in another way."""

import asyncio
import json
import signal
from contextlib import closing

import pytest

from rbfoundry.ledger.storage.folder import with_checksum
from rbfoundry.net.directory import Directory
from testbed.ledger.rig import ALL, read
from tests.ledger.moving import (
    assert_no_start,
    copy_elsewhere,
    move,
    run_and_stop,
    start_elsewhere,
    until_listening,
)
from tests.ledger.replicas import PATIENCE, assert_silent, command, fill, rig, start_settled, trial, until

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
    await assert_no_start(rig, "replica 1 was left behind")


async def start_once_with_a_wrong_list(rig, client, wrong) -> None:
    saved, listed = await run_and_stop(rig, {}), rig.addresses
    rig.addresses = wrong
    rig.start(3)
    rig.addresses = listed
    rig.start(1, 2, 4, 5)
    await until(client, lambda health: all(r.recovered for r in health.replicas))
    rig.kill(*ALL)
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
    rig.start(1)
    assert (await move(rig, 1, first[0])).exit_code == 0
    await until(client, lambda health: all(r.recovered for r in health.replicas))
    rig.kill(*ALL), rig.put_back_old_disk(4)
    await run_and_stop(rig, saved)


def start_misled(rig, number: int, wrong) -> None:
    listed, rig.addresses = rig.addresses, wrong
    rig.start(number)
    rig.addresses = listed


async def run_with_one_misled(rig, number: int, wrong) -> None:
    start_misled(rig, number, wrong), rig.start(*set(ALL) - {number})
    with closing(rig.client()) as told:
        await until(told, lambda health: health.available and health.replicas[number - 1].recovered)
    rig.kill(*ALL)


@trial
async def test_nor_does_a_replicas_own_address_that_was_written_as_a_name(rig, client):
    saved = await run_and_stop(rig, {})
    await run_with_one_misled(rig, 5, [*rig.addresses[:4], rig.addresses[4]._replace(host="localhost")])
    await run_and_stop(rig, saved)


@trial
async def test_nor_do_lists_that_write_one_address_in_three_ways_around_a_refill(rig, client):
    saved, listed = await run_and_stop(rig, {}), rig.addresses

    def start_all(*numbers: int) -> None:
        for number in numbers:
            host = {1: "localhost", 2: "127.1"}.get(number, listed[4].host)
            start_misled(rig, number, [*listed[:4], listed[4]._replace(host=host)])

    start_all(*ALL)
    assert await client.settle(PATIENCE)
    rig.kill(2, 5), rig.wipe(2), start_all(2)
    await until(client, lambda health: health.replicas[1].recovered)
    start_all(5)
    assert await client.settle(PATIENCE)
    rig.kill(*ALL), start_all(*ALL)
    assert await client.settle(PATIENCE) and await read(client, saved) == saved


@trial
async def test_a_folder_that_has_never_run_bars_no_start_at_a_new_address(rig, client):
    rig.copy_disk(5)
    saved = await run_and_stop(rig, {})
    rig.put_back_old_disk(5), copy_elsewhere(rig, 5)
    await run_and_stop(rig, saved)


@trial
async def test_three_left_folders_that_have_never_run_start_no_rival_beside_an_old_disk(rig, client):
    first = rig.addresses, rig.folders
    copy_elsewhere(rig, 1, 2, 3)
    await run_and_stop(rig, {})
    rig.addresses, rig.folders = first
    rig.wipe(5)
    await assert_no_start(rig, "replicas 1, 2, 3 has no seat")


@pytest.mark.parametrize("names_its_ledger", [False, True])
def test_the_moves_that_an_earlier_release_saved_still_lead_an_old_list(rig, names_its_ledger):
    async def body(rig, client):
        listed, moved = list(rig.addresses), rig.new_address()
        moves = [{"index": 4, "version": 10**18, "address": moved, "former": [listed[4]]}]
        saved = {"ledger": client.directory.ledger, "moves": moves} if names_its_ledger else moves
        for folder in rig.folders:
            (folder / "moves").write_bytes(with_checksum(json.dumps(saved).encode()))
        rig.start(1, 2, 3, 4), rig.start(5, listening=False)
        assert await client.settle(PATIENCE)
        rig.kill(*ALL)
        for folder in rig.folders:
            (folder / "moves").unlink()
        rig.start(1, 2, 3, 4), rig.start(5, listening=False)
        with closing(rig.client()) as with_the_old_list:
            assert await with_the_old_list.settle(PATIENCE)
            assert (await with_the_old_list.health()).replicas[4].address == str(moved)

    trial(body)(rig)


@trial
async def test_all_five_go_back_to_the_addresses_that_they_left(rig, client):
    await start_settled(rig, client, *ALL)
    saved, first = await fill(client, "saved", 5), list(rig.addresses)
    for number in ALL:
        rig.kill(number)
        address = start_elsewhere(rig, number)
        assert (await move(rig, number, address)).exit_code == 0
        rig.addresses[number - 1] = address
        assert await client.settle(PATIENCE)
    rig.kill(*ALL)
    rig.addresses = first
    rig.start(*ALL)
    await asyncio.gather(*(until_listening(rig, address) for address in first))
    assert "`rbfoundry ledger move`" in (await command("status", *rig.options)).output
    for number in ALL:
        result = await move(rig, number, first[number - 1])
        assert result.exit_code == 0, result.output
    with closing(rig.client()) as told:
        assert await told.settle(PATIENCE)
        assert await read(told, saved) == saved


def on_any_free_port() -> None:
    """As the replicas that `up` runs."""
    start = Directory.__init__
    Directory.__init__ = lambda own, listed, credentials, **_: start(own, listed, credentials, is_local=True)


@pytest.mark.parametrize("others", ["stay", "get addresses"])
@trial
async def test_the_folders_that_replicas_left_in_a_local_cluster_start_no_second_ledger(rig, client, others):
    await start_settled(rig, client, *ALL, prepare=on_any_free_port)
    await fill(client, "before", 5)
    head = list(rig.folders)
    for number in 1, 2, 3:
        rig.kill(number, signal_number=signal.SIGTERM)
        listed = rig.addresses
        copy_elsewhere(rig, number)
        rig.start(number)
        moved, rig.addresses = rig.addresses, listed
        assert (await move(rig, number, moved[number - 1])).exit_code == 0
        rig.addresses = moved
        assert await client.settle(PATIENCE)
    if others == "get addresses":
        rig.kill(4, 5), rig.start(4, 5)
        await until(
            client,
            lambda health: all(
                r.is_roster_saved and all(s.address for s in r.roster.seats) for r in health.replicas
            ),
        )
    rig.kill(4, 5)
    await fill(client, "at the moved replicas", 5)
    rig.kill(1, 2, 3)
    rig.addresses, rig.folders = [rig.new_address() for _ in ALL], head
    rig.start(*ALL, prepare=on_any_free_port)
    with closing(rig.client()) as local:
        await asyncio.gather(*(until_listening(rig, address) for address in rig.addresses))
        await assert_silent(local)
        assert "replicas 1, 2, 3 was left behind" in (await local.health()).summary


@trial
async def test_three_that_leave_a_local_cluster_at_once_hold_no_seats_beside_one_that_has_moved(rig, client):
    await start_settled(rig, client, *ALL, prepare=on_any_free_port)
    await fill(client, "before", 5)
    for number in 1, 2:
        rig.kill(number, signal_number=signal.SIGTERM)
        listed = rig.addresses
        copy_elsewhere(rig, number)
        rig.start(number)
        moved, rig.addresses = rig.addresses, listed
        assert (await move(rig, number, moved[number - 1])).exit_code == 0
        rig.addresses = moved
        assert await client.settle(PATIENCE)
    rig.kill(*ALL, signal_number=signal.SIGTERM)
    copy_elsewhere(rig, 3, 4, 5)
    await assert_no_start(rig, "replicas 3, 4, 5 has no seat")
