"""Reads where each of a group's controllers listens, and gives groups and controllers names fit for files."""

import re
import unicodedata
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from hashlib import sha256
from ipaddress import ip_address, ip_interface

from rbfoundry.controller.group import MAX_NAME, Member, split_address
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.cells import Unreadable, Unsettled, reads, whole_number
from rbfoundry.fleet.inventory.reading import Entry
from rbfoundry.fleet.inventory.shapes import NO_NAME
from rbfoundry.fleet.sheets.grid import fold, letter

DEFAULT_PORT = 7600
_LABEL = "[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?"
_HOST_NAME = re.compile(rf"({_LABEL}\.)*(?=[^.]*[a-z]){_LABEL}")
_UNFINISHED = re.compile(r"\d+\.\d+(\.[^.]*){1,2}|(.*\.)?x+|.*\.[a-z]")  # 10.0.2.tbd, xx.xx.xx.xx, t.b.d
_OTHER_ADDRESS = re.compile(r"([0-9a-f]{2}-){5}[0-9a-f]{2}|([0-9a-f]{4}\.){2}[0-9a-f]{4}|(.*\.)?0x[0-9a-f]*")
_WITH_PORT = re.compile(r"(\[.*\]|[^:]*):(\d+)")
_FIRST_OPEN_PORT = 1024
_NO_HOST = re.compile(
    r"dhcp|auto(matic)?|dynamic|static|pending|reserved|spare|planned|later|todo|tb[acd]|na"
)


@lru_cache(maxsize=256)
def file_name(name: str) -> str:
    """Depends on `name` alone, so that it stays the same however the rest of the inventory changes."""
    plain = unicodedata.normalize("NFKD", fold(name)).encode("ascii", "ignore").decode()
    words = "-".join(re.findall(r"[a-z0-9]+", plain))
    if re.fullmatch(r"[a-z0-9]+([ -][a-z0-9]+)*", fold(name)) and len(words) <= MAX_NAME:
        return words
    return f"{words[: MAX_NAME - 9]}-{sha256(fold(name).encode()).hexdigest()[:8]}".lstrip("-")


def read_roster(entries: list[Entry], n: int, shared_port: Callable[[], int | None]) -> tuple[Member, ...]:
    """Raises Unsettled unless each of the `n` controllers has a row and an address of its own.

    `shared_port` gives the one port that the group's rows name.
    """
    members, rows = dict[str, Member](), dict[str, Entry]()
    listed = [entry for entry in entries if entry.fate == "controller"]
    if not listed:
        raise Unsettled("a rollout needs a row for each controller, with its name and its address")
    for role, plural in (("address", "addresses"), ("port", "ports")):
        for table in dict.fromkeys(entry.table for entry in listed):
            columns = table.roles.get(role, [])
            if len(columns) > 1 or (role == "address" and not columns):
                choices = " or ".join(letter(column) for column in columns) or "NAME"
                raise Unsettled(
                    f"say which column has the controllers' {plural}, with --column {role}={choices}"
                )
    # A port on the group's first row, or on a row of the group's own, is for all.
    is_shared = listed[0]["port"] or not any(entry["port"] for entry in listed)
    for entry in listed:
        lacks = not entry["port"] and not re.search(r"^[^:]*:\d+$|\]:", entry["address"])
        if lacks and not is_shared:
            raise Unsettled(
                f"{entry.place()} has no port, and other controllers of its group have one. "
                f"Write {DEFAULT_PORT} there, or the group's port"
            )
        member = _member(entry, str(shared_port() or "") if lacks else entry["port"])
        _require_no_rival(entry, member)
        if members.setdefault(member.name, member) != member:
            raise Unsettled(f'{entry.place()} gives "{entry["controller"]}" a second address')
        rows[member.address] = entry
    if len(members) != n:
        raise Unsettled(
            f"{entries[0].place()}: each of the {n} controllers needs a row with a name of its own"
        )
    _require_reachable({split_address(address)[0]: entry for address, entry in rows.items()})
    return tuple(members.values())


def _require_no_rival(entry: Entry, member: Member) -> None:
    """A second column may give another interface of the device, but a port says where something listens."""
    table = entry.table
    for column, sort in table.sorts.items() if "address" not in table.chosen else ():
        cell = fold(entry.row.cell(column))
        if sort in ("ip", "address", "host") and _WITH_PORT.fullmatch(cell) and cell != member.address:
            raise Unsettled(
                f'{entry.place(column)} gives "{cell[:60]}" where another column gives {member.address}: say '
                "which has the controllers' addresses, with --column address=NAME"
            )


def _require_reachable(hosts: dict[str, Entry]) -> None:
    """What may be an address by itself can be none beside those of the other controllers."""
    is_local = {host: host == "localhost" for host in hosts}
    numeric = set()
    for host in hosts:
        with suppress(ValueError):
            is_local[host] = ip_address(host).is_loopback
            numeric.add(host)
    for host, entry in hosts.items():
        if is_local[host] and not all(is_local.values()):
            raise Unsettled(f'{entry.place()}: the other controllers cannot reach this one at "{host}"')
        title = entry.table.title(entry.table.roles["address"][0]).lower()
        wants_ip = re.search(r"\bip(v[46])?(\b|_|addr)", title) and not re.search("host|name|dns", title)
        is_word = not is_local[host] and host not in numeric and re.fullmatch(r"[\w-]+", host)
        if is_word and (numeric or wants_ip or _NO_HOST.fullmatch(host)):
            raise Unsettled(
                f'{entry.place()}: "{entry["address"][:60]}" reads like a remark, and not like an address. '
                "If it is a host's name, give it with its domain"
            )


def _usable_ip(text: str) -> str:
    """Raises ValueError for an address that no single machine can be called at."""
    interface = ip_interface(text)
    address, network = interface.ip, interface.network
    ends = (network.network_address, network.broadcast_address) if network.num_addresses > 2 else ()
    if address.version == 4:
        unusable = address.packed[0] == 0 or address.is_reserved
    else:
        unusable = address.is_unspecified or address.is_link_local  # It would need each caller's interface.
    if unusable or address.is_multicast or address in ends:
        raise ValueError(text)
    return f"[{address}]" if address.version == 6 else str(address)


def _member(entry: Entry, given: str) -> Member:
    text = fold(entry["address"])
    if NO_NAME.fullmatch(text):
        raise Unsettled(f"{entry.place()} has no address")
    match = _WITH_PORT.fullmatch(text)
    if given and not (reads(whole_number, given) and whole_number(given)):
        raise Unsettled(
            f'{entry.place()}: "{given[:60]}" is no TCP port; pass --column port=none to ignore it'
        )
    host = (match[1] if match else text).strip("[]")
    try:
        ports = {whole_number(port) for port in (match and match[2], given) if port}
        if not _HOST_NAME.fullmatch(host) or _UNFINISHED.fullmatch(host) or _OTHER_ADDRESS.fullmatch(host):
            host = _usable_ip(host)
        (port,) = ports or {DEFAULT_PORT}
        if 0 < port < _FIRST_OPEN_PORT and not match and "port" not in entry.table.chosen:
            raise Unsettled(
                f"{entry.place()}: the port {port} may be a switch's or another service's, and only root can "
                f"listen on it; pass --column port=none, or --column port=NAME if it is meant"
            )
        if port:
            return Member(file_name(entry["controller"]), f"{host}:{port}")
    except (ValueError, Unreadable, InputError):
        pass
    raise Unsettled(f'{entry.place()}: "{entry["address"][:60]}" is not one host or IP address and port')
