"""An answer or an option settles what it was given for, and nothing else."""

from datetime import date

import pytest
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from rbfoundry.fleet.inventory import cells
from tests.fleet.inventories import keys, lines, read, sizes, workbook

LISTED = "Group,Controller,Failure kind,Budget"


def fleet(*names):
    return lines(LISTED, *(f"{name},RTU-{k:03},1 crash,200" for k, name in enumerate(names)))


def nine(titles, cells):
    return lines(f"{LISTED},{titles}", *(f"Weir,RTU-{k},2 crashes,60,{cells(k)}" for k in range(1, 10)))


def test_a_group_is_by_itself_only_beside_the_one_that_was_asked_about(tmp_path):
    others = ["Burton"] * 10 + ["Moor"] * 20 + ["Quarry"] * 9
    (key,) = keys(read(tmp_path, text := fleet(*["Barton"] * 9, *others)))
    answers = {key: "Barton", ("name", "Barton"): "Barton"}
    assert not read(tmp_path, text, answers=answers).questions
    assert not read(tmp_path, fleet(*["Barton"] * 10, *others[1:]), answers=answers).questions
    later = fleet(*["Bartons"] * 2, *["Barton"] * 7, *others)
    (slip,) = keys(read(tmp_path, later, answers=answers))
    assert sizes(read(tmp_path, later, answers=answers | {slip: "Barton"}))["Barton"] == 9
    assert not read(tmp_path, later).questions[0].accepts("no")


def test_leaving_out_a_stray_controller_leaves_its_namesakes(tmp_path):
    rows = [f"{name},{name[:3].upper()}-{k},2 crashes,90" for name in ("Ashby", "Moor") for k in range(1, 8)]
    (key,) = keys(read(tmp_path, text := lines(LISTED, *rows, "Moor,ASH-9,2 crashes,90")))
    assert sizes(read(tmp_path, text, answers={key: "0"})) == {"Ashby": 7, "Moor": 7}
    ashby, _ = read(tmp_path, text, answers={("controller", "ASH-#"): "0"}).groups
    assert (ashby.n, ashby.provisional) == (7, True)


@pytest.mark.parametrize(
    ("titles", "cells", "key"),
    [
        ("Bay,Status", lambda k: f"{k},{4 if k == 9 else 1}", ("value", "Bay", "4")),
        ("Bay,Status", lambda k: f"{k + 1},1", ("value", "Bay", "4")),
        ("Retired,Status", lambda k: f"{int(k == 9)},1", ("value", "Retired", "1")),
        (
            "Admin state,Status",
            lambda k: f"{4 if k == 2 else 1},{4 if k == 9 else 1}",
            ("value", "Admin state", "4"),
        ),
        ("Spares held,Status", lambda k: "1,1", ("column", "Spares held")),
    ],
)
def test_a_meaning_that_may_be_another_columns(tmp_path, titles, cells, key):
    found = read(tmp_path, nine(titles, cells), inactive="skip", meanings={"1": "active", "4": "retired"})
    assert key in keys(found)


@pytest.mark.parametrize(
    "never",
    ["1970-01-01 00:00:00", "1969-12-31", "31.12.99", "35-06-01", "1905-07-27", "1904-01-01", "1980-01-01"],
)
def test_an_end_date_that_may_mean_none(tmp_path, never):
    text = nine("Valid to", lambda k: {8: never, 9: "2024-03-05"}.get(k, ""))
    answers = {("inactive", "Valid to"): "skip", ("future", "Valid to"): "skip"}
    assert sizes(read(tmp_path, text, answers=answers))["Weir"] != 7
    assert sizes(read(tmp_path, text, answers=answers | {("value", "Valid to", never): "count"})) == {
        "Weir": 8
    }


@pytest.mark.parametrize("cell", ["2027-02-01 23:59:59", "30-06-05", "2020-00-00", "31/02/2020"])
def test_an_end_that_is_not_surely_past(cell):
    assert cells.when(cell, date(2027, 2, 1), is_end=True) is None


@pytest.mark.parametrize(("title", "cell"), [("Spare", "1"), ("Spare", "yes"), ("Retired", "1")])
def test_a_group_that_has_a_spare_is_not_one(tmp_path, title, cell):
    text = lines(f"Group,Size,Kind,Budget,{title}", "A,7,2 crashes,60,0", f"B,7,2 crashes,60,{cell}")
    assert keys(read(tmp_path, text, inactive="skip")) == [("value", title, cell)]


@pytest.mark.parametrize(
    ("style", "status"),
    [
        ({"bg_color": "#F2F2F2"}, ""),
        ({"bg_color": "#BFBFBF", "bold": True}, "Active"),
        ({"font_color": "#999999"}, "Active"),
        ({"font_strikeout": True}, "Active"),
    ],
)
def test_skip_takes_neither_a_shaded_row_nor_one_that_says_it_is_active(tmp_path, style, status):
    rows = [line.split(",") for line in nine("Status", lambda _: status).splitlines()]
    rows[5] = [(cell, style) for cell in rows[5]]
    (group,) = read(tmp_path, workbook(tmp_path, rows), inactive="skip").groups
    assert (group.n, group.provisional) == (9, True)


def test_a_role_that_is_given_twice(tmp_path):
    (path := tmp_path / "fleet.csv").write_text(nine("A,B", lambda _: "Spare,Active"))
    options = ["--dry-run", "--column", "status=A", "--column", "status=B"]
    done = CliRunner().invoke(cli, ["fleet", str(path), *options])
    assert done.exit_code == 2 and '"A" and "B"' in done.output


def test_one_comment_on_a_row_and_on_the_header(tmp_path):
    rows = [line.split(",") for line in fleet(*["Weir"] * 4).splitlines()]
    path = workbook(tmp_path, rows, lambda _, sheet: [sheet.write_comment(at, "Ask") for at in ("B1", "B3")])
    answers = {one.key: next(iter(one.choices)) for one in read(tmp_path, path).questions}
    assert sizes(read(tmp_path, path, answers=answers)) == {"Weir": 4}
