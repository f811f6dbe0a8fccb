"""Reads the text of a protocol into a `Protocol` for one model. Knows nothing of what the rules do."""

import re
from itertools import islice
from pathlib import Path

from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import (
    MAX_RULES,
    MAX_TESTS,
    MAX_TYPES,
    ORIGIN,
    Action,
    Protocol,
    Role,
    Rule,
    Test,
)
from rbfoundry.language.tokens import Line, SourceError, is_name

MAX_SOURCE = 256 * 1024  # characters
MAX_DEPTH = 32  # of parentheses
MAX_NUMBER = 10**9

_ACTIONS = {action.name.lower(): action for action in Action}
_HEADER = re.compile(r"\s*protocol\s+([A-Za-z][A-Za-z0-9_-]*)")
_NEWLINE = re.compile(r"\r\n?|\n")


def read_source(path: Path | str, limit: int = MAX_SOURCE) -> str:
    """The text of a protocol file, or of another that holds protocols or traces."""
    try:
        with open(path, encoding="utf-8-sig") as file:
            text = file.read(limit + 1)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise InputError(f"{path}: not UTF-8 text; save it as UTF-8") from None
    if len(text) > limit:
        raise InputError(f"{path}: longer than the limit of {limit:,} characters")
    return text


def parse(text: str, model: Faults, *, may_be_signed: bool = True) -> Protocol:
    """The protocol that `text` means under `model`. Raises SourceError, with the line and column.

    A `signed` file is right only where signatures are checked, so what takes texts in for a request
    says whether that request allows one.
    """
    if len(text) > MAX_SOURCE:
        raise SourceError(f"the protocol is longer than the limit of {MAX_SOURCE:,} characters")
    protocol = parse_of_any_length(text, model)
    if protocol.signed and not may_be_signed:
        raise SourceError(
            "the protocol is `signed`, and this takes only protocols that need no signature. "
            "A request takes it if that is signed too, and has liars"
        )
    return protocol


def is_signed(text: str) -> bool:
    """Whether a text that `parse` has accepted is signed. It reads no further than it must."""
    if "signed" not in text:
        return False
    lines = (Line(number, line) for number, line in enumerate(_NEWLINE.split(text), 1))
    return _read_signed(list(islice((line for line in lines if line.token), 1, 2)))


def parse_of_any_length(text: str, model: Faults) -> Protocol:
    """For a text that was printed from a protocol, and may be longer than the file that it came from."""
    numbered = (Line(number, line) for number, line in enumerate(_NEWLINE.split(text), 1))
    lines = [line for line in numbered if line.token]
    if not lines:
        raise SourceError("line 1: the file is empty: expected 'protocol NAME'")
    header = _HEADER.fullmatch(lines[0].text)
    if header is None:
        lines[0].expect("protocol")
        lines[0].fail("expected the protocol's name alone: a letter, then letters, digits, '_' or '-'")
    is_signed = _read_signed(lines[1:])
    body = lines[1 + is_signed :]
    first_rule = next((i for i, line in enumerate(body) if line.token != "role"), len(body))
    reader = _Reader(model)
    roles = reader.read_roles(body[:first_rule])
    for line in body[first_rule:]:
        reader.read_rule(line)
    return Protocol(header[1], model.n, tuple(reader.types), roles, tuple(reader.rules), is_signed)


def _read_signed(lines: list[Line]) -> bool:
    """Whether the first of these lines is `signed`. No role or rule starts with such a word."""
    for index, line in enumerate(lines):
        if line.token == "certified" or (line.token == "signed" and line.tokens[1]):
            line.fail(
                "signed types and certificates are not supported: expected 'signed' alone, or no such line"
            )
        if line.token == "signed" and index:
            line.fail("'signed' must come once, right after the 'protocol' line")
    return bool(lines) and lines[0].token == "signed"


