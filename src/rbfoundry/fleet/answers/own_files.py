"""Tells a report's protocols and plans from files that a person has edited or put among them."""

import json
from collections.abc import Collection
from contextlib import suppress
from hashlib import sha256
from itertools import count
from pathlib import Path

from rbfoundry.system.durable import move, write_file

_RECORD = ".written.json"
"""The digest of each such file as it was written, by its path in the report's folder."""


def write_own(folder: Path, name: str, data: bytes) -> None:
    """A file of that name that no report wrote is moved aside."""
    old = _digest(path := folder / name)
    if old not in ("", sha256(data).hexdigest()) and old != _recorded(folder).get(name):
        names = (path.with_name(f"{path.stem}.before-{number}{path.suffix}") for number in count(1))
        move(path, next(one for one in names if not one.exists()))
    write_file(path, data)


def keep_only(folder: Path, names: Collection[str]) -> None:
    """Records these files as the report's, and deletes an earlier report's others that nobody has edited."""
    for name, digest in _recorded(folder).items():
        if name not in names and _digest(folder / name) == digest:
            (folder / name).unlink()
    write_file(
        folder / _RECORD, json.dumps({name: _digest(folder / name) for name in sorted(names)}).encode()
    )


def _recorded(folder: Path) -> dict[str, str]:
    with suppress(FileNotFoundError, ValueError, TypeError):
        record = dict(json.loads((folder / _RECORD).read_bytes()))
        return {name: its for name, its in record.items() if str(Path(name).parent) in ("plans", "protocols")}
    return {}


def _digest(path: Path) -> str:
    return sha256(path.read_bytes()).hexdigest() if path.is_file() else ""
