"""`--accept` loses no other edit, formula, range, owner or mode, and refuses where it would."""

import errno
import os
import re
import stat
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Barrier
from unittest.mock import Mock

import openpyxl
import pytest
from xlsxwriter import Workbook

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.questions import mapping_path
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory
from rbfoundry.study import accepting as module
from rbfoundry.study.designs import Design, variant_of
from rbfoundry.study.what_ifs import read_what_if
from rbfoundry.study.writing import ranges, replacing
from tests.study.accepts import accepting, edit, files, read, rows, shared
from tests.study.workbooks import copied, designs, north

CONTROLLERS = [("Group", "Controller", "Substation", "Must survive")]
CONTROLLERS += [("North", f"RTU-{at}", site, "1 crash") for at, site in enumerate(("Alton", "Barry") * 2, 1)]
LINKS = [
    ("From", "To", "Price", "Delay (ms)", "Monthly rent", "Status"),
    ("Alton", "Barry", 10, 5, 100, "exists"),
    ("Alton", "Barry", 10, 4, 700, "could be bought"),
]
ADD, BUY = "add a controller at Alton", "buy Alton to Barry"
TRIANGLE = [f"{ends},10,5,direct,1,100,exists" for ends in ("Alton,Barry", "Barry,Colne", "Alton,Colne")]


def rewrite(path, change):
    with zipfile.ZipFile(path) as old:
        parts = {name: old.read(name) for name in old.namelist()}
    with zipfile.ZipFile(path, "w") as new:
        for name, part in parts.items():
            new.writestr(name, change(part))


def workbook(folder, decorate, mapping=""):
    """As a spreadsheet program saves it: nothing waits to be calculated, and a result may be empty."""
    with Workbook(path := folder / "grid.xlsx") as book:
        sheets = [book.add_worksheet(name) for name in ("Controllers", "Links")]
        for sheet, table in zip(sheets, (CONTROLLERS, LINKS), strict=True):
            for number, row in enumerate(table):
                sheet.write_row(number, 0, row)
        decorate(book, *sheets)
    rewrite(path, lambda part: part.replace(b"BLANK", b"").replace(b' fullCalcOnLoad="1"', b""))
    mapping_path(path).write_text(mapping)
    return path


def assert_refused(path, cause, **changes):
    before = files(path.parent)
    with pytest.raises(
        InputError, match=f"(?s)nothing was changed, since .*{cause}.*these edits:\n.*row \\d"
    ):
        accepting(path, **changes)
    assert files(path.parent) == before


def before_the_check(monkeypatch, action):
    check = module._require_as_proven
    monkeypatch.setattr(module, "_require_as_proven", lambda *its: (action(), check(*its)))


def test_a_save_of_the_network_file_during_the_check_is_not_left_behind(tmp_path, monkeypatch):
    path = copied(tmp_path, "fleet.csv", "pair.toml", "spurs.toml", "triangle.toml")
    name, design = next((name, one) for name, one in designs(path).items() if len(one.sites) == 3)
    corrected = design.network.replace("price = 1,", "price = 2,")
    before_the_check(monkeypatch, lambda: (tmp_path / "triangle.toml").write_text(corrected))
    with pytest.raises(InputError, match=r"triangle\.toml was saved meanwhile"):
        accepting(path, **{name: "buy {} to {} at price 3, 2 ms".format(*design.sites)})


def test_a_save_during_the_check_is_kept(tmp_path, monkeypatch):
    path = copied(tmp_path, "region.xlsx")
    before_the_check(monkeypatch, lambda: edit(path, lambda sheet, _: sheet.cell(2, 6, "127.9.9.9")))
    with pytest.raises(InputError, match="was saved meanwhile"):
        accepting(path, Ridge="within 22 ms")
    assert rows(path, "Controllers")[1][5] == "127.9.9.9" and list(files(tmp_path)) == [path.name]


