"""The archive brings the history from before the upgrade to members that lag, are new or were emptied."""

import asyncio
import shutil
import sqlite3
import zlib
from contextlib import closing
from pathlib import Path

import pytest

from rbfoundry.controller.events import Missed, Replayed
from rbfoundry.controller.storage.disk import Disk
from rbfoundry.controller.streams.reading.archive import LACKS_ARCHIVE
from rbfoundry.controller.upgrade import taking
from rbfoundry.controller.upgrade.archive_file import ArchiveFile
from rbfoundry.core.errors import InputError
from tests.controller.migration.upgraded import (
    ARCHIVE,
    Upgraded,
    broadcasts,
    convert_as_0_10_0_did,
    files_in,
    logged,
    recorded,
    send,
    up_to,
)
from tests.controller.runtime.rig import until


def archived(path=ARCHIVE):
    return broadcasts(record.replayed() for record in ArchiveFile(path))


def payloads(path=ARCHIVE):
    return {record.payload for record in ArchiveFile(path)}


async def added(node, name, stage):
    """The events after those that the earlier release had logged."""
    return (await logged(node))[len(dict(recorded(name, stage))[0]) :]


def test_the_same_folders_give_the_same_file_and_stay_as_they_are():
    group = Upgraded("0.7.0", "uneven")
    before = {name: files_in(f"uneven/{name}") for name in "abce"}
    group.group = group.before
    assert group.make(Path("again"), "ecba") == group.made
    assert Path("again").read_bytes() == ARCHIVE.read_bytes()
    assert before == {name: files_in(f"uneven/{name}") for name in "abce"}
    assert {b"on the lost branch", b"on the new branch", b"the last of d", b"ALARM unconfirmed"} <= payloads()


async def test_a_member_that_holds_all_of_the_archive_needs_no_file_and_misses_nothing():
    group = Upgraded("0.5.0", sources="bcd")
    async with group.node("c") as node:
        assert len(await logged(node)) == len(recorded("c"))
        assert LACKS_ARCHIVE not in node.health().warnings


async def test_a_member_that_is_level_and_is_given_the_file_misses_nothing():
    group = Upgraded("0.7.0", "level")
    for name in "abce":
        async with group.node(name, archive=ARCHIVE) as node:
            assert all(isinstance(event, Replayed) for event in await added(node, name, "level"))
            assert LACKS_ARCHIVE not in node.health().warnings


async def test_a_member_that_lags_reports_missed_once_and_warns_until_it_has_the_file():
    group = Upgraded("0.7.0", "uneven")
    await convert_as_0_10_0_did(group.node("c"))
    for _ in range(2):
        async with group.node("c") as node:
            (missed,) = await added(node, "c", "uneven")
            assert (type(missed), missed.origin) == (Missed, None)
            assert LACKS_ARCHIVE in node.health().warnings
    for file in ARCHIVE, None, ARCHIVE:
        async with group.node("c", archive=file) as node:
            events = await logged(node, missed.position)
            assert LACKS_ARCHIVE not in node.health().warnings
            assert archived() <= broadcasts(await logged(node))
        replayed = [event.payload for event in events if isinstance(event, Replayed)]
        assert {b"c is down", b"ALARM c is down", b"unconfirmed"} <= set(replayed)
        assert len(replayed) == len(set(replayed))
        # All have pruned, so c cannot know that the archive has all that a and b sent while it was down.
        assert [event.origin for event in events if isinstance(event, Missed)] == ["a", "b", None]


async def test_an_emptied_member_and_a_new_one_get_all_that_the_group_had():
    group = Upgraded("0.7.0", "level")
    shutil.rmtree("level/c")
    group.sign(names="abcf")
    for name, first_start in ("c", False), ("f", True):
        async with group.node(name, f"without-{name}", first_start=first_start) as node:
            assert list(map(type, await logged(node, None))) == [Missed]
        async with group.node(name, archive=ARCHIVE, first_start=first_start) as node:
            events = await logged(node, None)
        assert broadcasts(events) == archived()
        for origin in "abcde":
            versions = [
                each.version for each in events if each.origin == origin and not isinstance(each, Missed)
            ]
            assert versions == sorted(versions) != []


