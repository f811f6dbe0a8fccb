"""An accepted variant gets into the inventory, and nothing else changes."""

import re
import zipfile
from codecs import BOM_UTF16_BE

import pytest
from openpyxl.styles import PatternFill
from xlsxwriter import Workbook

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.reader import read_inventory
from rbfoundry.study.what_ifs import read_what_if
from tests.study.accepts import accepting, edit, files, read, rows, shared
from tests.study.workbooks import copied, designs, write_csv


def test_each_kind_of_change_in_a_workbook(tmp_path):
    original = (path := copied(tmp_path, "region.xlsx")).read_bytes()
    accepting(
        path,
        Forest="buy Linton to Marsh; drop Kirby to Norton",
        Heath="add a controller at Oakley with address 127.22.6.7; survive byzantine:1,crash:1 or crash:3",
        Valley="buy Rydal to Thorpe at price 9, 3 ms, 2 circuits, rent 99.5",
        Ridge="buy Upton to Whitby; within 22 ms",
        Harbour="within any time; allow 50 messages",
    )
    links, inventory = rows(path, "Links"), read_inventory(path)
    assert ("Linton", "Marsh", 14, 8, "direct", 610, "exists", "-") in links
    assert ("Kirby", "Norton", 12, 7, "direct", 470, "retired", "-") in links
    assert links[-1] == ("Rydal", "Thorpe", 9, 3, "direct", 99.5, "exists", 2) and links[0][-1] == "Circuits"
    added = "Heath", "RTU-607", "Oakley", "byzantine:1,crash:1 or crash:3", 80, "127.22.6.7"
    assert rows(path, "Controllers")[-1][:6] == added
    after = designs(path)
    assert (after["Ridge"].max_delay, after["Harbour"].max_delay, after["Harbour"].budget) == (22, None, 50)
    assert not inventory.questions and (tmp_path / "region.before-1.xlsx").read_bytes() == original
    old, new = zipfile.ZipFile(tmp_path / "region.before-1.xlsx"), zipfile.ZipFile(path)
    changed = {
        name for name in old.namelist() if old.read(name) != new.read(name) and "worksheets" not in name
    }
    assert changed == {"xl/workbook.xml"}  # It names the filters' ranges.


def test_csv_files_keep_their_encoding_and_separator(tmp_path):
    path = copied(tmp_path, "grid.csv", "links.csv")
    lines = (tmp_path / "links.csv").read_text().splitlines()
    write_csv(tmp_path / "links.csv", [line.split(",") for line in lines], "utf-16", ";")
    accepting(path, Harbour="add controller RTU-199 at Mill Lane", Moor="drop Colne to Denby")
    accepting(path, Moor="buy Brook to Denby at price 5, 5 ms")
    assert "Harbour,RTU-199,Mill Lane,1 lies,40,,links.csv" in path.read_text()
    text = (tmp_path / "links.csv").read_text("utf-16")
    assert "Colne;Denby;15;8;direct;510;retired" in text and "Brook;Denby;5;5;direct;-;exists" in text
    assert (tmp_path / "links.before-2.csv").exists()


def test_counts_in_columns_of_their_own_give_way(tmp_path):
    copied(tmp_path, "pair.toml")
    header = "Group", "Size", "Failure kind", "Count", "Network file"
    n = len(
        next(
            iter(
                designs(
                    write_csv(tmp_path / "f.csv", [header, ("Dale", 8, "crash", 2, "pair.toml")])
                ).values()
            )
        ).origins()
    )
    accepting(tmp_path / "f.csv", Dale="survive 1 lies or 2 crash; within 50 ms")
    after = designs(tmp_path / "f.csv")["Dale"]
    assert (n, after.faults, after.max_delay) == (8, ("byzantine:1", "crash:2"), 50)


def test_a_group_gets_a_network_file_of_its_own(tmp_path):
    path = copied(tmp_path, "fleet.csv", "pair.toml", "spurs.toml", "triangle.toml")
    name, design = next((name, one) for name, one in designs(path).items() if len(one.sites) == 3)
    first, second, _ = design.sites
    accepting(path, **{name: f"buy {first} to {second} at price 3, 2 ms; add a controller at {first}"})
    after = designs(path)[name]
    assert {"between": [first, second], "price": 3, "delay": 2} in after.entries
    assert len(after.sites[first]) == len(design.sites[first]) + 1
    assert (tmp_path / "triangle.toml").read_text() == design.network


def test_a_refusal_prints_the_network_file_that_a_purchase_with_a_rent_would_get(tmp_path):
    path = copied(tmp_path, "fleet.csv", "pair.toml", "spurs.toml", "triangle.toml")
    name, design = next((name, one) for name, one in designs(path).items() if len(one.sites) == 3)
    purchase = {name: "buy {} to {} at price 3, 2 ms, rent 400".format(*design.sites)}
    (second_name := tmp_path / "linked").hardlink_to(path)
    with pytest.raises(InputError, match="hard link") as refusal:
        accepting(path, **purchase)
    second_name.unlink()
    accepting(path, **purchase)
    assert designs(path)[name].network in str(refusal.value) and "price = 3" in str(refusal.value)


@pytest.mark.parametrize(
    ("formula", "changes", "cause"),
    [
        (False, {"Dale": "drop Site A to Site B"}, "Dale would be unreadable"),
        (False, {"Dale": "buy Site A to Site B at price 5, 5 ms, 2 circuits"}, "it would change Fell too"),
        (True, {"Fell": "drop Site A to Site C"}, "row 4, column F holds a formula"),
    ],
)
def test_harm_to_another_group_or_a_formula_leaves_every_file_as_it_was(tmp_path, formula, changes, cause):
    path = shared(tmp_path, formula)
    before = files(tmp_path)
    with pytest.raises(InputError, match=cause):
        accepting(path, **changes)
    assert files(tmp_path) == before


