"""Reads what a group's rows ask for: the values on which they must agree, and the fault models."""

import re
from collections.abc import Callable
from dataclasses import replace
from typing import TypeVar

from rbfoundry.fleet.inventory import cells
from rbfoundry.fleet.inventory.cells import Unreadable, Unsettled
from rbfoundry.fleet.inventory.kinds import MAY_MEAN_A_SITE, Both, Kind, failure_kind, fault_models
from rbfoundry.fleet.inventory.members import missing
from rbfoundry.fleet.inventory.reading import OUT, Entry, Reading
from rbfoundry.fleet.inventory.shapes import PLACEHOLDER
from rbfoundry.fleet.inventory.titles import REQUIREMENTS
from rbfoundry.fleet.sheets.grid import UNCALCULATED, fold, quoted

T = TypeVar("T")

_MODEL = {
    "MODEL": "its fault model as --fault takes it, such as crash:2, or on a network outage:1@site for a "
    "whole site or crash:1@site for any of its controllers"
}
_BOTH = {"separately": "either kind may strike, but not both", "together": "both kinds strike at once"}
_BLANK = {"none": "a blank means that there is none", "above": "a blank repeats the value above it"}
_FORMER = {"read": "it still holds for the group", "ignore": "it no longer holds"}


class Asked(Exception):
    """A value waits for the answer to a question."""


class Values:
    """One group's values. A row that is not in service speaks only where the others are silent."""

    def __init__(self, entries: list[Entry], reading: Reading) -> None:
        # A row of the group's own that is not in service has been replaced, if its table has another.
        current = {one.table for one in entries if not (_is_out(one) or one["controller"])}
        entries = [one for one in entries if one["controller"] or not (_is_out(one) and one.table in current)]
        self._entries, self._reading = entries, reading
        self._roles = {role for table in {entry.table for entry in entries} for role in table.roles}

    def agreed(self, role: str, read: Callable[[str], T], entries: list[Entry] | None = None) -> T | None:
        """The one value that the rows give for a role. They may leave it blank."""
        given: list[dict[str, tuple[Entry, int]]] = [{}, {}]
        for entry in (entries or self._entries) if role in self._roles else ():
            for column in entry.table.roles.get(role, ()):
                if cell := entry.row.cell(column):
                    given[entry.fate == OUT].setdefault(cell, (entry, column))
        if given[1] and not given[0]:
            given[1] = {cell: at for cell, at in given[1].items() if self._still_holds(cell, *at)}
        values: dict[T, str] = {}
        for cell, (entry, column) in (given[0] or given[1] or self._merged(role)).items():
            if not PLACEHOLDER.fullmatch(fold(cell)) or cells.reads(read, cell):
                values.setdefault(
                    self._read(cell, entry, column, role, read), f"{quoted(cell)} in {entry.place(column)}"
                )
        if len(values) > 1:
            one, other, *_ = values.values()
            hint = " (if the group must survive each, pass --both separately)" * (role == "kind")
            raise Unsettled(f"the {'failure kind' if role == 'kind' else role} is {one} but {other}{hint}")
        return next(iter(values), None)

    def _still_holds(self, cell: str, entry: Entry, column: int) -> bool:
        """For a value that only a row not in service gives. It holds if no other row states requirements."""
        others = (one for one in self._entries if one.table is entry.table and not _is_out(one))
        if PLACEHOLDER.fullmatch(fold(cell)) or not any(one[role] for one in others for role in REQUIREMENTS):
            return True
        title = entry.table.title(column)
        text = f"Only a row that is not in service gives {quoted(cell)} under {quoted(title)}."
        key = "former", entry.name, title, cell
        if not (answer := self._reading.ask(key, entry.place(column), text, _FORMER, [entry.group])):
            raise Asked
        return answer == "read"

    def _merged(self, role: str) -> dict[str, tuple[Entry, int]]:
        """A CSV file has a merged cell's value in its first row only, and it may have spanned groups."""
        first = self._entries[0]
        table = first.table
        for column in table.roles.get(role, ()) if role not in ("size", "count") else ():
            is_answered = bool(self._reading.interview.known("blank", table.title(column)))
            if above := table.may_span(first, column, is_answered):
                text = f"The column {quoted(table.title(column))} is blank, or merged with a cell above."
                key, place = ("blank", table.title(column)), first.place(column)
                if not (answer := self._reading.ask(key, place, text, _BLANK, [first.group])):
                    raise Asked
                return {above.row.cell(column): (above, column)} if answer == "above" else {}
        return {}

    def _read(self, cell: str, entry: Entry, column: int, role: str, read: Callable[[str], T]) -> T:
        title = entry.table.title(column)
        try:
            is_whole = role != "rent" and (role != "delay" or "from" not in entry.table.roles)
            if is_whole and entry.table.sheet.separator == ";" and re.fullmatch(r"\d{2,3},000", cell):
                raise Unreadable("could have a decimal comma or a thousands comma")
            if role == "kind" and self._reading.interview.known("value", title, cell):
                raise Unreadable("has an answer")  # It may be older than a reading of these words.
            return read(cell)
        except Unreadable as error:
            text = f"The value {quoted(cell)} under {quoted(title)} {error}."
        if cell == UNCALCULATED:
            raise Unsettled(f"{entry.place(column)}: {text}")
        key = "value", title, cell
        if (answer := self._reading.interview.known(*key)) and not cells.reads(read, answer):
            self._reading.interview.reopen(*key)
            text += f" The answer {quoted(answer)} cannot be read either."
        choices = (
            _MODEL
            if role == "kind"
            else {"VALUE": "what to read in every such cell of this column, now and in later files"}
        )
        if answer := self._reading.ask(key, entry.place(column), text, choices, [self._entries[0].group]):
            return read(answer)
        raise Asked

    def faults(self) -> tuple[str, ...]:
        """With `--both separately` each kind is a requirement. A blank kind is that of the row above."""
        parts: dict[str, list[Entry]] = {}
        kind = next((entry["kind"] for entry in self._entries if entry["kind"]), "")
        for entry in self._entries:
            kind = entry["kind"] if entry["kind"] and entry.fate != OUT else kind
            parts.setdefault(fold(kind) * (self._reading.options.both == "separately"), []).append(entry)
        return tuple(sorted({fault for part in parts.values() for fault in self._faults(part)}))

    def _faults(self, entries: list[Entry]) -> tuple[str, ...]:
        place, both = entries[0].place(), self._reading.options.both
        stated = {
            name: self.agreed(role, _counter(name), entries)
            for name, role in (("byzantine", "liars"), ("crash", "crashes"))
        }
        by_column = {name: count for name, count in stated.items() if count}
        # A column such as "Failures" may hold the whole requirement in words.
        is_in_words = not any("kind" in entry.table.roles for entry in entries) and not all(
            cells.reads(cells.fault_count, entry["count"] or "0") for entry in entries
        )
        kind = self.agreed("count" if is_in_words else "kind", self._kind, entries)
        if kind and kind.models:
            count = None if is_in_words else self.agreed("count", cells.fault_count, entries)
            if by_column or count:
                raise Unsettled(
                    f"{place}: a fault model with @ or cuts has its own counts, so leave the others blank"
                )
            ending = ",uniform" * bool(self.agreed("uniform", cells.yes_or_no))
            return tuple(model.removesuffix(ending) + ending for model in kind.models)
        if kind and any(count and stated[name] == 0 for name, count in kind.counts):
            raise Unsettled(f"{place}: the failure kind and the columns of counts disagree")
        if by_column:
            kind = _with_columns(kind, by_column, place)
        if kind is None:
            raise missing(entries, "kind")
        only = kind.counts[0][0] if len(kind.counts) == 1 else None
        if not is_in_words and (count := self.agreed("count", _counter(only), entries)) is not None:
            kind = _with_count(kind, count, both, place)
        if not kind.is_counted:
            raise Unsettled(
                f'{place}: the number of failures of each kind is not given; write e.g. "2 crashes"'
            )
        is_uniform = self.agreed("uniform", cells.yes_or_no, entries)
        if is_uniform is None and "crash" in dict(kind.counts):
            is_uniform = self.agreed("uniform", cells.yes_or_no)
        if kind.uniform and is_uniform is False:
            raise Unsettled(f"{place}: the failure kind says uniform, but the column for that says no")
        if not (kind.both or both) and sum(bool(count) for _, count in kind.counts) > 1:
            said = (one["count" if is_in_words else "kind"] for one in sorted(entries, key=_is_out))
            words = next(filter(None, said), "crashes and liars")
            text = f"The requirement {quoted(words)} does not say whether both kinds strike at once."
            if not (answer := self._reading.ask(("both", words), place, text, _BOTH, [entries[0].group])):
                raise Asked
            both = "together" if answer == "together" else "separately"
        try:
            return fault_models(replace(kind, uniform=True) if is_uniform else kind, both)
        except Unreadable as error:
            raise Unsettled(f"{place}: the failure kind {error}") from error

    def _kind(self, cell: str) -> Kind:
        """A meaning may be given for the whole cell, or for some of its words."""
        text, meanings = fold(cell), self._reading.kind_meanings
        if meanings:
            known = "|".join(map(re.escape, sorted(meanings, key=len, reverse=True)))
            text = re.sub(rf"(?<!\w)({known})(?!\w)", lambda words: meanings[words[0]], text)
        kind = failure_kind(text)
        is_on_network = self._entries[0].group in self._reading.sites
        if is_on_network and not kind.models and MAY_MEAN_A_SITE.search(text):
            raise Unreadable("could mean the loss of a controller or of a whole site")
        if not is_on_network and "@" not in text and "@" in "".join(kind.models):
            raise Unreadable("speaks of sites, which needs a sheet of links or a network file")
        return kind


