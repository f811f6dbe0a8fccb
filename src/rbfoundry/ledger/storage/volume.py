"""One replica's open folder: its meta record, its log and its table, kept consistent with each other.

Owns opening, noticing damage, checkpoints and swapping in a snapshot.
"""

import contextlib
import os
import shutil
from pathlib import Path

from msgspec.structs import replace

from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.copies import require_at
from rbfoundry.ledger.disk import START, DiskUnusable, Meta, Position
from rbfoundry.ledger.state import applied_position, basis, is_of_earlier_format, note_upgrade
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage import full
from rbfoundry.ledger.storage.milestone import Milestone
from rbfoundry.ledger.storage.segments import SegmentLog
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.ledger.storage.watermark import Watermark
from rbfoundry.system.durable import move, sync_path, write_file

VERIFIED_AT_OPEN = 96 << 20
"""Bytes checked before a table is used. `scrub` checks the rest."""
SCRUB_BYTES = 128 << 10
"""About half a millisecond of work, since queries wait behind it."""
MAX_UNFLUSHED_BYTES = 48 << 20
COPY_BYTES = 2 << 20
"""What opening or copying a table writes, apart from its rows."""
MIN_LOG_BYTES = 16 << 20
MAX_LOG_BYTES = 1 << 30
MAX_PINNED_LOG_BYTES = 4 << 30
_SCRUBBED_COPY, RECHECKED_COPY, CONVERSION = "lent-to-scrub", "lent-to-recheck", "lent-to-convert"
_COPIES = rf"(lent-[0-9a-f]{{16}}|{_SCRUBBED_COPY}|{RECHECKED_COPY}|{CONVERSION})(\.tmp)?"
"""RocksDB builds a copy under the longer name."""


