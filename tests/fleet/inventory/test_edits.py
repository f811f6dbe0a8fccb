"""After one edit to a clean inventory, in any format, each group comes out right or is in question.

An edit changes the rows and what they mean, and returns the groups that it may put in question.
"""

import csv
from random import Random

import pytest

from tests.fleet.inventories import read, rewritten, with_sheet, workbook

NAMES = ["Ashby", "Carlton", "Denholm", "Harbour", "Quarry", "Moor", "Weir", "Ferry"]
CSV = {"commas": (",", "utf-8"), "semicolons": (";", "utf-8-sig"), "tabs": ("\t", "utf-16")}
FORMATS = [*CSV, "xlsx"]
LISTED, BY_GROUP = ["every row", "first row"], ["by group"]
CASES = []


class Fleet:
    def __init__(self, random, layout):
        self.random, self.rows, self.extras, self.patch = random, [], [], None
        self.options = {"inactive": "skip", "both": "separately"}
        self.right = {}
        for name in random.sample(NAMES, random.randint(2, 8)):
            n, crashes, budget = random.randint(7, 12), random.randint(1, 3), random.randint(11, 19) * 100
            self.right[name] = {"n": n, "fault": f"crash:{crashes}", "budget": budget, "max_steps": None}
            needs = {"Failure kind": f"{crashes} crashes", "Budget": budget, "Max steps": ""}
            if layout == "by group":
                self.rows.append({"Group": name, "Controllers": n} | needs)
            for k in range(n * (layout != "by group")):
                said = needs if layout == "every row" or not k else dict.fromkeys(needs, "")
                self.rows.append({"Group": name, "Controller": f"RTU-{len(self.rows) + 100}"} | said)
        self.name = random.choice(list(self.right))
        self.own = [row for row in self.rows if row["Group"] == self.name]
        self.values = self.right[self.name]

    def add_column(self, title, value):
        for row in self.rows:
            row[title] = value

    def in_columns(self):
        for row in self.rows:
            row |= {"Max crashes": row.pop("Failure kind")[:1], "Max liars": ""}

    def add_liars(self):
        self.values["fault"] = f"byzantine:2 or {self.values['fault']}"

    def at(self, row, title):
        return self.rows.index(row) + 1, list(row).index(title)

    def read(self, folder, form):
        rows = [list(self.rows[0]), *(list(row.values()) for row in self.rows)]
        rows = [[part for cell in row for part in (cell if type(cell) is list else [cell])] for row in rows]
        if form == "xlsx":
            path = workbook(folder, rows, lambda *parts: [extra(*parts) for extra in self.extras])
            path = rewritten(path, *self.patch) if self.patch else path
        else:
            with (path := folder / "fleet.csv").open("w", encoding=CSV[form][1], newline="") as file:
                csv.writer(file, delimiter=CSV[form][0]).writerows(rows)
        return read(folder, path, **self.options).groups


def edit(layouts=(*LISTED, *BY_GROUP), formats=FORMATS):
    return lambda change: CASES.extend((change, layout, form) for layout in layouts for form in formats)


@edit()
def nothing(fleet):
    return []


@edit(formats=CSV)
def a_field_is_lost_or_split(fleet):
    row = fleet.own[0]
    row |= fleet.random.choice([{"Budget": []}, {"Failure kind": []}, {"Budget": [1, row["Budget"] % 1000]}])
    # Every line ends with a separator, so the longer row may just as well be the only whole one.
    return fleet.right if type(row["Budget"]) is list and row["Budget"] else [fleet.name]


@edit()
def a_kind_in_other_words(fleet):
    text, fleet.values["fault"] = fleet.random.choice(
        [
            ("2 crashes and 1 hacked RTU or relay at once", "byzantine:1,crash:2"),
            ("2 nodes down or sending faulty messages", "byzantine:2 or crash:2"),
            ("up to n/4 byzantine", f"byzantine:{fleet.values['n'] // 4}"),
            ("n/2 crashes", f"crash:{fleet.values['n'] // 2}"),
        ]
    )
    for row in fleet.own:
        row["Failure kind"] = row["Failure kind"] and text
    return [fleet.name]


@edit(LISTED)
def another_region_has_the_same_names(fleet):
    names = list(fleet.right)[: fleet.random.randint(1, 8)]
    more = [row | {"Controller": f"{row['Controller']}0"} for row in fleet.rows if row["Group"] in names]
    fleet.rows += [{"Group": "South region"}] * fleet.random.randint(0, 1) + more
    return fleet.right


@edit(BY_GROUP)
def a_row_for_each_site(fleet):
    fleet.add_column(title := fleet.random.choice(["Substation", "Location", "Area"]), "North")
    sites = ["South", "East", "West"][: fleet.random.randint(1, 3)]
    fleet.own[0]["Controllers"] = each = fleet.random.randint(3, 4)
    fleet.rows += [fleet.own[0] | {title: site} for site in sites]
    fleet.values["n"] = each * (len(sites) + 1)
    return [fleet.name]


