"""Files and folders appear whole and synced, or not at all."""

import errno
import os
from pathlib import Path

import pytest

from rbfoundry.system.durable import new_folder, write_file


@pytest.fixture
def synced(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    inodes: list[int] = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    return inodes


def fail(_: int) -> None:
    raise OSError(errno.EIO, "Input/output error")


def test_a_file_and_every_new_name_above_it_are_synced(tmp_path: Path, synced: list[int]) -> None:
    path = tmp_path / "a/b/key"
    write_file(path, b"secret", secret=True)
    assert synced == [each.stat().st_ino for each in (tmp_path, tmp_path / "a", path, path.parent)]
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"secret", 0o600)


def test_a_file_that_must_be_new_never_replaces_another(tmp_path: Path) -> None:
    write_file(tmp_path / "key", b"first", replace=False)
    with pytest.raises(FileExistsError):
        write_file(tmp_path / "key", b"second", replace=False)
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"first"]


def test_a_failed_sync_leaves_what_was_there(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    write_file(tmp_path / "file", b"old")
    monkeypatch.setattr(os, "fsync", fail)
    with pytest.raises(OSError, match="Input/output"):
        write_file(tmp_path / "file", b"new")
    with pytest.raises(OSError, match="Input/output"), new_folder(tmp_path / "folder") as draft:
        (draft / "file").write_bytes(b"new")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"old"]


def test_a_folder_is_synced_before_and_after_it_gets_its_name(tmp_path: Path, synced: list[int]) -> None:
    folder = tmp_path / "folder"
    with new_folder(folder) as draft:
        (draft / "file").write_bytes(b"content")
        assert not folder.exists()
    assert synced == [each.stat().st_ino for each in (folder / "file", folder, tmp_path)]


@pytest.mark.parametrize("code", [errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS])
def test_a_new_file_on_a_disk_without_hard_links(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, code: int
) -> None:
    def refuse(*_: Path) -> None:
        raise OSError(code, os.strerror(code))

    monkeypatch.setattr(os, "link", refuse)
    write_file(tmp_path / "key", b"first", replace=False)
    with pytest.raises(FileExistsError):
        write_file(tmp_path / "key", b"second", replace=False)
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"first"]