def test_a_new_controller_takes_no_name_from_another_group(tmp_path):
    accepting(path := shared(tmp_path, False), Dale="add a controller at Site B")
    assert designs(path)["Dale"].sites["Site-B"] == ["RTU-3", "RTU-4", "RTU-9"]


@pytest.mark.parametrize("text", ["buy Linton to Marsh", "buy Marsh to Linton at price 3, 3 ms, rent 50"])
def test_a_link_is_not_bought_twice(tmp_path, text):
    accepting(path := copied(tmp_path, "region.xlsx"), Forest=text)
    assert read_what_if(designs(path)["Forest"], text) == []


def test_a_row_that_is_added_during_the_proof_is_not_overwritten(tmp_path):
    path, offer = copied(tmp_path, "region.xlsx"), ("Kirby", "Linton", 1, 1, "direct", 5, "could be bought")
    accepting(
        path,
        lambda: edit(path, lambda _, links: links.append(offer)),
        Valley="buy Rydal to Thorpe at price 9, 3 ms",
    )
    assert rows(path, "Links")[-2] == offer


def test_a_group_that_changes_during_the_proof_is_not_accepted(tmp_path):
    def raise_rents(_, links):
        for row in links.iter_rows(min_row=2):
            row[5].value = 9000

    path = copied(tmp_path, "region.xlsx")
    with pytest.raises(InputError, match="Forest was edited"):
        accepting(path, lambda: edit(path, raise_rents), Forest="buy Linton to Marsh")


def test_new_controllers_leave_no_group_in_question(tmp_path):
    def colour(controllers, _):
        for cell in (cell for row in controllers.iter_rows(min_row=2) for cell in row):
            cell.fill = PatternFill("solid", fgColor="FFFF00")

    path = edit(copied(tmp_path, "region.xlsx"), colour)
    assert not read(path).questions
    accepting(path, Heath="; ".join(["add a controller at Oakley"] * 3))
    assert not read(path).questions


def test_any_other_question_that_an_edit_raises_is_told(tmp_path):
    said = accepting(copied(tmp_path, "region.xlsx"), Heath="add controller RTU-101 at Oakley")
    assert "has the same name as a controller of" in said[-1]


def test_a_new_controller_with_a_port_does_not_get_its_neighbours(tmp_path):
    def ports(controllers, _):
        for row in range(1, 10):
            controllers.cell(row, 5, f"127.0.0.{row}" if row > 1 else "IP address")
            controllers.cell(row, 6, 7000 + row if row > 1 else "Port")

    path = edit(shared(tmp_path, False), ports)
    accepting(path, Fell="add a controller at Site C with address 127.0.0.1:7100")
    assert rows(path, "Controllers")[-1][4:] == ("127.0.0.1:7100", None)


def test_a_sheet_keeps_its_own_spellings(tmp_path):
    def respell(*sheets):
        words = {"Rydal": "S\u00fcd (West)", "Thorpe": "St Mary's", "exists": "In service"}
        for cell in (cell for sheet in sheets for row in sheet.iter_rows() for cell in row):
            cell.value = words.get(cell.value, cell.value)

    path = edit(copied(tmp_path, "region.xlsx"), respell)
    accepting(path, Valley="buy s\u00fcd (west) to St Mary's at price 9, 2.5 ms, rent 1,200")
    assert rows(path, "Links")[-1] == ("S\u00fcd (West)", "St Mary's", 9, 3, "direct", 1200, "In service")


def test_the_other_lines_of_a_csv_file_keep_their_bytes(tmp_path):
    path = copied(tmp_path, "grid.csv", "links.csv")
    lines = ['"' + line.replace(",", '", "') + '"\r\n' for line in path.read_text().splitlines()]
    path.write_bytes(BOM_UTF16_BE + "".join(lines).removesuffix("\r\n").encode("utf-16-be"))
    before = path.read_bytes()
    accepting(path, Harbour="add controller RTU-199 at Mill Lane")
    assert path.read_bytes().startswith(before)
    accepting(path, Harbour="allow 70 messages")


def test_a_cell_that_another_groups_formula_may_read_is_not_changed(tmp_path):
    with Workbook(path := tmp_path / "f.xlsx") as book:
        sheet = book.add_worksheet("Groups")
        sheet.write_row(0, 0, ("Group", "Size", "Network file", "Must survive"))
        sheet.write_row(1, 0, ("Dale", 8, "pair.toml", "2 crash"))
        sheet.write_row(2, 0, ("Fell", 8, "pair.toml"))
        sheet.write_formula(2, 3, "=D2", None, "2 crash")
    copied(tmp_path, "pair.toml")
    for change in ("survive 1 crash", "within 50 ms"):
        with pytest.raises(InputError, match="row 3, column D holds a formula"):
            accepting(path, Dale=change)


def test_rows_that_do_not_state_their_places_are_not_doubled(tmp_path):
    path = tmp_path / "bare.xlsx"
    with zipfile.ZipFile(copied(tmp_path, "region.xlsx")) as old, zipfile.ZipFile(path, "w") as new:
        for name in old.namelist():
            new.writestr(name, re.sub(rb'<row r="\d+"', b"<row", old.read(name)))
    with pytest.raises(InputError, match="save it again"):
        accepting(path, Forest="buy Linton to Marsh")
