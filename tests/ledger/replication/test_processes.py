"""The ledger as five real processes, with real sockets and folders."""
# ruff: noqa: F811

import asyncio
import json
import random
import resource
import shutil
import signal
import time
from contextlib import closing
from functools import partial

import pytest

from rbfoundry.ledger.application import MAX_COMMAND_BYTES, Rejected
from rbfoundry.ledger.disk import Identity
from rbfoundry.ledger.messages import Header, Probe, Status
from rbfoundry.ledger.service import Service
from rbfoundry.ledger.storage.folder import NAME_FILE
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.net import ledger_wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.transport import Refused
from testbed.ledger.rig import ALL, Rig, read, spoil, write
from tests.ledger.replicas import (
    PATIENCE,
    assert_silent,
    cannot_lend_while_marked,
    command,
    fill,
    keep_little_log,
    leader_of,
    rig,  # noqa: F401
    start_settled,
    trial,
    until,
)


@trial
async def test_an_old_disk_cannot_outvote_saved_writes(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(3)
    rig.copy_disk(3)
    await start_settled(rig, client, 3)
    rig.kill(4, 5)
    saved = await fill(client, "saved")
    rig.kill(1, 2, 3)
    rig.put_back_old_disk(3)

    rig.start(3, 4, 5)
    await assert_silent(client)
    rig.start(1, 2)
    assert await write(client, dict.fromkeys(saved, b"rewritten")) == 0
    assert await read(client, saved) == saved


@trial
async def test_two_destroyed_and_a_third_restarted_waits_for_replacements(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(1, 2)
    rig.wipe(1, 2)
    saved = await fill(client, "saved")
    health = await until(client, lambda health: health.available)
    assert health.margin == 0
    assert "do not restart replicas 3, 4, 5" in health.warnings[0]

    rig.kill(3)
    rig.start(3)
    await assert_silent(client)
    await start_settled(rig, client, 1, 2)
    assert await read(client, saved) == saved


async def restart_all_three_times(rig: Rig, client: LedgerClient) -> None:
    for _ in range(3):
        await start_settled(rig, client, *ALL)
        await until(client, lambda health: all(replica.recovered for replica in health.replicas))
        rig.kill(*ALL)
    health = await client.health()
    assert not [warning for warning in health.warnings if "Errno" in warning]
    await start_settled(rig, client, *ALL)
    await until(client, lambda health: all(replica.recovered for replica in health.replicas))


@trial
async def test_whoever_watches_counts_restarts_that_the_replicas_forget(rig, client):
    await restart_all_three_times(rig, client)
    assert "replica 1 has restarted" in (await client.health()).explanation


@trial
async def test_restarts_of_all_five_that_nobody_watched(rig, client):
    await restart_all_three_times(rig, client)
    with closing(rig.client()) as newcomer:
        assert "replica 1 has restarted 3 times" in (await newcomer.health()).explanation


@trial
async def test_a_cluster_that_is_stopped_and_started_on_purpose_is_not_reported(rig, client):
    for _ in range(4):
        rig.kill(*rig.processes, signal_number=signal.SIGTERM)
        await start_settled(rig, client, *ALL)
    with closing(rig.client()) as newcomer:
        assert "restarted" not in (await newcomer.health()).explanation


@trial
async def test_attesting_restarts_three_and_fences_the_others(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "before")
    assert "nothing to attest" in (await command("attest", *rig.options, "--current", "3,4,5")).output
    rig.kill(1, 2)
    saved |= await fill(client, "degraded")
    rig.kill(3)
    rig.start(3)
    health = await until(client, lambda health: health.replicas[2].running)
    assert not health.available
    assert health.recovery_command.startswith("rbfoundry replica 1 ")
    assert "Attesting" in health.summary
    assert (await command("attest", *rig.options, "--current", "2,3,4")).exit_code == 2

    result = await command("attest", *rig.options, "--current", "3,4,5")
    assert result.exit_code == 0, result.output
    saved |= await fill(client, "after")
    await start_settled(rig, client, 1, 2)
    assert await read(client, saved) == saved
    for folder in rig.folders[:2]:
        assert "fenced" in next(folder.glob("set-aside-*/reason.txt")).read_text()


@trial
async def test_cold_start_with_one_disk_wiped_and_another_old(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(2)
    rig.copy_disk(2)
    await start_settled(rig, client, 2)
    rig.kill(4, 5)
    saved = await fill(client, "saved")
    rig.kill(1, 2, 3)
    rig.wipe(1)
    rig.put_back_old_disk(2)

    await start_settled(rig, client, *ALL)
    assert await read(client, saved) == saved


@trial
async def test_any_two_folders_may_be_spoiled_between_runs(rig, client):
    chance = random.Random(1)
    saved = {}
    for run in range(12):
        await start_settled(rig, client, *ALL)
        assert await read(client, saved) == saved
        saved |= await fill(client, f"run {run}", 20)
        rig.kill(*ALL, signal_number=chance.choice([signal.SIGKILL, signal.SIGTERM]))
        for folder in chance.sample(rig.folders, 2):
            spoil(folder, chance)


@trial
async def test_three_lost_disks_are_refused_with_a_reason(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    assert await client.settle(PATIENCE)
    await until(client, lambda health: len({replica.applied for replica in health.replicas}) == 1)
    rig.kill(*ALL)
    rig.wipe(1, 2)
    log = next(rig.folders[2].glob("log-*"))
    log.write_bytes(log.read_bytes()[:100])
    shutil.rmtree(rig.folders[2] / "state-0")

    rig.start(*ALL)
    with pytest.raises(LedgerUnavailable, match="only 2 of 5 disks"):
        await client.ready()
    await assert_silent(client)
    rig.kill(*ALL)

    assert (await command("restore", rig.folders[3], "--data", rig.data / "new")).exit_code == 0
    rig.change_ledger(rig.data / "new", client)
    rig.start(*ALL)
    assert await read(client, saved) == saved


@trial
async def test_a_folder_from_another_ledger_is_set_aside(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved", 5)
    rig.kill(*ALL)
    with Rig(rig.data / "other") as other:
        other_client = other.client()
        await start_settled(other, other_client, *ALL)
        foreign = await fill(other_client, "foreign", 50)
        other_client.close()
    rig.wipe(1)
    shutil.copytree(other.folders[0], rig.folders[0])

    await start_settled(rig, client, *ALL)
    assert await read(client, saved | foreign) == saved | dict.fromkeys(foreign)


@trial
async def test_writes_apply_once_while_leaders_are_killed_and_paused(rig, client):
    await start_settled(rig, client, *ALL)
    saved, writing = {}, True

    async def writer(name):
        while writing:
            saved.update(await fill(client, f"{name}-{len(saved)}", 1))

    writers = asyncio.gather(*map(writer, "abcd"))
    for fault in (signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL):
        leader = (await until(client, lambda health: health.available)).leader
        rig.send_signal(leader, fault)
        saved.update(await fill(client, f"failover-{len(saved)}", 1))
        if fault == signal.SIGSTOP:
            rig.send_signal(leader, signal.SIGCONT)
        else:
            rig.kill(leader)
            rig.start(leader)
        assert await client.settle(PATIENCE)
    writing = False
    await writers
    assert await read(client, saved) == saved


@trial
async def test_replacements_catch_up_by_snapshot_and_can_then_serve(rig, client):
    await start_settled(rig, client, *ALL, prepare=keep_little_log)
    saved = {}
    while any((folder / f"log-{1:020}").exists() for folder in rig.folders):
        saved |= await fill(client, f"{len(saved)}", 20, size=50_000)
    for pair in ((1, 2), (3, 4), (5,)):
        rig.kill(*pair)
        rig.wipe(*pair)
        await start_settled(rig, client, *pair, prepare=keep_little_log)
        assert all((rig.folders[number - 1] / "state-1").exists() for number in pair)
    assert await read(client, saved) == saved


@pytest.mark.parametrize("able", ["leader", "last follower"])
@trial
async def test_replacements_copy_the_state_of_whoever_can_lend(rig, client, able):
    await start_settled(rig, client, *ALL, prepare=cannot_lend_while_marked)
    saved = {}
    while any((folder / f"log-{1:020}").exists() for folder in rig.folders):
        saved |= await fill(client, f"{len(saved)}", 20, size=50_000)
    leader = await leader_of(client)
    *pair, one, other = (number for number in ALL if number != leader)
    for number in {"leader": (one, other), "last follower": (leader, one)}[able]:
        (rig.folders[number - 1] / "full").touch()
    rig.kill(*pair), rig.wipe(*pair)
    await start_settled(rig, client, *pair, prepare=keep_little_log)
    assert await read(client, saved) == saved


@trial
async def test_backup_and_restore(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    backup = rig.data / "backup"
    assert (await command("backup", backup, *rig.options)).exit_code == 0
    assert "no cluster runs" in (await command("backup", backup, "--data", rig.data)).output
    assert "cannot go with" in (await command("backup", backup, "--data", rig.data, *rig.options)).output
    assert "exists" in (await command("backup", backup, *rig.options)).output
    later = await fill(client, "later")
    rig.kill(*ALL)
    assert (await command("restore", backup, "--data", rig.data)).exit_code == 2

    rig.copy_disk(1)
    rig.wipe(*ALL)
    assert (await command("restore", backup, "--data", rig.data)).exit_code == 0
    shutil.copy(rig.data / NAME_FILE, rig.credentials)
    client.directory.ledger = client.credentials.read_ledger()
    await start_settled(rig, client, *ALL)
    rig.kill(*ALL), rig.put_back_old_disk(1)
    await start_settled(rig, client, *ALL)
    assert await read(client, saved | later) == saved | dict.fromkeys(later)
    assert json.loads((await command("status", "--json", *rig.options)).output)["margin"] == 2
    assert (await command("status", *rig.options)).output.startswith("5 of 5 replicas are current")

    largest = max(backup.rglob("*.sst"), key=lambda path: path.stat().st_size)
    largest.write_bytes(b"damage" + largest.read_bytes()[6:])
    result = await command("restore", backup, "--data", rig.data / "second")
    assert (result.exit_code, list((rig.data / "second").iterdir())) == (2, [])


def apply_only_as_a_settled_leader() -> None:
    """Hold back applying, as a follower and for the first moments as a leader."""
    advance, since = Service.advance, []

    def late(service: Service) -> bool:
        if service.machine.leadership is not None and not since:
            since.append(time.monotonic())
        return bool(since) and time.monotonic() > since[0] + 1 and advance(service)

    Service.advance = late


@trial
async def test_a_backup_taken_as_the_leader_changes_holds_all_that_was_saved(rig, client):
    await start_settled(rig, client, *ALL, prepare=apply_only_as_a_settled_leader)
    saved = await fill(client, "saved")
    old = await leader_of(client)
    rig.kill(old)
    await until(client, lambda health: health.leader not in (None, old))
    result = await command("backup", rig.data / "backup", *rig.options)
    assert result.exit_code == 0, result.output
    table = RocksTable(rig.data / "backup" / "state-0")
    assert list(map(table.get, saved)) == list(saved.values())
    table.close()


@pytest.mark.skipif(not hasattr(resource, "prlimit"), reason="needs prlimit")
@trial
async def test_replicas_that_cannot_write_acknowledge_nothing_and_rejoin(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved")
    limits = [partial(resource.prlimit, rig.processes[n].pid, resource.RLIMIT_FSIZE) for n in (1, 2, 3)]
    before = [limit((0, limit()[1])) for limit in limits]
    waiting = asyncio.create_task(write(client, {b"waits": b"for room"}))
    health = await until(client, lambda health: sum(r.state == "disk fault" for r in health.replicas) == 3)
    assert not health.available
    assert not waiting.done()

    for limit, old in zip(limits, before, strict=True):
        limit(old)
    assert await waiting == 1
    assert await read(client, saved) == saved
    assert not list(rig.data.glob("*/set-aside-*"))


@trial
async def test_a_waiting_query_wakes_on_its_key_across_a_failover(rig, client):
    await start_settled(rig, client, *ALL)
    waiting = asyncio.create_task(read(client, [b"awaited"], wait=3000))
    await fill(client, "others", 3)
    rig.kill((await until(client, lambda health: health.available)).leader)
    await fill(client, "more", 3)
    assert not waiting.done()
    await write(client, {b"awaited": b"here"})
    assert await waiting == {b"awaited": b"here"}


@trial
async def test_one_write_wakes_more_queries_than_a_turn_answers(rig, client):
    await start_settled(rig, client, *ALL)
    waiting = asyncio.gather(*(read(client, [b"one", b"two"], wait=3000) for _ in range(500)))
    await write(client, {b"one": b"1"})
    await fill(client, "others", 3)
    assert not waiting.done()
    await write(client, {b"two": b"2"})
    assert await waiting == [{b"one": b"1", b"two": b"2"}] * 500


@trial
async def test_roles_and_sizes_are_enforced(rig, client):
    await start_settled(rig, client, *ALL)
    learner = rig.client(Role.LEARNER)
    with pytest.raises(Rejected, match="a learner may not write"):
        await write(learner, {b"key": b"value"})
    learner.close()
    with pytest.raises(Rejected, match="expected at most"):
        await client.submit(bytes(MAX_COMMAND_BYTES + 1))
    forged = Probe(Header(1, 1, None, 0, Status.RECOVERED), returned=False)
    for request in (forged, ledger_wire.Borrow(), ledger_wire.Attest(0, Identity("x", 1))):
        with pytest.raises(Refused, match="a worker may not"):
            await client.channels[0].call(request, object, PATIENCE)
    assert await write(client, {b"key": b"value"}) == 1
