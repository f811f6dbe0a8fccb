"""Damaged files are kept for the operator, unless the history that replaces them needs their room."""

import shutil
from contextlib import closing

import pytest

from rbfoundry.controller.storage.disk import Damaged, Disk
from rbfoundry.controller.storage.redo import CAPACITY
from tests.controller.runtime.test_disk import save


@pytest.mark.parametrize("is_full_at_the_start", [True, False])
def test_damaged_files_give_up_their_room_on_a_full_disk(tmp_path, monkeypatch, is_full_at_the_start):
    def fill_disk():
        usage = shutil.disk_usage(tmp_path)._replace(free=35 << 20)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)

    Disk(tmp_path).close()
    (tmp_path / "history.db").write_bytes(b"damaged")
    with pytest.raises(Damaged):
        Disk(tmp_path)
    if is_full_at_the_start:
        fill_disk()
    with closing(Disk(tmp_path)) as disk:
        assert (disk.set_aside / "history.db").exists() != is_full_at_the_start
        fill_disk()
        (note := disk.set_aside / "note.txt").write_text("the operator's")
        save(disk, {b"row": bytes(CAPACITY)})
        assert list(disk.set_aside.iterdir()) == [note]
