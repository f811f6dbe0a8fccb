"""A disk is set aside only for its own damage, and no passing error keeps a replica out."""

import asyncio
import errno
import gc
import itertools
import os
import shutil
import signal
import subprocess
import sys
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

import rbfoundry
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import START, DiskUnusable, Entry, History, Identity, Meta, Position, Ticket
from rbfoundry.ledger.leadership import Leadership
from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.messages import Ack, Append, Header, Status
from rbfoundry.ledger.seats import Roster
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage import table, volume
from rbfoundry.ledger.storage.restore import restore
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.net.credentials import Role
from rbfoundry.replica import snapshots
from rbfoundry.system import durable
from testbed.chaos.conditions import set_conditions, watch
from testbed.chaos.disks import Disk
from testbed.ledger.memory import MemoryDisk, MemoryLog
from testbed.ledger.rig import ALL, Rig, obey_cuts, read
from testbed.ledger.world import fixed_book
from tests.ledger.disks import MIB, filled_folder, flip, free_as_written, set_free
from tests.ledger.replicas import (
    PATIENCE,
    assert_silent,
    command,
    fill,
    keep_little_log,
    never_flush,
    rig,
    start_settled,
    trial,
    until,
)

__all__ = ["rig"]

OPENS_AFTER_ITS_INSTALLATION_IS_GONE = """
import shutil, sys
from pathlib import Path
from rbfoundry.ledger.storage import volume
assert volume.__file__.startswith(sys.argv[1])
shutil.rmtree(sys.argv[1])
volume.Volume(Path(sys.argv[2])).begin_scrub()
"""


def test_a_folder_opens_after_the_installation_has_been_removed(tmp_path):
    package, copy = Path(rbfoundry.__file__).parent, tmp_path / "installation"
    for part in ("ledger", "core", "system"):
        shutil.copytree(package / part, copy / "rbfoundry" / part)
    shutil.copy(package / "__init__.py", copy / "rbfoundry")
    arguments = OPENS_AFTER_ITS_INSTALLATION_IS_GONE, copy, filled_folder(tmp_path / "data")
    subprocess.run([sys.executable, "-c", *arguments], env=os.environ | {"PYTHONPATH": str(copy)}, check=True)


@pytest.mark.parametrize("cause", [errno.EMFILE, errno.EACCES, errno.EIO])
def test_a_file_that_cannot_be_read_just_now_is_no_damage(cause):
    said = f"Corruption: IO error: While open a file for random read: 000012.sst: {os.strerror(cause)}"
    assert isinstance(table._translated(Exception(said)), OSError)


def test_a_file_that_opens_at_the_second_try_is_no_damage():
    said = "Invalid argument: Direct I/O is not supported by the specified DB."
    assert isinstance(table._translated(Exception(said)), OSError)


@pytest.mark.parametrize(
    "said",
    [
        "NotFound: ",
        "Invalid argument: wal_dir not found: state-0",
        "Invalid argument: Found options incompatible with filesystem: IO error: Connection timed out",
    ],
)
def test_a_folder_that_cannot_be_listed_just_now_is_no_damage(said):
    assert isinstance(table._translated(Exception(said)), OSError)


def test_a_table_that_the_database_fails_to_find_is_not_made_anew(tmp_path, monkeypatch):
    """RocksDB takes a refusal to look for CURRENT for its absence. Here the file is away for that moment."""
    first, current, opening = RocksTable(tmp_path), tmp_path / "CURRENT", table.rocksdict.Rdict
    first.write({b"key": b"value"})
    first.close()
    content = current.read_bytes()
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(table.rocksdict, "Rdict", lambda *arguments: current.unlink() or opening(*arguments))
        RocksTable(tmp_path)
    assert not current.exists()
    current.write_bytes(content)
    with closing(RocksTable(tmp_path)) as again:
        assert again.get(b"key") == b"value"


