"""What a column's title says: the roles that it fits, or the role that it seems to speak of."""

import re
from collections.abc import Mapping
from functools import lru_cache

from rbfoundry.core.model import MAX_NODES
from rbfoundry.fleet.cells import BROADCAST, CRASH_WORDS, LIAR_WORDS, UNIT, reads, whole_number
from rbfoundry.fleet.sheets import FOOTNOTE, fold

REGION = r"(region|area|district|division)"
SITE = r"(substation|station|site)"
REMARKS = re.compile(r"|.*\b(notes?|remarks?|comments?|description|details?|info|memo|observations?)\b.*")
NUMBERS = ("size", "count", "crashes", "liars", "budget", "steps")
"""The roles whose cells are numbers."""
HISTORY = 2
"""The rank of a title such as "Outages", which beside a failure kind tells of the past."""

_PLACE = rf"({SITE}|cluster|zone|feeder|bay|ring|segment)"
_LABEL = r"( (id|name|no|number|code|tag|ref))?"
_CODED = r"( nr| ?num|id|name|no)"  # as in a database: "ASSETNUM"
_ANOTHER_GROUP = (  # of people, or not the row's own
    r"(support|assignment|approval|approver|owner|user|admin|security|resource|work"
    r"|neighbou?r(ing)?|adjacent|previous|former) "
)
_IP = r"ip( ?v[46])?( addr(ess)?)?"
_ANOTHER_HOST = (
    r"old|previous|prev|former|gateway|gw|switch|router|modem|firewall|bmc|ilo|ipmi|ups|dns|ntp|server|master"
    r"|peer|neighbou?r|subnet|broadcast"
)
_FAULT = r"(?:failure|fault|faulty|failed|threat)"
_KIND = rf"{_FAULT}s? (kind|type|model|mode|class|category|assumption|scenario)s?"
_CRASH = r"crash|crashes|crashed|crashers|fail stop"
_OUTAGE = r"outages?|dead|offline|down|power (loss|losses|cuts|failures)"
_LIAR = r"byzantine|byz|liars|lying|malicious|compromised|hacked|hijacked|rogue"
_ATTACK = r"(cyber )?attack(s|ers)"
_HOW_MANY = (
    r"((max|maximum|number|no|num|n|count|qty|quantity|total|tolerated|tolerate|required) (of |to )?)*"
)
_SUFFIX = rf"( ({_FAULT}s?|{UNIT}s))*( (count|number|tolerance|tolerated|allowed|to (tolerate|survive)))?"
_MESSAGE = r"(message|msg)s?"
_EACH_BROADCAST = rf"(per|each|for one) {BROADCAST}"
_TOLERATE = r"toler\w+|surviv\w+|withstands?"
_FORGERIES = rf"(forged|spoofed|conflicting)( or \w+)? {_MESSAGE}"
_LIMIT = rf"max|maximum|most|limits?|cap|bound|ceiling|quota|allow\w+|permitted|required|must|f|{_TOLERATE}"
_COUNTING = r"number|no|nr|num|n|count|total|of|to|at|up|upper|the|be|in"
_FAILING = rf"{_FAULT}s?|{UNIT}s?|simultaneous(ly)?|concurrent|once|uniform|(per|in) group"


def _made_of(topic: str, *others: str, is_limit: bool = False) -> str:
    """A name that has the topic and, if it `is_limit`, a word such as "max", among words that add nothing."""
    words = "|".join((topic, *others, _LIMIT, _COUNTING))
    return rf"(?=.*\b({topic})\b)" + rf"(?=.*\b({_LIMIT})\b)" * is_limit + rf"(({words})( |$))+"


