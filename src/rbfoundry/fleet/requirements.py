"""Reads what a group's rows ask for: the values on which they must agree, and the fault models."""

import re
import shlex
from collections.abc import Callable, Mapping
from dataclasses import replace
from operator import itemgetter
from typing import TypeVar

from rbfoundry.fleet import cells
from rbfoundry.fleet.cells import Both, Kind, Unreadable
from rbfoundry.fleet.entries import FAULT_ROLES, Entry, Unsettled
from rbfoundry.fleet.sheets import fold
from rbfoundry.fleet.titles import may_be_ticked, own_count, plain_name, says_uniform
from rbfoundry.fleet.workbook import UNCALCULATED

T = TypeVar("T")

_FAULT_CELLS = itemgetter(*FAULT_ROLES)


class FaultReader:
    def __init__(self, both: Both | None, meanings: Mapping[str, str]) -> None:
        self._both, self._meanings = both, meanings
        self._settled: dict[object, tuple[str, ...]] = {}

    def faults(self, entries: list[Entry], n: int | None) -> tuple[str, ...]:
        """Most groups say the same. A problem is not remembered, since it names its own row."""
        said = n, tuple(dict.fromkeys((entry.layout, _FAULT_CELLS(entry)) for entry in entries))
        if said not in self._settled:
            faults = {fault for part in self._parts(entries) for fault in self._read(part, n, entries)}
            self._settled[said] = tuple(sorted(faults))
        return self._settled[said]

    def count_is_size(self, entry: Entry) -> bool:
        """A column called just "Count" is the size when nothing else is, and the kind has its own number."""
        name = entry.layout.chosen.get("count", "")
        if entry.has_column("controller") or entry.has_column("size") or fold(name) != "count":
            return False
        try:
            kind = self._kind(entry["kind"])
            faulty = sum(count or 0 for _, count in kind.counts)
            return kind.is_counted and cells.whole_number(entry["count"]) > faulty
        except Unreadable:
            return False

    def _parts(self, entries: list[Entry]) -> list[list[Entry]]:
        """With `--both separately` each kind is a requirement. A blank kind is that of the row above."""
        if self._both != "separately":
            return [entries]
        parts: dict[str, list[Entry]] = {}
        kind = next((entry["kind"] for entry in entries if entry["kind"]), "")
        for entry in entries:
            kind = entry["kind"] or kind
            parts.setdefault(fold(kind), []).append(entry)
        return list(parts.values())

    def _kind(self, cell: str) -> Kind:
        """A meaning may be given for the whole cell, or for some of its words."""
        text = self._meanings.get(fold(cell))
        if text is None:
            text = fold(cell)
            for words, meaning in self._meanings.items():
                text = meaning.join(re.split(rf"(?<!\w){re.escape(words)}(?!\w)", text))
        try:
            return cells.failure_kind(text)
        except Unreadable as error:
            if cell == UNCALCULATED:
                raise
            if text != fold(cell):
                raise Unreadable(f'is taken by --meaning for "{text[:60]}", which {error}') from error
            example = shlex.quote(f"{cell}=byzantine:2")
            raise Unreadable(f"{error}; say what it means, for example --meaning {example}") from error

    def _read(self, entries: list[Entry], n: int | None, whole: list[Entry]) -> tuple[str, ...]:
        """`entries` give one requirement of the group whose rows are `whole`."""
        place = entries[0].place
        by_column = {
            name: count
            for name, column in (("byzantine", "liars"), ("crash", "crashes"))
            if (count := agreed(entries, column, _counter(name, entries, column)))
        }
        # A column such as "Failures" may hold the whole requirement in words.
        is_in_words = not any(entry.has_column("kind") for entry in entries) and not (
            by_column and all(cells.reads(cells.fault_count, entry["count"] or "0") for entry in entries)
        )
        kind = agreed(entries, "count" if is_in_words else "kind", self._kind)
        if by_column:
            kind = _with_columns(kind, by_column, place)
        kind = required(entries, "kind", kind)
        count = None
        if not is_in_words and not all(self.count_is_size(entry) for entry in entries):
            only = kind.counts[0][0] if len(kind.counts) == 1 else None
            count = agreed(entries, "count", _counter(only, entries, "count"))
            titles = {plain_name(entry.layout.chosen["count"]) for entry in entries if entry["count"]}
            if kind.is_counted and count == n and titles <= {"count", "number", "how many"}:
                count = None  # It repeats the size.
            kind = _with_count(kind, count, self._both, place)
        if not kind.is_counted:
            raise Unsettled(
                f'{place}: the number of failures of each kind is not given; write e.g. "2 crashes"'
            )
        is_uniform = agreed(entries, "uniform", cells.yes_or_no)
        if is_uniform is None and "crash" in dict(kind.counts):
            is_uniform = any(agreed([entry], "uniform", cells.yes_or_no) for entry in whole)
        is_uniform = is_uniform or any(
            entry[role] and says_uniform(entry.layout.chosen[role])
            for entry in entries
            for role in ("count", "crashes")
        )
        try:
            return cells.fault_models(replace(kind, uniform=True) if is_uniform else kind, self._both)
        except Unreadable as error:
            raise Unsettled(f"{place}: the failure kind {error}") from error


