"""Real replicas whose disks fail a sync, rot or fill up, and what the operator is told."""

import asyncio
import errno
import os
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

from rbfoundry.ledger import election
from rbfoundry.net.ledger_client import LedgerUnavailable
from testbed.chaos.conditions import set_conditions, watch
from testbed.chaos.disks import Disk
from testbed.ledger.rig import ALL, read, write
from tests.ledger.disks import MIB, flip, free_as_written, never_compact, set_free
from tests.ledger.replicas import (
    PATIENCE,
    command,
    fill,
    keep_little_log,
    leader_of,
    rig,
    start_settled,
    trial,
    until,
)

__all__ = ["rig"]


@pytest.mark.parametrize("restarted", [False, True])
def test_nothing_acknowledged_after_a_failed_sync_is_lost_with_the_power(rig, restarted):
    disks = [Disk(folder) for folder in rig.folders]

    def start() -> None:
        for number, disk in zip(ALL, disks, strict=True):
            rig.start(number, prepare=partial(watch, disk.notes, disk.conditions))

    @trial
    async def run(rig, client):
        start()
        assert await client.settle(PATIENCE)
        saved = await fill(client, "before", 5)
        assert await client.settle(PATIENCE)
        for disk in disks:
            set_conditions(disk.conditions, failing_syncs=True)
        saved[b"struck"] = os.urandom(50_000)
        struck = asyncio.create_task(write(client, {b"struck": saved[b"struck"]}))
        await until(client, lambda health: sum(r.state == "disk fault" for r in health.replicas) >= 3)
        assert not struck.done()
        if restarted:
            rig.kill(*ALL)
        for disk in disks:
            set_conditions(disk.conditions)
        if restarted:
            start()
        await struck
        saved |= await fill(client, "after", 40)
        assert restarted or any("disk failed" in line for line in (await client.health()).warnings)
        rig.kill(*ALL)
        for disk in disks:
            disk.lose_unsynced()
        start()
        await client.ready(PATIENCE)
        assert await read(client, saved) == saved
        assert not list(rig.data.glob("*/set-aside-*"))

    run(rig)


def lend_until_set_aside(folder: Path, prepare) -> None:
    """Replica 1 wins the cold start, and no other stands before the disk of its first lender is set aside."""
    prepare()
    should_stand = election.should_stand

    def unless_early(own, reports, *, defer: bool) -> bool:
        may_stand = own.header.sender == 0 or any(folder.glob("set-aside-*"))
        return may_stand and should_stand(own, reports, defer=defer)

    election.should_stand = unless_early


@pytest.mark.parametrize("first", ["rebuild", "backup"])
@pytest.mark.parametrize("part", ["manifest", "footer"])
def test_a_lender_whose_disk_has_rotted_heals_itself_and_warns(rig, part, first):
    @trial
    async def run(rig, client):
        prepare = never_compact if part == "footer" else keep_little_log
        await start_settled(rig, client, *ALL, prepare=partial(lend_until_set_aside, rig.folders[1], prepare))
        saved = {}
        while any((folder / f"log-{1:020}").exists() for folder in rig.folders):
            saved |= await fill(client, f"{len(saved)}", 20, size=5000)
        assert await client.settle(PATIENCE)
        state = rig.folders[(lender := 2) - 1] / "state-0"
        if part == "footer":
            flip(oldest := min(state.glob("*.sst")), oldest.stat().st_size - 3)
        for file in state.glob("MANIFEST-*") if part == "manifest" else ():
            flip(file, 20)
        if first == "rebuild":
            rig.kill(empty := 3)
            rig.wipe(empty)
            await start_settled(rig, client, empty)
        assert (result := await command("backup", rig.data / "backup", *rig.options)).exit_code == 0, result
        await until(client, lambda _: any(rig.folders[lender - 1].glob("set-aside-*/reason.txt")))
        assert await client.settle(PATIENCE)
        assert await read(client, saved) == saved
        [warning] = [line for line in (await client.health()).warnings if "set aside" in line]
        assert warning.startswith(f"replica {lender} ")
        for aside in rig.folders[lender - 1].glob("set-aside-*"):
            shutil.rmtree(aside)
        assert not any("set aside" in line for line in (await client.health()).warnings)

    run(rig)


async def restart_with_three_disks_behind(rig, client) -> dict[bytes, bytes]:
    """Only replica 5 still holds what is returned, and it has just been restarted."""
    await start_settled(rig, client, *ALL)
    rig.kill(3)
    rig.copy_disk(3)
    await start_settled(rig, client, 3)
    rig.kill(1, 2)
    saved = await fill(client, "saved", 30)
    rig.kill(3, 4, 5)
    rig.put_back_old_disk(3)
    rig.start(1, 2, 3, 5)
    await until(client, lambda health: sum(replica.running for replica in health.replicas) == 4)
    return saved


@trial
async def test_attesting_gives_up_nothing_that_a_restarted_replica_holds(rig, client):
    saved = await restart_with_three_disks_behind(rig, client)
    refused = await command("attest", *rig.options, "--current", "1,2,3")
    assert (refused.exit_code, "replica 5 holds" in refused.output) == (2, True)
    assert (await command("attest", *rig.options, "--current", "1,2,3,5")).exit_code == 0
    assert await read(client, saved) == saved


