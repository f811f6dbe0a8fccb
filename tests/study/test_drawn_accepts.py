"""Drawn advice is accepted on drawn workbooks, which LibreOffice then opens and saves."""

import subprocess
from random import Random

import openpyxl
import pytest

from rbfoundry.fleet.inventory.questions import mapping_path
from rbfoundry.study import purchases
from rbfoundry.study.designs import Design, variant_of
from rbfoundry.study.relinking import Buy
from rbfoundry.study.what_ifs import read_what_if
from tests.study.accepts import accepting, read
from tests.study.drawn import draw_workbook

WORKBOOKS = 12


def saved_by_libreoffice(paths, folder):
    profile = f"-env:UserInstallation={(folder / 'profile').as_uri()}"
    command = ["soffice", profile, "--headless", "--convert-to", "xlsx", "--outdir", folder, *paths]
    subprocess.run(command, capture_output=True, check=True)
    for path in paths:
        mapping_path(folder / path.name).write_bytes(mapping_path(path).read_bytes())
    return [folder / path.name for path in paths]


def decorating(random):
    def decorate(book, sheet, table):
        corners = 0, 0, len(table) - 1, len(table[0]) - 1
        if (kind := random.randrange(3)) == 1:
            sheet.add_table(*corners, {"columns": [{"header": title} for title in table[0]]})
        elif kind == 2:
            sheet.autofilter(*corners)
        if sheet.name == "Links":
            budget = book.add_worksheet("Budget")
            budget.write(0, 0, "Rent in service")
            budget.write_formula(0, 1, '=SUMIF(Links!H:H,"exists",Links!G:G)', None, 1)

    return decorate


def drawn_variant(random, design):
    """The advice on what to buy, if there is any, and up to two more changes."""
    advice = purchases.cheapest(design, purchases.links_to_buy(design), [()]).purchase or ()
    kinds = (
        "buy each link",
        "drop each link",
        "add a controller at each site",
        "within 33 ms",
        "survive 2 crash",
    )
    more = [random.choice(read_what_if(design, text)) for text in random.sample(kinds, random.randrange(3))]
    variant = variant_of(design, [*advice, *(change for changes in more for change in changes)])
    pairs = [
        one.link.pair if isinstance(one, Buy) else frozenset(one.ends)
        for one in variant.changes
        if hasattr(one, "ends") or isinstance(one, Buy)
    ]
    linked = {end for entry in variant.design.entries for end in entry["between"]}
    is_sound = variant.changes and not variant.refused and len(set(pairs)) == len(pairs)
    return variant if is_sound and linked >= design.sites.keys() else None


def cells(path):
    return {
        (sheet.title, cell.row, cell.column): cell.value
        for sheet in openpyxl.load_workbook(path)
        for row in sheet.iter_rows()
        for cell in row
        if cell.value is not None
    }


def assert_reads_as(path, variant, south):
    inventory = read(path)
    groups = {group.name: Design.of(group, True) for group in inventory.groups}
    now = variant_of(groups["North"], ())
    assert sorted(one.digest for one in now.design.origins()) == sorted(
        one.digest for one in variant.design.origins()
    )
    assert now.design.max_delay == variant.design.max_delay and variant.rent in (None, now.rent)
    assert groups["South"] == south and not inventory.questions


def assert_only_its_cells_changed(before, after, variant):
    """Only North's rows may change, and links that are bought or dropped, and the routes over them."""
    words = variant.name.replace("Mill-Lane", "Mill Lane")
    for (sheet, row, column), value in before.items():
        if after.get((sheet, row, column)) != value:
            one, other, via = (before.get((sheet, row, at)) for at in (1, 2, 5))
            is_named = f"{one} to {other}" in words or f"{other} to {one}" in words
            is_link = sheet == "Links" and (is_named or (via != "direct" and via in words))
            assert is_link or (sheet == "Controllers" and one == "North" and column > 3), (sheet, row, column)


def assert_ranges_hold_every_cell(path):
    for sheet in openpyxl.load_workbook(path).worksheets[:2]:
        ranges = [sheet.auto_filter.ref, *(table.ref for table in sheet.tables.values())]
        assert set(filter(None, ranges)) <= {sheet.dimensions}
        for table in sheet.tables.values():
            assert table.column_names == [cell.value for cell in sheet[1]]


@pytest.mark.parametrize("seed", range(3))
def test_fleet_reads_what_was_proved_and_every_other_cell_is_as_it_was(tmp_path, seed):
    random, cases = Random(seed), []
    while len(cases) < WORKBOOKS:
        path = draw_workbook(tmp_path / f"{len(cases)}.xlsx", random, decorate=decorating(random))
        mapping_path(path).write_text('sheet."Budget" = "ignore"\n"names"."apart" = "any"\n')
        south, north = (Design.of(group, True) for group in read(path).groups)
        if variant := drawn_variant(random, north):
            cases.append((path, variant, south, cells(path)))
    opened = saved_by_libreoffice([path for path, *_ in cases[::2]], tmp_path / "first")
    for (path, *_), other in zip(cases[::2], opened, strict=True):  # So half have results, and its own XML.
        other.replace(path)
    for path, variant, south, before in cases:
        accepting(path, North=variant.name)
        assert_reads_as(path, variant, south)
        assert_only_its_cells_changed(before, cells(path), variant)
        assert_ranges_hold_every_cell(path)
    opened = saved_by_libreoffice([path for path, *_ in cases], tmp_path / "second")
    for (path, variant, south, _), saved in zip(cases, opened, strict=True):
        assert_reads_as(saved, variant, south)
        assert cells(saved) == cells(path)
        book = openpyxl.load_workbook(saved, data_only=True)
        rents = (row[6] for row in book["Links"].values if row[7] == "exists" and row[6] != "-")
        assert book["Budget"]["B1"].value == pytest.approx(sum(rents))
