"""Reads where each of a group's controllers listens, and gives groups and controllers names fit for files."""

import re
import unicodedata
from hashlib import sha256
from ipaddress import ip_interface

from rbfoundry.controller.group import MAX_NAME, Member
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.cells import Unreadable, whole_number
from rbfoundry.fleet.columns import letter
from rbfoundry.fleet.entries import NO_NAME, Entry, Unsettled
from rbfoundry.fleet.sheets import fold

DEFAULT_PORT = 7600
_HOST_NAME = re.compile(r"(?=.*[a-z])[a-z0-9]([a-z0-9.-]*[a-z0-9])?")


def file_name(name: str) -> str:
    """Depends on `name` alone, so that it stays the same however the rest of the inventory changes."""
    plain = unicodedata.normalize("NFKD", fold(name)).encode("ascii", "ignore").decode()
    words = "-".join(re.findall(r"[a-z0-9]+", plain))
    if re.fullmatch(r"[a-z0-9]+([ -][a-z0-9]+)*", fold(name)) and len(words) <= MAX_NAME:
        return words
    return f"{words[: MAX_NAME - 9]}-{sha256(fold(name).encode()).hexdigest()[:8]}".lstrip("-")


def read_roster(entries: list[Entry], n: int) -> tuple[Member, ...]:
    """Raises Unsettled unless each of the `n` controllers has a row and an address of its own."""
    layout, members = entries[0].layout, dict[str, Member]()
    columns = layout.candidates.get("address", [])
    if not entries[0].has_column("controller"):
        raise Unsettled("a rollout needs a row for each controller, with its name and its address")
    if len(columns) != 1:
        choices = " or ".join(letter(column) for column in columns) or "NAME"
        raise Unsettled(f"say which column has the controllers' addresses, with --column address={choices}")
    for entry in entries:
        if entry["controller"] and not entry.is_heading:
            member = _member(entry)
            if members.setdefault(member.name, member) != member:
                raise Unsettled(f'{entry.place} gives "{entry["controller"]}" a second address')
    if len(members) != n:
        raise Unsettled(f"{entries[0].place}: each of the {n} controllers needs a row with a name of its own")
    return tuple(members.values())


def _member(entry: Entry) -> Member:
    text = fold(entry["address"])
    if NO_NAME.fullmatch(text):
        raise Unsettled(f"{entry.place} has no address")
    match = re.fullmatch(r"(\[.*\]|[^:]*):(\d+)", text)
    host = (match[1] if match else text).strip("[]")
    try:
        ports = {whole_number(port) for port in (match and match[2], entry["port"]) if port}
        if not _HOST_NAME.fullmatch(host):
            address = ip_interface(host).ip
            host = f"[{address}]" if address.version == 6 else str(address)
        (port,) = ports or {DEFAULT_PORT}
        if port:
            return Member(file_name(entry["controller"]), f"{host}:{port}")
    except (ValueError, Unreadable, InputError):
        pass
    raise Unsettled(f'{entry.place}: "{entry["address"][:60]}" is not one host or IP address and port')
