"""Words take a controller out of its group only if they speak of it, and of now."""

import pytest

from tests.fleet.inventories import read, sizes, workbook

HEADER = "Group,Controller,Failure kind,Budget"
COUNTED, LEFT_OUT, UNCLEAR = (7, 7), (None, 6), (None, None)


def rows(group="North", numbers=range(1, 8), more=""):
    return "".join(f"{group},{group[0]}-{number},3 crashes,60{more}\n" for number in numbers)


def outcome(tmp_path, content):
    """The first group's size with no option, and with `--inactive skip`."""
    return tuple(read(tmp_path, content, inactive=choice).groups[0].n for choice in (None, "skip"))


def with_column(title, odd, usual=""):
    return f"{HEADER},{title}\n{rows(numbers=range(6), more=f',{usual}')}{rows(numbers=[6], more=f',{odd}')}"


@pytest.mark.parametrize(
    ("remark", "expected"),
    [
        *(
            (remark, LEFT_OUT)
            for remark in (
                *("Retired", "Decommissioned 03/2024", "Removed from service in May", "Faulty, removed"),
                *(
                    "Flood damage; scrapped",
                    "Retired - replaced by N-9",
                    "Cold spare",
                    "Retired - not in service",
                    "On order, with a new modem",
                    "Planned for 2091",
                ),
                *("Awaiting installation", "Not yet commissioned", "2024-05-01: removed", "Spare unit"),
                *(
                    "Decommissioned due to fire",
                    "Removed (ticket 4471)",
                    "Failed - removed",
                    "Retired, see CR-2099",
                ),
            )
        ),
        *(
            (remark, UNCLEAR)
            for remark in (
                *(
                    "Old modem failed, removed in May",
                    *(
                        "Was out of service in March, back in service",
                        "Removed in 2023, reinstalled 2024",
                        "Was spare",
                    ),
                    *(
                        "Out of service 3-5 May",
                        "Decommissioned?",
                        "Spare - none",
                        "Obsolete",
                        "Do not count",
                    ),
                    *("Duplicate of N-2", "Spare bay controller", "Site decommissioned in 2024"),
                    "To be retired in 2091",
                ),
                *("Spare in stock at depot", "Removed from watch list", "Will be removed", "Retiring soon"),
                *("Temporarily out of service", "Removed for repair", "Returned to stores", "Future"),
                *(
                    "Old PSU, scrapped",
                    "Removed: serial card",
                    "Decommissioning 2091",
                    "Gone - taken out of service",
                ),
                *("Taken out of service in March", "Unit has been taken out of service", "No longer exists"),
            )
        ),
        *(
            (remark, COUNTED)
            for remark in (
                *(
                    "Planned: firmware upgrade",
                    "New battery needed, on order",
                    "Jumper removed after test",
                    "Telnet (disabled)",
                    "Do not retire",
                    "Moved to rack 3",
                ),
                *(
                    "Moved from South",
                    "Replaced 2024",
                    "Spare fibre pair",
                    "Planned outage in May",
                    "Hot standby",
                ),
                *(
                    "Future upgrade to IEC 61850",
                    "Awaiting firmware",
                    "Replaces the retired N-9",
                    "Link to South",
                ),
            )
        ),
    ],
)
def test_a_remark(tmp_path, remark, expected):
    assert outcome(tmp_path, with_column("Notes", f'"{remark}"') + rows("South")) == expected


