"""Disks that are file systems of their own. Skipped where images cannot be mounted, as without root."""

import contextlib
import errno
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from rbfoundry.core.errors import InputError
from testbed.chaos import history as h
from testbed.chaos.images import ImageDisk
from tests.chaos.runs import rbfoundry_command

pytestmark = pytest.mark.slow

RING = Path(__file__).parents[2] / "testbed" / "data" / "protocols" / "ring.rbp"


@pytest.fixture
def disk(tmp_path: Path) -> Iterator[ImageDisk]:
    with contextlib.ExitStack() as cleanup:
        try:
            made = ImageDisk(tmp_path / "disk", cleanup)
        except InputError as error:
            pytest.skip(str(error))
        made.folder.mkdir()
        yield made


def test_a_power_loss_takes_what_was_not_synced(disk: ImageDisk) -> None:
    with (disk.folder / "log").open("wb", buffering=0) as log:
        log.write(b"synced")
        os.fsync(log.fileno())
        os.pwrite(log.fileno(), b"written over, and on", 0)
    (disk.folder / "new").write_bytes(b"never synced")
    disk.lose_unsynced()
    assert {path.name: path.read_bytes() for path in disk.folder.iterdir()} == {"log": b"synced"}


def test_a_full_disk_refuses_a_write_until_it_is_freed(disk: ImageDisk) -> None:
    content = bytes(1 << 20)
    with disk.full(room=0), pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        (disk.folder / "file").write_bytes(content)
    assert (disk.folder / "file").write_bytes(content) == len(content)


@pytest.mark.usefixtures("disk")
@pytest.mark.longest(5)
def test_controllers_keep_their_promises_through_power_losses(tmp_path: Path) -> None:
    options = ["--n", 3, "--fault", "crash:1", "--rate", 100, "--images", "--folder", tmp_path / "run"]
    done = rbfoundry_command("chaos", "controllers", RING, *options)
    assert done.returncode == 0, done.stdout + done.stderr
    strikes = h.History.read([tmp_path / "run" / "history.jsonl"]).of(h.Struck)
    assert "power loss of all" in {strike.fault for strike in strikes}
