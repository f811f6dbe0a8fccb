"""Inventories as people save them read the same as clean ones, or get a message that names the row."""

import json
from pathlib import Path

import openpyxl
import pytest
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from rbfoundry.cli.main import cli
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.fleet.inventory import cells
from rbfoundry.fleet.inventory.kinds import failure_kind, fault_models
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory

DATA = Path(__file__).parents[1] / "data"
CONTROLLERS = (DATA / "controllers.csv").read_text()
GROUPS = (DATA / "groups.csv").read_text()
CLEAN = [("North", 4, "crash:1", 1200), ("South", 7, "byzantine:2", 90), ("Harbour", 5, "crash:2", 2000)]


@pytest.fixture
def read(tmp_path):
    def read(content, **options):
        path = tmp_path / "inventory"
        if isinstance(content, openpyxl.Workbook):
            content.save(path)
        else:
            path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return read_inventory(path, ReadOptions(**options))

    return read


def values(inventory):
    return [(group.name, group.n, group.fault, group.budget) for group in inventory.groups]


def workbook(**sheets):
    book = openpyxl.Workbook()
    book.remove(book.active)
    for name, text in sheets.items():
        sheet = book.create_sheet(name)
        for line in text.splitlines():
            sheet.append([int(cell) if cell.isdigit() else cell or None for cell in line.split(",")])
    return book


def body(text):
    return text.partition("\n")[2]


def reverse_columns(text):
    return "\n".join(",".join(line.split(",")[::-1]) for line in text.splitlines())


SAME = {
    "clean": lambda text: text,
    "windows": lambda text: "\ufeff" + text.replace("\n", "\r\n"),
    "semicolons": lambda text: "sep=;\n" + text.replace(",", ";").replace("1200", "1,200"),
    "tabs": lambda text: text.replace(",", "\t"),
    "title and total": lambda text: f"Fleet, by group\n\n{text}Total,16,,,3290\n\nExported on Monday\n",
    "subtotal": lambda text: text.replace("South", "North total,4,,,\nSouth", 1),
    "thousands": lambda text: text.replace("1200", '"1,200"').replace("2000", "2\u00a0000"),
    "thousands points": lambda text: text.replace("1200", "1.200").replace("2000", "2.000"),
    "units": lambda text: text.replace(",90", ",max 90 msgs").replace(",2,", ",2.0,"),
    "case and spaces": lambda text: text.replace("crash", " CRASH ", 1).replace(
        "Failure kind", "FAULT_TYPE "
    ),
    "pasted twice": lambda text: text + body(text),
    "pasted twice with the header": lambda text: text + text,
    "columns reversed": reverse_columns,
    "plant words": lambda text: text.replace("crash", "Power loss").replace("byzantine,2", "Compromised,N-2"),
    "a second table in another order": lambda text: (
        text[: text.index("South")] + reverse_columns(text.partition("\n")[0] + text[text.index("\nSouth") :])
    ),
    "a region for each group": lambda text: "Region," + text.replace("\n", "\nCoast,").removesuffix("Coast,"),
    "workbook": lambda text: workbook(Cover="Kestrel Grid", Fleet=f"Title\n\n{text}"),
}


@pytest.mark.parametrize("clean", [CONTROLLERS, GROUPS], ids=["controllers", "groups"])
@pytest.mark.parametrize("change", SAME)
def test_reads_the_same(read, clean, change):
    inventory = read(SAME[change](clean))
    assert values(inventory) == CLEAN
    assert not any(group.problem for group in inventory.groups)


def test_one_odd_spelling_of_a_group_does_not_split_it(read):
    assert values(read(CONTROLLERS.replace("North,C01", " NORTH.\0,C01"))) == CLEAN


def test_merged_cells_in_a_workbook_and_saved_as_csv(read):
    book = workbook(Fleet=CONTROLLERS)
    for first, last in ((2, 5), (6, 12), (13, 17)):
        for column in "ACDE":
            book["Fleet"].merge_cells(f"{column}{first}:{column}{last}")
    assert values(read(book)) == CLEAN
    as_csv = "\n".join(",".join(str(cell or "") for cell in row) for row in book["Fleet"].values)
    assert values(read(as_csv)) == CLEAN


@pytest.mark.parametrize(
    ("old", "new", "unread", "words"),
    [
        ("South,C08,byzantine,2", "South,C08,crash,2", "fault", '"crash" in row 9'),
        ("South,C08,byzantine,2", "South,C08,byzantine,1", "fault", '"1" in row 9'),
        ("South,C08,byzantine,2,90", "South,C08,byzantine,2,95", "budget", '"95" in row 9'),
        ("South,C08,byzantine,2,90", "South,C08,byzantine,2,#REF!", "budget", "row 9"),
        (",90", ",90.000", "budget", "decimal point or a thousands point"),
        (",90", ",", "budget", "row 6: the budget is empty"),
        ("byzantine", "not byzantine", "fault", '"not"'),
        ("byzantine", "3 liars", "fault", "disagrees"),
        ("byzantine,2", "byzantine,", "fault", "row 6: the number of failures"),
        ("byzantine,2", "crash and byzantine,2", "fault", "row 6: the number of failures"),
        ("byzantine,2", "1 crash and 1 liar,", "fault", "strike at once"),
    ],
)
def test_what_is_not_settled_is_not_guessed_and_stops_no_other_group(read, old, new, unread, words):
    groups = {group.name: group for group in read(CONTROLLERS.replace(old, new)).groups}
    assert getattr(groups["South"], unread) is None
    assert words in groups["South"].problem
    assert (groups["North"].n, groups["North"].problem, groups["Harbour"].problem) == (4, None, None)


