"""The comment in which a plan's file states its ranks. Whatever saves or reads one plan goes through here."""

import re
from collections.abc import Sequence

_COMMENT = re.compile(r"#[^\r\n]*")
_NAME = re.compile(r"[\w.-]+")
_RANKS = re.compile(rf"--ranks[ =][^\w\s]?({_NAME.pattern}(?: *, *{_NAME.pattern})+)")


def _statement(source: str, nodes: Sequence[str]) -> slice | None:
    """Where the ranks stand. Once they have named every node, a sentence may end or go on."""
    found = (_RANKS.search(source, *comment.span()) for comment in _COMMENT.finditer(source))
    if not (said := next(filter(None, found), None)):
        return None
    (start, end), left = said.span(1), set(nodes)
    for name in _NAME.finditer(source, start, end):
        if len(left) == 1:
            last = re.compile(rf"{re.escape(left.pop())}(?=\.*(?:$| *, ))").match(source, name.start(), end)
            return slice(start, last.end() if last else end)
        left.discard(name[0])
    return slice(start, end)


def stated_ranks(source: str, nodes: Sequence[str]) -> tuple[str, ...] | None:
    """Those in the first comment that has `--ranks a,b,...`. `nodes` are the network's, in any order."""
    return tuple(_NAME.findall(source[said])) if (said := _statement(source, nodes)) else None


def with_ranks(source: str, ranks: Sequence[str]) -> str:
    """The text of a file that states these ranks, in place of any others."""
    if said := _statement(source, ranks):
        return source[: said.start] + ",".join(ranks) + source[said.stop :]
    return f"# --ranks {','.join(ranks)}\n{source}"


def overridden(source: str, ranks: Sequence[str]) -> list[str]:
    """A remark, if a plan is taken in other ranks than it states."""
    if not ranks or (stated := stated_ranks(source, ranks)) is None or stated == tuple(ranks):
        return []
    return [
        f"the ranks that were given replace those in the plan's comment, which start with {stated[0][:64]}"
    ]
