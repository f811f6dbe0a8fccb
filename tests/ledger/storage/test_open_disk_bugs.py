"""Real replicas, of which three or more have disks that are rolled back or full."""

import errno
import os
from functools import partial

import pytest

from rbfoundry.ledger.storage.milestone import milestone_file
from rbfoundry.net.ledger_client import LedgerUnavailable
from testbed.ledger.rig import ALL, read
from tests.ledger.replicas import PATIENCE, assert_silent, fill, rig, start_settled, trial, until
from tests.open_bugs import BugShown, expect, open_bug

__all__ = ["rig"]


@pytest.mark.parametrize("old", [[3], [1, 2, 3]])
@trial
async def test_old_folders_that_make_three_bad_disks_never_deny_a_saved_record(rig, client, old):
    await start_settled(rig, client, *ALL)
    for number in old:
        rig.kill(number), rig.copy_disk(number)
        await start_settled(rig, client, number)
    rig.kill(4, 5)
    saved = await fill(client, "saved", 5)
    rig.kill(1, 2, 3)
    for number in 1, 2, 3:
        rig.put_back_old_disk(number) if number in old else rig.wipe(number)
    rig.start(*ALL)
    health = await until(client, lambda now: now.available or "lacks entries that it had" in now.summary)
    assert not health.available
    await assert_silent(client)
    rig.kill(3), milestone_file(rig.folders[2]).unlink(), rig.start(3)  # The operator gives them up.
    assert set((await read(client, saved)).values()) == {None}


@open_bug("three-rolled-back-disks")
@trial
async def test_a_volume_that_is_rolled_back_beside_two_lost_disks_never_denies_a_saved_record(rig, client):
    """The milestone goes back with its folder, and the rest of the machine does not."""
    await start_settled(rig, client, *ALL)
    rig.kill(3), rig.copy_disk(3)
    noted = (milestone := milestone_file(rig.folders[2])).read_bytes()
    await start_settled(rig, client, 3)
    rig.kill(4, 5)
    saved = await fill(client, "saved", 5)
    rig.kill(1, 2, 3), rig.wipe(1, 2), rig.put_back_old_disk(3), milestone.write_bytes(noted)
    rig.start(*ALL)
    health = await until(client, lambda now: now.available or "lacks entries that it had" in now.summary)
    if health.available:
        expect(await read(client, saved, timeout=PATIENCE) == saved, "it answers without the records")


def refuse_writes_while(flag):
    """Even into blocks that were set aside, as a full Btrfs does."""

    def pwrite(*arguments, write=os.pwrite):
        if flag.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return write(*arguments)

    os.pwrite = pwrite


@open_bug("reads-wait-on-disks-that-copy-on-write")
@trial
async def test_equal_logs_are_read_after_a_change_of_leader_on_full_disks_that_copy_on_write(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(refuse_writes_while, rig.data / "full"))
    saved = await fill(client, "saved", 5)
    assert await client.settle(PATIENCE)
    (rig.data / "full").touch()
    health = await until(client, lambda health: all(r.state != "unreachable" for r in health.replicas))
    rig.kill(*(replica.number for replica in health.replicas if replica.state == "leader"))
    try:
        assert await read(client, saved, timeout=5) == saved
    except LedgerUnavailable as error:
        raise BugShown(error) from None