class Volume:
    def __init__(self, folder: Path) -> None:
        """Open a folder that the caller has locked. An empty one is a blank disk. Raises DiskUnusable."""
        self.folder = folder
        self.incoming = folder / "incoming"
        """Where a snapshot's files are gathered. It outlasts a restart, and is no part of the disk's data."""
        self._label = layout.Label()
        self._milestone: Milestone | None = None
        self.is_old = False
        """Its log ends before its milestone, and no replica has been current on it since it was opened."""
        with contextlib.ExitStack() as undo:
            try:
                self._open(undo)
            except (IsADirectoryError, NotADirectoryError, FileExistsError) as error:
                raise DiskUnusable(f"its files are not as it left them: {error}") from error
            undo.pop_all()

    def _open(self, undo: contextlib.ExitStack) -> None:
        folder = self.folder
        label = layout.read_label(folder)
        if label is None:
            if any(path.name != layout.FLOOR_FILE for path in layout.own_files(folder)):
                raise DiskUnusable(f"its {layout.META_FILE} file is missing")
            layout.write_floor(folder, 0)
            label = layout.Label()
        floor = layout.read_floor(folder, label)
        self.floor = floor or 0
        """The entries up to this op are committed, and synced here."""
        self._watermark = Watermark(folder)
        if layout.is_copy(folder, label, self._watermark.log_was_backdated()):
            label = replace(label, home=layout.NOWHERE)  # Opening it removes some of the signs.
        self._relabel(label)  # Its last sync may have failed, and left it in the page cache alone.

        self.table = RocksTable(layout.state_folder(folder, label))
        undo.callback(self.table.close)
        self._scrub_from = self.table.verify(b"", VERIFIED_AT_OPEN)
        self._scrubbed_copy: RocksTable | None = None
        applied = applied_position(self.table)
        self.log = SegmentLog(folder, applied, floor)
        undo.callback(self.log.close)
        if self.settled and self.log.last < (self._watermark.position or START):
            self._relabel(label := replace(label, home=layout.NOWHERE))
        self.copied = label.home == layout.NOWHERE
        self.log.before_cut = self._note_reached
        self.note_synced()
        if label.format != FORMAT_VERSION:  # From now on an earlier release refuses the folder.
            note_upgrade(self.table, label.format)
            self.table.flush(wait=True)
            if floor is None:  # A new file would make the folder look like a copy.
                layout.write_floor(folder, 0)
            self._relabel(replace(label, format=FORMAT_VERSION))
        elif not applied.op and not basis(self.table) and self._began_in_earlier_format():
            # An upgrade flushes a basis. Applying that log again could give another state than it gave then.
            raise DiskUnusable("its state is missing, and an earlier release wrote its log")
        self._floor_file = os.open(folder / layout.FLOOR_FILE, os.O_WRONLY)
        undo.callback(os.close, self._floor_file)
        self._durable = self._flushing = applied.op
        for leftover in layout.files_named(folder, layout.STATE_FOLDERS, _COPIES):
            if leftover != self.table.folder:
                shutil.rmtree(leftover, ignore_errors=True)
        small_files = (
            layout.META_FILE,
            layout.FLOOR_FILE,
            layout.PROMISE_FILE,
            layout.SEAL_FILE,
            layout.WATERMARK_FILE,
        )
        for draft in layout.files_named(folder, rf"\.({'|'.join(small_files)})\.\w+\.tmp"):
            draft.unlink()

    def _began_in_earlier_format(self) -> bool:
        saved = (self.log.read(op, op, 0)[0] for op in range(1, self.floor + 1))
        first_command = next((entry for entry in saved if entry.is_command), None)
        return first_command is not None and is_of_earlier_format(first_command)

    @property
    def meta(self) -> Meta:
        return self._label.meta

    @property
    def settled(self) -> bool:
        """Whether a replica of this format has ever been current on this folder, or on its original."""
        return self._label.home is not None

    def save(self, meta: Meta) -> None:
        try:
            self._relabel(replace(self._label, meta=meta))
        except OSError as error:
            if not full.is_full(error) or meta != replace(self.meta, view=meta.view):
                raise
            full.promise(self.folder, meta.view)
            self._label = replace(self._label, meta=meta)

    def settle(self) -> None:
        """Take this folder for the original from now on. It writes only if that is news."""
        self._watermark.create()
        full.prepare_promise(self.folder)
        seal = layout.read_seal(self.folder)
        if self.copied or seal is None or seal != self._label.seal:
            if seal is None:
                write_file(self.folder / layout.SEAL_FILE, b"")
            self._watermark.accept_log()
            home, seal = layout.fingerprint(self.folder), layout.read_seal(self.folder)
            self._relabel(replace(self._label, home=home, seal=seal))
        self.copied = self.is_old = False

    def note_synced(self) -> None:
        """Call it before acknowledging, so that a copy which lacks an acknowledged entry is known for one."""
        self._note_reached(self.log.synced_position)

    def compare_with(self, milestone: Milestone) -> None:
        """Call it before any write. The milestone follows the log, except while that is old."""
        self._milestone, self.is_old = milestone, self.log.last < milestone.position

    def _note_reached(self, position: Position) -> None:
        self._watermark.note(position)
        if self._milestone is not None and not self.is_old:
            self._milestone.note(position)

    def note_commit(self, commit: int) -> None:
        """Record how long the log must be, so that a damaged one is not taken for one that a crash cut short.

        It is not synced: it is written after the entries are, so a stale value is only too low. The
        record is overwritten in place, within one sector, so a power cut leaves the old or the new.
        """
        floor = min(commit, self.log.synced)
        if floor > self.floor:
            os.pwrite(self._floor_file, layout.floor_record(floor), 0)
            self.floor = floor

    def checkpoint(self, applied: int, needed_after: int) -> None:
        """Start to flush the table, and drop log that the last flush made unnecessary."""
        if self.table.flushing:
            return
        self._durable = self._flushing
        # Each flush of a large table sets off a compaction of a fixed size, so those are kept few.
        worthwhile = min(self.table.size_bytes // 32, MAX_UNFLUSHED_BYTES)
        if applied > self._flushing and self.log.bytes_after(self._flushing) >= worthwhile:
            self.table.flush(wait=False)
            self._flushing = applied
        # Replaying this much log costs a lagging replica less than copying the table would.
        keep = min(max(self.table.size_bytes // 4, MIN_LOG_BYTES), MAX_LOG_BYTES)
        self.log.trim(min(self._durable, needed_after), keep)
        self.log.trim(self._durable, MAX_PINNED_LOG_BYTES)

    def has_room_to_copy(self) -> bool:
        """A copy starts with a flush. Its files are links, and take no more room."""
        unflushed = self.log.bytes_after(max(self._durable, self.log.base.op))
        return shutil.disk_usage(self.folder).free >= COPY_BYTES + 2 * unflushed

    def require_files(self) -> None:
        """An open folder does not miss what it reads only at a start. The table's own files cost more."""
        present = set(os.listdir(self.folder))
        for name in layout.META_FILE, self.table.folder.name, *self.log.file_names:
            if name not in present:
                raise DiskUnusable(f"its {name} is missing")
        layout.read_floor(self.folder, layout.read_label(self.folder) or self._label)
        self.table.require_manifest()

    def begin_scrub(self, *, in_place: bool = False) -> None:
        """Open a copy of the table as a restart or a borrower would, and let `scrub` read that.

        A scrub `in_place` is second best. The open table never reads its manifest again, and its cache hides
        blocks that have rotted since. Nor does it read filters, so a scrub of a copy goes on only from where
        that of another copy was.
        """
        if self._scrub_from is None or (self._scrubbed_copy is None and not in_place):
            self._scrub_from = b""
        self._drop_scrubbed_copy()
        if not in_place:
            self.table.copy_to(folder := self.folder / _SCRUBBED_COPY)
            self._scrubbed_copy = RocksTable(folder, read_only=True)
            require_at(self._scrubbed_copy, applied_position(self.table))

    @property
    def is_scrubbing(self) -> bool:
        return self._scrub_from is not None

    def scrub(self, size: int = SCRUB_BYTES) -> bool:
        """Verify a little more of the table. Returns whether any is left."""
        if self._scrub_from is not None:
            self._scrub_from = (self._scrubbed_copy or self.table).verify(self._scrub_from, size)
            if self._scrub_from is None:
                self._drop_scrubbed_copy()
        return self.is_scrubbing

    def _vacate_next_state(self) -> Path:
        state = layout.state_folder(self.folder, replace(self._label, state=self._label.state + 1))
        shutil.rmtree(state, ignore_errors=True)
        return state

    def take(self, copy: Path) -> Path:
        """Move a copy that is whole to where the next state belongs."""
        move(copy, state := self._vacate_next_state())
        return state

    def install(self, table: RocksTable) -> None:
        """Switch to a table that `take` gave. The old one stays good until the label is synced."""
        try:
            sync_path(table.folder)
            applied = applied_position(table)
            self._note_reached(min(applied, self.log.synced_position))
            self._relabel(replace(self._label, state=self._label.state + 1))
        except BaseException:
            table.close()
            raise
        old, self.table = self.table, table
        old.close()
        self._drop_scrubbed_copy()
        shutil.rmtree(old.folder, ignore_errors=True)
        self.log.fit(applied)
        self._durable = self._flushing = applied.op
        self._scrub_from = b""

    def bytes_held(self) -> int:
        """What `discard` would free."""
        return self.table.size_bytes + self.log.size_bytes

    def discard(self) -> None:
        """Delete the state and the log, and keep the promises in `meta`. Only `close` may follow.

        The folder opens after any step, as it was or as that of a replica which has missed everything.
        """
        self._note_reached(START)
        os.pwrite(self._floor_file, layout.floor_record(0), 0)
        os.fsync(self._floor_file)
        self._vacate_next_state().mkdir()
        self._relabel(replace(self._label, state=self._label.state + 1))
        self._drop_scrubbed_copy()
        self.table.close()
        shutil.rmtree(self.table.folder)
        for segment in layout.files_named(self.folder, layout.LOG_FILES):
            segment.unlink()

    def close(self) -> None:
        self._drop_scrubbed_copy()
        self.log.close()
        self.table.close()
        os.close(self._floor_file)

    def _drop_scrubbed_copy(self) -> None:
        if self._scrubbed_copy is not None:
            self._scrubbed_copy.close()
            self._scrubbed_copy = None
        shutil.rmtree(self.folder / _SCRUBBED_COPY, ignore_errors=True)

    def _relabel(self, label: layout.Label) -> None:
        layout.write_label(self.folder, label)
        self._label = label
