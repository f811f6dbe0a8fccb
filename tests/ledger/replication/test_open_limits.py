"""What the ledger does where its promises end."""

import contextlib
import signal

import pytest

from rbfoundry.catalog import commands as c
from rbfoundry.ledger.disk import REPLICAS, Identity
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.net.ledger_client import LedgerUnavailable
from testbed.ledger.promises import Violation
from testbed.ledger.rig import ALL, read
from testbed.ledger.world import World
from tests.catalog.bench import Bench, evidence
from tests.ledger.disks import with_no_floor
from tests.ledger.moving import under_load
from tests.ledger.replicas import assert_silent, fill, rig, start_settled, trial
from tests.ledger.steered import cut, goes_on, started

__all__ = ["rig"]


def test_with_two_machines_lost_the_reboot_of_a_third_stops_the_ledger_until_all_five_run():
    world, _, followers = started()
    for index in followers[:3]:
        world.crash(index)
    world.restart(followers[2])
    assert not goes_on(world)
    world.restart(followers[0]), world.restart(followers[1])
    assert goes_on(world)


@pytest.mark.xfail(
    strict=True, raises=LedgerUnavailable, reason="a new process remembers nothing of the last"
)
@trial
async def test_with_two_machines_lost_the_process_of_a_third_may_restart(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(1, 2)
    saved = await fill(client, "saved", 5)
    rig.kill(3, signal_number=signal.SIGTERM)
    rig.start(3)
    assert await read(client, saved, timeout=3) == saved


@trial
async def test_a_snapshot_of_a_killed_replicas_machine_is_only_an_old_disk(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(3), rig.copy_disk(3)
    await start_settled(rig, client, 3)
    rig.kill(4, 5)
    saved = await fill(client, "saved", 5)
    rig.kill(1, 2, 3), rig.put_back_old_disk(3)
    rig.start(3, 4, 5)
    await assert_silent(client)
    rig.start(1, 2)
    assert await read(client, saved) == saved


@pytest.mark.parametrize("empty", ALL[:3])
def test_five_processes_restart_under_load_with_one_old_disk_and_one_empty(rig, empty):
    async def body(rig, client):
        await start_settled(rig, client, *ALL)
        rig.kill(old := empty + 1), rig.copy_disk(old)
        await start_settled(rig, client, old)
        async with under_load(rig):
            rig.kill(5)
            saved = await fill(client, "saved", 20)
            rig.kill(1, 2, 3, 4), rig.wipe(empty), rig.put_back_old_disk(old)
            await start_settled(rig, client, *ALL)
        assert await read(client, saved) == saved

    trial(body)(rig)


@pytest.mark.parametrize("is_trusted", [False, True])
def test_going_on_after_such_a_stop_would_lose_records_even_if_the_other_two_vouched_for_it(is_trusted):
    """So no disk may hold what a replica remembers. Here two were replaced, and the disk is old."""
    world, _, _ = started()
    world.crash(0), world.crash(1)
    assert goes_on(world)
    world.crash(2)
    stopped, image = world.processes[2].machine, world.disks[2].after_power_loss(world.chance)
    misled: set[int] = set()
    for index in 3, 4:
        world.processes[index].paused_until = world.now + 252
        world.replace_machine(index, misled)
    for index in 0, 1, 2:
        world.restart(index)
    assert goes_on(world) and not world.bad

    for index in range(REPLICAS):
        world.crash(index)
    world.run(1)
    world.disks[2], world.bad, world.stopped = image, {2}, {2: stopped} if is_trusted else {}
    misled.update((2, 3, 4)), world.restart(2)
    with pytest.raises(Violation) if is_trusted else contextlib.nullcontext():
        assert not goes_on(world)


def on_an_old_image() -> tuple[World, int, list[int], list[int]]:
    """Three replicas saved records. Two of them are down, and the third has lost those records."""
    world, leader, (old, other, *behind) = started()
    copy = world.disks[old].after_power_loss(world.chance)
    cut(world, behind)
    world.run(30)
    for index in (leader, other, old):
        world.crash(index)
    world.disks[old] = copy
    world.restart(old)
    world.cut.clear()
    return world, old, behind, [leader, other]


def test_an_old_image_of_a_disk_loses_nothing_unless_it_is_attested():
    world, _, _, down = on_an_old_image()
    assert not goes_on(world)
    for index in down:
        world.restart(index)
    assert goes_on(world)


def test_attesting_an_old_image_of_a_disk_loses_what_only_that_disk_had_of_those_in_reach():
    world, old, behind, _ = on_an_old_image()
    world.identity = Identity(world.identity.origin, 1)
    with pytest.raises(Violation):
        for process in (world.processes[index] for index in (old, *behind)):
            world.give(process, process.machine.attest, world.identity)
        goes_on(world)


def test_a_restored_ledger_knows_no_later_dispute_and_so_proves_and_runs_each_protocol_again():
    bracha, restored = evidence("bracha"), Bench()
    restored.offer(bracha), restored.live(key := bracha.verdict.key, "confirmed")
    restored.do(c.Restored("new"), "operator")
    assert restored.standing(key) == "unconfirmed"
    restored.offer(bracha)
    assert restored.standing(key) == "verified"
    assert restored.submit("r", seconds=0).answer.protocols[0].proofs[0].live is None
    assert f"live/{key}" in [job.id for job in restored.jobs]
    restored.live(key, "violated")
    assert restored.standing(key) == "disputed"


def test_a_log_that_is_cut_short_beside_an_emptied_floor_of_format_3_opens_as_one_that_may_be_old(tmp_path):
    log = max((folder := with_no_floor(tmp_path, count=6)).glob("log-*"))
    log.write_bytes(log.read_bytes()[:-1])
    (volume := Volume(folder)).close()
    assert (volume.log.last.op, volume.floor, volume.settled) == (5, 0, False)
