"""Folders that earlier releases wrote open whole.

testbed/record_controllers.py and record_simulated_folders.py made the archives, and say what is in them. In
those whose names have a hyphen and start with 0.3.0, d stopped before b's broadcast, and a's last one was
accepted with nobody left to confirm it.
"""

import hashlib
import json
import os
import resource
import shutil
import sqlite3
import subprocess
import sys
import tarfile
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec
import pytest

from rbfoundry.controller.bundle import load_bundle
from rbfoundry.controller.certificate import DEFAULT_SHARE
from rbfoundry.controller.config import Limits
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.disk import OLDEST_FORMAT, format_of
from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.files import write_json
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.upgrade import folder as upgrading
from rbfoundry.controller.upgrade.folder import upgrade_folder
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import locked
from testbed.certificates import Operator, unproven
from testbed.known import source
from testbed.record_controllers import FIXTURES, RELEASES
from tests.controller.certificates.commands import follow, group_in, run

LATER = 100  # than any epoch that these folders have run
every_release = pytest.mark.parametrize("release", RELEASES.values())


def unpack(name):
    (path,) = FIXTURES.glob(f"{name}.tar.*")
    with tarfile.open(path) as archive:
        archive.extractall(".", filter="data")


def recorded(name, file="events.json"):
    return json.loads(Path(file).read_text())[name]


def enrol(folder, name, group="group"):
    """Convert the folder for the key that `alone` and the rigs give that member."""
    return upgrade_folder(Path(folder), name, resend=True, key=Operator(name=group).keys(name).public)


class Vouched(Controller):
    """A folder from before 0.4.0 goes on in a group of other members only at the operator's word."""

    def open_store(self, folder):
        if format_of(folder / "history.db") < 3:
            upgrade_folder(folder, self._keys.member, key=self._keys.public)
        return super().open_store(folder)


def alone(folder, name, group="group", share=DEFAULT_SHARE, **options):
    """A member whose peers are all away."""
    operator, bundle = Operator(name=group, share=share), unproven(source("eager"), 1, ["crash:0"])
    operator.certify([name], ["crash:0"], bundle, addresses={name: "127.0.0.1:0"}, number=LATER)
    return Vouched(bundle, operator.group, operator.keys(name), Path(folder), **options)


async def history(node, after=0, last=b"the end"):
    """All that the folder holds, and the first event that is new."""
    await node.broadcast(last)
    events = []
    async for event in node.deliveries(after=after):
        if getattr(event, "payload", None) == last:
            return events, event
        events.append(event)


def as_printed(event):
    fields = msgspec.structs.asdict(event) | {"event": type(event).__name__.lower()}
    return fields | {"text": hashlib.sha256(fields.get("payload", b"")).hexdigest()[:16]}


def assert_same(events, before):
    """A release printed fewer fields than today's."""
    assert len(events) == len(before)
    assert [
        {key: now[key] for key in old} for now, old in zip(map(as_printed, events), before, strict=True)
    ] == before


@every_release
@pytest.mark.parametrize("name", "bcd")
async def test_a_start_converts_the_folder_and_the_program_reads_on(release, name):
    unpack(release)
    before = recorded(name)
    async with alone(name, name) as node:
        events, new = await history(node)
    assert_same(events, before)
    assert new.position > events[-1].position
    assert all(new.version > event.version for event in events if not isinstance(event, Missed))
    assert not [
        path.name
        for path in Path(name).iterdir()
        if not path.name.startswith(("history.db", "input", "seal"))
    ]
    async with alone(name, name) as node:
        for at, event in enumerate(events):
            assert await anext(node.deliveries(after=event.position)) == [*events, new][at + 1]


@every_release
async def test_members_agree_on_versions_and_an_origins_rise(release):
    unpack(release)
    versions = {}
    for name in "bcd":
        async with alone(name, name) as node:
            events = [event for event in (await history(node))[0] if not isinstance(event, Missed)]
        assert all(versions.setdefault(event.id, event.version) == event.version for event in events)
        assert all(event.time == int(event.version[:16], 16) / 1e9 for event in events)
        of_c = [event.version for event in events if event.origin == "c"]
        assert of_c == sorted(set(of_c))


