"""Several rows for one pair of sites, and figures whose sign may mark a fraction or thousands."""

from decimal import Decimal
from unittest.mock import Mock

import pytest

from rbfoundry.fleet.inventory.networks import links
from rbfoundry.fleet.inventory.networks.files import site_key
from tests.fleet.inventories import keys, lines
from tests.fleet.links import HEADER, SPANS, book, files

PAIR = {"Moor": ["West", "West", "Hub", "Hub"]}
CHAIN = "West;Hub", "Hub;East", "West;East"


def figures(inventory):
    (link,) = inventory.groups[0].links
    return link.price, link.delay, link.circuits, link.rent


def test_circuits_with_their_own_ids_add_up_and_have_the_worse_figures(tmp_path):
    rows = f"{SPANS[0]},C1", "West,Hub,8,9,-,300,exists,C2", f"{SPANS[0]},C1"
    found = book(tmp_path, *rows, header=f"{HEADER},Circuit ID", sites=PAIR, kind="a cut fibre")
    assert figures(found) == (10, 9, 2, 700) and not (found.questions or found.groups[0].impossible)


@pytest.mark.parametrize(
    ("title", "second"), [("Link ID", SPANS[0]), ("Circuit ID", SPANS[0].replace("West,Hub", "Hub,West"))]
)
def test_rows_that_may_be_one_link_or_two_are_asked_about(tmp_path, title, second):
    def found(**more):
        return book(
            tmp_path, f"{SPANS[0]},C1", f"{second},C2", header=f"{HEADER},{title}", sites=PAIR, **more
        )

    key = "links", "parallel", "Hub to West"
    assert keys(found()) == [key] and not found().groups[0].network
    assert figures(found(answers={key: "several"})) == (10, 5, 2, 800)
    assert figures(found(answers={key: "one"})) == (10, 5, 1, 400)


def test_rows_that_may_each_count_all_the_circuits_are_asked_about(tmp_path):
    rows = f"{SPANS[0]},C1,2", f"{SPANS[0]},C2,2"
    found = book(tmp_path, *rows, header=f"{HEADER},Circuit ID,Circuits", sites=PAIR)
    assert keys(found) == [("links", "parallel", "Hub to West")]


def column(folder, title, cells, **more):
    rows = (
        f"{ends};10;{cell}" + ";5" * (title != "Delay (ms)") for ends, cell in zip(CHAIN, cells, strict=True)
    )
    header = f"From;To;Price;{title}" + ";Delay (ms)" * (title != "Delay (ms)")
    return files(folder, lines(header, *rows), **more)


def read_as(inventory, figure):
    assert not inventory.questions
    return sorted(getattr(link, figure) for link in inventory.groups[0].links)


@pytest.mark.parametrize(
    ("cells", "rents"),
    [
        (("416.625", "100.5", "9"), "9 100.5 416.625"),
        (("416,625", "100,5", "9"), "9 100.5 416.625"),
        (("1.234", "100,5", "9"), "9 100.5 1234"),
        (("€1,200", "€400", "€1,255"), "400 1200 1255"),
        (("1,200.125", "1,255", "0.125"), "0.125 1200.125 1255"),
    ],
)
def test_a_rent_is_read_as_its_column_shows(tmp_path, cells, rents):
    assert read_as(column(tmp_path, "Monthly rent", cells), "rent") == list(map(Decimal, rents.split()))


@pytest.mark.parametrize(
    ("cells", "delays"),
    [
        (("5.397", "1.234 ms", "0.200"), [1, 2, 6]),
        (("5.397", "12.345", "7"), [6, 7, 13]),
        (("5,397", "12,000", "0,5"), [1, 6, 12]),
        (("5.397E+00", "1.2E+01", "4E-05"), [1, 6, 12]),
        (("0", "<1", "0.00004"), [1, 1, 1]),
        (("1.500", "2,5", "7"), [3, 7, 1500]),
    ],
)
def test_delays_are_read_as_ping_prints_them(tmp_path, cells, delays):
    assert read_as(column(tmp_path, "Delay (ms)", cells), "delay") == delays


@pytest.mark.parametrize(
    ("title", "cells", "point", "comma"),
    [
        ("Monthly rent", ("416.625", "1", "1"), Decimal("416.625"), 416625),
        ("Monthly rent", ("416.625", "1.5", "1,5"), Decimal("416.625"), 416625),
        ("Delay (ms)", ("1.500", "1", "1"), 2, 1500),
        ("Delay (ms)", ("1,200", "1,500", "1,200"), 1500, 2),
        ("Delay (ms)", ("10,000", "1", "1"), 10000, 10),
    ],
)
def test_a_column_that_does_not_show_it_is_asked_about_once(tmp_path, title, cells, point, comma):
    key = "links", "decimals", title
    assert keys(column(tmp_path, title, cells)) == [key]
    for answer, most in (("point", point), ("comma", comma)):
        found = column(tmp_path, title, cells, answers={key: answer})
        assert read_as(found, "rent" if "rent" in title else "delay")[-1] == most


def test_two_groups_rows_for_one_link_are_compared(tmp_path):
    def found(delay, **more):
        rows = f"Moor,{SPANS[0]}", f"Weir,Hub,West,10,{delay},-,0,exists"
        return book(tmp_path, *rows, header=f"Group,{HEADER}", sites=PAIR | {"Weir": PAIR["Moor"]}, **more)

    assert not found(5).questions
    key = "links", "differ", "Hub to West"
    assert keys(found(50)) == [key]
    assert all(group.provisional for group in found(50).groups)
    assert not found(50, answers={key: "separate"}).questions


