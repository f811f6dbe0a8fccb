"""What is not understood is asked about once, and an answer settles it for later exports too."""

import csv
import json
import tomllib
import zipfile
from datetime import date, timedelta

import pytest
from click.testing import CliRunner
from hypothesis import given, settings
from hypothesis import strategies as st

from rbfoundry.cli.commands.protocols import fleet
from rbfoundry.cli.fleet import inventories
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory import cells, outside
from rbfoundry.fleet.inventory import reader as inventory
from rbfoundry.fleet.inventory.claims import Unbalanced
from rbfoundry.fleet.inventory.questions import Question, load_answers, save_questions
from tests.fleet.inventories import keys, sizes, workbook
from tests.fleet.inventories import read_confirmed as read

HEADER = "Group,Controller,Failure kind,Budget"
SEVENS = {"North": 7, "South": 7}


def listed(title=None, usual="", last=""):
    """Two groups of seven. The last row has `last` under `title`, and the others `usual`."""
    lines = [f"{'North' if k <= 7 else 'South'},RTU-{k},2 crashes,60" for k in range(1, 15)]
    if title:
        lines = [f"{line},{last if line is lines[-1] else usual}" for line in lines]
    return "\n".join([f"{HEADER},{title}" if title else HEADER, *lines, ""])


def grid(text):
    return [[int(cell) if cell.isdigit() else cell for cell in line.split(",")] for line in text.splitlines()]


@pytest.mark.parametrize(
    ("text", "key", "answer", "after"),
    [
        (listed("Max latency (ms)", "40", "50"), ("column", "Max latency (ms)"), "ignore", SEVENS),
        (listed("Wiring file", "ring.json", "ring.json"), ("column", "Wiring file"), "ignore", SEVENS),
        (listed("Remarks", "", "A couple could go bad"), ("column", "Remarks"), "ignore", SEVENS),
        (listed("Firmware", "4.2", "taken away"), ("column", "Firmware"), "ignore", SEVENS),
        (listed("Model", "SEL-3530", "SEL-3530 x2"), ("column", "Model"), "ignore", SEVENS),
        (listed("Model", "SEL-3530", "Blanking Plate"), ("column", "Model"), "ignore", SEVENS),
        (listed().replace("RTU-14", "GPS-1"), ("controller", "GPS-#"), "0", SEVENS | {"South": 6}),
        (listed("X", "", "x"), ("column", "X"), "ignore", SEVENS),
        (listed("Type", "RTU", "Heater"), ("column", "Type"), "ignore", SEVENS),
        (listed().replace("Budget", "Quota"), ("column", "Quota"), "budget", SEVENS),
        (listed("Status", "Active", "Retired"), ("inactive", "Status"), "skip", SEVENS | {"South": 6}),
        (listed("Status", "Active", "Parked"), ("value", "Status", "Parked"), "count", SEVENS),
        (listed("Commissioned", "", "2019-01-01"), ("blank", "Commissioned"), "count", SEVENS),
        (listed("Commissioned", "2019-01-01", "2999-01-01"), ("future", "Commissioned"), "count", SEVENS),
        (listed().replace(",60", ",TBD"), ("value", "Budget", "TBD"), "60", SEVENS),
        (
            listed().replace("2 crashes", "2 crashes and 1 liar"),
            ("both", "2 crashes and 1 liar"),
            "together",
            SEVENS,
        ),
        (f"All Must Survive Two Liars\n{listed()}", ("row", "All Must Survive Two Liars"), "ignore", SEVENS),
        (listed() + "Total,15,,\n", ("row", "Total | 15"), "ignore", SEVENS),
        (listed() + "Legend\nA: agreed\n", ("row", "Legend / A: agreed"), "ignore", SEVENS),
        (listed().replace("South,RTU-14", ",RTU-14"), ("blank", "Group"), "above", SEVENS),
        (
            listed().replace("RTU-14", "RTU-14 & IED 3"),
            ("controller", "RTU-14 & IED 3"),
            "2",
            SEVENS | {"South": 8},
        ),
        (
            listed().replace("South,RTU-1", "Soutth,RTU-1"),
            ("alike", "South", "Soutth"),
            "Soutth",
            {"North": 7, "Soutth": 7},
        ),
        (
            listed() + "".join(f"North,RTU-2{k},2 crashes,60\n" for k in range(3)),
            ("group", "North"),
            "one",
            SEVENS | {"North": 10},
        ),
        (listed().replace("RTU-14", "RTU-1"), ("shared", "RTU-1"), "each", SEVENS),
        (
            listed("Rack", "R1", "R2").replace("RTU-14", "RTU-13"),
            ("repeat", "Controller", "Rack"),
            "once",
            SEVENS | {"South": 6},
        ),
    ],
)
def test_one_question_and_its_answer(tmp_path, text, key, answer, after):
    asked = read(tmp_path, text)
    assert keys(asked) == [key]
    assert "row " in asked.groups[-1].problem
    settled = read(tmp_path, text, answers={key: answer})
    assert (sizes(settled), settled.questions) == (after, [])


