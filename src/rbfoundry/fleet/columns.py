"""Finds the header row of an inventory, and which column holds what, by the columns' usual names."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from itertools import islice

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.sheets import Row, Sheet, fold

HEADER_SEARCH_ROWS = 60

REGION = r"(region|area|district|division)"
_UNIT = r"(controller|node|device|ied|rtu|plc|relay|unit|member|asset)"
_PLACE = r"(substation|station|site|cluster|zone|feeder|bay|ring|segment)"
_LABEL = r"( (id|name|no|number|code|tag|ref))?"
_FAULT = r"(failure|fault|faulty|failed|threat)"
_KIND = rf"{_FAULT}s? (kind|type|model|mode|class|category|assumption|scenario)s?"
_CRASH = r"(crash|crashes|crashed|crashers|fail stop)"
_OUTAGE = r"(outages?|dead|offline|down|power (loss|losses|cuts|failures))"
_LIAR = r"(byzantine|liars|lying|malicious|compromised|hacked|hijacked|rogue)"
_HOW_MANY = r"((max|maximum|number|no|num|n|count|total|tolerated|tolerate|required) (of |to )?)*"
_SUFFIX = rf"( ({_FAULT}s?|{_UNIT}s))*( (count|number|tolerance|tolerated|allowed|to (tolerate|survive)))?"
_MESSAGE = r"(message|msg)s?"

# For each role, patterns for a whole column name, the surest first.
_NAMES = {
    "group": (rf"(\w+ )?(group|grp){_LABEL}", rf"{_PLACE}{_LABEL}", "name"),
    "controller": (
        rf"(controller|ctrl){_LABEL}",
        rf"{_UNIT}{_LABEL}",
        rf"(controller )?serial{_LABEL}|host ?name",
    ),
    "size": (
        rf"n|(group )?size( n)?|{_HOW_MANY}{_UNIT}s( (in|per) group| n)?|{_UNIT}s? (count|qty|quantity)",
        "qty|quantity",
    ),
    "kind": (
        rf"{_KIND}|(kind|type) of {_FAULT}s?",
        r"failure|fault|threat|(must |to )?(tolerate|survive|withstand)s?|protects? against|requirement",
        "kind",
    ),
    "count": (
        rf"f|{_HOW_MANY}{_FAULT}s?{_SUFFIX}( f)?|(fault )?tolerance|(must |to )?tolerate[sd]?"
        r"|max f|f max|contingency",
        "count|how many|number",
    ),
    "crashes": (rf"{_HOW_MANY}{_CRASH}{_SUFFIX}", rf"{_HOW_MANY}{_OUTAGE}{_SUFFIX}"),
    "liars": (rf"{_HOW_MANY}{_LIAR}{_SUFFIX}", rf"{_HOW_MANY}(cyber )?attack(s|ers){_SUFFIX}"),
    "uniform": ("uniform( (delivery|agreement|required))?",),
    "budget": (
        rf"(max )?({_MESSAGE} |traffic |comms )?budget( {_MESSAGE})?( per \w+)?",
        rf"(max|maximum|allowed) {_MESSAGE}( per \w+)?|{_MESSAGE} (limit|cap|max|allowed"
        r"|allowance)( per \w+)?",
        rf"{_MESSAGE}( per (broadcast|alarm))?",
    ),
    "steps": (r"(max|maximum|most|allowed) (steps|rounds)|(steps?|rounds?) (limit|budget|cap|max|allowed)",),
    "status": (
        rf"({_UNIT} |service |operational |life ?cycle )?status|life ?cycle"
        rf"|({_UNIT}|service|operational|life ?cycle) state|(is )?(active|in service|in use)",
    ),
    "region": (rf"{REGION}{_LABEL}", rf"{_PLACE}{_LABEL}"),
    "address": (
        r"(\w+ )?ip( ?v[46])?( addr(ess)?)?|endpoint|host port",
        r"(network )?addr(ess)?|host( ?name)?",
    ),
    "port": (r"(tcp |listen(ing)? )?port( number)?",),
}
ROLES = tuple(_NAMES)
_ADVISORY = ("status", "region", "address", "port")  # a search needs none, so a second one does not stop it
# A rate, a share, money, another unit or a part: not a plain count.
_NOT_A_COUNT = re.compile(
    r"\b(per|/) ?(s|sec|second|min|minute|hour|day|controller|node)\b|/s\b|[$€£%]"
    r"|[(\[].*\b([km] ?(w|v|va|b)|km|bytes|thousands?|k|x? ?1,?000s?|excl|excluding|without)\b"
)


@dataclass(frozen=True)
class Layout:
    """A sheet's header row, and for each role the columns whose names fit it best."""

    sheet: Sheet
    header: Row
    candidates: Mapping[str, list[int]]
    overrides: Mapping[str, str]

    def column(self, role: str) -> int | None:
        found = self.candidates.get(role)
        return found[0] if found else None

    def restarted_at(self, row: Row) -> "Layout | None":
        """The layout from `row` on, if that is a header again. Its columns may be in another order."""
        if len(self._titles.intersection(map(fold, row.cells))) < 2:
            return None
        return _layout(self.sheet, row, self.overrides)

    @cached_property
    def _titles(self) -> set[str]:
        return {fold(cell) for cell in self.header.cells if cell}

    @cached_property
    def chosen(self) -> dict[str, str]:
        """The title of each role's column."""
        return {role: self.header.cell(self.column(role)) for role in ROLES if role in self.candidates}

    @cached_property
    def valued(self) -> set[int]:
        """The columns that name a group or give one of its values."""
        return {columns[0] for role, columns in self.candidates.items() if role != "status"}

    @property
    def coverage(self) -> int:
        """How many of a group's name, size, failure kind and budget this sheet can give."""
        needs = (
            {"group"},
            {"controller", "size", "count"},
            {"kind", "crashes", "liars", "count"},
            {"budget"},
        )
        return sum(not need.isdisjoint(self.candidates) for need in needs)

    def require_unambiguous(self) -> None:
        for role, found in self.candidates.items():
            if len(found) > 1 and role not in _ADVISORY:
                names = " and ".join(f'"{self.header.cell(index)}" ({letter(index)})' for index in found)
                raise InputError(
                    f"row {self.header.number}: columns {names} could each hold the {role}; "
                    f"choose one with --column {role}={letter(found[0])}"
                )


