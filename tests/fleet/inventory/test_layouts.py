"""Rows of another width, groups in several parts, and totals are read rightly or asked about."""

import pytest

from rbfoundry.fleet.inventory.titles import sort_of
from tests.fleet.inventories import keys, lines, sizes, with_sheet, workbook
from tests.fleet.inventories import read_confirmed as read

LISTED = "Group,Controller,Failure kind,Budget"
COUNTS = "Group,Controllers,Budget,Max crashes,Max liars"
MEMBERS = [
    LISTED.split(","),
    *([("Harbour", "Quarry")[k // 7], f"RTU-{k}", "2 crashes", 90] for k in range(14)),
]


@pytest.mark.parametrize("row", ["North,16,600,2", "North,16,600,0,2,"])
def test_a_row_of_another_width(tmp_path, row):
    text = lines(COUNTS, "Harbour,7,90,3,0", row)
    found = read(tmp_path, text)
    assert [bool(group.problem) for group in found.groups] == [False, True]
    answers = dict.fromkeys(keys(found), "read")
    assert sizes(read(tmp_path, text, answers=answers)) == {"Harbour": 7, "North": 16}
    answers["blank", "Max liars"] = "none"
    text += "Moor,7,90,2\nWeir,7,90,3,0"
    assert keys(read(tmp_path, text, answers=answers)) == [("fields", "Moor | 7 | 90 | 2")]


def test_one_question_for_a_program_that_leaves_out_the_last_empty_fields(tmp_path):
    text = lines(COUNTS, "Harbour,7,90,3", "Quarry,7,90,3", "Moor,7,90,,2")
    answers = {("blank", "Max crashes"): "none"}
    assert keys(read(tmp_path, text, answers=answers)) == [("rows", "fields")]
    assert set(sizes(read(tmp_path, text, answers=answers | {("rows", "fields"): "any"})).values()) == {7}


def rings(block, each, after=""):
    return [f"Ring {g},RTU-{block}{g}{k},1 crash,300{after}" for g in range(1, 7) for k in range(each)]


@pytest.mark.parametrize(
    "rows",
    [
        ["North region", LISTED, *rings(1, 7), "", "South region", LISTED, *rings(2, 7)],
        [LISTED, "North region", *rings(1, 1), *rings(2, 1), "South region", *rings(3, 1), *rings(4, 1)],
        [LISTED, *rings(1, 7), *rings(2, 7)],
        [LISTED, *rings(1, 2), *rings(2, 2)],
        [f"{LISTED},Location", *sorted(rings(1, 4, ",North substation") + rings(2, 4, ",South substation"))],
    ],
)
def test_two_regions_that_number_their_groups_alike(tmp_path, rows):
    found = read(tmp_path, lines(*rows))
    assert all(group.problem for group in found.groups)
    (key,) = keys(found)
    assert not read(tmp_path, lines(*rows), answers={key: "any" if key[0] == "names" else "ignore"}).questions


def test_a_blank_region_among_written_ones(tmp_path):
    rows = ["North,A,4,1 crash,30", "North,B,4,1 crash,30", ",A,4,1 crash,30"]
    found = read(tmp_path, lines("Region,Group,Size,Kind,Budget", *rows), columns={"region": "Region"})
    assert keys(found) == [("blank", "Region")]


@pytest.mark.parametrize(
    ("title", "rows", "n"),
    [
        ("Substation", [f"Harbour {site},3,2 crashes,300" for site in ("North", "East", "West")], None),
        ("Substation", ["Harbour North,3,2 crashes,300", "Harbour East,3,,"], None),
        ("Rack", [f"R{k},3,2 crashes,300" for k in range(3)], None),
        ("IP address", [f"10.0.0.{k},3,2 crashes,300" for k in range(1, 4)], 3),
    ],
)
def test_as_many_rows_as_the_size_that_each_gives(tmp_path, title, rows, n):
    text = lines(f"Group,{title},Controllers,Failure kind,Budget", *(f"Harbour,{row}" for row in rows))
    (group,) = read(tmp_path, text).groups
    assert (None if group.problem else group.n) == n


def test_a_group_in_only_one_of_two_joined_tables(tmp_path):
    needs = with_sheet("Requirements", [["Group", "Max steps", "Size"], ["Harbor", 2, 7], ["Quarry", 2, 7]])
    found = read(tmp_path, path := workbook(tmp_path, MEMBERS, needs))
    assert keys(found) == [("name", "Harbor"), ("absent", "Harbour", "Requirements")]
    assert read(tmp_path, path, answers={("name", "Harbor"): "Harbor"}).groups[0].problem
    found = read(tmp_path, path, answers={("name", "Harbor"): "Harbour"})
    assert [(group.max_steps, group.problem) for group in found.groups] == [(2, None)] * 2
    said, unconfirmed = found.notes
    assert said == 'the mapping file says name."Harbor" = "Harbour"' and "nobody has confirmed" in unconfirmed


@pytest.mark.parametrize("total", ["Harbour total,10,3,2,300", "Total,,,2,", "Harbour total,10,,1,"])
def test_a_requirement_that_only_a_total_gives(tmp_path, total):
    harbour = [f"Harbour,RTU-1{k},3,,300" for k in range(10)]
    quarry = [f"Quarry,RTU-2{k},3,2,300" for k in range(10)]
    text = lines(
        "Group,Controller,Max crashes,Max liars,Budget", *harbour, total, *quarry, "Quarry total,10,3,2,300"
    )
    assert [key[0] for key in keys(read(tmp_path, text, both="separately"))] == ["row"]


def test_a_requirement_under_a_merged_name_is_no_total(tmp_path):
    rows = [*(f"{name},4,1 liar,90" for name in "ABC"), "D,4,2 crashes,90", ",4,1 liar,90"]
    assert keys(read(tmp_path, lines("Group,Size,Kind,Budget", *rows))) == [("row", "4 | 1 liar | 90")]


def test_a_retired_requirement_sets_no_limit(tmp_path):
    text = lines(
        "Group,Size,Kind,Budget,Max steps,Status", "A,7,1 liar,60,2,Retired", "A,7,2 liars,90,,Active"
    )
    answers = {("blank", "Max steps"): "none"}
    (group,) = read(tmp_path, text, inactive="skip", both="separately", answers=answers).groups
    assert (group.fault, group.max_steps, group.problem) == ("byzantine:2", None, None)


@pytest.mark.parametrize(("answer", "steps"), [("read", 2), ("ignore", None)])
def test_a_limit_that_only_a_retired_controller_has(tmp_path, answer, steps):
    rows = ["A,C0,1 crash,60,2,Retired", *(f"A,C{k},1 crash,60,,Active" for k in range(1, 5))]
    text, key = lines(f"{LISTED},Max steps,Status", *rows), ("former", "A", "Max steps", "2")
    assert keys(read(tmp_path, text, inactive="skip")) == [key]
    (group,) = read(tmp_path, text, inactive="skip", answers={key: answer}).groups
    assert (group.max_steps, group.problem) == (steps, None)


@pytest.mark.parametrize("order", [1, -1])
def test_a_group_that_another_sheet_retires(tmp_path, order):
    needs = [["Group", "Max steps", "Status"], ["Harbour", 2, "Retired"], ["Quarry", 2, "Active"]]
    first, second = [MEMBERS, needs][::order]
    path = workbook(tmp_path, first, with_sheet("Sheet2", second))
    assert keys(read(tmp_path, path, inactive="skip")) == [("retired", "Harbour")]
    found = read(tmp_path, path, inactive="skip", answers={("retired", "Harbour"): "skip"})
    assert sizes(found) == {"Quarry": 7}
    assert 'groups with no row in service: "Harbour"' in found.notes


@pytest.mark.parametrize(
    ("title", "cells"),
    [
        ("Uniform", "3 crashes uniform,No"),
        ("Max faults", "2 crashes or 1 liar,3"),
        ("Max liars", "2 liars,0"),
    ],
)
def test_a_column_that_contradicts_the_failure_kind(tmp_path, title, cells):
    assert read(tmp_path, lines(f"Group,Size,Budget,Kind,{title}", f"A,9,99,{cells}")).groups[0].fault is None


def test_a_long_row_of_one_titles_words_is_no_title():
    assert sort_of("F " * 45 + "T") == "unknown"


@pytest.mark.parametrize(
    ("rows", "key"),
    [
        ([f"A,RTU1{k}:P{port}" for k in range(4) for port in (1, 2)], ("names", "controllers")),
        ([f"{'Aa'[k // 4]}1,RTU{k}" for k in range(8)], ("group", "a1")),
    ],
)
def test_names_that_would_double_a_group(tmp_path, rows, key):
    assert keys(read(tmp_path, lines(LISTED, *(f"{row},1 crash,90" for row in rows)))) == [key]


@pytest.mark.parametrize(("end", "whole", "short"), [("", 3, 1), ("", 2, 3), (",", 1, 4), (",", 0, 2)])
def test_a_short_row_among_rows_that_end_with_a_separator(tmp_path, end, whole, short):
    rows = [f"Ring {k},7,300,{'0,' * (k >= short)}2," for k in range(short + whole)]
    found = read(tmp_path, lines(COUNTS + end, *rows))
    assert keys(found) == [("rows", "fields")]
    assert all(group.problem for group in found.groups[:short])


@pytest.mark.parametrize("title", ["Owner", "Building", "Department"])
def test_adjacent_groups_of_one_name_that_a_column_tells_apart(tmp_path, title):
    text = lines(f"{LISTED},{title}", *sorted(rings(1, 7, ",North") + rings(2, 7, ",South")))
    assert keys(found := read(tmp_path, text)) == [("column", title)]
    assert all(group.problem for group in found.groups)
    assert list(sizes(read(tmp_path, text, answers={("column", title): "region"})).values()) == [7] * 12


def test_a_subtotal_ends_a_group(tmp_path):
    text = lines(LISTED, *rings(1, 7)[:7], "Subtotal,7,,", *rings(2, 7)[:7], "Subtotal,7,,")
    assert keys(read(tmp_path, text)) == [("group", "Ring 1")]
    assert sizes(read(tmp_path, text, answers={("group", "Ring 1"): "one"})) == {"Ring 1": 14}


@pytest.mark.parametrize("between", [None, ["South region"], ["", "South region", COUNTS], ["Uplands"]])
def test_two_regions_with_a_row_for_each_group(tmp_path, between):
    rows = [f"Ring {k},7,300,0,2" for k in (1, 2, 3)]
    if between is None:
        cells = [row.split(",") for row in (COUNTS, *rows)]
        found = read(tmp_path, workbook(tmp_path, cells, with_sheet("South", cells)))
    else:
        found = read(tmp_path, lines(COUNTS, *rows, *between, *rows), answers={("row", "Uplands"): "ignore"})
    assert keys(found) == [("names", "apart")]
    assert all(group.problem for group in found.groups)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("name", ["Ashby", ""])
def test_controllers_under_a_retired_heading_beside_a_current_one(tmp_path, name, order):
    old = ["Ashby,,1 liar,100,yes", *(f"{name},RTU-{k},,," for k in range(4))]
    new = ["Ashby,,2 liars,300,", *(f"{name},RTU-1{k},,," for k in range(7))]
    text = lines(f"{LISTED},Retired", *(row for block in [old, new][::order] for row in block))
    assert keys(read(tmp_path, text, inactive="skip")) == [key := ("retired", "Ashby")]
    for answer, n in ("skip", 7), ("count", 11):
        assert sizes(read(tmp_path, text, inactive="skip", answers={key: answer})) == {"Ashby": n}


def test_short_rows_that_end_with_a_separator_beside_one_whole_row(tmp_path):
    found = read(tmp_path, lines(COUNTS, "Ashby,7,300,0,2,", "Carlton,7,300,2,", "Denholm,7,300,2,"))
    assert all(group.problem for group in found.groups)


def test_adjacent_groups_of_one_name_that_only_their_rooms_tell_apart(tmp_path):
    text = lines(f"{LISTED},Room", *sorted(rings(1, 7, ",North") + rings(2, 7, ",South")))
    assert 14 not in sizes(read(tmp_path, text)).values()


@pytest.mark.parametrize(("cut", "asked"), [(3, []), (9, [("group", "Ring 1")]), (11, [])])
def test_a_repeated_header_parts_a_group_only_into_blocks_that_could_be_whole(tmp_path, cut, asked):
    rows = rings(1, 7)[:7] + rings(2, 7)
    assert keys(read(tmp_path, lines(LISTED, *rows[:cut], LISTED, *rows[cut:]))) == asked


def test_different_rows_of_a_group_on_both_sides_of_a_header(tmp_path):
    text = lines(COUNTS, "Ring 1,7,300,,2", COUNTS, "Ring 1,7,300,3,")
    assert keys(read(tmp_path, text, both="separately")) == [("group", "Ring 1")]


def in_room(name, numbers, room, is_merged=False):
    return [f"{name},RTU-{k},1 crash,300,{'' if is_merged and k != numbers[0] else room}" for k in numbers]


@pytest.mark.parametrize("twist", ["merged cells", "a late row", "a page break"])
def test_two_groups_of_one_name_are_seen_through_a_further_twist(tmp_path, twist):
    header, is_merged = f"{LISTED},Room", twist == "merged cells"
    rows = in_room("Ashby", range(10, 15), "R1", is_merged) + in_room("Moor", range(20, 25), "R2", is_merged)
    if twist == "a page break":
        rows += header, *in_room("Moor", range(30, 33), "R2"), header, *in_room("Moor", range(33, 35), "R2")
    else:
        rows += in_room("Moor", range(30, 35), "R3", is_merged) + in_room(
            "Moor", [40] * (not is_merged), "R2"
        )
    assert keys(read(tmp_path, lines(header, *rows))) == [("group", "Moor")]


@pytest.mark.parametrize("ends", [("90,4,", "4,", "90,4"), ("90", "1,200", "90")])
def test_a_row_of_the_headers_width_is_not_trusted_among_rows_of_another(tmp_path, ends):
    rows = (f"{name},5,1 crash,{end}" for name, end in zip(("Ashby", "Moor", "Weir"), ends, strict=True))
    assert read(tmp_path, lines("Group,Controllers,Failure kind,Budget,Max steps", *rows)).groups[1].problem


@pytest.mark.parametrize("by_room", [False, True])
def test_two_groups_of_one_name_that_each_list_their_controllers_in_a_cell(tmp_path, by_room):
    header, names = f"{LISTED},Room", [";".join(f"RTU-{ten}{k}" for k in range(5)) for ten in (1, 2)]
    first, second = (f"Moor,{its},1 crash,300,R{1 + k * by_room}" for k, its in enumerate(names))
    assert keys(read(tmp_path, lines(header, first, *[header] * (not by_room), second))) == [
        ("group", "Moor")
    ]


@pytest.mark.parametrize("by_room", [False, True])
def test_two_groups_of_one_name_that_little_tells_apart(tmp_path, by_room):
    rows = in_room("Ashby", range(10, 17), "R1") + in_room("Moor", range(20, 27), "R1") + [""] * (not by_room)
    assert keys(
        read(tmp_path, lines(f"{LISTED},Room", *rows, *in_room("Moor", range(30, 35), f"R{1 + by_room}")))
    )


@pytest.mark.parametrize("gap_after", [range(16), [7], [1]])
def test_empty_rows_that_could_part_no_group_are_no_question(tmp_path, gap_after):
    rows = in_room("Ashby", range(10, 18), "R1") + in_room("Moor", range(20, 28), "R1")
    spaced = [one for at, row in enumerate(rows) for one in (row, *[""] * (at in gap_after))]
    assert not keys(read(tmp_path, lines(f"{LISTED},Room", *spaced)))


def test_a_split_number_that_fills_an_empty_column(tmp_path):
    rows = "Ashby,5,1 crash,90,,", "Moor,5,1 crash,1,200,", "Weir,5,1 crash,90,,"
    assert read(tmp_path, lines("Group,Controllers,Failure kind,Budget,Max steps,", *rows)).groups[1].problem


def test_a_row_of_dashes_parts_a_group_as_an_empty_one_does(tmp_path):
    rows = *in_room("Moor", range(20, 27), "R1"), "---,---,---,---,---", *in_room("Moor", range(30, 35), "R1")
    assert keys(read(tmp_path, lines(f"{LISTED},Room", *rows))) == [("group", "Moor")]


@pytest.mark.parametrize("split", ["1,200", "<=1,200", "1,200 max", "10,000"])
@pytest.mark.parametrize("other", ["90,4", "1,500"])
def test_a_split_number_among_rows_that_fill_the_next_column(tmp_path, split, other):
    rows = f"Ashby,5,1 crash,{other}", f"Moor,5,1 crash,{split}", "Weir,5,1 crash,90,4"
    groups = read(tmp_path, lines("Group,Controllers,Failure kind,Budget,Max steps", *rows)).groups
    assert groups[1].problem
    assert not groups[2].problem


@pytest.mark.parametrize("column", ["Max steps", "Note"])
@pytest.mark.parametrize("split", ["1,200.00", "1,200.50", "1,200 per 10 s", "1,200 (2027)"])
def test_a_split_number_with_more_digits_after_it(tmp_path, split, column):
    rows = "Ashby,5,1 crash,90,", f"Moor,5,1 crash,{split}", "Weir,5,1 crash,90,"
    asked = keys(read(tmp_path, lines(f"Group,Controllers,Failure kind,Budget,{column}", *rows)))
    assert "fields" in [key[0] for key in asked]


@pytest.mark.parametrize("code", ["127.0.1", "001a.2b3c.4d51", "012-0341"])
def test_a_code_after_a_budget_is_no_split_number(tmp_path, code):
    rows = "Ashby,5,1 crash,90,", f"Moor,5,1 crash,90,{code}", "Weir,5,1 crash,90,"
    assert not keys(read(tmp_path, lines("Group,Controllers,Failure kind,Budget,Firmware", *rows)))
