"""Moves an earlier release's data folder to the machine with streams, and gives a member the group's archive.

The old log keeps its events, positions and readers. Nothing else is carried over, since the certificate that
names the archive also closes every epoch that the folder has run.
"""

from collections.abc import Callable, Sequence
from pathlib import Path

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.events import Missed
from rbfoundry.controller.storage.disk import DATABASE, format_of
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams.member import Machine
from rbfoundry.controller.streams.reading.log import Line, Log, Place, write_note
from rbfoundry.controller.streams.reading.positions import Doubt, Positions
from rbfoundry.controller.streams.rows import FOLDER
from rbfoundry.controller.streams.starting.opening import CONVERTED
from rbfoundry.controller.upgrade.archive_file import ArchiveFile, Header, digest_of, hash_of, scratch_table
from rbfoundry.controller.upgrade.contents import LAST_EARLIER_FORMAT, check_group, read_contents
from rbfoundry.controller.upgrade.database import read_only
from rbfoundry.controller.upgrade.drafts import guarding, open_draft, replacing_database
from rbfoundry.controller.upgrade.logs import Contents, Record
from rbfoundry.controller.upgrade.sealing import SIGN_INSTEAD, check_source, sources_in
from rbfoundry.controller.upgrade.taking import archived, committing, compare, is_level, note_tally, take
from rbfoundry.core.errors import InputError

_VOUCH = (
    "make a second archive with this folder too, from the latest group.json and with the first as --earlier. "
    "Sign it, and restart every member with it"
)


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
            if file:
                _check_log(contents, folder, file)
            with open_draft(draft) as disk:
                _write_log(contents, disk)
                machine = open_machine(disk)
                is_source = _take(machine, file) if file else _claim(machine, contents, digest)
                if not (is_known or is_source) and any(contents.delivered()):
                    raise InputError(
                        f"{folder} cannot tell these files from those of another group, and shares no "
                        f"broadcast with an archive that it was given. If they are its own, {_VOUCH}"
                    )
                if not file:
                    _check_without_file(contents, folder, is_source)
                machine.close()
                # To the rules the folder is empty. As a copy, it would wait for every member of the group.
                disk.put(FOLDER, None)
                write_note(disk, CONVERTED, True)
                disk.commit()
                disk.sync()
        return True


def take_archive(machine: Machine, archive: Path) -> None:
    """Add what the log lacks of the archive, as `Replayed`. Only before the machine's first tick.

    The file is not read if the log has the latest archive. The certificate that names that one may have come
    from a peer, ahead of the file, so an earlier archive is passed over. Any other raises `InputError`.
    """
    certificates, state = machine.chain, machine.archive
    if certificates.latest.archive and not state.is_lacking(certificates):
        return
    if state.holds_any and not archive.exists():
        return
    file, latest = ArchiveFile(archive), certificates.latest.archive
    if file.digest != latest and any(each.archive == file.digest for each in certificates):
        return
    file.check(latest)
    own = (event for event, _ in archived(machine.log) if not isinstance(event, Missed))
    state.note_surplus(compare(file, own, in_order=False).beyond > 0)
    _take(machine, file)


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
        settled = (each for each in file.entries() if isinstance(each, Record) or each.is_final)
        unsaved.difference_update((each.origin, each.version) for each in settled)
    if unsaved:
        remedy = _VOUCH if file else "start it with the group's archive, as --archive"
        raise InputError(
            f"{folder} is from rbfoundry 0.7.0 or earlier, and {len(unsaved):,} of its broadcasts are "
            "unconfirmed, so it has not been changed. Either run the group with that release until they are "
            f"confirmed, or {remedy}"
        )


def _check_without_file(contents: Contents, folder: Path, is_the_archive: bool) -> None:
    """A converted folder can add nothing to an archive, so what it alone has would be lost to the others."""
    if any(contents.undelivered()) or (any(contents.delivered()) and not is_the_archive):
        raise InputError(
            f"{folder} is from rbfoundry 0.7.0 or earlier, and may have broadcasts that the archive lacks, "
            "so it has not been changed. Start it with the group's archive, as --archive"
        )


def _check_log(contents: Contents, folder: Path, file: ArchiveFile) -> None:
    """Peers do not serve the old history, so the others would never get what the archive lacks."""
    delivered = compare(file, contents.delivered())
    if delivered.contradicted:
        raise InputError(
            f"{folder} and {file.path} give different payloads to {delivered.contradicted:,} broadcasts, so "
            "one of them is damaged, and the folder has not been changed. Make the archive again from as "
            f"many folders as you can, and {SIGN_INSTEAD}"
        )
    if beyond := delivered.beyond + compare(file, contents.undelivered(), in_order=False).beyond:
        raise InputError(
            f"{folder} has {beyond:,} broadcasts that {file.path} lacks, so it has not been changed. The "
            f"archive is older than the folder, or was made without it: {_VOUCH}"
        )


class _NoBatches:
    """The source of a log that no reader opens."""

    def lines(self, place: Place) -> Sequence[Line] | None:
        return None

    def is_foreign(self, place: Place) -> bool:
        return True


def _write_log(contents: Contents, store: Store) -> None:
    log, positions = Log(store, _NoBatches()), Positions(store)
    for number, width, event, _ in committing(contents.log(), store, log):
        log.add_archived(event, number, width)
    log.last = contents.last
    note_tally(store, contents.tally())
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
    sources = [source for source in sources_in(machine.chain) if digest.endswith(source.seal)]
    with scratch_table("origin, version, hash, PRIMARY KEY (origin, version)") as table:
        rows = ((record.origin, record.version, hash_of(record)) for record in contents.delivered())
        table.executemany("INSERT OR IGNORE INTO records VALUES (?, ?, ?)", rows)
        for is_partial, levels in (False, ()), (True, (contents.tally(),)), (True, ()):
            header = Header(sources[0] if sources else None, is_partial, levels=levels)
            hashes = (row[0] for row in table.execute("SELECT hash FROM records ORDER BY origin, version"))
            if digest_of(header, hashes) == digest:
                if not is_level(machine.context.store, header):
                    machine.log.add_missed(None, 1)
                machine.archive.note_held(digest)
                return table.total_changes > 0
    return False


def _take(machine: Machine, file: ArchiveFile) -> bool:
    check_source(file, machine.chain)
    had_any = take(machine.log, machine.context.store, file)
    machine.archive.note_held(file.digest)
    return had_any
