"""`rbfoundry fleet`: answer every group of an inventory."""

import sys
import tempfile
from collections import Counter
from collections.abc import Iterable
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import Any

import click
from msgspec.structs import asdict

from rbfoundry.api import InstalledPlan, OfferedProtocol, Preference
from rbfoundry.cli.asking import EXIT_CODES, prefer_option, seed_option
from rbfoundry.cli.connect import cluster_options, connected, workers_option
from rbfoundry.cli.offers import from_option, print_offers, read_sources
from rbfoundry.cli.options import FILE, file_option, folder_option, json_option, time_option
from rbfoundry.cli.rollouts import (
    RolloutOptions,
    installed_plans,
    make_rollout,
    print_changes,
    roll_out,
    rollout_options,
)
from rbfoundry.cli.terminal import paragraph, print_json, printable, status_line, table
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError
from rbfoundry.explain.steering import best_results
from rbfoundry.explain.words import counted
from rbfoundry.fleet.claims import in_words
from rbfoundry.fleet.epochs import opened
from rbfoundry.fleet.inventory import Group, Inventory, ReadOptions, read_inventory
from rbfoundry.fleet.plan_report import Cell
from rbfoundry.fleet.questions import Key, Question, load_answers, mapping_path, save_questions
from rbfoundry.fleet.report import LINKS, as_csv, write_report
from rbfoundry.fleet.results import Result
from rbfoundry.fleet.rollout import Change
from rbfoundry.fleet.solve import DEFAULT_SECONDS, solve
from rbfoundry.language.theorems import lower_bound
from rbfoundry.system.durable import write_file

_MOST_SHOWN = 12
_ONLY_IN_THE_REPORT = (
    "Textbook protocol",
    "Proof",
    "Protocol file",
    "Keys",
    "Why not",
    "Most steps",
    "Rollout note",
    "Network",
)


def _pairs(context: click.Context, option: click.Parameter, values: tuple[str, ...]) -> dict[str, str]:
    split = str.rpartition if option.name == "meanings" else str.partition  # The file's words may hold "=".
    pairs = [[part.strip() for part in split(value, "=")] for value in values]
    if not all(map(all, pairs)):
        raise click.BadParameter(f"expected {option.metavar}")
    return {name.lower(): value for name, _, value in pairs}


@click.command()
@click.argument("file", type=FILE)
@click.option("--dry-run", is_flag=True, help="Only show how the file is read.")
@folder_option("--out", help="Where the report goes.  [default: FILE's name with -report]")
@file_option(
    "--mapping", help="The answers to questions about FILE.  [default: FILE's name with .mapping.toml]"
)
@file_option(
    "--table", "table_file", help="Write each of FILE's rows to this CSV file, with how it was read."
)
@click.option(
    "--column",
    "columns",
    metavar="ROLE=NAME",
    multiple=True,
    callback=_pairs,
    help=(
        "Take group, controller, size, kind, count, crashes, liars, uniform, budget, steps, network, delay, "
        "status, region, address or port from this column: a header, a letter, or none."
    ),
)
@click.option("--sheet", "sheets", metavar="NAME", multiple=True, help="Read this sheet. May be repeated.")
@click.option(
    "--meaning",
    "meanings",
    metavar="WORDS=MODEL",
    multiple=True,
    callback=_pairs,
    help='What a failure kind or status in the file means, as in "class A=crash:3 or byzantine:2".',
)
@click.option(
    "--both",
    type=click.Choice(["separately", "together"]),
    help="Whether crashes and liars strike at once, where the file names both and does not say.",
)
@click.option(
    "--inactive",
    type=click.Choice(["skip", "count"]),
    help="What to do with rows that are hidden, struck or greyed out, or have a status such as retired.",
)
@rollout_options
@time_option(
    type=float,
    help=f"How long to improve what is not optimal; 0 asks the ledger alone.  [default: {DEFAULT_SECONDS:g}]",
)
@prefer_option
@from_option(help="Offer this protocol file, or all in this folder, for the groups. May be repeated.")
@seed_option
@cluster_options
@workers_option
@json_option
def command(
    file: Path,
    dry_run: bool,
    out: Path | None,
    mapping: Path | None,
    table_file: Path | None,
    rollout: Path | None,
    key_file: Path | None,
    renew: tuple[str, ...],
    new_keys: tuple[tuple[str, str], ...],
    close: tuple[str, ...],
    upgrade: bool,
    seconds: float | None,
    prefer: Preference | None,
    sources: tuple[Path, ...],
    seed: int | None,
    cluster: str | None,
    data: Path | None,
    workers: int | None,
    as_json: bool,
    **choices: Any,
) -> None:
    """Answer every group of a CSV or xlsx inventory.

    FILE has one row for each controller or for each group. Writes a table, an HTML report and the protocols.
    What is not understood in FILE is asked about, and the answers are kept in a mapping file.
    Exits with 0 if every group got a confirmed protocol (and its folders), and with 20 if some did not.
    """
    mapping = mapping or mapping_path(file)
    inventory = _read(file, mapping, ReadOptions(rosters=bool(rollout), **choices), may_ask=not as_json)
    reading = _reading_to_json(inventory, mapping)
    if table_file:
        _write_table(inventory, table_file, (file, mapping))
    orders = RolloutOptions(rollout, key_file, renew, new_keys, close, upgrade)
    orders.check(inventory.groups)
    offered, _ = read_sources(sources, with_plans=False)
    if dry_run and as_json:
        print_json({"groups": [group.to_json() for group in inventory.groups], **reading})
        return
    if dry_run:
        _print_groups(inventory, mapping)
        return

    folder = _writable(out or Path(f"{file.stem}-report"), file)
    with ExitStack() as stack:
        key = stack.enter_context(opened(rollout, key_file)) if rollout else None
        client = stack.enter_context(connected(cluster, data, workers))
        writer = make_rollout(client, rollout, key) if rollout and key else None
        installed = installed_plans(writer, inventory.groups, orders) if writer else {}
        results = _solve(client, inventory, seconds, seed, installed, prefer or "cheapest", offered)
        offers = best_results(result.offers for result in results)
        try:
            results, changes = roll_out(client, writer, results, orders) if writer else (results, [])
            answers = write_report(folder, printable(file.name), inventory, results, changes)
        except KeyboardInterrupt:
            click.echo("Interrupted. The next run reports what this one wrote.", err=True)
            raise
        except OSError as error:
            raise InputError(
                f"cannot write {error.filename or 'the report or the rollout'}: {error.strerror}. "
                "The answers are saved in the ledger, and the next run reports what this one wrote"
            ) from error
        if as_json:
            print_json(
                {
                    "groups": [_to_json(result) for result in results],
                    "offers": offers,
                    "report": str(folder / "report.html"),
                    "rollout": [
                        one._asdict() | {"folder": one.folder and str(one.folder)} for one in changes
                    ],
                    **reading,
                }
            )
        else:
            _print_verdict(results, changes, folder)
            _print_reading(inventory, mapping)
            _print_results(results, answers)
            print_offers(offers)
            print_changes(changes, {result.why_not for result in results})
        if writer:
            writer.mark_reported()
    complete = all(result.is_confirmed for result in results) and all(c.state != "blocked" for c in changes)
    sys.exit(EXIT_CODES["found" if complete and not inventory.questions else "none-found"])


