"""A folder of every earlier release opens whole on the machine with streams.

The scripts that recorded the folders say what is in them: testbed/record_controllers.py,
record_simulated_folders.py and record_migration.py, and two more beside the data.
"""

import hashlib
import json
from pathlib import Path

import msgspec
import pytest

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.storage.disk import DATABASE
from rbfoundry.controller.streams.health import Wait
from rbfoundry.controller.upgrade.archive_file import ArchiveFile
from rbfoundry.controller.upgrade.collecting import make_archive
from rbfoundry.controller.upgrade.contents import read_contents
from rbfoundry.controller.upgrade.database import read_only
from rbfoundry.controller.upgrade.history import TAG_BYTES, broadcast_of
from rbfoundry.core.errors import InputError
from testbed.certificates import Operator
from testbed.record_controllers import RELEASES
from testbed.record_migration import described
from tests.controller.migration.upgraded import (
    ARCHIVE,
    Recorded,
    Upgraded,
    alone,
    broadcasts,
    logged,
    recorded,
    send,
    unpack,
    up_to,
)
from tests.controller.runtime.rig import until

OF_0_7_0 = [("0.7.0", "level"), ("0.7.0", "uneven"), ("0.5.0-then-0.7.0", "level")]
EVERY_GROUP = [*((release, ".") for release in RELEASES.values()), *OF_0_7_0]


def assert_as_printed(events, before):
    """A release printed fewer fields than today's, and a digest in place of the text."""
    now = (
        msgspec.structs.asdict(event)
        | {"event": type(event).__name__.lower()}
        | {"text": hashlib.sha256(getattr(event, "payload", b"")).hexdigest()[:16]}
        for event in events
    )
    assert [{key: new[key] for key in old} for new, old in zip(now, before, strict=False)] == before


def comparable(event, top):
    """The folder had given out no position above `top`, so those are random. All expiries have passed."""
    if event.get("expires"):
        event = {field: value for field, value in event.items() if field != "late"} | {"event": "Expired"}
    return event | {"position": min(event["position"], top + 1)}


def contents_of(folder, member, group="group"):
    with read_only(path := Path(folder, DATABASE)) as db:
        contents = read_contents(db, path, member, group)
        return contents, list(contents.delivered())


async def logged_as_if_all_had_stayed(node):
    """A folder that is opened `alone` has lost its peers, whose deliveries would come as `Replayed`."""
    await logged(node)
    node.machine.log.stayed = None
    return await logged(node)


def pruned_by(folder, member):
    """The archive's broadcasts that are older than all that a pruned folder keeps of their lanes.

    An origin whose broadcasts the member has ever skipped is no excuse.
    """
    with read_only(path := Path(folder, DATABASE)) as db:
        contents = read_contents(db, path, member, "group")
        kept = list(contents.delivered())
        skipped = {each.event.origin for each in contents.log() if isinstance(each.event, Missed)}
    oldest = {
        (each.origin, each.urgent): each.version for each in reversed(kept) if each.origin not in skipped
    }
    older = (
        each for each in ArchiveFile(ARCHIVE) if each.version < oldest.get((each.origin, each.urgent), "")
    )
    return broadcasts(each.replayed() for each in older if len(kept) < contents.last)


def test_the_recording_of_0_7_0_has_every_kind_of_event():
    unpack("0.7.0")
    events = [event for name in "abce" for _, read in recorded(name, "uneven") for event in read or ()]
    assert {event["event"] for event in events} == {"Delivery", "Replayed", "Expired", "Missed"}
    assert {event["origin"] for event in events if event["event"] == "Missed"} == {"c", None}
    assert any(event.get("late") for event in events)
    assert any(read is None for _, read in recorded("a", "uneven"))  # a position of the lost folder
    assert len(recorded("e", "uneven")[0][1]) >= 3  # events after its bookmark


@pytest.mark.parametrize(("release", "stage"), OF_0_7_0)
async def test_a_folder_of_0_7_0_gives_the_same_events_from_every_position(release, stage):
    group = Upgraded(release, stage)
    tops = {name: max(contents_of(f"{stage}/{name}", name)[0].spans) for name in group.group.names}
    for name in group.group.names * 2:  # the second start finds it converted
        async with group.node(name, archive=ARCHIVE) as node:
            for position, before in recorded(name, stage):
                if before is None:
                    with pytest.raises(InputError, match="position"):
                        await logged(node, position)
                    continue
                events = await logged(node, position)
                now = [comparable(described(event), tops[name]) for event in events[: len(before)]]
                assert now == [comparable(event, tops[name]) for event in before], (name, position)
                assert not any(isinstance(event, Delivery) for event in events[len(before) :])


@pytest.mark.parametrize("release", RELEASES.values())
async def test_a_folder_from_before_0_6_0_gives_the_same_events_from_every_position(release):
    group = Upgraded(release)
    for name in "abcdabcd":
        async with group.node(name, archive=ARCHIVE) as node:
            before = recorded(name)
            for at, position in enumerate([0, *(event["position"] for event in before)]):
                assert_as_printed(await logged(node, position), before[at:])


