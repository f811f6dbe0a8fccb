"""Whatever happens to a folder's bytes, it opens with true content or is found unusable."""

import random
import resource
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from rbfoundry.ledger.disk import DiskUnusable
from rbfoundry.ledger.storage.table import RocksTable
from testbed.ledger.rig import spoil
from tests.ledger.disks import ENTRIES, filled_folder, tickets_in


def test_damage_is_noticed_or_leaves_a_true_prefix(tmp_path, rounds=150):
    original, copy = filled_folder(tmp_path), tmp_path / "copy"
    unusable = whole = 0
    for seed in range(rounds):
        shutil.copytree(original, copy)
        spoil(copy, random.Random(seed))
        try:
            tickets = tickets_in(copy)
        except DiskUnusable:
            unusable += 1
        else:
            assert tickets == {b"ticket %d" % op: b"%d" % op for op in range(1, len(tickets) + 1)}
            whole += len(tickets) == ENTRIES
        shutil.rmtree(copy)
    assert unusable > rounds // 4
    assert whole > rounds // 10


OPENS = """
import sys
from pathlib import Path
from rbfoundry.ledger.storage.table import RocksTable
RocksTable(Path(sys.argv[1])).close()
"""


def long_manifest(folder: Path) -> Path:
    """It names each file's keys, so its records run across several blocks."""
    table = RocksTable(folder)
    for number in range(3):
        table.write({bytes([5 + number]) * 20_000: b""})
        table.flush(wait=True)
    table.close()
    return max(folder.glob("MANIFEST-*"))


@pytest.mark.parametrize(("kind", "place"), [(5, "second record"), (8, "second block"), (11, "end")])
def test_a_manifest_whose_rot_would_hang_the_database_is_found_unusable(tmp_path, kind, place):
    content = bytearray((manifest := long_manifest(tmp_path)).read_bytes())
    second = 7 + int.from_bytes(content[4:6], "little")
    start = {"second record": second, "second block": 32 << 10, "end": len(content)}[place]
    content += bytes(20 if place == "end" else 0)
    content[start + 6] = kind
    manifest.write_bytes(content)
    done = subprocess.run(
        [sys.executable, "-c", OPENS, tmp_path], capture_output=True, text=True, timeout=120
    )
    assert "DiskUnusable" in done.stderr


@pytest.mark.parametrize("tail", [b"", bytes(512) + b"\5" * 99, b"torn\xff\x7f\1" + b"\5" * 99])
def test_a_manifest_that_is_sound_up_to_a_torn_end_opens(tmp_path, tail):
    with long_manifest(tmp_path).open("ab") as manifest:
        manifest.write(tail)
    (tmp_path / "MANIFEST-000001").write_bytes(b"\0\0\0\0\0\0\5" * 9)  # It is no longer in use.
    table = RocksTable(tmp_path)
    assert len(list(table.scan(b""))) == 3
    table.close()


@pytest.mark.parametrize("room", [0, 50, 500, 5000])
def test_a_disk_that_takes_no_more_is_not_mistaken_for_a_damaged_one(tmp_path, room):
    folder, limits = filled_folder(tmp_path), resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (room, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            tickets_in(folder)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert len(tickets_in(folder)) == ENTRIES
