"""Moves an earlier release's data folder to the machine with streams, and gives a member the group's archive.

The old log keeps its events, positions and readers. Nothing else is carried over, since the certificate that
names the archive also closes every epoch that the folder has run.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.events import Missed
from rbfoundry.controller.storage.disk import DATABASE, format_of
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams.member import Machine
from rbfoundry.controller.streams.reading.log import EventEntry, Line, Log, Place, write_note
from rbfoundry.controller.streams.reading.positions import Doubt, Positions
from rbfoundry.controller.streams.rows import FOLDER
from rbfoundry.controller.upgrade.archive_file import ArchiveFile, digest_of, hash_of, scratch_table
from rbfoundry.controller.upgrade.contents import LAST_EARLIER_FORMAT, check_group, read_contents
from rbfoundry.controller.upgrade.database import read_only
from rbfoundry.controller.upgrade.drafts import guarding, open_draft, replacing_database
from rbfoundry.controller.upgrade.logs import Contents, Logged, Record
from rbfoundry.core.errors import InputError

_COMMIT_BYTES = 4 << 20
_EVENT_BYTES = 256  # what an event is taken to cost besides its payload
_VOUCH = "make the group's archive with this folder too, and start with that archive"

Item = TypeVar("Item", Logged, Record)


def migrate_folder(
    folder: Path,
    member: str,
    chain: Chain,
    archive: Path | None,
    open_machine: Callable[[Store], Machine],
) -> bool:
    """Returns False if no earlier release wrote the folder. Raises `InputError`, and leaves it as it was.

    `open_machine` is given the draft, and may refuse the start. The certificates that the machine saves bind
    the folder to its group.
    """
    with guarding(folder):
        path = folder / DATABASE
        version = format_of(path) if path.exists() else None
        if version is None or version > LAST_EARLIER_FORMAT:
            return False
        with replacing_database(folder) as draft, read_only(path) as db:
            contents = read_contents(db, path, member, chain.first.name)
            is_known = check_group(contents, folder, chain)
            digest = _named_archive(contents, folder, chain)
            file = ArchiveFile(archive).check(digest) if archive else None
            _check_unconfirmed(contents, folder, file)
            with open_draft(draft) as disk:
                _write_log(contents, disk)
                machine = open_machine(disk)
                is_source = _take(machine, file) if file else _claim(machine, contents, digest)
                if not (is_known or is_source) and any(contents.delivered()):
                    raise InputError(
                        f"{folder} cannot tell these files from those of another group, and shares no "
                        f"broadcast with an archive that it was given. If they are its own, {_VOUCH}"
                    )
                machine.close()
                # To the rules the folder is empty. As a copy, it would wait for every member of the group.
                disk.put(FOLDER, None)
                disk.commit()
                disk.sync()
        return True


def take_archive(machine: Machine, archive: Path) -> None:
    """Add what the log lacks of the archive, as `Replayed`. Only before the machine's first tick.

    Raises `InputError` unless the latest certificate names this file. The file is not read if the log has it.
    """
    if machine.archive.is_lacking(machine.chain) or machine.chain.latest.archive is None:
        _take(machine, ArchiveFile(archive).check(machine.chain.latest.archive))


def _named_archive(contents: Contents, folder: Path, chain: Chain) -> bytes:
    """Only `force` tells the new rules that the old epochs are over. A first certificate follows none."""
    begun = contents.certificates[-1].number if contents.certificates else 0
    is_closed = any(each.archive and (each.force or each is chain.first) for each in chain.after(begun))
    if not is_closed or chain.latest.archive is None:
        raise InputError(
            f"{folder} is from rbfoundry 0.7.0 or earlier, and has not been changed. Stop the group, make "
            "its archive with `rbfoundry archive`, and sign the next epoch with `rbfoundry keys --archive`"
        )
    return chain.latest.archive


def _check_unconfirmed(contents: Contents, folder: Path, file: ArchiveFile | None) -> None:
    """The new rules cannot send an old batch, so only the archive can bring it to the others."""
    unsaved = {(record.origin, record.version) for record in contents.unconfirmed}
    if unsaved and file:
        unsaved.difference_update((record.origin, record.version) for record in file)
    if unsaved:
        raise InputError(
            f"{folder} is from rbfoundry 0.7.0 or earlier, and {len(unsaved):,} of its broadcasts are "
            "unconfirmed, so it has not been changed. Either run the group with that release until they are "
            f"confirmed, or {_VOUCH}"
        )


class _NoBatches:
    """The source of a log that no reader opens."""

    def lines(self, place: Place) -> Sequence[Line] | None:
        return None

    def is_foreign(self, place: Place) -> bool:
        return True


def _write_log(contents: Contents, store: Store) -> None:
    log, positions = Log(store, _NoBatches()), Positions(store)
    for number, width, event, _ in _committing(contents.log(), store, log):
        log.add_archived(event, number, width)
    log.last = contents.last
    log.save()
    spans = {
        key: positions.add(span.before, span.last, Doubt(span.doubted), at=span.before + span.offset)
        for key, span in contents.spans.items()
    }
    for key, span in contents.spans.items():
        if span.next is not None:
            spans[key].next = spans[span.next].end
            positions.save(spans[key])
    for name, number in contents.handled.items():
        write_note(store, f"handled by {name}", number)


def _claim(machine: Machine, contents: Contents, digest: bytes) -> bool:
    """A member whose log has the very broadcasts of the archive needs no file. Returns whether it has."""
    with scratch_table("origin, version, hash, PRIMARY KEY (origin, version)") as table:
        rows = ((record.origin, record.version, hash_of(record)) for record in contents.delivered())
        table.executemany("INSERT OR IGNORE INTO records VALUES (?, ?, ?)", rows)
        for is_partial in False, True:
            hashes = (row[0] for row in table.execute("SELECT hash FROM records ORDER BY origin, version"))
            if digest_of(hashes, is_partial) == digest:
                machine.archive.note_held(digest)
                return table.total_changes > 0
    return False


def _take(machine: Machine, file: ArchiveFile) -> bool:
    """Returns whether the log had any of it. After a crash, the next call adds the rest.

    A member that has the last broadcast of a lane has delivered or reported all before it. Any other may also
    lack what was gone before the archive was made, and reports that as missed.
    """
    log, store = machine.log, machine.context.store
    with scratch_table("origin, version, PRIMARY KEY (origin, version)") as table:
        table.executemany("INSERT OR IGNORE INTO records VALUES (?, ?)", _archived(log))

        def has(record: Record) -> bool:
            query = "SELECT 1 FROM records WHERE origin = ? AND version = ?"
            return table.execute(query, (record.origin, record.version)).fetchone() is not None

        has_last, had_any = {}, False
        for record in file:
            is_held = has_last[record.origin, record.urgent] = has(record)
            had_any |= is_held
        if file.is_partial:
            for origin in sorted({origin for (origin, _), is_held in has_last.items() if not is_held}):
                log.add_missed(origin, 1, is_loss=had_any)
        for record in _committing((record for record in file if not has(record)), store, log):
            log.add_archived(record.replayed(), log.last + 1)
    machine.archive.note_held(file.digest)
    return had_any


def _archived(log: Log) -> Iterator[tuple[str, str]]:
    """The origin and version of each broadcast from before the upgrade."""
    number = 0
    while found := log.find(number + 1):
        number, entry = found
        if isinstance(entry, EventEntry) and not isinstance(entry.event, Missed):
            yield entry.event.origin, entry.event.version


def _committing(items: Iterable[Item], store: Store, log: Log) -> Iterator[Item]:
    """Commits between the items, since the store keeps all else in memory."""
    size = 0
    for item in items:
        yield item
        size += _EVENT_BYTES + len(getattr(item.event if isinstance(item, Logged) else item, "payload", b""))
        if size > _COMMIT_BYTES:
            log.save()
            store.commit()
            size = 0
