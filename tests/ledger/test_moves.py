"""Replicas that move to other addresses, on real processes."""

import asyncio
import itertools
import math
import random
import signal
from contextlib import asynccontextmanager, closing, suppress
from unittest.mock import patch

import pytest

from rbfoundry.coordinator.process import Coordinator
from rbfoundry.coordinator.service import Service
from rbfoundry.ledger.storage.folder import format_ledger
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.directory import Directory
from rbfoundry.net.layout import Address, Layout
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.ledger_wire import ShareMoves, Whereabouts
from rbfoundry.replica import process
from rbfoundry.replica.moves import MOVES_FILE, load_moves, save_moves
from testbed.ledger.rig import ALL, read, write
from tests.ledger.test_processes import (
    PATIENCE,
    assert_silent,
    command,
    fill,
    leader_of,
    rig,
    start_settled,
    trial,
    until,
)

__all__ = ["rig"]


def start_elsewhere(rig, number: int, address: Address | None = None) -> Address:
    """Only this process is told the address."""
    listed = list(rig.addresses)
    address = rig.addresses[number - 1] = address or rig.new_address()
    rig.start(number)
    rig.addresses = listed
    return address


async def move(rig, number: int, address: Address, *options: str):
    with closing(LedgerClient([address] * 5, Credentials(rig.credentials, Role.OPERATOR))) as direct:
        await until(direct, lambda health: any(replica.running for replica in health.replicas))
    return await command("move", number, address, *rig.options, *options)


async def replace_machine(rig, number: int, *options: str) -> Address:
    rig.kill(number), rig.wipe(number)
    result = await move(rig, number, address := start_elsewhere(rig, number), *options)
    assert result.exit_code == 0, result.output
    return address


@asynccontextmanager
async def under_load(rig):
    """Its client never asks for the replicas' health, which would tell it of moves too."""
    saved, is_over = {}, False

    async def keep_writing(writer: int) -> None:
        for number in itertools.count():
            pair = {b"%d-%d" % (writer, number): b"value"}
            assert await write(client, pair) == 1 and await read(client, pair) == pair
            saved.update(pair)
            if is_over:
                return

    with closing(rig.client()) as client:
        async with asyncio.TaskGroup() as writers:
            for writer in range(4):
                writers.create_task(keep_writing(writer))
            yield saved
            is_over = True
        assert await read(client, saved) == saved


@trial
async def test_all_five_are_replaced_under_load_and_keep_their_addresses_through_a_restart(rig, client):
    await start_settled(rig, client, *ALL)
    moved = {}
    with closing(rig.client()) as idle:
        early = await fill(idle, "early")
        async with under_load(rig) as saved:
            for number in ALL:
                operators_list = ",".join(str(moved.get(one, rig.addresses[one - 1])) for one in ALL)
                moved[number] = await replace_machine(rig, number, "--replicas", operators_list)
                assert await client.settle(PATIENCE)
                await until(client, lambda _: idle.directory.moves == client.directory.moves)
        assert await read(idle, early) == early
    rig.kill(*ALL)
    for number in ALL:
        start_elsewhere(rig, number, moved[number])
    assert await read(client, saved) == saved


@trial
async def test_a_client_that_gets_answers_hears_of_moves_however_quickly_they_follow(rig, client):
    await start_settled(rig, client, *ALL)
    listed, saved = list(rig.addresses), {}
    with patch("rbfoundry.net.directory.MOVES_RETRY_SECONDS", 3600), closing(rig.client()) as busy:
        for number in ALL:
            saved |= await fill(busy, f"before {number}", 5)
            listed[number - 1] = await replace_machine(rig, number, "--replicas", ",".join(map(str, listed)))
            with closing(LedgerClient(listed, client.credentials)) as operator:
                assert await operator.settle(PATIENCE)
        assert await read(busy, saved) == saved


async def replace_all(rig, client) -> None:
    listed = list(rig.addresses)
    for number in ALL:
        listed[number - 1] = await replace_machine(rig, number, "--replicas", ",".join(map(str, listed)))
        with closing(LedgerClient(listed, client.credentials)) as operator:
            assert await operator.settle(PATIENCE)


@trial
async def test_so_does_a_client_that_is_idle_throughout(rig, client):
    await start_settled(rig, client, *ALL)
    with patch("rbfoundry.net.directory.MOVES_RETRY_SECONDS", 3600), closing(rig.client()) as idle:
        saved = await fill(idle, "early", 5)
        await replace_all(rig, client)
        assert await read(idle, saved) == saved


@trial
async def test_so_does_a_coordinator_at_which_no_engineer_has_waited_yet(rig, client):
    await start_settled(rig, client, *ALL)
    layout = Layout(replicas=tuple(rig.addresses), coordinators=(), credentials=rig.credentials)
    service = Service(coordinator := Coordinator(1, layout))
    with closing(coordinator.catalog.ledger) as own, closing(service._waiting.ledger) as unused:
        saved = await fill(own, "early", 5)
        await replace_all(rig, client)
        assert await read(unused, saved) == saved


