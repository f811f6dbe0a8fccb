"""Every row is counted, is plainly no controller, or gives its group a problem that names the row."""

import pytest

from rbfoundry.core.errors import InputError
from tests.fleet.inventories import read, sizes

HEADER = "Group,Controller,Failure kind,Budget"
FIVE = [f"RTU {number}" for number in range(1, 6)]


def plain(names, group="North"):
    return "".join(f'{group},"{name}",2 crashes,60\n' for name in names)


def merged(names, group="North"):
    return plain(names[:1], group) + "".join(f',"{name}",,\n' for name in names[1:])


def by_group(names, group="North"):
    return f"{group},{len(names)},2 crashes,60\n"


def swapped(text):
    """With the controllers in the first column."""
    rows = [line.split(",") for line in text.splitlines()]
    return "\n".join(",".join([*row[1::-1], *row[2:]]) for row in rows) + "\n"


LAYOUTS = {
    "plain": lambda: (f"{HEADER}\n{plain(FIVE)}", plain(FIVE, "South")),
    "merged": lambda: (f"{HEADER}\n{merged(FIVE)}", merged(FIVE, "South")),
    "plain, controller first": lambda: map(swapped, LAYOUTS["plain"]()),
    "merged, controller first": lambda: map(swapped, LAYOUTS["merged"]()),
    "by group": lambda: (f"Group,Size,Failure kind,Budget\n{by_group(FIVE)}", by_group(FIVE, "South")),
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(
    "footer",
    [
        "\nExported 2026-03-01\nConfidential",
        "Confidential",
        "Page 1",
        "Page 1 of 1",
        "\nAcme Power",
        "\nPrepared by,J Smith\nDate,2026-03-01",
        "Note: budgets are provisional, see the memo",
        "* as agreed with planning",
        "(10 rows affected)",
        "Total,10,,120",
        "\nNumber of groups,2",
        "\nRow Labels,Count of Controller\nGrand Total,10",
        "All groups must survive 2 crashes",
        ",,,120",
        "\nLegend\ncrash,the controller stops\nbyzantine,the controller lies",
        "\nRev,Date,Author,Change\nA,2026-01-05,JS,First issue\nB,2026-02-09,JS,Budgets raised",
        "----------",
    ],
)
def test_footers(tmp_path, layout, footer):
    north, south = LAYOUTS[layout]()
    assert sizes(read(tmp_path, f"{north}{south}{footer}\n")) == {"North": 5, "South": 5}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(
    "remark",
    ["Note: RTU 5 gets new firmware", "-- checked in May --", "The rest is from the old list", ",,,"],
)
def test_remarks_between_groups(tmp_path, layout, remark):
    north, south = LAYOUTS[layout]()
    assert sizes(read(tmp_path, f"{north}{remark}\n{south}")) == {"North": 5, "South": 5}


@pytest.mark.parametrize("write", [plain, merged])
@pytest.mark.parametrize(
    "last",
    [
        ["Bay 1 relay", "Bay 2 relay"],
        ["87 Relay", "21 Relay"],
        ["Gateway", "HMI"],
        ["Sum relay", "Source 9"],
        ["I/O unit 1", "P&C 2"],
        ["SS1-C6/SS1-C7"],
        ["RTU-A/RTU-B"],
        ["RTU 6\nRTU 7"],
        ["RTU 6", "Bay 1\nrelay"],
        ["RTU 6", "RTU 7", "RTU\u200e 7"],
    ],
)
def test_names_that_are_counted(tmp_path, write, last):
    assert sizes(read(tmp_path, f"{HEADER}\n{write(FIVE + last)}")) == {"North": 7}


@pytest.mark.parametrize(
    "cell",
    [
        *("RTU6\nIED7", "RTU 6, IED 7", "RTU6 & IED7", "RTU 6/7", "RTU 6-8", "Main and backup", "2 x RTU"),
        *("3 relays", "RTU 05", "RTU\u20115", "C6,north"),
    ],
)
def test_a_cell_that_may_be_more_or_less_than_one_controller(tmp_path, cell):
    assert str(sizes(read(tmp_path, f"{HEADER}\n{plain([*FIVE, cell])}"))["North"]).startswith("row 7")


def test_a_separator_that_every_name_has_is_part_of_it(tmp_path):
    assert sizes(read(tmp_path, f"{HEADER}\n{plain([f'HBR/{name}' for name in FIVE])}")) == {"North": 5}


@pytest.mark.parametrize("group", ["North", ""])
@pytest.mark.parametrize("blank", [3, 8])
@pytest.mark.parametrize(("title", "stem"), [("IP address", "10.0.0."), ("Asset tag", "T-")])
def test_a_controller_with_no_name_is_not_dropped(tmp_path, group, blank, title, stem):
    rows = "".join(f"{group},{f'C{i}' * (i != blank)},,,{stem}{i}\n" for i in range(2, 9))
    text = f"{HEADER},{title}\nNorth,C1,3 crashes,60,{stem}1\n{rows}"
    assert f"row {blank + 1} names no controller" in str(sizes(read(tmp_path, text))["North"])


@pytest.mark.parametrize(
    ("titles", "cells", "words"),
    [
        ("Serial,IP address", lambda i: f"{400123000100 + i // 2 * 10**6:.5E},10.0.0.{i}", "last digits"),
        ("Device,Serial", lambda i: f"M-45{i // 2},SN{i}", "--column controller=C"),
    ],
)
def test_different_controllers_are_not_counted_once(tmp_path, titles, cells, words):
    rows = "".join(f"North,{cells(i)},2 crashes,60\n" for i in range(7))
    assert words in str(sizes(read(tmp_path, f"Group,{titles},Kind,Budget\n{rows}"))["North"])


def test_a_row_that_is_entered_again_with_a_new_number_and_remark_counts_once(tmp_path):
    rows = "".join(f"{i},North,C{min(i, 5)},2 crashes,60,remark {i}\n" for i in range(1, 7))
    assert sizes(read(tmp_path, f"#,{HEADER},Notes\n{rows}")) == {"North": 5}


@pytest.mark.parametrize(
    "text",
    [
        f"{HEADER}\nNorth,5,,\n{plain(FIVE)}",
        f"{HEADER}\n{plain(range(101, 106))}North,5,,\n",
        f"{plain(FIVE[:1])}{HEADER}\n{plain(FIVE[1:])}",
        f"{HEADER}\n{plain(FIVE)}North,,,\n{plain(FIVE, 'South')}{plain(FIVE, 'East')}",
        f"{HEADER}\nNorth,,1 crash,60\n,C1,,\n,C2,,\nSecond floor\n,C3,,\n,C4,,\n",
        f"{HEADER}\n{merged(FIVE[:3])}later\n,RTU 4,,\n,RTU 5,,\n",
        swapped(f"{HEADER}\n{merged([*FIVE[:3], 'ask planning', *FIVE[3:]])}"),
        "Group,Size,Kind,Budget\nEast,7,1 liar,90\nTeam,Allowance,Threat,Boxes\nNorth,24,1 liar,9\n",
        "Group,Size,Kind,Budget\nNorth,9,3 crashes,90\n,,2 liars,\n",
    ],
)
def test_a_row_that_could_be_read_in_two_ways(tmp_path, text):
    assert "row" in str(sizes(read(tmp_path, text))["North"])


def test_a_group_that_is_named_like_a_total(tmp_path):
    text = "Group,Size,Max crashes,Budget\nNorth,7,2,60\nTotal Refinery,5,2,60\nNorth total,7,2,60\n"
    assert sizes(read(tmp_path, text)) == {"North": 7, "Total Refinery": 5}


@pytest.mark.parametrize(
    ("text", "options"),
    [
        (f"{HEADER}\n{plain(FIVE[:2])}\n{HEADER},Max steps\n{plain(FIVE[2:])}{plain(FIVE, 'South')}", {}),
        (
            "Group,Controllers,Failure kind,Budget\nNorth,5,1 liar,60\n"
            "Site,Max messages,Fault model,Size\nSouth,24,1 liar,5\n",
            {},
        ),
        (
            "\n" + plain(FIVE) + plain(FIVE, "South"),
            {"columns": {"group": "A", "controller": "B", "kind": "C", "budget": "D"}},
        ),
        (f"{HEADER}\n{merged(FIVE[:3])}{HEADER}\n,RTU 4,,\n,RTU 5,,\n{merged(FIVE, 'South')}", {}),
    ],
)
def test_no_header_hides_a_row(tmp_path, text, options):
    assert sizes(read(tmp_path, text, **options)) == {"North": 5, "South": 5}


def with_remarks(remarks):
    rows = "".join(
        f"{'North' if i < 7 else 'South'},C{i},2 crashes,60,{remarks.get(i, '')}\n" for i in range(14)
    )
    return f"{HEADER},Remarks\n{rows}"


@pytest.mark.parametrize("remarks", [{1: '"', 2: '"'}, {1: '"Old hut', 9: 'rack 19"'}])
def test_stray_quotation_marks_swallow_no_rows(tmp_path, remarks):
    with pytest.raises(InputError, match="row 3 has a quotation mark"):
        read(tmp_path, with_remarks(remarks))


def test_a_remark_of_several_lines_with_commas(tmp_path):
    text = with_remarks({1: '"Key at:\n12 Mill Road, Unit 4, Leeds, Yorkshire, UK\nring first"'})
    assert sizes(read(tmp_path, text)) == {"North": 7, "South": 7}


def by_place(titles, places, kind="1 crash", groups=("Ring A",)):
    rows = [
        f"{place},{group},C{i}{group[-1]},{kind},90\n" for i, place in enumerate(places) for group in groups
    ]
    return f"{titles},{HEADER}\n{''.join(rows)}"


@pytest.mark.parametrize(
    "text",
    [
        by_place("Region,Substation", ["East,Harbour"] * 7 + ["East,Quarry"] * 7, "2 liars"),
        by_place("Region", ["East"] * 7 + ["West"] * 7, groups=("Ring A", "Ring B")),
        by_place("Region", ["East", "West"] * 3),
        by_place("Substation", ["Harbour"] * 3 + ["Quarry"] * 3),
    ],
)
def test_one_name_in_two_places_whatever_the_order(tmp_path, text):
    assert "this name is used under" in str(sizes(read(tmp_path, text))["Ring A"])
    assert read(tmp_path, text, columns={"region": "none"}).groups[0].problem is None


@pytest.mark.parametrize(
    "text",
    [
        by_place("Region,Substation", [f"East,{name}" for name in "aaabbbcc"], "2 crashes"),
        by_place("Bay", "11223344"),
        by_place("Size,Substation", [f"8,{name}" for name in "aaaabbbb"]),
    ],
)
def test_a_group_that_plainly_spans_places(tmp_path, text):
    assert sizes(read(tmp_path, text)) == {"Ring A": 8}


def in_order(names):
    return HEADER + "\n" + "".join(f"{name},C{i},1 crash,90\n" for i, name in enumerate(names))


@pytest.mark.parametrize(
    ("one", "other", "is_doubted"),
    [
        ("Harbour", "Harbor", True),
        ("Mill Lane", "MillLane", True),
        ("Kingsway 2", "Kignsway 2", True),
        ("S\xfcd", "Sud", True),
        ("Milton", "Hilton", False),
        ("ZoneA", "ZoneB", False),
        ("Feeder A", "Feeder B", False),
    ],
)
def test_a_name_that_is_misspelt_on_several_rows_far_away(tmp_path, one, other, is_doubted):
    first, _, last = read(tmp_path, in_order([one] * 4 + ["Quarry"] * 4 + [other] * 3)).groups
    assert (first.n, last.n) == ((None, None) if is_doubted else (4, 3))


@pytest.mark.parametrize(
    "added", [(2, 5, 9, 12, 12), (2, 2, 2, 5, 20), (2, 5, 21, 21, 21, 9), (2, 5, 21, 21, 21), (3, 20, 20)]
)
def test_controllers_that_were_added_at_the_end(tmp_path, added):
    names = [f"G{number:02}" for number in (*sorted([*range(1, 21)] * 7), *added)]
    assert sizes(read(tmp_path, in_order(names))) == {name: names.count(name) for name in names}


@pytest.mark.parametrize(
    ("second", "columns"),
    [
        ("Group,Size,Max liars,Message budget,Max steps\nSouth,7,2,30,2", {"budget": "Limit"}),
        ("Group,Controllers,Max liars,Max steps,Limit\nSouth,7,2,2,30", {"budget": "D"}),
    ],
)
def test_a_chosen_column_under_a_second_header(tmp_path, second, columns):
    text = f"Group,Controllers,Max crashes,Limit,Max steps\nNorth,7,2,100,4\n\n{second}\n"
    _, south = read(tmp_path, text, columns=columns).groups
    assert (south.fault, south.budget, south.max_steps) == ("byzantine:2", 30, 2)


@pytest.mark.parametrize("heading", ["Retired", ",Spares", ",,The following were removed in May"])
def test_rows_below_a_heading_that_retires_them(tmp_path, heading):
    text = f"{HEADER}\n{plain(FIVE)}\n{heading}\n{plain(['RTU 6'])}In service\n{plain(FIVE, 'South')}"
    found = sizes(read(tmp_path, text))
    assert (str(found["North"])[:18], found["South"], len(found)) == ("row 9 stands below", 5, 2)
    assert read(tmp_path, text, meanings={"heading": "retired"}, inactive="skip").groups[0].n == 5


@pytest.mark.parametrize(
    ("cells", "size"),
    [
        (["Active", "", "", "", "Retired", ""], None),
        (["", "", "", "", "Retired", ""], 5),
        (["Active", "Active", "", "Active", "Retired", ""], 5),
        (["", "", "", "", "Retired", "ditto"], 4),
    ],
)
def test_a_status_that_spans_rows(tmp_path, cells, size):
    rows = "".join(f"North,C{i},1 crash,60,{cell}\n" for i, cell in enumerate(cells))
    assert read(tmp_path, f"{HEADER},Status\n{rows}", inactive="skip").groups[0].n == size


def test_a_requirement_on_a_groups_second_row_is_not_a_remark(tmp_path):
    text = "Group,Size,Max crashes,Max liars,Budget\nNorth,10,3,,200\n,,,2,\nSouth,7,2,,100\n"
    assert "row 3 names no group" in str(sizes(read(tmp_path, text, both="separately"))["North"])


@pytest.mark.parametrize(("who", "south"), [("All groups", None), ("North", "crash:2")])
def test_a_footer_that_asks_for_more(tmp_path, who, south):
    text = f"{HEADER}\n{plain(FIVE)}{plain(FIVE, 'South')}\nNote: {who} must also survive 1 liar\n"
    assert [group.fault for group in read(tmp_path, text).groups] == [None, south]


def test_a_row_that_describes_the_columns_and_a_ditto_mark_under_nothing(tmp_path):
    text = f"{HEADER},Notes\nIts name,A device,What can go wrong,Messages allowed\n{plain(FIVE)},,,,ditto\n"
    assert sizes(read(tmp_path, text)) == {"North": 5}


def headed(*names):
    return f"{HEADER}\n" + "".join(f"{name},,,\n{plain(FIVE, '')}" for name in names)


@pytest.mark.parametrize("name", ["East (added 2026)", "(New) East", "*East", "East:", "Total Refinery"])
def test_a_heading_is_not_taken_for_a_remark(tmp_path, name):
    assert sizes(read(tmp_path, headed("North", name, "South"))) == {"North": 5, name: 5, "South": 5}


@pytest.mark.parametrize("remark", ["-- checked in May --", "* firmware pending", "Those below were moved"])
def test_a_remark_where_a_heading_stands_leaves_both_groups_in_doubt(tmp_path, remark):
    assert [group.n for group in read(tmp_path, headed("North", remark, "South")).groups] == [None, None, 5]


@pytest.mark.parametrize("between", ["Subtotal,10,,,200", "Note: see the plan,,,,"])
def test_a_ditto_mark_reaches_over_a_row_that_is_left_out(tmp_path, between):
    text = f"Group,Size,Max crashes,Max liars,Budget\nNorth,10,1,2,200\n{between}\nSouth,10,1,ditto,200\n"
    assert read(tmp_path, text, both="separately").groups[1].fault == "byzantine:2 or crash:1"


def test_a_name_and_a_serial_in_each_cell_are_not_two_controllers(tmp_path):
    text = f"{HEADER}\n{plain([f'RTU{i}, SN100{i}' for i in range(5)])}"
    assert "may be one controller or several" in str(sizes(read(tmp_path, text)))


@pytest.mark.xfail(strict=True, reason="nothing in the file tells a short remark from a group's heading")
def test_a_remark_that_reads_like_a_heading(tmp_path):
    assert read(tmp_path, headed("North", "Second floor")).groups[0].n in (None, 10)


@pytest.mark.xfail(
    strict=True, reason="where other groups span substations, two small ones look like one such"
)
def test_two_small_groups_with_one_name_among_groups_that_span_substations(tmp_path):
    spanning = by_place("Substation", "xyz", groups=("Ring B",)).partition("\n")[2]
    assert read(tmp_path, by_place("Substation", "aaabbb") + spanning).groups[0].problem
