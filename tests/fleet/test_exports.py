"""Files as other programs export them, and values that stand in titles, marks and second columns."""

import pytest

from rbfoundry.core.errors import InputError
from tests.fleet.inventories import read, sizes, workbook

NEEDS = "Failure kind,Budget"


def listed(header, row, groups=("North", "South"), size=7):
    """`row` is a template of the group `g`, a number `i` in the group and a number `k` in the file."""
    pairs = [(group, i) for group in groups for i in range(1, size + 1)]
    lines = [row.format(g=group, i=i, k=k) for k, (group, i) in enumerate(pairs, 1)]
    return "\n".join([header, *lines, ""])


@pytest.mark.parametrize(
    "text",
    [
        listed(f"Name,Site,Broadcast group,{NEEDS}", "ctl-{k},,{g},3 crashes,60"),
        listed(f"ASSETNUM,SERIALNUM,BCAST_GROUP,{NEEDS}", "10{k},77{k},{g},3 crashes,60"),
        listed("name,support_group,u_broadcast_group,u_failure_kind,u_budget", "C{k},OT,{g},crash:3,60"),
        listed("Device,Group__c,Custom field (Failure kind),cf_budget", "C{k},{g},crash:3,60"),
        listed("controller_id|group|fault_model|budget|in_service", "{k}|{g}|crash:3|60|t") + "(14 rows)\n",
        listed(f"Title,Controllers,{NEEDS}", "{g},7,3 crashes,60", size=1),
        listed(f"Group,Name,Controllers,{NEEDS}", "{g},The {g} ring,7,3 crashes,60", size=1),
        listed(f"Group,Count of Controller ID,{NEEDS}", "{g},7,3 crashes,60", size=1),
        listed(
            "Group,How many controllers are in the group?,What kind of failure must it survive?,Budget",
            "{g},7,Up to 3 controllers crash,60",
            size=1,
        ),
        listed(f"Group,Controller,Valid from,Valid to,{NEEDS}", "{g},C{k},2021-01-01,9999-12-31,crash:3,60"),
        listed(f"Group,Controller,Neighbour group,{NEEDS}", "{g},C{k},South,crash:3,60"),
        listed(f"Group,Controller,Partner,{NEEDS}", "{g},C{k},C{i},crash:3,60"),
        listed(f"Group,Controller,{NEEDS}", "{g},C{k},crash:3,60") + "Showing 1 to 14 of 14 entries\n",
        listed(f"Group,Controllers,{NEEDS}", '{g},"C01-C04, C11, C21..C22",crash:3,60', size=1),
    ],
)
def test_a_clear_file_is_read(tmp_path, text):
    groups = read(tmp_path, text).groups
    assert [(one.name, one.n, one.fault, one.budget, one.problem) for one in groups] == [
        (name, 7, "crash:3", 60, None) for name in ("North", "South")
    ]


@pytest.mark.parametrize(
    ("titles", "cells", "fault"),
    [
        ("Crash (up to 3),Forged messages (up to 2)", "yes,no", "crash:3"),
        ("Crash (up to 3),Forged messages (up to 2)", "0,x", "byzantine:2"),
        ("Crash (up to 3),Forged messages (up to 2)", "1,0", None),
        ("Crashes (max 3),Liars", "2,0", "crash:2"),
        ("Failure kind,Survives 2 liars", "1 liar,yes", None),
        ("Failure kind,Survives 2 liars", "1 liar,no", "byzantine:1"),
        ("Failure kind,Note", "Up to 2 send forged or conflicting messages,", "byzantine:2"),
        ("Failure kind,Note", "3 crashes and 2 hacked or compromised,", None),
        ("Failure kind,Note", "3 crashes,Security review: assume two can be taken over", None),
    ],
)
def test_a_number_of_failures_in_a_title_or_among_synonyms(tmp_path, titles, cells, fault):
    group = read(tmp_path, f"Group,Size,Budget,{titles}\nNorth,10,90,{cells}\n").groups[0]
    assert (group.fault, bool(group.problem)) == (fault, fault is None)