@pytest.mark.parametrize(
    "text",
    [
        f"Kestrel Grid - controller register\nExported 2026-03-01 by J. Green\n\n{listed()}\nConfidential\n",
        listed().replace("South,", f"North total,7,,\n\n{HEADER}\nSouth,", 1) + "Total,14,,120\n(14 rows)\n",
        listed("Manufacturer,Model,Firmware version,INSTALLDATE", *["ABB,RTU560,12.4,03/04/2019"] * 2),
        listed("Status,Commissioned", "In service,", "In service,2019-01-01"),
        listed("Description,Device type", '"Bay controller, 33 kV",RTU', "Siemens RTU,IED"),
    ],
)
def test_an_ordinary_file_asks_only_about_its_codes(tmp_path, text):
    assert sizes(read(tmp_path, text)) == SEVENS


def test_the_values_are_shown_while_a_question_is_open(tmp_path):
    north, south = read(tmp_path, listed("Status", "Active", "Parked")).groups
    assert (north.problem, north.provisional) == (None, False)
    assert (south.n, south.fault, south.budget, south.provisional) == (7, "crash:2", 60, True)
    assert south.problem.startswith("row 15, column E")


def test_a_kind_that_is_no_count_gets_no_model_for_a_hint(tmp_path):
    found = read(tmp_path, listed().replace("2 crashes", "loss of one substation"))
    (question,) = found.questions
    assert "byzantine" not in question.text + question.advice + found.groups[0].problem
    assert (found.groups[0].fault, found.groups[0].provisional) == (None, False)
    assert keys(read(tmp_path, tmp_path / "fleet.csv", answers={question.key: "all"})) == [question.key]
    assert (
        read(tmp_path, tmp_path / "fleet.csv", answers={question.key: "crash:3"}).groups[0].fault == "crash:3"
    )


def test_a_column_may_be_gone_through_value_by_value(tmp_path):
    text, answers = listed("Remarks", "Key at gate", "Taken away"), {("column", "Remarks"): "values"}
    first, second = keys(read(tmp_path, text, answers=answers))
    answers |= {first: "count", second: "skip"}
    assert sizes(read(tmp_path, text, answers=answers)) == {"North": 7, "South": 6}
    assert keys(read(tmp_path, text.replace("Taken", "Sent"), answers=answers)) == [
        ("value", "Remarks", "Sent away")
    ]


def test_one_name_in_two_regions(tmp_path):
    text = listed("Region", "East", "West").replace("South", "North").replace("60,East", "60,West", 6)
    assert keys(read(tmp_path, text)) == [("column", "Region")]
    assert sizes(read(tmp_path, text, answers={("column", "Region"): "ignore"})) == {"North": 14}
    assert list(sizes(read(tmp_path, text, columns={"region": "Region"}))) == ["West / North", "East / North"]


@pytest.mark.parametrize(
    "names",
    [["8944500102198300000"] * 2, ["Default string"] * 2, ["0123456789"] * 2, ["02i5gAa", "02i5gAA"]],
)
def test_equal_serials_are_not_taken_for_a_repeat(tmp_path, names):
    lines = [f"North,{name},1 crash,60\n" for name in ("K7Q1318", "K9Z2210", "B3T0071", *names)]
    assert read(tmp_path, "".join(["Group,Serial,Failure kind,Budget\n", *lines])).questions


