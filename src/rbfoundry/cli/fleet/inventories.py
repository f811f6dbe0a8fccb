"""How the `fleet` commands read an inventory: the options, the questions, and the account of the reading."""

import shlex
import sys
from collections.abc import Callable, Iterable
from dataclasses import replace
from hashlib import sha256
from pathlib import Path
from typing import Any, TypeVar

import click

from rbfoundry.cli.options import file_option
from rbfoundry.cli.terminal import paragraph, printable, table
from rbfoundry.controller.certificates.files import read_bytes
from rbfoundry.core.errors import InputError
from rbfoundry.explain.words import counted, tally
from rbfoundry.fleet.answers.report import as_csv
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.claims import in_words
from rbfoundry.fleet.inventory.groups import BETWEEN_NAMES, CONFIRMED
from rbfoundry.fleet.inventory.questions import Key, Question, load_answers, save_questions
from rbfoundry.fleet.inventory.reader import Group, Inventory, ReadOptions, apply_theorems, read_inventory
from rbfoundry.fleet.sheets.grid import fold, quoted
from rbfoundry.system.durable import write_file

Command = TypeVar("Command", bound=Callable[..., Any])

MOST_SHOWN = 12
_KEPT = ("mapping", "columns", "sheets", "meanings", "both", "inactive", "cluster", "data", "workers")


def all_of(*options: Callable[[Any], Any]) -> Callable[[Command], Command]:
    def decorate(command: Command) -> Command:
        for option in reversed(options):
            command = option(command)
        return command

    return decorate


def _pairs(context: click.Context, option: click.Parameter, values: tuple[str, ...]) -> dict[str, str]:
    split = str.rpartition if option.name == "meanings" else str.partition  # The file's words may hold "=".
    pairs = [[part.strip() for part in split(value, "=")] for value in values]
    if not all(map(all, pairs)):
        raise click.BadParameter(f"expected {option.metavar}")
    given: dict[str, str] = {}
    for name, _, value in pairs:
        if given.setdefault(name.lower(), value).lower() != value.lower():
            raise click.BadParameter(f'"{name}" is given as both "{given[name.lower()]}" and "{value}"')
    return given


reading_options = all_of(
    file_option(
        "--mapping", help="The answers to questions about FILE.  [default: FILE's name with .mapping.toml]"
    ),
    click.option(
        "--column",
        "columns",
        metavar="ROLE=NAME",
        multiple=True,
        callback=_pairs,
        help=(
            "Take group, controller, size, kind, count, crashes, liars, uniform, budget, steps, network, "
            "delay, status, region, address, port or options from this column: a header, a letter, or none."
        ),
    ),
    click.option(
        "--sheet", "sheets", metavar="NAME", multiple=True, help="Read this sheet. May be repeated."
    ),
    click.option(
        "--meaning",
        "meanings",
        metavar="WORDS=MODEL",
        multiple=True,
        callback=_pairs,
        help='What a failure kind or status in the file means, as in "class A=crash:3 or byzantine:2".',
    ),
    click.option(
        "--both",
        type=click.Choice(["separately", "together"]),
        help="Whether crashes and Byzantine faults happen at once, where the file does not say.",
    ),
    click.option(
        "--inactive",
        type=click.Choice(["skip", "count"]),
        help="What to do with rows that are hidden, struck or greyed out, or have a status such as retired.",
    ),
    click.option(
        "--signed/--unsigned",
        default=True,
        show_default=True,
        help="Whether protocols may rely on the origin's signature, which rbfoundry's controllers check.",
    ),
)


def command_line(name: str) -> str:
    """Another command that reads the same file alike, and reaches the same ledger."""
    context = click.get_current_context()
    file = str(context.params["file"])
    words = ["./" * file.startswith("-") + file, *["--unsigned"] * (not context.params["signed"])]
    for option in (one for one in context.command.params if one.name in _KEPT):
        value = context.params[option.name or ""] or ()
        values = (
            map("=".join, value.items())
            if isinstance(value, dict)
            else value
            if isinstance(value, tuple)
            else [value]
        )
        words += [word for one in values for word in (option.opts[0], str(one))]
    return printable(f"rbfoundry {name} {shlex.join(words)}")


def point_to_study(unserved: Iterable[Group]) -> None:
    if count := sum(bool(group.network) for group in unserved):
        click.echo(f"\nFor the cheapest proven changes that get {counted(count, 'group')} served, run:")
        click.echo(f"    {command_line('study')}")


def digest_of(file: Path) -> str:
    return sha256(read_bytes(file, "an inventory")).hexdigest() if file.is_file() else ""


def read(file: Path, mapping: Path, options: ReadOptions, may_ask: bool) -> Inventory:
    """Adds open questions to the mapping file. At a terminal, it asks them and reads the file again."""
    passed: set[Key] = set()
    while True:
        inventory = read_inventory(file, replace(options, answers=load_answers(mapping)))
        fresh = [
            one for one in inventory.questions if one.key not in passed and may_ask and _is_interactive()
        ]
        if not _save_open_questions(inventory, mapping):
            return inventory
        for question in fresh:
            if answer := _prompt(question):
                save_questions(mapping, [question], {question.key: answer})
                break  # One answer may settle other questions, or raise new ones.
            passed.add(question.key)
        else:
            return inventory