def _solve(
    client: Client,
    inventory: Inventory,
    seconds: float | None,
    seed: int | None,
    installed: dict[Group, tuple[InstalledPlan, ...]],
    prefer: Preference,
    offered: tuple[OfferedProtocol, ...],
) -> list[Result]:
    noted: set[str] = set()
    with status_line() as show:

        def progress(waiting: int, delay: str | None) -> None:
            if delay and delay not in noted and not sys.stderr.isatty():  # A log must say so too.
                noted.add(delay)
                click.echo(f"note: waiting, since {printable(delay)}", err=True)
            why = f"; {delay}" if delay else ""
            show(f"waiting for {waiting:,} of {counted(len(inventory.groups), 'group')}{why}")

        return solve(client, inventory.groups, seconds, seed, progress, installed, prefer, offered)


def _writable(folder: Path, file: Path) -> Path:
    """Refuse now what would otherwise fail, or do harm, after the whole search."""
    if file.resolve() in ((folder / name).resolve() for name in ("answers.csv", "answers.xlsx", LINKS)):
        raise InputError(f"the report would overwrite {file}: choose another folder with --out")
    try:
        folder.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=folder).close()
    except OSError as error:
        raise InputError(f"cannot write in {folder}: {error.strerror}; choose a folder with --out") from error
    return folder


def _read(file: Path, mapping: Path, options: ReadOptions, may_ask: bool) -> Inventory:
    """Adds open questions to the mapping file. At a terminal, it asks them and reads the file again."""
    passed: set[Key] = set()
    while True:
        inventory = read_inventory(file, replace(options, answers=load_answers(mapping)))
        fresh = [
            one for one in inventory.questions if one.key not in passed and may_ask and _is_interactive()
        ]
        try:
            if inventory.questions:
                save_questions(mapping, inventory.questions, {})
        except InputError as error:
            click.echo(f"note: {printable(str(error))}", err=True)
            return inventory
        for question in fresh:
            if answer := _prompt(question):
                save_questions(mapping, [question], {question.key: answer})
                break  # One answer may settle other questions, or raise new ones.
            passed.add(question.key)
        else:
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


def _write_table(inventory: Inventory, path: Path, inputs: tuple[Path, ...]) -> None:
    if path.resolve() in map(Path.resolve, inputs):
        raise InputError(f"--table would overwrite {path}: choose another file")
    try:
        write_file(path, as_csv(list(inventory.understood())))
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error


