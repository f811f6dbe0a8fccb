"""Makes a group's archive from the data folders of its stopped members, which it does not change.

A folder is only its member's word. So a broadcast is taken from its origin's folder, or from more folders
than may be Byzantine. Any other is only named. The same folders give the same file in any order.
"""

import sqlite3
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import chain, groupby
from pathlib import Path
from typing import NamedTuple

from rbfoundry.controller.certificates.certificate import Entry as Member
from rbfoundry.controller.certificates.quorums import Quorums
from rbfoundry.controller.events import Missed
from rbfoundry.controller.group import Group
from rbfoundry.controller.storage.disk import DATABASE, format_of
from rbfoundry.controller.upgrade.archive_file import (
    ArchiveFile,
    Entry,
    Header,
    LeftOut,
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
from rbfoundry.controller.upgrade.sealing import source_of
from rbfoundry.core.errors import InputError

_FIRST_NEW_VERSION = "x"
_UNKNOWN = 1 << 63  # a tally above all others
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
    entries = _entries_of(group)
    if not folders.keys() <= set(names := list(entries or group.names)):
        raise InputError(f"expected the data folders of some of {', '.join(names)}")
    if named and not earlier:
        raise InputError(
            f"group {group.name} names an archive already: give it too, so that none of it is lost"
        )
    try:
        with scratch_table(_COLUMNS) as table:
            witnesses = _Witnesses(table, group, [*group.names, *folders])
            if earlier:
                witnesses.add_archive(ArchiveFile(earlier).check(named))
            for member, folder in folders.items():
                witnesses.add_folder(member, folder)
            header = witnesses.header()
            kinds = Counter(map(type, witnesses.entries()))
            write_archive(path, header, witnesses.entries())
    except (OSError, sqlite3.DatabaseError) as error:
        raise InputError(f"{path}: cannot write the archive: {error}") from None
    return Made(ArchiveFile(path).digest, kinds[Record], kinds[LeftOut])


def _entries_of(group: Group | EarlierGroup) -> dict[str, Member]:
    """Also of the members that the earlier release had removed, unless it had closed their epochs."""
    if not isinstance(group, Group):
        return {}
    closed = max(each.closed_before for each in group.chain)
    return {member.name: member for each in group.chain.after(closed - 1) for member in each.members}


class _Tally(NamedTuple):
    broadcasts: int  # that a folder has delivered or reported as missed
    is_partial: bool  # it does not have them all


def _levels(tallies: list[_Tally]) -> Iterator[int]:
    """Nothing tells which broadcasts a folder has pruned, so only their number can show that one lacks any.

    A folder with more than all others may just be the oldest, and still lack what they have pruned.
    """
    for at, own in enumerate(tallies):
        others = tallies[:at] + tallies[at + 1 :]
        pruned = [each.broadcasts for each in others if each.is_partial]
        is_matched = any(each.broadcasts == own.broadcasts for each in others)
        if not pruned or (is_matched and own.broadcasts >= max(pruned)):
            yield own.broadcasts


class _Witnesses:
    """Which members hold each record, as a mask over the roster and any removed members after it."""

    def __init__(self, table: sqlite3.Connection, group: Group | EarlierGroup, names: list[str]) -> None:
        self._table, self._group, self._entries = table, group, _entries_of(group)
        self._bits = {name: 1 << at for at, name in enumerate(dict.fromkeys(names))}
        self._tallies, self._unordered = list[_Tally](), set[str]()
        if isinstance(group, Group):
            quorums = Quorums(group.certificate)
            self._is_honest: Callable[[int], bool] = lambda members: quorums.is_honest(
                members & quorums.everyone
            )
        else:
            liars = max(model.liars for model in group.models) if len(group.names) > 2 else 0
            self._is_honest = lambda members: members.bit_count() > liars

    def _add(self, entry: Entry, holders: int) -> None:
        if entry.version >= _FIRST_NEW_VERSION:
            raise Damaged("a version that no earlier release gave")
        self._table.execute(
            "INSERT INTO records VALUES (?, ?, ?, ?, ?) ON CONFLICT (origin, version, hash) "
            "DO UPDATE SET holders = holders | excluded.holders",
            (entry.origin, entry.version, hash_of(entry), holders, encode(entry)),
        )

    def _add_in_order(self, records: Iterable[Record], member: str) -> None:
        """A record may come twice, as delivered and as unconfirmed."""
        highest: dict[tuple[str, bool], str] = {}
        bit, query = (
            self._bits[member],
            "SELECT 1 FROM records WHERE origin = ? AND version = ? AND holders & ?",
        )
        for record in records:
            if record.version > highest.get(lane := (record.origin, record.urgent), ""):
                highest[lane] = record.version
            elif not self._table.execute(query, (record.origin, record.version, bit)).fetchone():
                self._unordered.add(record.origin)
            self._add(record, bit)

    def add_archive(self, file: ArchiveFile) -> None:
        if file.header.is_partial:
            levels = file.header.levels
            self._tallies += [_Tally(max(levels), True)] * 2 if levels else [_Tally(_UNKNOWN, True)]
        self._unordered = set(file.header.unordered or ())
        for entry in file.entries():
            self._add(entry, sum(self._bits.values()) * isinstance(entry, Record))
            if file.header.unordered is None:
                self._unordered.add(entry.origin)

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
                waiting = sorted([*contents.undelivered(), *contents.unconfirmed])
                self._add_in_order(chain(contents.delivered(), waiting), member)
                kept = sum(not isinstance(each.event, Missed) for each in contents.log())
                self._tallies.append(_Tally(contents.tally(), kept < contents.last))

    def header(self) -> Header:
        is_partial = any(each.is_partial for each in self._tallies)
        levels = tuple(sorted({*_levels(self._tallies)} - {_UNKNOWN})) if is_partial else ()
        return Header(source_of(self._group), is_partial, tuple(sorted(self._unordered)), levels)

    def entries(self) -> Iterator[Entry]:
        """One for each version."""
        rows = self._table.execute("SELECT origin, version, holders, record FROM records ORDER BY 1, 2, hash")
        for _, rivals in groupby(rows, key=lambda row: row[:2]):
            _, _, holders, data = max(rivals, key=lambda row: (self._is_honest(row[2]), row[2].bit_count()))
            entry = decode(data)
            if isinstance(entry, Record) and not self._is_honest(holders):
                origin = self._entries.get(entry.origin)
                is_own = bool(holders & self._bits.get(entry.origin, 0))
                if not is_own or (origin and not origin.may_send(entry.payload)):
                    entry = LeftOut(entry.origin, entry.version, entry.urgent, is_final=is_own)
            yield entry
