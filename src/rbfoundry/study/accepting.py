"""Writes accepted variants into the inventory, once a draft of it reads as what was proven."""

from collections import defaultdict
from collections.abc import Mapping
from contextlib import ExitStack
from dataclasses import replace
from itertools import product
from pathlib import Path

from msgspec import structs

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.networks.links import unused_key
from rbfoundry.fleet.inventory.questions import Key, Question, load_answers, save_questions
from rbfoundry.fleet.inventory.reader import Group, Inventory, ReadOptions, read_inventory, unfinished_mark
from rbfoundry.fleet.inventory.reading import OUT
from rbfoundry.fleet.sheets.grid import UNCALCULATED, fold, quoted
from rbfoundry.fleet.sheets.opening import Contents
from rbfoundry.study.designs import Design, Variant, rent_of
from rbfoundry.study.writing.cells import SheetEdit, edited_csv
from rbfoundry.study.writing.edits import Edits
from rbfoundry.study.writing.replacing import drafted, publish, turn_in
from rbfoundry.study.writing.workbooks import Cleared, edited_workbook
from rbfoundry.system.durable import write_file


def accept(path: Path, mapping: Path, options: ReadOptions, variants: Mapping[Design, Variant]) -> list[str]:
    """`variants` are by the designs that they change. Returns what it did, or raises and changes nothing."""
    with turn_in(path.resolve().parent), ExitStack() as stack:
        options, read = replace(options, answers=load_answers(mapping)), Contents()
        before = read_inventory(path, options, contents=read)  # It may have been saved during the proofs.
        if others := {file.resolve() for file in before.named_files(path.parent) if file.is_file()} - {*read}:
            read |= {file: file.read_bytes() for file in others}  # The reader keeps only spreadsheets.
            before = read_inventory(path, options, contents=read)
        edits, groups = Edits(before, path.parent), {group.name: group for group in before.groups}
        for design in variants:
            group = groups.get(design.name)
            if not group or Design.of(group, design.signed) != structs.replace(design, shared=()):
                raise InputError(
                    f"nothing was changed, since {design.name} was edited meanwhile: run this again"
                )
        wanted = {design.name: edits.make(groups[design.name], one) for design, one in variants.items()}
        try:
            with ExitStack() as undo:
                drafts, cleared = _drafts(path, read, edits)
                _require_no_stale_value(before, cleared)
                for file, data in edits.networks.items():  # Nothing names these until the draft is in place.
                    write_file(file, data, replace=False)
                    undo.callback(file.unlink)
                after = read_inventory(path, options, contents=read | drafts)
                _require_as_proven(before, wanted, after)
                _require_unread_groups_kept(path, options, before, read, drafts)
                staged = stack.enter_context(drafted(read, drafts, unfinished_mark(path)))
                undo.pop_all()
        except (InputError, OSError) as error:
            lines = [f"nothing was changed, since {error}. To do it by hand, make these edits:", *edits.said]
            lines += [f"Save this as {file}:\n{data.decode()}" for file, data in edits.networks.items()]
            raise InputError("\n".join(lines)) from None
        copies = publish(staged, unfinished_mark(path))
        said = [
            f"{file.name} is changed, and {copy.name} holds it as it was." for file, copy in copies.items()
        ]
        if cleared:
            said.append(f"The formulas of {path.name} have no results until a spreadsheet program saves it.")
        return [*edits.said, *said, *_settle_questions(mapping, before, after, edits)]


def _drafts(path: Path, read: Contents, edits: Edits) -> tuple[Contents, Cleared]:
    drafts, cleared, by_file = Contents(), Cleared(), defaultdict[Path, list[SheetEdit]](list)
    for sheet, edit in edits.sheets.items():
        edit.require_no_formula()
        by_file[(path.parent / sheet.name if sheet.separator and sheet.name else path).resolve()].append(edit)
    for file, its in by_file.items():
        if its[0].sheet.separator:
            drafts[file] = edited_csv(read[file], its[0])
        else:
            drafts[file], cleared = edited_workbook(read[file], its)
    return drafts, cleared


def _require_no_stale_value(inventory: Inventory, cleared: Cleared) -> None:
    """Only a spreadsheet program can tell what a formula gives after the edit."""
    lists = (*inventory.entries.values(), *inventory.link_rows.values()) if cleared else ()
    for entry in (entry for rows in lists for entry in rows):
        table = entry.table
        for column in (*(at for its in table.roles.values() for at in its), table.site_column):
            if (table.sheet.name, entry.row.number, column) in cleared:
                raise InputError(f"{entry.place(column)} holds a formula, whose result the edit may change")


