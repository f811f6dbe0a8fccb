"""A migration that is refused or cut short leaves the folder to the earlier release."""

import os
import shutil
import socket
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from rbfoundry.controller.disk import FORMAT, format_of
from rbfoundry.controller.upgrade import migration
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import locked
from testbed.record_controllers import RELEASES
from tests.controller.migration.upgraded import ARCHIVE, Recorded, Upgraded, files_in, logged

EARLIER = [(release, ".") for release in RELEASES.values()]
every_format = pytest.mark.parametrize(("release", "stage"), [*EARLIER, ("0.7.0", "uneven")])


async def assert_refused(node, refusal):
    before = files_in(node.folder)
    with pytest.raises(InputError, match=refusal):
        await node.__aenter__()
    assert files_in(node.folder) == before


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
    async with group.node(name):
        pass
    with pytest.raises(InputError, match="not a first start"):
        await group.node(name, first_start=True).__aenter__()


@pytest.mark.parametrize("fields", [{}, {"force": True}, {"archive": bytes(32)}])
async def test_the_files_must_close_the_old_epochs_and_name_the_archive(fields):
    group = Recorded("0.7.0", "level")
    group.sign(**fields)
    await assert_refused(group.node("a"), "make its archive, and sign")


async def test_a_folder_of_0_7_0_refuses_another_group_with_the_same_names():
    group = Upgraded("0.7.0", "level")
    group.sign(after=None, archive=group.made.digest)
    await assert_refused(
        group.node("a", archive=ARCHIVE), "ran an epoch 1 that this group file does not have"
    )


@pytest.mark.parametrize("release", RELEASES.values())
@pytest.mark.parametrize("follows", [(), ("0" * 32,)], ids=["signed as by 0.6.0", "other keys"])
async def test_an_older_folder_refuses_another_group_before_and_after_its_migration(release, follows):
    ours = Upgraded(release)
    other = Recorded(release)
    other.sign(follows=follows, archive=bytes(32))
    await assert_refused(other.node("c"), "these files do not follow")
    async with ours.node("c"):
        pass
    with pytest.raises(InputError, match="belongs to another group"):
        await other.node("c").__aenter__()


async def test_a_folder_that_cannot_tell_its_group_goes_by_the_archive_that_was_made_from_it():
    group = Upgraded("0.3.0")
    group.group = group.before
    group.sign(follows=(), archive=group.made.digest)
    await assert_refused(group.node("b"), "archive with this folder too")
    async with group.node("b", archive=ARCHIVE) as node:
        assert await logged(node)


@pytest.mark.parametrize("damage", ["value = value || x'00'", "key = x'6d' || key"])
async def test_a_damaged_folder_of_0_7_0_is_not_converted(damage):
    group = Upgraded("0.7.0", "level")
    with closing(sqlite3.connect("level/a/history.db")) as db, db:
        db.execute(f"UPDATE rows SET {damage} WHERE key = (SELECT min(key) FROM rows WHERE key > x'6c')")
    await assert_refused(group.node("a"), "is damaged, and has not been converted")


@pytest.mark.parametrize(("release", "stage"), [("0.3.0", "."), ("0.5.0", "."), ("0.7.0", "uneven")])
async def test_a_migration_that_is_killed_at_any_step_can_be_run_again(release, stage, monkeypatch):
    group, results = Upgraded(release, stage), []
    monkeypatch.setattr(migration, "_COMMIT_BYTES", 1_500_000)
    for step in range(1000):
        shutil.copytree(group.stage / "b", "copy")
        if not (child := os.fork()):
            _migrate_until(step, group.node("b", "copy", archive=ARCHIVE))
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        was_converted = format_of(Path("copy/history.db")) == FORMAT
        async with group.node("b", "copy", archive=ARCHIVE) as node:
            events = await logged(node)
        # The positions of what the archive adds are random.
        results.append((was_converted, [msgspec.structs.replace(each, position=0) for each in events]))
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