@pytest.mark.parametrize(
    ("words", "models"),
    [
        ("crash:3", ("crash:3",)),
        ("Crash:3, uniform", ("crash:3,uniform",)),
        ("up to three fail-stop failures", ("crash:3",)),
        ("N-2 outage", ("crash:2",)),
        ("Byzantine (f=2)", ("byzantine:2",)),
        ("2 compromised controllers", ("byzantine:2",)),
        ("byzantine:1,crash:2", ("byzantine:1,crash:2",)),
        ("2 crashes plus 1 liar", ("byzantine:1,crash:2",)),
        ("1 hacked and 2 dead at the same time", ("byzantine:1,crash:2",)),
        ("3 crashes or 2 liars", ("byzantine:2", "crash:3")),
        ("crash:3 or byzantine:2", ("byzantine:2", "crash:3")),
        ("crash:3,uniform or byzantine:2", ("byzantine:2", "crash:3,uniform")),
        ("byzantine:1+crash:2", ("byzantine:1,crash:2",)),
    ],
)
def test_failure_kinds(words, models):
    assert fault_models(failure_kind(words), None) == models


@pytest.mark.parametrize(
    "words",
    [
        "non-byzantine",
        "crash-recovery",
        "2-3 crashes",
        "1.5 crashes",
        "-1 crashes",
        "crash:-1",
        "crash?",
        "10% crash",
        "2+ crashes",
        "\u22652 crashes",
        "both",
        "3",
    ],
)
def test_failure_kinds_that_are_refused(words):
    with pytest.raises(cells.Unreadable):
        failure_kind(words)


def test_both_kinds_in_columns_or_rows_need_the_option(read):
    columns = "Group,Size,Max crashes,Byzantine faults,Budget\nA,9,3,2,150\nB,9,3,0,32\n"
    rows = "Group,Size,Kind,Count,Budget\nA,9,crash,3,150\nA,9,byzantine,2,150\nB,9,crash,3,32\n"
    for text in (columns, rows):
        unsettled, plain = read(text).groups
        assert (unsettled.fault, plain.fault) == (None, "crash:3")
        assert "--both separately" in unsettled.problem or "strike at once" in unsettled.problem
        assert read(text, both="separately").groups[0].faults == ("byzantine:2", "crash:3")
    assert read(columns, both="together").groups[0].faults == ("byzantine:2,crash:3",)


def test_count_is_the_size_only_when_it_can_be_nothing_else(read):
    assert values(read("Group,Count,Fault,Budget\nA,9,crash:3,40\n")) == [("A", 9, "crash:3", 40)]
    assert read("Group,Count,Fault,Budget\nA,3,crash,40\n").groups[0].n is None
    assert read("Group,Count,Fault,Budget\nA,3,crash:3,40\n").groups[0].n is None


@pytest.mark.parametrize("subtotal", ["North,4 controllers,,,", "North Count,4,,,", "Grand Count,16,,,"])
def test_a_subtotal_is_not_a_controller(read, subtotal):
    assert values(read(CONTROLLERS.replace("South,", f"{subtotal}\nSouth,", 1))) == CLEAN


def test_a_stated_size_must_match_the_listed_controllers(read):
    group = read("Group,Controller,Size,Fault,Budget\nA,x,3,crash:1,9\nA,y,3,crash:1,9\n").groups[0]
    assert (group.n, group.problem) == (None, "row 2: the size is given as 3, but 2 are listed")


@pytest.mark.parametrize(
    ("cell", "controllers"),
    [
        ("C08/C20", 2),
        ("C08 and C20 & C21", 3),
        ('"Relay 8, bay 2"', 1),
        ("rack/8", 1),
        ("RTU X8", 1),
    ],
)
def test_a_cell_may_name_several_controllers(read, cell, controllers):
    assert read(CONTROLLERS.replace("C08", cell)).groups[1].n == 6 + controllers


def test_ditto_marks_and_headings(read):
    assert values(read(CONTROLLERS.replace("South,C08,byzantine", '"""",C08,ditto'))) == CLEAN
    headed = "Group,Controller,Fault,Budget\nA,,crash:1,9\n,x,,\n,y,,\nB,,crash:2,20\n,u,,\n,v,,\n,w,,\n"
    assert values(read(headed)) == [("A", 2, "crash:1", 9), ("B", 3, "crash:2", 20)]


