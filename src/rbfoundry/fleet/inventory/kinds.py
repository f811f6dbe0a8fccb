"""Reads a failure kind as engineers write it.

Each word and sign of the cell becomes one symbol, and the grammar must use every symbol. So "not byzantine",
"n/3 liars" and "2 down or sending faulty messages" are asked about, and are not read in part.
"""

import re
from dataclasses import dataclass
from functools import lru_cache
from typing import Literal

from rbfoundry.fleet.inventory.cells import NUMBER_WORDS, Unreadable, fault_count, require_result
from rbfoundry.fleet.sheets.grid import fold

Both = Literal["separately", "together"]


@dataclass(frozen=True)
class Kind:
    """What a failure-kind cell says: each kind with its count, if given, and how the kinds combine."""

    counts: tuple[tuple[str, int | None], ...]
    both: Both | None = None
    uniform: bool = False
    models: tuple[str, ...] = ()  # in place of the rest, if it names a network's domains or cuts

    @property
    def is_counted(self) -> bool:
        return all(count is not None for _, count in self.counts)


_CRASH_WORDS = (
    r"crash(?:es|ed|ing|ers?)?(?: stop)?|fail ?(?:stop|silent)|cft|outages?|dead|offline|down|halts?"
    r"|stop(?:s|ped)?|(?:power|pwr) (?:loss(?:es)?|failures?|cuts?|outages?)|loss of (?:power|supply)"
)
_LIAR_WORDS = (
    r"byzantine|byz|bft|liars?|lies?|lying|malicious|compromised?|hacked|hijacked|rogue|arbitrary"
    r"|tamper(?:ed|ing)|forg(?:ed|ery|eries|ing)|spoof(?:ed|ing)|cyber(?: ?attacks?)?"
)
_SYMBOLS = {
    "C": _CRASH_WORDS,
    "B": f"{_LIAR_WORDS}|conflicting",
    "N": r"n ?- ?(?!1 crashes)\d{1,6}",  # a contingency; the textbooks' "n-1 crashes" are all but one
    "9": r"\d{1,6}|" + "|".join(NUMBER_WORDS),
    "<": "up ?to|at most|max(?:imum)?|<=|≤",
    "v": "must|can|may|tolerates?|tol|survives?|withstands?|only|any",
    "d": "controllers?|nodes?|devices?|units?|ctrls?|ctlrs?|ctrlrs?|ieds?|rtus?|plcs?|relays?|devs?",
    "F": "faults?|faulty|failures?|flts?|fails?|contingency|toleran(?:t|ce)",
    "s": "send(?:s|ing)?",
    "m": "messages?|msgs?",
    "u": "(?:with )?uniform(?: delivery)?",
    "?": "and ?/ ?or|with",
    "o": "or",
    "&": "and|&",
    "p": r"\+|plus",
    "e": "either",
    "b": "both",
    "S": "separately",
    "T": "mixed|together|simultaneous(?:ly)?|at once|at the same time",
    "O": "of",
    ",": "[,;]",
    ":": "[:=]",
    "(": r"[(\[]",
    ")": r"[)\]]",
    **{sign: sign for sign in "xf/-"},
}
_TOKEN = re.compile(  # It ends where its word or number does. An abbreviation may have a full stop.
    f"(?:{'|'.join(f'({words})' for words in _SYMBOLS.values())})"
    r"(?:(?<=[a-z])(?![a-z])(?:\.(?!\d))?|(?<=\d)(?![.,]?\d)|(?<![a-z\d])) ?"
)

