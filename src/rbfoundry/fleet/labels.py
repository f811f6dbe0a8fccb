"""The closed lists of words that say nothing of a group, and of those that give a status.

Nothing here works out what a sentence means. A text passes if it is made of these words, names, codes and
dates. Any other text is asked about.
"""

import re
from collections.abc import Collection
from functools import lru_cache

from rbfoundry.fleet.cells import DATE, UNIT
from rbfoundry.fleet.grid import fold, word_set
from rbfoundry.fleet.titles import DESCRIBING

PLACEHOLDER = re.compile(r"|n/?a|none|null|nil|nan|\\n|\(blank\)|[-\u2013\u2014]+")
NO_NAME = re.compile(rf"{PLACEHOLDER.pattern}|tb[acd]|unknown|unassigned|\?+|#.*[!?]|#n/a")
IN_SERVICE = re.compile(
    "active|in[ _-]?(service|use|operation|production)|operational|operating|installed"
    "|commissioned|live|online"
    "|running|energi[sz]ed|deployed|enabled|production|ok|up|normal|healthy|inst"
)
NOT_IN_SERVICE = re.compile(
    "retired|decom(missioned)?|removed|deleted|disposed|scrapped|withdrawn|dismantled"
    "|mothballed|inactive|spare"
    "|planned|in (stock|storage)|on order|out of service|not (yet )?(installed|commissioned|in (service|use))"
)
EQUIPMENT = word_set("""
    controller controllers ctrl ctl rtu ied plc relay bcu node device unit member remote terminal
    intelligent electronic programmable logic protection control automation substation station grid bay
    feeder transformer busbar bus bar line incomer coupler section breaker capacitor bank reactor
    distribution transmission primary secondary main backup master slave leader follower scada ot system kv
    hv mv lv north south east west panel rack room cabinet hardware equipment asset item field smart digital
    numerical overcurrent differential distance recloser regulator voltage outstation gateway production at
    for of the in and abb siemens sel schneider ge hitachi alstom areva eaton rockwell novatech electric
    energy sicam siprotec micom rtac relion
""")
_DOCUMENT = word_set("""
    inventory register list listing schedule report export extract overview summary master data sheet table
    fleet assets devices nodes rtus ieds relays group groups broadcast broadcasts reliable sites substations
    requirements requirement configuration config settings details identification identity information
    network region regional area district zone division power energy electric electricity utility
    engineering operations issue run database cmdb erp date dated time as on by from to with a title subject
    doc ref reference no number page public commercial use classification final addresses ips status alarm
    alarms signalling telecontrol teleprotection scheme schemes deployment rollout installed service active
    live main complete full current annual quarterly monthly made up example user choose select pick enter
    please cover contents name id
""")
_OF_A_FOOTER = re.compile(
    r"\b(exported|generated|printed|prepared|approved|checked|reviewed|issued|produced"
    r"|extracted|saved|compiled"
    r"|published|updated|created|author|confidential|internal|restricted|official"
    r"|sensitive|confidence|copyright"
    r"|end of \w+|(source|owner|contact)(?= ?[:|]))\b|\xa9",
    re.IGNORECASE,
)
_SUBJECTS = word_set("budget budgets message messages failure failures fault faults tolerance size sizes")
# These stop a text from passing for a name, even in capitals. They can only add questions.
_ALARMING = re.compile(
    r"retir\w*|decom\w*|remov\w*|delet\w*|dispos\w*|scrap\w*|withdr\w*|dismantl\w*"
    r"|mothball\w*|inactive|spares?"
    r"|planned|proposed|future|pending|awaiting|obsolete|replac\w*|supersed\w*|moved|transferr\w*|relocat\w*"
    r"|returned|sold|stolen|destroyed|gone|closed|cancell?ed|abandoned|disused|unused|disabled|disconnected"
    r"|faulty|failed|offline|duplicate|dup|dummy|virtual|simulat\w*|uninstall\w*|vacant|rma|oos|missing"
    r"|stock|stores?|storage|warehouse|workshop|depot|lab|bench|training|test|standby"
    r"|redundant|pairs?|dual|twin"
    r"|ups|switch|router|firewall|printer|camera|clock|modem|battery|charger|hmi"
    r"|workstation|laptop|dead|repair\w*"
    r"|byzantine|bft|liars?|lying|crash\w*|compromis\w*|malicious|hack\w*|forg(ed|ery"
    r"|eries)|attack\w*|hostile"
    r"|untrusted|uniform|surviv\w*|tolerat\w*|withstand|budgets?|latency|delay|deadline|must|shall|should|not"
)
_OF_A_SENTENCE = re.compile(
    r"all|each|every|per|also|except\w*|only|plus|more|less|extra|add\w*|(ex|in)clud\w*|is"
    r"|are|was|has|have|will"
    r"|now|but|see|note|one|two|three|four|five|double\w*|hal[fv]\w*|thousands?|hundreds?"
    r"|steps?|rounds?|old|new"
    r"|archive\w*|previous|former|copy|draft|template|sample|filter\w*|partial|truncated|first|top|legend|key"
    r"|red|grey|gray|yellow|green|blue|orange|amber|italics?|bold|shaded|highlighted|out"
    r"|without|omit\w*|void|hourly|daily|max|maximum"
)
_STAMP = re.compile(
    rf"{DATE}|\d\d?:\d\d(:\d\d)?( ?[ap]m)?|\b(19|20)\d\d([/-]\d\d)?\b|\S+@\S+|https?://\S+"
    rf"|^sep=.?$|^#type \S+$"
    r"|\b(rev(ision)?|version|issue|page|no|v)(\W{0,3}\d[\d.]*|\W{1,3}[a-z])\b( of \d+)?|\b[\d/.]+ ?kv\b"
    r"|(?-i:\b[A-Z]\. ?[A-Z][a-z]+)|\(all\)|all (regions|areas|sites|substations)\b"
    r"|(?<=\d\d |ed )by (?-i:[a-z])[\w.]+( v?\d+\.[\d.]+)?"
    r"|all rights reserved|(internal|official) use only|\biec ?\d+",
    re.IGNORECASE,
)
_A_ROOM = re.compile(r"\w+ (room|house|yard|road|lane|street|valley|tower)\b")
_SEVERAL = re.compile(rf"(?<![\w-])(\d ?[x\xd7]|[x\xd7] ?\d|\d+ (?i:{UNIT})s)(?![\w.-])")
_DIGITS, _ZEROS = re.compile(r"\d+"), str.maketrans("123456789", "0" * 9)