@pytest.mark.parametrize(
    ("header", "rows", "unread", "words"),
    [
        ("Model,Qty,Fault", ["RTU,4,crash:1", "Relay,4,crash:1"], "n", "each gives a size of 4"),
        ("Size (MW),Fault", ["9,crash:1"], "n", "no column gives the size"),
        ("Size,Kind,Max crashes,Max liars", ["9,crash,3,2"], "fault", "disagree"),
        ("Size,Max crashes,Max hacked", ["9,3,2"], "fault", "strike at once"),
    ],
)
def test_columns_that_could_hide_a_larger_group_or_a_harder_fault(read, header, rows, unread, words):
    [group] = read("\n".join([f"Group,Budget,{header}", *(f"A,99,{row}" for row in rows)])).groups
    assert (getattr(group, unread), words in group.problem) == (None, True)


def test_a_bound_on_steps_is_read(read):
    [group] = read("Group,Size,Fault,Budget,Max steps\nA,9,byzantine:2,99,3\n").groups
    assert (group.fault, group.max_steps, group.problem) == ("byzantine:2", 3, None)


def test_sizes_past_the_limit(read):
    assert "2 to 32 controllers" in read(GROUPS.replace("South,7", "South,1000")).groups[1].problem


def test_options_override_columns_and_words(read):
    text = GROUPS.replace("Group,", "Feld,").replace("Budget", "Grenze").replace("byzantine", "Class A")
    with pytest.raises(InputError, match="--column group=NAME"):
        read(text)
    inventory = read(text, columns={"group": "feld", "budget": "E"}, meanings={"class a": "byzantine"})
    assert values(inventory) == CLEAN
    assert inventory.columns["budget"] == "Grenze"


def test_workbook_cells_that_are_not_plain_numbers(read):
    book = workbook(Fleet=GROUPS, Empty="")
    book["Fleet"]["E2"], book["Fleet"]["E3"] = "#REF!", 1.234
    north, south, harbour = read(book).groups
    assert (north.problem, south.budget, harbour.budget) == (
        'sheet "Fleet", row 2, column E: The value "#REF!" under "Budget" is not a whole number',
        None,
        2000,
    )
    book["Fleet"]["A300000"] = "stray"
    with pytest.raises(InputError, match="reaches row 300,000"):
        read(book)


def test_two_sheets_are_joined(read):
    members = "\n".join(",".join(line.split(",")[:2]) for line in CONTROLLERS.splitlines())
    needs = "Group,Fault,Budget\n" + "".join(f"{name},{fault},{budget}\n" for name, _, fault, budget in CLEAN)
    assert values(read(workbook(Members=members, Requirements=needs))) == CLEAN
    assert [one.key for one in read(workbook(Members=members, Old=needs)).questions] == [("sheet", "Old")]
    assert values(read(workbook(Members=members, Needs=needs), sheets=("members", "needs"))) == CLEAN


@pytest.mark.parametrize(
    ("content", "words"),
    [
        (b"", "is empty"),
        (GROUPS.replace("South", "Süd").encode("cp1252"), "line 3: not UTF-8"),
        (b"PK\x03\x04junk", "cannot be read as an .xlsx"),
        (b"\xd0\xcf\x11\xe0junk", "old .xls"),
        (GROUPS.replace("South", '"South'), "row 3 has a quotation mark"),
        (GROUPS.partition("\n")[0], "has no groups"),
    ],
)
def test_unusable_files(read, content, words):
    with pytest.raises(InputError, match=words):
        read(content)


@settings(max_examples=300, deadline=None, database=None)
@given(
    st.lists(
        st.lists(
            st.sampled_from(["", "A", "3", "9", "crash", "2 liars", "Total", "1 crash or liar"])
            | st.text(max_size=5),
            max_size=7,
        ),
        max_size=6,
    )
)
def test_any_rows_give_a_usable_group_or_a_problem(tmp_path_factory, rows):
    path = tmp_path_factory.getbasetemp() / "any.csv"
    path.write_text("Group,Controller,Size,Kind,Count,Budget\n" + "\n".join(map(",".join, rows)))
    try:
        groups = read_inventory(path).groups
    except InputError:
        return
    for group in groups:
        assert group.problem or (group.budget is not None and [Model.parse(group.n, f) for f in group.faults])


def test_dry_run_of_the_example():
    example = Path(__file__).parents[3] / "examples" / "fleet.csv"
    result = CliRunner().invoke(cli, ["fleet", str(example), "--dry-run", "--json"])
    groups = json.loads(result.stdout)["groups"]
    assert result.exit_code == 0
    assert sum(group["n"] for group in groups) == 4200
    assert all(group["fault"] and group["budget"] and not group["problem"] for group in groups)


def test_groups_that_say_the_same_are_each_read_for_their_own_size_and_row(read):
    rows = "".join(f"{name},{n},2 crashes,5,90\n" for name, n in (("A", 5), ("B", 7), ("C", 7), ("D", 5)))
    groups = read(f"Group,Size,Failure kind,Count,Budget\n{rows}").groups
    assert [group.fault for group in groups] == [None] * 4
    assert [group.problem[:5] for group in groups] == ["row 2", "row 3", "row 4", "row 5"]