def test_no_file_changes_before_the_draft_has_passed(tmp_path, monkeypatch):
    before, seen = files((path := shared(tmp_path, False)).parent), []
    before_the_check(monkeypatch, lambda: seen.append(files(tmp_path)))
    assert_refused(path, "it would change Fell too", Dale="buy Site A to Site B at price 5, 5 ms")
    assert seen == [before]


def test_nobody_reads_a_variant_that_got_into_only_one_of_two_files(tmp_path, monkeypatch):
    def dying(draft, file):
        if Path(file).name == "grid.csv":
            raise KeyboardInterrupt
        return rename(draft, file)

    path, rename = north(tmp_path, "1 crash", *TRIANGLE), Path.replace
    before = files(tmp_path)
    monkeypatch.setattr(Path, "replace", dying)
    with pytest.raises(KeyboardInterrupt):
        accepting(path, North=f"drop Alton to Barry; {ADD}")
    assert [name for name, data in before.items() if files(tmp_path)[name] != data] == ["links.csv"]
    with pytest.raises(InputError, match="half of an accepted variant"):
        read(path)
    for copy, file in re.findall("Copy (.*) over (.*)\\.", (tmp_path / "grid.csv.unfinished").read_text()):
        assert Path(copy).read_bytes() == before.pop(Path(file).name)
    assert not before


def test_a_save_during_the_syncs_before_two_files_are_replaced_is_kept(tmp_path, monkeypatch):
    path, write = north(tmp_path, "1 crash", *TRIANGLE), replacing.write_file
    saved = files(tmp_path) | {"links.csv": (tmp_path / "links.csv").read_bytes() + b"\n"}

    def saving(*arguments):
        write(*arguments)
        (tmp_path / "links.csv").write_bytes(saved["links.csv"])

    monkeypatch.setattr(replacing, "write_file", saving)
    with pytest.raises(InputError, match=r"links\.csv was saved meanwhile"):
        accepting(path, North=f"drop Alton to Barry; {ADD}")
    assert files(tmp_path) == saved


def test_two_accepts_keep_both_edits(tmp_path):
    path, together = copied(tmp_path, "region.xlsx"), Barrier(2)
    with ThreadPoolExecutor(2) as pool:
        both = [
            pool.submit(accepting, path, together.wait, **{name: "within 21 ms"})
            for name in ("Ridge", "Weir")
        ]
    assert all(one.result() for one in both)
    assert designs(path)["Ridge"].max_delay == designs(path)["Weir"].max_delay == 21


def test_the_file_and_its_copy_keep_owner_and_mode(tmp_path):
    (path := copied(tmp_path, "region.xlsx")).chmod(0o660)
    owner = (1500, 1600) if os.geteuid() == 0 else (os.geteuid(), os.getgroups()[-1])
    os.chown(path, *owner)
    accepting(path, Ridge="within 22 ms")
    for found in (path.stat(), (tmp_path / "region.before-1.xlsx").stat()):
        assert (found.st_uid, found.st_gid, stat.S_IMODE(found.st_mode)) == (*owner, 0o660)


def test_a_file_that_would_lose_its_mode_is_not_replaced(tmp_path, monkeypatch):
    def refuse(*_):
        raise PermissionError

    monkeypatch.setattr(replacing.shutil, "copystat", refuse)
    assert_refused(copied(tmp_path, "region.xlsx"), "would lose its owner or mode", Ridge="within 22 ms")


@pytest.mark.parametrize(
    ("name", "cause"),
    [("~$region.xlsx", "is open"), (".~lock.region.xlsx#", "is open"), ("twin", "hard link")],
)
def test_a_file_that_is_open_or_has_two_names_is_not_replaced(tmp_path, name, cause):
    path = copied(tmp_path, "region.xlsx")
    os.link(path, tmp_path / name) if name == "twin" else (tmp_path / name).touch()
    assert_refused(path, cause, Ridge="within 22 ms")


def filled_down(_, controllers, __):
    controllers.write_formula("C6", '=IF(B6="","","Alton")', None, "BLANK")


def policy(_, controllers, __):
    controllers.write_formula("D2", '=IF(COUNTA(A:A)>5,"2 crash","1 crash")', None, "1 crash")