class _Reader:
    def __init__(self, model: Faults) -> None:
        everyone = (1 << model.n) - 1
        self.model = model
        self.sets = {"origin": ORIGIN, "all": everyone, "others": everyone & ~ORIGIN}
        self.types: dict[str, int] = {}
        self.rules: list[Rule] = []

    def read_roles(self, lines: list[Line]) -> tuple[Role, ...]:
        roles = [Role("origin", ORIGIN)]
        if not lines:
            return (*roles, Role("others", self.sets["others"]))
        n, rank = self.model.n, 1
        for line in lines:
            line.expect("role")
            name = line.name("a role's name")
            if name in self.sets:
                line.fail(f"the role {name!r} is declared twice", 1)
            line.expect("=")
            start = line.position
            if line.accept("remaining"):
                size = n - rank
                if line is not lines[-1]:
                    line.fail("only the last role may be 'remaining'", start)
            else:
                size = self._sum(line)
            line.end()
            if not 0 <= size <= n - rank:
                cause = f"the size is {size} {self._when()}: expected 0 to {n - rank}"
                line.fail(cause, start, advice=self._misfit() if size > 0 else "")
            self.sets[name] = ((1 << size) - 1) << rank
            roles.append(Role(name, self.sets[name]))
            rank += size
        if rank != n:
            cause = f"the roles' sizes add up to {rank - 1} {self._when()}: expected n-1 = {n - 1}"
            lines[-1].fail(cause, 3, advice=self._misfit())
        return tuple(roles)

    def read_rule(self, line: Line) -> None:
        if line.token == "role":
            line.fail("role lines must come before the rules")
        if line.token not in ("at", "on"):
            line.unexpected("a rule, which starts with 'at' or 'on'")
        at = self._set(line) if line.accept("at") else None
        line.expect("on")
        tests: list[Test] = []
        if line.accept("broadcast"):
            if at is not None and line.tokens[1:3] != ["origin", "on"]:
                line.fail("'on broadcast' runs at the origin alone: expected 'at origin' or no 'at'", 1)
            at = ORIGIN
        else:
            while not tests or line.accept("and"):
                if len(tests) == MAX_TESTS:
                    line.fail(f"a trigger may have at most {MAX_TESTS} tests")
                tests.append(self._test(line))
        line.expect(":")
        while True:
            if len(self.rules) == MAX_RULES:
                line.fail(f"a protocol may have at most {MAX_RULES} actions")
            self.rules.append(self._action(line, self.sets["all"] if at is None else at, tuple(tests)))
            if not line.accept(","):
                break
        line.end("',' or the end of the line")

    def _test(self, line: Line) -> Test:
        kind = self._type(line)
        line.expect("from")
        counted = line.token and line.token not in self.sets and not is_name(line.token)
        count = self._count(line) if counted else 1
        return Test(kind, count, self._set(line))

    def _action(self, line: Line, at: int, tests: tuple[Test, ...]) -> Rule:
        if line.token not in _ACTIONS:
            line.unexpected("'send', 'relay' or 'deliver'")
        action = _ACTIONS[line.take()]
        if action is Action.DELIVER:
            return Rule(at, tests, action)
        kind = self._type(line)
        line.expect("to")
        neighbours = self._count(line) if line.accept("next") else 0
        return Rule(at, tests, action, kind, self._set(line), neighbours)

    def _type(self, line: Line) -> int:
        kind = self.types.setdefault(line.name("a message type"), len(self.types))
        if kind == MAX_TYPES:
            line.fail(f"a protocol may have at most {MAX_TYPES} message types", line.position - 1)
        return kind

    def _set(self, line: Line) -> int:
        members = 0
        while True:
            name = line.token
            if name not in self.sets:
                known = ", ".join(self.sets)
                if is_name(name):
                    line.fail(f"unknown role {name[:40]!r}: expected one of {known}")
                line.unexpected(f"a role ({known})")
            members |= self.sets[line.take()]
            if not line.accept("+"):
                return members

    def _count(self, line: Line) -> int:
        """`expr of`."""
        start = line.position
        count = self._sum(line)
        line.expect("of")
        if count < 1:
            line.fail(f"the count is {count} {self._when()}: expected 1 or more", start)
        # Every count above n means the same, and so the native code can keep one in a byte.
        return min(count, self.model.n + 1)

    def _sum(self, line: Line, depth: int = 0) -> int:
        value = self._product(line, depth)
        while line.token in ("+", "-"):
            sign = line.take()
            term = self._product(line, depth)
            value += term if sign == "+" else -term
        return value

    def _product(self, line: Line, depth: int) -> int:
        value = self._factor(line, depth)
        while line.token in ("*", "/"):
            sign = line.take()
            start = line.position
            factor = self._factor(line, depth)
            if sign == "/" and factor == 0:
                line.fail(f"division by zero {self._when()}", start)
            value = value * factor if sign == "*" else value // factor
            if abs(value) > MAX_NUMBER:
                line.fail(f"the product is past the limit of {MAX_NUMBER:,}", start)
        return value

    def _factor(self, line: Line, depth: int) -> int:
        token = line.token
        if token.isascii() and token.isdigit():
            if len(token) > 20 or int(token) > MAX_NUMBER:
                line.fail(f"the number is past the limit of {MAX_NUMBER:,}")
            return int(line.take())
        if line.accept("n"):
            return self.model.n
        if token == "f":
            if isinstance(self.model, Adversary):
                line.fail(
                    "a plan for a network cannot use f, since its placements differ in size: write a number"
                )
            line.take()
            return self.model.f
        if token != "(":
            line.unexpected("a number, n, f or '('")
        if depth == MAX_DEPTH:
            line.fail(f"parentheses may be nested at most {MAX_DEPTH} deep")
        line.expect("(")
        value = self._sum(line, depth + 1)
        line.expect(")")
        return value

    def _misfit(self) -> str:
        n, fault = self.model.n, self.model.fault
        if isinstance(self.model, Adversary):
            return f"This plan is written for a network of another size, and this one has {n} nodes."
        return (
            f"This file is written for another group size. To get one for {n} nodes, run "
            f"`rbfoundry search --n {n} --fault {fault} --budget M`, which carries saved protocols to other "
            "sizes. Or give the spare nodes to the last role, with `role NAME = remaining`, and check that."
        )

    def _when(self) -> str:
        and_f = "" if isinstance(self.model, Adversary) else f" and f = {self.model.f}"
        return f"when n = {self.model.n}{and_f}"