def letter(index: int) -> str:
    """A column's name in a spreadsheet program: A, B, ... AA."""
    return (letter(index // 26 - 1) if index >= 26 else "") + chr(ord("A") + index % 26)


def find_layout(sheet: Sheet, overrides: Mapping[str, str]) -> Layout | None:
    """The row near the top that names the most columns, a group column among them."""
    top = islice((row for row in sheet.rows if any(row.cells)), HEADER_SEARCH_ROWS)
    layouts = (layout for row in top if (layout := _layout(sheet, row, overrides)))
    return max(layouts, key=lambda layout: len(layout.candidates), default=None)


def _layout(sheet: Sheet, row: Row, overrides: Mapping[str, str]) -> Layout | None:
    found: dict[str, list[int]] = {}
    for role, wanted in overrides.items():
        if wanted.lower() == "none":
            continue
        filled = [index for index, cell in enumerate(row.cells) if cell]
        found[role] = [index for index in filled if fold(row.cells[index]) == fold(wanted)] or [
            index for index in filled if letter(index) == wanted.upper()
        ]
        if not found[role]:
            return None
    names = [_plain_name(cell) for cell in row.cells]
    for role, patterns in _NAMES.items():
        if role in overrides:
            continue
        taken = {index for indexes in found.values() for index in indexes}
        # Beside a failure kind, "Outages" or "Attacks" is a history and not a requirement.
        for pattern in patterns[:1] if role in ("crashes", "liars") and "kind" in found else patterns:
            if fits := [i for i, name in enumerate(names) if i not in taken and re.fullmatch(pattern, name)]:
                found[role] = fits
                break
    return Layout(sheet, row, found, overrides) if "group" in found and len(found) > 1 else None


def _plain_name(cell: str) -> str:
    """Lower-case words, without punctuation or a remark in brackets: "MsgBudget (max)" is "msg budget"."""
    name = fold(re.sub(r"(?<=[a-z])(?=[A-Z])", " ", cell[:100]))
    if _NOT_A_COUNT.search(name):
        return ""
    name = re.sub(r"\(.*?\)|\[.*?\]", " ", name).replace("#", " number ")
    name = re.sub(r"/ ?(?=broadcast|alarm)", " per ", name)
    name = " ".join(re.findall(r"[^\W_]+", name))
    # "Failure kind 2" must compete with "Failure kind", or a second requirement would go unread.
    another = re.fullmatch(rf"(second |secondary |other |2nd )?(?P<kind>{_KIND})( \d)?", name)
    return another["kind"] if another else name
