"""Restarts, lost and failing disks and power cuts lose nothing accepted, and repeat no `Delivery`."""

import asyncio
import dataclasses
import errno
import os
import pickle
import random
import subprocess
import sys
import threading
import time

import pytest

from rbfoundry.controller.controller import ControllerStopped
from rbfoundry.controller.events import Delivery, Replayed
from rbfoundry.controller.storage.disk import Disk
from rbfoundry.core.errors import InputError
from tests.controller.runtime.rig import MODELS, QUICK, Rig, numbered, until

BROADCASTS = Delivery, Replayed
SECOND_START = """
import asyncio, pickle, sys
from rbfoundry.controller.controller import Controller

asyncio.run(Controller(*pickle.load(sys.stdin.buffer)).__aenter__())
"""


@MODELS
async def test_a_rolling_restart_under_traffic_loses_and_repeats_nothing(tmp_path, protocol, fault):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        async with rig.traffic("a") as (sent, flow):
            for name in "bcdb":
                await flow()
                await rig.stop(name, crash=True)
                await flow()
                await rig.start(name)
        await rig.settle()
        assert all(rig.payloads(name) == sent for name in rig.names)


@MODELS
async def test_accepted_broadcasts_survive_a_crash_of_the_whole_group_in_order(tmp_path, protocol, fault):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        sent = []
        for run in range(4):
            await rig.settle() if run % 2 else None
            sent += numbered(40, f"run {run}")
            await rig.send("a", sent[-40:])
            await asyncio.sleep(0.002 * run)
            for name in rig.names:
                await rig.stop(name, crash=True)
            for name in rig.names:
                await rig.start(name)
        await rig.settle()
        for name in rig.names:
            assert rig.payloads(name) == sent
            assert len({event.id for event in rig.events[name]}) == len(sent)
            assert not any(event.late for event in rig.events[name])


@MODELS
@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_a_node_that_lost_its_disk_delivers_nothing_twice_and_reuses_no_id(
    tmp_path, protocol, fault, disk
):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        await rig.send("b", [b"b 0"])
        await rig.settle()
        if disk == "old":
            rig.copy_disk("b")
        await asyncio.gather(rig.send("a", numbered(20)), rig.send("b", [b"b 1"]))
        await rig.settle()
        await rig.stop("b", crash=True)
        rig.lose_disk("b")
        await rig.start("b", resume=False)
        await rig.settle()
        await asyncio.gather(rig.send("a", [b"new"]), rig.send("b", [b"b 2"]))
        await rig.settle()
        for name in rig.names:
            assert rig.payloads(name, "a") == [*numbered(20), b"new"]
            assert rig.payloads(name, "b") == [b"b 0", b"b 1", b"b 2"]
        assert len({event.id for event in rig.events["c"]}) == 24
        assert rig.payloads("b", "a", Replayed) == numbered(20)


@MODELS
@pytest.mark.parametrize("seed", range(2))
async def test_any_mix_of_stops_and_old_copies_under_traffic(tmp_path, protocol, fault, seed):
    """Only b's disk goes back, to a copy of any age. Its program sometimes has a position."""
    rng, sent, accepting = random.Random(seed), [], {}
    async with Rig(tmp_path, protocol, fault=fault) as rig:

        async def talk():
            """A member accepts nothing until it has heard from a quorum, so nobody waits for it."""
            for _ in range(rng.randrange(8)):
                if (name := rng.choice("acd")) in rig.nodes:
                    sent.append(b"%d" % len(sent))
                    accepting[sent[-1]] = await rig.nodes[name].submit(sent[-1])
                await asyncio.sleep(rng.choice((0, 0, 0.002, 0.03)))

        positioned, known = True, 0
        for _ in range(12):
            names = rng.choice(("b", "b", "b", "a", "c", "bc", "abcd"))
            for name in names:
                if name == "b" and rng.random() < 0.5 and not (tmp_path / "b-old").exists():
                    rig.copy_disk("b")
                await talk()
                await rig.stop(name, crash=rng.random() < 0.6)
            if "b" in names and rng.random() < 0.5:
                if not (tmp_path / "b-old").exists():
                    rig.copy_disk("b")
                else:
                    rig.lose_disk("b")
                    positioned, known = False, len(rig.events["b"])
            for name in names:
                await talk()
                positioned = positioned or len(rig.events["b"]) > known
                await rig.start(name, resume=(name != "b" or positioned) and rng.random() < 0.5)
            await talk()
            await rig.settle() if rng.random() < 0.5 else None
        await asyncio.wait(accepting.values())
        await rig.settle()
        accepted = {payload for payload, answer in accepting.items() if not answer.exception()}
        refused = {each for each in accepting.keys() - accepted if not accepting[each].exception().__cause__}
        for name in rig.names:
            seen = set()
            for event in rig.events[name]:
                assert isinstance(event, Replayed) or event.payload not in seen, (name, event)
                seen.add(event.payload)
            assert accepted <= seen == set(rig.payloads("d", kind=BROADCASTS)) <= set(sent) - refused


