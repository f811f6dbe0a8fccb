"""Reads single cells: whole numbers, dates, and failure kinds as engineers write them.

Every word of a failure kind must be known, so "not byzantine" or "crash and restart" is refused, not misread.
"""

import re
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from functools import lru_cache
from typing import Literal

from rbfoundry.fleet.grid import UNCALCULATED, fold

Both = Literal["separately", "together"]


class Unreadable(ValueError):
    """A cell that does not settle its value. The message continues a sentence that starts with the cell."""


class Unsettled(Exception):
    """A group's rows do not settle one of its values, and only a change to the file can."""


UNIT = r"(?:controller|node|device|ied|rtu|plc|relay|unit|member|asset)"
BROADCAST = r"(?:broadcast|bcast|bc|alarm|command|event|incident|trip|alert|delivery|run|fault|operation)"

TICKS = ("yes", "y", "true", "t", "1", "x", "\u2713", "\u2714")
CROSSES = ("no", "n", "false", "f", "0")

_SMALL_NUMBERS = ("zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine", "ten")
_NUMBER_WORDS = {word: number for number, word in enumerate(_SMALL_NUMBERS)} | {"single": 1, "double": 2}
_AROUND_NUMBER = re.compile(
    r"^(?:'|<=|≤|up to|at most|max(?:imum)?\.?|[nf] ?=) ?"
    rf"| ?(?:messages?|msgs?|{UNIT}s?|pcs|ea|off|nos|faults?|failures?|steps?|rounds?|max)"
    rf"(?:\.? ?(?:/|per) ?{BROADCAST})?$"
)
_GROUPED = re.compile(r"[1-9]\d{0,2}(?:([,' \u2019])\d{3})(?:\1\d{3})*(?:\.0+)?|[1-9](?:\.\d{3})+(?:,0+)?")
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
MONTH = rf"(?:{'|'.join(_MONTHS)})(?:uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?"
DATE = (
    r"(?:\b\d{4}[-/.]\d\d?[-/.]\d\d?|\b\d\d?[-/.]\d\d?[-/.]\d\d(?:\d\d)?"
    rf"|\b(?:\d\d?(?:st|nd|rd|th)?[ -]?)?{MONTH}[ -]?(?:\d\d?,? )?\d\d(?:\d\d)?"
    r"|\b(?:19|20)\d\d(?:-?[01]\d(?:[0-3]\d)?)?\b)(?:[ t]\d\d?:\d\d[\d:.+z-]*(?: ?[ap]m)?)?"
)
_DECIMAL = re.compile(r"\+?\d{1,12}(?:[.,]\d{1,12})?(?:e[+-]?\d{1,2})?")


@lru_cache(maxsize=4096)
def whole_number(cell: str) -> int:
    """Reads 90, "90.0", "1,000", "1 000", "max 90 msgs" and "two"."""
    text = _AROUND_NUMBER.sub("", fold(cell))
    _require_result(text)
    if text in _NUMBER_WORDS:
        return _NUMBER_WORDS[text]
    if len(text) <= 24 and _GROUPED.fullmatch(text):
        return int(re.sub(r"\D", "", re.sub(r"[.,]0{1,2}$", "", text)))
    if re.fullmatch(r"\d{2,3}\.\d{3}", text):
        raise Unreadable("could have a decimal point or a thousands point; write plain digits")
    if _DECIMAL.fullmatch(text) and (value := Decimal(text.replace(",", "."))) == value.to_integral_value():
        return int(value)
    raise Unreadable("is not a whole number")


def _require_result(text: str) -> None:
    if text == fold(UNCALCULATED):
        raise Unreadable("is a formula that was not calculated; recalculate the workbook and save it again")


def message_count(cell: str) -> int:
    if re.search(rf"\d ?({UNIT}|pcs|ea|off|nos|fault|failure|step|round)", fold(cell)):
        raise Unreadable("is not a number of messages")
    return whole_number(cell)


def fault_count(cell: str) -> int:
    """A number of failures, which planners also write as a contingency: "N-2"."""
    if fold(cell) in ("none", "no", "nil", "-", "\u2013", "\u2014"):
        return 0
    return whole_number(re.sub(r"^n ?[-\u2013\u2212] ?(?=\d)", "", fold(cell)))


def step_limit(cell: str) -> int | None:
    is_free = re.fullmatch(r"none|null|no limit|unlimited|any|n/a|[-\u2013\u2014]", fold(cell))
    return None if is_free else whole_number(cell)


