"""Machines of an earlier ledger, and replaced ones, that come back beside a running ledger."""

import asyncio
import itertools
import math
import signal
from contextlib import closing, suppress
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from rbfoundry.ledger.disk import REPLICAS, Entry, Identity, Meta, birth_of
from rbfoundry.ledger.health import ReplicaStatus, assess
from rbfoundry.ledger.messages import Status
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.restore import restore
from rbfoundry.ledger.timing import INSPECT_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.directory import Directory
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.ledger_wire import Whereabouts
from rbfoundry.net.lineage import choose
from rbfoundry.net.transport import Channel, Refused
from rbfoundry.replica.moves import MOVES_FILE, load_moves
from testbed.ledger.rig import ALL, read
from testbed.ledger.strays import simulate_strays
from testbed.ledger.world import World
from tests.ledger.test_attesting import statuses
from tests.ledger.test_moves import move, replace_machine, start_elsewhere
from tests.ledger.test_open_limits import goes_on
from tests.ledger.test_processes import PATIENCE, fill, rig, start_settled, trial, until

__all__ = ["rig"]

AWAY = 3, 4, 5


def restore_at_home(rig) -> list:
    """Returns the old folders."""
    rig.kill(*ALL)
    restore(rig.folders[0], rig.data / "new", b"", layout.new_origin(rig.folders[0]))
    old, rig.folders = rig.folders, layout.replica_folders(rig.data / "new")
    return old


def start_old(rig, folders, addresses, *numbers: int) -> None:
    now, running = (rig.folders, rig.addresses), rig.processes
    rig.folders, rig.addresses, rig.processes = folders, addresses, {}
    rig.start(*numbers)
    rig.folders, rig.addresses = now
    rig.processes = running | {-number: process for number, process in rig.processes.items()}


async def spread_and_restore(rig) -> tuple[list, list[Address]]:
    spread = list(rig.addresses)
    with closing(rig.client()) as earlier:
        await start_settled(rig, earlier, *ALL)
        for number in AWAY:
            spread[number - 1] = await replace_machine(rig, number)
            assert await earlier.settle(PATIENCE)
    return restore_at_home(rig), spread


async def assert_whole(rig, client, saved) -> None:
    with closing(rig.client()) as fresh:
        assert await read(fresh, saved) == await read(client, saved) == saved


@trial
async def test_an_earlier_ledgers_moves_do_not_redirect_a_restored_one(rig, client):
    old, spread = await spread_and_restore(rig)
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    start_old(rig, old, spread, *AWAY)
    await until(client, lambda health: sum("of another ledger" in line for line in health.warnings) == 3)
    await assert_whole(rig, client, saved)
    assert await client.settle(PATIENCE)
    assert not [*rig.data.glob(f"new/*/{MOVES_FILE}"), *rig.data.rglob("set-aside-*")]


@trial
async def test_a_replica_on_its_earlier_folder_is_refilled_whatever_moves_that_holds(rig, client):
    old, _ = await spread_and_restore(rig)
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    rig.kill(2)
    rig.folders[1] = old[1]
    await start_settled(rig, client, 2)
    await assert_whole(rig, client, saved)
    assert "may hold records that this ledger lacks" in (said := (await client.health()).explanation)
    assert "delete" not in said


@trial
async def test_two_earlier_folders_keep_neither_themselves_nor_a_client_in_the_earlier_ledger(rig, client):
    old, spread = await spread_and_restore(rig)
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    rig.kill(1, 2)
    for number in AWAY:
        rig.send_signal(number, signal.SIGSTOP)
    rig.folders[:2] = old[:2]
    rig.start(1, 2), start_old(rig, old, spread, *AWAY)
    with closing(rig.client()) as misled:
        await read(misled, saved)  # Nothing in reach knows of the restore.
        for number in AWAY:
            rig.send_signal(number, signal.SIGCONT)
        assert await client.settle(PATIENCE)
        await until(client, lambda _: misled.directory.ledger == client.directory.ledger)
        await assert_whole(rig, misled, saved)