# The grammar. A term has one kind, perhaps in several words, and at most one number.
_SYNONYMS = r"K(?:F*[o&/,-]?K)*(?:F*\(K(?:[o/,]?K)*\))?"
_KIND = f"(?:{_SYNONYMS.replace('K', 'C')}|{_SYNONYMS.replace('K', 's?Bm?')})"
_NUMBER = "(?:N|(?:f?<[Ov:]?|<?f:?)?9)"
_NAMED = rf"T?u?[dFv]*(?:(?:F,|d\?)?{_KIND}[dFv]*|\({_KIND}\))"
_ONE_KIND = (
    rf"v*(?:u,?)?(?:{_NUMBER}x?{_NAMED}<?|{_NAMED}(?:[-:,O]?v*x?{_NUMBER}[dF]*<?|\(v*x?{_NUMBER}[dF]*<?\))?)"
)
_UNIFORM = r"(?:[,p&]?u|\(u\))?"
_REQUIREMENT = re.compile(
    rf"v*(?P<before>[ebT]?):?(?P<first>{_ONE_KIND}){_UNIFORM}"
    rf"(?:(?P<joint>,?[o&p?]|[,/])(?P<second>{_ONE_KIND}))?"
    rf"(?P<after>,?(?:[ST]|obT?)|\((?:[ST]|obT?)\))?{_UNIFORM}"
)
_LONGEST = 200
MAY_MEAN_A_SITE = re.compile("outage|power|pwr|supply")
_MODEL_SYNTAX = re.compile(
    r"(?:(?:byzantine|crash) ?: ?\d+ ?[,;] ?)+(?:byzantine|crash) ?: ?\d+(?: ?, ?uniform)?"
)


_TERM = r"(?:byzantine|crash|outage):\d{1,6}(?:@[a-z0-9_.-]{1,64})?"
_NETWORK_MODEL = re.compile(rf"(?:{_TERM}|cut:\d{{1,6}})(?:,(?:{_TERM}|cut:\d{{1,6}}))*(?:,uniform)?")
_SPAN = "(?:fib(?:re|er)|link|circuit|cable)"
_SITE = "(?:whole )?(?:substation|site|station)"
_HOW_MANY = rf"(?:up to |any )?(?P<count>an?|any(?!.*(?:{_SPAN}|{_SITE}|cut|outage)s)|{_SYMBOLS['9']})"
_IN_WORDS = {  # the terms that need a network
    rf"{_HOW_MANY} (?:cut {_SPAN}s?|{_SPAN} cuts?|{_SPAN}s? (?:is |are )?cut)": "cut:{}",
    rf"(?:the )?(?:loss|outage) of {_HOW_MANY} {_SITE}s?": "outage:{}@site",
    rf"{_HOW_MANY} (?:lost {_SITE}s?|{_SITE}s? (?:is |are )?lost|{_SITE} outages?)": "outage:{}@site",
}
_JOINT = re.compile(r"(,? (?:or|and|plus|\+) )")


@lru_cache(maxsize=4096)
def failure_kind(cell: str) -> Kind:
    """Reads "crash:3", "Fail-stop", "2 compromised", "3 crashes or 2 liars" and the like."""
    text = fold(cell)
    require_result(text)
    if len(text) <= _LONGEST and any(map(_network_term, (parts := _JOINT.split(text))[::2])):
        return Kind((), models=_with_nodes(_on_a_network(parts)))
    if "@" in text or re.search(r"(?<!power )(?<!pwr )\bcut ?:", text):
        models = tuple(re.sub(r" ?([:,@]) ?", r"\1", one.replace(";", ",")) for one in text.split(" or "))
        if not all(map(_NETWORK_MODEL.fullmatch, models)):
            raise Unreadable("is not a fault model such as byzantine:1,outage:1@site or crash:1,cut:1")
        return Kind((), models=_with_nodes(models))
    spelled = tuple(text.split(" or "))  # The grammar knows two terms at most.
    if (
        spelled[1:]
        and text.count(":") > 2
        and "outage" not in text
        and all(map(_NETWORK_MODEL.fullmatch, spelled))
    ):
        return Kind((), models=spelled)
    symbols, words = _tokens(text)
    if not re.search("[BC]", symbols):
        raise Unreadable("names no failure kind, such as crash or byzantine")
    if not (parsed := _REQUIREMENT.fullmatch(symbols)):
        raise Unreadable("is not one or two failure kinds, each with a definite, whole number")
    terms = [slice(*parsed.span(name)) for name in ("first", "second") if parsed[name]]
    counts = dict(_term(symbols[term], words[term]) for term in terms)
    if len(counts) < len(terms) or len({count is None for count in counts.values()}) > 1:
        raise Unreadable("does not give one number for each failure kind")
    if not parsed["second"] and "b" in symbols:
        raise Unreadable('says "both" of one failure kind')
    both = "together" if _MODEL_SYNTAX.fullmatch(text) else _both(parsed) if parsed["second"] else None
    return Kind(tuple(sorted(counts.items())), both, "u" in symbols)


