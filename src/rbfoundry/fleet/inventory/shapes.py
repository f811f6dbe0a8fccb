"""The shapes of text that are known to be harmless. A text that has none of them is asked about.

A text is taken apart into words and signs, and every one of them must be accounted for. So a word that a
list lacks costs a question, and is never passed over.
"""

import re
from collections.abc import Collection, Sequence
from functools import lru_cache

from rbfoundry.fleet.inventory.cells import DATE, MONTH, UNIT
from rbfoundry.fleet.sheets.grid import fold, word_set

Words = frozenset[str]

PLACEHOLDER = re.compile(r"|n/?a|none|null|nil|nan|\\n|\(blank\)|[-\u2013\u2014]+")
NO_NAME = re.compile(rf"{PLACEHOLDER.pattern}|tb[acd]|unknown|unassigned|\?+|#[a-z/0]+[!?]|#n/a")
IN_SERVICE = re.compile(
    "active|in[ _-]?(service|use|operation|production)|operational|operating|installed|commissioned"
    "|live|online|running|energi[sz]ed|deployed|enabled|production|ok|up|normal|healthy|inst"
)
NOT_IN_SERVICE = re.compile(
    "retired|decom(missioned)?|removed|deleted|disposed|scrapped|withdrawn|dismantled|mothballed|inactive"
    "|spares?|planned|in (stock|storage)|on order|out of service"
    "|not (yet )?(installed|commissioned|in (service|use))"
)

DEVICES = word_set("""
    controller ctrl ctl ctr rtu ied plc relay bcu node device dev unit member gateway gw outstation master
    slave control item
""")
"""Words for a controller."""
PRODUCTS = word_set("""
    abb siemens sel schweitzer schneider ge general vernova hitachi alstom areva eaton cooper rockwell allen
    bradley novatech wago phoenix contact sprecher efacec ingeteam mitsubishi toshiba honeywell emerson
    electric energy laboratories sicam siprotec simatic micom rtac axion relion
    easergy saitel scadapack modicon multilin orion lx smp sprecon controllogix compactlogix
    dnp iec modbus goose mms tcp ip
""")
"""Makers of controllers, their families of products, and protocols."""
SETTING = word_set("""
    substation sub ss station grid site bay feeder fdr transformer busbar bus line circuit panel rack room
    cabinet cubicle kiosk slot building floor house indoor outdoor ring group grp zone cluster scheme region
    area district north south east west northern southern eastern western central upper lower main primary
    secondary first second road rd street st lane avenue hill park bridge cross green valley coast mill kv
    hv mv lv protection automation remote terminal intelligent electronic programmable logic distribution
    cab cct transmission scada ot system cmdb ci nord sud süd ost est ouest the of
""")
"""Words for where a controller stands and what it serves."""
OFFICES = word_set("network operations engineering field services team power support asset management")
_KNOWN = DEVICES | PRODUCTS | SETTING
_SUBJECTS = word_set("""
    broadcast group groups requirements budgets message failure fault tolerance type mode sizes needs and
""")
_OF_DOCUMENTS = word_set("""
    controller controllers assets device devices rtu rtus ied ieds relays nodes members membership equipment
    inventory register list lists listing schedule report export extract overview summary master data sheet
    table fleet groups rings sites substations broadcast reliable requirements configuration settings details
    information alarm signalling telecontrol control database source maximo sap servicenow netbox company
    run date dated time as at on by for from in and end title document doc cover contents annual review issue
    revision rev version status classification confidential internal restricted official sensitive public
    copyright exported generated printed prepared approved checked reviewed issued created updated author
    owner change description name id ip addresses type select choose enter a link links wan
""")
DOCUMENT = (SETTING - {"secondary"}) | OFFICES | _OF_DOCUMENTS
"""Words for a document. Those in `_SUBJECTS` could make a requirement with them, and so do not mix."""

