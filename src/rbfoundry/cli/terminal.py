"""Plain output for a terminal. Text that came from a user or a file cannot carry control codes through it."""

import json
import shutil
import sys
import textwrap
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager

import click
import msgspec

_WIDEST = 110


def printable(text: str) -> str:
    if text.isprintable():
        return text
    return "".join(c if c.isprintable() or c in "\u200c\u200d" else " " for c in text)


def print_json(value: object) -> None:
    """One line, in ASCII."""
    click.echo(json.dumps(msgspec.to_builtins(value)))


@contextmanager
def status_line() -> Iterator[Callable[[object], None]]:
    """A line on standard error that each call overwrites. It shows only on a terminal."""

    def show(status: object) -> None:
        if sys.stderr.isatty():
            text = printable(str(status))[: _columns(80) - 1]
            click.echo(f"\r\x1b[K{text}", nl=False, err=True)

    try:
        yield show
    finally:
        show("")


def _columns(otherwise: int) -> int:
    return shutil.get_terminal_size((otherwise, 24)).columns


def heading(text: str) -> None:
    click.secho(f"{printable(text)}\n", bold=True)


def listing(source: str) -> None:
    click.echo("".join(f"    {printable(line)}\n" for line in source.splitlines()))


def paragraph(text: str, marker: str = "") -> None:
    width = min(_WIDEST, _columns(_WIDEST))
    lines = textwrap.wrap(
        printable(text),
        width,
        initial_indent=marker,
        subsequent_indent=" " * len(marker),
        break_on_hyphens=False,
        break_long_words=False,
    )
    click.echo("\n".join(lines) + "\n" * text.endswith("\n"))


def bullets(title: str, items: Iterable[str]) -> None:
    click.secho(f"  {title}", bold=True)
    for item in items:
        paragraph(item, "  - ")
    click.echo()


def table(titles: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Aligned columns, with numbers to the right. No cell is ever cut or wrapped."""
    columns = [_aligned(column) for column in zip(titles, *rows, strict=True)]
    head, *lines = ("  ".join(cells).rstrip() for cells in zip(*columns, strict=True))
    click.secho(head, bold=True)
    if lines:
        click.echo("\n".join(lines))


def _aligned(column: Sequence[object]) -> list[str]:
    texts = ["-" if cell is None else printable(str(cell)) for cell in column]
    lengths = [len(text) if text.isascii() else _cell_len(text) for text in texts]
    width, pad = max(lengths), str.rjust if any(isinstance(c, int | float) for c in column) else str.ljust
    return [pad(text, width + len(text) - length) for text, length in zip(texts, lengths, strict=True)]


def _cell_len(text: str) -> int:
    from rich.cells import cell_len  # Few tables have anything but ASCII.

    return cell_len(text)