# For each role, patterns for a whole name, the surest first.
_NAMES = {
    "group": (
        rf"(?!{_ANOTHER_GROUP})(\w+ )?(group|grp){_LABEL}",
        rf"(group|grp){_CODED}",
        rf"({_PLACE}|\w+ group){_LABEL}",
        "name",
        "title",
    ),
    "controller": (
        rf"(controller|ctrl){_LABEL}",
        rf"{UNIT}{_LABEL}",
        rf"(controller )?serial{_LABEL}|host ?name",
        rf"{UNIT}{_CODED}",
        rf"serial{_CODED}",
    ),
    "size": (
        rf"n|(group )?size( n)?|{_HOW_MANY}{UNIT}s( (in|per) group| n)?|{UNIT}s? (count|qty|quantity)"
        rf"|(distinct )?count of {UNIT}{_LABEL}|sum of {UNIT}s",
        "qty|quantity",
    ),
    "kind": (
        rf"{_KIND}|(kind|type) of {_FAULT}s?( (to )?({_TOLERATE}))?",
        r"failure|fault|threat|(must |to )?(tolerate|survive|withstand)s?|protects? against|requirement",
        "kind",
        "(fail|flt) (kind|type|model|mode)",
    ),
    "count": (
        rf"f|(?!threat$){_HOW_MANY}{_FAULT}s?{_SUFFIX}( f)?|(fault )?tolerance|(must |to )?tolerate[sd]?"
        r"|max f|f max|contingency",
        _made_of("faults|failures|faulty|failed", _FAILING, is_limit=True),
        "count|how many|number",
    ),
    "crashes": (
        _made_of(_CRASH, _FAILING),
        _made_of(CRASH_WORDS, _FAILING, is_limit=True),
        _made_of(_OUTAGE, _FAILING),
    ),
    "liars": (
        _made_of(_LIAR, _FAILING),
        _made_of(f"{LIAR_WORDS}|{_ATTACK}", _FAILING, is_limit=True),
        _made_of(f"{_ATTACK}|{_FORGERIES}", _FAILING),
    ),
    "uniform": ("uniform(ity)?( (delivery|agreement|broadcast))?( required)?",),
    "budget": (
        rf"(max )?({_MESSAGE} |traffic |comms )?budget( {_MESSAGE})?( {_EACH_BROADCAST})?",
        _made_of(_MESSAGE, "budget", _EACH_BROADCAST, is_limit=True),
        rf"{_MESSAGE}( {_EACH_BROADCAST})?",
    ),
    "steps": (
        "(steps?|rounds?) budget|"
        + _made_of("steps?|rounds?", "communication", _EACH_BROADCAST, is_limit=True),
    ),
    "status": (
        rf"(({UNIT}|service|operational|operating|life ?cycle|equipment|hardware|install|installation"
        r"|deployment|commissioning) )?status|life ?cycle( (stage|phase))?"
        rf"|({UNIT}|service|operational|life ?cycle|equipment) state|(is )?(active|in service|in use)",
    ),
    "region": (rf"{REGION}{_LABEL}", rf"{_PLACE}{_LABEL}"),
    "address": (
        rf"(?!({_ANOTHER_HOST}) )(\w+ )?{_IP}|endpoint|host port",
        r"(network )?addr(ess)?|host( ?name)?",
    ),
    "port": (r"((tcp|(tcp )?ip|listen(ing|er)?|broadcast|rbfoundry|controller) )?port( (number|no|nr))?",),
}
ROLES = tuple(_NAMES)
_PATTERNS = {role: [re.compile(pattern) for pattern in patterns] for role, patterns in _NAMES.items()}

