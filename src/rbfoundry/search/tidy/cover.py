"""Writes what one node does with as few triggers as it can find. Knows nothing of the other nodes.

A node's inputs are signals: a sender with a type. When it takes an action is a monotone function of them,
kept as a truth table in an integer: bit x says whether it holds once exactly the inputs in mask x have come.
"""

from collections.abc import Iterable, Iterator
from functools import cache, lru_cache

from rbfoundry.core.protocol import MAX_TESTS, ranks

Table = int
Threshold = tuple[int, int]
"""A count, and the mask of the inputs that it counts."""
Term = tuple[Threshold, ...]


@cache
def _columns(width: int) -> list[Table]:
    """The table of each input alone."""
    everything = (1 << (1 << width)) - 1
    return [everything // ((1 << (1 << index)) + 1) << (1 << index) for index in range(width)]


@lru_cache(maxsize=8192)
def _at_least(width: int, count: int, inputs: int) -> Table:
    if count == 0:
        return (1 << (1 << width)) - 1
    if count > inputs.bit_count():
        return 0
    last = inputs.bit_length() - 1
    rest = inputs ^ 1 << last
    return _at_least(width, count, rest) | _at_least(width, count - 1, rest) & _columns(width)[last]


def table_of(width: int, term: Term) -> Table:
    table = -1
    for count, inputs in term:
        table &= _at_least(width, count, inputs)
    return table


def interchangeable(width: int, table: Table) -> list[int]:
    """The sets of inputs that the function treats alike. Those that it ignores are in none."""
    columns, classes = _columns(width), list[int]()
    for index, column in enumerate(columns):
        if (table & column) >> (1 << index) == table & ~column:
            continue
        for place, members in enumerate(classes):
            first = members.bit_length() - 1
            only_this, only_first = column & ~columns[first], columns[first] & ~column
            if (table & only_this) >> (1 << index) == (table & only_first) >> (1 << first):
                classes[place] |= 1 << index
                break
        else:
            classes.append(1 << index)
    return classes


@lru_cache(maxsize=4096)
def cover(
    width: int, needed: Table, allowed: Table, letters: tuple[int, ...], known: tuple[Term, ...]
) -> tuple[Term, ...]:
    """Terms whose union holds `needed` and lies within `allowed`. A test stays inside one of `letters`.

    `known` terms win a tie, earlier ones first.
    """
    fitting = [
        term
        for term in known
        if not table_of(width, term) & ~allowed
        and all(any(not inputs & ~letter for letter in letters) for _, inputs in term)
    ]
    classes = interchangeable(width, allowed)
    chosen: list[Term] = []
    while left := needed & ~_union(width, chosen):
        least = (left & -left).bit_length() - 1  # No subset of it is left, since subsets are smaller numbers.
        holding = [term for term in fitting if table_of(width, term) >> least & 1]
        holding += _widened(width, least, allowed, letters, classes)
        chosen.append(max(holding, key=lambda term: ((table_of(width, term) & left).bit_count(), -len(term))))
    for term in reversed(chosen.copy()):
        if not needed & ~_union(width, (other for other in chosen if other != term)):
            chosen.remove(term)
    return tuple(chosen)


def _union(width: int, terms: Iterable[Term]) -> Table:
    table = 0
    for term in terms:
        table |= table_of(width, term)
    return table


def _widened(
    width: int, arrived: int, allowed: Table, letters: tuple[int, ...], classes: list[int]
) -> Iterator[Term]:
    """Terms that hold for `arrived`: with a test for each letter, and with one for each class of a letter."""
    for index in ranks(arrived):
        if allowed >> (arrived ^ 1 << index) & 1:
            arrived ^= 1 << index
    finer = [letter & members for letter in letters for members in classes]
    for parts in (letters, finer):
        tests = [((arrived & part).bit_count(), arrived & part) for part in parts if arrived & part]
        for place, (count, inputs) in enumerate(tests):
            others = table_of(width, (*tests[:place], *tests[place + 1 :]))
            for index in ranks(next(letter for letter in letters if letter & inputs) & ~inputs):
                if not others & _at_least(width, count, inputs | 1 << index) & ~allowed:
                    inputs |= 1 << index
            tests[place] = count, inputs
        if parts is letters or len(tests) <= MAX_TESTS:
            yield tuple(sorted(set(tests)))
