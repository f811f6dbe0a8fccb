"""Finds what a remark, a title or a footer asks for, in whatever sentence it stands."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache

from rbfoundry.fleet import cells
from rbfoundry.fleet.cells import CRASH_WORDS, LIAR_WORDS, UNIT, Kind
from rbfoundry.fleet.sheets import fold

LONGEST = 2000  # letters of a remark that are searched
_HOW_MANY = (
    r"(?<![\w.-])(?:n-)?(\d{1,2}|an?|any|single|double|one|two|three|four|five|six|seven|eight|nine|ten)"
)
SURVIVE = (
    r"tolerat(?:es?|ing)|surviv(?:es?|ing)|withstands?|(?:cope|deal) with|ride through|handle|protect against"
    r"|assume|(?:allow|design) for"
    r"|(?:resilient|resistant|robust|tolerant|be protected|be secured?) (?:to|against|of)"
    r"|(?:upgraded?|raised?|increased?|changed?)(?: from \d+)? to(?= \w+ (?:crash|compromised|liar|byz))"
)
ORDER = r"must|shall|should|needs?|needed|requir\w+|ha(?:s|ve) to|mandat\w+"
_A_NEW_DEMAND = (
    rf",|(?<!no group) (?:must|shall)\b|(?:[:;] | [-\u2013] )(?:\w+ ){{0,2}}(?:{ORDER}|{SURVIVE}) "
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
MODEL_WORD = re.compile(r"(?<!non-)\b(?:byzantine|bft|liars?)\b")
_FORMER_MODEL = re.compile(
    r"(?:(?:^\W*|\()(?:was|formerly|previously)|(?:graded|changed) from) "
    rf"(?:\d )?{MODEL_WORD.pattern}(?!.*\b(?:{ORDER})\b)"
)
_DISMISSED = re.compile(
    rf"^see {MODEL_WORD.pattern} \w|{MODEL_WORD.pattern}(?: (?!crash)\w+){{0,2}}:? "
    rf"(?:(?:n/a|no|none|not (?:{ORDER}|applicable|relevant))(?:$|[;.,)])"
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


@dataclass(frozen=True)
class Demand:
    kinds: tuple[Kind, ...]
    is_uniform: bool
    figures: tuple[tuple[str, int], ...]  # by role; 0 for a change to a value that is not given
    mentioned: tuple[Kind, ...]  # with no word that asks for them, so they count only in a group's own remark


@lru_cache(maxsize=4096)
def demanded(cell: str) -> Demand | None:
    """Such as "2 liars", "must also survive a compromised relay" or "budget cut to 40 messages"."""
    text = fold(cell[:LONGEST])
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
        kind = "byzantine" if MODEL_WORD.search(now) else "crash"
        if count or kind == "byzantine":
            yield Kind(((kind, count),))


def _kinds(clause: str) -> Iterator[Kind]:
    """Every failure after a word such as "survive". With no such word, only one that leaves no doubt."""
    if re.search(rf"\bnot (?:{ORDER})$", clause):
        return
    clause = re.sub(r"\bn-(\d)$", r"\1 failures", _FORMER_MODEL.sub("", _NEGATED.sub("", clause)))
    verb = re.search(rf"\b(?:{SURVIVE})\b|^(?=.*\bbe (?:tolerated|survived|withstood))", clause)
    order = re.search(rf"\b(?:{ORDER})\b", clause)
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
