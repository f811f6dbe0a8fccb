"""A broadcast that version 0.3.0 accepted and had not confirmed keeps the id that it was given.

The folders are of four members with crash:1. c and d stopped after the first broadcast, b before the last.
"""

import asyncio
import json
import sqlite3
import tarfile
from contextlib import asynccontextmanager, closing
from pathlib import Path

import msgspec
import pytest

from rbfoundry.controller.bundle import load_bundle
from rbfoundry.controller.group import Group, Keys
from tests.controller.rig import Rig, until
from tests.controller.test_old_formats import unpacked


@asynccontextmanager
async def upgraded(tmp_path):
    with tarfile.open(Path(__file__).parent / "data/format-2-unconfirmed.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    rig = Rig(tmp_path, "ring", fault="crash:1")
    rig.group = msgspec.structs.replace(
        Group.load(tmp_path / "epoch-1/group.json"), members=rig.group.members
    )
    rig.keys = {name: Keys.load(tmp_path / f"epoch-1/{name}.keys") for name in rig.names}
    rig.bundle = load_bundle(tmp_path / "ring.bundle", rig.group)
    try:
        yield rig
    finally:
        await rig.__aexit__()


@pytest.mark.parametrize("last_was_sent", [True, False])
async def test_every_member_and_confirmed_name_it_as_accepted_did(tmp_path, last_was_sent):
    async with upgraded(tmp_path) as rig:
        accepted, confirmed = json.loads((rig.folder / "accepted.json").read_text()), []
        if not last_was_sent:
            with closing(sqlite3.connect(rig.folder / "a/history.db")) as db, db:
                db.execute("DELETE FROM log WHERE position = 4")
                db.execute("UPDATE streams SET count = 3")
                db.execute("DELETE FROM notes WHERE key = 'bookmark'")
        await rig.start("a")
        rig.nodes["a"].on_confirmed = confirmed.append
        waiting = asyncio.gather(*map(rig.nodes["a"].confirmed, accepted))
        await asyncio.gather(*map(rig.start, "bcd"))
        await waiting
        await until(lambda: all(len(rig.events[name]) >= 4 for name in rig.names))
        await rig.settle()
        assert set(accepted[1:]) <= set(confirmed) <= set(accepted)
        assert [[event.id for event in rig.events[name]] for name in rig.names] == [accepted] * 4


async def test_confirmed_does_though_only_its_origin_had_it_in_a_group_with_liars(tmp_path):
    async with unpacked(tmp_path, 2) as rig:
        confirmed = []
        await rig.start("a")
        rig.nodes["a"].on_confirmed = confirmed.append
        await asyncio.gather(*map(rig.start, "bcd"))
        await until(lambda: len(rig.payloads("b", "a")) == 4)
        await rig.settle()
        first, *_, last = (event.id for event in rig.events["b"] if event.origin == "a")
        assert confirmed[-1] == last[: len(first)]


@pytest.mark.xfail(strict=True, reason="among liars, one member's word cannot give a broadcast a short id")
async def test_so_does_one_that_only_its_origin_had_in_a_group_with_liars(tmp_path):
    async with unpacked(tmp_path, 2) as rig:
        await asyncio.gather(*map(rig.start, rig.names))
        await until(lambda: len(rig.payloads("b", "a")) == 4)
        assert len({len(event.id) for event in rig.events["b"] if event.origin == "a"}) == 1
