"""Reads the column that gives each controller's options: those of `node`, and what it may broadcast."""

import re

from rbfoundry.controller.group import split_address
from rbfoundry.controller.node.messages import checked_expiry
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.cells import Unsettled
from rbfoundry.fleet.inventory.reading import Entry
from rbfoundry.fleet.sheets.grid import quoted

Options = tuple[tuple[str, str, str], ...]
"""Each is a controller, an option's name and its value."""

_NAME = "(?:--)?(urgent|expire|metrics-token|metrics|prefix)"
_OPTION = re.compile(rf"{_NAME} (\S.*)")
_LIST = re.compile(rf",\s|[\s,|/&+]{_NAME}[ =]|=[\d.]+[\s,|/&+].*=", re.IGNORECASE)
"""A value that holds this is a list that was parted by something other than semicolons."""
_EXPECTED = (
    '"urgent ALARM; expire PULSE=5; prefix set:; metrics HOST:PORT; metrics-token FILE", or "-" for none'
)


def read_options(entries: list[Entry]) -> Options:
    """A blank may be a merged cell, and a limit that was lost would go unnoticed. Raises Unsettled."""
    options = []
    for entry in (one for one in entries if one.fate == "controller" and "options" in one.table.roles):
        cell, (column, *others) = entry["options"], entry.table.roles["options"]
        try:
            own = [] if cell == "-" else list(map(_option, re.split("[;\n]", cell)))
            names = [name for name, _ in own if name not in ("expire", "prefix")]
            if others or len(set(names)) < len(names) or ("metrics" in names) != ("metrics-token" in names):
                raise ValueError
        except ValueError:
            raise Unsettled(
                f"{entry.place(column)} is {quoted(cell)}: expected one column such as {_EXPECTED}"
            ) from None
        options += [(file_name(entry["controller"]), name, value) for name, value in own]
    return tuple(sorted(set(options)))


def _option(text: str) -> tuple[str, str]:
    if not (said := _OPTION.fullmatch(text.strip())) or _LIST.search(said[2]):
        raise ValueError
    if said[1] == "expire":
        checked_expiry(float(said[2][said[2].rindex("=") + 1 :]))
    elif said[1] == "metrics":
        split_address(said[2])
    return said[1], said[2]


def prefixes(options: Options, member: str) -> tuple[bytes, ...] | None:
    """None allows anything."""
    return tuple(value.encode() for *whose, value in options if whose == [member, "prefix"]) or None


def arguments(options: Options, member: str) -> list[str]:
    return [f"--{name}={value}" for whose, name, value in options if whose == member and name != "prefix"]
