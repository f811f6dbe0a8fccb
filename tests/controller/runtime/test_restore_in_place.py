"""A backup that is copied over a folder's files is still a copy."""

import os
import shutil

import pytest

from rbfoundry.controller.disk import DATABASE
from rbfoundry.controller.seal import fingerprint


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-in-place-is-trusted.md")
def test_a_restore_that_keeps_times_changes_the_fingerprint(tmp_path):
    folder, backup = tmp_path / "data", tmp_path / "backup"
    folder.mkdir()
    (folder / DATABASE).write_text("old")
    before = fingerprint(folder)
    sealed = os.stat(folder / "seal").st_ctime_ns
    shutil.copytree(folder, backup)
    (folder / DATABASE).write_text("new")
    while os.stat(folder / "seal").st_ctime_ns == sealed:  # the file system's clock is coarse
        shutil.copytree(backup, folder, dirs_exist_ok=True)
    assert fingerprint(folder) != before
