"""Finds what a remark, a title or a footer asks of a group, in whatever sentence it stands."""

import re
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import permutations

from rbfoundry.fleet import cells
from rbfoundry.fleet.cells import CRASH_WORDS, LIAR_WORDS, UNIT, Kind
from rbfoundry.fleet.entries import Listing, require_few, rows_outside
from rbfoundry.fleet.sheets import Sheet, fold

_LONGEST = 2000  # letters of a remark that are searched
_RANGE_ENDS = 8  # named groups among which one is sought
_HOW_MANY = (
    r"(?<![\w.-])(?:n-)?(\d{1,2}|an?|any|single|double|one|two|three|four|five|six|seven|eight|nine|ten)"
)
_SURVIVE = (
    r"tolerat(?:es?|ing)|surviv(?:es?|ing)|withstands?|(?:cope|deal) with|ride through|handle|protect against"
    r"|assume|(?:allow|design) for"
    r"|(?:resilient|resistant|robust|tolerant|be protected|be secured?) (?:to|against|of)"
    r"|(?:upgraded?|raised?|increased?|changed?)(?: from \d+)? to(?= \w+ (?:crash|compromised|liar|byz))"
)
_ORDER = r"must|shall|should|needs?|needed|requir\w+|ha(?:s|ve) to|mandat\w+"
_A_NEW_DEMAND = (
    rf",|(?<!no group) (?:must|shall)\b|(?:[:;] | [-\u2013] )(?:\w+ ){{0,2}}(?:{_ORDER}|{_SURVIVE}) "
)
_NOT = r"\b(?:no|not|never|cannot|without|non)\b(?! (?:more|fewer|less) than| fail )|n't\b"
_NEGATED = re.compile(rf"(?:{_NOT})(?:(?!{_A_NEW_DEMAND}).)*")
_OF_THE_PAST = re.compile(r"\b(was|were|old(?![^,]*, )|previous\w*)\b(?! \w+ed| cut)")
_NEW_CLAUSE = re.compile(r"[;.!?] |, (?=now |but )| - ")
_BETWEEN = (
    rf"(?: (?:{UNIT}s?|simultaneous(?:ly)?|concurrent|single|more|further|additional|extra|of|the|its|being"
    r"|can|may|could|be|going|fully|total|complete|independent|arbitrary(?= \w)|\w+ed))"
)
_FAILURE = re.compile(
    rf"(?:{_HOW_MANY}{_BETWEEN}{{0,4}}? )?\b(?:(?P<byzantine>{LIAR_WORDS}|attackers?|traitors?|taken over)"
    rf"|(?P<crash>{CRASH_WORDS}|failures?|faults|faulty|failed|failing|loss|losing))\b"
    rf"(?:(?: of)?(?: up to| any)? (?P<after>{_HOW_MANY}) (?:of (?:the|its) )?{UNIT}s?\b)?"
)
_MODEL_WORD = re.compile(r"(?<!non-)\b(?:byzantine|bft|liars?)\b")
_FORMER_MODEL = re.compile(
    r"(?:(?:^\W*|\()(?:was|formerly|previously)|(?:graded|changed) from) "
    rf"(?:\d )?{_MODEL_WORD.pattern}(?!.*\b(?:{_ORDER})\b)"
)
_DISMISSED = re.compile(
    rf"^see {_MODEL_WORD.pattern} \w|{_MODEL_WORD.pattern}(?: (?!crash)\w+){{0,2}}:? "
    rf"(?:(?:n/a|no|none|not (?:{_ORDER}|applicable|relevant))(?:$|[;.,)])"
    r"|ruled out|rejected|declined|out of scope)"
)
_BECOMES = r"(?: (?:raised|increased|upgraded|changed)(?: from \d)?)?\W+(?:to|now) "
_RAISED = re.compile(
    rf"\b(?:(liars?|byzantine)(?: ?[:=] ?|{_BECOMES})|(?:{CRASH_WORDS}){_BECOMES})"
    r"(\d|two|three|four|five)\b(?! ?(?!(?:from|since|as of|after) )[\w%])"
)
_FORMER_COUNT = re.compile(
    r"\b(?:was|formerly|previously|from|not) (?:liars?|byzantine) ?[:=] ?\d(?! ?(?:to|now)\b)"
)
_VALUE_OF_F = re.compile(r"\bf(?: ?[=:] ?|(?: \w+){0,3}? (?:to|is|now|be) )(\d)\b(?! ?m\b)")
_UNIFORM = re.compile(
    r"^uniform$|(?<!non-)(?<!non )(?<!not )(?<!no )\buniform (delivery|agreement|broadcast)"
    r"|(?<!not) be uniform\b"
)
_AT_MOST = r"max|maximum|at most|within|up to|no more than|(?:limit|capp)ed (?:to|at)"
_NOW = r"(?: (?:is|was|has|been|now|cut|set|\w+ed)){0,3}?(?: from \d+)?(?: (?:to|at|is|now|of)|:| ?=)"
_WHOLE = r"(?![\d,.]\d| ?(?:%|/ ?[smhd]|(?:messages |msgs )?(?:per|an?|each) (?!broadcast|alarm)))"
_FIGURES = {
    "steps": re.compile(rf"\b(?:{_AT_MOST})\.? (\d{{1,3}}) (?:steps?|rounds?)\b"),
    "budget": re.compile(
        rf"\b(?:(?:{_AT_MOST})\.?|(?:budget|limit|cap){_NOW}?) (\d{{1,6}}){_WHOLE} (?:messages|msgs)\b"
        rf"|^(?:message )?budget{_NOW} (\d{{1,3}})(?:$|[;,.] | (?:from|in|by|since|for)\b)"
    ),
    "size": re.compile(
        rf"\b(?:now(?: has)?|(?:grown|expanded|extended|reduced|cut) to) (\d{{1,2}}) {UNIT}s\b"
    ),
}
# These change a value, and do not say to what.
_CHANGES = {
    "size": re.compile(
        rf"(?<!for ){_HOW_MANY} (?:(?:more|extra|additional|further|fewer) {UNIT}s?\b(?! \w+s\b)"
        rf"|{UNIT}s? (?:\w+ ){{0,2}}added\b)"
    ),
    "budget": re.compile(
        r"\b(?:halve|lower|reduce|cut|tighten) (?:the|its) (?:message )?(?:budget|allowance)\b"
        rf"|\bbudgets? (?:is|are) (?:\w+ )?(?:per|for each) (?:{UNIT}|second|minute|hour)\b"
    ),
}
_FOOTNOTE_MARK = re.compile(r"[*\u2020\u2021]+|[\xb2\xb3\xb9\u2070-\u2079]+|[(\[]\w[)\]]")
_CITED = re.compile(
    r"\b(?:groups?|sites?|substations?|zones?) ((?:(?:\d+|[a-z])\b(?: ?[,&/\u2013-] ?|,? (?:and|or|to) )?)+)"
)
_EXCEPT = re.compile(
    r"\b(?:except(?: for)?|apart from|other than"
    r"|(?:all|every)(?: the)?(?: groups?| sites?| substations?)? but)\b"
    rf"(.*?)(?=$|[;)]|, (?:all|every|each|\w+ (?:{_ORDER}))\b|\b(?:{_ORDER}|{_SURVIVE})\b)"
)
_THE_OTHERS = re.compile(r"(.*?)\b(?:others|other (?:groups?|sites?|substations?))\b")
_EXPLAINS = re.compile(r"\b(e\.g|example|means|(?<!even )if|enter|write)\b")