@edit(formats=["xlsx"])
def a_slip_on_a_second_sheet(fleet):
    slip, width = fleet.random.choice([f"{fleet.name}s", "Oakley"]), fleet.random.randint(2, 3)
    rows = [[slip if name == fleet.name else name, 4, its["n"]] for name, its in fleet.right.items()]
    fleet.extras.append(
        with_sheet("Requirements", [row[:width] for row in (["Group", "Max steps", "Size"], *rows)])
    )
    for values in fleet.right.values():
        values["max_steps"] = 4
    return [*fleet.right, slip]


@edit()
def liars_on_a_total(fleet):
    fleet.in_columns()
    for row in (row for row in fleet.rows if row not in fleet.own and row["Budget"]):
        row["Max liars"] = 2
    for values in fleet.right.values():
        values["fault"] = f"byzantine:2 or {values['fault']}"
    total = dict.fromkeys(fleet.own[0], "") | {"Group": f"{fleet.name} total", "Max liars": 2}
    fleet.rows.insert(fleet.rows.index(fleet.own[-1]) + 1, total)
    return fleet.right


@edit(LISTED)
def a_code_in_two_columns(fleet):
    fleet.add_column("Status", 1)
    fleet.add_column(title := fleet.random.choice(["Bay", "Slot", "VLAN", "Priority"]), 2)
    fleet.own[-1][title] = 4
    fleet.options["meanings"] = {"1": "active", "4": "retired"}
    return fleet.right


@edit()
def no_end_date(fleet):
    fleet.add_column("Valid to", "")
    fleet.own[-1]["Valid to"] = fleet.random.choice(["1970-01-01", "31/12/99", "1904-01-01", "68-06-01"])
    return [fleet.name]


@edit(formats=["xlsx"])
def a_shaded_row(fleet):
    row, style = fleet.random.choice(fleet.own), {"bg_color": fleet.random.choice(["#F2F2F2", "#BFBFBF"])}
    row |= {title: (cell, style) for title, cell in row.items()}
    return [fleet.name]


@edit(formats=["xlsx"])
def a_count_merged_sideways(fleet):
    fleet.in_columns()
    for row in fleet.own:
        row["Max crashes"] = ""
    area = *fleet.at(fleet.own[0], "Max crashes"), *fleet.at(fleet.own[0], "Max liars")
    fleet.extras.append(lambda _, sheet: sheet.merge_range(*area, fleet.random.choice([2, "N-2", "two"])))
    fleet.values["fault"] = "byzantine:2 or crash:2"
    return []


@edit(LISTED, ["xlsx"])
def an_old_name_under_a_merged_cell(fleet):
    first, last = (fleet.at(fleet.own[end], "Group") for end in (0, -1))
    below = fleet.rows[last[0] % len(fleet.rows)]["Group"]
    for row in fleet.rows:
        row |= {"Failure kind": "1 crash", "Budget": 90}
        fleet.right[row["Group"]] |= {"fault": "crash:1", "budget": 90}
    fleet.extras.append(
        lambda _, sheet: (sheet.merge_range(*first, *last, fleet.name), sheet.write(*last, below))
    )
    return fleet.right


@edit(formats=["xlsx"])
def an_array_formula(fleet):
    fleet.in_columns()
    last, column = fleet.at(fleet.rows[-1], "Max liars")
    fleet.extras.append(
        lambda _, s: s.write_array_formula(0, column, last, column, "{=X}", None, "Max liars")
    )
    fleet.add_liars()
    return fleet.right


@edit(formats=["xlsx"])
def a_zero_that_shows_words(fleet):
    fleet.in_columns()
    fleet.own[0]["Max liars"] = 0, {"num_format": '0;-0;"two"'}
    fleet.add_liars()
    return [fleet.name]


@edit(formats=["xlsx"])
def a_column_without_width(fleet):
    fleet.own[0]["Max steps"], (_, column) = 3, fleet.at(fleet.own[0], "Max steps")
    fleet.extras.append(lambda _, sheet: sheet.set_column(column, column, 7))
    fleet.patch = "xl/worksheets/sheet1.xml", ' width=".*?"', f' width="{fleet.random.choice([0, 0.1])}"'
    return fleet.right


@pytest.mark.parametrize(("change", "layout", "form"), CASES)
def test_one_edit(tmp_path, change, layout, form):
    for seed in range(12):
        fleet = Fleet(Random(f"{seed} {layout} {form}"), layout)
        may_ask = change(fleet)
        groups = fleet.read(tmp_path, form)
        assert fleet.right.keys() <= {group.name for group in groups}, seed
        for group in groups:
            if group.problem:
                assert group.name in may_ask, (seed, group.problem)
            else:
                assert {key: getattr(group, key) for key in fleet.values} == fleet.right.get(group.name), seed