@pytest.mark.parametrize(
    ("title", "odd", "usual", "expected"),
    [
        ("Spare PSU", "In stock", "", COUNTED),
        ("Replacement", "On order", "", COUNTED),
        ("UPS", "Not installed", "APC 1500", COUNTED),
        ("Firmware upgrade", "Planned for May", "Done", COUNTED),
        ("Auto-reclose", "Out of service", "In service", COUNTED),
        ("Cooling", "Out of service", "In service", UNCLEAR),
        ("Network status", "Decommissioned", "Up", UNCLEAR),
        ("Audit notes", "Removed in May", "", UNCLEAR),
        ("Protection status", "Out of service", "In service", UNCLEAR),
        ("Archived", "Y", "N", LEFT_OUT),
        ("Installed by", "TBD", "ABB", COUNTED),
        ("Heater", "Removed", "", UNCLEAR),
        ("Location", "In storage", "Hut", UNCLEAR),
        ("Funding", "Proposed", "Agreed", COUNTED),
        ("Status,Lifecycle", "In service,Obsolete", "In service,Active", COUNTED),
        ("Status,Lifecycle", "In service,Retired", "In service,Active", UNCLEAR),
        ("Status,Commissioned", "Retired,Yes", "Active,Yes", LEFT_OUT),
        ("Status,Commissioned", "Retired,2011-02-01", "Active,2019-01-01", LEFT_OUT),
        ("Status,Condition", "Retired,Good", "Active,Good", LEFT_OUT),
        ("Status", "OUT_OF_SERVICE", "IN_SERVICE", LEFT_OUT),
        ("Status", "OutOfService", "InService", LEFT_OUT),
        ("Retired (Y/N)", "Y", "N", LEFT_OUT),
        ("IS_DELETED", "1", "0", LEFT_OUT),
        ("IsRetired", "TRUE", "FALSE", LEFT_OUT),
        ("Out of service?", "Yes", "No", LEFT_OUT),
        ("RETIRED_DATE", "2025-04-01", "NULL", LEFT_OUT),
        ("Date of decommissioning", "01/04/25", "", LEFT_OUT),
        ("Removal date", "2025-04-01", "9999-12-31", LEFT_OUT),
        ("Year retired", "2024", "", LEFT_OUT),
        ("Retirement date", "2091-04-01", "2088-01-01", COUNTED),
        ("Planned (MW)", "45", "12", COUNTED),
        ("Active flag", "N", "Y", LEFT_OUT),
        ("In Svc", "N", "Y", LEFT_OUT),
        ("Commissioned", "pending", "2019-03-01", UNCLEAR),
        ("In service date", "2091-06-01", "2019-03-01", UNCLEAR),
        ("Install date", "June 2091", "May 2019", UNCLEAR),
        ("Install date", "unknown", "03/05/19", COUNTED),
        ("Device type", "Ethernet switch", "RTU", UNCLEAR),
        ("Device type", "Gateway", "RTU", COUNTED),
        ("Type", "Pole switch", "Recloser", COUNTED),
    ],
)
def test_a_column(tmp_path, title, odd, usual, expected):
    assert outcome(tmp_path, with_column(title, odd, usual)) == expected


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        *(("N-7 (retired)", LEFT_OUT), ("N-7 - spare", LEFT_OUT), ("N-3 (replaced)", UNCLEAR)),
        *(("N-3 (old)", UNCLEAR), ("N-7 (future)", UNCLEAR), ("N-7 (modem removed)", UNCLEAR)),
        *(
            ("N-3 (backup)", COUNTED),
            ("N-7 (new)", COUNTED),
            ("132kV/33kV", COUNTED),
            ("T1 132/33 kV", COUNTED),
        ),
    ],
)
def test_a_name(tmp_path, name, expected):
    assert outcome(tmp_path, f"{HEADER}\n{rows(numbers=range(6))}North,{name},3 crashes,60\n") == expected


def test_a_row_of_another_type_with_no_requirement(tmp_path):
    text = f"{HEADER},Asset class\n{rows(more=',RTU')}North,X-1,,,Air conditioner\n"
    assert "may be no controller" in sizes(read(tmp_path, text))["North"]
    assert sizes(read(tmp_path, text, inactive="skip", meanings={"Air conditioner": "retired"})) == {
        "North": 7
    }


def test_a_controller_that_moved_to_another_group_leaves_both_in_doubt(tmp_path):
    text = with_column("Notes", "Transferred to South in May") + rows("South") + rows("East")
    assert [group.n for group in read(tmp_path, text, inactive="skip").groups] == [None, None, 7]
    assert sizes(read(tmp_path, text, meanings={"Transferred to South in May": "active"}))["South"] == 7


def seven():
    return [line.split(",") for line in f"{HEADER}\n{rows()}".splitlines()]


@pytest.mark.parametrize(
    ("cell", "comment", "expected"),
    [
        ("B4", "Decommissioned Oct 2026", LEFT_OUT),
        ("B4", "Planning:\nRemoved in May", LEFT_OUT),
        ("C4", "Removed in May", UNCLEAR),
        ("B4", "Key is at the depot", COUNTED),
    ],
)
def test_a_cells_comment(tmp_path, cell, comment, expected):
    path = workbook(tmp_path, seven(), lambda _, sheet: sheet.write_comment(cell, comment))
    assert outcome(tmp_path, path) == expected


