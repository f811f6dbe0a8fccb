"""What the ledger does not do yet, or cannot. Each has its file in journal/bugs/."""

import pytest

from rbfoundry.catalog import commands as c
from rbfoundry.ledger.disk import REPLICAS, DiskUnusable, Identity
from rbfoundry.ledger.storage.volume import Volume
from testbed.ledger.promises import Violation
from testbed.ledger.world import World
from tests.catalog.bench import Bench, evidence
from tests.ledger.test_storage import with_no_floor


def started() -> tuple[World, int, list[int]]:
    world = World(0)
    world.run(30)
    leader = next(process.machine.index for process in world.processes if process.machine.leadership)
    return world, leader, [index for index in range(REPLICAS) if index != leader]


def goes_on(world: World) -> bool:
    world.run(50)
    before = len(world.promises.tickets)
    world.run(200)
    return len(world.promises.tickets) > before


def cut(world: World, some: list[int]) -> None:
    world.cut.update({link: 1e9 for a in some for b in range(REPLICAS) for link in ((a, b), (b, a))})


@pytest.mark.xfail(strict=True, reason="the restarted disk cannot be told from an old one")
def test_with_two_machines_lost_a_third_may_restart():
    world, _, followers = started()
    for index in followers[:3]:
        world.crash(index)
    world.restart(followers[2])
    assert goes_on(world)


@pytest.mark.xfail(
    strict=True, raises=Violation, reason="nothing in reach shows that the operator's word is wrong"
)
def test_attesting_an_old_image_of_a_disk_loses_nothing():
    world, leader, (old, other, *behind) = started()
    copy = world.disks[old].after_power_loss(world.chance)
    cut(world, behind)
    world.run(30)
    for index in (leader, other, old):
        world.crash(index)
    world.disks[old] = copy
    world.restart(old)
    world.cut.clear()
    world.identity = Identity(world.identity.origin, 1)
    for process in (world.processes[index] for index in (old, *behind)):
        world.give(process, process.machine.attest, world.identity)
    assert goes_on(world)


@pytest.mark.xfail(strict=True, reason="a backup cannot know of a later dispute")
def test_a_restored_ledger_does_not_serve_a_key_that_was_disputed_after_the_backup():
    bracha, original, backup = evidence("bracha"), Bench(), Bench()
    original.offer(bracha), backup.offer(bracha)
    original.live(bracha.verdict.key, "violated")
    backup.do(c.Restored("new"), "operator")
    backup.offer(bracha)
    assert backup.standing(bracha.verdict.key) == original.standing(bracha.verdict.key)


@pytest.mark.xfail(
    strict=True, reason="a power cut leaves the same files in a sound folder of formats 1 to 3"
)
def test_a_log_that_is_cut_short_beside_an_emptied_floor_of_format_3_is_noticed(tmp_path):
    log = max((folder := with_no_floor(tmp_path)).glob("log-*"))
    log.write_bytes(log.read_bytes()[:-1])
    with pytest.raises(DiskUnusable):
        Volume(folder).close()