def numbered(_, controllers, __):
    controllers.write("E1", "No.")
    for row in range(1, 5):
        controllers.write_formula(row, 4, "=ROW()-1", None, row)


def counted(book, *_):
    book.add_worksheet("Count").write_formula("A1", "=COUNTA(Controllers!$B$2:$B$5)", None, 4)


def partly_counted(book, *_):
    book.add_worksheet("Count").write_formula("A1", "=COUNTA(Controllers!$B$3:$B$5)", None, 3)


def added_up(book, *_):
    book.add_worksheet("Count").write_formula("A1", "=COUNTA(Controllers!B2,Controllers!$B$4)", None, 2)


def totalled(_, controllers, __):
    titles = [{"header": one, "total_string": "Total" * (one == "Group")} for one in CONTROLLERS[0]]
    controllers.add_table("A1:D6", {"columns": titles, "total_row": True})


def narrow_filter(_, controllers, __):
    controllers.autofilter("A1:C5")


@pytest.mark.parametrize(
    ("decorate", "change", "cause"),
    [
        (filled_down, ADD, "row 6, column C holds a formula"),
        (policy, ADD, "row 2, column D holds a formula, whose result the edit may change"),
        (policy, BUY, "row 2, column D holds a formula, whose result the edit may change"),
        (numbered, ADD, "column E holds a formula, which a new row needs too"),
        (counted, ADD, "would leave out the new row 6"),
        (partly_counted, ADD, "would leave out the new row 6"),
        (added_up, ADD, "would leave out the new row 6"),
        (totalled, ADD, "row 7 would stand outside the sheet's table"),
        (narrow_filter, "within 30 ms", "column E would stand outside the sheet's filter"),
        (lambda _, __, links: links.protect(), BUY, "is protected"),
        (
            lambda _, __, links: links.merge_range("A2:A3", "Alton"),
            BUY,
            "is merged over rows that would differ",
        ),
    ],
)
def test_an_edit_that_is_not_safe_is_left_to_the_user(tmp_path, decorate, change, cause):
    assert_refused(workbook(tmp_path, decorate, 'formulas."Must survive" = "trust"'), cause, North=change)


@pytest.mark.parametrize("name", ["Links (FY27)", "Q1 2027 links", "WAN2's links"])
def test_a_sheets_name_may_have_a_word_like_a_cells(name):
    edit = Mock(sheet=Mock(), tables={4: range(2, 4)})
    edit.sheet.name, prefix = name, "'" + name.replace("'", "''") + "'!"
    for formula in (f"SUM({prefix}E2:E3)", f"{prefix}E2+{prefix}E3"):
        with pytest.raises(InputError, match="would leave out the new row 4"):
            ranges.require_covered(formula, edit, "a total", is_own=False)


def test_a_total_may_spell_its_sheet_with_character_references(tmp_path):
    rewrite(
        path := workbook(tmp_path, counted),
        lambda part: part.replace(b"(Controllers!", b"(C&#111;ntrollers!"),
    )
    assert_refused(path, "would leave out the new row 6", North=ADD)


@pytest.mark.parametrize(
    "cells",
    [
        *("Controllers:Links!B2:B5", "'Controllers:Links'!B2:B5", "Controllers!B2:Controllers!B5"),
        *("OFFSET(Controllers!B2,0,0,4,1)", 'INDIRECT("Controllers!B2:B"&5)', "Controllers!$2:$5"),
    ],
)
def test_no_form_of_a_total_leaves_out_a_new_row(tmp_path, cells):
    def decorate(book, *_):
        book.add_worksheet("Count").write_formula("A1", f"=COUNTA({cells})", None, 4)

    assert_refused(workbook(tmp_path, decorate), "leave out the new row 6", North=ADD)


def test_a_name_for_the_last_rows_of_a_table_does_not_take_in_a_new_one(tmp_path):
    path = workbook(tmp_path, lambda book, *_: book.define_name("Theirs", "=Controllers!$B$4:$B$5"))
    assert_refused(path, "the name Theirs would leave out the new row 6", North=ADD)