def _save_open_questions(inventory: Inventory, mapping: Path) -> bool:
    text = "The column held these texts when it was asked about. Any other is asked about by itself."
    seen = {key: texts for key, texts in inventory.remembered.items() if texts}
    try:
        if kept := [*inventory.questions, *(Question(key, quoted(key[1]), text, {}) for key in seen)]:
            save_questions(mapping, kept, seen)
    except InputError as error:
        click.echo(f"note: {printable(str(error))}", err=True)
        return False
    return True


def for_signing(inventory: Inventory, mapping: Path, rolled_out: list[str]) -> Inventory:
    """A group that has no epoch in the rollout must have been confirmed. A script may apply any proposal."""
    new = [group for group in inventory.groups if file_name(group.name) not in rolled_out]
    if (asking := inventory.awaiting_confirmation(new)) is not inventory:
        _save_open_questions(asking, mapping)
    return asking


def confirmed(inventory: Inventory, file: Path, mapping: Path, options: ReadOptions) -> Inventory:
    """At a terminal, shows the groups as they were read until the engineer confirms them, and saves that."""
    while _is_interactive() and not (inventory.questions or inventory.is_confirmed):
        print_groups(inventory, mapping)
        names = {fold(group.name): group.name for group in inventory.groups}
        said = click.prompt(
            "Are all these groups in service? Type yes, or the name of one that is not"
        ).strip()
        key: Key
        if said.lower() in ("y", "yes"):
            key, answer = CONFIRMED, BETWEEN_NAMES.join(names.values())
            text = "These groups were confirmed as in service. Any other is asked about."
        elif name := names.get(fold(said)):
            key, answer, text = ("value", "group", name), "skip", "This group is not in service."
        else:
            paragraph(f"There is no group {quoted(said)}.")
            continue
        save_questions(mapping, [Question(key, file.name, text, {})], {key: answer})
        inventory = read(file, mapping, options, may_ask=True)
    return inventory


def _is_interactive() -> bool:
    return sys.stdin.isatty() and sys.stdout.isatty()


def _prompt(question: Question) -> str:
    paragraph(f"{question.place}: {question.text}")
    for line in question.advice.split("; "):
        paragraph(line, "  ")
    while True:
        answer: str = click.prompt(
            "Answer, or Enter to leave it open", default="", show_default=False
        ).strip()
        if not answer or question.accepts(answer):
            click.echo()
            return answer
        paragraph(f'"{answer}" is not one of the answers: {", ".join(question.choices)}.')


def write_table(inventory: Inventory, path: Path, inputs: tuple[Path, ...]) -> None:
    if path.resolve() in map(Path.resolve, (*inputs, *inventory.named_files(inputs[0].parent))):
        raise InputError(f"--table would overwrite {path}: choose another file")
    apply_theorems(inventory.groups)
    try:
        write_file(path, as_csv(list(inventory.understood())))
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error


def reading_to_json(inventory: Inventory, mapping: Path) -> dict[str, object]:
    questions = [
        {"key": one.name, "place": one.place, "text": one.text, "answers": one.choices, "groups": groups}
        for one in inventory.questions
        for groups in [inventory.touched_by(one)]
    ]
    names = ("columns", "sheets", "notes", "balance")
    return {name: getattr(inventory, name) for name in names} | {
        "questions": questions,
        "mapping": str(mapping),
        "groups_confirmed": inventory.is_confirmed,
    }


def print_reading(inventory: Inventory, mapping: Path) -> None:
    paragraph(f"Rows: {in_words(inventory.balance)}.")
    sheets = "".join(f'Sheet "{name}". ' for name in inventory.sheets)
    columns = ", ".join(f'{role}="{name}"' for role, name in inventory.columns.items())
    paragraph(f"{sheets}Columns: {columns}. Change them with --column.")
    for note in inventory.notes[:MOST_SHOWN]:
        paragraph(note, "note: ")
    if more := len(inventory.notes[MOST_SHOWN:]):
        paragraph(f"see the report or --json for {more:,} more", "note: ")
    if questions := inventory.questions:
        click.echo()
        paragraph(f"Answer {counted(len(questions), 'open question')} in {mapping}, or at a terminal:")
        for one in questions[:MOST_SHOWN]:
            paragraph(
                f"{one.place}: {one.text} It touches {counted(len(inventory.touched_by(one)), 'group')}.",
                "- ",
            )
    click.echo()


def groups_to_json(groups: list[Group]) -> list[dict[str, object]]:
    apply_theorems(groups)
    return [group.to_json() | {"impossible": group.impossible} for group in groups]


def _state(group: Group) -> str:
    if group.problem:
        return "provisional" if group.provisional else "unreadable"
    return "impossible" if group.impossible else "clear"


def _problem_of(group: Group) -> str:
    """The open questions are printed once, above the table."""
    return group.impossible or ("see the open questions" if group.provisional else group.problem or "")


def print_groups(inventory: Inventory, mapping: Path) -> None:
    apply_theorems(groups := inventory.groups)
    states = list(map(_state, groups))
    size = counted(sum(group.n or 0 for group in groups), "controller")
    verdict = f"{counted(len(groups), 'group')} with {size}: {tally(states)}."
    click.secho(verdict, bold=True)
    print_reading(inventory, mapping)
    shown = {
        "Group": "name",
        "Size": "n",
        "Fault model": "fault",
        "Budget": "budget",
        "Most steps": "max_steps",
    }
    if any(group.network_file for group in groups):
        shown |= {"Network": "network_file", "Most delay (ms)": "max_delay"}
    rows = ([*(getattr(group, field) for field in shown.values()), _problem_of(group)] for group in groups)
    table((*shown, "Problem"), rows)
