"""Machines of an earlier ledger, and replaced ones, that come back beside a running ledger."""

import asyncio
import itertools
import math
import signal
import time
from contextlib import closing
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rbfoundry.ledger.disk import REPLICAS, Entry, Identity
from rbfoundry.ledger.health import ReplicaStatus, assess
from rbfoundry.ledger.messages import Status
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.restore import restore
from rbfoundry.ledger.timing import INSPECT_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_client import LedgerClient
from rbfoundry.net.transport import Channel, Refused
from testbed.ledger.promises import Violation
from testbed.ledger.rig import ALL, read
from testbed.ledger.strays import simulate_strays
from testbed.ledger.world import World
from tests.ledger import plants
from tests.ledger.moving import move, replace_machine, start_elsewhere, until_running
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
from tests.ledger.steered import goes_on

__all__ = ["rig"]

AWAY = 3, 4, 5


class Old(NamedTuple):
    folders: list[Path]
    credentials: Path


def restore_into(rig, name: str, *clients) -> Old:
    """Returns what the machines of the earlier ledger have."""
    restore(rig.folders[0], rig.data / name, b"")
    old = Old(rig.folders, rig.credentials)
    rig.change_ledger(rig.data / name, *clients)
    return old


def restore_at_home(rig, client) -> Old:
    rig.kill(*rig.processes)
    return restore_into(rig, "new", client)


def start_old(rig, old: Old, addresses, *numbers: int) -> None:
    now, running = (rig.folders, rig.credentials, rig.addresses), rig.processes
    rig.folders, rig.credentials, rig.addresses, rig.processes = *old, addresses, {}
    rig.start(*numbers)
    rig.folders, rig.credentials, rig.addresses = now
    rig.processes = running | {-number: process for number, process in rig.processes.items()}


async def spread_and_restore(rig, client) -> tuple[Old, list[Address]]:
    spread = list(rig.addresses)
    with closing(rig.client()) as earlier:
        await start_settled(rig, earlier, *ALL)
        for number in AWAY:
            spread[number - 1] = await replace_machine(rig, number)
            assert await earlier.settle(PATIENCE)
    return restore_at_home(rig, client), spread


async def assert_whole(rig, client, saved) -> None:
    with closing(rig.client()) as fresh:
        assert await read(fresh, saved) == await read(client, saved) == saved


@trial
async def test_an_earlier_ledgers_moves_do_not_redirect_a_restored_one(rig, client):
    old, spread = await spread_and_restore(rig, client)
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    start_old(rig, old, spread, *AWAY)
    await until(client, lambda health: sum("of another ledger" in line for line in health.warnings) == 3)
    await assert_whole(rig, client, saved)
    assert await client.settle(PATIENCE)
    assert not list(rig.data.rglob("set-aside-*"))


@trial
async def test_a_replica_on_its_earlier_folder_is_refilled_whatever_moves_that_holds(rig, client):
    old, _ = await spread_and_restore(rig, client)
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    rig.kill(2)
    rig.folders[1] = old.folders[1]
    await start_settled(rig, client, 2)
    await assert_whole(rig, client, saved)
    assert "may hold records that this ledger lacks" in (said := (await client.health()).explanation)
    assert "delete" not in said


@trial
async def test_two_earlier_folders_keep_neither_themselves_nor_a_client_in_the_earlier_ledger(rig, client):
    old, spread = await spread_and_restore(rig, client)
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    rig.kill(1, 2)
    for number in AWAY:
        rig.send_signal(number, signal.SIGSTOP)
    rig.folders[:2] = old.folders[:2]
    rig.start(1, 2), start_old(rig, old, spread, *AWAY)
    with closing(rig.client()) as misled:
        await assert_silent(misled)
        for number in AWAY:
            rig.send_signal(number, signal.SIGCONT)
        assert await client.settle(PATIENCE)
        await assert_whole(rig, misled, saved)


