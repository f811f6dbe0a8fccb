"""Makes a group's archive from the data folders of its stopped members, which it does not change.

A folder is only its member's word. So a broadcast is taken from its origin's folder, or from more folders
than may be Byzantine. The same folders give the same file in any order.
"""

import sqlite3
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain, groupby
from pathlib import Path
from typing import NamedTuple

from rbfoundry.controller.certificates.quorums import Quorums
from rbfoundry.controller.events import Missed
from rbfoundry.controller.group import Group
from rbfoundry.controller.storage.disk import DATABASE, format_of
from rbfoundry.controller.upgrade.archive_file import (
    ArchiveFile,
    decode,
    encode,
    hash_of,
    scratch_table,
    write_archive,
)
from rbfoundry.controller.upgrade.contents import LAST_EARLIER_FORMAT, check_group, read_contents
from rbfoundry.controller.upgrade.database import read_only
from rbfoundry.controller.upgrade.drafts import guarding
from rbfoundry.controller.upgrade.groups import EarlierGroup
from rbfoundry.controller.upgrade.history import Damaged
from rbfoundry.controller.upgrade.logs import Record
from rbfoundry.core.errors import InputError

_FIRST_NEW_VERSION = "x"
_COLUMNS = "origin, version, hash, holders, record, PRIMARY KEY (origin, version, hash)"


class Made(NamedTuple):
    digest: bytes  # for the certificate
    broadcasts: int
    left_out: int  # that too few of the folders hold


def make_archive(
    path: Path, group: Group | EarlierGroup, folders: Mapping[str, Path], earlier: Path | None = None
) -> Made:
    """`group` is the group's last file, and `folders` has an earlier release's folder for some members.

    If the group names an archive already, that file must be given as `earlier`, and all of it is kept.
    """
    named = group.certificate.archive if isinstance(group, Group) else None
    if path.exists():
        raise InputError(f"{path} exists: expected the name of a new file")
    if not folders.keys() <= set(group.names):
        raise InputError(f"expected the data folders of some of {', '.join(group.names)}")
    if named and not earlier:
        raise InputError(
            f"group {group.name} names an archive already: give it too, so that none of it is lost"
        )
    try:
        with scratch_table(_COLUMNS) as table:
            witnesses = _Witnesses(table, group)
            if earlier:
                kept = ArchiveFile(earlier).check(named)
                witnesses.add(kept, group.names)
                witnesses.is_partial = kept.is_partial
            for member, folder in folders.items():
                witnesses.add_folder(member, folder)
            verdicts = [record is not None for record in witnesses.believed()]
            write_archive(path, filter(None, witnesses.believed()), witnesses.is_partial or not all(verdicts))
    except (OSError, sqlite3.DatabaseError) as error:
        raise InputError(f"{path}: cannot write the archive: {error}") from None
    return Made(ArchiveFile(path).digest, sum(verdicts), verdicts.count(False))


class _Witnesses:
    """Which members hold each record, as a mask over the roster."""

    def __init__(self, table: sqlite3.Connection, group: Group | EarlierGroup) -> None:
        self._table, self._group = table, group
        self._bits = {name: 1 << at for at, name in enumerate(group.names)}
        self.is_partial = False
        if isinstance(group, Group):
            self._is_honest = Quorums(group.certificate).is_honest
            self._entries = {member.name: member for member in group.certificate.members}
        else:
            liars = max(model.liars for model in group.models) if len(group.names) > 2 else 0
            self._is_honest, self._entries = lambda members: members.bit_count() > liars, {}

    def add(self, records: Iterable[Record], members: Iterable[str]) -> None:
        holders = sum(self._bits[name] for name in members)
        for record in records:
            if record.version >= _FIRST_NEW_VERSION:
                raise Damaged("a version that no earlier release gave")
            self._table.execute(
                "INSERT INTO records VALUES (?, ?, ?, ?, ?) ON CONFLICT (origin, version, hash) "
                "DO UPDATE SET holders = holders | excluded.holders",
                (record.origin, record.version, hash_of(record), holders, encode(record)),
            )

    def add_folder(self, member: str, folder: Path) -> None:
        group, path = self._group, folder / DATABASE
        if not path.is_file():
            raise InputError(f"{folder} has no {DATABASE}: expected the data folder of {member}")
        with guarding(folder):
            if (version := format_of(path)) is None:
                raise Damaged("the header of its database is bad")
            if version > LAST_EARLIER_FORMAT:
                raise InputError(f"{folder} has been converted: expected a copy from before the upgrade")
            with read_only(path) as db:
                contents = read_contents(db, path, member, group.name)
                check_group(contents, folder, group.chain if isinstance(group, Group) else group)
                self.add(chain(contents.delivered(), contents.undelivered(), contents.unconfirmed), [member])
                kept = sum(not isinstance(each.event, Missed) for each in contents.log())
                self.is_partial |= kept < contents.last

    def believed(self) -> Iterator[Record | None]:
        """One record for each version, or None if too few stand behind any."""
        rows = self._table.execute("SELECT origin, version, holders, record FROM records ORDER BY 1, 2, hash")
        for _, rivals in groupby(rows, key=lambda row: row[:2]):
            _, _, holders, data = max(rivals, key=lambda row: (self._is_honest(row[2]), row[2].bit_count()))
            record = decode(data)
            origin = self._entries.get(record.origin)
            is_own = holders & self._bits.get(record.origin, 0)
            may_send = origin is None or origin.may_send(record.payload)
            yield record if self._is_honest(holders) or (is_own and may_send) else None
