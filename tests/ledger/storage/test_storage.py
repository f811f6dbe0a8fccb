"""The files against their naive twins, and what happens when they are damaged."""

import contextlib
import os
import shutil
import tempfile
import time
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import START, DiskUnusable, Entry, Position
from rbfoundry.ledger.state import Command, State, Transaction
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage import segments
from rbfoundry.ledger.storage.segments import SegmentLog
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.ledger.storage.volume import Volume
from testbed.ledger.memory import MemoryLog, MemoryTable
from testbed.ledger.promises import Tickets
from tests.ledger.disks import with_no_floor

keys = st.lists(st.sampled_from(b"\x00ab\xff"), max_size=3).map(bytes)
changes = st.dictionaries(keys, st.none() | st.binary(max_size=2))


@pytest.fixture(autouse=True, scope="module")
def small_segments():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(segments, "SEGMENT_BYTES", 150)
        yield


def sync(log: SegmentLog) -> None:
    job = log.begin_sync()
    job.run()
    log.end_sync(job)


def entries(log) -> dict[int, Entry]:
    return {op: log.read(op, op, 0)[0] for op in range(log.base.op + 1, log.last.op + 1)}


@settings(deadline=None, max_examples=60)
@given(st.lists(st.tuples(st.sampled_from("aaatrsf"), st.integers(0, 9)), max_size=40))
def test_the_log_matches_its_twin(steps):
    with tempfile.TemporaryDirectory() as folder:
        log, twin, applied = SegmentLog(Path(folder), START, 0), MemoryLog(), START
        for view, (step, number) in enumerate(steps, 1):
            op = max(twin.last.op - number, applied.op)
            if step == "a":
                for each in (log, twin):
                    each.append([Entry(view, bytes([view]) * 9 * number)] * (1 + number % 3))
            elif step == "t" and op < twin.last.op:
                log.truncate(op)
                twin.truncate(op)
            elif step == "s":
                applied = Position(twin.view_at(op), op)
                sync(log)
                log.trim(op, 0)
            elif step == "f":
                applied = Position(view, op + 1)
                log.fit(applied)
                twin.fit(applied)
            elif step == "r":
                log.close()
                log = SegmentLog(Path(folder), applied, twin.last.op)
            assert log.last == twin.last
            assert log.base.op <= applied.op
            assert entries(log).items() <= entries(twin).items()
            unapplied = [len(entry.body) for op, entry in entries(log).items() if op > applied.op]
            assert sum(unapplied) <= log.bytes_after(applied.op) <= sum(unapplied) + 48 * len(unapplied)
        log.close()


def test_a_sync_that_began_before_a_truncation_counts_for_nothing(tmp_path):
    log = SegmentLog(tmp_path, START, 0)
    log.append([Entry(1, b"old")] * 2)
    job = log.begin_sync()
    log.truncate(0)
    log.append([Entry(2, b"new")] * 2)
    job.run()
    log.end_sync(job)
    assert log.synced == 0
    log.close()


def test_every_damaged_byte_is_a_torn_tail_above_the_floor_and_damage_below_it(tmp_path):
    log = SegmentLog(tmp_path, START, 0)
    for number in range(6):
        log.append([Entry(1, b"entry %d" % number * 3)])
    whole = entries(log)
    log.close()
    files = {path: path.read_bytes() for path in tmp_path.iterdir()}
    for path, content in files.items():
        for place in range(len(content)):
            for other, intact in files.items():
                other.write_bytes(intact)
            path.write_bytes(content[:place] + bytes([content[place] ^ 1]) + content[place + 1 :])
            with pytest.raises(DiskUnusable):
                SegmentLog(tmp_path, START, floor=6)
            log = SegmentLog(tmp_path, START, floor=0)
            assert entries(log).items() < whole.items()
            log.close()


@settings(deadline=None, max_examples=60)
@given(changes, changes, st.lists(st.tuples(keys, st.none() | keys, st.booleans()), min_size=5))
def test_the_table_and_a_transaction_match_their_twin(stored, pending, scans):
    with tempfile.TemporaryDirectory() as folder:
        table, twin = RocksTable(Path(folder)), MemoryTable()
        table.write(stored)
        transaction = Transaction(table)
        transaction.changes.update(pending)
        twin.write(stored | pending)
        for prefix, start, reverse in scans:
            found = list(transaction.scan(prefix, start=start, reverse=reverse))
            assert found == list(twin.scan(prefix, start=start, reverse=reverse))
        assert all(transaction.get(key) == twin.get(key) for key in (*stored, *pending))
        table.close()


def test_a_reopened_table_keeps_its_filter_and_syncs_its_files_piecemeal(tmp_path):
    for _ in range(2):
        RocksTable(tmp_path).close()
    options = max(tmp_path.glob("OPTIONS-*")).read_text()
    assert "filter_policy=nullptr" not in options
    assert "strict_bytes_per_sync=true" in options