def test_titles_that_are_printed_on_each_page_are_no_total(tmp_path):
    assert accepting(workbook(tmp_path, lambda _, controllers, __: controllers.repeat_rows(0)), North=ADD)


def test_only_formulas_that_cannot_be_stale_keep_their_results(tmp_path):
    def decorate(book, _, links):
        links.write_formula("E3", "=8400/12", None, 700)
        sheet = book.add_worksheet("Budget")
        sheet.write_formula("A1", '=SUMIF(Links!F:F,"exists",Links!E:E)', None, 100)
        sheet.write_array_formula("A2:A3", "{=Links!E2:E3*12}", None, 1200)

    path = workbook(tmp_path, decorate, 'sheet."Budget" = "ignore"\nlinks.formulas."Monthly rent" = "trust"')
    assert "no results until" in accepting(path, North=BUY)[-1]
    book = openpyxl.load_workbook(path, data_only=True)
    assert [cell.value for cell in book["Budget"]["A"]] == [None] * 3 and book["Links"]["E3"].value == 700
    assert openpyxl.load_workbook(path)["Budget"]["A1"].value.startswith("=SUMIF")


def test_results_that_release_0_8_0_left_stale_are_not_read(tmp_path):
    path = workbook(tmp_path, policy, 'formulas."Must survive" = "trust"')
    assert not read(path).groups[0].problem
    rewrite(
        path, lambda part: part.replace(b"</sheetData>", b'</sheetData><sheetCalcPr fullCalcOnLoad="1"/>')
    )
    assert "was not calculated" in read(path).groups[0].problem


def test_tables_rules_and_names_take_in_new_rows_and_columns(tmp_path):
    def decorate(book, controllers, _):
        controllers.add_table("A1:D5", {"columns": [{"header": one} for one in CONTROLLERS[0]]})
        controllers.data_validation(
            "D2:D5", {"validate": "list", "source": ["1 crash"], "error_message": "aXb"}
        )
        controllers.print_area("A1:D5")
        book.define_name("Controllers", "=Controllers!$B$2:$B$5")

    rewrite(path := workbook(tmp_path, decorate), lambda part: part.replace(b"aXb", b"a&#10;b"))
    accepting(path, North=f"{ADD}; within 30 ms")
    sheet = (book := openpyxl.load_workbook(path))["Controllers"]
    (table,), (rule,) = sheet.tables.values(), sheet.data_validations.dataValidation
    assert (table.ref, table.autoFilter.ref, table.column_names[-1]) == ("A1:E6", "A1:E6", "Max delay (ms)")
    assert (str(rule.sqref), rule.error) == ("D2:D6", "a\nb") and sheet.print_area.endswith("$A$1:$E$6")
    assert book.defined_names["Controllers"].value == "Controllers!$B$2:$B$6"


def test_a_merged_cell_gets_no_hidden_second_value(tmp_path):
    def decorate(_, controllers, __):
        controllers.merge_range("D2:D5", "1 crash")

    accepting(path := workbook(tmp_path, decorate), North="survive 2 crash")
    assert zipfile.ZipFile(path).read("xl/worksheets/sheet1.xml").count(b"crash:2") == 1
    assert designs(path)["North"].faults == ("crash:2",)


@pytest.mark.parametrize(
    "route", ["Alton,Dover,20,10,Barry,1,0,exists", "Alton,Dover,20,soon,Barry,1,0,exists"]
)
def test_a_link_of_a_group_that_cannot_be_read_is_not_dropped(tmp_path, route):
    path = north(
        tmp_path,
        "1 crash",
        *TRIANGLE,
        route,
        "Barry,Dover,10,5,direct,1,9,exists",
        South=("1 crsh", "Alton Dover"),
    )
    assert_refused(path, "it would change South too", North="drop Alton to Barry")


