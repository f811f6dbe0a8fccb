"""What a disk knows of the addresses that replicas have left."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from rbfoundry.ledger.disk import START, Meta, Place
from rbfoundry.ledger.messages import Header, Report, Status
from rbfoundry.ledger.places import Account, Places, returned_in
from rbfoundry.ledger.storage.volume import Volume
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.promises import Violation
from testbed.ledger.rig import ALL
from testbed.ledger.sites import Sites
from testbed.ledger.wandering import Wanderer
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


def start_misled(rig, number: int, wrong) -> None:
    listed, rig.addresses = rig.addresses, wrong
    rig.start(number)
    rig.addresses = listed


async def run_with_one_misled(rig, number: int, wrong) -> None:
    start_misled(rig, number, wrong), rig.start(*set(ALL) - {number})
    with closing(rig.client()) as told:
        await until(told, lambda health: health.available and health.replicas[number - 1].recovered)
    rig.kill(*ALL)


@pytest.mark.parametrize("seed", range(10))
def test_one_list_that_is_not_brought_up_to_date_holds_up_no_start(seed):
    operator = Wanderer(Sites(seed))
    operator.go_with_one_list_left_as_it_was()
    operator.settle()


@pytest.mark.xfail(strict=True, raises=Violation, reason="an empty disk does not show where it is")
def test_nor_does_it_if_the_replica_that_went_then_loses_its_disk():
    Wanderer(Sites(0)).go_with_one_list_left_as_it_was(loses_its_disk=True)


def test_nor_do_two_addresses_that_were_swapped_beside_an_empty_disk():
    saved = tuple(Place(f"home:{number}", 0, True) for number in ALL)
    places = Places(2, disk := MemoryDisk(Meta(places=saved)))
    places.use([one._replace(is_sure=False) for one in (*saved[:3], saved[4], saved[3])])
    for index in 3, 4:
        header = Header(index, 7, None, 0, Status.DOUBTFUL)
        places.note_answer(Report(header, 1, START, True, True, address=saved[index].address))
    places.save(is_cold=True)
    assert not any(place.left for place in disk.meta.places)


@trial
async def test_nor_does_a_replicas_own_address_that_was_written_as_a_name(rig, client):
    saved = await run_and_stop(rig, {})
    await run_with_one_misled(rig, 5, [*rig.addresses[:4], rig.addresses[4]._replace(host="localhost")])
    await run_and_stop(rig, saved)


@trial
async def test_a_left_folder_of_a_release_that_kept_no_addresses_starts_no_rival(rig, client):
    saved, first = await run_and_stop(rig, {}), (rig.addresses, rig.folders)
    for folder in rig.folders:
        with closing(Volume(folder)) as volume:
            volume.save(replace(volume.meta, places=()))
    rig.copy_disk(4)
    for numbers in (1,), (2, 3):
        copy_elsewhere(rig, *numbers)
        saved = await run_and_stop(rig, saved)
    rig.addresses, rig.folders = first
    rig.put_back_old_disk(4), rig.wipe(5)
    await assert_no_start(rig, "an earlier address for replica 1")


@pytest.mark.parametrize("status", Status)
def test_a_process_at_a_left_address_is_back_only_once_three_others_have_taken_it_in(status):
    listed = [Place(f"home:{number}", 0, False) for number in ALL]
    saved = Place("away:1", 0, True, ("home:1",)), *(one._replace(is_sure=True) for one in listed[1:])
    places = Places(1, disk := MemoryDisk(Meta(places=saved)))
    places.use(listed), places.hear(saved, 2)
    places.note_answer(Report(Header(0, 7, None, 0, status), 1, START, False, True, address="home:1"))
    places.save()
    assert disk.meta.places[0].left == (("home:1",) if status is Status.DOUBTFUL else ("away:1",))
    assert places.unfound == ({0} if status is Status.DOUBTFUL else set())


def left_after_a_refill(leaders_list):
    """Replica 2 is refilled by replica 1 while replica 5 is down, which then answers."""
    places = Places(1, disk := MemoryDisk(Meta()))
    places.use([Place(f"home:{number}", 0, False) for number in ALL])
    places.hear(tuple(Place(address, 0, True) for address in leaders_list), 0), places.save()
    places.note_answer(
        Report(Header(4, 7, None, 0, Status.RECOVERED), 1, START, False, True, address="home:5")
    )
    places.save()
    return [address for place in disk.meta.places for address in place.left]


def test_a_replica_that_answers_from_its_own_address_is_found_behind_a_proxy_that_passes_for_left():
    saved = tuple(Place(f"home:{number}", 0, True) for number in range(1, 5))
    own = *saved, Place("proxy:5", 0, True)
    places = Places(1, disk := MemoryDisk(Meta(places=own)))
    places.use(own), places.hear((*saved, Place("other:5", 0, True, ("proxy:5",))), 0)
    places.note_answer(
        Report(Header(4, 7, None, 0, Status.DOUBTFUL), 1, START, False, True, address="home:5")
    )
    places.save(is_cold=True)
    assert disk.meta.places == own and not places.returned


def test_a_leaders_proxies_are_not_taken_for_left_addresses():
    assert not left_after_a_refill([f"proxy:{number}" for number in ALL])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/spelling-counts-as-left.md")
def test_nor_is_its_own_spelling_of_one_address():
    assert not left_after_a_refill([*(f"home:{number}" for number in range(1, 5)), "name:5"])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/folder-without-addresses-bars-a-start.md"
)
def test_a_folder_without_addresses_at_a_new_one_bars_no_start_of_four_current_disks():
    places = [Place(f"home:{number}", 0, True) for number in ALL]
    current = [Account(index, False, 9, 9, places, {4}, ()) for index in range(4)]
    assert not returned_in([*current, Account(4, False, 0, 0, (), (), ())])