def _counter(name: str | None, entries: list[Entry], role: str) -> Callable[[str], int]:
    """Reads a number of failures: 2, "2 liars", or a tick under a title that has the number."""

    def read(cell: str) -> int:
        layout = next(entry.layout for entry in entries if entry[role] == cell)
        ticked = own_count(title := layout.chosen[role])
        if fold(cell) == "1":
            if (
                ticked != 1
                and may_be_ticked(title)
                and role not in layout.counted
                and "how many" not in fold(title)
            ):
                raise Unreadable(
                    f'may be a tick under "{title[:40]}"; write the number of failures in words, as "one"'
                )
        elif role != "count" and cell in ("-", "\u2013", "\u2014"):
            return 0
        elif ticked and cells.reads(cells.yes_or_no, cell):
            return ticked * cells.yes_or_no(cell)
        if not cells.reads(cells.fault_count, cell) and cells.reads(cells.failure_kind, cell):
            kind = cells.failure_kind(cell)
            (its, count), *others = kind.counts
            if its == name and count is not None and not others and not kind.uniform:
                return count
        return cells.fault_count(cell)

    return read


def _with_columns(kind: Kind | None, by_column: dict[str, int], place: str) -> Kind:
    kind = kind or Kind(tuple((name, None) for name in by_column))
    left_out = by_column.keys() - dict(kind.counts)
    if left_out or any(count not in (None, by_column.get(name)) for name, count in kind.counts):
        raise Unsettled(f"{place}: the failure kind and the columns of counts disagree")
    return replace(kind, counts=tuple((name, by_column.get(name, count)) for name, count in kind.counts))


def _with_count(kind: Kind, count: int | None, both: Both | None, place: str) -> Kind:
    if count is None:
        return kind
    if all(number is None for _, number in kind.counts):
        if len(kind.counts) == 1 or kind.both == "separately":
            return replace(kind, counts=tuple((name, count) for name, _ in kind.counts))
        return kind
    own = [number or 0 for _, number in kind.counts]
    # A count that is the sum of two columns says that both kinds strike at once.
    is_sum = count == sum(own) and (kind.both or both != "separately")
    if kind.is_counted and count != max(own) and not is_sum:
        raise Unsettled(f"{place}: the failure kind's own number disagrees with the count, {count}")
    return kind


def agreed(entries: list[Entry], role: str, read: Callable[[str], T]) -> T | None:
    """The one value that the group's rows give for a role. Rows may leave it blank."""
    label = {"kind": "failure kind"}.get(role, role)
    first_with: dict[str, Entry] = {}
    for entry in entries:
        if cell := entry[role]:
            first_with.setdefault(cell, entry)
    values: dict[T, Entry] = {}
    for cell, entry in first_with.items():
        try:
            if entry.layout.sheet.separator == ";" and re.fullmatch(r"\d{2,3},000", cell):
                raise Unreadable("could have a decimal comma or a thousands comma; write plain digits")
            values.setdefault(read(cell), entry)
        except Unreadable as error:
            raise Unsettled(f'{entry.place}: the {label} "{cell[:60]}" {error}') from error
    if len(values) > 1:
        one, other = list(values.values())[:2]
        hint = " (if the group must survive each, pass --both separately)" if role == "kind" else ""
        raise Unsettled(
            f'the {label} is "{one[role]}" in {one.place} but "{other[role]}" in {other.place}{hint}'
        )
    return next(iter(values), None)


def required(entries: list[Entry], role: str, value: T | None) -> T:
    if value is not None:
        return value
    label = {"kind": "failure kind"}.get(role, role)
    if any(entry.has_column(role) for entry in entries):
        raise Unsettled(f"{entries[0].place}: the {label} is empty")
    other = ", or to the controllers' names with --column controller=NAME" * (role == "size")
    raise Unsettled(
        f"{entries[0].place}: no column gives the {label}; point to one with --column {role}=NAME{other}"
    )