def test_a_ledger_is_formatted_only_where_no_replica_folder_is(tmp_path):
    (tmp_path / "used" / "replica-4").mkdir(parents=True)
    assert [f.exists() for f in layout.prepare_ledger(tmp_path / "used")] == [False] * 3 + [True, False]
    with pytest.raises(InputError, match="replica-4 exists"):
        layout.format_ledger(tmp_path / "used")
    labels = {layout.read_label(folder) for folder in layout.prepare_ledger(tmp_path / "new")}
    assert [label.meta.blank for label in labels] == [False]


def test_a_format_that_was_cut_short_is_finished(tmp_path):
    folders = layout.format_ledger(tmp_path)
    (tmp_path / ".formatting").mkdir()
    for folder in folders[1:]:
        folder.rename(tmp_path / ".formatting" / folder.name)
    assert len({layout.read_label(folder) for folder in layout.prepare_ledger(tmp_path)}) == 1


def test_a_later_format_is_refused_and_left_alone(tmp_path):
    stored = layout.with_checksum(msgspec.json.encode({"format": layout.FORMAT_VERSION + 1}))
    (tmp_path / layout.META_FILE).write_bytes(stored)
    with pytest.raises(InputError, match=f"format {layout.FORMAT_VERSION + 1}"):
        Volume(tmp_path)
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [stored]


@pytest.mark.parametrize("stored", [b"", bytes(30), layout.floor_record(7)[:-2] + b"6\n"])
def test_a_damaged_floor_is_not_read_as_zero(tmp_path, stored):
    folder = layout.format_ledger(tmp_path)[0]
    (folder / layout.FLOOR_FILE).write_bytes(stored)
    with pytest.raises(DiskUnusable, match="floor file fails"):
        Volume(folder)


def test_a_floor_that_an_earlier_release_never_wrote_is_no_damage(tmp_path):
    folder = layout.format_ledger(tmp_path)[0]
    layout.write_label(folder, msgspec.structs.replace(layout.read_label(folder), format=3))
    (folder / layout.FLOOR_FILE).write_bytes(b"")
    for _ in range(2):
        Volume(folder).close()
    assert layout.read_label(folder).format == layout.FORMAT_VERSION


@pytest.mark.parametrize("change", ["chmod", "link", "move", "copy", "copy back", "copy over"])
def test_only_a_copy_is_taken_for_one(tmp_path, change):
    folder, other = layout.format_ledger(tmp_path)[0], tmp_path / "other"
    with contextlib.closing(Volume(folder)) as current:
        current.settle()
    for file in filter(Path.is_file, folder.iterdir()) if change == "chmod" else ():
        file.chmod(0o640)
    if change == "move":
        folder = folder.rename(other)
    elif change != "chmod":
        shutil.copytree(folder, other, copy_function=os.link if change == "link" else shutil.copy2)
    if change == "copy back":  # The inodes may then be the same.
        shutil.rmtree(folder)
        shutil.copytree(other, folder)
    if change == "copy over":  # The same files are written again.
        time.sleep(0.05)  # File times move in steps of some milliseconds.
        shutil.copytree(other, folder, dirs_exist_ok=True)
    (volume := Volume(other if change == "copy" else folder)).close()
    assert volume.copied == change.startswith("copy")


def test_a_chmod_that_changes_nothing_under_a_current_replica_makes_no_copy(tmp_path):
    volume = Volume(folder := layout.format_ledger(tmp_path)[0])
    volume.settle()
    time.sleep(0.05)  # File times move in steps of some milliseconds.
    for file in filter(Path.is_file, folder.iterdir()):
        file.chmod(file.stat().st_mode)
    volume.settle()
    volume.close()
    (volume := Volume(folder)).close()
    assert not volume.copied


def acknowledge(volume, view=1):
    volume.log.append([Entry(view, b"entry")])
    (job := volume.log.begin_sync()).run()
    volume.log.end_sync(job)
    volume.note_synced()


@pytest.mark.parametrize("differ_in", ["content", "time"])
@pytest.mark.parametrize("keeps_times", [True, False])
@pytest.mark.parametrize("in_place", [True, False])
def test_a_copy_of_only_the_files_that_differ_is_known_for_one(tmp_path, differ_in, keeps_times, in_place):
    folder, old = layout.format_ledger(tmp_path)[0], tmp_path / "old"
    with contextlib.closing(Volume(folder)) as volume:
        volume.settle(), acknowledge(volume)
        shutil.copytree(folder, old)
        time.sleep(0.05)  # File times move in steps of some milliseconds.
        acknowledge(volume)
    look = {"content": lambda file: file.read_bytes(), "time": lambda file: file.stat().st_mtime_ns}[
        differ_in
    ]
    for file in (file for file in old.iterdir() if file.is_file() and look(file) != look(folder / file.name)):
        if not in_place:
            (folder / file.name).unlink()
        (shutil.copy2 if keeps_times else shutil.copyfile)(file, folder / file.name)
    for _ in range(2):
        (volume := Volume(folder)).close()
        assert (volume.log.last.op, volume.copied) == (1, True)
    with contextlib.closing(Volume(folder)) as volume:
        volume.settle()
    (volume := Volume(folder)).close()
    assert not volume.copied