def words(text: str) -> list[str]:
    return re.findall(r"[^\W\d_]+", fold(text))


def stem(name: str) -> str:
    """What numbered names have in common: "RTU-12" and "RTU-3" are both "RTU-#"."""
    return _DIGITS.sub("#", name)


def unnumbered(text: str) -> str:
    """With 0 for each digit, so that a long column of codes has few different cells to judge."""
    return text.translate(_ZEROS)


@lru_cache(maxsize=4096)
def _is_alarming(word: str) -> bool:
    return bool(_ALARMING.fullmatch(word))


def is_name(text: str, own: Collection[str] = ()) -> bool:
    """Whether a cell is a name, a code or a date, and no remark. `own` are words that are its by right."""
    if not re.search(r"[^\W\d]{3}|\dx|x ?\d|\xd7", text):
        return True
    alarms = [word for word in words(_A_ROOM.sub("", fold(text))) if _is_alarming(word) and word not in own]
    if alarms or _SEVERAL.search(text):
        return False
    parts = re.sub(r"(?i)\b(old|new)\b|,", " ", text).split()
    prose = [
        one for one in parts if one.isalpha() and (one.islower() or _OF_A_SENTENCE.fullmatch(one.lower()))
    ]
    prose = [
        one for one in prose if one.lower() not in own and one not in EQUIPMENT and one not in DESCRIBING
    ]
    is_of_a_sentence = len(parts) > 1 and any(
        one.islower() and _OF_A_SENTENCE.fullmatch(one) for one in prose
    )
    return not is_of_a_sentence and (len(parts) < 3 or len(prose) < 2)


def is_equipment(text: str, own: Collection[str] = ()) -> bool:
    """Whether a description or a type has only words for a controller and its place, and codes."""
    plain = re.sub(r"\b(?!x\d|\d+x\b)[\w-]*\d[\w-]*", " ", fold(text))
    known = all(word in EQUIPMENT or word in own or len(word) == 1 for word in words(plain))
    is_list = re.search(rf"\+|(\d|\b[a-z]|main|primary) (and|&) |^\d {UNIT}", fold(text))
    return known and not is_list and is_name(text, {*own, *EQUIPMENT})


def is_label(text: str, groups: Collection[str], stems: Collection[str], most_names: int = 6) -> bool:
    """Whether a title or a footer has only words for a document, dates, codes and a few capitalised names.

    `groups` are the groups' folded names, and `stems` those of the controllers'.
    """
    rest = _OF_A_FOOTER.sub(" ", _STAMP.sub(" ", text)).replace("***", " ")
    if len(rest) > 300 or re.search(r"[=<>%*+?!\u2264\u2265]", rest):
        return False
    names, has_subject, own = 0, False, words(" ".join(named_in(text, groups)))
    for token in re.findall(r"[^\W_]+(?:[-_./]\w+)*", rest.replace("'s ", " ")):
        if any(map(str.isdigit, token)):  # a code, unless it may be a count or a controller
            is_count = re.fullmatch(r"[\d.,/-]+[kx]?|[nfx]-?\d+", fold(token))
            if fold(token) in groups:
                continue
            if is_count or has_subject or stem(fold(token)) in stems or not is_name(token):
                return False
            continue
        for word in re.findall(r"[^\W_]+", token):
            lower = word.lower()
            has_subject |= lower in _SUBJECTS
            if lower in _DOCUMENT or lower in EQUIPMENT or lower in DESCRIBING or lower in _SUBJECTS:
                continue
            if word.islower() or has_subject or _is_alarming(lower) or _OF_A_SENTENCE.fullmatch(lower):
                return False
            names += lower not in own
    in_brackets = " ".join(re.findall(r"\((.*?)\)", rest))
    if in_brackets and most_names and not is_label(in_brackets, groups, stems, 0):
        return False
    return names <= (0 if own else most_names)


def is_footer(text: str) -> bool:
    """Whether a label says that it is one, with a date, a page number or a word such as "exported"."""
    return bool(_OF_A_FOOTER.search(text) or _STAMP.search(re.sub(r"\w+-\w*\d{4}\b(?!-)", "", text)))


def named_in(text: str, groups: Collection[str]) -> set[str]:
    text = fold(text)[:300]
    spans = [found.span() for found in re.finditer(r"\w+", text)]
    runs = (text[start:end] for at, (start, _) in enumerate(spans) for _, end in spans[at : at + 5])
    return {run for run in runs if run in groups and not run.isdigit() and len(run) > 1}