@dataclass(frozen=True)
class Demand:
    kinds: tuple[Kind, ...]
    is_uniform: bool
    figures: tuple[tuple[str, int], ...]  # by role; 0 for a change to a value that is not given
    mentioned: tuple[Kind, ...]  # with no word that asks for them, so they count only in a group's own remark


@lru_cache(maxsize=4096)
def demanded(cell: str) -> Demand | None:
    """Such as "2 liars", "must also survive a compromised relay" or "budget cut to 40 messages"."""
    text = fold(cell[:_LONGEST])
    is_a_kind = re.search(rf"byzantine|\bbft|\d.*(crash|{LIAR_WORDS})|crash:", text)
    if is_a_kind and cells.reads(cells.failure_kind, text):
        kinds = [cells.failure_kind(text)]
    else:
        kinds = [
            kind for clause in re.split(r"[;.!?] |,? but ", text) if " " in clause for kind in _kinds(clause)
        ]
    figures = [
        (role, int(found[found.lastindex or 0]))
        for role, pattern in _FIGURES.items()
        for found in pattern.finditer(text)
        if not _OF_THE_PAST.search(_NEW_CLAUSE.split(text[: found.start()])[-1] + found[0])
    ]
    figures = figures or [
        (role, 0) for role, change in _CHANGES.items() if change.search(_NEGATED.sub("", text))
    ]
    is_uniform = bool(_UNIFORM.search(text))
    demand = Demand(tuple(kinds), is_uniform, tuple(figures), tuple(_mentioned(text)))
    return demand if kinds or figures or is_uniform or demand.mentioned else None