def _require_as_proven(before: Inventory, wanted: dict[str, Design], after: Inventory) -> None:
    def facts(design: Design) -> object:
        problems = sorted((file_name(one.ranks[0]), one.digest) for one in design.origins())
        has_rents = fold(design.name) in before.drawn  # A network file keeps none.
        return problems, design.max_delay, design.budget, has_rents and rent_of(design)

    now = {group.name: group for group in after.groups}
    for old in before.groups:
        new = now.pop(name := old.name, None)
        if new is None or (new.problem and not new.provisional and (old.provisional or not old.problem)):
            raise InputError(f"{name} would be unreadable: {new and new.problem}")
        if name in wanted and facts(Design.of(new, False)) != facts(wanted[name]):
            raise InputError(f"{name} would not read as the variant that was proven")
        if name not in wanted and _asked(new, after) != _asked(old, before):
            raise InputError(f"it would change {name} too: accept the same for that group, in one command")
    for name in now:
        raise InputError(f"{name} would be read as a group")


def _require_unread_groups_kept(
    path: Path, options: ReadOptions, inventory: Inventory, read: Contents, drafts: Contents
) -> None:
    """A sheet that is ignored or left out may have groups that use the same links."""
    own = {fold(one.name): (one.network, _controllers(one, inventory)) for one in inventory.groups}
    of_links = {row.table.sheet.name for rows in inventory.link_rows.values() for row in rows}
    for sheet, columns in product(inventory.unread, (options.columns, {}) if options.columns else ({},)):
        sheets = sheet, *(name for name in inventory.sheets if name in of_links)
        its = replace(options, sheets=sheets, columns=columns)
        try:
            before = read_inventory(path, its, contents=read)
        except InputError:  # It has no groups.
            continue
        after = read_inventory(path, its, contents=read | drafts)
        now = {group.name: _asked(group, after) for group in after.groups}
        for old in before.groups:
            is_a_copy = own.get(fold(old.name)) == (old.network, _controllers(old, before))
            if not is_a_copy and now.get(old.name) != _asked(old, before):
                raise InputError(
                    f"it would change {old.name} on the sheet {quoted(sheet)} too, which is not read"
                )


def _controllers(group: Group, inventory: Inventory) -> set[str]:
    return {fold(entry["controller"]) for entry in inventory.entries.get(fold(group.name), ())}


def _asked(group: Group, inventory: Inventory) -> object:
    """Of a group that cannot be read, no row of links may change."""
    rows = () if group.network else inventory.link_rows.get(fold(group.name), ())
    links = [[cell for cell in row.values if cell != "-"] for row in rows]
    spans = [link for link in group.links if link.exists]  # with those under the routes on offer
    return group.n, group.faults, group.network, group.max_delay, group.budget, group.max_steps, links, spans


def _settle_questions(mapping: Path, before: Inventory, after: Inventory, edits: Edits) -> list[str]:
    """Answers those that only the edits have raised, and tells of the others."""
    known, answers, said = {one.key for one in before.questions}, dict[Key, tuple[Question, str]](), []
    used = {row.place() for rows in after.link_rows.values() for row in rows}
    for row in (row for rows in before.link_rows.values() for row in rows):
        if row.place() not in used and row.fate != OUT and row not in edits.retired:
            idle = Question(
                ("links", *unused_key(row)), row.place(), "No route takes this link any more.", {}
            )
            answers[idle.key] = idle, "ignore"
            known |= {idle.key, ("links", "names", "unused")}
    for one in (one for one in after.questions if one.key not in known):
        if one.key[0] == "group" and one.key[1] in edits.grown:
            answers[one.key] = replace(one, text="The group's new rows stand apart."), "one"
        elif UNCALCULATED not in one.text:
            said.append(f"There is a new question. {one.place}: {one.text}")
    try:
        if answers:
            save_questions(
                mapping, [one for one, _ in answers.values()], {key: its[1] for key, its in answers.items()}
            )
    except InputError as error:
        return [f"The edits raise questions, which the next command asks, since {error}."]
    return [
        f'{one.place}: {one.text} So {mapping} now has {one.name} = "{answer}".'
        for one, answer in answers.values()
    ] + said