async def test_a_broadcast_of_0_3_0_gets_the_version_that_0_4_0_gave_it():
    named = []
    for archive in "0.3.0-running", "0.3.0-then-0.4.0":
        unpack(archive)
        enrol("c", "c", group := json.loads(Path("epoch-1/group.json").read_text())["name"])
        async with alone("c", "c", group) as node:
            old = (await history(node))[0][: len(recorded("c"))]
        named.append([(each.id, each.version, each.payload) for each in old])
        shutil.rmtree("c")
    assert named[0] == named[1][: len(named[0])] != []


@pytest.mark.parametrize("archive", ["0.3.0-running", "0.3.0-then-0.4.0"])
@pytest.mark.parametrize("name", "abcd")
async def test_positions_and_ids_stay_as_the_program_has_saved_them(archive, name):
    unpack(archive)
    before = recorded(name)
    enrol(name, name)
    async with alone(name, name) as node:
        events, _ = await history(node)
    assert [
        [each.position, each.origin, each.id, len(each.payload)] for each in events[: len(before)]
    ] == before


@pytest.mark.parametrize("folder", ["2-b", "9-h", "20-e", "20-j", "47-c"])
async def test_folders_that_have_been_through_liars_and_lost_disks(folder):
    unpack("0.5.0-simulated")
    before, name = json.loads(Path(f"{folder}.json").read_text()), folder[-1]
    upgrade_folder(Path(folder), name, resend=True)
    async with alone(folder, name) as node:
        events, _ = await history(node)
    joined, known = [], {event["position"] for event in before}
    for event in (event for event in events if event.position <= max(known)):
        if joined and joined[-1].position not in known:  # A pruned run is now cut where the positions jump.
            event = msgspec.structs.replace(event, count=joined.pop().count + event.count)
        joined.append(event)
    assert_same(joined, before)
    waiting = [
        (each.origin, each.count)
        for each in events
        if each.position > max(known) and isinstance(each, Missed)
    ]
    assert folder != "47-c" or waiting == [("g", 3), (None, 3)]


@pytest.mark.parametrize(
    ("archive", "folder", "position"), [("0.5.0", "d", 5), ("0.5.0-simulated", "9-h", 19)]
)
async def test_a_position_of_a_lost_folder_is_still_refused(archive, folder, position):
    """In the second, the positions jump in the middle of a run that has been pruned."""
    unpack(archive)
    upgrade_folder(Path(folder), folder[-1], resend=True)
    async with alone(folder, folder[-1]) as node:
        with pytest.raises(InputError, match="position"):
            await anext(node.deliveries(after=position))


async def test_without_a_position_what_was_not_handled_is_replayed():
    unpack("0.5.0")
    async with alone("b", "b") as node:
        events, _ = await history(node, after=None)
    assert [(type(event), event.id) for event in events] == [(Replayed, recorded("b")[-1]["id"])]
    assert events[0].position > recorded("b")[-1]["position"]


@every_release
async def test_unconfirmed_broadcasts_are_refused_or_sent_again_once(release):
    unpack(release)
    for _ in range(2):
        with pytest.raises(InputError, match=r"3 of its broadcasts are unconfirmed.*enrol a .* --resend"):
            await alone("a", "a").__aenter__()
    write_json(Path("a.keys"), Operator().keys("a"), secret=True)
    assert "3 broadcasts to send again" in run("enrol", "a", "--keys", "a.keys", "--data", "a", "--resend")
    assert "needs no conversion" in run("enrol", "a", "--keys", "a.keys", "--data", "a", "--resend")
    async with alone("a", "a") as node:
        await history(node)
    async with alone("a", "a") as node:
        last, events = await node.broadcast(b"again"), []
        async for event in node.deliveries(after=0):
            if event.id == last:
                break
            events.append(event)
    assert_same(events[:-4], recorded("a"))
    resent = [event.payload for event in events[-4:] if isinstance(event, Delivery)]
    assert resent.count(b"ALARM unconfirmed") == 1
    resent.remove(b"ALARM unconfirmed")
    assert resent == [b"unconfirmed", b"large unconfirmed " * 100, b"the end"]


@every_release
async def test_a_conversion_that_is_killed_at_any_step_can_be_run_again(release, monkeypatch):
    unpack(release)
    monkeypatch.setattr(upgrading, "_COMMIT_BYTES", 500_000)
    for step in range(1000):
        shutil.copytree("b", "copy")
        if not (child := os.fork()):
            _convert_until(step)
        was_killed = os.waitpid(child, 0)[1] != 0
        async with alone("copy", "b") as node:
            assert_same((await history(node))[0], recorded("b"))
        shutil.rmtree("copy")
        if not was_killed:
            break
    assert 10 < step < 999