@pytest.mark.parametrize("event", ["nothing", "cut", "emptied", "torn end", "chmod", "chmod while it runs"])
def test_what_befalls_a_current_log_makes_no_copy(tmp_path, event):
    def chmod(mode):
        time.sleep(0.05)  # File times move in steps of some milliseconds.
        for file in filter(lambda path: path.is_file(), folder.iterdir()):
            file.chmod(mode or file.stat().st_mode)

    with contextlib.closing(volume := Volume(folder := layout.format_ledger(tmp_path)[0])):
        volume.settle(), acknowledge(volume), acknowledge(volume, view=2)
        if event == "cut":
            volume.log.truncate(1)
        elif event == "emptied":
            volume.discard()
        elif event == "torn end":
            volume.log.append([Entry(2, b"never synced")])
            os.truncate(log := max(folder.glob("log-*")), log.stat().st_size - 1)
        elif event == "chmod while it runs":
            chmod(None), volume.settle()
    if event == "chmod":
        chmod(0o640)
    for _ in range(2):
        (volume := Volume(folder)).close()
        assert not volume.copied


@pytest.mark.parametrize("harm", ["none", "torn end", "flipped bit", "zeroed start", "lost file"])
def test_with_no_floor_a_bad_record_before_a_sound_one_is_damage(tmp_path, monkeypatch, harm):
    monkeypatch.setattr(segments, "SEGMENT_BYTES", 60 if harm == "lost file" else 1000)
    logs = sorted((folder := with_no_floor(tmp_path)).glob("log-*"))
    whole = logs[0].read_bytes()
    harmed = {
        "torn end": whole[:-3] + bytes(5000),
        "flipped bit": whole.replace(b"entry 4", b"entry 5"),
        "zeroed start": bytes(100) + whole[100:],
    }
    logs[0].write_bytes(harmed.get(harm, whole))
    if harm == "lost file":
        logs[1].unlink()
    if harm in ("none", "torn end"):
        (volume := Volume(folder)).close()
        assert volume.log.last.op == 6 - (harm == "torn end")
    else:
        with pytest.raises(DiskUnusable, match="held 6 entries"):
            Volume(folder)


def test_opening_trusts_no_meta_file_or_manifest_whose_sync_may_have_failed(tmp_path):
    folder = layout.format_ledger(tmp_path)[0]
    Volume(folder).close()
    [manifest] = folder.glob("state-0/MANIFEST-*")
    with (folder / layout.META_FILE).open("rb") as meta:
        Volume(folder).close()
        assert os.fstat(meta.fileno()).st_nlink == 0
    assert not manifest.exists()


def test_no_bit_can_flip_in_an_open_table_and_spoil_its_copies_unseen(tmp_path):
    volume = Volume(layout.format_ledger(tmp_path)[0])
    state = State(volume.table, Tickets())
    for op in range(3):
        state.apply(Entry(1, Command(b"client", op, op, 0, "worker", b"%d" % op).body()))
        volume.table.flush(wait=True)
    whole, found = list(volume.table.scan(b"")), 0
    for path in [*volume.table.folder.glob("MANIFEST-*"), max(volume.table.folder.glob("*.sst"))]:
        with path.open("r+b", buffering=0) as file:
            for place, byte in list(enumerate(file.read()))[::7]:
                os.pwrite(file.fileno(), bytes([byte ^ 1]), place)
                try:
                    volume.begin_scrub()
                    while volume.scrub():
                        pass
                except DiskUnusable:
                    found += 1
                else:
                    volume.table.copy_to(tmp_path / "copy")
                    with contextlib.closing(RocksTable(tmp_path / "copy")) as copy:
                        assert list(copy.scan(b"")) == whole
                    shutil.rmtree(tmp_path / "copy")
                os.pwrite(file.fileno(), bytes([byte]), place)
    volume.close()
    assert found > 100


def test_a_folder_serves_one_process(tmp_path):
    held = layout.lock(tmp_path)
    with pytest.raises(InputError, match="another process"):
        layout.lock(tmp_path)
    os.close(held)


def test_a_flush_ends_while_writes_go_on_and_has_then_saved_what_came_before(tmp_path):
    table, filler = RocksTable(tmp_path / "table"), os.urandom(2 << 20)
    for number in range(8):
        table.write({b"before%d" % number: filler})
    table.flush(wait=False)
    for number in range(4):
        table.write({b"after%d" % number: filler})
    deadline = time.monotonic() + 120
    while table.flushing:
        assert time.monotonic() < deadline
        time.sleep(0.001)
    shutil.copytree(tmp_path / "table", tmp_path / "crashed", ignore=shutil.ignore_patterns("*.log"))
    table.close()
    crashed = RocksTable(tmp_path / "crashed")
    assert [value for _, value in crashed.scan(b"before")] == [filler] * 8
    crashed.close()
