"""A study as it is sent to a coordinator."""

from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import Struct

from rbfoundry.core.errors import InputError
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
        return list(question.groups), []
    with TemporaryDirectory() as folder:
        (workbook := Path(folder, "the workbook")).write_bytes(question.workbook)
        (mapping := Path(folder, "the mapping file")).write_text(question.mapping, "utf-8", "replace")
        try:
            inventory = read_inventory(workbook, ReadOptions(answers=load_answers(mapping)), alone=True)
        except InputError as error:
            raise InputError(str(error).replace(f"{folder}/", "")) from None
    return designs_in(inventory, question.signed)