def delay_limit(cell: str) -> int | None:
    """In milliseconds. A cell such as "1.500" may be in seconds."""
    text = re.sub(r"(?<=[\d ])(ms|msec|milliseconds)$", "", fold(cell)).strip()
    if re.search(r"\d ?[^\W\d]|[.,]\d{3}$", text):
        raise Unreadable("is not plain digits for a number of milliseconds")
    return step_limit(text)


def network_file(cell: str) -> str:
    _require_result(fold(cell))
    if not fold(cell).endswith(".toml"):
        raise Unreadable("is not the name of a network file, which ends in .toml")
    return cell.replace("\\", "/")


def reads(read: Callable[[str], object], cell: str) -> bool:
    try:
        read(cell)
    except Unreadable:
        return False
    return True


@lru_cache(maxsize=16384)
def when(cell: str, today: date) -> Literal["past", "ahead"] | None:
    """None for no date, for a database's zero, and where it depends on the order of day and month."""
    if not re.fullmatch(DATE, text := fold(cell)):
        return None
    text = re.sub(r"[ t]\d\d?:.*", "", text)
    numbers = [int(one) for one in re.findall(r"\d{1,4}", text)]
    if text.isdigit():
        numbers = [int(part) for part in (text[:4], text[4:6], text[6:]) if part]
    year, *rest = numbers if numbers[0] > 99 else (numbers[-1], *numbers[:-1])
    year += 0 if year > 99 else 2000 if year < 70 else 1900
    month = [index for index, name in enumerate(_MONTHS, 1) if name in text]
    orders = [month + rest] if month or numbers[0] > 99 else [rest, rest[::-1]]
    days = [(year, *order) for order in orders if order[:1] <= [12]]
    are_past = {day <= (today.year, today.month, today.day) for day in days}
    if len(are_past) != 1 or year <= 1900 or days[0] in ((today.year,), (today.year, today.month)):
        return None
    return "past" if are_past.pop() else "ahead"


def yes_or_no(cell: str) -> bool:
    if fold(cell) in (*TICKS, "uniform", "required"):
        return True
    if fold(cell) in (*CROSSES, "", "none", "-"):
        return False
    _require_result(fold(cell))
    raise Unreadable("is neither yes nor no")


@dataclass(frozen=True)
class Kind:
    """What a failure-kind cell says: each kind with its count, if given, and how the kinds combine."""

    counts: tuple[tuple[str, int | None], ...]
    both: Both | None = None
    uniform: bool = False
    models: tuple[str, ...] = ()  # in place of the rest, if it names a network's domains

    @property
    def is_counted(self) -> bool:
        return all(count is not None for _, count in self.counts)


_CRASH_WORDS = (
    r"crash(?:es|ed|ing|ers?)?(?: stop)?|fail ?(?:stop|silent)|cft|outages?|dead|offline|down|halts?"
    r"|stop(?:s|ped)?|(?:power|pwr) (?:loss(?:es)?|failures?|cuts?|outages?)|loss of (?:power|supply)"
)
_LIAR_WORDS = (
    r"byzantine|byz|bft|liars?|lying|malicious|compromised?|hacked|hijacked|rogue|arbitrary"
    r"|tamper(?:ed|ing)|forg(?:ed|ery|eries|ing)|spoof(?:ed|ing)|cyber(?: ?attacks?)?"
)
_WORDS = {
    "crash": _CRASH_WORDS,
    "byzantine": f"{_LIAR_WORDS}|conflicting",
    "uniform": "uniform",
    "separately": "or|either|separately",
    "together": r"\+|plus|mixed|together|simultaneous(?:ly)?|at once|at the same time",
    "and": "and|&|both",
    "number": r"(?:n )?\d{1,6}|" + "|".join(_NUMBER_WORDS),
    "filler": r"up to|at most|max|must|tolerates?|toleran(?:t|ce)|survives?|withstands?|only|any|of|with|x|f"
    r"|faults?|faulty|failures?|controllers?|nodes?|devices?|units?|messages?|contingency|delivery"
    r"|msgs?|ctrls?|ctlrs?|ctrlrs?|ieds?|rtus?|plcs?|relays?|devs?|flts?|fails?|tol|maximum|upto"
    r"|send(?:s|ing)?|can|may",
}
_WORD = re.compile("|".join(f"(?P<{name}>(?:{pattern})(?= |$))" for name, pattern in _WORDS.items()))
_INDEFINITE = re.compile(r"\d[.,]\d|(?<![a-z ]) ?-\d|[?>≥%~≈±¬!]|<(?!=)|\d\+ ?\D*$")
_MODEL_SYNTAX = re.compile(
    r"(?:(?:byzantine|crash) ?: ?\d+ ?[,;] ?)+(?:byzantine|crash) ?: ?\d+(?: ?, ?uniform)?"
)


