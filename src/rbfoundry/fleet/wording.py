"""What a title, a remark or a heading says of whether a controller is in service.

Words are plain only if they speak of the controller itself, and of now. Others are unclear, or say nothing.
"""

import re
from datetime import date
from functools import lru_cache
from typing import Literal

from rbfoundry.fleet.cells import UNIT
from rbfoundry.fleet.titles import REMARKS, all_words, plain_name

Wording = Literal["gone", "unclear"] | None

PUT_TO_WORK = (
    r"installed|commissioned|deployed|energi[sz]ed|operational|in (?:service|svc|use|operation|production)"
)
_START = r"install(?:ation)?|commissioning|deployment|energi[sz]ation|go[ -]?live"
_HOLDS = r"valid|validity|eff|effective|active|member|membership|in (?:service|use|group)"
_FROM = rf"(?:{_HOLDS}) (?:from|start)|service start|effective"
_UNTIL = rf"(?:{_HOLDS}) (?:to|until|till|through|end)|service end|until"
_OF_A_WHOLE = r"decom\w*|retired?|retires|retiring|disposed(?: of)?|scrapped|mothballed|dismantled"
_GONE_FOR_SURE = (
    rf"{_OF_A_WHOLE}|removed|deleted|withdrawn|uninstalled|in (?:stock|storage)|on order"
    rf"|out of (?:service|use)|(?:not(?: yet)?|no longer|to be) (?:{PUT_TO_WORK})"
    rf"|(?:awaiting|pending) (?:{_START})|under construction"
)
_OFTEN_OF_A_PART = r"spare|planned|inactive|obsolete|disabled"  # "spare fuse", "Telnet disabled"
_GONE = rf"(?:{_GONE_FOR_SURE}|{_OFTEN_OF_A_PART})\b"
_NOT_YET = r"future|proposed|pending|awaiting|scheduled|ordered|not yet|tb[ad]"
_PART = re.compile(
    r"\b(?:warrant|licen[cs]|support|contract|cert|patch|firmware|software|alarm|breaker|switch|batter|backup"
    r"|audit|review|approv|complian|link|comm(?:s|unication|\b)|network|port|sync|ntp|gps|vpn|monitor|ticket"
    r"|protection|redundan|ha\b|psu|ups\b|modem|card|module|fuse|fan\b|antenna|cable|fib(?:re|er)|sim\b"
    r"|charger|supply|parts?\b|upgrade|replacement|spares? \w|(?:auto ?)?reclos|budget|password)"
)
_OWN = (
    rf"{UNIT}|equipment|hardware|service|operational|operating|current|life ?cycle|status|state|stage|phase"
    r"|condition|usage|use|role|duty|type|disposition|flag"
)
_TITLE_FILLER = re.compile(
    rf"\b(?:{UNIT}|is|was|has|been|date|dt|year|of|on|at|since|when|by|for|reason|flag|ind|indicator|currently"
    r"|y|n|yn|yes|no|true|false|dd|mm|yy|yyyy)\b"
)