def _mentioned(text: str) -> Iterator[Kind]:
    """Such as "Treat as Byzantine (f=2)". These words have no other use in an inventory."""
    for raised in _RAISED.finditer(_FORMER_COUNT.sub("", text)):
        yield Kind((("byzantine" if raised[1] else "crash", cells.whole_number(raised[2])),))
    for clause in re.split(r"[;.!?:] |,? but | - ", _DISMISSED.sub("", text)):
        now = _FORMER_MODEL.sub("", _NEGATED.sub("", clause))
        count = max(map(int, _VALUE_OF_F.findall(now)), default=None)
        kind = "byzantine" if _MODEL_WORD.search(now) else "crash"
        if count or kind == "byzantine":
            yield Kind(((kind, count),))


def _kinds(clause: str) -> Iterator[Kind]:
    """Every failure after a word such as "survive". With no such word, only one that leaves no doubt."""
    if re.search(rf"\bnot (?:{_ORDER})$", clause):
        return
    clause = re.sub(r"\bn-(\d)$", r"\1 failures", _FORMER_MODEL.sub("", _NEGATED.sub("", clause)))
    verb = re.search(rf"\b(?:{_SURVIVE})\b|^(?=.*\bbe (?:tolerated|survived|withstood))", clause)
    order = re.search(rf"\b(?:{_ORDER})\b", clause)
    found: list[tuple[str, int | None]] = []
    for failure in _FAILURE.finditer(clause):
        word = (failure["after"] or failure[1] or "").removeprefix("n-")
        count = None if not word else 1 if word in ("a", "an", "any") else cells.whole_number(word)
        if verb and failure.end() <= verb.start() and not count and re.search("groups|sites", clause):
            return  # "Byzantine groups must survive liars" explains a kind.
        is_asked = order and (order.end() <= failure.start() or order[0].endswith("ed"))
        is_sure = re.match("byzantine|bft|liar", failure["byzantine"] or "") and (count or is_asked)
        if is_sure or (verb and verb.start() <= failure.start()):
            found.append(("byzantine" if failure["byzantine"] else "crash", count))
    yield from (Kind((one,)) for one in found)
    most = {name: count for name, count in sorted(found, key=lambda one: one[1] or 0) if count}
    is_mixed = re.search(r"\bplus\b|\+|or both|as well as|on top of", clause) or (
        re.search(r"at once|same time|together|simultaneously", clause) and " or " not in clause
    )
    if len(most) > 1 and is_mixed:
        yield Kind(tuple(sorted(most.items())), "together")