def _network_term(text: str) -> str | None:
    """ "A cut fibre" is cut:1, and "loss of one substation" is outage:1@site."""
    for words, term in _IN_WORDS.items():
        if said := re.fullmatch(words, text):
            return term.format(1 if said["count"] in ("a", "an", "any") else fault_count(said["count"]))
    return None


def _on_a_network(parts: list[str]) -> tuple[str, ...]:
    """`parts` has phrases and the joints between them. "And" is read as at once, the stronger reading."""
    phrases, are_apart = [parts[0]], set[bool]()
    for before, joint, after in zip(parts[::2], parts[1::2], parts[2::2], strict=False):
        if _network_term(before) or _network_term(after):
            phrases.append(after)
            are_apart.add("or" in joint)
        else:
            phrases[-1] += joint + after
    each = [(term,) if (term := _network_term(one)) else _counted_models(one) for one in phrases]
    models = tuple(model for some in each for model in some)
    is_uniform = any(model.endswith(",uniform") for model in models)
    # "A plus B or C" may mean "A plus either B or C".
    if False not in are_apart and not any(re.search(r"plus|\+", phrase) for phrase in phrases):
        return tuple(re.sub("(?<=@site)$", ",uniform" * is_uniform, model) for model in models)
    terms = ",".join(model.removesuffix(",uniform") for model in models)
    if True in are_apart or len(models) > len(phrases) or terms.count("cut:") > 1:
        raise Unreadable("does not say which failures the cut or the lost site goes with")
    return (terms + ",uniform" * is_uniform,)


def _counted_models(text: str) -> tuple[str, ...]:
    kind = failure_kind(text)
    if not kind.models and (not kind.is_counted or MAY_MEAN_A_SITE.search(text)):
        raise Unreadable("does not say how many controllers or sites fail besides the cut or the lost site")
    return kind.models or fault_models(kind, None)


def _with_nodes(models: tuple[str, ...]) -> tuple[str, ...]:
    """A network's models must speak of every node, so cuts alone say that no node fails."""
    is_only_cuts = not any(re.search(_TERM, model) for model in models)
    return tuple(f"crash:0,{model}" for model in models) if is_only_cuts else models


def _tokens(text: str) -> tuple[str, list[str]]:
    """A symbol for each word or sign, and the words themselves."""
    if len(text) > _LONGEST:
        raise Unreadable("is too long for a failure kind")
    rest = re.sub(r"(?<=\w)-(?=[a-z])|_", " ", re.sub("[\u2010-\u2014\u2212]", "-", text))
    symbols, words = "", []
    while rest := rest.lstrip():
        if not (match := _TOKEN.match(rest)):
            raise Unreadable(f'has a word that is not known as a failure kind, "{rest.split()[0]}"')
        symbol, word = next(pair for pair in zip(_SYMBOLS, match.groups(), strict=True) if pair[1])
        symbols, rest = symbols + symbol, rest[match.end() :]
        words.append(word)
    return symbols, words


def _term(symbols: str, words: list[str]) -> tuple[str, int | None]:
    if re.fullmatch(".*[9N].*[BC].*[&,][^m]*", symbols):  # "2 crashes and power loss" may be three.
        raise Unreadable("does not give one number for each failure kind")
    number = re.search("[9N]", symbols)
    return "crash" if "C" in symbols else "byzantine", fault_count(words[number.start()]) if number else None


def _both(parsed: re.Match[str]) -> Both | None:
    """How two kinds combine, if all that stands between and around them says the same."""
    if "ob" in (after := parsed["after"] or ""):
        return "together"
    said = {*parsed["before"], *parsed["joint"], *after}
    is_apart, is_together = bool(said & {*"oS"}), bool(said & {*"pT"})
    return None if is_apart == is_together else "separately" if is_apart else "together"


def fault_models(kind: Kind, default: Both | None) -> tuple[str, ...]:
    """The fault models that a fully counted kind asks for, in the notation of `--fault`."""
    parts = [f"{name}:{count}" for name, count in kind.counts if count]
    if not parts:
        raise Unreadable("asks for no failures at all")
    both = kind.both or default
    if len(parts) > 1 and both is None:
        raise Unreadable('does not say whether both kinds strike at once, as "plus" or "or" would')
    models = parts if both == "separately" else [",".join(parts)]
    if kind.uniform:
        models[-1] += ",uniform"  # the one with the crashes, if there are any
    return tuple(models)
