"""Tells a table's data from its totals, remarks and footers.

A row that states a requirement is data. Any other is compared with those, and if it could be either a
controller or a remark, it is kept with a doubt.
"""

import re
from collections import Counter
from collections.abc import Sequence
from difflib import get_close_matches
from functools import cached_property
from itertools import pairwise

from rbfoundry.fleet import cells
from rbfoundry.fleet.cells import UNIT
from rbfoundry.fleet.entries import DITTO, FAULT_ROLES, NO_NAME, Entry, shape, stem
from rbfoundry.fleet.sheets import fold
from rbfoundry.fleet.titles import NUMBERS, REGION, REMARKS, plain_name
from rbfoundry.fleet.wording import is_gone_heading
from rbfoundry.fleet.workbook import UNCALCULATED

TALLY = re.compile(rf"1 {UNIT}|\d+ {UNIT}s")
_TOTAL_WORD = r"(?:(?:grand|sub|group|fleet)[ -]?)?totals?|sum|summe|gesamt"
_ONLY_TOTAL = re.compile(rf"(?:{_TOTAL_WORD}):?")
_FIGURE = re.compile(rf"(?:(?:number|no\.?) of \w+|groups|rows|records|{UNIT}s):? \d+")
# A spreadsheet program's own subtotals are called "North Count" and "Grand Count".
_MENTIONS_TOTAL = re.compile(rf"\b(?:{_TOTAL_WORD})\b|\scount$|^count\b")
_TOTAL_OF = re.compile(
    rf"{_MENTIONS_TOTAL.pattern}|\b(of|for|all|the|grand|fleet|groups?|{UNIT}s|{REGION}|\d+)\b"
)
_MARKED = re.compile(r"[*(\[=_~<>\u2020\u2021\u2022!\u2013\u2014-]|#(?!\d)|//|\d\) |.*:$")
_NUMBERED = r"notes?|remarks?|page|rev|revision|version|date|draft|sheet"
_LABELLED = re.compile(
    rf"({_NUMBERED}|comments?|legend|key|sources?|author|owner|contact|file|report|summary|classification"
    rf"|groups|rows|records|{UNIT}s)( ?[:.]| -| history|$)|({_NUMBERED}) \d|number of |n\.?b\b[.: ]"
    r"|\(?\d+ (rows?|records?)\b"
)
_REMARKS = re.compile(
    r"\b(exported|generated|printed|prepared|approved|checked|reviewed|updated|created|issued|extracted|added"
    r"|confidential|internal|restricted|proprietary|copyright|continued|moved|end of|as of"
    r"|rows? (selected|affected)"
    r"|is|are|was|were|be|will|must|has|have|see|please|do not)\b|\xa9|^(to|for|from|if|not) "
)
_SECTION = re.compile(
    rf"\b({REGION}|section|groups|sites|substations|stations|additions|retired|decommissioned|spares"
    r"|in service)\b"
)
_NAMES_A_KIND = re.compile(rf"\b({cells.CRASH_WORDS}|{cells.LIAR_WORDS}|uniform)\b")
_DEVICE = re.compile(rf"\b({UNIT}|gateway|ctrl)\b")
_PREFILLED = ("", "0", "False", "FALSE", UNCALCULATED)  # what formulas leave in a form's unused rows
_SHORT = 4  # words in a name