async def test_a_long_partition_costs_no_memory_and_loses_nothing(tmp_path):
    async with Rig(tmp_path) as rig:
        heal = rig.cut("d")
        await rig.send("a", sent := numbered(1500, size=300))
        await rig.settle()
        assert rig.nodes["a"].health().backlog_bytes == 0
        heal()
        await rig.settle()
        assert rig.payloads("d") == sent


async def test_messages_cross_any_number_of_resets(tmp_path):
    async with Rig(tmp_path) as rig:
        async with rig.traffic("b") as (sent, flow):
            for name in "abcdabcd":
                await flow()
                rig.cut(name)()
        await rig.settle()
        assert all(rig.payloads(name) == sent for name in rig.names)


# Positions.


@pytest.mark.parametrize("crash", [False, True])
async def test_without_a_position_a_restart_skips_nothing_and_marks_what_may_repeat(tmp_path, crash):
    async with Rig(tmp_path, "eager", "ab", "crash:0", timing=dataclasses.replace(QUICK, save=60)) as rig:
        rig.stop_reading("a")
        await rig.send("a", numbered(5))
        await rig.settle()
        events = rig.nodes["a"].deliveries()
        assert [(await anext(events)).payload for _ in range(3)] == numbered(3)
        await rig.stop("a", crash=crash)
        await rig.start("a", resume=False)
        await rig.send("a", [b"new"])
        await rig.settle()
        assert rig.payloads("a", kind=Replayed) == numbered(5)[0 if crash else 2 :]
        assert rig.payloads("a") == [b"new"]


async def test_a_second_iterator_replays_what_the_first_was_given(tmp_path):
    async with Rig(tmp_path) as rig:
        rig.stop_reading("b")
        await rig.send("a", numbered(2))
        first = await anext(rig.nodes["b"].deliveries())
        second = rig.nodes["b"].deliveries()
        again, following = await anext(second), await anext(second)
        assert [type(event) for event in (first, again, following)] == [Delivery, Replayed, Delivery]
        assert again.id == first.id != following.id


async def test_a_position_that_was_given_out_just_before_a_crash_is_accepted(tmp_path):
    async with Rig(tmp_path) as rig:
        rig.stop_reading("b")
        await rig.send("a", numbered(2))
        first = await anext(rig.nodes["b"].deliveries(after=0))
        await rig.stop("b", crash=True)
        await rig.start("b", after=first.position)
        await rig.settle()
        assert rig.payloads("b") == numbered(2)[1:]


