"""A study as it is sent to a coordinator."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import fields
from math import inf
from pathlib import Path
from typing import Any

from msgspec import Struct

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import MAX_CIRCUITS, MAX_FIGURE, parse_network
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.fleet.inventory.questions import load_answers
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory
from rbfoundry.study.designs import Design
from rbfoundry.study.running import designs_in

MOST_RENT_DECIMALS = 30


class StudyQuestion(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """It has `groups`, or a `workbook` with the text of its `mapping` file and whether it is `signed`.

    The ledger stores it as JSON, so a new field needs a default.
    """

    groups: tuple[Design, ...] = ()
    workbook: bytes = b""
    mapping: str = ""
    signed: bool = False
    what_ifs: tuple[str, ...] = ()
    seconds: float | None = None
    label: str = ""


def require_savable(question: StudyQuestion, sent: dict[str, Any]) -> None:
    """The tests that take no time. `sent` is the body as plain JSON, since decoding a Link drops fields."""
    api.require_within("seconds", question.seconds, 0, api.MAX_SECONDS)
    api.require_within("the label's length", len(question.label), 0, api.MAX_LABEL)
    named = {name for group in sent.get("groups", ()) for link in group.get("links", ()) for name in link}
    known = [field.name for field in fields(Link)]
    for name in sorted(named.difference(known)):
        raise InputError(f"a link has the unknown field {name[:80]!r}: expected some of {', '.join(known)}")


def designs_of(question: StudyQuestion) -> tuple[list[Design], list[str]]:
    """With notes on the groups that are left out. Raises InputError."""
    if bool(question.groups) == bool(question.workbook) or (question.groups and question.signed):
        raise InputError("expected either a workbook, or groups that each say whether they are signed")
    if len({group.name for group in question.groups}) < len(question.groups):
        raise InputError("two groups have the same name")
    if question.groups:
        return list(map(_checked, question.groups)), []
    with _in_memory(question.mapping.encode(), "the mapping file") as mapping:
        options = ReadOptions(answers=load_answers(mapping))
    with _in_memory(question.workbook, question.label or "the workbook") as workbook:
        return designs_in(read_inventory(workbook, options, alone=True), question.signed)


@contextmanager
def _in_memory(content: bytes, name: str) -> Iterator[Path]:
    """A file that errors call by this `name`. However its process ends, it leaves nothing on a disk."""
    with open(os.memfd_create("study"), "wb") as file:
        file.write(content)
        file.flush()
        path = Path(f"/dev/fd/{file.fileno()}")
        try:
            yield path
        except InputError as error:
            said = str(error)
            raise InputError(
                said.replace(str(path), name) if str(path) in said else f"{name}: {said}"
            ) from None


def _checked(design: Design) -> Design:
    """As the reader of a workbook would have checked it."""
    if not design.name.strip():
        raise InputError("a group has no name")
    try:
        parse_network(design.network)
    except InputError as error:
        raise InputError(f"the network of {design.name[:80]}: {error}") from None
    api.require_within("budget", design.budget, 0, api.MAX_BUDGET)
    known = {*design.sites, *(site for link in design.links for site in link.via)}
    known.update(site for entry in design.entries for site in entry.get("via", ()))
    for link in design.links:
        for site in set(link.ends) - known:
            raise InputError(f"{design.name[:80]} has no site {site[:80]!r}, which its links name")
        if link.ends[0] == link.ends[1]:
            raise InputError(f"{design.name[:80]} has a link from {link.ends[0][:80]} to itself")
        api.require_within("a link's price", link.price, 1, MAX_FIGURE)
        api.require_within("a link's delay", link.delay, 1, MAX_FIGURE)
        api.require_within("a link's number of circuits", link.circuits, 1, MAX_CIRCUITS)
        api.require_within(
            "a link's rent",
            None if link.rent is None else float(link.rent) if link.rent.is_finite() else inf,
            0,
            10**12,
        )
        if link.rent is not None and abs(int(link.rent.as_tuple().exponent)) > MOST_RENT_DECIMALS:
            raise InputError(
                f"a link's rent has too many digits: expected at most {MOST_RENT_DECIMALS} decimals"
            )
    return design
