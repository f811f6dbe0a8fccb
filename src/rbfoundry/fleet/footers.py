"""Finds the demands outside the table, and the groups that each may mean. In doubt, it means them all."""

import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from rbfoundry.fleet import cells
from rbfoundry.fleet.cells import UNIT
from rbfoundry.fleet.demands import LONGEST, MODEL_WORD, ORDER, SURVIVE, demanded
from rbfoundry.fleet.entries import Listing, require_few, rows_outside
from rbfoundry.fleet.sheets import Sheet, fold

_RANGE_ENDS = 8  # named groups among which a range is sought
_GROUPS = r"(?:groups?|grps?|sites?|substations?|zones?)"
_SHORT = r"(?:\d\d?|[a-z])\b"
_CITED = re.compile(
    rf"\b{_GROUPS} (?:(?:nos?|nr|number)\.? |#)?"
    rf"((?:{_SHORT}(?: ?[,&/\u2013-] ?|,? (?:and|or|to|through) )?)+)"
    rf"|(?:^|: )({_SHORT}) (?:is|{ORDER})\b"
)
_COUNT = re.compile(r"\b\d+ (?:liars?|byzantine|crash(?:es)?|steps|messages|msgs)\b")
_EXCEPT = re.compile(
    rf"\b(?:except(?: for)?|excluding|apart from|other than|but not|all(?: the)?(?: {_GROUPS})? but)\b"
    rf"(.*?)(?=$|[;)]|\. |, (?:all|every|each|\w+ (?:{ORDER}))\b|\b(?:{ORDER}|{SURVIVE}|which|where)\b)"
)
_WIDER = re.compile(
    rf"\b(?:(?:all|each|every)\b(?! (?:of )?(?:the |its )?(?:{UNIT}|broadcast|alarm|time))"
    rf"|every(?:thing|one|where)|others?|any {_GROUPS}|the rest|remaining|elsewhere"
    rf"|but .*(?:not|n't|{_GROUPS}|{ORDER})|like|apart from|exempt\w*|exclu\w+|except\w*)\b"
)
_IS_BYZANTINE = re.compile(rf"\b(?:as|is|are|be|to|now) {MODEL_WORD.pattern}")
_FOOTNOTE_MARK = re.compile(r"[*\u2020\u2021]+|[\xb2\xb3\xb9\u2070-\u2079]+|[(\[]\w[)\]]")
_EXPLAINS = re.compile(r"\b(e\.g|example|means|(?<!even )if|enter|write)\b")


@dataclass(frozen=True)
class Remark:
    """A demand outside the table, and the groups that it speaks of."""

    place: str
    text: str
    groups: frozenset[int]  # each listing's id
    pointed: frozenset[int]  # those of which it plainly speaks


def remarks(listings: list[Listing], others: Iterable[Sheet]) -> list[Remark]:
    """From the listings' sheets, and from `others` that hold no table."""
    layouts = {entry.layout: None for listing in listings for entry in listing.entries}
    titles = {cell for layout in layouts for cell in layout.written_titles}
    outside = [
        (place, sheet.name, cell, row.cells)
        for place, sheet, row in rows_outside(listings, others)
        for cell in row.cells
        if cell and fold(cell) not in titles
    ]
    choices = Counter(sheet for _, sheet, cell, _ in outside if cells.reads(cells.failure_kind, cell))
    found = [
        (place, cell, row)
        for place, sheet, cell, row in outside
        if " " in cell and demanded(cell) and not _is_a_legend(cell, row, has_choices=choices[sheet] > 1)
    ]
    require_few(found)
    said = [{fold(cell) for row in one.entries for cell in row.filled} for one in listings if found]
    return [
        Remark(place, cell, *_meant(fold(" ".join(filter(None, row))[:LONGEST]), listings, said))
        for place, cell, row in found
    ]


def _is_a_legend(cell: str, row: tuple[str, ...], has_choices: bool) -> bool:
    """Such as "Byzantine: survives a controller that lies", or a list of the kinds to choose from."""
    first, *rest = re.split(r": | ?= ?(?=\D)| [-\u2013] ", next(filter(None, row)))
    is_explained = bool(rest) or first != cell
    terms = [*[first] * is_explained, *rest[:-1], *[cell] * has_choices]
    is_term = not _FOOTNOTE_MARK.match(first) and any(cells.reads(cells.failure_kind, one) for one in terms)
    return is_term or bool(_EXPLAINS.search(fold(cell)))