@pytest.mark.parametrize(
    ("decorate", "kind"),
    [
        (lambda book, sheet: sheet.insert_textbox("G2", "North must survive 2 liars"), "text"),
        (lambda book, sheet: sheet.insert_textbox("A9", ""), "picture"),
        (lambda book, sheet: sheet.set_footer("&CNorth must survive 2 liars"), "printed"),
        (lambda book, sheet: sheet.write_comment("B3", "Gone"), "comment"),
        (lambda book, sheet: book.set_properties({"comments": "budgets are per controller"}), "document"),
        (
            lambda book, sheet: sheet.data_validation("D2", {"validate": "any", "input_message": "per hour"}),
            "prompt",
        ),
        (lambda book, sheet: sheet.write("B3", "RTU-2", book.add_format({"diag_type": 3})), "format"),
        (lambda book, sheet: sheet.write("B3", "RTU-2", book.add_format({"italic": True})), "format"),
        (lambda book, sheet: sheet.write("D3", 60, book.add_format({"bg_color": "#00B0F0"})), "format"),
        (lambda book, sheet: sheet.write("B3", "RTU-2", book.add_format({"font_size": 2})), "format"),
        (
            lambda book, sheet: sheet.write("D1", "Budget", book.add_format({"font_strikeout": True})),
            "column",
        ),
        (lambda book, sheet: book.define_name("Retired_units", "=Sheet1!$B$3"), "range"),
        (lambda book, sheet: sheet.set_row(4, options={"hidden": True}), "format"),
        (lambda book, sheet: sheet.set_column("D:D", options={"hidden": True}), "column"),
        (lambda book, sheet: sheet.write_formula("D2", "=9*10", None, 60), "formulas"),
        (lambda book, sheet: book.add_worksheet("Notes").write("A1", "South has two more"), "sheet"),
    ],
)
def test_what_a_workbook_holds_beside_its_values(tmp_path, decorate, kind):
    path = workbook(tmp_path, grid(listed()), decorate)
    (question,) = read(tmp_path, path).questions
    assert question.key[0] == kind
    assert sizes(read(tmp_path, path, answers={question.key: next(iter(question.choices))})) == SEVENS


def test_a_group_that_is_named_like_a_total_is_not_dropped(tmp_path):
    text = "Group,Size,Max crashes,Budget\nNorth,7,2,100\nTotal Refinery,7,2,100\n"
    (key,) = keys(read(tmp_path, text))
    assert sizes(
        read(tmp_path, text, answers={key: "read", ("value", "group", "Total Refinery"): "count"})
    ) == {"North": 7, "Total Refinery": 7}


def test_a_part_that_is_not_known(tmp_path):
    with zipfile.ZipFile(path := workbook(tmp_path, grid(listed())), "a") as archive:
        archive.writestr("xl/embeddings/memo.bin", b"...")
    assert keys(read(tmp_path, path)) == [("part", "xl/embeddings/memo.bin")]


@pytest.mark.parametrize("is_1904", [False, True])
def test_both_date_systems(tmp_path, is_1904):
    rows = grid(listed("Commissioned"))
    for row in rows[1:]:
        row[4] = date.today() + timedelta(400 if row is rows[-1] else -3000), {"num_format": "yyyy-mm-dd"}
    assert keys(read(tmp_path, workbook(tmp_path, rows, date_1904=is_1904))) == [("future", "Commissioned")]


@pytest.mark.parametrize(
    ("cell", "when"),
    [
        *((one, "past") for one in ("2019", "14/03/2025", "3/14/25", "5 May 2026", "Jan 2020", "20260301")),
        *((one, "ahead") for one in ("2027-03-01", "25.12.2027", "Dec 2027", "2999-12-31 00:00:00")),
        *((one, None) for one in ("2027", "01/03/2027", "soon", "1900-01-01", "40/40/2020")),
    ],
)
def test_a_date_is_past_only_if_it_is_in_either_order(cell, when):
    assert cells.when(cell, date(2027, 2, 1)) == when


WORDS = st.text("bcdfghjklmnpqrstvwz", min_size=6, max_size=9).map(
    lambda word: f"{word} {word[::-1]} {word}o"
)


@settings(max_examples=150, deadline=None, database=None, derandomize=True)
@given(WORDS, st.integers(0, 19), st.integers(0, 8), st.booleans())
def test_words_put_anywhere_in_a_file_are_never_passed_over(
    tmp_path_factory, words, row, column, is_workbook
):
    text = (
        "Register\n" + listed("Model,Status,Description", *["SEL-3530,Active,RTU"] * 2) + "Total,14\n\n\n\n"
    )
    rows = [[*cells, *[""] * (9 - len(cells))] for cells in grid(text)]
    rows[row][column] = words
    folder, text = tmp_path_factory.getbasetemp(), "\n".join(",".join(map(str, cells)) for cells in rows)
    try:
        found = read(folder, workbook(folder, rows) if is_workbook else text)
    except InputError:
        assert row == 1  # the header
    else:
        assert any(words[:6] in question.text for question in found.questions)


@pytest.mark.parametrize(
    ("owner", "step"), [(outside.Outside, "rows"), (outside.Outside, "notes"), (inventory, "check_columns")]
)
def test_a_step_that_passes_something_over_breaks_the_balance(tmp_path, monkeypatch, owner, step):
    path = workbook(
        tmp_path, grid(f"Register\n{listed()}"), lambda _, sheet: sheet.set_footer("Confidential")
    )
    assert sizes(read(tmp_path, path)) == SEVENS
    monkeypatch.setattr(owner, step, lambda *_, **__: None)
    with pytest.raises(Unbalanced):
        read(tmp_path, path)