# A rate, a share, money, another unit or a part: not a plain count.
_NOT_A_COUNT = re.compile(
    r"\b(per|/) ?(s|sec|second|min|minute|hour|day|controller|node)\b|/s\b|[$€£¥%]"
    r"|[(\[].*\b([km] ?(w|v|va|b)|km|bytes|thousands?|k|x? ?1,?000s?|excl(uding)?|without|spares?)\b"
)
_TIME = r"[mun]?s|sec(ond)?s?|min(ute)?s?|h|hrs?|hours?|d|days?|wk|weeks?|mo|months?|y|yrs?|years?|cycles?"
_OTHER_UNIT = (
    r"rate|ratio|length|duration|voltage|cost|id|code|percent|pct|hourly|daily|weekly|monthly|yearly"
    r"|annual\w*|p a|ms|hh|[kmg]?b(ps|its?|ytes?)|mps|pps|fps|hz|k?baud|kv|ka|amps?|[km]va|[km]wh?"
    r"|capex|opex|money|mio|millions?|euros?|dollars|pounds|[km]?(eur|usd|gbp|chf|aud|cad|nzd|sek|nok|dkk"
    r"|pln|czk|huf|ron|jpy|cny|rmb|inr|zar|brl|mxn|sgd|hkd|krw|aed|sar)"
)
# In brackets, these make the number something else than a count for one broadcast or of the group.
_QUALIFIED = re.compile(
    rf"^(in )?({_TIME}|[kmuvw]|(?!no|nr|ea|fy|hq)[a-z][a-z]|m\d|each)$|\b({_OTHER_UNIT})\b"
    rf"|\b(per|each|every|an?) (\d|({_TIME}|{UNIT}|{_PLACE}|link|peer|port|channel|sender|round|step)\b)"
    r"|\b(last|past|prev\w*|prior|old|histor\w+|ytd|recorded|observed|seen|logged|avg|average|mean|measured"
    r"|used|retired|removed|decom\w*)\b"
)
_CUSTOM_FIELD = re.compile(
    r"^(u|cf)_|__c$|^custom field \((?=.*\)$)"
)  # as asset and ticket systems name them
_ASKING = re.compile(
    r"\b(what|which|is|are|there|does|do|must|should|can|it|have|has|the|this|your)\b"
    r"|\b(in|of|for) (the|this|your) group\b|(?<=\bmust )the group\b|(?<=\bdoes )the group\b"
)
_INNER_CAPITAL = re.compile(r"(?<=[a-z])(?<!\b[km])(?=[A-Z])")  # of "MsgBudget", and not of "kV"
_MEASURE = re.compile(
    r"\b(per|each|every|second|minute|hour|day|month|year|current|level|size|time|date|tap|bank|queue|log|dump"
    rf"|sec|seconds|minutes|hours|days|{_OTHER_UNIT})\b"
)
_PAST = re.compile(
    r"\b(last|past|prev\w*|prior|old|histor\w+|ytd|year|month|week|recorded|observed|seen|actual|logged"
    r"|reported|detected|sent|received|since|avg|average|mean|measured|used|events?|incidents?)\b"
)
_TELLING = {
    "uniform": r"uniform\w*",
    "liars": rf"{_LIAR}|bft|liar|compromises?|forged|forgery|spoofed|tampered|attackers?|traitors?"
    r"|adversar\w+|dishonest|untrusted|corrupt(ed)?|intruders?|insiders?|subverted|misbehaving|equivocat\w+",
    "crashes": _CRASH,
}
# For each role, the words that suggest it by themselves, and those that do beside a word such as "max".
_SUGGESTIVE = {
    "steps": ("steps|rounds", "step|round|hops|delays|depth"),
    "budget": (f"{_MESSAGE}|budget", "traffic|packets|frames|transmissions"),
    "liars": ("cyber", rf"{LIAR_WORDS}|attacks?|bad|breach\w*|intrusions?|hostile"),
    "crashes": ("power loss", CRASH_WORDS),
    "size": (f"{UNIT}s|size|headcount", ""),
    "count": (
        "n k|resilience|redundancy|override",
        rf"{_FAULT}s?|fail|lost|loss(es)?|unavailable|contingenc\w+",
    ),
}
_VERSION = (
    r"\d+|new|revised|proposed|planned|future|target|updated|final|override|extra|additional|latency|deadline"
    r"|delay|threats?"
)
# "Max sabotaged" or "Units to withstand": a kind that is not known may be the worst.
_UNKNOWN_KIND = (
    rf"\b((to|must) ({_TOLERATE})|tolerated|survived)\b"
    r"|^(max|maximum) (?!connect|support|licen[cs]|attach|install|manag|poll|configur)"
    rf"\w{{4,}}[^e]ed( {UNIT}s)?$"
)
_OTHER_MEMBERS = (
    r"remote|far|back ?up|stand ?by|secondary|redundant|reserve|additional|extra|further|other|external"
    r"|auxiliary|satellite|shared|slave|master"
)
_FOR_SURE = rf"{_LIAR}|bft|liar|uniform\w*"
_KNOWN = (
    rf"{_LIMIT}|{_COUNTING}|{_FAILING}|{_VERSION}|{CRASH_WORDS}|{LIAR_WORDS}|need(ed|s)?|tolerance|is"
    "|proof|resistant|resilient"
)