def test_an_old_name_that_is_struck_out_before_the_new(tmp_path):
    def rename(book, sheet):
        sheet.write_rich_string("B4", book.add_format({"font_strikeout": True}), "N-3", " N-23")

    assert outcome(tmp_path, workbook(tmp_path, seven(), rename)) == UNCLEAR


def test_a_legend_on_another_sheet(tmp_path):
    table = seven()
    table[3][1] = ("N-3", {"bg_color": "#FFFF00"})
    path = workbook(tmp_path, table, lambda book, _: book.add_worksheet().write("A1", "Yellow = retired"))
    assert outcome(tmp_path, path) == UNCLEAR


SKIP_BELOW = {"inactive": "skip", "meanings": {"heading": "retired"}}


@pytest.mark.parametrize(
    "heading",
    [
        *(
            "Retired controllers (for reference only)",
            "Spares (not in service)",
            "*** REMOVED FROM SERVICE ***",
        ),
        *(
            "Decommissioned - do not count",
            "Retired in 2025/26",
            "Spare RTUs held at depot",
            "Planned additions",
        ),
        *(
            "Awaiting installation",
            "Units no longer in use",
            "Old / retired equipment",
            "Future",
            "Not in service",
        ),
        *(
            "Section 2: Decommissioned",
            "North spares",
            "Historical (removed) devices",
            "To be installed in 2091",
        ),
    ],
)
def test_a_heading(tmp_path, heading):
    text = f"{HEADER}\n{rows()}{rows('South')}\n{heading}\n{rows(numbers=[8])}"
    assert [group.n for group in read(tmp_path, text).groups] == [None, 7]
    assert sizes(read(tmp_path, text, **SKIP_BELOW)) == {"North": 7, "South": 7}


@pytest.mark.parametrize(
    "remark",
    [
        "Retired units are not listed",
        "Excludes retired units",
        "Spare fuses are kept in the hut",
        "Note: N-9 was removed in May",
    ],
)
def test_a_remark_that_is_no_heading(tmp_path, remark):
    assert sizes(read(tmp_path, f"{HEADER}\n{rows()}{remark}\n{rows('South')}")) == {"North": 7, "South": 7}


@pytest.mark.parametrize(
    ("above", "below", "south"), [("", "", 7), ("", "\n", 7), ("\n", "\n", 7), ("\n", "", None)]
)
def test_a_heading_inside_a_groups_block_drops_no_later_group(tmp_path, above, below, south):
    text = f"{HEADER}\n{rows()}{above}Spares\n{rows(numbers=[8])}{below}{rows('South')}"
    assert [group.n for group in read(tmp_path, text, **SKIP_BELOW).groups] == [7, south]


@pytest.mark.parametrize(
    ("footer", "size"),
    [
        ("North,Budget under review", 7),
        ("Doc no,KG-ENG-0412", 7),
        ("Drawing,E-1042", 7),
        ("North,Link to Dunmore", None),
    ],
)
def test_two_cells_under_the_table(tmp_path, footer, size):
    assert [group.n for group in read(tmp_path, f"{HEADER}\n{rows()}\n{footer}\n").groups] == [size]


@pytest.mark.parametrize("names", [("Barton", "Dover", "Burton"), ("Barton", "Dover", "Burton", "Kelso")])
def test_two_whole_groups_with_similar_names(tmp_path, names):
    text = HEADER + "\n" + "".join(rows(name, range(7 * i, 7 * i + 7)) for i, name in enumerate(names))
    assert sizes(read(tmp_path, text)) == dict.fromkeys(names, 7)


def test_a_sheet_of_other_equipment(tmp_path):
    def switches(book, _):
        sheet = book.add_worksheet("Network equipment")
        sheet.write_row(0, 0, ["Site", "Device", "Model"])
        sheet.write_row(1, 0, ["North", "SW-01", "RSG2100"])

    assert sizes(read(tmp_path, workbook(tmp_path, seven(), switches))) == {"North": 7}


@pytest.mark.xfail(strict=True, reason="a colour other than grey or red means nothing without a legend")
def test_a_retired_row_that_is_only_yellow(tmp_path):
    table = seven()
    table[3][1] = ("N-3", {"bg_color": "#FFFF00"})
    assert outcome(tmp_path, workbook(tmp_path, table))[0] is None


def test_a_name_that_is_abbreviated_on_several_rows_far_away(tmp_path):
    text = f"{HEADER}\n{rows('Northgate')}{rows('South')}{rows('Nthgate', range(8, 12))}"
    assert read(tmp_path, text).groups[0].n is None