@pytest.mark.parametrize(("moved", "is_list_its_own"), [(ALL, True), (AWAY, True), (AWAY, False)])
def test_a_backup_that_is_tried_out_on_machines_that_were_left_captures_nobody(rig, moved, is_list_its_own):
    async def body(rig, client):
        await start_settled(rig, client, *ALL)
        rig.kill(1)
        restore(rig.folders[0], rig.data / "drill", b"", origin := layout.new_origin(rig.folders[0]))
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
            folders = layout.replica_folders(rig.data / "drill")
            start_old(rig, folders, its_list, *(ALL if is_list_its_own else moved))
            for number in moved:
                with closing(LedgerClient([its_list[number - 1]] * 5, client.credentials)) as direct:
                    await until(direct, lambda health: any(replica.running for replica in health.replicas))
            if is_list_its_own:
                with closing(LedgerClient(its_list, client.credentials)) as trying:
                    await fill(trying, "drill", 5)
                    assert trying.directory.ledger == origin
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
        old = restore_at_home(rig)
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing in reach knows of the restore")
@trial
async def test_two_empty_disks_start_no_earlier_ledger_while_the_moved_replicas_are_silent(rig, client):
    with closing(rig.client()) as earlier:
        await start_settled(rig, earlier, *ALL)
    old = restore_at_home(rig)
    await start_settled(rig, client, *ALL)
    for number in AWAY:
        await replace_machine(rig, number)
        assert await client.settle(PATIENCE)
    saved = await fill(client, "saved", 5)
    rig.kill(*ALL), rig.wipe(1, 2)
    rig.start(1, 2), start_old(rig, old, rig.addresses, *AWAY)
    with closing(rig.client()) as fresh, suppress(LedgerUnavailable):
        if await read(fresh, saved, timeout=PATIENCE) != saved:
            pytest.fail("the ledger from before the restore answered")


@trial
async def test_an_earlier_folder_does_not_stop_a_cold_start_after_two_moves(rig, client):
    old = layout.replica_folders(rig.data)
    restore(old[0], rig.data / "new", b"", layout.new_origin(old[0]))
    rig.folders = layout.replica_folders(rig.data / "new")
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
async def test_a_coordinator_of_a_release_that_names_no_ledger_is_told_to_upgrade(rig, client):
    await start_settled(rig, client, *ALL)
    with closing(rig.client(Role.COORDINATOR)) as old:
        for call in wire.Submit(bytes(16), 0, 0, b""), wire.Query(b"", 0):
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
    rig.kill(1, 2)
    rig.processes |= running
    restore(rig.folders[0], rig.data / "new", b"", origin := layout.new_origin(rig.folders[0]))
    rig.folders = layout.replica_folders(rig.data / "new")
    moves = [Directory(rig.addresses).draft(number - 1, rig.new_address()) for number in AWAY]
    for folder in rig.folders:  # In the form of format 6, which names no ledger.
        (folder / MOVES_FILE).write_bytes(layout.with_checksum(msgspec.json.encode(moves)))
    rig.start(1, 2)
    for one in moves:
        start_elsewhere(rig, one.index + 1, one.address)
    with closing(LedgerClient([*rig.addresses[:2], *(m.address for m in moves)], client.credentials)) as told:
        saved = await fill(told, "saved")
    client.aim(2)
    await assert_whole(rig, client, saved)
    assert load_moves(rig.folders[0]) == Whereabouts(origin, moves)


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
    for seed in range(40):
        simulate_strays(seed, restored=restored)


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


