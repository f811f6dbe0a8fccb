"""A backup that is copied over a folder's files is still a copy."""

import os
import shutil

import pytest

from rbfoundry.controller.disk import DATABASE
from rbfoundry.controller.seal import fingerprint


@pytest.fixture
def folder(tmp_path):
    (folder := tmp_path / "data").mkdir()
    (folder / DATABASE).write_text("old")
    return folder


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-in-place-is-trusted.md")
def test_a_restore_of_a_backup_from_within_the_lost_run_changes_the_fingerprint(folder, tmp_path):
    before = fingerprint(folder)
    shutil.copytree(folder, tmp_path / "backup")
    (folder / DATABASE).write_text("new")
    shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
    assert fingerprint(folder) != before
