"""One line of a protocol file as a stream of tokens, with errors that point at a column."""

import re
import string
from typing import NoReturn

from rbfoundry.core.errors import InputError

KEYWORDS = frozenset(
    {"protocol", "role", "remaining", "at", "on", "broadcast", "and", "from", "of", "send", "relay", "to"}
    | {"next", "deliver", "n", "f", "origin", "all", "others"}
)
_TOKEN = re.compile(r"[A-Za-z][A-Za-z0-9_]*|[0-9]+|\S")
_NAME = re.compile(r"[A-Za-z][A-Za-z0-9_]*")
_LETTERS = frozenset(string.ascii_letters)
_EXCERPT = 100


class SourceError(InputError):
    """A mistake in a protocol file."""


def is_name(word: str) -> bool:
    """Whether `word` may name a role or a type."""
    return word not in KEYWORDS and _NAME.fullmatch(word) is not None


class Line:
    """`token` is the next token, or "" at the end of the line, and `position` is its index."""

    __slots__ = ("number", "position", "text", "token", "tokens")

    def __init__(self, number: int, text: str) -> None:
        self.number = number
        self.text = text.partition("#")[0].rstrip()
        self.tokens: list[str] = _TOKEN.findall(self.text)
        self.tokens.append("")
        self.token, self.position = self.tokens[0], 0

    def take(self) -> str:
        token = self.token
        self.position += 1
        self.token = self.tokens[self.position]
        return token

    def accept(self, word: str) -> bool:
        """Take the next token if it is `word`."""
        return self.token == word and self.take() == word

    def expect(self, word: str) -> None:
        if self.token != word:
            self.unexpected(repr(word))
        self.take()

    def name(self, what: str) -> str:
        if self.token in KEYWORDS:
            self.fail(f"expected {what}, found the reserved word {self.token!r}")
        if self.token[:1] not in _LETTERS:
            self.unexpected(what)
        return self.take()

    def end(self, wanted: str = "the end of the line") -> None:
        if self.token:
            self.unexpected(wanted)

    def unexpected(self, wanted: str) -> NoReturn:
        found = repr(self.token[:40]) if self.token else "the end of the line"
        self.fail(f"expected {wanted}, found {found}")

    def fail(self, cause: str, position: int | None = None, advice: str = "") -> NoReturn:
        """Raise an error at the token with this index, by default the next one."""
        starts = [match.start() for match in _TOKEN.finditer(self.text)] + [len(self.text)]
        column = starts[self.position if position is None else position]
        first = max(0, column - _EXCERPT // 2)
        excerpt = "".join(c if c.isprintable() else " " for c in self.text[first : first + _EXCERPT])
        place = f"    {excerpt}\n    {' ' * (column - first)}^"
        raise SourceError(f"line {self.number}, column {column + 1}: {cause}\n{place}\n{advice}".rstrip())