async def test_a_member_that_was_down_during_the_upgrade_comes_back_with_its_unconfirmed_broadcasts():
    group = Upgraded("0.7.0", "uneven", sources="ace")
    async with group.running("ace", archive=ARCHIVE) as nodes:
        id = await send(nodes["a"], b"while b is down")
        with pytest.raises(
            InputError, match=r"2 of its broadcasts are unconfirmed.*archive with this folder"
        ):
            await group.node("b", archive=ARCHIVE).__aenter__()
        with pytest.raises(InputError, match="names an archive already"):
            group.make(Path("more"), "b")
        group.sign(archive=group.make(Path("more"), "b", ARCHIVE).digest)
        assert archived() < archived(Path("more"))
        async with group.running("b", archive=Path("more")) as back:
            assert (await up_to(back["b"], id))[-1].payload == b"while b is down"
            await send(back["b"], b"b is back")
            await until(lambda: LACKS_ARCHIVE in nodes["a"].health().warnings)
    async with group.node("a", archive=Path("more")) as node:
        assert {b"unconfirmed", b"ALARM unconfirmed"} <= {each[3] for each in broadcasts(await logged(node))}


def test_one_folder_cannot_put_words_into_the_mouth_of_another_member():
    group = Upgraded("0.7.0", "level")
    with closing(sqlite3.connect("level/e/history.db")) as db, db:
        for key, value in db.execute("SELECT key, value FROM rows").fetchall():
            value = value.replace(b"breaker7=open", b"breaker7=shut")
            row = value, zlib.crc32(value, zlib.crc32(key)), key
            db.execute("UPDATE rows SET value = ?, sum = ? WHERE key = ?", row)
    group.group = group.before
    assert group.make(Path("two"), "ec").left_out > 0
    assert group.make(Path("all"), "abce").digest == group.made.digest
    assert not {b"breaker7=open", b"breaker7=shut"} & payloads(Path("two"))


@pytest.mark.parametrize(
    ("change", "refusal"),
    [
        (lambda data: data[:-9], "cut short"),
        (lambda data: data.replace(b"breaker7=open", b"breaker7=shut"), "damaged"),
        (lambda data: data[:20] + bytes([not data[20]]) + data[21:], "damaged"),
        (lambda data: data + b"\xff\xff\xff\xff", "cut short"),
        (lambda data: b"", "not an archive"),
        (None, "cannot read the archive"),
    ],
)
async def test_another_file_is_refused_and_nothing_of_it_is_taken(change, refusal):
    group = Upgraded("0.7.0", "uneven")
    if change:
        Path("other").write_bytes(change(ARCHIVE.read_bytes()))
    before = files_in("uneven/c")
    for folder in "uneven/c", "empty":
        with pytest.raises(InputError, match=refusal):
            await group.node("c", folder, archive=Path("other")).__aenter__()
    assert files_in("uneven/c") == before
    async with group.node("c", "empty") as node:
        assert list(map(type, await logged(node, None))) == [Missed]


async def test_taking_that_is_cut_short_goes_on_at_the_next_start(monkeypatch):
    group, commit = Upgraded("0.7.0", "level"), Disk.commit
    monkeypatch.setattr(taking, "_COMMIT_BYTES", 500_000)

    def commit_and_fail(disk):
        commit(disk)
        disk.sync()
        raise asyncio.CancelledError

    with monkeypatch.context() as patch:
        patch.setattr(Disk, "commit", commit_and_fail)
        for _ in range(3):
            with pytest.raises(asyncio.CancelledError):
                await group.node("c", "empty", archive=ARCHIVE).__aenter__()
    async with group.node("c", "empty") as node:
        assert set() < broadcasts(await logged(node, None)) < archived()
        assert LACKS_ARCHIVE in node.health().warnings
    async with group.node("c", "empty", archive=ARCHIVE) as node:
        events = [event for event in await logged(node, None) if not isinstance(event, Missed)]
    assert (broadcasts(events), len(events)) == (archived(), len(archived()))


async def test_making_refuses_what_is_no_stopped_earlier_folder_of_that_member():
    group = Upgraded("0.7.0", "level")
    async with group.node("a", archive=ARCHIVE):
        pass
    group.group = group.before
    shutil.rmtree("level/b")
    Path("level/c").rename("level/b")
    for path, sources, refusal in (
        (ARCHIVE, "e", "exists"),
        (Path("new"), "d", "folders of some of a, b, c, e"),
        (Path("new"), "a", "has been converted"),
        (Path("new"), "b", "belongs to c"),
        (Path("new"), "c", "has no history.db"),
        (Path("absent/new"), "e", "cannot write"),
    ):
        with pytest.raises(InputError, match=refusal):
            group.make(path, sources)
    assert not Path("new").exists()