def _meant(text: str, listings: list[Listing], said: list[set[str]]) -> tuple[frozenset[int], frozenset[int]]:
    """The groups that the text names, marks or describes, and those to which it plainly points.

    If it picks out none, it may mean any. `said` holds the cells of each listing.
    """
    uncounted, mark = _COUNT.sub("", text), _FOOTNOTE_MARK.match(text)
    for_long_names = re.sub(r"\b\d+ (?:messages|msgs)\b", "", text)
    named = _named(listings, for_long_names, _cited(text))
    may_be_named = _named(listings, for_long_names, f"{_cited(text)} {uncounted}")
    subject = re.split(rf"\b(?:{ORDER}|{SURVIVE})\b", text)[0]
    is_for_all = re.search(rf"\b(all|each|every) (the )?{_GROUPS}\b", subject)
    is_told_of_all = is_for_all and _IS_BYZANTINE.search(text) and "crash" not in text
    if named and (spared := _spared(text, listings)):
        return _ids(listings) - spared, _ids(listings if is_told_of_all else named) - spared
    marked = [
        one
        for one, own in zip(listings, said, strict=True)
        if mark and any(mark[0] in _FOOTNOTE_MARK.findall(cell) for cell in own)
    ]
    if is_told_of_all:
        return _ids(listings), _ids(listings)
    if not (named or marked):
        meant = listings if is_for_all else _described(subject, listings, said) or listings
        return _ids(meant + may_be_named), _ids(may_be_named)
    pointed = marked + (named if marked or len(named) == 1 or "crash" not in text else [])
    if named and (_WIDER.search(text) or _is_a_range(text, named)):
        return _ids(listings), _ids(pointed)
    return _ids(marked + (may_be_named if named else [])), _ids(pointed)


def _spared(text: str, listings: list[Listing]) -> frozenset[int]:
    """The groups that are named in an exception alone. One that opens the text may run into its subject."""
    if not (exception := _EXCEPT.search(text)):
        return frozenset()
    before = text[: exception.start()]
    if not re.search(r"\b(?:all|every|each)\b", text) and not demanded(before):
        return frozenset()
    named = _named(listings, exception[1], _cited(f"groups {exception[1].strip()}"))
    return _ids(named) - _ids(_named(listings, before, _cited(before)))


def _ids(listings: list[Listing]) -> frozenset[int]:
    return frozenset(map(id, listings))


def _described(subject: str, listings: list[Listing], said: list[set[str]]) -> list[Listing]:
    return [
        one
        for one, own in zip(listings, said, strict=True)
        if any(
            len(cell) > 3 and _has_words(subject, cell) and not re.fullmatch(rf"{UNIT}|\d+", cell)
            for cell in own
        )
    ]


def _cited(text: str) -> str:
    """The short numbers and letters that surely name a group: "from 1 March" says nothing of group 1."""
    return " ".join(map("".join, _CITED.findall(text)))


def _named(listings: list[Listing], text: str, for_short_names: str) -> list[Listing]:
    return [
        one
        for one in listings
        for names in [map(_unmarked, one.names)]
        if any(_has_words(for_short_names if _is_short(name) else text, name) for name in names)
    ]


def _is_short(name: str) -> bool:
    return len(name) <= (2 if name.isdigit() else 1)


def _unmarked(name: str) -> str:
    return _FOOTNOTE_MARK.sub("", name).strip()


def _is_a_range(text: str, named: list[Listing]) -> bool:
    """Such as "G1 to G4" or "G1-4", which holds groups that it does not name."""
    ends = {name for one in named[:_RANGE_ENDS] for name in one.names}
    lasts = "|".join(map(re.escape, ends))
    return any(
        re.search(rf"{re.escape(first)}(?:(?: ?[-\u2013] ?| to | through )(?:{lasts})|[-\u2013]\d)", text)
        for first in ends
        if first[-1:].isdigit() or _is_short(first)
    )


def _has_words(text: str, words: str) -> bool:
    return words in text and bool(re.search(rf"(?<!\w){re.escape(words)}(?!\w)", text))