@dataclass(frozen=True)
class Remark:
    """A demand outside the table, and the groups that it speaks of."""

    place: str
    text: str
    groups: frozenset[int]  # each listing's id
    is_pointed: bool  # it plainly speaks of those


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
        Remark(place, cell, *_meant(fold(" ".join(filter(None, row))[:_LONGEST]), listings, said))
        for place, cell, row in found
    ]


def _is_a_legend(cell: str, row: tuple[str, ...], has_choices: bool) -> bool:
    """Such as "Byzantine: survives a controller that lies", or a list of the kinds to choose from."""
    first, *rest = re.split(r": | ?= ?(?=\D)| [-\u2013] ", next(filter(None, row)))
    is_explained = bool(rest) or first != cell
    terms = [*[first] * is_explained, *rest[:-1], *[cell] * has_choices]
    is_term = not _FOOTNOTE_MARK.match(first) and any(cells.reads(cells.failure_kind, one) for one in terms)
    return is_term or bool(_EXPLAINS.search(fold(cell)))


def _meant(text: str, listings: list[Listing], said: list[set[str]]) -> tuple[frozenset[int], bool]:
    """The groups that the text names, marks or describes, and whether it points to them.

    If it picks out none, it may mean any. `said` holds the cells of each listing.
    """
    subject = re.split(rf"\b(?:{_ORDER}|{_SURVIVE})\b", text)[0]
    everyone, mark = frozenset(map(id, listings)), _FOOTNOTE_MARK.match(text)
    if named := _named(text, subject, listings):
        if exception := _EXCEPT.search(text) or _THE_OTHERS.match(subject):
            spared = () if "like" in text else _named(f"groups {exception[1].strip()}", "", listings)
            return everyone - frozenset(map(id, spared)), False
        if _is_a_range(text, named) or re.search(r"\blike\b", text):
            return everyone, False
    marked = [
        one
        for one, own in zip(listings, said, strict=True)
        if mark and any(mark[0] in _FOOTNOTE_MARK.findall(cell) for cell in own)
    ]
    is_for_all = re.search(r"\b(all|each|every) (the )?(groups?|sites?|substations?)\b", subject)
    is_told = named or (is_for_all and re.search(rf"\b(?:as|is|are|be|to|now) {_MODEL_WORD.pattern}", text))
    meant = named + marked or (listings if is_for_all else _described(subject, listings, said) or listings)
    return frozenset(map(id, meant)), bool(marked or len(named) == 1 or (is_told and "crash" not in text))


def _described(subject: str, listings: list[Listing], said: list[set[str]]) -> list[Listing]:
    return [
        one
        for one, own in zip(listings, said, strict=True)
        if any(
            len(cell) > 3 and _has_words(subject, cell) and not re.fullmatch(rf"{UNIT}|\d+", cell)
            for cell in own
        )
    ]


def _named(text: str, subject: str, listings: list[Listing]) -> list[Listing]:
    """A short number or a letter names a group only with that word: "2 liars" says nothing of group 2."""
    cited = " ".join(_CITED.findall(text))
    short, long = cited and f"{cited} {subject}", _FIGURES["budget"].sub("", text)
    return [
        one
        for one in listings
        if any(_has_words(short if _is_short(name) else long, name) for name in map(_unmarked, one.names))
    ]


def _is_short(name: str) -> bool:
    return len(name) <= (2 if name.isdigit() else 1)


def _unmarked(name: str) -> str:
    return name if name.isalnum() and name.isascii() else _FOOTNOTE_MARK.sub("", name).strip()


def _is_a_range(text: str, named: list[Listing]) -> bool:
    """Such as "G1 to G4", which holds groups that it does not name."""
    ends = {name for one in named[:_RANGE_ENDS] for name in one.names}
    return any(
        re.search(rf"{re.escape(first)}(?: ?[-\u2013] ?| to | through ){re.escape(last)}", text)
        for first, last in permutations(ends, 2)
        if first[-1:].isdigit() or _is_short(first)
    )


def _has_words(text: str, words: str) -> bool:
    return words in text and bool(re.search(rf"(?<!\w){re.escape(words)}(?!\w)", text))