@lru_cache(maxsize=4096)
def _parts(title: str) -> tuple[str, str]:
    """Lower-case words, outside brackets and inside: "MsgBudget (max)" is "msg budget" and "max"."""
    text = fold(_INNER_CAPITAL.sub(" ", FOOTNOTE.sub("", title[:100]))).replace("#", " number ")
    text = _CUSTOM_FIELD.sub("", text)
    if text.endswith("?") and re.match("(what|which|how many) ", text):  # a form's question
        text = _ASKING.sub("", text.replace("how many", "number of"))
    text = re.sub(rf"/ ?(?=({BROADCAST}|{_TIME})\b)|(?<=msg)/|(?<=msgs)/|(?<=messages)/", " per ", text)
    brackets = r"\(.*?\)|\[.*?\]"
    name, remark = re.sub(brackets, " ", text), " ".join(re.findall(brackets, text))
    return " ".join(re.findall(r"[^\W_]+", name)), " ".join(re.findall(r"[^\W_]+", remark))


def plain_name(title: str) -> str:
    return _parts(title)[0]


def labelled_thing(title: str) -> str:
    """Both "Group ID" and "Group name" label a "group"."""
    return re.sub(f"{_LABEL}$", "", plain_name(title))


def all_words(title: str) -> str:
    return " ".join(_parts(title)).strip()


def has_remark(title: str) -> bool:
    return bool(_parts(title)[1])


@lru_cache(maxsize=4096)
def ranks(title: str) -> Mapping[str, int]:
    """The roles that a title fits, and how surely: 0 is the surest."""
    if _NOT_A_COUNT.search(fold(title[:100])):
        return {}
    name, remark = _parts(title)
    # "Failure kind 2" must compete with "Failure kind", or a second requirement would go unread.
    if another := re.fullmatch(rf"(second |secondary |other |2nd )?(?P<kind>{_KIND})( \d)?", name):
        name = another["kind"]
    found = _ranks(name)
    if remark and not found.keys().isdisjoint(("kind", "count")):  # such as "Max faulty (byzantine)"
        whole = _ranks(f"max {name} {remark}")
        found = {role: whole[role] for role in ("crashes", "liars") if role in whole} or found
    return found if _is_plain(title) else {role: found[role] for role in found if role not in NUMBERS}


def _ranks(name: str) -> dict[str, int]:
    return {
        role: rank
        for role, patterns in _PATTERNS.items()
        for rank, pattern in reversed(list(enumerate(patterns)))
        if pattern.fullmatch(name)
    }


def _is_plain(title: str) -> bool:
    """Whether what stands in brackets leaves a number as it is: "(draft)" does, and "(h)" does not."""
    remark = re.sub(rf"\b({_EACH_BROADCAST}|per group|as per)\b", "", _parts(title)[1]).strip()
    is_cited = re.search(r"\bper [A-Z]", title)  # "per SLA" is no rate
    return not _QUALIFIED.search(remark) and bool(is_cited or not re.search(r"\bper\b", remark))


def says_uniform(title: str) -> bool:
    return bool(re.search(r"(?<!non )(?<!not )\buniform\b", " ".join(_parts(title))))


@lru_cache(maxsize=256)
def own_count(title: str) -> int | None:
    """The number of failures in a title such as "Crash (up to 3)", under which a cell may be a tick."""
    text = all_words(title)
    after = rf"\b(?:up to|at most|max|maximum|{_TOLERATE}|f|n)(?= (\w+)\b(?! yes))"
    before = rf"\b(\w+)(?= (?:{CRASH_WORDS}|{LIAR_WORDS}|{_FAULT}s|{UNIT}s)\b)"
    words = [*re.findall(after, text), *re.findall(before, text)]
    counts = (whole_number(word) for word in words if reads(whole_number, word))
    return next((count for count in counts if 0 < count < MAX_NODES), None)