_MONTH = re.compile(MONTH)
_FIXED_FORM = re.compile(  # with 0 for each digit
    r"[0a-f]{2}([:-][0a-f]{2}){5}|[0a-f]{4}(\.[0a-f]{4}){2}"  # MAC addresses
    r"|\{?[0a-f]{8}(-?[0a-f]{4}){3}-?[0a-f]{12}\}?"  # UUIDs
    r"|(0+(\.0+){3}|\[?(?=.*0)[0a-f]*:[0a-f:]*:[0a-f]*\]?)([:/]0+)?"  # IP addresses
    r"|[$€£+]? ?0[0,. ]*( ?([$€£%]|eur|gbp|usd|kv|mw|mva|hz))?"  # amounts
    rf"|(0+[-/.]0+[-/.]0+|(0+[ -])?{MONTH}[ -](0+,? )?0+)([ t]0+:[0:.+z-]+( [ap]m)?( gmt| utc)?)?"  # dates
    r"|[a-z]{1,2}0[0a-z]? 0[a-z]{2}|0+(/0+)+ ?kv"  # a postcode, voltages
)
# A multiple ("x2", "2 RTU") and a contingency ("N-2") are words of their own, which no list has.
_WORD = re.compile(rf"(?<![^\W_])(?:x ?0(?!0)|0 ?x\b)| n-0\b|^0 {UNIT}|[^\W\d_]+|^[.:_-]|[^\w .:-]")
_CODE = re.compile(r"(?<![^\W\d_])(?!x0\b)[a-z]{1,2}(?=0)|(?<=0)(?!x\b)[a-z]{1,2}(?![^\W\d_])|(?<=. )[a-w]$")
_PERSON = r"(?:[A-Z](?:\. ?| )){1,2}[A-Z][a-z][\w'-]*|[A-Z][\w'-]+,? [A-Z]\.|(?:\w+\\)?[a-z]\.[a-z]+"
PERSON = re.compile(_PERSON)
_STAMP = re.compile(
    rf"(?:(?<=ed by)|(?<=run by)|(?<=author)|(?<=owner))[ :|]+(?-i:{_PERSON}|[A-Z][a-z]+ [A-Z][a-z]+|[\w.&]+)"
    rf"|(?<=\d )by (?-i:{_PERSON}|[\w.]+)|(?:(?:mon|tues|wednes|thurs|fri|satur|sun)day)\b|{DATE}"
    r"|\d\d?:\d\d(:\d\d)?( ?[ap]m)?|\b(q[1-4]|fy ?\d+)\b|\b[\d/.]+ ?kv\b|\S+@\S+|^sep=.?$|^#type \S+$"
    r"|\b(doc(ument)?|ref(erence)?)( no| number)?[ .:|]+[a-z]+(-[a-z]+)+-\d+"
    r"|\b(rev(ision)?|version|issue|sheet|table|v)([ .:|]*\d[\d.]*|[ .:|]+[a-z])\b|\bpage \d+( of \d+)?"
    r"|made-up example|last (updated|modified|saved|revised)"
    r"|\(all\)|all rights reserved|(for )?(internal|official) use only|^\*\*\* | \*\*\*$|\xa9",
    re.IGNORECASE,
)
_COMPANY = re.compile(
    r"(?:^|(?<=[-|:\xa9] )|(?<=\d ))[A-Z][A-Za-z]+(?i:(?<!ed)"
    r"( (power|grid|energy|electric(ity)?|utilities|networks|ltd|limited|inc|plc|gmbh)\b)+)"
)
_LONGEST_LABEL = 1000
_ZEROS = str.maketrans("123456789", "0" * 9)


def stem(name: str) -> str:
    """What numbered names have in common: "RTU-12" and "RTU-3" are both "RTU-#"."""
    return re.sub(r"\d+", "#", name)


@lru_cache(maxsize=4096)
def unnumbered(text: str) -> str:
    """With 0 for each digit, so that a long column of codes has few different cells to judge."""
    return text.translate(_ZEROS)


def _spelt(text: str) -> str:
    """With the words of "CamelCase" apart, and a model such as "REF615" under its family's name."""
    text = fold(re.sub(r"(?<=[a-z]{2})(?=[A-Z][a-z]|[A-Z]{3})", " ", unnumbered(text)))
    return re.sub(r"\bre[cdfltx](?=000\b)", "relion", text).replace(" #0", " 0")


