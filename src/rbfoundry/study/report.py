"""A study's table and plots, and the folder that holds them."""

import re
from collections import defaultdict
from collections.abc import Sequence
from itertools import groupby
from pathlib import Path

from msgspec.structs import replace

from rbfoundry.explain.pages import environment, stylesheet
from rbfoundry.explain.plot import Plot, Series, scatter
from rbfoundry.explain.words import counted, listed, tally
from rbfoundry.fleet.answers.plan_report import Cell
from rbfoundry.fleet.answers.report import as_csv, as_xlsx
from rbfoundry.study.running import Row
from rbfoundry.system.durable import write_file

FILES = "study.html", "study.xlsx", "study.csv"


def cells(row: Row) -> dict[str, Cell]:
    """A variant's line in the table, by the columns' titles."""
    return {
        "Group": row.group,
        "Variant": row.variant,
        "Verdict": row.verdict,
        "Advice": "suggested" if row.suggested else None,
        "Monthly rent": int(row.rent) if row.rent is not None and row.rent.is_integer() else row.rent,
        "Mean price": row.price,
        "Delay (ms)": row.delay,
        "Note": note_on(row) or None,
        "Fault model": " or ".join(row.design.faults),
        "Most delay (ms)": row.design.max_delay,
        "Relies on": "the origin's signature" if any(plan.signed for plan in row.plans) else None,
        "Request": row.request,
        "Warnings": " ".join(row.warnings) or None,
    }


def lines_of(rows: Sequence[Row], notes: Sequence[str]) -> list[dict[str, Cell]]:
    """The whole table. A note on a group stands in each of its lines, or else in a line of its own."""
    about = defaultdict[str, list[str]](list)
    for note in notes:
        group, *why = re.split(" is (?:provisional: |left out, )", note)
        about[group if why else ""].append(f"{note}.")
    lines = [cells(replace(row, warnings=(*about.get(row.group, ()), *row.warnings))) for row in rows]
    studied, blank = {row.group for row in rows}, dict.fromkeys(lines[0])
    left_out = ((group, " ".join(said)) for group, said in about.items() if group not in studied)
    return lines + [
        blank | {"Group": group, "Verdict": group and "left out", "Warnings": why} for group, why in left_out
    ]


def note_on(row: Row) -> str:
    served = f"broadcasts from {listed(row.served)} can be served" if row.served and row.price is None else ""
    return "; ".join(filter(None, (row.note, served)))


def by_group(rows: Sequence[Row]) -> list[list[Row]]:
    """Each starts with the group as it is."""
    return [list(its) for _, its in groupby(rows, lambda row: row.group)]


def summary(rows: Sequence[Row]) -> str:
    unserved = [its for its in by_group(rows) if its[0].verdict not in ("found", "cancelled")]
    advised = sum(any(row.suggested for row in its) for its in unserved)
    said = f"{counted(len(rows), 'variant')} of {counted(len(by_group(rows)), 'group')}: "
    said += f"{tally(row.verdict for row in rows)}."
    lack = f" Not served as things are: {counted(len(unserved), 'group')}, {advised:,} with proven advice."
    return said + lack * bool(unserved)


def plot_of(rows: Sequence[Row]) -> tuple[Plot, str] | None:
    """One group's prices, and what they stand against: the rent if that differs, and else the delay."""
    priced = [(number, row) for number, row in enumerate(rows) if row.price is not None]
    rents = {row.rent for _, row in priced}
    by_rent, marks = None not in rents and len(rents) > 1, dict[tuple[int, int], list[int]]()
    for number, row in priced:
        place = round((row.rent if by_rent else row.delay) or 0), round(row.price or 0)
        marks.setdefault(place, []).append(number)
    points: list[tuple[Series, str, int, int]] = [
        ("over" if numbers[0] else "found", ", ".join(f"#{number}" for number in numbers), *place)
        for place, numbers in marks.items()
    ]
    return (scatter(points), "monthly rent" if by_rent else "delay, ms") if points else None


def tables(rows: Sequence[Row], link: str = "") -> str:
    """The HTML that the console and the report share. In the console, rows have pages under the `link`."""
    template = environment("rbfoundry.study").get_template("variants.html")
    return template.render(groups=by_group(rows), plot_of=plot_of, note_on=note_on, link=link)


def spreadsheet(rows: Sequence[Row], notes: Sequence[str]) -> bytes:
    return as_xlsx(lines_of(rows, notes))


def write_study(folder: Path, source: str, rows: Sequence[Row], notes: Sequence[str]) -> None:
    page = environment("rbfoundry.study").get_template("study.html")
    html = page.render(
        source=source, stylesheet=stylesheet(), summary=summary(rows), notes=notes, tables=tables(rows)
    )
    contents = html.encode(errors="replace"), spreadsheet(rows, notes), as_csv(lines_of(rows, notes))
    for name, content in zip(FILES, contents, strict=True):
        write_file(folder / name, content)
