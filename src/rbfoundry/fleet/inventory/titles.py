"""The closed list of column titles. A title is known only if every one of its words is."""

import re
from functools import lru_cache

from rbfoundry.fleet.inventory.cells import BROADCAST, UNIT
from rbfoundry.fleet.sheets.grid import fold, unstressed

REQUIREMENTS = ("kind", "count", "crashes", "liars", "uniform", "budget", "steps", "network", "delay")
ROLES = ("group", "controller", "size", *REQUIREMENTS, "status", "region", "address", "port", "options")
LINK_TITLES = "From, To, Price and Delay (ms)"

IDENTIFIERS = ("serial", "id", "host", "ip", "address")
"""The sorts of column in which each controller has one value of its own."""
PLACES = ("site", "place")

_LABEL = "id|name|no|number|nr|num|code|tag|ref|identifier|label|key"
_SURVIVE = r"must|toler\w+|surviv\w+|withstand"
_LIMIT = f"max|maximum|most|limits?|cap|bound|allowed|allowance|permitted|required|{_SURVIVE}"
_FAULT = r"failures?|faults?|faulty|failed|threats?"
_COUNTING = rf"{_LIMIT}|{_FAULT}|{UNIT}s?|number|no|nr|num|n|f|count|of|to|at|up|be|simultaneous|concurrent"
_MESSAGES, _EACH = "messages?|msgs?", f"per {BROADCAST}"
_THING = f"{UNIT}|ctrl|equipment|ci|configuration item"
_DATE = "date|dt|of|on|at|year|since|is|flag|\\?"
_IP = "ip|ipv4|ipv6"

_MAKE = "make|maker|manufacturer|mfr|vendor|supplier|brand|(manufacturer )?part"
_RATINGS = (
    "version|(firmware|fw|software|hardware|os)( version| rev| revision)?"
    "|(rated |nominal )?voltage( level)?( kv)?|frequency hz|peak load mw"
)
_POSITION = "(functional )?location|room|rack|panel|cabinet|cubicle|slot|bay|building|floor|feeder|circuit"
_COORDINATES = (
    "(rack )?position( in group)?|post ?code|(postal|zip) code|address|lat(itude)?|long?|longitude|lng"
    "|(point )?[xy]|easting|northing|grid ref(erence)?"
)
_NETWORK = (
    "vlan|subnet|(subnet |net ?)mask|(default )?gateway( ip)?|(scan|poll) rate s|retries|(retry|point) count"
)
_RECORDS = (
    "(purchase |replacement )?(cost|price)( eur| gbp| usd)?|po|(work|purchase) order|path|mod count|timestamp"
    "|end of support|last (contact|backup|test|firmware update)( date)?"
    "|(date |year )?(of )?(last |next )?(created|updated|modified|changed|edited|seen|polled|discovered"
    "|inspect(ed|ion)|maintenance|serviced|review(ed)?|audit|purchased?|manufactured?|warranty)"
    "( expir(y|es|ation)| end| due)?( date| on| at| year)?"
)


def _made_of(*needed: str, may: str) -> re.Pattern[str]:
    """A title that has one word of each of `needed`, and otherwise only words of `may`."""
    has = "".join(rf"(?=(.* )?({words})( |$))" for words in needed)
    return re.compile(rf"{has}(?>({'|'.join((*needed, may))})( |$))+")  # Atomic, as a word may be in two.


def _titled(titles: str) -> re.Pattern[str]:
    """One of `titles`, as in "Model", "Device model" or "Model number"."""
    return re.compile(rf"(({_THING}|sys|site|substation|group|item) )?({titles})( ({_LABEL}))?")


