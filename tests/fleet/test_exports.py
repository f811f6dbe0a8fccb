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
        listed(f"Group,Controller,Backup port,{NEEDS}", "{g},C{k},P{i},crash:3,60"),
        listed(f"Group,Controller,{NEEDS}", "{g},C{k},crash:3,60") + "Page 1 of 2\n",
        listed(f"Substation,Controller,Assigned group,{NEEDS}", "Ashford,C{k},{g},crash:3,60"),
        listed(f"Substation,SITEID,Device,ASSETNUM,{NEEDS}", "{g},K,C{k},11{k},crash:3,60"),
        listed(f"Group,Controller,Start,End,Service to,{NEEDS}", "{g},C{k},{k}0,{k}9,Hospital,crash:3,60"),
        listed(f"Group,Controller,Backup relay,{NEEDS}", "{g},RTU-{k},SEL-351,crash:3,60"),
        listed(f"Group,Controller,Remarks,{NEEDS}", "{g},C{k},2 relays added in 2019,crash:3,60"),
        listed(f"Group,Controller,{NEEDS}", "{g},C{k},crash:3,60") + "\nData logging stopped in May\n",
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
        ("Crash?,Byzantine?", "1,0", None),
        ("Crash (Y/N),Byzantine (Y/N)", "1,0", None),
        ("Crash (<=3),Liars", "1,0", None),
        ("Crash tolerant (1=yes),Liars", "1,0", None),
        ("Crashes (0-3),Liars (0-2)", "-,1", "byzantine:1"),
        ("Crash (1),Byzantine (2)", "yes,no", None),
        ("Crash (up to 3),Forgery proof", "yes,yes", None),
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
        ('"S1-C1-5, S1-C8",', "may be a range"),
        ('"T1A-T1E, T2A",', "may be a range"),
        ('"B1-B3, B3-B5",', "overlap"),
        ("7,Two more RTUs were commissioned in May", "which is not read"),
        ('7,"Radio link, so halve the budget"', "which is not read"),
    ],
)
def test_a_size_or_budget_that_the_row_leaves_open(tmp_path, cells, words):
    text = f"Group,{NEEDS},Controllers,Remarks\nNorth,1 crash,60,{cells}\n"
    assert words in read(tmp_path, text).groups[0].problem


@pytest.mark.parametrize(
    ("title", "usual", "ended"),
    [("Valid to", "", "2020-12-31"), ("EFF_END_DT", "", "2020-12-31"), ("is_current", "1", "0")],
)
def test_a_row_whose_validity_has_ended(tmp_path, title, usual, ended):
    text = listed(f"Group,Controller,{title},{NEEDS}", f"{{g}},C{{k}},{usual},crash:3,60")
    text += f"South,C99,{ended},crash:3,60\n"
    assert title in sizes(read(tmp_path, text))["South"]
    assert sizes(read(tmp_path, text, inactive="skip")) == {"North": 7, "South": 7}


@pytest.mark.parametrize(
    ("titles", "cells"), [("Name,RTUs on site", "Site {k},2"), ("Name,Room", "Ann {g},{i}")]
)
def test_names_that_may_not_be_controllers(tmp_path, titles, cells):
    text = listed(f"Group,{titles},{NEEDS}", f"{{g}},{cells},crash:3,60")
    assert "--column controller=NAME" in sizes(read(tmp_path, text))["North"]


@pytest.mark.parametrize(
    ("other", "is_clear"), [("Gateway IP", True), ("Old IP address", True), ("WAN IP", False)]
)
def test_the_address_of_another_thing(tmp_path, other, is_clear):
    text = listed(f"Group,Controller,{other},Address,{NEEDS}", "{g},C{k},10.9.9.{k},10.1.1.{k},crash:3,60")
    group = read(tmp_path, text, rosters=True).groups[0]
    assert [member.address for member in group.roster[:1]] == ["10.1.1.1:7600"] * is_clear


@pytest.mark.parametrize("row", ["C99,T,", "C99,Active,REMOVE", "C7 - Copy,Active,"])
def test_a_row_that_may_be_no_controller(tmp_path, row):
    text = listed(f"Group,{NEEDS},Controller,Status,Change", "{g},crash:3,60,C{k},Active,")
    found = sizes(read(tmp_path, f"{text}North,crash:3,60,{row}\n"))
    assert "--meaning" in found["North"]
    assert found["South"] == 7


def test_a_footer_that_gives_the_budgets_another_unit(tmp_path):
    text = listed(f"Group,Controller,{NEEDS}", "{g},C{k},crash:3,60") + "\nBudgets are per controller\n"
    assert [group.budget for group in read(tmp_path, text).groups] == [None, None]


def test_a_group_of_people_beside_a_place(tmp_path):
    text = listed(f"Substation,Controller,Support group,{NEEDS}", "{g},C{k},OT,crash:3,60")
    with pytest.raises(InputError, match="could each hold the group"):
        read(tmp_path, text)


def test_two_addresses_of_one_controller(tmp_path):
    text = listed(f"Group,Controller,Mgmt IP,SCADA IP,{NEEDS}", "{g},C{k},10.9.9.{k},10.1.1.{k},crash:3,60")
    assert "--column address=" in read(tmp_path, text, rosters=True).groups[0].problem


def test_a_second_column_of_controllers(tmp_path):
    text = listed(f"Group,Controller,Backup controller,{NEEDS}", "{g},C{k}A,C{k}B,crash:3,60")
    assert "may have another controller" in sizes(read(tmp_path, text))["North"]
    assert sizes(read(tmp_path, text, columns={"controller": "B"})) == {"North": 7, "South": 7}


def test_a_second_column_of_groups(tmp_path):
    text = listed(f"Group,Controller,{NEEDS},Also in group", "{g},C{k},crash:3,60,")
    found = sizes(read(tmp_path, text.replace("C2,crash:3,60,", "C2,crash:3,60,South")))
    assert found["North"] == 7
    assert "may have another controller" in found["South"]


@pytest.mark.parametrize(
    "footer",
    [
        "Showing 1 to 14 of 18 entries",
        "1-14 of 1,200",
        "First 14 rows of 30",
        "(15 rows)",
        "Export truncated",
    ],
)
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
