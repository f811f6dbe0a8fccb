"""Reads a data folder of any earlier release."""

import sqlite3
from collections.abc import Iterator
from pathlib import Path

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.config import DEFAULT_READER
from rbfoundry.controller.events import Missed
from rbfoundry.controller.upgrade.batches import BatchFolder
from rbfoundry.controller.upgrade.database import Rows
from rbfoundry.controller.upgrade.groups import EarlierGroup, key_sets
from rbfoundry.controller.upgrade.history import History, events_of, position_of
from rbfoundry.controller.upgrade.logs import Contents, Logged, Record, Span
from rbfoundry.controller.upgrade.rows import read_rows
from rbfoundry.controller.upgrade.tables import read_tables
from rbfoundry.core.errors import InputError

LAST_EARLIER_FORMAT = 6


def read_contents(db: sqlite3.Connection, path: Path, member: str, group: str) -> Contents:
    """Raises `InputError` if the folder is another member's."""
    (version,) = db.execute("PRAGMA user_version").fetchone()  # The file's header may lack it after a crash.
    if not db.execute("SELECT * FROM sqlite_master").fetchone():
        contents = _contents_of(History(None, lambda: iter(()), 0, 0, [], {}, []))
    elif version < 5:
        contents = _contents_of((read_tables if version < 3 else read_rows)(db, path, version))
    else:
        folder = BatchFolder(Rows(db, path, version))
        contents = folder.contents()
        contents.unconfirmed.extend(folder.unsent(member))
    if (owner := contents.owner) and owner != (group, member):
        raise InputError(
            f"{path.parent} belongs to {owner[1]} of group {owner[0]}: "
            f"expected the folder of {member} of group {group}"
        )
    return contents


def check_group(contents: Contents, folder: Path, group: Chain | EarlierGroup) -> bool:
    """Raises `InputError` if the folder has run another group. Returns False if it cannot tell."""
    if isinstance(group, EarlierGroup):
        is_ours = not contents.certificates and contents.lineage.leads_to(group.epoch, key_sets(group))
    elif contents.certificates:
        is_ours = {each.digest for each in contents.certificates} <= {each.digest for each in group}
    else:
        is_ours = contents.lineage.leads_to(group.first.number - 1, group.first.follows)
    if is_ours is False:
        epoch = contents.certificates[-1].number if contents.certificates else contents.lineage.epoch
        raise InputError(
            f"{folder} ran an epoch {epoch} that this group file does not follow: "
            "expected that group's last file, or one that was made from it with `rbfoundry keys --after`"
        )
    return bool(is_ours)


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