def _reading_to_json(inventory: Inventory, mapping: Path) -> dict[str, object]:
    questions = [
        {"key": one.name, "place": one.place, "text": one.text, "answers": one.choices, "groups": groups}
        for one in inventory.questions
        for groups in [inventory.touched_by(one)]
    ]
    names = ("columns", "sheets", "notes", "balance")
    return {name: getattr(inventory, name) for name in names} | {
        "questions": questions,
        "mapping": str(mapping),
    }


def _print_reading(inventory: Inventory, mapping: Path) -> None:
    paragraph(f"Rows: {in_words(inventory.balance)}.")
    sheets = "".join(f'Sheet "{name}". ' for name in inventory.sheets)
    columns = ", ".join(f'{role}="{name}"' for role, name in inventory.columns.items())
    paragraph(f"{sheets}Columns: {columns}. Change them with --column.")
    for note in inventory.notes[:_MOST_SHOWN]:
        paragraph(note, "note: ")
    if more := len(inventory.notes[_MOST_SHOWN:]):
        paragraph(f"see the report or --json for {more:,} more", "note: ")
    if questions := inventory.questions:
        click.echo()
        paragraph(f"Answer {counted(len(questions), 'open question')} in {mapping}, or at a terminal:")
        for one in questions[:_MOST_SHOWN]:
            paragraph(
                f"{one.place}: {one.text} It touches {counted(len(inventory.touched_by(one)), 'group')}.",
                "- ",
            )
    click.echo()


def _print_groups(inventory: Inventory, mapping: Path) -> None:
    groups = inventory.groups
    states = [
        "provisional" if one.provisional else "unreadable" if one.problem else "clear" for one in groups
    ]
    size = counted(sum(group.n or 0 for group in groups), "controller")
    verdict = f"{counted(len(groups), 'group')} with {size}: {_tally(states)}."
    click.secho(verdict, bold=True)
    _print_reading(inventory, mapping)
    shown = {
        "Group": "name",
        "Size": "n",
        "Fault model": "fault",
        "Budget": "budget",
        "Most steps": "max_steps",
    }
    if any(group.network_file for group in groups):
        shown |= {"Network": "network_file", "Most delay (ms)": "max_delay"}
    rows = ([*(getattr(group, field) for field in shown.values()), group.problem or ""] for group in groups)
    table((*shown, "Problem"), rows)


def _tally(words: Iterable[str]) -> str:
    return ", ".join(f"{count:,} {word}" for word, count in Counter(words).most_common())


def _to_json(result: Result) -> dict[str, object]:
    winner = result.winner
    return result.group.to_json() | {
        "outcome": result.outcome,
        "reason": result.why_not,
        "unproven": result.unproven,
        "lower_bound": lower_bound(result.request.question.models(), result.group.max_steps)
        if result.request and not result.group.network
        else None,
        "request": (result.request and result.request.id) or None,
        "protocol": asdict(winner) | {"live": result.live} if winner else None,
        "warnings": result.warnings,
        "plans": [asdict(plan) | {"live": result.live} for plan in result.plans],
    }


def _print_verdict(results: list[Result], changes: list[Change], folder: Path) -> None:
    confirmed = sum(result.is_confirmed for result in results)
    verb = "has" if 1 in (confirmed, len(results)) else "have"
    click.secho(f"{confirmed:,} of {counted(len(results), 'group')} {verb} a confirmed protocol.", bold=True)
    report = printable(str(folder / "report.html"))
    click.echo(f"Groups: {_tally(result.outcome for result in results)}. The report is {report}")
    if changes:
        click.echo(f"Rollout: {_tally(change.state for change in changes)}.")


def _print_results(results: list[Result], rows: list[dict[str, Cell]]) -> None:
    titles = [title for title in rows[0] if title not in _ONLY_IN_THE_REPORT]
    if all(result.group.network_file for result in results):
        titles = [title for title in titles if any(cells[title] is not None for cells in rows)]
    table(titles, ([cells[title] for title in titles] for cells in rows))
    click.echo()
    for result in results:
        if result.why_not and not result.group.provisional:  # Its questions stand above.
            paragraph(f"{result.group.name}: {result.why_not}", "- ")
        elif result.proofs and not (result.is_confirmed or result.why_not):
            live = result.live
            advice = "run again with a --time above 0" if live == "not run" else "run again"
            said = "it has had no live run" if live == "not run" else f"its live run is {live}"
            paragraph(f"{result.group.name} is not confirmed, since {said}: {advice}.", "- ")
    left_out: dict[str, list[str]] = {}
    for result in results:
        for note in filter(None, (result.unproven, *result.warnings)):
            left_out.setdefault(note, []).append(result.group.name)
    for note, names in left_out.items():
        others = f" and {counted(len(names) - 1, 'other group')}" * (len(names) > 1)
        paragraph(f"{names[0]}{others}: {note}", "note: ")
