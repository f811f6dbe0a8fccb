"""A study as it is sent to a coordinator."""

from math import inf
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import Struct

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import MAX_CIRCUITS, MAX_FIGURE
from rbfoundry.fleet.inventory.questions import load_answers
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory
from rbfoundry.study.designs import Design
from rbfoundry.study.running import designs_in


class StudyQuestion(Struct, frozen=True, forbid_unknown_fields=True):
    """It has `groups`, or a `workbook` with the text of its `mapping` file and whether it is `signed`."""

    groups: tuple[Design, ...] = ()
    workbook: bytes = b""
    mapping: str = ""
    signed: bool = False
    what_ifs: tuple[str, ...] = ()
    seconds: float | None = None


def designs_of(question: StudyQuestion) -> tuple[list[Design], list[str]]:
    """With notes on the groups that are left out. Raises InputError."""
    if bool(question.groups) == bool(question.workbook) or (question.groups and question.signed):
        raise InputError("expected either a workbook, or groups that each say whether they are signed")
    if len({group.name for group in question.groups}) < len(question.groups):
        raise InputError("two groups have the same name")
    if question.groups:
        return list(map(_checked, question.groups)), []
    with TemporaryDirectory() as folder:
        (workbook := Path(folder, "the workbook")).write_bytes(question.workbook)
        (mapping := Path(folder, "the mapping file")).write_text(question.mapping, "utf-8", "replace")
        try:
            inventory = read_inventory(workbook, ReadOptions(answers=load_answers(mapping)), alone=True)
        except InputError as error:
            raise InputError(str(error).replace(f"{folder}/", "")) from None
    return designs_in(inventory, question.signed)


def _checked(design: Design) -> Design:
    """As the reader of a workbook would have checked it."""
    api.require_within("budget", design.budget, 0, api.MAX_BUDGET)
    known = {*design.sites, *(site for link in design.links for site in link.via)}
    known.update(site for entry in design.entries for site in entry.get("via", ()))
    for link in design.links:
        for site in set(link.ends) - known:
            raise InputError(f"{design.name[:80]} has no site {site[:80]!r}, which its links name")
        api.require_within("a link's price", link.price, 1, MAX_FIGURE)
        api.require_within("a link's delay", link.delay, 1, MAX_FIGURE)
        api.require_within("a link's number of circuits", link.circuits, 1, MAX_CIRCUITS)
        api.require_within(
            "a link's rent",
            None if link.rent is None else float(link.rent) if link.rent.is_finite() else inf,
            0,
            10**12,
        )
    return design
