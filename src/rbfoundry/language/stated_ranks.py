"""The comment in which a plan's file states its ranks. Whatever saves or reads one plan goes through here."""

import re
from collections.abc import Sequence

_COMMENT = re.compile(r"#[^\r\n]*")
_RANKS = re.compile(r"""--ranks[ =]["']?([^\s,"']+(?: *, *[^\s,"']+)+)""")


def _statement(source: str) -> re.Match[str] | None:
    found = (_RANKS.search(source, *comment.span()) for comment in _COMMENT.finditer(source))
    return next(filter(None, found), None)


def stated_ranks(source: str) -> tuple[str, ...] | None:
    """Those in the first comment that has `--ranks a,b,...`."""
    return tuple(map(str.strip, said[1].split(","))) if (said := _statement(source)) else None


def with_ranks(source: str, ranks: Sequence[str]) -> str:
    """The text of a file that states these ranks, in place of any others."""
    if said := _statement(source):
        return source[: said.start(1)] + ",".join(ranks) + source[said.end(1) :]
    return f"# --ranks {','.join(ranks)}\n{source}"


def overridden(source: str, ranks: Sequence[str]) -> list[str]:
    """A remark, if a plan is taken in other ranks than it states."""
    if not ranks or (stated := stated_ranks(source)) is None or stated == tuple(ranks):
        return []
    return [
        f"the ranks that were given replace those in the plan's comment, which start with {stated[0][:64]}"
    ]
