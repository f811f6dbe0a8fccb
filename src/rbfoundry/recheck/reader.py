"""The re-checker's own reader: protocol text in, rules over ranks out.

A set of nodes is a bit mask over ranks, and a set of pairs is one such mask for each node, side by side in
one integer. The product's parser explains mistakes; this one only refuses them.
"""

import re
from collections.abc import Collection, Iterator
from typing import NamedTuple

MAX_NODES = 32
MAX_TYPES = 16
MAX_RULES = 512
MAX_TESTS = 8
ORIGIN = 1

_LINE_END = re.compile(r"\r\n?|\n")
_HEADER = re.compile(r"protocol\s+[A-Za-z][A-Za-z0-9_-]*")
_TOKEN = re.compile(r"[A-Za-z][A-Za-z0-9_]*|[0-9]+|\S")
_NAME = re.compile(r"(?!(?:protocol|role|remaining|at|on|broadcast|and|from|of|send|relay|to|next|deliver"
                   r"|n|f|origin|all|others)$)[A-Za-z][A-Za-z0-9_]*")  # fmt: skip


class UnreadableError(ValueError):
    """The text or the fault model is outside the language or its limits."""


class Placement(NamedTuple):
    """The liars, all the faulty nodes, whether the crashers' deliveries count, and the cut pairs."""

    liars: int
    faulty: int
    uniform: bool
    cut: int = 0

    @classmethod
    def of(cls, liars: int, faulty: int, uniform: bool, cut: int = 0) -> "Placement":
        """The one way to write it: without a crasher, `uniform` says nothing."""
        return cls(liars, faulty, uniform and liars != faulty, cut)

    @property
    def ignored(self) -> int:
        """The nodes whose deliveries do not count."""
        return self.liars if self.uniform else self.faulty


class Faults(NamedTuple):
    """Any `liars` nodes may lie, and any `crashes` others may crash."""

    liars: int
    crashes: int
    uniform: bool

    @property
    def total(self) -> int:
        return self.liars + self.crashes

    @property
    def cuts(self) -> frozenset[int]:
        """Links fail only on a network."""
        return frozenset()


class Listed(NamedTuple):
    """Only these placements occur. The numbers are the most liars, crashers and faulty nodes of any.

    `cuts` holds the placements' sets of cut pairs, but for the empty one.
    """

    placements: tuple[Placement, ...]
    cuts: frozenset[int]
    liars: int
    crashes: int
    total: int

    @classmethod
    def of(cls, placements: Collection[Placement]) -> "Listed":
        counts = [(one.liars, one.faulty & ~one.liars, one.faulty) for one in placements]
        most = (max(map(int.bit_count, sets)) for sets in zip(*counts, strict=True))
        return cls(tuple(sorted(placements)), frozenset(each.cut for each in placements) - {0}, *most)


class Test(NamedTuple):
    type: str
    threshold: int
    senders: int


class Rule(NamedTuple):
    """One action. No tests means `on broadcast`; `targets[i]` is where node i sends."""

    at: int
    tests: tuple[Test, ...]
    action: str
    type: str = ""
    targets: tuple[int, ...] = ()


def ranks(mask: int) -> Iterator[int]:
    """The members of a set, lowest first."""
    while mask:
        lowest = mask & -mask
        yield lowest.bit_length() - 1
        mask ^= lowest


def pair(node: int, other: int) -> int:
    """The set that holds just this pair, in both directions."""
    return 1 << node * MAX_NODES + other | 1 << other * MAX_NODES + node


def paired_with(pairs: int, node: int) -> int:
    """The nodes that form one of the pairs with this node."""
    return pairs >> node * MAX_NODES & (1 << MAX_NODES) - 1