_TERM = r"(?:byzantine|crash|outage):\d{1,6}(?:@[a-z0-9_.-]{1,64})?"
_NETWORK_MODEL = re.compile(rf"{_TERM}(?:,{_TERM})*(?:,uniform)?")


@lru_cache(maxsize=4096)
def failure_kind(cell: str) -> Kind:
    """Reads "crash:3", "Fail-stop", "2 compromised", "3 crashes or 2 liars" and the like."""
    text = fold(cell)
    _require_result(text)
    if "@" in text:
        models = tuple(re.sub(r" ?([:,@]) ?", r"\1", one.replace(";", ",")) for one in text.split(" or "))
        if not all(map(_NETWORK_MODEL.fullmatch, models)):
            raise Unreadable("is not a fault model such as byzantine:1,outage:1@site")
        return Kind((), models=models)
    words = _without_synonyms(_classify(text))
    said = {name for name, _ in words}
    counts = _pair_up([word for word in words if word[0] in ("crash", "byzantine", "number")])
    if not counts:
        raise Unreadable("names no failure kind, such as crash or byzantine")
    both: Both | None = None
    if re.search(r"\bor both\b", text):
        both = "together"
    elif "separately" in said and "together" not in said:
        both = None if re.search(r"(\band|&)\W*or\b|\bor\W*(and\b|&)", text) else "separately"
    elif ("together" in said and "separately" not in said) or _MODEL_SYNTAX.fullmatch(text):
        both = "together"
    return Kind(tuple(sorted(counts.items())), both if len(counts) > 1 else None, "uniform" in said)


def _classify(text: str) -> list[tuple[str, str]]:
    if _INDEFINITE.search(text):
        raise Unreadable("does not give a definite, whole number of failures")
    if len(text) > 200:
        raise Unreadable("is too long for a failure kind")
    rest = " ".join(re.findall(r"\d+|[^\W\d_]+|[^\w\s:,;.()\[\]=/<≤\u2013-]", text))
    words = []
    while rest:
        match = _WORD.match(rest)
        if match is None:
            raise Unreadable(f'has a word that is not known as a failure kind, "{rest.split()[0]}"')
        words.append((str(match.lastgroup), match.group()))
        rest = rest[match.end() :].lstrip()
    return words


def _without_synonyms(words: list[tuple[str, str]]) -> list[tuple[str, str]]:
    """The "or" of "hacked or forged" says nothing of how two kinds combine."""
    names = ["", *(name for name, _ in words), ""]
    return [
        word
        for before, word, after in zip(names, words, names[2:], strict=False)
        if not (word[0] in ("separately", "and") and before == after and after in ("crash", "byzantine"))
    ]


def _pair_up(words: list[tuple[str, str]]) -> dict[str, int | None]:
    """Gives each kind its number. The numbers all come before their kinds, or all after."""
    # Two words for one kind, as in "crash (fail-stop)", count as one.
    words = [
        word for i, word in enumerate(words) if word[0] == "number" or not i or words[i - 1][0] != word[0]
    ]
    kinds = [name for name, _ in words if name != "number"]
    numbers = [whole_number(text.removeprefix("n ")) for name, text in words if name == "number"]
    if len(set(kinds)) == 1 and len(numbers) <= 1:
        return {kinds[0]: numbers[0] if numbers else None}
    if not kinds or not numbers:
        return dict.fromkeys(kinds)
    shape = "".join("#" if name == "number" else "k" for name, _ in words)
    if len(set(kinds)) != 2 or shape not in ("#k#k", "k#k#"):
        raise Unreadable("does not give one number for each failure kind")
    return dict(zip(kinds, numbers, strict=True))


def fault_models(kind: Kind, default: Both | None) -> tuple[str, ...]:
    """The fault models that a fully counted kind asks for, in the notation of `--fault`."""
    parts = [f"{name}:{count}" for name, count in kind.counts if count]
    if not parts:
        raise Unreadable("asks for no failures at all")
    both = kind.both or default
    if len(parts) > 1 and both is None:
        raise Unreadable("does not say whether both kinds strike at once")
    models = parts if both == "separately" else [",".join(parts)]
    if kind.uniform:
        models[-1] += ",uniform"  # the one with the crashes, if there are any
    return tuple(models)
