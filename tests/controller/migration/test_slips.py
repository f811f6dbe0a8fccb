"""An archive that is another group's, damaged, stale or short is refused, or its loss is reported."""

import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.streams.reading.archive import HAS_SURPLUS, LACKS_ARCHIVE
from rbfoundry.controller.upgrade.archive_file import ArchiveFile
from rbfoundry.core.errors import InputError
from tests.controller.certificates.commands import follow, run
from tests.controller.migration.upgraded import (
    ARCHIVE,
    Recorded,
    Upgraded,
    assert_refused,
    broadcasts,
    convert_as_0_10_0_did,
    logged,
    recorded,
    unpack,
)

SECOND = Path("second.archive")


def group_with(**logs):
    """A group of 0.3.0 with these logs. `a1` is a's first broadcast, `-` was pruned, and `?a` was missed."""
    group = Recorded("0.3.0")
    for name, log in logs.items():
        write_log(name, log)
    return group


def write_log(name, log):
    Path(name, "history.db-redo").unlink(missing_ok=True)
    with closing(sqlite3.connect(f"{name}/history.db")) as db, db:
        db.executescript("DELETE FROM log; DELETE FROM outgoing; DELETE FROM held")
        db.execute("DELETE FROM notes WHERE key IN ('replayed', 'bookmark')")
        for at, word in enumerate(log.split(), 1):
            if word[0] == "?":
                db.execute("INSERT INTO log VALUES (?, 1, ?, 4, ?, x'', '1')", (at, at, word[1]))
            elif word != "-":
                row = at, at, word[0], (10**18).to_bytes(8) + int(word[1:]).to_bytes(16), word.encode()
                db.execute("INSERT INTO log VALUES (?, 1, ?, 0, ?, ?, ?)", row)


async def log_after_start(group, name, archive=ARCHIVE):
    async with group.node(name, archive=archive) as node:
        events = await logged(node)
    words = (
        f"?{each.origin or ''}" if isinstance(each, Missed) else each.payload.decode() for each in events
    )
    return " ".join(words)


def test_no_flipped_bit_and_no_cut_goes_unnoticed():
    group_with(a="a1 b1", c="a1").make(ARCHIVE, "ac")
    data = ARCHIVE.read_bytes()
    flipped = (
        data[:at] + bytes([data[at] ^ 1 << bit]) + data[at + 1 :]
        for at in range(len(data))
        for bit in range(8)
    )
    for damaged in *flipped, *(data[:at] for at in range(len(data))), data + b"\0":
        ARCHIVE.write_bytes(damaged)
        with pytest.raises(InputError, match=r"damaged|not an archive"):
            ArchiveFile(ARCHIVE)


@pytest.mark.parametrize(
    ("release", "changes"),
    [
        ("0.3.0", {"key_set": "0" * 32}),
        ("0.5.0", {"name": "south"}),
        ("0.5.0", {"key_set": "0" * 32}),
        ("0.5.0", {"epoch": 1}),
    ],
)
def test_keys_signs_no_archive_that_was_made_for_another_group_file(release, changes):
    group = Recorded(release)
    group.group = replace(group.before, **changes)
    for archive in group.make(ARCHIVE, "").digest.hex(), ARCHIVE:
        assert "another group file" in follow("next", "now", "--archive", archive, code=2)
    assert not Path("next").exists()


async def test_a_member_refuses_the_archive_of_another_group_that_a_program_has_signed():
    south = Recorded("0.5.0")
    digest = south.make(ARCHIVE, "abcd").digest
    north = Recorded("0.7.0", "level")
    north.sign(archive=digest)
    with pytest.raises(InputError, match="another group's file"):
        await north.node("a", "empty", archive=ARCHIVE).__aenter__()


def test_keys_signs_a_second_archive_only_if_it_has_the_first():
    unpack("0.7.0")
    run("archive", ARCHIVE, "now/group.json", "a=level/a", "c=level/c")
    follow("next", "now", "--archive", ARCHIVE)
    said = run("archive", "alone", "now/group.json", "b=uneven/b")
    for archive in "alone", said.split("Digest: ")[1][:64]:
        assert "--earlier" in follow("later", "next", "--archive", archive, code=2)
    run("archive", SECOND, "next/group.json", "b=uneven/b", "--earlier", ARCHIVE)
    follow("later", "next", "--archive", SECOND)
    assert "--earlier" in follow("last", "later", "--archive", ARCHIVE, code=2)