@lru_cache(maxsize=8192)
def words(text: str) -> Words:
    """Its words, and its signs other than those that join the parts of a code."""
    return frozenset(_WORD.findall(_spelt(text)))


@lru_cache(maxsize=8192)
def unknown_words(text: str) -> Words:
    """Those that are on no list. The one or two letters of a code such as "R12" are no word."""
    if has_fixed_form(text):
        return Words()
    return Words(_WORD.findall(_CODE.sub(" ", _spelt(text)))) - _KNOWN


def code_letters(text: str) -> Words:
    """Those that `unknown_words` passes over."""
    return Words() if has_fixed_form(text) else Words(_CODE.findall(_spelt(text))) - _KNOWN


def has_fixed_form(text: str) -> bool:
    """Whether it is a date, an amount, an address or an id, and nothing else."""
    return bool(_FIXED_FORM.fullmatch(fold(unnumbered(text))))


def is_device(text: str) -> bool:
    """Whether a text names a controller, as "Bay controller" does and "Panel" and "Relay panel" do not."""
    head, _, rest = text.partition(", ")
    last = re.split(r"[ _]", fold(head))[-1]
    is_named = not words(head).isdisjoint(DEVICES | PRODUCTS) and (last == "system" or last not in SETTING)
    return is_named and words(rest).isdisjoint(DEVICES)


def unexplained(
    cells: Sequence[Words], owners: Sequence[str], may_share: bool = True, has_spaces: bool = True
) -> list[Words]:
    """Takes from each cell's words those that come from its row's own names, and those that all cells have.

    A word that every row has sets no row apart. Several such words are a phrase, which could speak of all.
    """
    shared = Words.intersection(*set(cells)) if may_share and len(cells) > 1 else Words()
    unlisted = shared and _foreign(shared - _KNOWN - OFFICES, owners[0])
    if has_spaces and sum(word.isalpha() and len(word) > 1 for word in unlisted) > 1:
        shared = Words()
    return [_foreign(its - shared, own) for its, own in zip(cells, owners, strict=True)]


@lru_cache(maxsize=8192)
def _foreign(some: Words, owner: str) -> Words:
    """A name may be abbreviated: "ASH", "Ashb" and "ABY" all come from "Ashby"."""

    def is_from(word: str, name: str) -> bool:
        pattern = ".*".join(map(re.escape, word)) if len(word) < 4 else re.escape(word)
        return word == name or (len(word) < 5 and bool(re.match(pattern, name)))

    names = words(owner)
    return Words(word for word in some if not any(is_from(word, name) for name in names))


def is_name(free: Words) -> bool:
    """Whether the words that a name has of its own are at most one, which is no sign and no status."""
    return len(free) < 2 and all(word.isalpha() and not NOT_IN_SERVICE.fullmatch(word) for word in free)


def is_label(text: str, groups: Collection[str] = ()) -> bool:
    """Whether a title or a footer has only words for a document, dates, signatures and a company's name."""
    if len(text) > _LONGEST_LABEL:
        return False
    rest = _STAMP.sub(" ", _COMPANY.sub(" ", text))
    found = re.findall(r"[^\W_]+|[^\w\s.,:;|()&/_\u2013\u2014-]", fold(rest))
    said = {word for word in found if not _MONTH.fullmatch(word)}
    is_known = said <= DOCUMENT or said <= _SUBJECTS
    return is_known and not named_in(text, groups) and not any(map(NOT_IN_SERVICE.fullmatch, words(text)))


def is_footer(text: str) -> bool:
    """Whether a label says that it is one, with a date, a page number or a word such as "exported"."""
    return bool(_STAMP.search(text) or re.search(r"(?i)\wed\b|confidential|internal|end of|source", text))


def named_in(text: str, groups: Collection[str]) -> set[str]:
    text = fold(text)[:300]
    spans = [found.span() for found in re.finditer(r"\w+", text)]
    runs = (text[start:end] for at, (start, _) in enumerate(spans) for _, end in spans[at : at + 5])
    return {run for run in runs if run in groups and not run.isdigit() and len(run) > 1}
