"""The classes of a protocol's nodes, straight from its text, for a reader of many that needs nothing more.

Text in the very layout that the search prints is matched whole, several times faster than it is parsed. Any
other goes to `parse`, which is also this module's naive twin.
"""

import re
from functools import reduce
from operator import or_

from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.protocol import MAX_RULES, MAX_TESTS, MAX_TYPES, ORIGIN, split
from rbfoundry.language.parse import MAX_SOURCE, parse

_TYPE = f"[A-{chr(ord('A') + MAX_TYPES - 1)}]"
_NUMBER = "[1-9][0-9]?"
_SET = "[a-z][a-z0-9+]{1,200}+"
_TEST = f"{_TYPE} from (?:{_NUMBER} of )?+{_SET}"
_ACTION = f"(?:deliver|(?:send|relay) {_TYPE} to (?:next {_NUMBER} of )?+{_SET})"
_TRIGGER = f"(?:on broadcast|(?:at {_SET} )?+on {_TEST}(?: and {_TEST}){{0,{MAX_TESTS - 1}}}+)"
_PRINTED = re.compile(
    f"protocol canonical\n((?:role r{_NUMBER} = {_NUMBER}\n){{0,{MAX_NODES}}}+)"
    f"((?:{_TRIGGER}: {_ACTION}(?:, {_ACTION})*+\n)*+)"
)
_NAMED_SET = re.compile(f"[ \n](?:at|from|of|to) (?!next [0-9])({_SET})")


def classes_in(text: str, model: Model) -> tuple[int, ...]:
    """`parse(text, model).classes()`, with the same errors."""
    return printed_classes(text, model.n) or parse(text, model).classes()


def printed_classes(text: str, n: int) -> tuple[int, ...] | None:
    """None unless the text is plainly right."""
    match = _PRINTED.fullmatch(text) if len(text) <= MAX_SOURCE else None
    if match is None or (rules := match[2]).count("\n") + rules.count(",") > MAX_RULES:
        return None
    try:
        sets = _sets(match[1], n)
        cuts = {sets[name] for name in _NAMED_SET.findall("\n" + rules)}
    except KeyError:
        return None
    return (
        tuple(1 << rank for rank in range(n)) if " to next " in rules else split(sets["all"], {ORIGIN, *cuts})
    )


class _Sets(dict[str, int]):
    def __missing__(self, name: str) -> int:
        if "+" not in name:
            raise KeyError(name)
        return reduce(or_, map(self.__getitem__, name.split("+")))


def _sets(roles: str, n: int) -> _Sets:
    """Raises KeyError unless the roles have names of their own and fill the group."""
    everyone, words, rank = (1 << n) - 1, roles.split(), 1
    sets = _Sets(origin=ORIGIN, all=everyone, others=everyone & ~ORIGIN)
    for name, size in zip(words[1::4], map(int, words[3::4]), strict=True):
        sets[name] = ((1 << size) - 1) << rank
        rank += size
    if words and (rank, len(sets)) != (n, 3 + len(words) // 4):
        raise KeyError(roles)
    return sets
