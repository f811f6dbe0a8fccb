"""Writes a fleet's answers: a table as CSV and xlsx, an HTML report, and the protocols or plans."""

import csv
import io
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path

from msgspec.structs import replace
from xlsxwriter import Workbook

from rbfoundry.api import MAX_BUDGET, Found, Plan, Question
from rbfoundry.explain.pages import environment, stylesheet
from rbfoundry.explain.textbook import Textbook, textbook
from rbfoundry.fleet.answers.own_files import keep_only, write_own
from rbfoundry.fleet.answers.plan_report import Cell, PlanFiles, files_of, link_rows, network_cells
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.inventory.claims import in_words
from rbfoundry.fleet.inventory.reader import Inventory
from rbfoundry.fleet.rollout.writer import Change
from rbfoundry.system.durable import write_file
from rbfoundry.system.pools import Background

LINKS = "plans/links.csv"

_FORMULA_STARTS = ("=", "+", "-", "@")
_WIDEST_COLUMN = 60


@dataclass
class Deployment:
    """One protocol, with the groups that it answers. `question` is the tightest of theirs."""

    protocol: Found
    question: Question
    front: tuple[Found, ...]
    groups: list[str] = field(default_factory=list)


def protocol_id(found: Found) -> str:
    """A text that is proven under several fault models is named for all of its keys."""
    return "-".join(sorted(proof.key[:12] for proof in found.proofs))


def row(result: Result) -> dict[str, Cell]:
    """A group's line in the table, by the columns' titles."""
    group, winner = result.group, result.winner
    question = result.request.question if result.request and not group.network else None
    costs: Sequence[Found | Plan] = [winner] if winner else result.plans
    file = f"protocols/{protocol_id(winner)}.rbp" if winner else f"plans/{result.plans_id}.json"
    published = _cheapest_published(question) if question else None
    return {
        "Group": group.name,
        "Controllers": group.n,
        "Fault model": group.fault,
        "Budget": group.budget,
        "Outcome": result.outcome,
        "Messages": max((one.messages for one in costs), default=None),
        "Steps": max((one.steps for one in costs), default=None),
        "Textbook protocol": published.name if published else None,
        "Textbook messages": published.messages if published else None,
        "Proof": "verified and re-checked" if costs else None,
        "Live run": result.live if costs else None,
        "Protocol file": file if costs else None,
        "Keys": " ".join(dict.fromkeys(proof.key for proof in result.proofs)) or None,
        "Why not": result.why_not,
        "Most steps": group.max_steps,
        "Lower bound": question.lower_bound(group.max_steps) if question else None,
    }


@lru_cache(maxsize=4096)
def _cheapest_published(question: Question) -> Textbook | None:
    return next(iter(textbook(question.models())), None)


def write_report(
    folder: Path,
    source: str,
    inventory: Inventory,
    results: Sequence[Result],
    changes: Sequence[Change] = (),
    plans: PlanFiles | None = None,
) -> list[dict[str, Cell]]:
    """Replaces the files of an earlier report in `folder`, each in one step. Returns the table's rows.

    `changes` are those of a rollout: one for each result, and then those of unlisted groups.
    The files of `plans` may have been begun already.
    """
    has_networks = any(result.group.network_file for result in results)
    rows = [row(result) | (network_cells(result) if has_networks else {}) for result in results]
    for cells, (_, state, epoch, why) in zip(rows, changes, strict=False):
        cells |= {"Rollout": state, "Folder": _text(epoch), "Rollout note": _text(why)}
    for cells, result in zip(rows, results, strict=True):
        cells["Relies on"] = "the origin's signature" if result.relies_on else None
    deployments = _deployments(results)
    for name, deployment in deployments.items():
        write_own(folder, f"protocols/{name}.rbp", deployment.protocol.source.encode())
    sets = (plans or PlanFiles(folder, Background(0))).finish(results)
    if sets:
        write_own(folder, LINKS, as_csv(link_rows(sets)))
    write_file(folder / "answers.csv", as_csv(rows))
    write_file(folder / "answers.xlsx", as_xlsx(rows))
    html = (
        environment("rbfoundry.fleet")
        .get_template("report.html")
        .render(
            source=source,
            written=time.time(),
            stylesheet=stylesheet(),
            inventory=inventory,
            balance=in_words(inventory.balance),
            results=results,
            rows=rows,
            changes=changes,
            deployments=deployments,
            protocol_id=protocol_id,
            has_networks=has_networks,
            plan_sets=sets,
        )
    )
    write_file(folder / "report.html", html.encode(errors="replace"))
    own = {
        *(f"protocols/{name}.rbp" for name in deployments),
        *(one for name in sets for one in files_of(name)),
    }
    keep_only(folder, own | ({LINKS} if sets else set()))
    return rows


def _text(value: Path | str | None) -> str | None:
    """A folder's name may hold bytes that are no text."""
    return str(value).encode(errors="replace").decode() if value else None


def _deployments(results: Sequence[Result]) -> dict[str, Deployment]:
    found: dict[str, Deployment] = {}
    for result in results:
        if result.request and (winner := result.winner):
            budget = min(result.group.budget or 0, MAX_BUDGET)
            own = Deployment(winner, replace(result.request.question, budget=budget), result.front)
            shared = found.setdefault(protocol_id(winner), own)
            shared.groups.append(result.group.name)
            if own.question.most_messages < shared.question.most_messages:
                shared.question, shared.front = own.question, own.front
    return dict(sorted(found.items(), key=lambda item: (item[1].question.n, item[1].question.faults)))


def as_csv(rows: Sequence[Mapping[str, Cell]]) -> bytes:
    text = io.StringIO()
    writer = csv.writer(text, quoting=csv.QUOTE_NONNUMERIC)
    writer.writerow(rows[0])
    for cells in rows:
        # A spreadsheet program would run such a cell as a formula. The apostrophe marks it as text.
        writer.writerow(
            f"'{c}" if isinstance(c, str) and c.startswith(_FORMULA_STARTS) else c for c in cells.values()
        )
    return text.getvalue().encode("utf-8-sig")


def as_xlsx(rows: list[dict[str, Cell]]) -> bytes:
    data = io.BytesIO()
    with Workbook(data, {"in_memory": True}) as workbook:
        sheet, bold = workbook.add_worksheet("Answers"), workbook.add_format({"bold": True})
        for column, title in enumerate(rows[0]):
            cells = [line[title] for line in rows]
            sheet.write_string(0, column, title, bold)
            for number, cell in enumerate(cells, 1):
                if isinstance(cell, str):
                    sheet.write_string(number, column, cell)  # never a formula
                elif cell is not None:
                    sheet.write_number(number, column, cell)
            widest = max(len(title) + 2, *(len(str(cell or "")) for cell in set(cells)))
            sheet.set_column(column, column, min(widest + 2, _WIDEST_COLUMN))
        sheet.freeze_panes(1, 1)
        sheet.autofilter(0, 0, len(rows), len(rows[0]) - 1)
    return data.getvalue()