@pytest.fixture
def dry_run(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def run(text, *options, typed=None):
        (tmp_path / "fleet.csv").write_text(text)
        monkeypatch.setattr(inventories, "_is_interactive", lambda: typed is not None)
        done = CliRunner().invoke(
            fleet.command, ["fleet.csv", "--dry-run", *options], typed, catch_exceptions=False
        )
        return json.loads(done.stdout) if "--json" in options else done.stdout

    return run


def test_the_mapping_file_is_drafted_and_serves_the_next_export(dry_run, tmp_path):
    mapping, text = tmp_path / "fleet.mapping.toml", listed("Max latency (ms)", "40", "50")
    dry_run(listed())
    assert not mapping.exists()
    (question,) = dry_run(text, "--json")["questions"]
    assert (question["key"], question["groups"]) == ('column."Max latency (ms)"', ["North", "South"])
    assert tomllib.loads(mapping.read_text()) == {"column": {"Max latency (ms)": ""}}
    mapping.write_text(mine := mapping.read_text().replace('= ""', '= "ignore"  # agreed in May'))
    later = dry_run(f"Register\n\n{text}Ask Dana\n", "--json")
    assert [one["key"] for one in later["questions"]] == ['row."Ask Dana"']
    assert mapping.read_text().startswith(mine)


def test_a_terminal_asks_and_keeps_the_answers(dry_run, tmp_path):
    text = listed("Quota,Status", "9,Active", "9,Retired") + "Ask Dana\n"
    said = dry_run(text, typed="\nyes\nskip\nignore\n")
    assert "2 groups with 13 controllers: 2 provisional." in said
    answers = {("row", "Ask Dana"): "", ("inactive", "Status"): "skip", ("column", "Quota"): "ignore"}
    assert load_answers(tmp_path / "fleet.mapping.toml") == answers


@pytest.mark.parametrize(
    ("mapping", "words"),
    [('column.Quota = "yes"', "expected values"), ("column.Quota = ignore", "not valid TOML")],
)
def test_a_wrong_answer_is_refused(dry_run, tmp_path, mapping, words):
    (tmp_path / "fleet.mapping.toml").write_text(mapping)
    with pytest.raises(InputError, match=words):
        dry_run(listed("Quota", "9", "9"))


def test_no_answer_accepts_all(tmp_path):
    answers = {("column", "*"): "ignore", ("column",): "ignore"}
    assert keys(read(tmp_path, listed("Quota", "9", "9"), answers=answers)) == [("column", "Quota")]


@settings(max_examples=60, deadline=None, database=None, derandomize=True)
@given(st.text(min_size=1))
def test_any_text_is_a_key_of_the_mapping_file(tmp_path_factory, text):
    path, question = tmp_path_factory.mktemp("mapping") / "m.toml", Question(("row", text), "row 1", text, {})
    save_questions(path, [question], {})
    save_questions(path, [question], {question.key: "ignore"})
    assert load_answers(path) == {question.key: "ignore"}


def test_the_balance_and_the_table_as_understood(dry_run, tmp_path):
    text = listed() + "South,RTU-14,2 crashes,60\nTotal,15,,\n"
    verdict, balance, *_ = dry_run(text, "--table", "rows.csv").splitlines()
    assert verdict == "2 groups with 14 controllers: 2 clear."
    assert balance == "Rows: 14 controllers, 1 repeat, 1 total, 1 header."
    lines = list(csv.DictReader((tmp_path / "rows.csv").read_text("utf-8-sig").splitlines()))
    shown = [(line["Row"], line["Read as"], line["Size"]) for line in lines[-3:]]
    assert shown == [("15", "controller", "7"), ("16", "repeat", "7"), ("17", "total", "")]
    with pytest.raises(InputError, match="would overwrite"):
        dry_run(text, "--table", "fleet.csv")


@pytest.mark.parametrize(
    ("usual", "last"),
    [("Room 1 (max 4 steps)", "Room 2 (max 4 steps)"), ("Bay 1 in service=1", "Bay 2 in service=0")],
)
def test_a_phrase_is_asked_about_even_if_every_row_has_it(tmp_path, usual, last):
    assert keys(read(tmp_path, listed("Location", usual, last))) == [("column", "Location")]


@pytest.mark.parametrize(("usual", "last"), [("9999-12-31", "2020-03-31"), ("no", "yes")])
def test_a_status_under_an_unknown_title_may_be_a_start_or_an_end(tmp_path, usual, last):
    found = read(tmp_path, listed("Finished", usual, last), answers={("column", "Finished"): "status"})
    assert keys(found) == [("value", "Finished", usual), ("value", "Finished", last)]