def _convert_until(steps):
    """In a child process, which ends without any cleaning up just before that call."""
    left = iter(range(steps))

    def counted(function):
        return lambda *given, **named: os._exit(9) if next(left, None) is None else function(*given, **named)

    try:
        for name in "fsync", "fdatasync", "rename", "unlink", "rmdir":
            setattr(os, name, counted(getattr(os, name)))
        enrol("copy", "b")
    finally:
        os._exit(0)


async def test_a_conversion_without_room_says_so_and_loses_nothing():
    unpack("0.5.0")
    command = sys.executable, "-m", "rbfoundry", "enrol", "c", "--keys", "c.keys", "--data", "c"
    limit = partial(resource.setrlimit, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    done = subprocess.run(command, preexec_fn=limit, capture_output=True, text=True)
    assert (done.returncode, "as much free space" in done.stderr) == (2, True), done.stderr
    assert not Path("c/upgrade-draft").exists()
    async with alone("c", "c") as node:
        assert_same((await history(node))[0], recorded("c"))


@every_release
def test_a_folder_that_is_in_use_or_anothers_is_left_as_it_is(release):
    unpack(release)
    with locked(Path("c")), pytest.raises(InputError, match="another controller is running"):
        upgrade_folder(Path("c"), "c")
    with closing(
        sqlite3.connect("c/history.db")
    ) as earlier:  # All that releases before 0.5.0 had for a lock.
        earlier.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT")
        with pytest.raises(InputError, match="another controller is running"):
            upgrade_folder(Path("c"), "c")
    for member, group in ("b", None), ("c", "other"):
        with pytest.raises(InputError, match="belongs to c of group group"):
            upgrade_folder(Path("c"), member, group)
    assert format_of(Path("c/history.db")) < OLDEST_FORMAT


@pytest.mark.parametrize(
    ("release", "damage"),
    [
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
def test_a_damaged_folder_is_not_converted(release, damage):
    unpack(release)
    with closing(sqlite3.connect("c/history.db")) as db, db:
        db.execute(damage)
    with pytest.raises(InputError, match="is damaged, and has not been converted"):
        upgrade_folder(Path("c"), "c")
    assert format_of(Path("c/history.db")) < OLDEST_FORMAT
    assert not Path("c/upgrade-draft").exists()


@every_release
def test_old_group_and_key_files_say_how_to_go_on_and_old_bundles_still_serve(release):
    unpack(release)
    for load, file in (Group.load, "now/group.json"), (Keys.load, "now/a.keys"):
        with pytest.raises(InputError, match=r"0\.5\.0 or earlier.*keys FOLDER --after"):
            load(Path(file))
    assert "a new file" in run("enrol", "a", "--keys", "now/a.keys", code=2)
    assert "stop them all" in follow("next", "now", "--bundle", "bracha.bundle")
    group, old = group_in("next"), json.loads(Path("now/group.json").read_text())
    assert (group.epoch, msgspec.to_builtins(list(group.members))) == (3, old["members"])
    load_bundle(Path("bracha.bundle"), group).check(group.certificate)
    follow("later", "next")


def test_an_old_address_that_is_now_refused_can_be_given_anew():
    unpack("0.5.0")
    file = Path("now/group.json")
    file.write_text(file.read_text().replace("127.0.0.1", "127.000.000.001", 1))
    assert "leading zeros" in follow("next", "now", code=2)
    follow("next", "now", "a=127.0.0.1:1")


async def test_the_origin_that_holds_the_most_loses_its_oldest_events_and_no_other_loses_any():
    unpack("0.5.0")
    async with alone("c", "c", share=1 << 18, limits=Limits(history_bytes=1 << 20)) as node:
        await node.broadcast(b"new")
        while Missed not in map(type, events := (await history(node, last=os.urandom(8)))[0]):
            pass
    before = recorded("c")
    gone, kept = events.pop(3), [event for event in events if event.position <= 18]
    assert {event["origin"] for event in before[3 : gone.position]} == {"c"}
    assert_same(kept, before[:3] + before[gone.position :])
    assert (gone.position, events[len(kept)].payload) == (3 + gone.count, b"new")
