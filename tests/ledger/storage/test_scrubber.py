"""Damage under a running replica is met without anybody reading the data."""

import asyncio
import errno
import os
import shutil
from contextlib import closing
from functools import partial
from itertools import product

import pytest

from rbfoundry.ledger.disk import DiskUnusable, Entry
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.replica import scrubber
from testbed.ledger.rig import ALL, read
from tests.ledger.disks import filled_folder, flip
from tests.ledger.replicas import PATIENCE, fill, leader_of, rig, start_settled, trial, until

__all__ = ["rig"]


def flip_a_bit(file) -> None:
    with file.open("r+b") as opened:
        middle = file.stat().st_size // 2
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, middle)[0] ^ 16]), middle)


@pytest.mark.parametrize("name", ["000007.sst", "MANIFEST-000005"])
@pytest.mark.parametrize("damage", [flip_a_bit, lambda file: os.truncate(file, 2500)])
async def test_a_byte_that_changes_is_damage(tmp_path, monkeypatch, name, damage):
    monkeypatch.setattr(scrubber, "PIECE_BYTES", 1000)
    (tmp_path / name).write_bytes(bytes(3500))
    await (one_pass := partial(scrubber.Scrubber().one_pass, tmp_path))()
    damage(tmp_path / name)
    with pytest.raises(DiskUnusable, match=name):
        await one_pass()


async def test_files_may_come_grow_and_go(tmp_path):
    for name in "000007.sst", "MANIFEST-000005", "LOG":
        (tmp_path / name).write_bytes(b"first")
    await (one_pass := partial(scrubber.Scrubber().one_pass, tmp_path))()
    during = asyncio.create_task(one_pass())
    await asyncio.sleep(0)
    (tmp_path / "000007.sst").rename(tmp_path / "000008.sst")
    (tmp_path / "LOG").write_bytes(b"other")
    with (tmp_path / "MANIFEST-000005").open("ab") as manifest:
        manifest.write(b", and then much more")
    await during, await one_pass()
    flip_a_bit(tmp_path / "MANIFEST-000005")
    with pytest.raises(DiskUnusable):
        await one_pass()


def mark_what_is_read() -> None:
    one_pass = scrubber.Scrubber.one_pass

    async def marking(self, folder):
        await one_pass(self, folder)
        for file, so_far in self._sums.items():
            if so_far.size > 50_000:
                (folder.parent / f"read-{file.name}").touch()

    scrubber.Scrubber.one_pass = marking


@trial
async def test_a_leader_and_a_follower_whose_tables_rot_unread_are_filled_again(rig, client):
    await start_settled(rig, client, *ALL, prepare=mark_what_is_read)
    saved = await fill(client, "saved", 1, size=100_000)
    leader = await leader_of(client)
    folders = [rig.folders[leader - 1], rig.folders[leader % 5]]
    await until(client, lambda _: all(any(folder.glob("read-*.sst")) for folder in folders))
    for folder in folders:
        flip_a_bit(max(folder.glob("state-*/*.sst"), key=lambda file: file.stat().st_size))
    await until(client, lambda _: all(any(folder.glob("set-aside-*/reason.txt")) for folder in folders))
    assert await client.settle(PATIENCE)
    rig.kill(*[number for number in ALL if rig.folders[number - 1] not in folders][:2])
    assert await read(client, saved) == saved


@pytest.mark.parametrize(
    ("files", "damage"),
    [
        *product(["state-*/*.sst", "state-*/MANIFEST-*", "floor"], [os.unlink]),
        ("state-*", shutil.rmtree),
        *product(["meta", "log-*", "state-*/CURRENT"], [flip_a_bit, os.unlink]),
    ],
)
def test_damage_to_any_file_that_the_next_start_needs_is_met_too(rig, files, damage):
    async def body(rig, client):
        await start_settled(rig, client, *ALL, prepare=mark_what_is_read)
        saved = await fill(client, "saved", 1, size=100_000)
        folder = rig.folders[await leader_of(client) % 5]
        await until(client, lambda _: any(folder.glob("read-*.sst")))
        damage(max(folder.glob(files), key=lambda file: file.stat().st_size))
        await until(client, lambda _: any(folder.glob("set-aside-*/reason.txt")))
        assert await client.settle(PATIENCE)
        assert await read(client, saved) == saved

    trial(body)(rig)


@pytest.mark.parametrize("place", [5, 100], ids=["its first record", "an entry"])
async def test_all_of_a_log_that_keeps_growing_is_read_again(tmp_path, monkeypatch, place):
    monkeypatch.setattr(scrubber, "REST_SECONDS", 0)
    with closing(Volume(filled_folder(tmp_path))) as volume, pytest.raises(DiskUnusable, match="log-"):
        rereading = asyncio.create_task(scrubber.reread_the_rest(volume))
        for turn in range(30):
            volume.log.append([Entry(volume.log.last.view, b"")])
            (job := volume.log.begin_sync()).run(), volume.log.end_sync(job)
            if turn == 10:
                flip(min(volume.folder.glob("log-*")), place)
            await asyncio.sleep(0)
        rereading.cancel()
        await asyncio.wait([rereading]), rereading.cancelled() or rereading.result()


@pytest.mark.parametrize(("unreadable", "error"), [("*.sst", DiskUnusable), ("*", OSError)])
async def test_an_unreadable_sector_is_damage_unless_all_are(tmp_path, monkeypatch, unreadable, error):
    def add_piece(file, *rest, read=scrubber._add_piece):
        if file.match(unreadable):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read(file, *rest)

    for name in "000007.sst", "CURRENT":
        (tmp_path / name).write_bytes(b"content")
    monkeypatch.setattr(scrubber, "_add_piece", add_piece), monkeypatch.setattr(scrubber, "REST_SECONDS", 0)
    with pytest.raises(error):
        await scrubber.Scrubber().one_pass(tmp_path)