def is_qualified_ip(title: str) -> bool:
    """Such as "WAN IP" or "Camera IP", which may be another thing's."""
    return bool(re.fullmatch(rf"(?!({UNIT}|ctrl|host) )\w+ {_IP}", plain_name(title)))


def may_be_ticked(title: str) -> bool:
    """Whether a 1 under the title may mean "yes"."""
    return bool(own_count(title) or re.search(r"\?$|\b(y/n|yes|flag)\b|(?<![\w-])[2-9]\)", fold(title)))


def is_limit(title: str) -> bool:
    return bool(re.search(rf"\b({_LIMIT})\b", " ".join(_parts(title))))


@lru_cache(maxsize=256)
def is_past(title: str) -> bool:
    return bool(_PAST.search(" ".join(_parts(title))))


def is_telling(title: str) -> bool:
    """Whether the title has a word that an inventory uses for a fault model and for little else."""
    return bool(re.search(rf"\b({'|'.join(_TELLING.values())})\b", " ".join(_parts(title))))


def counts_others(title: str) -> bool:
    """Such as "Backup controllers" or "Remote RTUs", which may be members beside those that are counted."""
    others, place = rf"\b({_OTHER_MEMBERS})\b", r"( (end|site|substation)s?)?"
    words = rf"{others}{place} {UNIT}s$|^{UNIT}s (at |in |on )?(the )?{others}{place}( {others})?$"
    return bool(re.search(words, plain_name(title)) or re.fullmatch(words, all_words(title)))


def concern(title: str) -> str | None:
    """The role on which a column that is not read seems to set a requirement or a count."""
    for role, rank in ranks(title).items():
        if role in ("kind", "uniform", *NUMBERS) and (role not in ("crashes", "liars") or rank < HISTORY):
            return role
    name, remark = _parts(title)
    text = re.sub(_EACH_BROADCAST, "", f"{name} {remark}").strip()
    if re.search(r"\b(excl\w*|without)\b", remark) and "size" in _ranks(name):
        return "size"
    is_measure = _MEASURE.search(text) or _NOT_A_COUNT.search(fold(title[:100])) or not _is_plain(title)
    if not is_limit(title) and (is_measure or is_past(title)):
        return None
    if counts_others(title):
        return "size"
    if is_limit(title) and not is_measure and re.search(rf"\b{_FORGERIES}", text):
        return "liars"
    for role, words in (("liars", LIAR_WORDS), ("crashes", CRASH_WORDS)):
        if own_count(title) and not is_measure and re.search(rf"\b({words})\b", text):
            return role
    for role, words in _TELLING.items():
        if re.search(rf"\b({words})\b", text) and not _is_of_another_thing(name, words):
            return role
    if is_measure and (not is_limit(title) or re.search(r"\btap\b", text)):
        return None
    for role, (alone, bounded) in _SUGGESTIVE.items():
        is_bound = bounded and is_limit(title) and re.search(rf"\b({alone}|{bounded})\b", text)
        if role in ("liars", "crashes", "count") and _is_of_another_thing(name, f"{alone}|{bounded}"):
            continue
        if (not is_measure or role == "steps") and (
            is_bound or re.fullmatch(_made_of(alone, _VERSION), text)
        ):
            return role
    return "liars" if not is_measure and re.search(_UNKNOWN_KIND, text) else None


def _is_of_another_thing(name: str, topic: str) -> bool:
    """Such as "Max packet loss" or "Untrusted network": a foreign word, and nothing that is counted."""
    if re.search(rf"\b({_FOR_SURE}|{UNIT}s?|(?=\w+[^s]s\b)({topic}))\b", name):
        return False
    return bool(re.sub(rf"\b({topic}|{_KNOWN})\b", "", name).strip())
