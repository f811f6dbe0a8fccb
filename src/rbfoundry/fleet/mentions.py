"""Finds remarks that name a controller, and so speak against the rows that are counted."""

import re
from collections.abc import Iterator
from functools import lru_cache

from rbfoundry.fleet import wording as words
from rbfoundry.fleet.entries import Entry, Listing, rows_outside, stem
from rbfoundry.fleet.sheets import Sheet, fold
from rbfoundry.fleet.titles import REMARKS, all_words, plain_name

_LONGEST = 300  # letters of a remark that are searched
_MOST_REMARKS = 100
_NAME_WORDS = 3
_SUCCEEDS = re.compile(
    r"\b(?:replaces|replacing|replaced(?! by| with)|replacement (?:for|of)|supersedes|successor (?:to|of)"
    r"|in place of|instead of|swapped (?:in )?for|took over from|formerly|previously|ex|aka|renamed from"
    r"|renumbered from|same (?:unit|device|controller) as|predecessor|alias|^was"
    r"|(?:old|former|previous) (?:name|id|tag|unit|controller))\b:?(?: the)?(?: old)?"
)
_JOINS = re.compile(
    r"\b(?:also|add(?:s|ed|itional)?|includ\w+|join\w+|member|part of|belongs|plus|missing|new|installed"
    r"|commissioned|moved|transferred|not (?:yet )?(?:listed|shown|in the (?:table|list)))\b"
)
_ALSO_HAS = re.compile(r"\b(?:(?:also|group) (?:includes|has)|also in (?:the|this) group|plus|and also):?")


@lru_cache(maxsize=4096)
def _phrases(text: str) -> tuple[str, ...]:
    """Each run of words that could be a name, the first ones first."""
    parts = [word.rstrip("./") for word in re.findall(r"\w[\w./-]*", text[:_LONGEST])]
    ends = range(1, _NAME_WORDS + 1)
    return tuple(" ".join(parts[start : start + end]) for start in range(len(parts)) for end in ends)


def _name_after(cue: re.Pattern[str], text: str) -> tuple[str, ...]:
    found = cue.search(text[:_LONGEST])
    return _phrases(text[found.end() :])[: _NAME_WORDS + 1] if found else ()


def _remarks_of(entry: Entry) -> Iterator[str]:
    """A cell under a title such as "Replaces" is read with its title."""
    for column in entry.layout.unread:
        if cell := entry.row.cell(column):
            title = entry.layout.header.cell(column)
            if _is_a_cue(title):
                yield fold(f"{all_words(title)} {cell}")
            elif " " in cell and words.subject(title) != "part":
                yield fold(cell)
    yield from map(fold, entry.comments.values())


@lru_cache(maxsize=256)
def _is_a_cue(title: str) -> bool:
    return bool(_SUCCEEDS.match(plain_name(title))) and not REMARKS.fullmatch(plain_name(title))


def _is_a_tag(name: str) -> bool:
    return bool(re.search(r"\d", name) and re.search(r"[^\W\d_]", name))


def _has_left(name: str, listing: Listing, text: str) -> bool:
    rest = text.partition(name)[2].strip(" :,-")
    if words.is_of_a_part(rest) or fold(listing.name) in (to := words.destinations(rest)):
        return False
    return bool(words.wording(rest) or to or name in _name_after(_SUCCEEDS, text))


class Mentions:
    """`asides` are other sheets, which hold no table."""

    def __init__(self, listings: list[Listing], asides: list[Sheet]) -> None:
        self._listings = listings
        self._rows = {
            id(listing): {name: entry for entry in listing.members if (name := fold(entry["controller"]))}
            for listing in listings
        }
        self._homes: dict[str, list[Listing]] = {}
        for listing in listings:
            for name in filter(_is_a_tag, self._rows[id(listing)]):
                self._homes.setdefault(name, []).append(listing)
        self._stems = set(map(stem, self._homes))
        self._outside = [
            (place, text, self._named(text))
            for place, _, row in rows_outside(listings, asides)
            for text in [fold(" ".join(filter(None, row.cells))[:_LONGEST])]
            if any(stem(name) in self._stems for name in _phrases(text))
        ][:_MOST_REMARKS]

    def _named(self, text: str) -> list[Listing]:
        return [
            one
            for one in self._listings
            if fold(one.name) in text and re.search(rf"(?<!\w){re.escape(fold(one.name))}(?!\w)", text)
        ]

    def as_gone(self, listing: Listing) -> Iterator[tuple[Entry, str]]:
        """The rows that a remark on another row, or outside the table, says are replaced or gone."""
        rows = self._rows[id(listing)]
        for entry in listing.members:
            for text in _remarks_of(entry):
                for name in _name_after(_SUCCEEDS, text):
                    if rows.get(name, entry) is not entry and not name.isdigit():
                        yield rows[name], f'is named by "{text[:40]}" in {entry.place}'
        for place, text, named in self._outside:
            for name in _phrases(text):
                homes = self._homes.get(name, [])
                is_its = name in rows and homes and (len(homes) == 1 or any(one is listing for one in named))
                if is_its and _has_left(name, listing, text):
                    yield rows[name], f'is named by "{text[:40]}" in {place}'

    def doubt_the_unlisted(self) -> None:
        """For a controller that a remark gives to a group in which it has no row."""
        for listing in self._listings:
            for entry in listing.members:
                for text in _remarks_of(entry):
                    self._doubt(listing, _name_after(_ALSO_HAS, text), entry.place, text)
        for place, text, named in self._outside:
            to = words.destinations(text)
            if _JOINS.search(text) and not words.mentions_gone(text):
                for listing in named:
                    if not to or fold(listing.name) in to:
                        old = _name_after(_SUCCEEDS, text)
                        self._doubt(
                            listing, tuple(one for one in _phrases(text) if one not in old), place, text
                        )

    def _doubt(self, listing: Listing, names: tuple[str, ...], place: str, text: str) -> None:
        rows = self._rows[id(listing)]
        lacking = [one for one in names if stem(one) in self._stems and one not in rows]
        if lacking and not any(entry["size"] for entry in listing.entries):
            listing.doubts.append(
                f'{place} says "{text[:60]}", and "{lacking[0]}" has no row in this group; '
                "give it one, or delete that remark"
            )
