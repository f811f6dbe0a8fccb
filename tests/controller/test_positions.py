"""A position counts only in the log that gave it out, and no reader gets a second `Delivery` unasked."""

import asyncio

import pytest

from rbfoundry.controller.events import Delivery, Replayed
from rbfoundry.controller.machine.wire import Status
from rbfoundry.core.errors import InputError
from tests.controller.rig import Rig, numbered, until
from tests.controller.test_catching_up import group, numbers, send, tamper


@pytest.mark.parametrize("crash", [False, True])
@pytest.mark.parametrize("disk", ["lost", "old"])
async def test_a_position_stays_refused_after_lives_that_only_refilled_the_disk(tmp_path, disk, crash):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        if disk == "old":
            rig.copy_disk("b")
        await rig.send("a", numbered(5))
        await until(lambda: len(rig.events["b"]) == 5)
        await rig.stop("b")
        rig.lose_disk("b")
        for _ in range(2):
            await rig.start("b", read=False)
            await until(lambda: rig.machine("b").log.durable == 5)
            await rig.stop("b", crash=crash)
        await rig.start("b", read=False)
        with pytest.raises(InputError, match="position is 3: expected 0 to 0"):
            await anext(rig.nodes["b"].deliveries(after=3))


async def test_a_position_that_was_given_out_just_before_a_crash_is_accepted(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.stop("b")
        await rig.start("b", read=False)
        await rig.send("a", numbered(2))
        await until(lambda: rig.machine("b").log.durable == 2)
        first = await anext(rig.nodes["b"].deliveries(after=0))
        await rig.stop("b", crash=True)
        await rig.start("b", after=first.position)
        await until(lambda: rig.payloads("b") == numbered(2)[1:])


async def test_a_second_iterator_replays_what_the_first_was_given(tmp_path):
    async with Rig(tmp_path) as rig:
        rig.readers["b"].cancel()
        rig.readers["b"] = asyncio.create_task(asyncio.sleep(0))
        await rig.send("a", numbered(2))
        first = await anext(rig.nodes["b"].deliveries())
        second = rig.nodes["b"].deliveries()
        again, following = await anext(second), await anext(second)
        assert [type(event) for event in (first, again, following)] == [Delivery, Replayed, Delivery]
        assert again.id == first.id != following.id


async def test_a_cancelled_reconfigure_still_dials_the_new_member(tmp_path):
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig:
        await rig.settle()
        rig.new_epoch("eager", "abcd")
        call = asyncio.create_task(rig.nodes["a"].reconfigure(*rig.files("a")))
        await asyncio.sleep(0)
        call.cancel()
        for name in "abc":
            await rig.nodes[name].reconfigure(*rig.files(name))
        await rig.start("d", first_start=True)
        await until(lambda: rig.nodes["d"].health().members["a"] == "up")


@pytest.mark.parametrize("peers_restart", [False, True])
@pytest.mark.parametrize("after", [None, 0])
@pytest.mark.parametrize("disk", ["lost", "old"])
async def test_a_position_stays_refused_after_another_reader_has_read_the_new_disk(
    tmp_path, disk, after, peers_restart
):
    async with Rig(tmp_path) as rig:
        await rig.settle()
        if disk == "old":
            await rig.stop("b")
            rig.copy_disk("b")
            await rig.start("b")
        await rig.send("a", numbered(5))
        await until(lambda: len(rig.events["b"]) == 5)
        await rig.settle()
        await rig.stop("b")
        rig.lose_disk("b")
        for name in "acd" if peers_restart else "":
            await rig.stop(name)
            await rig.start(name)
        await rig.start("b", resume=False, after=after)
        await until(lambda: len(rig.events["b"]) == 10)
        for _ in range(2):
            with pytest.raises(InputError, match="position is 3: expected one that this disk"):
                await anext(rig.nodes["b"].deliveries(after=3))
            rest = rig.nodes["b"].deliveries(after=rig.events["b"][7].position)
            assert [(await anext(rest)).position for _ in range(2)] == [
                event.position for event in rig.events["b"][8:]
            ]
            await rig.stop("b", crash=True)
            await rig.start("b", read=False)


async def test_what_was_fetched_before_a_reader_came_gets_no_position_of_the_lost_disk(tmp_path):
    async with Rig(tmp_path) as rig:
        await rig.send("a", numbered(2))
        await until(lambda: len(rig.events["b"]) == 2)
        await rig.stop("b")
        rig.copy_disk("b")
        await rig.start("b")
        await rig.send("a", numbered(3, "more"))
        await until(lambda: len(rig.events["b"]) == 5)
        await rig.stop("b")
        rig.lose_disk("b")
        rig.new_epoch("bracha", "abcd")  # so no mark shows that the disk is old
        for name in "acd":
            await rig.nodes[name].reconfigure(*rig.files(name))
        await rig.start("b", read=False)
        await until(lambda: rig.machine("b").log.durable == 5)
        await rig.stop("b")
        await rig.start("b", resume=False)
        await until(lambda: rig.events["b"][5:] and rig.events["b"][-1].payload == b"more 2")
        with pytest.raises(InputError):
            await anext(rig.nodes["b"].deliveries(after=3))
        assert (await anext(rig.nodes["b"].deliveries(after=2))).payload == b"more 0"


async def test_positions_go_on_without_a_gap_after_a_clean_stop_and_rise_after_a_crash(tmp_path):
    async with Rig(tmp_path) as rig:
        for count, crash in enumerate([False, False, True, False, False], 1):
            await rig.send("a", [b"line"])
            await until(lambda: len(rig.events["b"]) == count)  # noqa: B023
            await rig.settle()
            await rig.stop("b", crash=crash)
            await rig.start("b")
        positions = [event.position for event in rig.events["b"]]
        assert positions == [1, 2, 3, positions[3], positions[3] + 1]
        assert 1 << 32 < positions[3] < 1 << 34


@pytest.mark.parametrize("peers_restart", [False, True])
def test_a_reader_with_an_older_position_does_not_make_a_lost_disks_later_one_count(peers_restart):
    """The copy is of the last life, so no peer can show that it is old."""
    world = group("bracha", "byzantine:1", "abcd")
    node = world["b"]
    send(world, "a", range(3))
    copy = node.copy_disk()
    tamper(world, lambda sender, _, section: [section] * (sender != "b" or not isinstance(section, Status)))
    send(world, "c", range(3, 6))
    older, later = node.events[2].position, node.events[4].position
    for each in world.nodes if peers_restart else [node]:
        each.crash()
    del world.send
    node.put_disk_back(copy)
    node.position = older
    for each in world.nodes:
        if not each.up:
            each.start()
    world.run(10)
    assert numbers(node)[6:] == [3, 4, 5]
    assert not node.alarms
    with pytest.raises(InputError):
        node.machine.bookmark.begin(later)