class _Line:
    """A cursor over one line's tokens."""

    def __init__(self, number: int, text: str, n: int, f: int | None, sets: dict[str, int]) -> None:
        self.number, self.n, self.f, self.sets = number, n, f, sets
        self.tokens = ["", *reversed(_TOKEN.findall(text))]

    def refuse(self, expected: str) -> UnreadableError:
        return UnreadableError(f"line {self.number}: expected {expected}")

    def skip(self, word: str) -> bool:
        if self.tokens[-1] != word:
            return False
        self.tokens.pop()
        return True

    def expect(self, word: str) -> None:
        if not self.skip(word):
            raise self.refuse(repr(word) if word else "the end of the line")

    def name(self) -> str:
        if not _NAME.fullmatch(self.tokens[-1]):
            raise self.refuse("a name")
        return self.tokens.pop()

    def nodes(self) -> int:
        mask = 0
        while True:
            if self.tokens[-1] not in self.sets:
                raise self.refuse("a role")
            mask |= self.sets[self.tokens.pop()]
            if not self.skip("+"):
                return mask

    def expression(self) -> int:
        value = self.term()
        while self.tokens[-1] in ("+", "-"):
            value = value + self.term() if self.tokens.pop() == "+" else value - self.term()
        return value

    def term(self) -> int:
        value = self.factor()
        while self.tokens[-1] in ("*", "/"):
            operator, operand = self.tokens.pop(), self.factor()
            if operator == "/" and operand == 0:
                raise self.refuse("a divisor other than 0")
            value = value * operand if operator == "*" else value // operand
        return value

    def factor(self) -> int:
        token = self.tokens.pop()
        if token == "(":
            value = self.expression()
            self.expect(")")
            return value
        if token == "n":
            return self.n
        if token == "f" and self.f is not None:
            return self.f
        if not (token.isascii() and token.isdigit()):
            raise self.refuse("a number")
        return int(token)

    def count(self) -> int:
        value = self.expression()
        if value < 1:
            raise self.refuse("a count of 1 or more")
        self.expect("of")
        return value

    def test(self) -> Test:
        kind = self.name()
        self.expect("from")
        threshold = 1 if self.tokens[-1] in self.sets else self.count()
        return Test(kind, threshold, self.nodes())

    def action(self, at: int, tests: tuple[Test, ...]) -> Rule:
        if self.skip("deliver"):
            return Rule(at, tests, "deliver")
        action = self.tokens.pop()
        if action not in ("send", "relay"):
            raise self.refuse("send, relay or deliver")
        kind = self.name()
        self.expect("to")
        hops = self.count() if self.skip("next") else 0
        to = self.nodes()
        targets = tuple(_next(node, hops, to) if hops else to for node in range(self.n))
        # A node with nobody to send to takes no step by this rule, and so no lock.
        senders = sum(1 << node for node in ranks(at) if targets[node])
        return Rule(senders, tests, action, kind, targets)

    def rules(self) -> list[Rule]:
        placed = self.tokens[-1] == "at"
        at = self.nodes() if self.skip("at") else self.sets["all"]
        self.expect("on")
        tests: list[Test] = []
        if self.skip("broadcast"):
            if placed and at != ORIGIN:
                raise self.refuse("'on broadcast' at the origin alone")
            at = ORIGIN
        else:
            while not tests or self.skip("and"):
                tests.append(self.test())
        self.expect(":")
        rules: list[Rule] = []
        while not rules or self.skip(","):
            rules.append(self.action(at, tuple(tests)))
        self.expect("")
        return rules


def _next(node: int, hops: int, members: int) -> int:
    ring = [rank for rank in ranks(members) if rank > node] + [rank for rank in ranks(members) if rank < node]
    return sum(1 << rank for rank in ring[:hops])


def _read_roles(lines: list[_Line], n: int, sets: dict[str, int]) -> None:
    first = 1
    for line in lines:
        line.expect("role")
        name = line.name()
        line.expect("=")
        size = n - first if line is lines[-1] and line.skip("remaining") else line.expression()
        line.expect("")
        if name in sets or not 0 <= size <= n - first:
            raise line.refuse("a new role that fits the group")
        sets[name] = ((1 << size) - 1) << first
        first += size
    if lines and first != n:
        raise lines[-1].refuse(f"roles that add up to {n - 1}")


def _code(text: str) -> list[tuple[int, str]]:
    """The lines that hold more than a comment, with their numbers."""
    code = [(number, line.partition("#")[0].strip()) for number, line in enumerate(_LINE_END.split(text), 1)]
    return [(number, line) for number, line in code if line]


def is_signed(text: str) -> bool:
    """Whether each message bears the origin's signature on its value, so that liars cannot make one up."""
    return [line for _, line in _code(text)[1:2]] == ["signed"]


def read(text: str, n: int, faults: Faults | Listed) -> tuple[Rule, ...]:
    """The rules of `text` in a group of `n`, one action each, without those that run nowhere."""
    if not 1 <= n <= MAX_NODES or min(faults.liars, faults.crashes) < 0:
        raise UnreadableError(f"expected 1 to {MAX_NODES} nodes and no negative number of faults")
    code = _code(text)
    if not code or not _HEADER.fullmatch(code[0][1]):
        raise UnreadableError("expected 'protocol NAME' first")
    everyone = (1 << n) - 1
    sets = {"origin": ORIGIN, "all": everyone, "others": everyone - ORIGIN}
    f = None if isinstance(faults, Listed) else faults.total
    lines = [_Line(number, line, n, f, sets) for number, line in code[1 + is_signed(text) :]]
    role_count = sum(line.tokens[-1] == "role" for line in lines)
    try:
        _read_roles(lines[:role_count], n, sets)
        rules = [rule for line in lines[role_count:] for rule in line.rules() if rule.at]
    except UnreadableError:
        raise
    except (RecursionError, ValueError) as error:
        raise UnreadableError("an expression is too large") from error
    types = {rule.type for rule in rules if rule.type} | {test.type for rule in rules for test in rule.tests}
    if len(rules) > MAX_RULES or len(types) > MAX_TYPES or any(len(r.tests) > MAX_TESTS for r in rules):
        raise UnreadableError(
            f"expected at most {MAX_RULES} rules, {MAX_TYPES} types, {MAX_TESTS} tests a rule"
        )
    return tuple(rules)