def test_a_workbooks_numbers_do_not_show_how_a_text_is_written(tmp_path):
    def figures_and_text(_, sheet):
        sheet.write_number("F2", 100.5)
        sheet.write_string("F3", "1.200")

    assert keys(book(tmp_path, *SPANS, decorate=figures_and_text)) == [("links", "decimals", "Monthly rent")]


@pytest.mark.parametrize("site", ["NA", "Salem, OR"])
def test_a_route_passes_through_any_site_at_which_links_end(tmp_path, site):
    rows = f"West;{site};10;5;-", f"{site};Hub;10;5;-", f"West;Hub;20;10;{site}"
    found = files(tmp_path, lines("Side A;Side Z;Price;Delay (ms);Via", *rows), sites=PAIR)
    assert not found.questions and len(found.groups[0].network.network.transits) == 1


def test_a_site_may_be_called_na(tmp_path):
    assert book(tmp_path, "West,NA,10,5,-,400,exists", sites={"Moor": ["West", "NA"] * 2}).groups[0].network


@pytest.mark.parametrize(
    ("title", "cells"),
    [
        ("Monthly rent", ("416.250", "312.125", "500")),
        ("Monthly rent", ("4.250", "3.125", "0")),
        ("Delay (ms)", ("1,205", "1,300", "1,300")),
    ],
)
def test_figures_that_make_sense_both_ways_are_asked_about(tmp_path, title, cells):
    assert keys(column(tmp_path, title, cells)) == [("links", "decimals", title)]


def test_no_later_cell_overrules_the_answer_about_decimals(tmp_path):
    def found(third):
        return column(tmp_path, "Monthly rent", ("4.250", "3.125", third), answers={key: "point"})

    key = "links", "decimals", "Monthly rent"
    assert read_as(found("400"), "rent") == [3.125, 4.25, 400]
    assert keys(found("99,5")) == [key] and "contradict" in found("99,5").questions[0].text


def test_a_number_with_a_unit_does_not_show_how_a_text_is_written(tmp_path):
    def figures_and_text(workbook, sheet):
        sheet.write_number("F2", 416.5, workbook.add_format({"num_format": '#,##0.00 "€"'}))
        sheet.write_string("F3", "1.200 €")

    assert keys(book(tmp_path, *SPANS, decorate=figures_and_text)) == [("links", "decimals", "Monthly rent")]


@pytest.mark.parametrize("ids", [("0042", "42"), ("C-07", "C7")])
def test_ids_that_may_be_one_are_asked_about(tmp_path, ids):
    found = book(tmp_path, *(f"{SPANS[0]},{name}" for name in ids), header=f"{HEADER},Circuit ID", sites=PAIR)
    assert ("links", "parallel", "Hub to West") in keys(found)


def test_numbers_tell_rows_apart_unless_they_count_the_whole_table(tmp_path):
    def found(*numbers):
        return book(tmp_path, *map("{},{}".format, (SPANS[0], *SPANS), numbers), header=f"{HEADER},Line")

    assert keys(found(1, 2, 1)) == [("links", "parallel", "Hub to West")]
    assert not found(1, 2, 3).questions


def test_one_of_two_circuits_may_be_retired(tmp_path):
    def found(name):
        rows = f"{SPANS[0]},C1", f"{SPANS[0].replace('exists', 'retired')},{name}"
        return book(tmp_path, *rows, header=f"{HEADER},Circuit ID", sites=PAIR)

    assert figures(found("C2")) == (10, 5, 1, 400)
    assert "says that it is retired" in found("C1").groups[0].problem


def test_links_that_all_take_over_a_second_are_not_read_as_quick(tmp_path):
    found = column(tmp_path, "Delay (ms)", ("1.205", "1.300", "1.300"))
    key = "links", "decimals", "Delay (ms)"
    assert keys(found) == [key]
    found = column(tmp_path, "Delay (ms)", ("1.205", "1.300", "1.300"), answers={key: "comma"})
    assert read_as(found, "delay") == [1205, 1300, 1300]


def test_commas_between_cells_show_that_a_point_marks_a_fraction_and_a_note_says_so(tmp_path):
    def found(*cells, **more):
        rows = (f"{ends};10;{cell}" for ends, cell in zip(CHAIN, cells, strict=True))
        return files(tmp_path, lines("From;To;Price;Delay (ms)", *rows).replace(";", ","), **more)

    def names_the_setting(inventory):
        return any('links.decimals."Delay (ms)" = "comma"' in note for note in inventory.notes)

    pinged, key = ("5.397", "1.234 ms", "2.000"), ("links", "decimals", "Delay (ms)")
    assert read_as(found(*pinged), "delay") == [2, 2, 6] and names_the_setting(found(*pinged))
    assert read_as(found(*pinged, answers={key: "comma"}), "delay") == [1234, 2000, 5397]
    assert not names_the_setting(found(*pinged, answers={key: "point"}))
    assert not names_the_setting(found("5.397", "12.345", "2.000"))


def test_the_work_of_reading_routes_over_one_hub_grows_as_the_groups_do(tmp_path, monkeypatch):
    def looks(groups):
        sites = {f"G{at}": [f"S{at}A", f"S{at}B"] * 2 for at in range(groups)}
        rows = [f"{site},Hub,10,5,-,4,exists" for its in sites.values() for site in its[:2]]
        rows += [f"{first},{second},20,10,Hub,4,exists" for first, second, *_ in sites.values()]
        monkeypatch.setattr(links, "site_key", counted := Mock(wraps=site_key))
        assert all(group.network for group in files(tmp_path, lines(HEADER, *rows), sites=sites).groups)
        return counted.call_count

    assert looks(40) <= 4 * looks(10)