@pytest.mark.parametrize("crash", [False, True])
@pytest.mark.parametrize("disk", ["lost", "old"])
async def test_a_position_of_a_lost_disk_stays_refused_whatever_the_new_one_does(tmp_path, disk, crash):
    async with Rig(tmp_path) as rig:
        if disk == "old":
            rig.copy_disk("b")
        await rig.send("a", numbered(5))
        await rig.settle()
        lost = rig.events.pop("b")[2].position
        await rig.stop("b")
        rig.lose_disk("b")
        for read in False, False, True, False:
            await rig.start("b", read=read, resume=False)
            await rig.settle()
            with pytest.raises(InputError, match=f"position is {lost}"):
                await anext(rig.nodes["b"].deliveries(after=lost))
            if rig.events["b"]:
                rest = rig.nodes["b"].deliveries(after=rig.events["b"][2].position)
                assert [(await anext(rest)).payload for _ in range(2)] == numbered(5)[3:]
            await rig.stop("b", crash=crash)


# Disks.


@pytest.fixture
def synced(monkeypatch):
    """By folder: the store's files as they were when its last sync ended. Each sync is slow."""
    images, start, sync = {}, Disk.__init__, Disk.sync

    def remember_folder(disk, folder):
        start(disk, folder)
        disk.folder, disk.powerless = folder, False
        images[folder] = {path: path.read_bytes() for path in folder.glob("history.db*")}

    def slow_sync(disk):
        time.sleep(0.01)
        if disk.powerless:
            raise OSError("no power")
        sync(disk)
        image = {path: path.read_bytes() for path in disk.folder.glob("history.db*")}
        images[disk.folder] = images[disk.folder] if disk.powerless else image

    monkeypatch.setattr(Disk, "__init__", remember_folder)
    monkeypatch.setattr(Disk, "sync", slow_sync)
    return images


async def cut_power(rig, names, synced):
    for name in names:
        rig.nodes[name]._store.powerless = True
        rig.nodes[name].fail(OSError("no power"))
    for name in names:
        await rig.stop(name, crash=True)
        for path, data in synced[rig.folder / name].items():
            path.write_bytes(data)
    for name in names:
        await rig.start(name)


@pytest.mark.parametrize(("protocol", "fault"), [("bracha", "byzantine:1"), ("ring", "crash:2")])
async def test_power_cuts_under_traffic_lose_nothing_accepted_and_repeat_nothing(
    tmp_path, synced, protocol, fault
):
    async with Rig(tmp_path, protocol, fault=fault) as rig:
        sent, futures = [], []

        async def talk():
            while True:
                sent.append(b"%05d" % len(sent))
                futures.append((sent[-1], await rig.nodes["a"].submit(sent[-1])))
                await asyncio.sleep(0.004)

        for names in ("a", "c", "abcd", "ab", "bcd", "abcd"):
            talking, seen = asyncio.create_task(talk()), len(rig.events["d"])
            await until(lambda seen=seen: len(rig.events["d"]) > seen + 20)
            talking.cancel()
            sent.append(b"%05d" % len(sent))
            futures.append((sent[-1], await rig.nodes["a"].submit(sent[-1])))
            await cut_power(rig, names, synced)
        await rig.settle()
        accepted = {payload for payload, future in futures if not future.exception()}
        delivered = rig.payloads("a")
        assert delivered == sorted(set(delivered))
        assert accepted <= set(delivered) <= set(sent)
        assert len(delivered) < len(sent)  # the cuts did lose unsynced writes
        for name in rig.names:
            assert rig.payloads(name) == delivered
            assert not any(event.late for event in rig.events[name])
            assert not rig.alarms[name]


@pytest.mark.parametrize("call", ["pwrite", "fdatasync"])
async def test_a_disk_that_fails_stops_the_node_before_it_sends(tmp_path, monkeypatch, call):
    async with Rig(tmp_path) as rig:
        works, broken = getattr(os, call), rig.nodes["a"]._store._redo._descriptor

        def fails(descriptor, *rest):
            if descriptor == broken:
                raise OSError(errno.ENOSPC, "No space left on device")
            return works(descriptor, *rest)

        with monkeypatch.context() as patch, pytest.raises(ControllerStopped, match="No space"):
            patch.setattr(os, call, fails)
            await rig.nodes["a"].broadcast(b"unsaved")
        await rig.stop("a", crash=True)
        await rig.send("b", [b"goes on"])
        await rig.settle()
        assert rig.payloads("c") == [b"goes on"]