@pytest.mark.parametrize(("moved", "is_list_its_own"), [(ALL, True), (AWAY, True), (AWAY, False)])
def test_a_backup_that_is_tried_out_on_machines_that_were_left_captures_nobody(rig, moved, is_list_its_own):
    async def body(rig, client):
        await start_settled(rig, client, *ALL)
        rig.kill(1)
        own = restore_into(rig, "drill")
        drill, (rig.folders, rig.credentials) = Old(rig.folders, rig.credentials), own
        await start_settled(rig, client, 1)
        with patch("rbfoundry.net.directory.MOVES_RETRY_SECONDS", 0.01), closing(rig.client()) as late:
            for number in reversed(moved):
                listed = ",".join(str(channel.address) for channel in client.channels)
                await replace_machine(rig, number, "--replicas", listed)
                assert await client.settle(PATIENCE)
                if number == min(AWAY):
                    saved = await fill(late, "saved", 5)
            its_list = list(rig.addresses)
            for number in set(ALL) - set(moved) if is_list_its_own else ():
                its_list[number - 1] = rig.new_address()
            start_old(rig, drill, its_list, *(ALL if is_list_its_own else moved))
            for number in moved:
                with closing(LedgerClient([its_list[number - 1]] * 5, client.credentials)) as direct:
                    await until(direct, lambda health: any(replica.running for replica in health.replicas))
            if is_list_its_own:
                with closing(LedgerClient(its_list, Credentials(drill.credentials, Role.WORKER))) as trying:
                    await fill(trying, "drill", 5)
            await asyncio.sleep(2)
            assert await read(late, saved) == saved
        if moved != ALL:
            await assert_whole(rig, client, saved)
        assert await client.settle(PATIENCE) and not list(rig.data.rglob("set-aside-*"))

    trial(body)(rig)


@pytest.mark.parametrize("turns", [[(1,), (2,)], [(1, 2)]])
def test_empty_disks_end_up_in_the_restored_ledger_though_three_lost_machines_are_back(rig, turns):
    async def body(rig, client):
        with closing(rig.client()) as earlier:
            await start_settled(rig, earlier, *ALL)
        old = restore_at_home(rig, client)
        rig.start(1, 2)
        await until(client, lambda health: all(replica.running for replica in health.replicas[:2]))
        for number in AWAY:
            assert (result := await move(rig, number, start_elsewhere(rig, number))).exit_code == 0, (
                result.output
            )
        assert await client.settle(PATIENCE)
        saved = await fill(client, "saved", 5)
        start_old(rig, old, rig.addresses, *AWAY)
        for numbers in turns:
            rig.kill(*numbers), rig.wipe(*numbers)
            await start_settled(rig, client, *numbers)
        await assert_whole(rig, client, saved)

    trial(body)(rig)


@trial
async def test_two_empty_disks_start_no_earlier_ledger_while_the_moved_replicas_are_silent(rig, client):
    with closing(rig.client()) as earlier:
        await start_settled(rig, earlier, *ALL)
    old = restore_at_home(rig, client)
    await start_settled(rig, client, *ALL)
    for number in AWAY:
        await replace_machine(rig, number)
        assert await client.settle(PATIENCE)
    rig.kill(*ALL), rig.wipe(1, 2)
    rig.start(1, 2), start_old(rig, old, rig.addresses, *AWAY)
    with closing(rig.client()) as fresh:
        health = await until_running(fresh, *ALL)
        await assert_silent(fresh)
        assert "another ledger is at replicas 3, 4, 5" in health.summary
        assert not any(replica.identity for replica in (await fresh.health()).replicas)


@trial
async def test_an_earlier_folder_does_not_stop_a_cold_start_after_two_moves(rig, client):
    old = restore_at_home(rig, client).folders
    await start_settled(rig, client, *ALL)
    saved, moved = await fill(client, "saved", 5), {}
    for number in 1, 2:
        moved[number] = await replace_machine(rig, number)
        assert await client.settle(PATIENCE)
    rig.kill(*ALL)
    rig.folders[2] = old[2]
    for number in ALL:
        start_elsewhere(rig, number, moved.get(number, rig.addresses[number - 1]))
    await assert_whole(rig, client, saved)


@trial
async def test_a_coordinator_of_an_earlier_release_is_told_to_upgrade(rig, client):
    await start_settled(rig, client, *ALL)
    with closing(rig.client(Role.COORDINATOR)) as old:
        for ledger in None, old.directory.ledger:
            for call in wire.Submit(bytes(16), 0, 0, b"", ledger=ledger), wire.Query(b"", 0, ledger=ledger):
                with pytest.raises(Refused, match="upgrade"):
                    await old.channels[0].call(call, wire.Answer, PATIENCE)