# The first that fits is a title's sort. `headers` decides which column gets a role that several could have.
_SORTS = {
    "group": _made_of(
        "group|grp", may=f"{_LABEL}|broadcast|bcast|rb|rbc|controller|protection|control|alarm|comms?"
    ),
    "numbering": re.compile("number|no|nr|(sr|sl|s) no|(row|item|line|seq)( no| number)?|index|unnamed 0"),
    "name": re.compile("(display )?name|title"),
    "controller": _made_of("controller|ctrl", may=f"{_LABEL}|grid|substation"),
    "device": _made_of(_THING, may=_LABEL),
    "host": re.compile(rf"(({_THING}) )?(host( ?name)?|fqdn|dns name)"),
    "serial": _made_of("serial|sn", may=f"{_THING}|{_LABEL}|manufacturer"),
    "id": re.compile(
        "(record |row |sys |global |object |facility )?id|tag( name| no| number)?|uuid|guid|oid|objectid"
        "|mac( addr(ess)?)?|barcode|inventory (no|number)|imei|iccid|(dnp3?|modbus|asdu) address"
    ),
    "size": re.compile(
        rf"n|(group )?size( n| {UNIT}s)?|((number|no|num|n|count|total"
        rf"|sum) (of )?)?{UNIT}s( (in|per) group| n)?"
        rf"|{UNIT}s? (count|qty|ids|names|list)|(distinct )?count of {UNIT}( ({_LABEL}))?"
    ),
    "quantity": re.compile("qty|quantity"),
    "uniform": _made_of("uniform|uniformity", may=r"delivery|agreement|broadcast|required|is|\?"),
    "crashes": _made_of("crash|crashes|crashed|fail stop", may=_COUNTING),
    "liars": _made_of(
        "byzantine|byz|liars?|lying|malicious|compromised|hacked|forged|spoofed", may=_COUNTING
    ),
    "kind": re.compile(
        _made_of(
            f"{_FAULT}|fail", "kind|type|model|mode|class|assumption|scenario", may=f"{_LIMIT}|of|to|first"
        ).pattern
        + "|failure|fault|threat|kind|(must |to )?(tolerate|survive|withstand)s?"
        + "|requirement|protects? against"
    ),
    "count": re.compile(
        _made_of(f"{_FAULT}|f|tolerance|tolerated", may=_COUNTING).pattern + "|count|how many"
    ),
    "budget": re.compile(
        _made_of(_MESSAGES, f"budget|{_LIMIT}", may=f"{_EACH}|number|no|of|count|total|in").pattern
        + f"|(max |broadcast )?budget( {_EACH})?"
    ),
    "steps": _made_of("steps?|rounds?", f"budget|{_LIMIT}", may=f"{_EACH}|communication|number|no|of"),
    "network": re.compile("(group )?(network|topology)( file| toml)?( name| path)?|links? file"),
    "delay": _made_of(
        "delay|latency", f"budget|{_LIMIT}", "ms|msec|milliseconds", may=f"{_EACH}|delivery|in"
    ),
    "status": _made_of(
        "status|state|life ?cycle(status)?",
        may=f"{_THING}|service|operational|operating|op|hardware|install|installation|deployment|stage|phase"
        "|commissioning|system|user|current|admin",
    ),
    "since": _made_of(
        "active|enabled|in ?service|in use|operational|installed|install|installation"
        "|commissioned|commissioning"
        "|commission|energi[sz]ed|deployed|go live|start ?up|valid from|effective from",
        may=_DATE,
    ),
    "until": _made_of(
        "retired|retirement|decommissioned|decommissioning|decommission|decom|removed|removal"
        "|deleted|disposed"
        "|disposal|archived|inactive|disabled|spare|out of service|valid to|valid until|effective to",
        may=_DATE,
    ),
    "ring": _made_of("cluster|ring|scheme", may=f"{_LABEL}|protection"),
    "site": _made_of("substation|station|site|zone", may=f"{_LABEL}|protection"),
    "place": _made_of(
        "region|area|district|division|territory|plant|depot|city|town|county|country",
        may=f"{_LABEL}|grid|operating|service|planning|maintenance",
    ),
    "ip": re.compile(
        _made_of(_IP, may=f"address|addr|v4|v6|primary|{_THING}|host").pattern + "|endpoint|host port"
    ),
    "address": re.compile(rf"(network )?addr(ess)?|(mgmt|management|wan|lan|scada|ot) ({_IP})( addr(ess)?)?"),
    "port": re.compile(
        r"((tcp|(tcp )?ip|listen(ing|er)?|broadcast|rbfoundry|controller) )?port( number| no| nr)?"
    ),
    "options": re.compile("(node|rbfoundry) options"),
    # The rest give no value. `columns` says which cells are harmless under each.
    "product": _titled(
        "type|class|(sub)?category|role|function|model|product|(short )?desc(ription)?|(comms? )?protocol"
    ),
    "grade": _titled("condition|criticality|priority|warranty status"),
    "person": re.compile(
        "(sys |last )?(created|updated|modified|changed|edited) (by|user)|email( address)?"
        "|(responsible )?(engineer|technician)|responsible( person)?|contact( person| name)?|assigned to"
    ),
    "owner": _titled(
        "owner|(owned|managed|installed) by|tenant|(operating )?company|department|team|org"
        "|(support|assignment) group|(cost|work) cent(re|er)"
    ),
    "describing": _titled("|".join((_MAKE, _RATINGS, _POSITION, _COORDINATES, _NETWORK, _RECORDS))),
}
_NAMING = _titled(f"{_MAKE}|{_POSITION}|(rack )?position")
_GLUED = re.compile(
    "(asset|serial|site|org|group|install|status|change|purchase|replace|warranty|host|device|ip|mac|item"
    "|facility|global|controller|equipment|model)"
    "(num|no|id|date|by|price|cost|expdate|name|type|tag|address)"
)
_AS_ONE = {
    r"^(u|cf)_|__c$|^custom field(?= \()|\(?\b((yyyy|dd|mm)[-/.](mm|dd)[-/.](dd|yyyy)|utc)\b\)?": " ",
    r"\b(y/n|yes/no)\b": "?",
    r"\bs/n\b": "sn",
    "#": " number ",
    "/": " per ",
    r"\be-mail": "email",
    r"\bip ?v([46])(?=addr|\b)": r"ipv\1 ",
    r"\btime zone": "timezone",
}
_QUESTION = (
    r"\b(in )?the group\b|\b(what|which|is|are|there|does|do|should|can|it|have|has|the|this|your)\b|\?"
)


