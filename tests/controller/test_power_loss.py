"""A power cut keeps only what was synced. Nothing may have been promised on the strength of anything else."""

import asyncio
import itertools
import threading
import time

import pytest

from rbfoundry.controller.disk import Disk
from tests.controller.rig import Rig, until


@pytest.fixture
def synced(monkeypatch):
    """By folder: the store's files as they were when its last finished sync began."""
    images, committed, numbers = {}, {}, itertools.count()
    start, commit, sync = Disk.__init__, Disk.commit, Disk.sync

    def image(disk):
        return next(numbers), {path: path.read_bytes() for path in disk.folder.glob("history.db*")}

    def remember_folder(self, folder):
        self.folder = folder
        start(self, folder)

    def note_commit(self):
        commit(self)
        committed[self.folder] = image(self)

    def slow_sync(self):
        in_loop = threading.current_thread() is threading.main_thread()
        covered = image(self) if in_loop else committed[self.folder]
        time.sleep(0 if in_loop else 0.01)
        sync(self)
        if not getattr(self, "powerless", False):
            images[self.folder] = max(covered, images.get(self.folder, (-1,)))

    monkeypatch.setattr(Disk, "__init__", remember_folder)
    monkeypatch.setattr(Disk, "commit", note_commit)
    monkeypatch.setattr(Disk, "sync", slow_sync)
    return images


async def cut_power(rig, names, synced):
    for name in names:
        rig.nodes[name]._store.powerless = True
        rig.nodes[name].fail(OSError("no power"))
    for name in names:
        await rig.stop(name, crash=True)
        for path, data in synced[rig.folder / name][1].items():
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