@pytest.mark.parametrize("way", ["scan", "verify", "suspended scan"])
def test_a_table_opens_again_while_the_error_that_closed_it_is_alive(tmp_path, way):
    first = RocksTable(tmp_path)
    first.write({b"%06d" % number: os.urandom(100) for number in range(5000)})
    first.flush(wait=True)
    flip(file := next(tmp_path.glob("*.sst")), file.stat().st_size // 2)
    if way == "suspended scan":
        next(kept := first.scan(b""))
    else:
        with pytest.raises(DiskUnusable) as kept:
            list(first.scan(b"")) if way == "scan" else first.verify(b"", 1 << 30)
    first.close()
    RocksTable(tmp_path).close()
    assert kept


def fail_once(function: str) -> None:
    """The first switch to a snapshot fails, or the first making of a folder."""
    gc.disable()
    module = volume if function == "install" else durable
    sync_path = module.sync_path

    def failing(path: Path) -> None:
        module.sync_path = sync_path
        raise OSError(errno.EIO, "Input/output error")

    module.sync_path = failing


@pytest.mark.parametrize("function", ["install", "make_folder"])
def test_a_replacement_rejoins_after_one_failed_sync(rig, function):
    @trial
    async def run(rig, client):
        await trimmed(rig, client)
        rig.kill(2), rig.wipe(2)
        await start_settled(rig, client, 2, prepare=partial(fail_once, function))
        assert any("disk failed" in line for line in (await client.health()).warnings)
        assert not list(rig.data.glob("*/set-aside-*"))

    run(rig)


async def trimmed(rig, client, prepare=keep_little_log) -> dict[bytes, bytes]:
    await start_settled(rig, client, *ALL, prepare=prepare)
    saved = {}
    while any((folder / f"log-{1:020}").exists() for folder in rig.folders):
        saved |= await fill(client, f"{len(saved)}", 20, size=5000)
    return saved


def hold_loans(flag: Path, step: str) -> None:
    """While `flag` exists, the first replica at this step of lending stops. No transfer times out."""
    keep_little_log()
    snapshots.TRANSFER_SECONDS = 3600
    serve = getattr(snapshots.Lender, step)

    def stop_first(*arguments):
        if flag.exists():
            flag.unlink()
            os.kill(os.getpid(), signal.SIGSTOP)
        return serve(*arguments)

    setattr(snapshots.Lender, step, stop_first)


@pytest.mark.parametrize("step", ["lend", "read"])
def test_a_copy_from_a_leader_that_falls_silent_is_taken_from_the_next(rig, step):
    @trial
    async def run(rig, client):
        saved = await trimmed(rig, client, prepare := partial(hold_loans, flag := rig.data / "stop", step))
        rig.kill(2), rig.wipe(2)
        saved |= await fill(client, "later")
        flag.touch()
        rig.start(2, prepare=prepare)
        await until(client, lambda health: not flag.exists() and health.replicas[1].recovered)
        assert await read(client, saved) == saved

    run(rig)


@trial
async def test_a_replica_without_room_for_a_copy_says_so_and_goes_on_once_it_has(rig, client):
    await trimmed(rig, client)
    rig.kill(2), rig.wipe(2)
    set_free(file := rig.data / "free", MIB)
    rig.start(2, prepare=partial(free_as_written, file))
    await until(client, lambda health: any("to copy the leader's state" in line for line in health.warnings))
    set_free(file, 1 << 39)
    await until(client, lambda health: health.margin == 2)


@trial
async def test_a_replica_whose_own_state_takes_the_room_for_a_copy_is_filled(rig, client):
    saved = await trimmed(rig, client) | await fill(client, "large", 60, size=200_000)
    assert await client.settle(PATIENCE)
    rig.kill(2, signal_number=signal.SIGTERM)
    saved |= await fill(client, "missed")
    last = max(file.name for file in rig.data.glob("replica-*/log-*"))
    while any(min(folder.glob("log-*")).name <= last for folder in rig.folders if folder != rig.folders[1]):
        saved |= await fill(client, os.urandom(8).hex())
    rig.start(2, prepare=partial(free_once_gone, rig.folders[1], "state-0"))
    health = await until(client, lambda health: health.margin == 2 or "to copy" in health.explanation)
    assert health.margin == 2 and (rig.folders[1] / "state-2").exists()
    rig.kill(*ALL, signal_number=signal.SIGTERM)
    with closing(volume.Volume(rig.folders[1])) as filled:
        assert {key: filled.table.get(key) for key in saved} == saved


@trial
async def test_a_replica_that_makes_room_goes_on_though_two_machines_are_lost_meanwhile(rig, client):
    saved = await trimmed(rig, client, partial(stop_before_making_room, rig.data))
    saved |= await fill(client, "large", 60, size=200_000)
    assert await client.settle(PATIENCE)
    (rig.data / "cut-2").touch()
    saved |= await fill(client, "missed")
    last = max(file.name for file in rig.data.glob("replica-*/log-*"))
    while any(min(folder.glob("log-*")).name <= last for folder in rig.folders if folder != rig.folders[1]):
        saved |= await fill(client, os.urandom(8).hex())
    (rig.data / "cramped").touch(), (rig.data / "cut-2").unlink()
    async with asyncio.timeout(PATIENCE):
        while (rig.data / "cramped").exists():
            await asyncio.sleep(0.02)
    rig.kill(4, 5)
    rig.send_signal(2, signal.SIGCONT)
    saved |= await fill(client, "later", 1)
    assert await read(client, saved) == saved and (rig.folders[1] / "state-2").exists()


def test_a_leader_starts_again_with_a_follower_that_has_emptied_its_disk():
    (log := MemoryLog()).append([Entry(5, b"")] * 9)
    leading, header = Leadership(0, log, {1: 7}), Header(1, 7, None, 5, Status.RECOVERED)
    leading.acknowledge(Ack(header, 1, synced=6, resend_from=None))
    leading.acknowledge(Ack(header, 2, synced=0, resend_from=1))
    assert next(leading.appends(header, 9, b"", (), Roster()))[1].previous == START


def stop_before_making_room(data: Path) -> None:
    """Replica 2 lacks room while the file `cramped` exists, and stops just before it makes some."""
    keep_little_log(), obey_cuts(data)
    flag, discard = data / "cramped", volume.Volume.discard

    def stop_first(own: volume.Volume) -> None:
        flag.unlink()
        os.kill(os.getpid(), signal.SIGSTOP)
        discard(own)

    volume.Volume.discard = stop_first
    shutil.disk_usage = lambda folder: SimpleNamespace(
        free=12 * MIB if folder.name == "replica-2" and flag.exists() else 1 << 39, total=1 << 40
    )


@trial
async def test_a_set_aside_folder_that_takes_the_room_for_a_copy_is_kept_until_it_is_moved(rig, client):
    await trimmed(rig, client), await fill(client, "large", 60, size=200_000)
    assert await client.settle(PATIENCE)
    rig.kill(2, signal_number=signal.SIGTERM)
    (rig.folders[1] / layout.META_FILE).write_text("rot")
    rig.start(2, prepare=partial(free_once_gone, rig.folders[1], "set-aside-*"))
    health = await until(client, lambda health: health.margin == 2 or "to copy" in health.explanation)
    assert health.margin == 1 and "moving a set-aside folder" in health.explanation
    (aside,) = rig.folders[1].glob("set-aside-*")
    assert any(aside.glob("log-*")) and any(aside.glob("state-*/*.sst"))
    aside.rename(rig.data / "elsewhere")
    await until(client, lambda health: health.margin == 2)


@trial
async def test_a_replica_whose_damaged_folder_takes_the_room_for_a_copy_is_filled(rig, client):
    await trimmed(rig, client), await fill(client, "large", 60, size=200_000)
    rig.kill(2, signal_number=signal.SIGTERM)
    (rig.folders[1] / layout.FLOOR_FILE).write_text("rot")
    rig.start(2, prepare=partial(free_once_gone, rig.folders[1], "set-aside-*/log-*"))
    health = await until(client, lambda health: health.margin == 2 or "to copy" in health.explanation)
    assert health.margin == 2 and "was set aside" in health.explanation


@pytest.mark.parametrize(
    ("identity", "may_yield", "is_kept"),
    [(("a", 1), True, False), (("a", 1), False, True), (("a", 0), True, True), (("b", 1), True, True)],
    ids=["damaged", "differing", "fenced", "foreign"],
)
def test_only_a_disk_that_was_set_aside_for_damage_yields_its_room(tmp_path, identity, may_yield, is_kept):
    layout.write_label(tmp_path, layout.Label(meta=Meta(Identity(*identity), blank=False)))
    (tmp_path / f"log-{1:020}").touch()
    layout.set_aside(tmp_path, "why", may_yield=may_yield)
    assert (not layout.dispensable(tmp_path, Identity("a", 1))) == is_kept


def free_once_gone(folder: Path, pattern: str) -> None:
    """Until then there is too little room for a state of 12 MB."""
    shutil.disk_usage = lambda _: SimpleNamespace(
        free=12 * MIB if any(folder.glob(pattern)) else 1 << 39, total=1 << 40
    )


@pytest.mark.parametrize("steps", range(12))
def test_a_folder_that_is_being_emptied_opens_as_it_was_or_as_one_that_missed_all(tmp_path, steps):
    def failing(call):
        def counted(*arguments, **options):
            if next(calls) >= steps:
                raise OSError(errno.EIO, "stopped")
            return call(*arguments, **options)

        return counted

    folder, calls = filled_folder(tmp_path / "data"), itertools.count()
    with closing(volume.Volume(folder)) as old, pytest.MonkeyPatch.context() as patch, suppress(OSError):
        meta, last = old.meta, old.log.last
        for name in ("fsync", "replace", "unlink", "rmdir"):
            patch.setattr(os, name, failing(getattr(os, name)))
        old.discard()
    with closing(volume.Volume(folder)) as new:
        assert (new.meta, new.copied) == (meta, False) and new.log.last in (last, START)


def test_an_emptied_folder_is_not_restored_as_an_empty_ledger(tmp_path):
    with closing(volume.Volume(folder := filled_folder(tmp_path / "data"))) as old:
        old.discard()
    with pytest.raises(InputError, match="emptied to make room"):
        restore(folder, tmp_path / "new", b"")


@trial
async def test_an_old_log_under_a_later_floor_is_set_aside(rig, client):
    await start_settled(rig, client, *ALL, prepare=never_flush)
    saved = await fill(client, "saved", 3)
    await until(client, lambda health: len({replica.applied for replica in health.replicas}) == 1)
    rig.kill(2)
    with closing(volume.Volume(rig.folders[1])) as old:
        old.log.truncate(old.floor - 1)
        old.log.append([Entry(0, b"")])  # What a deposed leader had logged in that place.
    await start_settled(rig, client, 2)
    rig.kill(*ALL, signal_number=signal.SIGTERM)
    with closing(volume.Volume(rig.folders[1])) as filled:
        assert {key: filled.table.get(key) for key in saved} == saved
    assert "differs from the leader's" in layout.last_set_aside(rig.folders[1])


@pytest.mark.parametrize(("view", "goes_on"), [(2, True), (1, False)])
def test_after_a_disk_error_an_incarnation_does_not_go_on_with_an_old_log_under_its_floor(view, goes_on):
    def incarnation(name: int, view: int) -> Machine:
        disk = MemoryDisk(Meta(Identity("ledger"), 2, blank=False))
        disk.log.append([Entry(view, b"")])
        disk.log.synced = 1
        return Machine(0, name, disk, 1, fixed_book(disk.meta.origin))

    earlier, later = incarnation(1, 2), incarnation(2, view)
    earlier.status = Status.RECOVERED
    earlier.flush()
    later.resume(earlier.memory())
    assert (later.status is Status.RECOVERED) == goes_on


def incarnation_on_disk(name: int, entries: int, *, view: int = 6, blank: bool = False) -> Machine:
    disk = MemoryDisk(Meta(Identity("ledger"), view, blank=blank))
    disk.log.append([Entry(6, b"")] * entries)
    disk.log.synced = entries
    return Machine(0, name, disk, 0, fixed_book(disk.meta.origin))


def hear_leader(machine: Machine, after: int, entries: int, head: int, *, vouched: bool = False) -> Status:
    """The leader of view 6 sends entries to incarnation 1, and they are synced."""
    electors = 1 if vouched else 7, 9, 9, 9, 9
    header = Header(1, 9, Identity("ledger"), 6, Status.RECOVERED, cold_start=6, electors=electors)
    previous, sent = Position(6, after) if after else START, [Entry(6, b"")] * entries
    machine.receive(
        Append(header, 1, head, previous, sent, 0, head, False, ticket=Ticket(9, 1), runs=History().runs)
    )
    machine.log.synced = machine.log.last.op
    machine.flush()
    return machine.status


@pytest.mark.parametrize("blank", [False, True])
@pytest.mark.parametrize("emptied", [False, True])
def test_an_incarnation_that_is_catching_up_goes_on_and_recovers_from_its_leader_alone(emptied, blank):
    earlier = incarnation_on_disk(1, 0, blank=blank)
    assert hear_leader(earlier, 0, 2, head=4, vouched=True) is Status.CATCHING_UP
    if emptied:
        earlier.release_log()
    later = incarnation_on_disk(2, held := 0 if emptied else 2, blank=blank)
    later.resume(earlier.memory())
    later.flush()
    assert (later.incarnation, later.status) == (1, Status.CATCHING_UP)
    assert hear_leader(later, held, 4 - held, head=5, vouched=True) is Status.CATCHING_UP
    assert hear_leader(later, 4, 1, head=6, vouched=True) is Status.RECOVERED


@pytest.mark.parametrize("disk", [{"entries": 1}, {"entries": 2, "view": 5}, {"entries": 2, "blank": True}])
def test_an_incarnation_that_is_catching_up_ends_if_its_disk_has_lost_something(disk):
    earlier, later = incarnation_on_disk(1, 0), incarnation_on_disk(2, **disk)
    assert hear_leader(earlier, 0, 2, head=4, vouched=True) is Status.CATCHING_UP
    later.resume(earlier.memory())
    assert (later.incarnation, later.status) == (2, Status.DOUBTFUL)


def test_an_incarnation_that_goes_on_is_not_called_current_until_it_has_what_it_missed():
    earlier, later = incarnation_on_disk(1, 0), incarnation_on_disk(2, 2)
    assert hear_leader(earlier, 0, 2, head=2, vouched=True) is Status.RECOVERED
    later.resume(earlier.memory())
    assert hear_leader(later, 2, 1, head=4, vouched=True) is Status.RECOVERED and not later.is_current
    hear_leader(later, 3, 1, head=5, vouched=True)
    assert later.is_current


def deposed(name: int, disk: MemoryDisk) -> Machine:
    """Of its four entries, the leader of view 7 has only two."""
    disk.log.append([Entry(6, b"")] * 4)
    disk.log.synced = 4
    machine = Machine(0, name, disk, 0, fixed_book(disk.meta.origin))
    machine.status = Status.RECOVERED
    machine.flush()
    return machine


@pytest.mark.parametrize("left", [4, 3, 2, 1])
def test_an_incarnation_goes_on_after_a_disk_error_while_it_drops_entries_that_were_never_saved(left):
    earlier = deposed(1, disk := MemoryDisk(Meta(Identity("ledger"), 6, blank=False)))
    disk.log.truncate = lambda _: os.close(-1)
    header = Header(2, 9, Identity("ledger"), 7, Status.RECOVERED)
    with pytest.raises(OSError):
        earlier.receive(Append(header, 1, 1, Position(6, 2), [Entry(7, b"")], 0, 3, False, b""))
    later = incarnation_on_disk(2, left, view=7)
    later.resume(earlier.memory())
    assert later.status is (Status.RECOVERED if left >= 2 else Status.DOUBTFUL)


@pytest.mark.parametrize(
    ("snapshot", "left", "goes_on"),
    [
        (Position(7, 3), "the snapshot", True),
        (Position(7, 4), "the snapshot", True),
        (Position(7, 3), 4, True),
        (Position(7, 3), 1, False),
        (Position(6, 2), 3, False),
        (Position(7, 9), 3, False),
    ],
)
def test_an_incarnation_goes_on_after_a_disk_error_while_a_snapshot_replaces_such_entries(
    snapshot, left, goes_on
):
    earlier = deposed(1, disk := MemoryDisk(Meta(Identity("ledger"), 7, blank=False)))
    earlier.restoring(snapshot)
    disk.log.fit(snapshot) if left == "the snapshot" else disk.log.truncate(left)
    later = Machine(0, 2, disk, 0, fixed_book(disk.meta.origin))
    later.resume(earlier.memory())
    assert (later.status is Status.RECOVERED) == goes_on


@pytest.mark.parametrize("meanwhile", ["nothing", "an old copy is put back"])
def test_with_two_machines_lost_a_third_rejoins_after_a_disk_error(rig, meanwhile):
    disk = Disk(rig.folders[2])

    @trial
    async def run(rig, client):
        rig.start(1, 2, 4, 5)
        await start_settled(rig, client, 3, prepare=partial(watch, disk.notes, disk.conditions))
        rig.kill(1, 2)
        await fill(client, "earlier", 1)
        kept = {file: file.read_bytes() for file in disk.folder.iterdir() if file.is_file()}
        saved = await fill(client, "saved", 5)
        set_conditions(disk.conditions, failing_syncs=True)
        struck = asyncio.create_task(fill(client, "struck", 1))
        await until(client, lambda health: health.replicas[2].state == "disk fault")
        if meanwhile == "nothing":
            set_conditions(disk.conditions)
        else:
            rig.send_signal(3, signal.SIGSTOP)
            shutil.rmtree(disk.folder / "state-0")
            for file, content in kept.items():
                file.write_bytes(content)
            set_conditions(disk.conditions)
            rig.send_signal(3, signal.SIGCONT)
            await until(client, lambda health: health.replicas[2].state == "recovering")
            await assert_silent(client)
            rig.start(1, 2)
        saved |= await struck
        assert await read(client, saved) == saved

    run(rig)


@trial
async def test_a_process_whose_address_has_gone_to_a_replacement_says_so(rig, client):
    await start_settled(rig, client, *ALL)
    with Rig(rig.data / "other") as old:
        old.addresses = [(old if number == 4 else rig).addresses[number - 1] for number in ALL]
        old.credentials = rig.credentials
        old.start(4)
        with closing(old.client()) as beside:
            await until(beside, lambda health: "has taken its place" in (health.replicas[3].problem or ""))
    assert "taken its place" not in (await client.health()).explanation


@trial
async def test_two_machines_are_replaced_under_new_addresses_if_the_other_three_restart_together(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "before", 5)
    rig.kill(1, 2), rig.wipe(1, 2)
    with Rig(rig.data / "other") as spare:
        rig.addresses = [*spare.addresses[:2], *rig.addresses[2:]]
        rig.start(1, 2)
        saved |= await fill(client, "meanwhile", 5)
        rig.kill(3, 4, 5)
        with closing(rig.client()) as informed:
            await start_settled(rig, informed, 3, 4, 5)
            rig.kill(3, 4)
            saved |= await fill(informed, "after", 5)
            assert await read(informed, saved) == saved
    assert not list(rig.data.glob("*/set-aside-*"))


def test_a_disk_that_fails_again_before_it_is_filled_leaves_no_second_folder(tmp_path):
    folder = filled_folder(tmp_path)
    kept = layout.set_aside(folder, "the first")
    for _ in range(3):
        volume.Volume(folder).close()
        layout.set_aside(folder, "a later one")
    assert list(folder.iterdir()) == [kept]
    assert "the first" in layout.last_set_aside(folder)


def test_a_disk_whose_setting_aside_was_interrupted_ends_up_in_one_folder(tmp_path, monkeypatch):
    folder = filled_folder(tmp_path)
    names = {path.name for path in folder.iterdir()}
    with monkeypatch.context() as failing, pytest.raises(OSError):
        failing.setattr(layout, "sync_path", lambda _: os.close(-1))
        layout.set_aside(folder, "why")
    assert {path.name for path in layout.set_aside(folder, "why").iterdir()} == names | {"reason.txt"}


def full_as_written(file: Path) -> None:
    """With no free space, a flush fails."""
    free_as_written(file)
    flush = RocksTable.flush
    RocksTable.flush = lambda own, wait: flush(own, wait=wait) if int(file.read_text()) else os.close(-1)


@trial
async def test_a_backup_of_full_disks_is_refused_and_reads_go_on(rig, client):
    set_free(file := rig.data / "free", 1 << 39)
    await start_settled(rig, client, *ALL, prepare=partial(full_as_written, file))
    saved = await fill(client, "saved", 5)
    set_free(file, MIB)
    await until(client, lambda health: all(replica.free_bytes == MIB for replica in health.replicas))
    set_free(file, 0)
    result = await command("backup", rig.data / "backup", *rig.options)
    assert (result.exit_code, "too full" in result.output) == (1, True)
    assert all(replica.recovered for replica in (await client.health()).replicas)
    assert await read(client, saved) == saved


@pytest.mark.parametrize("name", ["lent-0123456789abcdef", "lent-to-scrub"])
@pytest.mark.parametrize("unfinished", ["", ".tmp"])
def test_a_copy_that_a_killed_replica_left_goes_at_the_next_opening(tmp_path, name, unfinished):
    folder = filled_folder(tmp_path)
    shutil.copytree(folder / "state-0", folder / f"{name}{unfinished}")
    volume.Volume(folder).close()
    assert not list(folder.glob("lent-*"))


def end_loans_soon(file: Path) -> None:
    free_as_written(file)
    snapshots.IDLE_LOAN_SECONDS = 0.1


@trial
async def test_an_idle_loan_ends_while_the_disks_are_full(rig, client):
    set_free(file := rig.data / "free", 10 * MIB)
    await start_settled(rig, client, *ALL, prepare=partial(end_loans_soon, file))
    with closing(rig.client(Role.OPERATOR)) as operator:
        loan = await snapshots.Borrower(operator.channels[0]).borrow(0)
    await until(client, lambda _: not (rig.folders[0] / loan.name).exists())


def test_an_operators_own_files_in_a_replicas_folder_are_left_alone(tmp_path):
    folder = filled_folder(tmp_path)
    strays = [folder / name for name in ("log-archive", "state-2027-notes", "lent-to-bob", "log-notes.txt")]
    for stray in strays:
        stray.touch() if stray.suffix else stray.mkdir()
    volume.Volume(folder).close()
    layout.set_aside(folder, "why")
    assert all(stray.exists() for stray in strays)


def test_two_links_to_lost_disks_make_way_and_three_are_named(tmp_path):
    folders = layout.format_ledger(tmp_path)
    for folder in folders[:3]:
        shutil.rmtree(folder)
        folder.symlink_to(tmp_path / f"lost-{folder.name}")
    with pytest.raises(InputError, match="replica-1, replica-2, replica-3 lead nowhere"):
        layout.require_data_folder(tmp_path)
    (tmp_path / "lost-replica-3").mkdir()
    for folder in layout.prepare_ledger(tmp_path):
        os.close(layout.lock(folder))