@pytest.mark.parametrize(
    ("before", "since"),
    [("a1", "a1 a2"), ("- a2", "- a2 a3"), ("- a2", "- a2 b1"), ("- a3", "- a3 a2"), ("a2", "a1 a2")],
)
async def test_a_folder_that_has_more_than_the_archive_waits_for_a_second_one(before, since):
    group = group_with(a=before, b=before, c=before, d=before)
    group.sign(archive=group.make(ARCHIVE, "abcd").digest)
    for name in "abc":
        write_log(name, since)
        await assert_refused(group.node(name, archive=ARCHIVE), "has 1 broadcasts that .* lacks.*--earlier")
    await log_after_start(group, "d")
    group.sign(archive=group.make(SECOND, "abc", ARCHIVE).digest)
    for name in "abcd":
        assert set(since.split()) - {"-"} <= set((await log_after_start(group, name, SECOND)).split())


async def test_a_member_that_was_down_may_have_what_all_others_have_pruned():
    group = group_with(a="b1 - - a3", b="b1 - - a3", d="b1 a1")
    group.sign(archive=group.make(ARCHIVE, "ab").digest)
    assert await log_after_start(group, "d") == "b1 a1 ?a ? a3"


async def test_a_folder_that_was_converted_without_the_file_says_that_it_has_more():
    group = Upgraded("0.7.0", "level")
    await convert_as_0_10_0_did(group.node("a", "uneven/a"))
    for file, warning in (None, LACKS_ARCHIVE), (ARCHIVE, HAS_SURPLUS), (None, HAS_SURPLUS):
        async with group.node("a", "uneven/a", archive=file) as node:
            assert warning in node.health().warnings
    group.stage = Path("uneven")
    group.sign(archive=group.make(SECOND, "be", ARCHIVE).digest)
    async with group.node("a", archive=SECOND) as node:
        assert not {HAS_SURPLUS, LACKS_ARCHIVE} & set(node.health().warnings)


async def test_a_folder_with_unconfirmed_broadcasts_asks_for_the_file_before_a_second_archive():
    group = Upgraded("0.7.0", "uneven")
    await assert_refused(group.node("b"), "start it with the group's archive")


async def test_a_folder_that_has_more_than_the_archive_is_not_converted_without_the_file():
    await assert_refused(Upgraded("0.7.0", "level").node("a", "uneven/a"), "archive")


async def test_what_the_archive_has_left_out_is_missed_until_a_second_one_brings_it():
    group = group_with(a="d1 d2", b="d1 d2", c="d1", d="d1 d2")
    group.sign(archive=group.make(ARCHIVE, "ac").digest)
    assert [await log_after_start(group, name) for name in "abc"] == ["d1 d2", "d1 d2", "d1 ?d"]
    group.sign(archive=group.make(SECOND, "d", ARCHIVE).digest)
    assert await log_after_start(group, "c", SECOND) == "d1 ?d d2"


async def test_a_second_archive_still_names_what_the_first_has_left_out():
    group = group_with(a="d1 d2", b="d1", c="d1")
    group.sign(archive=group.make(ARCHIVE, "ac").digest)
    group.sign(archive=group.make(SECOND, "b", ARCHIVE).digest)
    assert await log_after_start(group, "b", SECOND) == "d1 ?d"


async def test_a_member_that_lagged_reports_the_lanes_that_every_folder_has_pruned():
    group = group_with(a="- - - b2", b="- - - b2", c="- - - b2", d="d1")
    group.sign(archive=group.make(ARCHIVE, "abcd").digest)
    assert await log_after_start(group, "d") == "d1 ?b ? b2"


@pytest.mark.parametrize(
    ("of_a", "of_b", "expected"),
    [
        ("a1 a2 a3", "- - a3", "? a3"),
        ("a1 a2 a3", "a3", "a3 a1 a2"),
        ("a1 a2 a3", "- ?a a3", "? ?a a3 a1 a2"),
        ("a2 a3 a1", "- a3", "? a3 a1 a2"),
    ],
    ids=["pruned", "joined later", "skipped", "came late"],
)
async def test_a_member_gets_what_it_may_lack_and_not_what_it_has_pruned(of_a, of_b, expected):
    group = group_with(a=of_a, b=of_b)
    group.sign(archive=group.make(ARCHIVE, "ab").digest)
    assert await log_after_start(group, "b") == expected


async def test_a_member_starts_with_the_first_archive_after_it_has_learnt_of_a_second():
    group = Upgraded("0.7.0", "uneven", sources="ace")
    await log_after_start(group, "a")
    first = group.group
    group.sign(archive=group.make(SECOND, "b", ARCHIVE).digest)
    await log_after_start(group, "a", None)
    group.group = first
    for file in ARCHIVE, Path("deleted"):
        async with group.node("a", archive=file) as node:
            assert LACKS_ARCHIVE in node.health().warnings