class Table:
    """The rows under one header."""

    def __init__(self, entries: list[Entry]) -> None:
        self._entries, self._layout = entries, entries[0].layout

    def data(self, notes: list[str]) -> list[Entry]:
        """Each row that is left out gets a line in `notes`."""
        entries, kept = self._entries, []
        end = next((i for i in reversed(range(len(entries))) if self._is_in_the_table(i)), len(entries))
        is_footer = has_begun = False
        for index, entry in enumerate(entries):
            is_footer |= index > end and entry.row.number > entries[index - 1].row.number + 1
            if self._is_total(entry):
                what: str | None = "a total"
            elif self._is_sure(entry):
                what = None
            elif self._is_aside(entry):
                what = "a remark" if _is_prose(fold(entry["controller"])) else None
                entry.doubt = (
                    None if what else f'{_may_be_either(entry)}; fill in its row, or start it with "Note:"'
                )
            elif len(entry.filled) == 1 and not entry["controller"] and self._is_a_section(entry, index):
                what = "a heading"
            elif index == 0 and self._holds_units(entry):
                what = "a row of units"
            elif is_footer:
                what = "a remark" if self._is_footer(entry, has_begun) else None
            else:
                what = "a remark" if self._is_remark(entry, index, is_last=index > end) else None
            if what and not self._may_head_a_group(index):
                notes.append(f'{entry.place} ("{entry.filled[0][:40]}") is left out as {what}')
            else:
                what = None
                kept.append(entry)
            is_footer = has_begun = bool(what) and index > end
        return kept

    def _is_in_the_table(self, index: int) -> bool:
        entry = self._entries[index]
        is_first_of_a_group = entry["group"] and self._has_rows_below(index)
        return self._is_sure(entry) or bool(
            is_first_of_a_group and not _is_worded_as_a_remark(fold(entry["group"]))
        )

    def _may_head_a_group(self, index: int) -> bool:
        """Whether the controllers below would join another group if this row were left out."""
        group = fold(self._entries[index]["group"])
        if not (group and self._has_rows_below(index) and self._fills_down):
            return False
        below = self._entries[index + 1]
        if _LABELLED.match(group) or re.search(r"\bcont(inued|'?d)?\b", group):
            return False
        if not (self._is_sure(below) or self._is_named_alike(fold(below["controller"]))):
            return False
        return (
            self._has_headings
            or any(below[role] for role in FAULT_ROLES)
            or self._is_total(self._entries[index])
        )

    def _has_rows_below(self, index: int) -> bool:
        """Whether a controller with no group follows, as it does a heading."""
        return any(
            not entry["group"] and entry["controller"] for entry in self._entries[index + 1 : index + 2]
        )

    def _is_sure(self, entry: Entry) -> bool:
        group, controller = entry["group"], entry["controller"]
        if not group and not controller:
            return False
        if entry["kind"] and cells.reads(cells.failure_kind, entry["kind"]):
            return True
        if not DITTO.isdisjoint(entry.values()):
            return True
        is_listed = controller and not controller.isdigit() and self._rows_of[fold(group)] > 1
        has_address = controller and re.fullmatch(r"\S+[.:]\S*\d\S*", entry["address"])
        is_listed = is_listed and not self._is_aside(entry)
        return bool(is_listed or has_address) or entry.layout.holds_a_requirement(entry.row)

    def _is_aside(self, entry: Entry) -> bool:
        """Whether a known group's name has only a phrase beside it, on a row that is unlike the group's."""
        group, text = fold(entry["group"]), fold(entry["controller"])
        if entry.row.number not in self._apart or len(entry.filled) != 2 or self._mentions[group] < 2:
            return False
        return self._patterns[shape(text)] < 3 and (text.count(" ") > 1 or (" " in text and _is_prose(text)))

    def _is_a_section(self, entry: Entry, index: int) -> bool:
        text = fold(entry.filled[0])
        return is_gone_heading(text) and not self._rows_of[text] and not self._has_rows_below(index)

    def describes_a_device(self, entry: Entry, by_identity: bool = False) -> bool:
        """Whether a row has a cell like the controllers' own, or `by_identity`, one like a serial number."""
        for column, (values, shapes) in self._details.items():
            cell = entry.row.cell(column)
            if cell in _PREFILLED:
                continue
            is_new = cell not in values and "9" in shape(cell) and shape(cell) in shapes
            if re.fullmatch(r"\d{1,5}([.,]\d+)?", cell):  # A sum tells nothing, and a row's number little.
                is_new = is_new and column == 0 and len(entry.filled) > 1 and not by_identity
            if is_new or (cell in values and not by_identity):
                return True
        return False

    def _is_total(self, entry: Entry) -> bool:
        group, controller = fold(entry["group"]), fold(entry["controller"])
        if _ONLY_TOTAL.fullmatch(controller) or _ONLY_TOTAL.fullmatch(fold(entry["kind"])):
            return True
        if len(filled := entry.filled) == 2 and _FIGURE.fullmatch(fold(" ".join(filled))):
            return True
        if _ONLY_TOTAL.fullmatch(group):
            return not (entry["kind"] and self._is_named_alike(controller))
        if entry["kind"]:  # A report's total repeats one of the kinds.
            return not (group or controller) and bool(_ONLY_TOTAL.fullmatch(fold(filled[0])))
        if TALLY.fullmatch(controller) and not self.describes_a_device(entry):
            return True
        label = next(filter(_MENTIONS_TOTAL.search, (group, controller, fold(entry.filled[0]))), None)
        is_named = re.search(r"[^\W\d]", controller) and not _MENTIONS_TOTAL.search(controller)
        if not label or is_named or _DEVICE.fullmatch(controller.partition(" ")[2]):
            return False
        # "Total Refinery" is a name, unless other rows speak of a refinery.
        subject = " ".join(re.findall(r"\w+", _TOTAL_OF.sub("", label)))
        is_a_name = subject and subject not in self._subjects
        return not (is_a_name and (self._asks_as_others_do(entry) or self.describes_a_device(entry)))

    def _holds_units(self, entry: Entry) -> bool:
        is_unnamed = all(entry[role][:1] in ("", "(", "[", "-") for role in ("group", "controller"))
        return is_unnamed and not re.search(r"\d", "".join(entry.row.cells))

    def _opening(self, entry: Entry) -> str:
        """What the row starts with. A controller's own remark may stand before its name."""
        titles = self._layout.header
        own = [
            cell
            for column, cell in enumerate(entry.row.cells)
            if cell and not (titles.cell(column) and REMARKS.fullmatch(plain_name(titles.cell(column))))
        ]
        return fold((own or entry.filled)[0])

    def _is_footer(self, entry: Entry, has_begun: bool) -> bool:
        """For a row under the table, after a blank row or a remark."""
        group, controller, text = fold(entry["group"]), fold(entry["controller"]), self._opening(entry)
        if self._is_a_label(entry):
            return True
        if stem(controller) in self._stems or (not has_begun and self._continues_the_table(entry)):
            return False
        if _is_worded_as_a_remark(text) or not (group or controller):
            return not (entry["address"] and self.describes_a_device(entry))
        if not group and self._fills_down and not self._is_first_column and _is_short(controller):
            entry.doubt = _either(entry)
            return False
        is_device = _DEVICE.search(controller) and _is_short(controller) and not (group and has_begun)
        if self._is_named_alike(controller) or is_device:
            entry.doubt = None if group else _either(entry)
            return False
        has_value = entry["kind"] or any(cells.reads(cells.whole_number, entry[role]) for role in NUMBERS)
        is_group = "9" in stem(group) and stem(group) in self._group_stems and not self._rows_of[group]
        return not (is_group or self.describes_a_device(entry) or (group and has_value and not has_begun))

    def _is_a_label(self, entry: Entry) -> bool:
        """Such as "Doc no, KG-0412": two cells that are like no other row's group or controller."""
        group, controller = fold(entry["group"]), fold(entry["controller"])
        if not (group and controller and len(entry.filled) == 2) or _DEVICE.search(controller):
            return False
        if self._mentions[group] > 1 or self._uses[stem(controller)] > 1 or stem(group) in self._group_stems:
            return False
        return len(get_close_matches(group[:80], self._mentions, 2, 0.8)) < 2

    def _continues_the_table(self, entry: Entry) -> bool:
        is_a_tag = re.fullmatch(r"(?=.*\d)(?=.*[^\W\d])[\w-]+", entry["controller"])
        return bool(is_a_tag) or self._asks_as_others_do(entry)

    def _is_remark(self, entry: Entry, index: int, is_last: bool) -> bool:
        """For a row within the table, or right under it."""
        group, controller, text = fold(entry["group"]), fold(entry["controller"]), self._opening(entry)
        if len(entry.filled) > 1 or not (group or controller):
            kind = fold(entry["kind"])
            if _NAMES_A_KIND.search(kind) or (kind and not is_last and not _is_worded_as_a_remark(kind)):
                return False
            if self._is_named_alike(controller) or self._asks_as_others_do(entry):
                return False
            if not (group or controller):
                asks = not is_last and any(cells.reads(cells.fault_count, entry[one]) for one in FAULT_ROLES)
                return not (
                    asks or self.describes_a_device(entry, by_identity=is_last and not self._fills_down)
                )
            is_known = self._rows_of[group] > bool(controller) or (
                controller and not is_last and self._fills_down
            )
            return _is_worded_as_a_remark(text) and not is_known and not self.describes_a_device(entry)
        if controller:
            return self._is_remark_among_controllers(entry, controller)
        if self._rows_of[group] or (NO_NAME.fullmatch(group) and "---" not in group):
            return False
        if self._has_rows_below(index):
            return _is_worded_as_a_remark(group)
        if _is_worded_as_a_remark(group) or not _is_short(group):
            return True
        if is_last:
            return not (re.fullmatch(r"\w[\w-]*( [\w-]+)?", group) or stem(group) in self._group_stems)
        return bool(_SECTION.search(group)) and stem(group) not in self._group_stems

    def _is_remark_among_controllers(self, entry: Entry, text: str) -> bool:
        """For a row that holds nothing but a cell in the controllers' column."""
        words = re.findall(r"\w[\w-]*", text)
        if not {stem(text), stem(re.sub(r" ?\([^()]*\)$|^\W|\W$", "", text))}.isdisjoint(self._stems):
            return False
        if _LABELLED.match(text) or (not words and len(text) > 2):
            return True
        if NO_NAME.fullmatch(text):
            return False
        may_be_a_name = _is_short(text) and (_DEVICE.search(text) or stem("".join(words[:1])) in self._stems)
        if _is_worded_as_a_remark(text) or (may_be_a_name and re.search(r" \w{3,}ed\b", text)):
            entry.doubt = _either(entry) if may_be_a_name else None
            return not may_be_a_name
        if self._is_named_alike(text) or may_be_a_name:
            return False
        if not self._fills_down and not re.search(r"\d", text):
            return True
        is_in_words = (" " in text or text.isalpha()) and not (self._has_free_names and text.count(" ") < 2)
        is_a_sum = re.fullmatch(r"\d{1,6}", text) and int(text) <= len(self._entries)
        if (self._is_first_column and is_in_words) or not _is_short(text) or is_a_sum:
            entry.doubt = _either(entry)
        return False

    @property
    def _is_first_column(self) -> bool:
        """Whether the controllers stand in the first column, where people write remarks."""
        return not any(self._layout.header.cells[: self._layout.column("controller")])

    def _is_named_alike(self, controller: str) -> bool:
        return shape(controller) in self._shapes

    def _asks_as_others_do(self, entry: Entry) -> bool:
        return any(
            (role, entry[role]) in self._requirements for role in FAULT_ROLES if entry[role] not in _PREFILLED
        )

    @cached_property
    def _rows_of(self) -> Counter[str]:
        """How many rows name each group beside a controller."""
        return Counter(
            fold(entry["group"]) for entry in self._entries if entry["group"] and entry["controller"]
        )

    @cached_property
    def _mentions(self) -> Counter[str]:
        return Counter(fold(entry["group"]) for entry in self._entries if entry["group"])

    @cached_property
    def _uses(self) -> Counter[str]:
        return Counter(stem(fold(entry["controller"])) for entry in self._entries)

    @cached_property
    def _patterns(self) -> Counter[str]:
        return Counter(shape(fold(entry["controller"])) for entry in self._entries)

    @cached_property
    def _apart(self) -> set[int]:
        """The numbers of the rows that do not follow a row of their own group."""
        return {
            entry.row.number
            for above, entry in pairwise(self._entries)
            if entry.row.number > above.row.number + 1 or entry["group"] != above["group"]
        }

    @cached_property
    def _names(self) -> list[str]:
        """Of the rows that are surely controllers, and of others that come three or more alike."""
        named = [(fold(entry["controller"]), entry) for entry in self._entries if entry["controller"]]
        texts = [text for text, _ in named if not _is_worded_as_a_remark(text)]
        stems, shapes = Counter(map(stem, texts)), Counter(map(shape, texts))
        usual = {text for text in texts if 2 * shapes[shape(text)] > len(texts) > 2}
        usual.update(text for text in texts if stems[stem(text)] > 2 and not text.isdigit())
        return [text for text, entry in named if text in usual or self._is_sure(entry)]

    @cached_property
    def _has_free_names(self) -> bool:
        """Whether controllers are called "Gateway" or "Main relay", and not numbered."""
        return 2 * sum("9" in stem(name) for name in self._names) <= len(self._names)

    @cached_property
    def _stems(self) -> set[str]:
        return set(map(stem, self._names))

    @cached_property
    def _shapes(self) -> set[str]:
        return set(map(shape, self._stems))

    @cached_property
    def _group_stems(self) -> set[str]:
        return {stem(fold(entry["group"])) for entry in self._entries if self._is_sure(entry)}

    @cached_property
    def _has_headings(self) -> bool:
        """Whether groups are named on rows of their own."""
        first = next(entry for entry in self._entries if entry["controller"])
        return not first["group"]

    @cached_property
    def _subjects(self) -> set[str]:
        texts = {fold(cell) for entry in self._entries for cell in (entry["group"], *entry.places.values())}
        names = [re.findall(r"\w+", text) for text in texts if not _MENTIONS_TOTAL.search(text)]
        return {" ".join(words[:end]) for words in names for end in (1, len(words))}

    @cached_property
    def _requirements(self) -> set[tuple[str, str]]:
        rows = [one for one in self._entries if not _MENTIONS_TOTAL.search(fold(one["group"]))]
        return {
            (role, entry[role])
            for entry in filter(self._is_sure, rows)
            for role in FAULT_ROLES
            if entry[role]
        }

    @cached_property
    def _details(self) -> dict[int, tuple[set[str], set[str]]]:
        """The values and their shapes, for each column in which controllers' rows say more about them."""
        layout = self._layout
        columns = [
            *(column for role in ("address", "port", "status") for column in layout.candidates.get(role, ())),
            *(one for one in layout.unread if not REMARKS.fullmatch(plain_name(layout.header.cell(one)))),
        ]
        rows = [
            entry.row
            for entry in self._entries
            if entry["controller"]
            and (self._is_sure(entry) or self._is_named_alike(fold(entry["controller"])))
        ]
        values = {column: {row.cell(column) for row in rows} for column in set(columns) - set(layout.places)}
        return {column: (seen, set(map(shape, seen))) for column, seen in values.items()}

    @cached_property
    def _fills_down(self) -> bool:
        return not repeats_its_groups(self._entries)