_MONTH = r"(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
_DATE = rf"(?:(?:fy|q)?\d\S*|{_MONTH}\b)"
_SHORT_YEAR = re.compile(rf"(?:\d\d?[/. -]\d\d?|(?:\d\d?[ -])?{_MONTH})[/. -](\d\d)")
_YEAR_FIRST = re.compile(r"(?<![\w#-])\d{4}-\d\d-\d\d|(?<![\d#])(?<![a-z]-)(?:(?:19|20)\d\d|9999)(?!\d)")
# The words before must speak of the controller: "Unit was removed", and not "Battery 2 was removed".
_SUBJECT = (
    rf"(?:(?:this |the )?{UNIT}(?: \S*\d\S*)?:? |it |status:? |\d[\d/.-]{{3,}}:? )?"
    r"(?:(?:is|was|has|been|now|hot|cold|warm|already|permanently) )*"
)
_STATE = rf"(?:(?:\w+ed|faulty|dead|broken|old|in|on|{UNIT}|{_DATE})\W+){{1,6}}"  # with no other subject
_HOW = (
    rf"$| ?[^\w\s:]|:? {_DATE}| (?:{UNIT}|in|on|since|by|as|at|after|due|during|following|last|this|and)\b"
    rf"| from (?:(?:the )?(?:service|use|site|operation|group|substation|network|fleet)\b|{_DATE})"
)
_HOW_OF_A_PART = rf"(?: {UNIT}| only)?(?:$| ?[^\w\s:]|:? (?:(?:in|on|for|since|from) )?{_DATE})"
_SAYS_GONE = re.compile(
    rf"^\W*(?:{_STATE}(?<=\W\W))?{_SUBJECT}"
    rf"(?:(?:{_GONE_FOR_SURE})\b(?:{_HOW})|(?:{_OFTEN_OF_A_PART})\b{_HOW_OF_A_PART})"
)
_LATER_SAYS_GONE = re.compile(rf"(?:[;,.-] |[(\[]){_SUBJECT}(?:{_OF_A_WHOLE})\b(?:{_HOW})")
_UNDER_WAY = re.compile(r"\b(?:retires|retiring|retire|decommission(?:ing)?|next|temporar\w+|until|repair)\b")
_MAY_SAY_GONE = re.compile(
    rf"(?:^\W*|[(\[:;,.-] ?|\b(?:is|was|been|be|being|now|temporarily|{UNIT}) )"
    rf"(?:{_GONE_FOR_SURE}|replaced by|superseded)\b|\b(?:{_GONE_FOR_SURE})\W*$"
    r"|\bno longer (?:exists|present|fitted|on site|there)|^\W*(?:taken out|stolen|destroyed|not fitted)\b"
    rf"|(?:[(:;,.-] ?|\b(?:as|only|is) (?:a )?)(?:spare|planned){_HOW_OF_A_PART}"
    r"|^spare (?:in|on|at|for|from)\b"
    rf"|^\W*(?:future|proposed){_HOW_OF_A_PART}"
    r"|\b(?:returned|moved|sent) to (?:the )?(?:stock|stor|depot|wareh)"
)
_IN_PASSING = re.compile(
    rf"\b(?:(?:taken|put|got|went|and|\w+ly) (?:{_GONE_FOR_SURE})|decommissioned|retired|scrapped|dismantled)"
    rf"\b(?:{_HOW})"
)
_LEFT_OUT = re.compile(
    r"\b(?:not (?:part of|a member|in (?:the|this) group)|do not (?:count|include)|excluded from (?:the )?"
    r"(?:group|scheme|count))"
    r"|^\W*(?:duplicate|(?:to )?(?:remove|delete)$|disconnected|powered (?:off|down)"
    r"|sold|test (?:bench|unit))"
    rf"(?:$| ?[^\w\s]| (?:of|in|since|only|{_DATE})\b)|^spare(?:: yes|(?: \w+){{1,2}} {UNIT}\b)"
)
# Whatever else the cell says may take the words back.
_TAKEN_BACK = re.compile(
    rf"\?|\b(?:back|again|restored|re-?(?:install|commission|instat|deploy|fit|energi|activat)\w+"
    rf"|(?<!not )(?<!longer )(?<!yet )(?<!never )(?:{PUT_TO_WORK})"
    r"|none|no$|test\w*|maintenance|check|confirm|tbc)\b"
)
_NOT_PLAIN = re.compile(
    rf"(?<![\d-])\d\d? ?(?:-|to) ?\d\d? {_MONTH}"
    r"|\bwas (?:a )?(?:spare|planned|inactive|disabled|out of|not|in |on )|^obsolete ."
)
_SUPPLY = re.compile(r"\b(?:in stock|on order)\b(:)?")
_OF_ANOTHER = re.compile(r"replaces|replacement for|replaced (?!by)")
_DENIED = re.compile(rf"\b(?:not|never|n't)(?: (?:yet|to|be|been|a))* (?:{_OF_A_WHOLE}|removed?|spare)\b")
_ENDS_GONE = re.compile(rf"\b{_GONE}\W*$")
_MOVED = re.compile(
    r"\b(?:(?:moved?|moving|transferred|relocated|reassigned|belongs)(?: \S+){0,3}? (?:to|into)"
    r"|now (?:in|at|part of)|(?:should be|belongs) in) (?:the )?(?:group |substation |site )?"
)
_GENERIC = rf"{UNIT}s?|equipment|hardware|items|groups?|sites|substations|additions|stock"
_HEADING = re.compile(
    rf"\W*(?:(?:(?:{_GENERIC}|old|list|of|the|and|or|to|be|hot|cold|\d+)\W+)*(?:{_GONE}|future|proposed|former)"
    rf"|(?!notes?\b|{UNIT} \d)(?:(?:[^\W\d]+|\d+)(?:[^\w-]\W*)){{0,4}}(?:{_GONE_FOR_SURE}|spares))"
    rf"(?:$| ?[^\w\s]| (?:{_GENERIC}|{_GONE}|{_DATE}|spares"
    r"|and|or|in|from|for|since|during|at|as|not|held)\b)"
)
_SENTENCE = re.compile(r"=|\b(?:is|are|was|were|has|have|shown|marked|(?:ex|in)clud\w+|omit\w*)\b")
_MENTIONS_GONE = re.compile(rf"\b(?:{_GONE}|replaced by|superseded)")