@pytest.mark.parametrize("change", [{"names": "bcef"}, {"new_keys": "a"}])
async def test_an_unread_delivery_from_before_the_upgrade_is_replayed_once_its_key_is_removed(change):
    group = Upgraded("0.7.0", "level")

    async def kinds_of_settings():
        async with group.node("c", archive=ARCHIVE) as node:
            events = [each for each in await logged(node) if not isinstance(each, Missed)]
        return {each.origin: type(each) for each in events if each.payload.startswith(b"setting")}

    assert await kinds_of_settings() == dict.fromkeys("abce", Delivery)
    group.sign(**change)
    assert await kinds_of_settings() == dict.fromkeys("bce", Delivery) | {"a": Replayed}


OLD = Path("old.archive")


def as_0_8_0_left_it():
    group = Recorded("0.7.0", "level")
    unpack("0.7.0-then-0.8.0")
    group.group = Group.load(Path("signed/group.json"))
    group.keys = {name: Keys.load(Path(f"signed/{name}.keys")) for name in "abce"}
    return group


async def test_what_0_8_0_has_archived_signed_and_converted_still_serves():
    group = as_0_8_0_left_it()
    whole = broadcasts(record.replayed() for record in ArchiveFile(OLD))
    assert len(whole) == len([each for each in dict(recorded("a", "level"))[0] if each["event"] != "Missed"])
    for name, folder, file in (
        ("a", "converted", OLD),
        ("b", None, OLD),
        ("c", None, None),
        ("e", "empty", OLD),
    ):
        async with group.node(name, folder, archive=file) as node:
            assert broadcasts(await logged(node)) == whole
            assert LACKS_ARCHIVE not in node.health().warnings
    follow("again", "now", "--archive", OLD)
    run("archive", SECOND, "signed/group.json", "b=uneven/b", "e=uneven/e", "--earlier", OLD)
    follow("later", "signed", "--archive", SECOND)
    group.group = Group.load(Path("later/group.json"))
    async with group.node("a", "converted", archive=SECOND) as node:
        assert broadcasts(await logged(node)) > whole


async def test_a_folder_refuses_an_archive_of_0_8_0_that_was_damaged_before_it_was_signed():
    group = as_0_8_0_left_it()
    OLD.write_bytes(OLD.read_bytes().replace(b"breaker7=open", b"breaker7=opeo"))
    assert "0.8.0" in follow("later", "signed", "--archive", OLD, code=2)
    group.group = group.before
    group.sign(archive=ArchiveFile(OLD).digest)
    await assert_refused(group.node("b", archive=OLD), "different payloads")


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_removed_member_that_was_still_handing_over_brings_its_own_broadcasts(is_closed):
    group = Recorded("0.7.0", "uneven")
    last = group.group.certificate
    members, number = tuple(each for each in last.members if each.name != "b"), last.number + 1
    changes = {"members": members, "faults": ("crash:1",), "closed_before": number * is_closed}
    removal = replace(last, number=number, previous=last.digest, **changes)
    group.group = Group.of([*group.group.chain, removal.signed(group.group.keyring.operator())])
    if is_closed:
        with pytest.raises(InputError, match="some of a, c, e"):
            group.make(ARCHIVE, "b")
    else:
        group.make(ARCHIVE, "b")
        assert {each.origin for each in ArchiveFile(ARCHIVE)} == {"b"}
        assert b"unconfirmed" in {each.payload for each in ArchiveFile(ARCHIVE)}


@pytest.mark.parametrize("file", [ARCHIVE, None])
async def test_a_member_that_is_level_in_every_archived_lane_reports_the_lane_that_it_lacks(file):
    group = group_with(a="- b1", b="- b1", c="- b1", d="b1")
    group.sign(archive=group.make(ARCHIVE, "abcd").digest)
    assert await log_after_start(group, "a", file) == "? b1"
    if not file:
        await assert_refused(group.node("d"), "archive")
    assert await log_after_start(group, "d") == "b1 ?"


async def test_the_oldest_member_does_not_pass_for_level_beside_younger_ones_that_have_pruned():
    group = group_with(a="- b1", b="- b1", c="- b1", d="- - - b1")
    group.sign(archive=group.make(ARCHIVE, "abcd").digest)
    assert await log_after_start(group, "d") == "? b1 ?"


async def test_a_group_file_of_0_7_0_does_not_run_on_an_empty_folder():
    group = Recorded("0.7.0")
    group.keys = {"a": Keys.load(Path("now/a.keys"))}
    with pytest.raises(InputError, match="archive"):
        async with group.node("a", "empty"):
            pass
