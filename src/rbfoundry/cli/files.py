"""Reads the files that several commands take. An error names the file."""

from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from rbfoundry.cli.terminal import printable
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.trace import Trace
from rbfoundry.language.parse import parse, read_source

MAX_TRACE_BYTES = 16 << 20


class Failure(NamedTuple):
    """What a failed `check --json` printed. Nothing in it has been replayed."""

    model: Model
    trace: Trace
    violation: Any


def read_protocol(path: Path | str, model: Model) -> tuple[str, Protocol]:
    text = read_source(path)
    try:
        return text, parse(text, model)
    except InputError as error:
        raise InputError(f"{printable(str(path))}: {error}") from None


def read_failure(path: Path, model: Model | None = None) -> Failure:
    """`model` stands in if the file names none."""
    expected = f"{printable(str(path))}: expected the output of a failed `check --json`"
    try:
        with path.open("rb") as file:
            saved = msgspec.json.decode(file.read(MAX_TRACE_BYTES).decode("utf-8-sig"), type=dict[str, Any])
        if saved.get("trace") is None:
            raise InputError("this has no trace")
        model = msgspec.convert(saved["model"], Model) if "model" in saved else model
        if model is None:
            raise InputError("this has no model")
        return Failure(model, Trace.from_json(saved["trace"]), saved.get("violation"))
    except (OSError, InputError, UnicodeDecodeError, RecursionError, msgspec.DecodeError) as error:
        raise InputError(f"{expected}: {error}") from None
