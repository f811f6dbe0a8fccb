"""Reads a data folder of any earlier release."""

import sqlite3
from collections.abc import Iterator
from pathlib import Path

from rbfoundry.controller.certificate import Chain
from rbfoundry.controller.config import DEFAULT_READER
from rbfoundry.controller.events import Missed
from rbfoundry.controller.upgrade.batches import BatchFolder
from rbfoundry.controller.upgrade.database import Rows
from rbfoundry.controller.upgrade.history import History, events_of, position_of
from rbfoundry.controller.upgrade.logs import Contents, Logged, Record, Span
from rbfoundry.controller.upgrade.rows import read_rows
from rbfoundry.controller.upgrade.tables import read_tables
from rbfoundry.core.errors import InputError

LAST_EARLIER_FORMAT = 6


def read_contents(db: sqlite3.Connection, path: Path, member: str, group: str) -> Contents:
    """Raises `InputError` if the folder is another member's."""
    if (version := _version(db)) < 5:
        contents = _contents_of(read_history(db, path))
    else:
        folder = BatchFolder(Rows(db, path, version))
        contents = folder.contents()
        contents.unconfirmed.extend(folder.unsent(member))
    check_owner(contents.owner, path.parent, member, group)
    return contents


def read_history(db: sqlite3.Connection, path: Path) -> History:
    """Of a release before 0.6.0."""
    if not db.execute("SELECT * FROM sqlite_master").fetchone():
        return History(None, lambda: iter(()), 0, 0, [], {}, [])
    return (read_tables if _version(db) < 3 else read_rows)(db, path, _version(db))


def check_owner(owner: tuple[str, str] | None, folder: Path, member: str, group: str | None) -> None:
    if owner and owner != (group or owner[0], member):
        raise InputError(
            f"{folder} belongs to {owner[1]} of group {owner[0]}: expected the folder of "
            f"{member}{f' of group {group}' if group else ''}"
        )


def check_certificates(contents: Contents, folder: Path, chain: Chain | None) -> None:
    """Raises `InputError` unless the chain has every certificate whose epoch the folder has run."""
    for certificate in contents.certificates:
        given = chain.get(certificate.number) if chain else None
        if given is None or given.digest != certificate.digest:
            raise InputError(
                f"{folder} ran an epoch {certificate.number} that this group file does not have: "
                "expected that group's last file, or one that was made from it with `rbfoundry keys --after`"
            )


def _version(db: sqlite3.Connection) -> int:
    """The file's header may lack it after a crash."""
    return int(db.execute("PRAGMA user_version").fetchone()[0])


def _contents_of(history: History) -> Contents:
    """Positions could jump, while numbers cannot. So each jump begins a span."""
    spans = [Span(0, 0, 0)]
    for number, width, event, _ in _numbered(history):
        if event.position - number == spans[-1].offset:
            spans[-1] = spans[-1]._replace(last=number)
        else:
            spans[-1] = spans[-1]._replace(next=len(spans))
            spans.append(Span(number - width, number, event.position - number))
    handled = position_of(history, history.handled)
    done = [min(handled - span.offset, span.last) for span in spans if handled - span.offset >= span.before]
    return Contents(
        owner=history.owner,
        certificates=[],
        lineage=history.lineage,
        log=lambda: _numbered(history),
        last=spans[-1].last,
        spans=dict(enumerate(spans)),
        handled={DEFAULT_READER: done[-1]},
        unconfirmed=list(map(Record.of_earlier, history.unconfirmed)),
    )


def _numbered(history: History) -> Iterator[Logged]:
    number = position = 0
    for event, urgent in events_of(history):
        is_pruned = isinstance(event, Missed) and event.origin is None
        width = min(event.count, event.position - position) if isinstance(event, Missed) and is_pruned else 1
        number, position = number + width, event.position
        yield Logged(number, width, event, urgent)