@pytest.mark.parametrize(
    ("said", "moved", "used", "chosen"),
    [
        ("NONNN", "O", "", "N"),
        ("NNOOO", "N", "", "N"),
        ("NNOOO", "N", "O", "N"),
        ("NNOOO", "", "N", "O"),
        ("NO---", "O", "", "N"),
        ("-O---", "O", "N", "N"),
        ("NO---", "O", "O", "O"),
        ("-----", "", "", ""),
    ],
)
def test_a_list_stands_for_the_youngest_ledger_that_three_do_not_outvote(said, moved, used, chosen):
    listed = [Address("home", number) for number in ALL]
    moves = [Directory(listed).draft(number - 1, Address("away", number)) for number in AWAY]
    known = {
        name: wire.Testimony(origin, moves * (name == moved), True, tuple(listed))
        for name, origin in [("O", "1-b"), ("N", "2-a")]
    }
    answers = {index: known[name] for index, name in enumerate(said) if name in known}
    assert choose(listed, answers, known.get(used)) == known.get(chosen, Whereabouts()).ledger


def test_a_restored_ledger_is_younger_than_its_source_whatever_the_clock_says(tmp_path):
    layout.write_label(tmp_path, layout.Label(meta=Meta(Identity(ahead := f"{10**15}-ab"))))
    assert birth_of(layout.new_origin(tmp_path)) > birth_of(ahead) > birth_of("1234567890123456")


def chosen_beside_three_old_machines(earlier: str, later: str) -> str:
    listed = tuple(Address("home", number) for number in ALL)
    moves = [Directory(listed).draft(number - 1, Address("away", number)) for number in AWAY]
    old, new = wire.Testimony(earlier, [], True, listed), wire.Testimony(later, moves, True, listed)
    return choose(listed, {number - 1: old if number in AWAY else new for number in ALL}, None)


def made_at(second: int, source=None) -> str:
    with patch("time.time_ns", return_value=second * 10**9):
        return layout.new_origin(source)


def test_of_two_restores_the_later_is_chosen_though_their_source_was_made_on_a_fast_clock(tmp_path):
    layout.write_label(tmp_path, layout.Label(meta=Meta(Identity(made_at(1000)))))
    earlier, later = made_at(1, tmp_path), made_at(2, tmp_path)
    assert chosen_beside_three_old_machines(earlier, later) == later


def test_a_restore_of_such_a_restore_comes_after_it_and_before_a_later_one(tmp_path):
    def restored(source: str, second: int) -> str:
        layout.write_label(tmp_path, layout.Label(meta=Meta(Identity(source))))
        return made_at(second, tmp_path)

    first = restored(source := made_at(1000), 2)
    for earlier, later in itertools.pairwise([source, first, restored(first, 1), restored(source, 3)]):
        assert chosen_beside_three_old_machines(earlier, later) == later


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only their clocks order unrelated ledgers")
def test_of_two_formatted_ledgers_the_later_is_chosen_though_the_earlier_had_a_fast_clock():
    earlier, later = made_at(1000), made_at(2)
    assert chosen_beside_three_old_machines(earlier, later) == later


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


@pytest.mark.parametrize(
    ("old", "new", "said"), [("1-b", "2-a", "of the youngest"), ("b", "a", "may not be")]
)
def test_status_does_not_advise_restoring_from_a_ledger_that_was_restored_from(old, new, said):
    disks = [(old, 9), (old, 9), (new, 5), (new, 6), (None, 0)]
    replicas = [
        replace(status, identity=origin and Identity(origin), blank=not origin, head=head)
        for status, (origin, head) in zip(statuses(*["recovering"] * 5), disks, strict=True)
    ]
    summary = assess(replicas).summary
    assert said in summary and "Keep every folder" in summary
    assert not birth_of(new) or "replica 4 has the latest log" in summary


@trial
async def test_a_client_that_takes_long_to_connect_finds_its_ledger(rig, client):
    async def slowly(channel):
        await asyncio.sleep(1.1 * INSPECT_SECONDS)
        return await connect(channel)

    await start_settled(rig, client, *ALL)
    connect = Channel._connect
    with patch.object(Channel, "_connect", slowly), closing(rig.client()) as distant:
        await distant.ready(PATIENCE)
        await fill(distant, "saved", 1)