def _is_out(entry: Entry) -> bool:
    return entry.fate == OUT


def _counter(name: str | None) -> Callable[[str], int]:
    """Reads a number of failures of one kind: 2, or "2 liars"."""

    def read(cell: str) -> int:
        if not cells.reads(cells.fault_count, cell) and cells.reads(failure_kind, cell):
            kind = failure_kind(cell)
            count = dict(kind.counts).get(name or "")
            if count is not None and len(kind.counts) == 1 and not kind.uniform:
                return count
        return cells.fault_count(cell)

    return read


def _with_columns(kind: Kind | None, by_column: dict[str, int], place: str) -> Kind:
    kind = kind or Kind(tuple((name, None) for name in by_column))
    left_out = by_column.keys() - dict(kind.counts)
    if left_out or any(count not in (None, by_column.get(name)) for name, count in kind.counts):
        raise Unsettled(f"{place}: the failure kind and the columns of counts disagree")
    return replace(kind, counts=tuple((name, by_column.get(name, count)) for name, count in kind.counts))


def _with_count(kind: Kind, count: int, both: Both | None, place: str) -> Kind:
    if all(number is None for _, number in kind.counts):
        if len(kind.counts) == 1 or kind.both == "separately":
            return replace(kind, counts=tuple((name, count) for name, _ in kind.counts))
        return kind
    own = [number or 0 for _, number in kind.counts]
    # A count that is the sum of two columns says that both kinds strike at once.
    is_sum = count == sum(own) and (kind.both or both) != "separately"
    if kind.is_counted and count != max(own) and not is_sum:
        raise Unsettled(f"{place}: the failure kind's own number disagrees with the count, {count}")
    return kind