@pytest.mark.parametrize(("release", "stage"), EVERY_GROUP)
async def test_the_group_goes_on_and_its_new_versions_are_higher(release, stage):
    group = Upgraded(release, stage)
    archived = {(each.origin, each.id, each.version, each.payload) for each in ArchiveFile(ARCHIVE)}
    pruned = {name: pruned_by(f"{stage}/{name}", name) for name in group.group.names}
    async with group.running(group.group.names, archive=ARCHIVE) as nodes:
        ends = {name: (await logged(node))[-1].position for name, node in nodes.items()}
        for origin in nodes.values():
            id = await send(origin, b"new")
            for name, node in nodes.items():
                (event,) = await up_to(node, id, ends[name])
                assert isinstance(event, Delivery)
                assert event.position > ends[name]
                assert all(event.version > version for _, _, version, _ in archived)
                ends[name] = event.position
        for name, node in nodes.items():
            events = await logged(node)
            assert archived - pruned[name] <= broadcasts(events)
            assert len(broadcasts(events)) == sum(not isinstance(event, Missed) for event in events)


async def test_named_readers_keep_their_places():
    group = Recorded("0.7.0")
    unpack("0.7.0-named")
    group.sign(archive=make_archive(ARCHIVE, group.group, {"a": Path("named")}).digest)
    following = json.loads(Path("readers.json").read_text())
    async with group.node("a", "named", archive=ARCHIVE) as node:
        assert {name: (await anext(node.deliveries(reader=name))).id for name in following} == following
    assert len(set(following.values())) == 2


async def test_the_bookmark_of_0_5_0_is_the_default_reader():
    async with Upgraded("0.5.0", sources="bcd").node("b", archive=ARCHIVE) as node:
        first, *_ = await logged(node, None)
    assert (type(first), first.id) == (Replayed, recorded("b")[-1]["id"])


@pytest.mark.parametrize("name", "abc")
async def test_a_folder_of_0_6_0_gives_the_same_events(name):
    unpack("0.6.0")
    operator = Operator()
    operator.chain = Chain(contents_of(name, name)[0].certificates)
    async with alone(name, name, operator) as node:
        events = await logged_as_if_all_had_stayed(node)
    assert msgspec.to_builtins(events[: len(recorded(name))]) == recorded(name) != []


@pytest.mark.parametrize("recording", ["0.3.0-running", "0.3.0-then-0.4.0"])
@pytest.mark.parametrize("name", "abcd")
async def test_folders_that_were_left_in_the_middle_of_their_work(recording, name):
    unpack(recording)
    async with alone(name, name, group=json.loads(Path("epoch-1/group.json").read_text())["name"]) as node:
        events = (await logged(node))[: len(recorded(name))]
    assert [[each.position, each.origin, each.id, len(each.payload)] for each in events] == recorded(name)


@pytest.mark.parametrize("folder", ["2-b", "9-h", "20-e", "20-j", "47-c"])
async def test_folders_that_have_been_through_liars_and_lost_disks(folder):
    unpack("0.5.0-simulated")
    before = json.loads(Path(f"{folder}.json").read_text())
    async with alone(folder, folder[-1], group="world") as node:
        events = await logged_as_if_all_had_stayed(node)
    joined, known = [], {event["position"] for event in before}
    for event in (event for event in events if event.position <= max(known)):
        if joined and joined[-1].position not in known:  # A pruned run is now cut where the positions jump.
            event = msgspec.structs.replace(event, count=joined.pop().count + event.count)
        joined.append(event)
    assert_as_printed(joined, before)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_an_unconfirmed_broadcast_is_named_as_its_release_would_have_delivered_it(release):
    unpack(release)
    _, delivered = contents_of("c", "c")
    assert {each.urgent for each in delivered} == {False, True}
    for each in delivered:
        tag, time = bytes.fromhex(each.id)[:TAG_BYTES], int(each.version[:16], 16)
        named = broadcast_of(each.origin, tag, each.payload, each.urgent, time)
        assert (named.id, named.version) == (each.id, each.version)


async def test_a_folder_that_enrol_converted_and_that_never_ran_keeps_what_it_was_to_send():
    unpack("0.5.0")
    before, unconfirmed = recorded("a"), contents_of("a", "a")[0].unconfirmed
    group = Upgraded("0.5.0-then-0.7.0", "level")
    with pytest.raises(InputError, match="3 of its broadcasts are unconfirmed"):
        await group.node("a", "enrolled/a", archive=ARCHIVE).__aenter__()
    group.stage = Path("enrolled")
    group.sign(archive=group.make(Path("more"), "a", ARCHIVE).digest)
    async with group.node("a", archive=Path("more")) as node:
        events = await logged(node)
    assert_as_printed(events, before)
    assert {each.id for each in unconfirmed} <= {id for _, id, _, _ in broadcasts(events)}


def test_a_folder_offers_the_archive_what_it_holds_and_has_not_delivered():
    unpack("0.7.0")
    with read_only(path := Path("uneven/b", DATABASE)) as db:
        held = [each.payload for each in read_contents(db, path, "b", "group").undelivered()]
    assert held == [b"unconfirmed", b"ALARM unconfirmed"]


async def test_converted_members_are_up_beside_one_that_is_down_and_an_emptied_one_is_not():
    group = Upgraded("0.7.0", "level")
    first, *others, _ = group.group.names
    async with group.running(others, archive=ARCHIVE) as nodes:
        async with group.node(first, alone=False, archive=ARCHIVE) as node:
            await send(node, b"after the upgrade")
            await until(lambda: node.health().faults_left == 0)
            assert [node.health().members[name] for name in (first, *others)] == ["up"] * 3
        async with group.node(first, "empty", alone=False, archive=ARCHIVE) as node:
            await until(lambda: any(each.startswith(Wait.VOTING.value) for each in node.health().warnings))
            await until(lambda: nodes[others[0]].health().members[first] == "recovering")
