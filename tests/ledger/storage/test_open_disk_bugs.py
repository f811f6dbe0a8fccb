"""Open bugs of real replicas whose disks are rolled back or full."""

import errno
import os
from contextlib import suppress
from functools import partial

from rbfoundry.net.ledger_client import LedgerUnavailable
from testbed.ledger.rig import ALL, read
from tests.ledger.replicas import PATIENCE, fill, rig, start_settled, trial, until
from tests.open_bugs import BugShown, expect, open_bug

__all__ = ["rig"]


@open_bug("three-rolled-back-disks")
@trial
async def test_a_disk_that_is_rolled_back_beside_two_lost_ones_never_denies_a_saved_record(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(3), rig.copy_disk(3)
    await start_settled(rig, client, 3)
    rig.kill(4, 5)
    saved = await fill(client, "saved", 5)
    rig.kill(1, 2, 3), rig.wipe(1), rig.wipe(2), rig.put_back_old_disk(3)
    rig.start(*ALL)
    with suppress(LedgerUnavailable):  # To wait for an operator would be right.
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
