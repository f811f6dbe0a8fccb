"""Folders that earlier versions wrote open whole.

Format 1 is of version 0.1.0. Format 2 is of 0.2.0 and 0.3.0; its copies were taken from running members, so
they have entries in the redo file. In both, d stopped before b's broadcast, and a's last one was accepted
with nobody left to confirm it. Format 3 is that folder after 0.4.0 has run on it in the same way, with a
payload at c that belongs to nothing.
"""

import asyncio
import json
import tarfile
from contextlib import asynccontextmanager
from pathlib import Path

import msgspec
import pytest

from rbfoundry.controller.bundle import load_bundle
from rbfoundry.controller.events import Delivery, Replayed
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.machine.store import PART
from tests.controller.rig import Rig, numbered, until


@asynccontextmanager
async def unpacked(folder, number, **limits):
    with tarfile.open(Path(__file__).parent / f"data/format-{number}.tar.gz") as archive:
        archive.extractall(folder, filter="data")
    rig = Rig(folder, **limits)
    rig.group = msgspec.structs.replace(Group.load(folder / "epoch-1/group.json"), members=rig.group.members)
    rig.keys = {name: Keys.load(folder / f"epoch-1/{name}.keys") for name in rig.names}
    rig.bundle = load_bundle(folder / "bracha.bundle", rig.group)
    try:
        yield rig
    finally:
        await rig.__aexit__()


@pytest.mark.parametrize("number", [1, 2])
async def test_nothing_is_lost_or_doubled(tmp_path, number):
    async with unpacked(tmp_path, number) as rig:
        await asyncio.gather(*map(rig.start, rig.names))
        await rig.send("a", [b"new"])
        await rig.settle()
        for name in rig.names:
            assert rig.payloads(name, "a") == [*numbered(3), b"unconfirmed", b"new"]
            assert rig.payloads(name, "b") == [b"while d was down"]
            assert rig.payloads(name, "c") == [b"file " * 8000, b"second " * 3000] * (number - 1)
            assert all(isinstance(event, Delivery) and not event.late for event in rig.events[name])
        named = [{(event.id, event.version) for event in rig.events[name]} for name in "bcd"]
        assert named[0] == named[1] == named[2]


async def test_nothing_of_format_3_is_lost_but_a_payload_that_belongs_to_nothing(tmp_path):
    async with unpacked(tmp_path, 3) as rig:
        await asyncio.gather(*map(rig.start, rig.names))
        await until(lambda: all(len(rig.payloads(name, "a")) == 5 for name in rig.names))
        await rig.settle()
        for name in rig.names:
            assert rig.payloads(name, "a") == [*numbered(3), b"unconfirmed", b"pending " * 1000]
            assert rig.payloads(name, "b")[1:] == [b"of 0.4.0", b"large " * 4000, b"d was down again"]
            assert rig.payloads(name, "c") == [b"file " * 8000, b"second " * 3000]
        assert b"leaked" not in dict(rig.nodes["c"]._store.scan(PART)).values()


@pytest.mark.parametrize("number", [2, 3])
async def test_a_converted_history_takes_no_more_room_than_it_did(tmp_path, number):
    """Version 0.3.0 counted 128 bytes for each entry, besides its payload."""
    async with unpacked(tmp_path, number) as rig:
        await rig.start("b", read=False)
        old = [each for each in rig.machine("b").streams if each.name.origin == "a" and not each.name.epoch]
        assert sum(each.size for each in old) == sum(each.base for each in old) * (128 + len(b"alarm 0")) > 0


@pytest.mark.parametrize("number", [2, 3])
async def test_positions_and_ids_stay_as_the_program_has_saved_them(tmp_path, number):
    async with unpacked(tmp_path, number) as rig:
        for name, before in json.loads((tmp_path / "events.json").read_text()).items():
            await rig.start(name, read=False)
            await rig.stop(name)  # the converted folder must open again
            await rig.start(name)
            await until(lambda name=name, before=before: len(rig.events[name]) >= len(before))
            now = [[event.position, event.origin, event.id, len(event.payload)] for event in rig.events[name]]
            assert now[: len(before)] == before


async def test_a_member_with_no_disk_fetches_the_old_history(tmp_path):
    async with unpacked(tmp_path, 2) as rig:
        rig.lose_disk("d")
        await asyncio.gather(*(rig.start(name, resume=name != "d") for name in rig.names))
        await rig.settle()
        assert rig.payloads("d", "a", (Delivery, Replayed)) == [*numbered(3), b"unconfirmed"]
        assert rig.payloads("d", "c", Replayed) == rig.payloads("b", "c")


async def test_the_old_history_is_pruned_like_any_other(tmp_path):
    async with unpacked(tmp_path, 2, history_bytes=1) as rig:
        for name in "abc":
            await rig.start(name, read=False)
        await rig.settle()
        # Each origin's newest value stays, and c's is in two parts.
        assert [len(rig.nodes["b"]._store.scan(table)) for table in (b"v", b"b")] == [3, 2]