@lru_cache(maxsize=4096)
def wording(text: str) -> Wording:
    """ "Removed in May" says that the controller is gone. "Old modem removed" and "To be retired" may not."""
    text = text[:300].replace("_", " ")
    if _OF_ANOTHER.match(text) or _DENIED.search(text):
        return None
    supply = _SUPPLY.search(text)
    if supply and _PART.search(text[: None if supply[1] else supply.start()].replace("spare", "")):
        text = _SUPPLY.sub("", text)
    later = _LATER_SAYS_GONE.search(text)
    if said := _SAYS_GONE.match(text) or (None if later and _PART.search(text[: later.start()]) else later):
        is_leaving = re.search(rf"\b({_OF_A_WHOLE}|removed|withdrawn|out of)\b", text)
        is_ahead = is_leaving and (_UNDER_WAY.search(text) or when(text) == "ahead")
        is_taken_back = _TAKEN_BACK.search(text, said.end() - 1) or _NOT_PLAIN.search(text)
        return "unclear" if is_ahead or is_taken_back else "gone"
    passing = None if "replace" in text else _IN_PASSING.search(text)
    may_be_its = passing and not _PART.search(text[: passing.start()])
    return "unclear" if may_be_its or _MAY_SAY_GONE.search(text) or _LEFT_OUT.search(text) else None


def is_of_a_whole(text: str) -> bool:
    """Whether the text starts with a word that is seldom used of a part."""
    return bool(re.match(_OF_A_WHOLE, text))


def is_of_a_part(text: str) -> bool:
    """Such as "battery removed", and not "taken off the network"."""
    return bool(_PART.search(re.sub(r"\b(off|out of|from)( the)? \w+", "", text))) and wording(text) != "gone"


def beside_a_name(text: str, names: set[str]) -> Wording:
    """For a controller's cell, such as "C3 (retired)". `names` are those of its group."""
    name, mark, rest = [*re.split(r" ?([(\[]| - )", text, maxsplit=1), "", ""][:3]
    if mark and (said := wording(rest.strip(" )]"))):
        return said
    if " " in text and _ENDS_GONE.search(text):
        return "unclear" if mark else "gone"
    is_other = name in names and re.match(r"copy|old|former|replaced|previous|new|replacement", rest)
    return "unclear" if is_other or re.match(rf"({_NOT_YET})\b", rest) else wording(text)


def mentions_gone(text: str) -> bool:
    return bool(_MENTIONS_GONE.search(text))


def is_gone_heading(text: str) -> bool:
    """ "Spare RTUs at depot" heads such rows. "Spare fuses" and "Retired units are not listed" do not."""
    if re.search(r"\b(following|below)\b", text) and mentions_gone(text) and not _PART.search(text):
        return True
    heading = _HEADING.match(text[:200])
    is_a_sentence = _SENTENCE.search(re.sub(r"\(.*\)", "", text[:200]))
    return bool(heading and not is_a_sentence and not _PART.search(re.sub("spares?", "", heading[0])))


def destinations(text: str) -> list[str]:
    """For "Moved to Dover in May": "dover in may", "dover in" and "dover"."""
    moved = _MOVED.search(text[:300])
    rest = text[moved.end() : 300] if moved else ""
    return [rest[: word.end()] for word in re.finditer(r"\w+", rest)][::-1]


@lru_cache(maxsize=256)
def subject(title: str) -> Literal["controller", "part"] | None:
    """What a column's cells speak of, if its title tells: "Modem: Removed" removes no controller."""
    name = plain_name(title)
    if _PART.search(name):
        return None if REMARKS.fullmatch(name) else "part"
    return "controller" if REMARKS.fullmatch(name) or re.fullmatch(rf"(({_OWN})( |$))+", name) else None


@lru_cache(maxsize=256)
def event(title: str) -> Literal["gone", "leaving", "working", "start"] | None:
    """What a tick or a date records under titles such as "IS_DELETED", "Removal date" and "Go-live"."""
    core = " ".join(_TITLE_FILLER.sub("", all_words(title).replace("out of", "out_of")).split())
    core = core.replace("out_of", "out of")
    if core in ("start", "end") and re.search(r"\b(date|dt)\b", all_words(title)):
        core = f"valid {core}"
    if re.fullmatch(rf"retirement|removal|disposal|deletion|withdrawal|decommission(ing)?|{_UNTIL}", core):
        return "leaving"
    if re.fullmatch(rf"(to be )?{_GONE}( from service)?|archived|excluded", core):
        return "gone"
    if re.fullmatch(rf"{PUT_TO_WORK}|active|enabled|live|fitted|present|included?|in (group|scope)", core):
        return None if re.search(r"\bby\b", all_words(title)) else "working"
    if re.fullmatch("is current|current (flag|ind|indicator)", all_words(title)):
        return "working"
    return "start" if re.fullmatch(f"{_START}|{_FROM}", core) else None


def is_pending(text: str) -> bool:
    return bool(re.match(rf"({_NOT_YET}|planned|due)\b", text))


def when(text: str) -> Literal["past", "ahead", "this year"] | None:
    """Unless a date is written year first, only its year is sure."""
    if found := _YEAR_FIRST.search(text):
        day = found[0]
    elif found := _SHORT_YEAR.fullmatch(text):
        day = ("20" if found[1] < "70" else "19") + found[1]
    else:
        return None
    today = date.today().isoformat()
    return "ahead" if day > today[: len(day)] else "this year" if day == today[:4] else "past"
