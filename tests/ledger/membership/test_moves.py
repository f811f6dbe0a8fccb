"""Replicas that move to other addresses, on real processes."""

import random
import shutil
import signal
import socket
from contextlib import closing
from functools import partial
from unittest.mock import patch

import pytest

from rbfoundry.catalog.application import Catalog
from rbfoundry.coordinator.process import Coordinator
from rbfoundry.coordinator.serving.service import Service
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.addresses import AddressBook
from rbfoundry.ledger.storage.folder import format_ledger, tell_name
from rbfoundry.net.credentials import Role, ensure_credentials
from rbfoundry.net.layout import Address, Layout, listen
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.replica.moves import require_reachable
from rbfoundry.system.tasks import beside
from rbfoundry.worker.process import Worker
from testbed.chaos.conditions import set_conditions, watch
from testbed.chaos.disks import Disk
from testbed.ledger.rig import ALL, read, write
from tests.ledger.moving import (
    move,
    replace_machine,
    start_elsewhere,
    tell_no_moves,
    under_load,
    until_running,
)
from tests.ledger.replicas import (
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
                await until(client, lambda _: idle.directory.seats == client.directory.seats)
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
    address = start_elsewhere(rig, 3)
    assert (await move(rig, 3, address)).exit_code == 0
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
    rig.kill(0, 1, 4, 5)  # With three others, the foreign folder would be set aside and refilled.
    rig.folders[0] = format_ledger(rig.data / "other")[0]
    await assert_refused(1, start_elsewhere(rig, 1), "another ledger")

    client.directory.learn(client.directory.announcement(0, "nowhere:1"))  # It has a worker's certificate.
    assert await client.directory.share(client.channels[1], PATIENCE)
    assert (await client.health()).replicas[1].peers == tuple(map(str, rig.addresses))


def test_moves_give_the_same_addresses_in_any_order_and_yield_to_another_list():
    listed, chance = [f"old:{port}" for port in ALL], random.Random(1)
    operator, moves = AddressBook("ledger", listed), []
    for _ in range(30):
        index = chance.randrange(5)
        address = chance.choice([listed[index], f"new:{chance.randrange(9)}"])
        moves.append(operator.announcement(index, address))
        operator.learn(moves[-1])
        assert operator.route(index) == address
    for _ in range(50):
        hearer = AddressBook("ledger", [chance.choice(seat.left) for seat in operator.seats])
        for seats in chance.sample(moves * 2, 60):
            hearer.learn(seats)
        assert list(map(hearer.route, range(5))) == list(map(operator.route, range(5)))
    copy = AddressBook("ledger", [f"elsewhere:{port}" for port in ALL])
    copy.learn(operator.seats)
    assert tuple(map(copy.route, range(5))) == copy.listed


@trial
async def test_a_moved_replica_that_is_started_with_the_old_list_rejoins(rig, client):
    await start_settled(rig, client, *ALL)
    await replace_machine(rig, 5)
    assert await client.settle(PATIENCE)
    rig.kill(5)
    rig.start(5, listening=False)
    assert await client.settle(PATIENCE)


@pytest.mark.parametrize("is_list_new", [False, True])
def test_three_replicas_that_are_moved_at_once_start_nothing(rig, is_list_new):
    """Their old folders would know of no move."""

    async def body(rig, client):
        await start_settled(rig, client, *ALL)
        rig.kill(1, 2, 3)
        listed, new = rig.addresses, [*(rig.new_address() for _ in range(3)), *rig.addresses[3:]]
        rig.addresses = new
        rig.start(1, 2, 3)
        with closing(rig.client()) as told:
            await until(told, lambda health: all(replica.running for replica in health.replicas))
        rig.addresses = new if is_list_new else listed
        for number in 1, 2, 3:
            result = await move(rig, number, new[number - 1])
            assert "saves the move as soon as" in result.output, result.output
        await assert_silent(client)
        assert "replicas 1, 2, 3 has no seat" in (await client.health()).summary

    trial(body)(rig)


@trial
async def test_three_go_back_at_once_on_the_operators_word_that_no_folder_is_left(rig, client):
    await start_settled(rig, client, *ALL)
    for number in 1, 2, 3:
        await replace_machine(rig, number)
        assert await client.settle(PATIENCE)
    saved = await fill(client, "saved", 5)
    rig.kill(*ALL), rig.start(*ALL)
    await until_running(client, 4, 5)

    result = await move(rig, 1, rig.addresses[0])
    assert "saves the move as soon as" in result.output, result.output
    for number in 1, 2, 3:
        result = await move(rig, number, rig.addresses[number - 1], "--old-folder-is-gone")
        assert result.exit_code == 0, result.output
    assert await client.settle(PATIENCE) and await read(client, saved) == saved


@trial
async def test_three_folders_that_were_left_before_the_first_start_start_no_ledger(rig, client):
    rig.start(4, 5)
    await until_running(client, 4, 5)
    for number in 1, 2, 3:
        rig.copy_disk(number)
        assert (result := await move(rig, number, start_elsewhere(rig, number))).exit_code == 0, result.output
    await fill(client, "saved", 5)
    rig.kill(*ALL), rig.wipe(4, 5)
    rig.folders[:3] = [rig.data / f"old-{number}" for number in (1, 2, 3)]
    rig.start(*ALL)
    with closing(rig.client()) as with_the_old_list:
        health = await until_running(with_the_old_list, *ALL)
        await assert_silent(with_the_old_list)
    assert "never run" in health.summary


@trial
async def test_a_ledger_that_loses_two_disks_before_its_first_start_can_be_attested(rig, client):
    rig.wipe(4, 5), rig.start(*ALL)
    await until_running(client, *ALL)
    assert (result := await command("attest", "--current", "1,2,3", *rig.options)).exit_code == 0, (
        result.output
    )
    assert await client.settle(PATIENCE)


@trial
async def test_the_old_folders_of_three_moved_replicas_start_no_ledger_with_two_empty_ones(rig, client):
    await start_settled(rig, client, *ALL)
    moved = {}
    for number in 1, 2, 3:
        rig.kill(number), rig.copy_disk(number)
        moved[number] = start_elsewhere(rig, number)
        assert (result := await move(rig, number, moved[number])).exit_code == 0, result.output
        assert await client.settle(PATIENCE)
    saved = await fill(client, "saved", 20)
    assert await client.settle(PATIENCE)

    rig.kill(*ALL), rig.wipe(4, 5)
    current, rig.folders[:3] = rig.folders[:3], [rig.data / f"old-{number}" for number in moved]
    rig.start(*ALL, prepare=tell_no_moves)
    with closing(rig.client()) as with_the_old_list:
        await until(with_the_old_list, lambda health: "left behind by a move" in health.summary)
        await assert_silent(with_the_old_list)
        rig.kill(*ALL), rig.start(4, 5)
        rig.folders[:3] = current
        for number, address in moved.items():
            start_elsewhere(rig, number, address)
        assert await read(with_the_old_list, saved) == saved
    assert not list(rig.data.glob("replica-*/set-aside-*"))


@pytest.mark.parametrize("host", ["localhost", "127.0.0.1", "::1", "0.0.0.0"])
def test_no_replica_is_moved_to_an_address_that_leads_each_machine_to_itself(host):
    require_reachable(Address(host, 1), [Address("127.0.0.1", 2)] * 4)
    with pytest.raises(InputError, match="every machine to itself"):
        require_reachable(Address(host, 1), [Address("ledger", 1)] * 4)


@trial
async def test_a_move_to_the_address_of_another_replica_is_corrected_by_the_next(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(4)
    with closing(rig.client(Role.OPERATOR)) as operator:
        operator.directory.learn(operator.directory.announcement(3, wrong := str(rig.addresses[0])))
        await until(operator, lambda health: all(health.replicas[n].peers[3] == wrong for n in (0, 1, 2, 4)))
    saved = await fill(client, "saved", 5)
    assert (result := await move(rig, 4, start_elsewhere(rig, 4))).exit_code == 0, result.output
    assert await client.settle(PATIENCE) and await read(client, saved) == saved


@trial
async def test_only_an_operator_moves_a_replica(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(4)
    address = start_elsewhere(rig, 4)
    for role in Role.REPLICA, Role.WORKER:
        shutil.copy(rig.credentials / f"{role}.pem", rig.credentials / "operator.pem")
        result = await move(rig, 4, address)
        assert result.exit_code == 2 and f"is for the role {role}" in result.output, result.output


@trial
async def test_status_takes_no_replica_with_other_credentials_for_a_stopped_one(rig, client):
    await start_settled(rig, client, *ALL)
    ensure_credentials(renewed := rig.data / "renewed")
    tell_name(rig.data, renewed)
    rig.credentials = renewed
    rig.kill(1), rig.start(1)
    with closing(rig.client()) as asking:
        health = await until(asking, lambda health: health.replicas[0].running)
    assert "certificate of replicas 2, 3, 4, 5" in health.summary
    assert "empty folder" not in health.explanation and not health.recovery_command


@trial
async def test_a_worker_and_a_coordinator_that_missed_all_five_moves_hear_from_a_coordinator(rig, client):
    rig.application = Catalog()
    await start_settled(rig, client, *ALL)
    first, second, shards = (listen(Address("127.0.0.1", 0)) for _ in range(3))
    layout = Layout(rig.credentials, tuple(rig.addresses), (Address.of(first), Address.of(second)))
    present, absent = Coordinator(1, layout), Coordinator(2, layout)
    worker = Worker("worker", layout, rig.data / "worker")

    async def come_late() -> None:
        await present.read_since(0)
        await replace_all(rig, client)
        found = until(client, lambda _: worker.tally["leases"] and absent.read_at > 0)
        await beside(found, absent.run(second), worker.run(shards, "127.0.0.1", 1 << 20))

    await beside(come_late(), present.run(first))


@trial
async def test_a_coordinator_that_was_stopped_through_all_five_moves_is_called_by_the_leader(rig, client):
    rig.application = Catalog()
    await start_settled(rig, client, *ALL)
    address = rig.new_address()
    layout = Layout(rig.credentials, tuple(rig.addresses), (address,))
    known = until(
        client, lambda health: any(r.is_roster_saved and r.roster.coordinators for r in health.replicas)
    )
    await beside(known, Coordinator(1, layout).run(socket.create_server(address)))
    await replace_all(rig, client)
    restarted = Coordinator(1, layout)
    await beside(until(client, lambda _: restarted.read_at > 0), restarted.run(socket.create_server(address)))


@trial
async def test_a_move_that_was_reported_saved_outlasts_a_power_cut_with_the_old_list(rig, client):
    await start_settled(rig, client, *ALL)
    saved, address = await fill(client, "saved", 5), await replace_machine(rig, 5)
    rig.kill(*ALL), rig.start(1, 2, 3, 4), start_elsewhere(rig, 5, address)
    with closing(rig.client()) as with_the_old_list:
        assert await read(with_the_old_list, saved) == saved


@trial
async def test_a_move_is_not_saved_while_two_of_the_other_disks_fail(rig, client):
    disks = [Disk(folder) for folder in rig.folders[1:3]]
    for number, disk in enumerate(disks, 2):
        rig.start(number, prepare=partial(watch, disk.notes, disk.conditions))
    await start_settled(rig, client, 1, 4, 5)
    saved = await fill(client, "saved", 5)
    rig.kill(1)
    await until(client, lambda health: health.available and health.leader != 1)
    for disk in disks:
        set_conditions(disk.conditions, failing_syncs=True)
    result = await move(rig, 1, start_elsewhere(rig, 1))
    assert result.exit_code or "saves the move as soon as" in result.output, result.output
    with pytest.raises(LedgerUnavailable):
        await write(client, {b"probe": b""}, timeout=3)
    assert not (await client.health()).replicas[0].recovered
    for disk in disks:
        set_conditions(disk.conditions)
    assert await client.settle(PATIENCE) and await read(client, saved) == saved