def test_a_1_among_other_counts_is_no_tick(tmp_path):
    text = "Group,Size,Budget,Crashes (max 3)\nNorth,7,60,1\nSouth,7,60,2\n"
    assert [group.fault for group in read(tmp_path, text).groups] == ["crash:1", "crash:2"]


@pytest.mark.parametrize("options", [{}, {"constant_memory": True}])
def test_a_raised_footnote_mark_is_no_digit(tmp_path, options):
    def mark(book, sheet):
        sheet.write_rich_string(1, 3, "40", book.add_format({"font_script": 1}), "1")

    rows = [["Group", "Size", "Failure kind", "Budget"], ["North", 7, "crash:3"]]
    group = read(tmp_path, workbook(tmp_path, rows, mark, **options)).groups[0]
    assert group.budget is None
    assert "40\xb9" in group.problem


@pytest.mark.parametrize(
    ("cells", "words"),
    [
        ('"C1-4, C7, C8",', "may be a range"),
        ("7,Two more RTUs were commissioned in May", "which is not read"),
        ('7,"Radio link, so halve the budget"', "which is not read"),
    ],
)
def test_a_size_or_budget_that_the_row_leaves_open(tmp_path, cells, words):
    text = f"Group,{NEEDS},Controllers,Remarks\nNorth,1 crash,60,{cells}\n"
    assert words in read(tmp_path, text).groups[0].problem


def test_a_row_whose_validity_has_ended(tmp_path):
    text = listed(f"Group,Controller,Valid to,{NEEDS}", "{g},C{k},,crash:3,60")
    text += "South,C99,2020-12-31,crash:3,60\n"
    assert "Valid to" in sizes(read(tmp_path, text))["South"]
    assert sizes(read(tmp_path, text, inactive="skip")) == {"North": 7, "South": 7}


def test_a_second_column_of_controllers(tmp_path):
    text = listed(f"Group,Controller,Backup controller,{NEEDS}", "{g},C{k}A,C{k}B,crash:3,60")
    assert "may have another controller" in sizes(read(tmp_path, text))["North"]
    assert sizes(read(tmp_path, text, columns={"controller": "B"})) == {"North": 7, "South": 7}


def test_a_second_column_of_groups(tmp_path):
    text = listed(f"Group,Controller,{NEEDS},Also in group", "{g},C{k},crash:3,60,")
    found = sizes(read(tmp_path, text.replace("C2,crash:3,60,", "C2,crash:3,60,South")))
    assert found["North"] == 7
    assert "may have another controller" in found["South"]


@pytest.mark.parametrize("footer", ["Showing 1 to 14 of 18 entries", "1-14 of 1,200", "First 14 rows of 30"])
def test_one_page_of_a_longer_list(tmp_path, footer):
    text = listed(f"Group,Controller,{NEEDS}", "{g},C{k},crash:3,60") + f'"{footer}"\n'
    with pytest.raises(InputError, match="expected the whole list"):
        read(tmp_path, text)


def test_a_groups_number_that_has_lost_its_zero(tmp_path):
    names = [f"1.{number}" for number in (1, 2, 9, 1, 11)]
    found = sizes(read(tmp_path, listed(f"Group,Controller,{NEEDS}", "{g},C{k},crash:3,60", names)))
    assert '"1.10"' in found.pop("1.1")
    assert set(found.values()) == {7}


@pytest.mark.parametrize(
    ("names", "are_two"),
    [(("Mill Road", "Mill Rd"), False), (("Eastington", "Easton"), True), (("Ring AB", "Ring B"), True)],
)
def test_an_abbreviated_name(tmp_path, names, are_two):
    found = sizes(read(tmp_path, listed(f"Group,Controller,{NEEDS}", "{g},C{k},crash:3,60", names, 5)))
    assert [size == 5 for size in found.values()] == [are_two] * 2


@pytest.mark.xfail(strict=True, reason="no list of phrasings covers every remark")
def test_a_requirement_in_quite_other_words(tmp_path):
    text = f"Group,Size,{NEEDS},Remarks\nNorth,7,3 crashes,60,A couple of these could go bad on purpose\n"
    assert read(tmp_path, text).groups[0].problem
