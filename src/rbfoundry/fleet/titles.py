"""The closed list of column titles. A title is known only if every one of its words is."""

import re
from functools import lru_cache

from rbfoundry.fleet.cells import BROADCAST, UNIT
from rbfoundry.fleet.grid import fold, word_set

REQUIREMENTS = ("kind", "count", "crashes", "liars", "uniform", "budget", "steps")
ROLES = ("group", "controller", "size", *REQUIREMENTS, "status", "region", "address", "port")

DESCRIBING = word_set("""
    make maker manufacturer mfr mfg vendor supplier brand oem model product series family platform part sku
    firmware fw software sw hardware hw os system version ver revision rev build patch patched cpu ram
    memory serial sn tag barcode uuid guid sys inventory mac vlan subnet netmask mask gateway dns domain
    fqdn switch protocol protocols comms communication communications medium media interface location loc
    room rack panel cabinet cubicle slot shelf bay building floor position feeder circuit street city town
    county country postcode postal zip latitude lat longitude lon lng long gps coordinates easting northing
    elevation timezone voltage kv frequency hz rating mva mw owner owned custodian contact email phone
    telephone engineer technician responsible team department dept company organisation organization org
    tenant operator business assigned assignee assignment managed support supported contractor installer
    author planner cost price purchase purchased acquisition acquired po invoice depreciation currency
    centre center warranty contract licence license eol eos manufactured manufacture construction built age
    created updated modified changed edited timestamp seen discovered discovery scanned polled uptime
    inspection inspected maintenance maint serviced tested calibration calibrated audit audited review
    reviewed checked verified criticality priority condition drawing document url path project dnp dnp3
    modbus asdu iec baud poll polling scan retry retries point points load customers capacity kva mvar
    facility oid objectid global shape cage face enclosure abc sort snapshot export exported extract
    sync synced update inspector contacted manager supervisor fitter crew purdue gis lifetime manuf health
    risk wbs ntp supply
""")
"""Each makes a title one that can only describe."""
_BESIDE_DESCRIBING = word_set("""
    controller device asset equipment node unit ci group site substation name id number no nr num code ref
    key type date dt time year at on by of to in and or per last next due expiry expiration expires end
    until start address addr ip default functional main primary technical work operating level nominal rated
    person mod count item value book net eur usd gbp $ € £ m u years days interval plant grid mgmt
    management port rate s element order server power link score index plan config security service
    description peak served indicator field source planning life useful expected reference region area
    network zone replacement current total first info information details line station mobile capital ot it
    x y
""")
_LABEL = "id|name|no|number|nr|num|code|tag|ref|identifier|label|key"
_SURVIVE = r"must|toler\w+|surviv\w+|withstand"
_LIMIT = f"max|maximum|most|limits?|cap|bound|allowed|allowance|permitted|required|{_SURVIVE}"
_FAULT = r"failures?|faults?|faulty|failed|threats?"
_COUNTING = rf"{_LIMIT}|{_FAULT}|{UNIT}s?|number|no|nr|num|n|f|count|of|to|at|up|be|simultaneous|concurrent"
_MESSAGES, _EACH = "messages?|msgs?", f"per {BROADCAST}"
_THING = f"{UNIT}|ctrl|equipment|ci|configuration item"
_DATE = "date|dt|of|on|at|year|since|is|flag|\\?"
_IP = "ip|ipv4|ipv6"


def _made_of(*needed: str, may: str) -> re.Pattern[str]:
    """A title that has one word of each of `needed`, and otherwise only words of `may`."""
    has = "".join(rf"(?=(.* )?({words})( |$))" for words in needed)
    return re.compile(rf"{has}(({'|'.join((*needed, may))})( |$))+")


# The first that fits is a title's sort. `tables` decides which column gets a role that several could have.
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
    "id": re.compile("(record |row )?id|tag( name| no| number)?|sys id|uuid|guid"),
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
    "site": _made_of("substation|station|site|cluster|ring|zone|scheme", may=f"{_LABEL}|protection"),
    "place": _made_of(
        "region|area|district|division|territory|plant|depot", may=f"{_LABEL}|grid|operating|service"
    ),
    "ip": re.compile(
        _made_of(_IP, may=f"address|addr|v4|v6|primary|{_THING}|host").pattern + "|endpoint|host port"
    ),
    "address": re.compile(rf"(network )?addr(ess)?|(mgmt|management|wan|lan|scada|ot) ({_IP})( addr(ess)?)?"),
    "port": re.compile(
        r"((tcp|(tcp )?ip|listen(ing|er)?|broadcast|rbfoundry|controller) )?port( number| no| nr)?"
    ),
    "type": _made_of(
        "type|class|(sub)?category|role|function|classification|environment",
        may=f"{_THING}|sys|name|object|item",
    ),
    "description": _made_of("description|desc", may=f"{_THING}|short|group|of|technical|object"),
    "describing": re.compile(
        r"(warranty|support|contract|patch|licen[cs]e) status|end of (life|support)( date)?|date"
        "|(installed|commissioned|approved|entered) by|grid ref(erence)?|book value|(site|substation) address"
        "|last backup|date added|(network|security) zone|link type|asset group|work order|order code"
    ),
}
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
    r"\b(what|which|is|are|there|does|do|should|can|it|have|has|the|this|your)\b|\b(in )?the group\b|\?"
)


@lru_cache(maxsize=4096)
def title_words(title: str) -> str:
    """ "MsgBudget (max)" is "msg budget max"."""
    text = fold(re.sub(r"(?<=[a-z])(?<!\b[km])(?=[A-Z])", " ", title[:100]))
    for pattern, word in _AS_ONE.items():
        text = re.sub(pattern, word, text)
    if re.match("(what|which|how many) ", text):  # a form's question
        text = re.sub(
            _QUESTION, "", re.sub(r"\b(in )?the group\b", "", text).replace("how many", "number of")
        )
    words = re.findall(r"[^\W_]+|[^\w\s()\[\].,:&'-]", text)
    text = " ".join(" ".join(parts.groups()) if (parts := _GLUED.fullmatch(one)) else one for one in words)
    return re.sub(r"^(change|status|replace) (?=date|by|cost)", "changed ", text).replace("expdate", "expiry")


@lru_cache(maxsize=4096)
def sort_of(title: str) -> str:
    """One of `_SORTS`, or "unknown"."""
    text = title_words(title)
    words = set(text.split())
    describes = words & DESCRIBING and words <= DESCRIBING | _BESIDE_DESCRIBING
    describes = describes and not re.search(
        r"\b(replacement (?!cost|value)|network (path|url|document))", text
    )
    fits = (sort for sort, pattern in _SORTS.items() if pattern.fullmatch(text))
    return next(fits, "describing" if describes else "unknown")
