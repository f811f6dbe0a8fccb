"""Finds remarks that name a controller, and so speak against the rows that are counted."""

import re
from collections import Counter
from collections.abc import Iterator
from functools import lru_cache
from itertools import islice
from typing import NamedTuple

from rbfoundry.fleet import wording as words
from rbfoundry.fleet.cells import UNIT
from rbfoundry.fleet.entries import MOST_REMARKS, Entry, Listing, by_name, require_few, rows_outside, stem
from rbfoundry.fleet.sheets import Sheet, fold
from rbfoundry.fleet.titles import REMARKS, all_words, plain_name

_LONGEST = 300  # letters of a remark that are searched
_NAME_WORDS = 3
_FILLER = rf":?(?: (?:the|old|new|faulty|dead|broken|\w+ed|{UNIT}s?|\S*\d\S*(?:,| and| &)))* $"
_REPLACES = (
    r"replaces|replacing|replaced|to replace|replacement(?: \w+)? (?:for|of)|new for|took over from"
    r"|supersedes|successor (?:to|of)|predecessor"
    rf"|swapped (?:in )?(?:for|with)|(?:renamed|renumbered) from|same {UNIT} as|formerly|aka|alias"
    rf"|(?:old|former|previous) (?:name|id|tag|{UNIT})"
)
_MAY_REPLACE = r"in place of|instead of|previously|ex|^was"  # or stands in for it
_BEFORE_THE_OLD = re.compile(rf"\b(?:({_REPLACES})|{_MAY_REPLACE}){_FILLER}")
_BEFORE_THE_GONE = re.compile(rf"\b(?:decommissioned|retired|removed|scrapped|withdrawn){_FILLER}")
_CLAUSE_ENDS = re.compile(r"$|\W\W|[.,;)]| (?:in|since|from|as of) ")
_ADDS = r"add(?:s|ed)?|includes?|plus|also has|and also|missing"
_BEFORE_A_MEMBER = re.compile(rf"\b(?:{_ADDS}){_FILLER}")
_CUE = re.compile(rf"\b(?:{_REPLACES}|{_MAY_REPLACE}|{_ADDS}|replacement|successor)\b")
_AFTER_A_MEMBER = re.compile(
    r"(?: \w+){0,2}? (?:added|join(?:s|ed)?|belongs|member|part of|moved|transferred|installed|commissioned"
    r"|also in|missing|not (?:yet )?(?:listed|shown|in the (?:table|list)))\b"
)


class _Mention(NamedTuple):
    """Words of a remark that may be a controller's name, and the text on each side."""

    before: str
    name: str
    after: str

    @property
    def is_of_a_part(self) -> bool:
        word = re.match(r"(['\u2019]s)?( \w+)?", self.after)
        return bool(word and (word[1] or words.is_of_a_part(word[0]) or word[0] == " spares"))

    @property
    def is_replaced(self) -> bool:
        if re.fullmatch(r"(?:['\u2019]s)? (?:replacement|successor)\W*", self.after):
            return not self.before
        cue = _BEFORE_THE_OLD.search(self.before)
        return bool(cue and (cue[1] or _CLAUSE_ENDS.match(self.after))) and not self.is_of_a_part

    @property
    def is_gone(self) -> bool:
        return self.is_replaced or (bool(_BEFORE_THE_GONE.search(self.before)) and not self.is_of_a_part)

    @property
    def is_added(self) -> bool:
        return bool(_BEFORE_A_MEMBER.search(self.before)) and not self.is_of_a_part

    @property
    def is_joining(self) -> bool:
        return self.is_added or (bool(_AFTER_A_MEMBER.match(self.after)) and not self.is_of_a_part)


@lru_cache(maxsize=4096)
def _mentions(text: str) -> tuple[_Mention, ...]:
    spans = [word.span() for word in re.finditer(r"\w(?:[\w./-]*\w)?", text[:_LONGEST])]
    return tuple(
        _Mention(text[:start], _plain(text[start:end]), text[end:])
        for index, (start, _) in enumerate(spans)
        for _, end in spans[index : index + _NAME_WORDS]
    )


def _plain(name: str) -> str:
    """Both "RTU-3" and "RTU 03" are "rtu3"."""
    return re.sub(r"(?<!\d)(?:[\W_]|0+(?=\d))|[\W_](?!\d)", "", name)


def _is_a_tag(name: str) -> bool:
    return bool(re.search(r"\d", name) and re.search(r"[^\W\d_]", name))


