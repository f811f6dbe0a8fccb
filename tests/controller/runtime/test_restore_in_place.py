"""A backup that is copied over a folder's files is still a copy."""

import os
import shutil
from contextlib import closing

import pytest

from rbfoundry.controller.storage.disk import DATABASE, Disk
from rbfoundry.controller.storage.redo import CAPACITY
from rbfoundry.controller.storage.seal import fingerprint
from rbfoundry.controller.streams.rows import FOLDER
from rbfoundry.controller.streams.starting.opening import has_run_on
from rbfoundry.system.blocks import set_aside
from tests.controller.runtime.rig import Rig, numbered


@pytest.fixture
def folder(tmp_path):
    (folder := tmp_path / "data").mkdir()
    (folder / DATABASE).write_text("old")
    return folder


@pytest.fixture
def keeps_blocks(tmp_path):
    with (tmp_path / "probe").open("wb") as file:
        if not (set_aside(file.fileno(), 0, 4096) and os.fstat(file.fileno()).st_blocks >= 8):
            pytest.skip("this file system sets no block aside")


def test_a_restore_that_keeps_times_changes_the_fingerprint(folder, tmp_path):
    seen = {fingerprint(folder)}
    shutil.copytree(folder, tmp_path / "backup")
    for _ in range(2):
        assert fingerprint(folder) in seen  # the start of the run that is lost
        (folder / DATABASE).write_text("new")
        shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
        restored = fingerprint(folder)
        assert restored not in seen
        seen.add(restored)


def test_setting_the_owner_and_mode_keeps_the_fingerprint(folder):
    before = fingerprint(folder)
    for path in folder.iterdir():
        os.chown(path, os.getuid(), os.getgid())
        path.chmod(0o700)
    assert fingerprint(folder) == before


@pytest.mark.parametrize("names", [["seal"], ["sealer.keys", "seal-settings.json"]])
def test_a_start_leaves_the_users_files_alone(folder, names):
    for name in names:
        (folder / name).write_text(name)
    assert fingerprint(folder) == fingerprint(folder)
    assert [(folder / name).read_text() for name in names] == names


async def test_a_backup_from_within_a_run_that_was_then_stopped_is_seen_to_be_a_copy(tmp_path):
    async with Rig(tmp_path, "ring", "abc", "crash:1") as rig:
        await rig.settle()
        shutil.copytree(tmp_path / "a", tmp_path / "backup")
        await rig.send("a", [b"lost"])
        await rig.stop("a")
        shutil.copytree(tmp_path / "backup", tmp_path / "a", dirs_exist_ok=True)
        with closing(Disk(tmp_path / "a")) as disk:
            assert disk.get(FOLDER) and not has_run_on(disk, fingerprint(tmp_path / "a"))
        await rig.stop("b")
        with closing(Disk(tmp_path / "b")) as disk:
            assert has_run_on(disk, fingerprint(tmp_path / "b"))


@pytest.mark.usefixtures("keeps_blocks")
def test_a_backup_from_within_a_run_that_was_then_killed_is_seen_to_be_a_copy(folder, tmp_path):
    before = fingerprint(folder)
    shutil.copytree(folder, tmp_path / "backup")
    (folder / DATABASE).write_text("new")
    shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
    assert fingerprint(folder) != before


@pytest.mark.usefixtures("keeps_blocks")
def test_the_seal_of_an_earlier_release_gets_its_block_and_stays_the_same(folder, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr("rbfoundry.controller.storage.seal.set_aside", lambda *_: False)
        before = fingerprint(folder)
        assert fingerprint(folder) == before
    assert fingerprint(folder) == fingerprint(folder) == before
    assert [seal.stat().st_blocks > 0 for seal in folder.glob("seal-*")] == [True]


def test_a_backup_that_is_copied_over_a_killed_runs_files_opens_as_it_was(tmp_path):
    data, backup, killed = (tmp_path / name for name in ("data", "backup", "killed"))
    disk = Disk(data)
    disk.put(b"k", b"old")
    disk.commit()
    disk.sync()
    disk.close()
    shutil.copytree(data, backup)
    disk = Disk(data)
    disk.put(b"k", bytes(CAPACITY))  # which goes straight to the database
    disk.commit()
    disk.sync()
    shutil.copytree(data, killed)
    disk.close()
    shutil.copytree(backup, killed, dirs_exist_ok=True)
    with closing(Disk(killed)) as disk:
        assert disk.get(b"k")[:9] == b"old"


async def test_a_damaged_copy_is_not_up_before_it_holds_the_history_again(tmp_path):
    async with Rig(tmp_path, "ring", "abc", "crash:1") as rig:
        for payload in (sent := [*numbered(3, "before", 30_000), b"x" * 30_000, *numbered(3, size=30_000)]):
            await rig.send("b", [payload])
        await rig.settle()
        await rig.stop("a")
        Disk(tmp_path / "a").close()
        shutil.copytree((tmp_path / "a").rename(tmp_path / "original"), tmp_path / "a")
        database = tmp_path / "a" / DATABASE
        database.write_bytes(database.read_bytes().replace(b"x" * 999, b"y" * 999))
        await rig.start("a", read=False)
        assert list(tmp_path.glob(f"a/damaged-*/{DATABASE}"))
        await rig.settle()
        assert [event.payload for event in rig.log("a")] == sent


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_run_as_root_leaves_a_services_files_its_own(tmp_path):
    Disk(tmp_path).close()
    for path in tmp_path.iterdir():
        os.chown(path, 65534, 65534)
    Disk(tmp_path).close()
    assert {(path.stat().st_uid, path.stat().st_gid) for path in tmp_path.iterdir()} == {(65534, 65534)}
