"""A migration that is refused or cut short leaves the folder to the earlier release."""

import os
import shutil
import socket
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from rbfoundry.controller.group import Group
from rbfoundry.controller.storage.disk import FORMAT, format_of
from rbfoundry.controller.upgrade import taking
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import locked
from testbed.record_controllers import RELEASES
from tests.controller.migration.upgraded import ARCHIVE, Upgraded, assert_refused, logged

EARLIER = [(release, ".") for release in RELEASES.values()]
every_format = pytest.mark.parametrize(("release", "stage"), [*EARLIER, ("0.7.0", "uneven")])


@every_format
async def test_a_refused_start_changes_no_byte(release, stage):
    unconfirmed = "b" if release == "0.7.0" else "a"
    group = Upgraded(release, stage, sources="ace" if release == "0.7.0" else "bcd")
    for file in None, ARCHIVE:
        await assert_refused(group.node(unconfirmed, archive=file), "unconfirmed.*run the group with that")
    await assert_refused(group.node("c", group.stage / "b"), "belongs to b")
    await assert_refused(group.node("b", first_start=True), "not a first start")
    name = "a" if release == "0.7.0" else "b"  # b was killed, so its files have commits to recover
    node = group.node(name)
    node.required_position = 999
    await assert_refused(node, "position")
    with socket.create_server(("127.0.0.1", 0)) as taken:
        await assert_refused(group.node(name, listening=f"127.0.0.1:{taken.getsockname()[1]}"), "in use")
    with locked(group.stage / name):
        await assert_refused(group.node(name), "another controller is running")
    async with group.node(name, archive=ARCHIVE):
        pass
    with pytest.raises(InputError, match="not a first start"):
        await group.node(name, first_start=True).__aenter__()


@pytest.mark.parametrize("fields", [None, {}, {"force": True}, {"archive": bytes(32)}])
async def test_the_files_must_close_the_old_epochs_and_name_the_archive(fields):
    group = Upgraded("0.7.0", "level")
    last, signer = group.group.certificate, group.group.keyring.operator()
    others = (
        [replace(last, **{"force": False, "archive": None} | fields).signed(signer)]
        if fields is not None
        else []
    )
    group.group = Group.of([*group.before.chain, *others])
    await assert_refused(group.node("a"), "make its archive with `rbfoundry archive`, and sign")


@pytest.mark.parametrize("release", RELEASES.values())
async def test_a_database_that_an_earlier_release_has_open_is_left_as_it_is(release):
    group = Upgraded(release)
    with closing(
        sqlite3.connect("c/history.db")
    ) as earlier:  # All that releases before 0.5.0 had for a lock.
        earlier.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT")
        with pytest.raises(InputError, match="another controller is running"):
            await group.node("c", archive=ARCHIVE).__aenter__()
    assert format_of(Path("c/history.db")) < FORMAT


FIRST_ENTRY = "WHERE key = (SELECT min(key) FROM rows WHERE key > x'6c')"


@pytest.mark.parametrize(
    ("release", "damage"),
    [
        ("0.7.0", f"UPDATE rows SET value = value || x'00' {FIRST_ENTRY}"),
        ("0.7.0", f"UPDATE rows SET key = x'6d' || key {FIRST_ENTRY}"),
        ("0.5.0", "UPDATE small SET key = x'6d' || key WHERE key = x'6c0000000000000002'"),
        ("0.5.0", "UPDATE large SET value = CAST(replace(value, 'open', 'shut') AS BLOB)"),
        (
            "0.4.0",
            "UPDATE large SET value = CAST(replace(value, 'file 3', 'file 4') AS BLOB) WHERE key < x'63'",
        ),
        ("0.4.0", "DELETE FROM large"),
        ("0.3.0", "UPDATE log SET tag = 7"),
        ("0.3.0", "DROP TABLE log"),
    ],
)
async def test_a_damaged_folder_is_neither_converted_nor_archived(release, damage):
    group = Upgraded(release, "level" if release == "0.7.0" else ".")
    with closing(sqlite3.connect(group.stage / "c/history.db")) as db, db:
        db.execute(damage)
    await assert_refused(group.node("c"), "is damaged, and has not been converted")
    group.group = group.before
    with pytest.raises(InputError, match="is damaged"):
        group.make(Path("other"), "c")


@pytest.mark.parametrize(("release", "stage"), [("0.3.0", "."), ("0.5.0", "."), ("0.7.0", "uneven")])
async def test_a_migration_that_is_killed_at_any_step_can_be_run_again(release, stage, monkeypatch):
    group, results = Upgraded(release, stage), []
    monkeypatch.setattr(taking, "_COMMIT_BYTES", 1_500_000)
    for step in range(1000):
        shutil.copytree(group.stage / "b", "copy")
        if not (child := os.fork()):
            _migrate_until(step, group.node("b", "copy", archive=ARCHIVE))
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        was_converted = format_of(Path("copy/history.db")) == FORMAT
        async with group.node("b", "copy", archive=ARCHIVE) as node:
            events = await logged(node)
        # The positions of what the archive adds are random.
        results.append((was_converted, [replace(each, position=0) for each in events]))
        shutil.rmtree("copy")
        if status != 9:
            break
    assert (status, step > 10, results[0][0], results[-2][0]) == (0, True, False, True)
    assert all(events == results[-1][1] for _, events in results)


def _migrate_until(steps, node):
    """In a child process, which ends without any cleaning up just before that call."""
    left, status = iter(range(steps)), 1

    def counted(function):
        return lambda *given, **named: os._exit(9) if next(left, None) is None else function(*given, **named)

    try:
        for name in "fsync", "fdatasync", "rename", "unlink", "rmdir":
            setattr(os, name, counted(getattr(os, name)))
        node.open_store(Path("copy")).close()
        status = 0
    finally:
        os._exit(status)