async def test_a_damaged_member_serves_nothing_false_and_rejoins_by_itself(tmp_path):
    async with Rig(tmp_path, "ring", "abc", "crash:1") as rig:
        await rig.stop("c")
        for payload in (sent := [b"first", b"tap7=1", b"last"]):
            await rig.send("b", [payload])
        await rig.settle()
        for name in "ab":
            await rig.stop(name)
        Disk(tmp_path / "a").close()
        data = (tmp_path / "a/history.db").read_bytes()
        (tmp_path / "a/history.db").write_bytes(data.replace(b"tap7=1", b"tap7=9"))
        await rig.start("a", read=False)
        await rig.start("c")
        if not rig.alarms["a"]:  # which it has if the start has met the row
            with pytest.raises(ControllerStopped, match="damaged"):
                await rig.nodes["a"].ended()
            await rig.stop("a")
            await rig.start("a", read=False)
        await rig.start("b")
        await rig.settle()
        assert rig.payloads("c") == [event.payload for event in rig.log("a")] == sent
        assert "damaged" in rig.alarms["a"][0]
        assert [b"tap7=9" in path.read_bytes() for path in tmp_path.glob("a/damaged-*/history.db")] == [True]


async def test_a_member_whose_disk_hangs_keeps_running_and_says_so(tmp_path, monkeypatch):
    sync, hangs, released = Disk.sync, threading.Event(), threading.Event()

    def hanging_sync(disk):
        if hangs.is_set():
            assert threading.current_thread() is not threading.main_thread()
            released.wait()
        sync(disk)

    monkeypatch.setattr(Disk, "sync", hanging_sync)
    timing = dataclasses.replace(QUICK, stall=0.3, overdue=0.6)
    async with Rig(tmp_path, "eager", "a", "crash:0", timing=timing) as rig:
        node = rig.nodes["a"]
        for _ in range(40):  # so that the disk counts as quick
            await node.broadcast(b"")
        hangs.set()
        try:
            saved = await node.submit(b"alarm")
            await until(lambda: saved.done() or any("disk" in text for text in rig.alarms["a"]))
            assert node.health().members == {"a": "behind"}
        finally:
            released.set()
        await saved
        await until(lambda: node.health().members == {"a": "up"} and not node.health().warnings)
        hangs.clear()


async def test_a_second_start_on_a_folder_that_its_program_has_copied_costs_no_broadcast(tmp_path):
    """Closing any descriptor of the database drops SQLite's own lock, which only another process can tell."""
    async with Rig(tmp_path, "eager", "abc", "crash:1") as rig:
        rig.cut("a")
        await rig.send("a", early := numbered(5, "early"))
        rig.copy_disk("a")
        arguments = pickle.dumps((*rig.files("a"), tmp_path / "a"))
        second = subprocess.run([sys.executable, "-c", SECOND_START], input=arguments, capture_output=True)
        await rig.send("a", late := numbered(5, "late"))
        await rig.stop("a", crash=True)
        await rig.start("a")
        await rig.send("a", [b"afterwards"])
        await rig.settle()
        for name in rig.names:
            assert rig.payloads(name, "a", BROADCASTS) == [*early, *late, b"afterwards"]
        assert b"another controller is running" in second.stderr


@pytest.mark.parametrize("folder", ["restored", "emptied"])
async def test_no_command_is_a_delivery_twice_after_a_lost_folder(tmp_path, folder):
    async with Rig(tmp_path) as rig:
        await rig.stop("d")
        if folder == "restored":
            rig.copy_disk("d")
        await rig.start("d")
        await rig.send("a", commands := numbered(5))
        await rig.settle()
        await rig.stop("d")
        rig.lose_disk("d")
        await rig.start("d", resume=False)
        await rig.settle()
        await rig.send("a", [b"new"])
        await rig.settle()
        assert (rig.payloads("d"), rig.payloads("d", kind=Replayed)) == ([*commands, b"new"], commands)