@trial
async def test_a_replica_that_was_down_and_a_client_with_the_old_list_hear_of_a_move(rig, client):
    await start_settled(rig, client, *ALL)
    async with under_load(rig):
        rig.kill(1)
        address = await replace_machine(rig, 2)
        await start_settled(rig, client, 1)
        await until(client, lambda health: str(address) in health.replicas[0].peers)
        rig.kill(4, 5)
        with closing(rig.client()) as late:
            await fill(late, "late")
            assert (await late.health()).replicas[1].address == str(address)


@trial
async def test_two_machines_are_replaced_without_a_quorum(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    rig.kill(1, 2, 3), rig.wipe(1, 2), rig.start(3)
    new = [start_elsewhere(rig, number) for number in (1, 2)]
    await assert_silent(client)
    new_list = ",".join(map(str, [*new, *rig.addresses[2:]]))
    await move(rig, 1, new[0], "--replicas", new_list)
    assert (await move(rig, 2, new[1], "--replicas", new_list)).exit_code == 0
    assert await client.settle(PATIENCE)
    assert await read(client, saved) == saved


@trial
async def test_a_leader_that_wakes_after_it_was_replaced_counts_for_nothing(rig, client):
    await start_settled(rig, client, *ALL)
    number = await leader_of(client)
    async with under_load(rig):
        rig.send_signal(number, signal.SIGSTOP)
        rig.processes[0], rig.folders[number - 1] = rig.processes.pop(number), rig.data / "replacement"
        assert (await move(rig, number, start_elsewhere(rig, number))).exit_code == 0
        assert await client.settle(PATIENCE)
        saved = await fill(client, "saved")
        rig.send_signal(0, signal.SIGCONT)
        with closing(rig.client()) as misled:
            misled.aim(number - 1)
            assert await read(misled, saved) == saved
    rig.kill(number, *[other for other in ALL if other != number][:2])
    await assert_silent(client)


@trial
async def test_an_old_disk_at_a_new_address_cannot_outvote_saved_writes(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(3), rig.copy_disk(3)
    await start_settled(rig, client, 3)
    rig.kill(4, 5)
    saved = await fill(client, "saved")
    rig.kill(1, 2, 3), rig.put_back_old_disk(3), rig.start(4, 5)
    await until(client, lambda health: health.replicas[3].running and health.replicas[4].running)
    assert (await move(rig, 3, start_elsewhere(rig, 3))).exit_code == 0
    await assert_silent(client)
    rig.start(1, 2)
    assert await read(client, saved) == saved


@trial
async def test_a_move_that_is_a_slip_is_refused_and_changes_nothing(rig, client):
    async def assert_refused(number, address, words, how=move):
        result = await how(rig, number, address)
        assert result.exit_code == 2 and words in result.output, result.output

    def at_once(rig, number, address):
        return command("move", number, address, *rig.options)

    await start_settled(rig, client, *ALL)
    await assert_refused(1, "nowhere", "expected HOST:PORT", at_once)
    await assert_refused(1, rig.new_address(), "start replica 1 at its new address first", at_once)
    await assert_refused(1, rig.addresses[1], "is replica 2")
    rig.processes[0], rig.folders[0] = rig.processes.pop(1), rig.data / "twin"
    await assert_refused(1, start_elsewhere(rig, 1), "stop it there first")
    rig.kill(0, 1)
    rig.folders[0] = format_ledger(rig.data / "other")[0]
    await assert_refused(1, start_elsewhere(rig, 1), "another ledger")

    client.directory.learn([client.directory.draft(0, rig.new_address())])  # It has a worker's certificate.
    assert await client.directory.share(client.channels[1], PATIENCE)
    assert not list(rig.data.rglob(MOVES_FILE))


def test_moves_give_the_same_addresses_in_any_order_and_yield_to_another_list():
    listed, chance = [Address("old", port) for port in ALL], random.Random(1)
    operator, moves = Directory(listed), []
    for _ in range(30):
        index = chance.randrange(5)
        moves.append(
            operator.draft(index, chance.choice([listed[index], Address("new", chance.randrange(9))]))
        )
        operator.learn(moves[-1:])
        assert operator.address(index) == moves[-1].address
    for _ in range(50):
        hearer = Directory([chance.choice(move.former) for move in operator.moves])
        for one in chance.sample(moves * 2, 60):
            hearer.learn([one])
        assert [hearer.address(index) for index in range(5)] == [move.address for move in operator.moves]
    copy = Directory([Address("elsewhere", port) for port in ALL])
    copy.learn(moves)
    assert {copy.address(index).host for index in range(5)} == {"elsewhere"}


def test_a_damaged_file_of_moves_is_ignored(tmp_path):
    moves = Whereabouts("origin", [Directory([Address("old", 1)]).draft(0, Address("new", 1))])
    save_moves(tmp_path, moves)
    assert load_moves(tmp_path) == moves
    (tmp_path / MOVES_FILE).write_bytes((tmp_path / MOVES_FILE).read_bytes().replace(b"new", b"now"))
    assert load_moves(tmp_path) == Whereabouts()


@trial
async def test_a_moved_replica_that_is_started_with_the_old_list_rejoins(rig, client):
    await start_settled(rig, client, *ALL)
    await replace_machine(rig, 5)
    assert await client.settle(PATIENCE)
    rig.kill(5)
    rig.start(5, listening=False)
    assert await client.settle(PATIENCE)


@trial
async def test_moves_that_could_not_be_saved_are_saved_once_the_disk_works(rig, client):
    await start_settled(rig, client, *ALL)
    (obstacle := rig.folders[0] / MOVES_FILE).mkdir()
    await replace_machine(rig, 5)
    obstacle.rmdir()
    await until(client, lambda _: load_moves(rig.folders[0]).moves)


async def start_three_retired_folders_and_lose_the_other_two(rig, client) -> dict[bytes, bytes]:
    """The three were moved while stopped, so they know of no move. The moved ones run on as 11 to 13."""
    await start_settled(rig, client, *ALL)
    rig.kill(1, 2, 3)
    for number in 1, 2, 3:
        rig.copy_disk(number)
    for number in 1, 2, 3:
        await move(rig, number, start_elsewhere(rig, number))
    assert await client.settle(PATIENCE)
    saved = await fill(client, "saved", 20)
    assert await client.settle(PATIENCE)
    rig.kill(4, 5), rig.wipe(4, 5)
    for number in 1, 2, 3:
        rig.processes[10 + number] = rig.processes.pop(number)
        rig.folders[number - 1] = rig.data / f"old-{number}"
    rig.start(1, 2, 3)
    return saved


def stay_new() -> None:
    process.BLANK_SECONDS = math.inf


async def test_a_blank_disk_takes_the_moves_that_it_was_offered_as_soon_as_it_knows_its_ledger():
    blank = Directory([Address("old", port) for port in ALL])
    offer = Whereabouts("ledger", [blank.draft(0, Address("new", 1))])
    telling = asyncio.create_task(blank.tell(ShareMoves(offer, 3600), is_trusted=True))
    await asyncio.sleep(0)
    blank.keep_to("ledger")
    await asyncio.sleep(0)
    assert blank.known == offer
    telling.cancel()


@trial
async def test_two_empty_replacements_hear_of_moves_before_they_join_three_retired_folders(rig, client):
    saved = await start_three_retired_folders_and_lose_the_other_two(rig, client)
    for number in 11, 12, 13:
        rig.send_signal(number, signal.SIGSTOP)
    rig.start(4, 5, prepare=stay_new)
    with closing(rig.client()) as with_the_old_list, pytest.raises(LedgerUnavailable):
        await until(with_the_old_list, lambda health: all(replica.identity for replica in health.replicas))
        await read(with_the_old_list, saved, timeout=3)
    rig.kill(1, 2, 3)
    for number in 11, 12, 13:
        rig.send_signal(number, signal.SIGCONT)
    await until(client, lambda _: all(len(load_moves(folder).moves) == 3 for folder in rig.folders[3:]))
    rig.kill(4, 5), rig.start(4, 5)
    assert await read(client, saved) == saved
    assert not list(rig.data.glob("replica-*/set-aside-*"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="none of the five knows of the moves")
@trial
async def test_nor_do_they_join_them_while_the_three_that_moved_are_out_of_reach(rig, client):
    saved = await start_three_retired_folders_and_lose_the_other_two(rig, client)
    rig.kill(11, 12, 13)
    rig.start(4, 5)
    with closing(rig.client()) as with_the_old_list, suppress(LedgerUnavailable):
        assert await read(with_the_old_list, saved, timeout=PATIENCE) == saved


@pytest.mark.xfail(
    strict=True, raises=LedgerUnavailable, reason="none of the addresses that it knows answers"
)
@trial
async def test_a_client_that_missed_the_moves_of_all_five_finds_them(rig, client):
    await start_settled(rig, client, *ALL)
    listed, saved = list(rig.addresses), await fill(client, "saved", 5)
    for number in ALL:
        listed[number - 1] = await replace_machine(rig, number, "--replicas", ",".join(map(str, listed)))
        assert await client.settle(PATIENCE)
    with closing(rig.client()) as absent:
        assert await read(absent, saved, timeout=3) == saved