@trial
async def test_a_replica_that_is_killed_again_and_again_is_reported(rig, client):
    await start_settled(rig, client, *ALL)
    for restarts in range(1, 4):
        assert not any("restarted" in line for line in (await client.health()).warnings)
        rig.kill(2)
        await start_settled(rig, client, 2)
        assert [replica.restarts for replica in (await client.health()).replicas] == [0, restarts, 0, 0, 0]
    assert "replica 2 has restarted 3 times in the last 10 minutes" in (await client.health()).warnings


@trial
async def test_as_disks_fill_verdicts_stop_first_and_queries_never(rig, client):
    set_free(file := rig.data / "free", 1 << 39)
    await start_settled(rig, client, *ALL, prepare=partial(free_as_written, file))
    saved, waiting = await fill(client, "saved", 5), []
    kinds = [(10, True), (50_000, False), (10, False)]
    steps = [
        (900 * MIB, "verdicts wait"),
        (40 * MIB, "large files wait"),
        (10 * MIB, "writes wait: the disk is full"),
    ]
    for step, (free, said) in enumerate(steps):
        set_free(file, free)
        await until(client, lambda health, said=said: said in health.explanation)
        size, bulk = kinds[step]
        waiting.append(asyncio.create_task(write(client, {b"waits %d" % step: bytes(size)}, bulk=bulk)))
        for size, bulk in kinds[step + 1 :]:
            assert await write(client, {b"passes %d %d" % (step, size): bytes(size)}, bulk=bulk) == 1
        assert await read(client, [b"waits %d" % step], wait=0.5) == {b"waits %d" % step: None}
        assert await read(client, saved) == saved
    assert await leader_of(client)
    assert not any(call.done() for call in waiting)
    set_free(file, 1 << 39)
    assert await asyncio.gather(*waiting) == [1, 1, 1]


def full_but_for_what_it_holds(folder: Path, flag: Path) -> None:
    """While the flag exists, the disk has only the room that this process has given up since."""
    write, usage = os.pwrite, shutil.disk_usage

    def held() -> int:
        opened = [Path("/proc/self/fd") / name for name in os.listdir("/proc/self/fd")]
        nameless = (
            f for f in opened if f.exists() and f.stat().st_nlink == 0 and folder in f.readlink().parents
        )
        return sum(file.stat().st_size for file in nameless)

    most = [0]

    def free() -> int:
        most[0] = max(most[0], now := held())
        return most[0] - now

    def measure(path):
        room = free()
        return SimpleNamespace(free=room, total=1 << 40) if flag.exists() else usage(path)

    def write_if_room(*arguments):
        if flag.exists() and not free():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return write(*arguments)

    shutil.disk_usage, os.pwrite = measure, write_if_room


@trial
async def test_queries_are_answered_on_disks_that_were_filled_to_the_last_byte(rig, client):
    for number, folder in zip(ALL, rig.folders, strict=True):
        rig.start(number, prepare=partial(full_but_for_what_it_holds, folder, rig.data / "full"))
    saved = await fill(client, "saved", 5)
    assert await client.settle(PATIENCE)
    await asyncio.sleep(1)  # Each measures its disk.
    (rig.data / "full").touch()
    rig.kill(await leader_of(client))
    assert await read(client, saved) == saved


def full_for_good(flag: Path) -> None:
    """While the flag exists, even a write into blocks that were set aside fails, as on a full Btrfs."""
    write, usage = os.pwrite, shutil.disk_usage

    def write_if_room(*arguments):
        if flag.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return write(*arguments)

    os.pwrite = write_if_room
    shutil.disk_usage = lambda path: SimpleNamespace(free=0, total=1 << 40) if flag.exists() else usage(path)


@trial
async def test_queries_wait_for_a_new_leader_on_full_disks_that_copy_on_write(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(full_for_good, rig.data / "full"))
    saved = await fill(client, "saved", 5)
    assert await client.settle(PATIENCE)
    (rig.data / "full").touch()
    # An election on the full disks may have left no leader. One that comes later can save no entry.
    health = await until(client, lambda health: all(r.state != "unreachable" for r in health.replicas))
    rig.kill(*(replica.number for replica in health.replicas if replica.state == "leader"))
    with pytest.raises(LedgerUnavailable):
        await read(client, saved, timeout=5)
    (rig.data / "full").unlink()
    assert await read(client, saved) == saved


@pytest.mark.parametrize("options", [[], ["--fail-a-flush"]])
def test_a_new_leader_answers_queries_while_another_program_takes_every_free_byte(tmp_path, options):
    if subprocess.run(["unshare", "-rm", "true"], check=False).returncode:
        pytest.skip("a small file system needs a mount namespace")
    program = [sys.executable, "-m", "testbed.ledger.full_disks", tmp_path, *options]
    subprocess.run(["unshare", "-rm", *program], check=True, cwd=Path(__file__).parents[3])


@trial
async def test_one_full_disk_holds_nothing_back_even_at_the_leader(rig, client):
    for number in ALL:
        set_free(rig.data / f"free-{number}", 1 << 39)
        rig.start(number, prepare=partial(free_as_written, rig.data / f"free-{number}"))
    leader = (await until(client, lambda health: health.margin == 2 and health.available)).leader
    set_free(rig.data / f"free-{leader}", 0)
    health = await until(client, lambda health: health.replicas[leader - 1].free_bytes == 0)
    assert any(f"replica {leader} has only 0 MiB" in warning for warning in health.warnings)
    await fill(client, "saved", 5)
    assert await write(client, {b"bulk": b""}, bulk=True) == 1