def repeats_its_groups(entries: list[Entry]) -> bool:
    return any(
        this["group"]
        and fold(this["group"]) == fold(following["group"])
        and this.row.cells != following.row.cells
        for this, following in pairwise(entries)
    )


def may_be_a_remark(heading: str, others: Sequence[str]) -> bool:
    """For what stands where a group's name would: "*East" and "East (added 2026)" are names."""
    core = re.sub(r"[(\[][^()\[\]]*[)\]]", "", heading).strip(" *#=_~<>!:-") or heading[1:-1]
    is_marked = _MARKED.match(heading) and not any(map(_MARKED.match, others))
    return bool(
        (_REMARKS.search(fold(core)) and core.count(" ") > 1)
        or (core[:1].islower() and not any(other[:1].islower() for other in others))
        or (is_marked and (" " in core or core == heading[1:-1]))
        or _ONLY_TOTAL.fullmatch(fold(core).rpartition(" ")[2])
    )


def _is_worded_as_a_remark(text: str) -> bool:
    return bool(_MARKED.match(text) or _LABELLED.match(text) or _REMARKS.search(text))


def _is_short(text: str) -> bool:
    return text.count(" ") < _SHORT


def _is_prose(text: str) -> bool:
    """Whether a text in the controllers' column is plainly no name."""
    is_about = re.search(r"\b(budget|is|are|was|were|be|will|must|has|have|see|please)\b", text)
    return bool(is_about or _LABELLED.match(text))


def _may_be_either(entry: Entry) -> str:
    return f'{entry.place}: "{entry["controller"][:60]}" may be a controller or a remark'


def _either(entry: Entry) -> str:
    return f'{_may_be_either(entry)}; write its group beside it, or start it with "Note:"'