@trial
async def test_empty_replicas_with_the_old_list_learn_the_moves_from_those_that_call(rig, client):
    await start_settled(rig, client, *ALL)
    for number in AWAY:
        await replace_machine(rig, number)
        assert await client.settle(PATIENCE)
    rig.kill(1, 2), rig.wipe(1, 2)
    await start_settled(rig, client, 1, 2)


@trial
async def test_old_machines_with_a_quorum_at_listed_addresses_serve_no_client_of_the_restored(rig, client):
    """They were only cut off. The restored replicas were moved from their addresses, and no list changed."""
    with closing(rig.client()) as earlier:
        await start_settled(rig, earlier, *ALL)
    running = {-number: rig.processes.pop(number) for number in AWAY}
    restore_at_home(rig, client)
    rig.processes |= running
    rig.start(1, 2)
    await until_running(client, 1, 2)
    for number in AWAY:
        assert (result := await move(rig, number, start_elsewhere(rig, number))).exit_code == 0, result.output
    saved = await fill(client, "saved")
    with closing(rig.client()) as with_the_old_list:
        with_the_old_list.aim(2)
        await assert_whole(rig, with_the_old_list, saved)


@trial
async def test_a_replica_may_move_after_another_has_taken_its_address(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(4, 5), rig.wipe(4, 5)
    listed, fresh = list(rig.addresses), rig.new_address()
    rig.addresses[3:] = fresh, listed[3]
    rig.start(4, 5)
    rig.addresses = listed
    for number, address in (5, listed[3]), (4, fresh):
        assert (result := await move(rig, number, address)).exit_code == 0, result.output
    assert await client.settle(PATIENCE)


@pytest.mark.parametrize("restored", [False, True])
def test_old_machines_that_start_again_take_no_number_and_stop_nothing(restored):
    heard = [simulate_strays(seed, restored=restored) for seed in range(40)]
    assert sum(map(bool, heard)) > 20


def test_they_do_if_one_answer_is_enough_for_a_claim(monkeypatch):
    plants.claim_after_one_answer(monkeypatch)
    with pytest.raises(Violation, match="took the number"):
        for seed in range(40):
            simulate_strays(seed, restored=False)


@pytest.mark.parametrize("link", list(itertools.combinations(range(REPLICAS), 2)))
def test_a_cold_start_passes_any_broken_link(link):
    world = World(0)
    world.cut = {link: math.inf, link[::-1]: math.inf}
    assert goes_on(world)
    assert sum(process.machine.status is Status.RECOVERED for process in world.processes) == REPLICAS


@pytest.mark.parametrize("seed", range(30))
def test_so_does_one_whose_latest_log_is_on_one_disk_alone(seed):
    (world := World(seed)).run(30)
    leader, *others = sorted(range(REPLICAS), key=lambda index: not world.processes[index].machine.leadership)
    for index in others:
        world.crash(index)
    world.give(
        world.processes[leader],
        lambda: world.disks[leader].log.append([Entry(world.disks[leader].meta.view, b"")]),
    )
    world.run(5), world.crash(leader)
    for far in world.chance.sample(others, world.chance.randint(1, 2)):
        ways = world.chance.sample([(leader, far), (far, leader)], world.chance.randint(1, 2))
        world.cut |= dict.fromkeys(ways, math.inf)
    for index in range(REPLICAS):
        world.restart(index)
    assert goes_on(world)


@trial
async def test_of_two_formatted_ledgers_the_later_is_chosen_though_the_earlier_had_a_fast_clock(rig, client):
    with patch("time.time_ns", return_value=time.time_ns() + 10**15):
        layout.format_ledger(rig.data / "fast")
    rig.change_ledger(rig.data / "fast")
    old = Old(rig.folders, rig.credentials)
    with closing(rig.client()) as earlier:
        await start_settled(rig, earlier, *ALL)
    rig.kill(*ALL), layout.format_ledger(rig.data / "later"), rig.change_ledger(rig.data / "later")
    with closing(rig.client()) as later:
        await start_settled(rig, later, *ALL)
        for number in AWAY:
            await replace_machine(rig, number)
            assert await later.settle(PATIENCE)
        saved = await fill(later, "saved", 5)
        start_old(rig, old, rig.addresses, *AWAY)
        rig.kill(1), rig.wipe(1)
        await start_settled(rig, later, 1)
        await assert_whole(rig, later, saved)


@trial
async def test_three_folders_of_another_ledger_outvote_nobody(rig, client):
    await start_settled(rig, client, *ALL)
    saved, own = await fill(client, "saved", 5), list(rig.folders)
    rig.kill(*ALL)
    rig.folders[:3] = layout.format_ledger(rig.data / "other")[:3]
    rig.start(*ALL)
    assert "another ledger is at replicas 1, 2, 3" in (await until_running(client, *ALL)).summary
    await assert_silent(client)
    rig.kill(1, 2, 3)
    rig.folders = own
    await start_settled(rig, client, 1, 2, 3)
    assert await read(client, saved) == saved and not list(rig.data.rglob("set-aside-*"))


async def test_format_names_its_ledger_to_credentials_that_name_none_and_to_no_others(tmp_path):
    ensure_credentials(credentials := tmp_path / "credentials")
    for data in tmp_path / "first", tmp_path / "second":
        assert (await command("format", "--data", data, "--credentials", credentials)).exit_code == 0
        assert layout.read_name(credentials) == layout.origin_of(tmp_path / "first") != ""


@trial
async def test_a_replica_with_data_writes_its_ledgers_name_down_and_others_wait_for_it(rig, client):
    await start_settled(rig, client, *ALL)
    name = (file := rig.credentials / layout.NAME_FILE).read_text()
    rig.kill(*ALL), file.unlink(), rig.wipe(5), rig.start(5)
    with closing(rig.client()) as untold:
        assert "ledger.name is missing" in (await until_running(untold, 5)).replicas[4].problem
        assert "ledger.name is missing" in (await command("backup", rig.data / "backup", *rig.options)).output
        writing = asyncio.create_task(fill(untold, "saved", 1))
        rig.start(1, 2, 3, 4)
        await writing
    assert file.read_text() == name and await client.settle(PATIENCE)


@pytest.mark.parametrize("state", ["unreachable", "disk fault"])
def test_status_advises_no_restore_while_a_disk_that_may_hold_more_is_unread(state):
    def health_with(second: ReplicaStatus):
        blank = statuses(*["recovering"] * 5, blank=True, identity=None)[2:]
        return assess([*statuses("recovering", head=1), second, *blank])

    health = health_with(statuses(state, state, identity=None)[1])
    assert health.lost and "replica 2 could not be read" in health.summary
    assert "latest log" not in health.summary and "restore" not in (health.recovery_command or "")
    health = health_with(statuses("recovering", "recovering", head=9)[1])
    assert "Replica 2 has the latest log" in health.summary and "restore" in health.recovery_command


def test_status_does_not_advise_restoring_from_a_ledger_that_was_restored_from():
    disks = [("old", 9), ("old", 9), ("new", 5), ("new", 6), (None, 0)]
    replicas = [
        replace(
            status, ledger=origin or "new", identity=origin and Identity(origin), blank=not origin, head=head
        )
        for status, (origin, head) in zip(statuses(*["recovering"] * 5), disks, strict=True)
    ]
    health = assess(replicas, ledger="new")
    assert (
        "another ledger is at replicas 1, 2" in health.summary
        and "replica 4 has the latest log" in health.summary.lower()
    )


@trial
async def test_a_client_that_takes_long_to_connect_finds_its_ledger(rig, client):
    async def slowly(channel):
        await asyncio.sleep(1.1 * INSPECT_SECONDS)
        delayed.append(channel)
        return await connect(channel)

    await start_settled(rig, client, *ALL)
    connect, delayed = Channel._connect, []
    with patch.object(Channel, "_connect", slowly), closing(rig.client()) as distant:
        await distant.ready(PATIENCE)
        await fill(distant, "saved", 1)
        assert set(delayed) & set(distant.channels)