def test_a_replaced_span_changes_the_rows_of_the_routes_over_it(tmp_path):
    offer = "Barry,Alton,15,60,direct,2,700,could be bought"
    path = north(tmp_path, "1 crash", TRIANGLE[0], *TRIANGLE[:2], "Alton,Colne,20,10,Barry,1,0,exists", offer)
    accepting(path, North=BUY)
    text = (tmp_path / "links.csv").read_text()
    assert "Alton,Colne,25,65,Barry,1,0,exists" in text and "Alton,Barry" not in text
    assert not read(path).questions


def test_a_route_that_is_replaced_leaves_no_question_about_its_spans(tmp_path):
    accepting(path := copied(tmp_path, "region.xlsx"), Weir="buy Elton to Fenwick")
    assert not read(path).questions


def test_a_rent_is_written_as_its_column_reads_it(tmp_path):
    path = north(tmp_path, "1 crash", *TRIANGLE[:2])
    accepting(path, North="buy Alton to Colne at price 9, 5 ms, rent 416.625")
    assert re.search("Alton,Colne,9,5,direct,1,416.6250,exists", (tmp_path / "links.csv").read_text())


def test_a_new_controller_gets_no_options_of_its_neighbour_and_loses_no_address(tmp_path):
    def decorate(_, controllers, __):
        controllers.write_column("E1", ["Node options", *["prefix own:"] * 4])

    path = workbook(tmp_path, decorate)
    with pytest.raises(InputError, match="no column for the address"):
        accepting(path, North=f"{ADD} with address 10.0.0.9")
    assert "Give RTU-5 its options there before a rollout." in accepting(path, North=ADD)
    assert rows(path, "Controllers")[-1] == ("North", "RTU-5", "Alton", "1 crash", None)


@pytest.mark.parametrize(
    ("unread", "suffix", "is_refused"), [("South", "0", True), ("North", "0", True), ("North", "", False)]
)
def test_a_link_of_a_group_on_an_ignored_sheet_is_not_changed(tmp_path, unread, suffix, is_refused):
    """An old copy of the accepted group's own rows is no other group, but a namesake is."""

    def decorate(book, *_):
        sheet = book.add_worksheet("Other")
        sheet.write_row(0, 0, CONTROLLERS[0])
        for at, (_, name, *rest) in enumerate(CONTROLLERS[1:], 1):
            sheet.write_row(at, 0, (unread, name + suffix, *rest))

    path = workbook(tmp_path, decorate, 'sheet."Other" = "ignore"')
    if is_refused:
        assert_refused(path, f'it would change {unread} on the sheet "Other" too', North=BUY)
    assert accepting(path, North="within 30 ms" if is_refused else BUY)


def test_a_namesake_may_number_its_controllers_alike(tmp_path):
    def decorate(book, *_):
        sheet = book.add_worksheet("Other")
        for at, row in enumerate([*CONTROLLERS[:2], ("North", "RTU-9", "Barry", "1 crash")]):
            sheet.write_row(at, 0, row)

    path = workbook(tmp_path, decorate, 'sheet."Other" = "ignore"')
    assert_refused(path, 'it would change North on the sheet "Other" too', North=BUY)


def test_an_unread_sheet_need_not_have_the_columns_that_were_named(tmp_path):
    def decorate(book, controllers, _):
        controllers.write("A1", "Anlage")
        sheet = book.add_worksheet("Other")
        sheet.write_row(0, 0, CONTROLLERS[0])
        for at, (_, name, *rest) in enumerate(CONTROLLERS[1:], 1):
            sheet.write_row(at, 0, ("South", f"{name}0", *rest))

    path, options = workbook(tmp_path, decorate), ReadOptions({"group": "Anlage"}, ("Controllers", "Links"))
    design = Design.of(read_inventory(path, options).groups[0], True)
    variant = variant_of(design, *read_what_if(design, BUY))
    with pytest.raises(InputError, match="it would change South"):
        module.accept(path, mapping_path(path), options, {design: variant})


def test_a_share_without_hard_links_takes_an_accept(tmp_path, monkeypatch):
    path = workbook(tmp_path, lambda *_: None)
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EOPNOTSUPP, "not supported")))
    assert "grid.before-1.xlsx holds it as it was" in " ".join(accepting(path, North=BUY))