def _remarks_of(entry: Entry) -> Iterator[str]:
    """Those that may name a controller. A cell under a title such as "Replaces" is read with its title."""
    texts = list(entry.comments.values())
    for column in entry.layout.unread:
        if cell := entry.row.cell(column):
            texts.append(_as_a_remark(entry.layout.header.cell(column), cell))
    return (text for text in map(fold, filter(None, texts)) if _CUE.search(text))


def _as_a_remark(title: str, cell: str) -> str:
    if _is_a_cue(title):
        return f"{all_words(title)} {cell}"
    return cell if " " in cell and words.subject(title) != "part" else ""


@lru_cache(maxsize=256)
def _is_a_cue(title: str) -> bool:
    name = plain_name(title)
    return bool(_BEFORE_THE_OLD.match(f"{name} ")) and not REMARKS.fullmatch(name)


class Mentions:
    """`asides` are other sheets, which hold no table."""

    def __init__(self, listings: list[Listing], asides: list[Sheet]) -> None:
        self._groups = by_name(listings)
        self._rows = {
            id(listing): {
                name: entry for entry in listing.members if (name := _plain(fold(entry["controller"])))
            }
            for listing in listings
        }
        self._tags = Counter(name for rows in self._rows.values() for name in filter(_is_a_tag, rows))
        self._stems = set(map(stem, self._tags))
        texts = (
            (place, fold(" ".join(filter(None, row.cells))[:_LONGEST]))
            for place, _, row in rows_outside(listings, asides)
        )
        naming = ((place, text, told) for place, text in texts if (told := self._telling(text)))
        require_few(found := list(islice(naming, MOST_REMARKS + 1)))
        self._outside = [(place, text, told, self._named(text)) for place, text, told in found]

    def _telling(self, text: str) -> list[_Mention]:
        """The controllers of which the text may say that they have come or gone."""
        return [
            one
            for one in filter(self._is_like_a_tag, _mentions(text))
            if (one.is_joining and any(one.name not in rows for rows in self._rows_of_the_named(text)))
            or (self._tags[one.name] and (one.is_gone or self._has_left(set(), one.after.strip(" :,-"))))
        ]

    def _rows_of_the_named(self, text: str) -> Iterator[dict[str, Entry]]:
        return (self._rows[id(self._groups[name])] for name in self._named(text))

    def _is_like_a_tag(self, mention: _Mention) -> bool:
        return stem(mention.name) in self._stems

    def _named(self, text: str) -> set[str]:
        there = (name for name in self._groups if name in text)
        return {name for name in there if re.search(rf"(?<!\w){re.escape(name)}(?!\w)", text)}

    def as_gone(self, listing: Listing) -> Iterator[tuple[Entry, str]]:
        """The rows that a remark on another row, or outside the table, says are replaced or gone."""
        rows, group = self._rows[id(listing)], listing.names
        for entry in listing.members:
            for text in _remarks_of(entry):
                for one in _mentions(text):
                    if rows.get(one.name, entry) is not entry and not one.name.isdigit() and one.is_replaced:
                        yield rows[one.name], f'is named by "{text[:40]}" in {entry.place}'
        for place, text, told, named in self._outside:
            for one in told:
                is_its = (
                    one.name in rows and self._tags[one.name] and (self._tags[one.name] == 1 or group & named)
                )
                if is_its and (one.is_gone or self._has_left(group, one.after.strip(" :,-"))):
                    yield rows[one.name], f'is named by "{text[:40]}" in {place}'

    def _has_left(self, group: set[str], said: str) -> bool:
        if to := [name for name in words.destinations(said) if name in self._groups]:
            return group.isdisjoint(to)
        return bool(words.wording(said)) and not words.is_of_a_part(said)

    def doubt_the_unlisted(self, listing: Listing) -> None:
        """For a controller that a remark gives to the group, in which it has no row."""
        group = listing.names
        added = [
            (entry.place, text, one)
            for entry in listing.members
            for text in _remarks_of(entry)
            for one in _mentions(text)
            if one.is_added
        ]
        for place, text, told, named in self._outside:
            if (
                group & named
                and not words.mentions_gone(text)
                and group.intersection(words.destinations(text) or named)
            ):
                added += [(place, text, one) for one in told if one.is_joining]
        for place, text, one in () if any(entry["size"] for entry in listing.entries) else added:
            if self._is_like_a_tag(one) and one.name not in self._rows[id(listing)]:
                listing.doubts.append(
                    f'{place} says "{text[:60]}", and that controller has no row in this group; '
                    "give it one, or delete that remark"
                )
