"""Converts a data folder of a release before 0.6.0 for the machine with forks."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.disk import DATABASE, format_of
from rbfoundry.controller.events import Missed
from rbfoundry.controller.group import Group
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.log import Import
from rbfoundry.controller.machine.origin import leave_unsent
from rbfoundry.controller.store import Store
from rbfoundry.controller.upgrade.contents import check_owner, read_history
from rbfoundry.controller.upgrade.database import read_only
from rbfoundry.controller.upgrade.drafts import guarding, open_draft, replacing_database
from rbfoundry.controller.upgrade.history import TAG_BYTES, History, events_of, position_of
from rbfoundry.core.errors import InputError

OLDEST_FORMAT = 5
_COMMIT_BYTES = 4 << 20
_EVENT_BYTES = 256  # what an event is taken to cost besides its payload


Rehearse = Callable[[Store], None]


class Converted(NamedTuple):
    events: int
    resent: int

    def __str__(self) -> str:
        return f"it has {self.events:,} events, and {self.resent:,} broadcasts to send again"


def upgrade_folder(
    folder: Path,
    member: str,
    group: str | None = None,
    *,
    resend: bool = False,
    rehearse: Rehearse | None = None,
    key: bytes = b"",
    files: tuple[Group, Bundle] | None = None,
) -> Converted | None:
    """None if no earlier release wrote the folder. Raises InputError if it cannot be converted.

    `rehearse` is given the draft, and may refuse it. What it writes is dropped.
    `key` is the member's new one, if the operator has named it for this folder.
    `files` are those with which it is about to start.
    """
    with guarding(folder):
        path = folder / DATABASE
        version = format_of(path) if path.exists() else None
        if version is None or version >= OLDEST_FORMAT:
            return None
        with replacing_database(folder) as draft, read_only(path) as db:
            history = read_history(db, path)
            history = history._replace(lineage=msgspec.structs.replace(history.lineage, enrolled=key))
            _check(history, folder, member, group, resend)
            if files:
                history.lineage.check(files[0].chain, files[1])
            done = _write(history, draft)
            if rehearse:
                with open_draft(draft) as disk:
                    rehearse(disk)
        return done


def _check(history: History, folder: Path, member: str, group: str | None, resend: bool) -> None:
    check_owner(history.owner, folder, member, group)
    if history.unconfirmed and not resend:
        raise InputError(
            f"{folder} is from rbfoundry 0.5.0 or earlier, and {len(history.unconfirmed):,} of its "
            "broadcasts are unconfirmed. Run the group with that release until they are confirmed, or send "
            f"them again: `rbfoundry enrol {member} --keys FILE --data {folder} --resend`"
        )


def _write(history: History, draft: Path) -> Converted:
    count = size = 0
    with open_draft(draft) as disk:
        log = Import(disk)
        for event, urgent in events_of(history):
            log.add(event, urgent)
            count += 1
            size += _EVENT_BYTES + (0 if isinstance(event, Missed) else len(event.payload))
            if size > _COMMIT_BYTES:
                disk.commit()
                size = 0
        rows.write_note(disk, "lineage", history.lineage)
        log.note_pruned(dict(history.pruned))
        log.finish(position_of(history, history.handled))
        for each in sorted(history.unconfirmed, key=lambda each: each.id):
            tag = bytes.fromhex(each.id)[:TAG_BYTES]
            leave_unsent(disk, each.payload, each.urgent, tag, int.from_bytes(tag[:8]))
        disk.commit()
        disk.sync()
    return Converted(count, len(history.unconfirmed))
