"""Reads and writes the small JSON files that a controller starts from. Knows nothing of their meaning."""

import json
from pathlib import Path
from typing import TypeVar

import msgspec

from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import write_file
from rbfoundry.system.json_fields import require_distinct_fields

FORMAT = 1
MAX_FILE_BYTES = 64 << 20

Content = TypeVar("Content")


def read_bytes(path: Path, what: str, limit: int = MAX_FILE_BYTES) -> bytes:
    try:
        with path.open("rb") as file:
            data = file.read(limit + 1)
    except OSError as error:
        raise InputError(f"{path}: cannot read {what}: {error.strerror}") from None
    if len(data) > limit:
        raise InputError(f"{path}: expected {what} of at most {limit >> 20} MiB")
    return data


def read_text(path: Path, what: str) -> str:
    """An editor may have saved it with a byte order mark, or as UTF-16."""
    data = read_bytes(path, what)
    try:
        return data.decode(json.detect_encoding(data))
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: expected {what}: {error}") from None


def read_json(path: Path, kind: type[Content], what: str) -> Content:
    text = read_text(path, what)
    try:
        content = msgspec.json.decode(text, type=kind)
        require_distinct_fields(text)
    except (msgspec.DecodeError, InputError, RecursionError) as error:
        raise InputError(f"{path}: expected {what}: {error}") from None
    return content


class _Versioned(msgspec.Struct):
    format: int
    groups: object = None  # Only a rollout's status key has them.


def format_of(path: Path, what: str) -> int:
    return read_json(path, _Versioned, what).format


def read_current(path: Path, kind: type[Content], what: str, current: int) -> Content:
    """Read a group file or a key file, whose format 1 no node can run any more."""
    version = format_of(path, what)
    if version == 1 and read_json(path, _Versioned, what).groups is not None:
        raise InputError(f"{path} is a rollout's status key: expected {what}")
    if version == 1:
        raise InputError(
            f"{path} is from rbfoundry 0.5.0 or earlier: expected {what} of this release. "
            "Make new files with `rbfoundry keys FOLDER --after OLD/group.json --archive FILE`"
        )
    if version != current:
        raise InputError(f"{path}: the format version is {version}: expected {current}")
    return read_json(path, kind, what)


def pretty(content: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(content)) + b"\n"


def write_json(path: Path, content: object, *, secret: bool = False) -> None:
    write_new(path, pretty(content), secret=secret)


def write_new(path: Path, data: bytes, *, secret: bool = False) -> None:
    """Write a file that must not exist yet: keys that are overwritten cannot be got back."""
    try:
        write_file(path, data, secret=secret, replace=False)
    except OSError as error:
        raise InputError(f"{path}: cannot write a new file there: {error.strerror}") from None


def check_format(version: int) -> None:
    if version != FORMAT:
        raise InputError(f"the format version is {version}: expected {FORMAT}")