@lru_cache(maxsize=4096)
def title_words(title: str) -> str:
    """ "MsgBudget (max)" is "msg budget max"."""
    text = fold(re.sub(r"(?<=[a-z])(?<!\b[km])(?=[A-Z])", " ", unstressed(title)[:100]))
    for pattern, word in _AS_ONE.items():
        text = re.sub(pattern, word, text)
    if re.match("(what|which|how many) ", text):  # a form's question
        text = re.sub(_QUESTION, "", text.replace("how many", "number of"))
    words = re.findall(r"[^\W_]+|[^\w\s()\[\].,:&'-]", text)
    text = " ".join(" ".join(parts.groups()) if (parts := _GLUED.fullmatch(one)) else one for one in words)
    return re.sub(r"^(change|status|replace) (?=date|by|cost)", "changed ", text).replace("expdate", "expiry")


@lru_cache(maxsize=4096)
def sort_of(title: str) -> str:
    """One of `_SORTS`, or "unknown"."""
    text = title_words(title)
    return next((sort for sort, pattern in _SORTS.items() if pattern.fullmatch(text)), "unknown")


def names_a_place_or_thing(title: str, sort: str) -> bool:
    """Whether a column that is not read says where a row's device stands, what it is, or whose."""
    return sort in (*PLACES, "product", "owner") or (
        sort == "describing" and bool(_NAMING.fullmatch(title_words(title)))
    )
