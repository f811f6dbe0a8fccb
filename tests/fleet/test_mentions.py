"""Remarks, legends and second lists that speak against the rows of a group."""

import pytest

from rbfoundry.core.errors import InputError
from tests.fleet.inventories import read, sizes, workbook
from tests.fleet.test_demands import TABLE, problems

HEADER = "Group,Controller,Failure kind,Budget"
ROWS = [f"{group},RTU-{k + i:03},crash:3,60" for group, k in (("North", 1), ("South", 8)) for i in range(7)]


def with_remark(remark, title="Notes", old=""):
    rows = [*ROWS[:2], f"{ROWS[2]},{old}", *ROWS[3:6], f'{ROWS[6]},"{remark}"', *ROWS[7:]]
    return "\n".join([f"{HEADER},{title}", *(row + "," * (4 - row.count(",")) for row in rows)])


@pytest.mark.parametrize(
    ("title", "remark", "groups"),
    [
        *(
            ("Notes", f"{words} RTU-003", ["North"])
            for words in ("Replaces", "Same unit as", "formerly", "ex")
        ),
        *((title, "RTU-003", ["North"]) for title in ("Replaces", "Old name", "Predecessor")),
        ("Notes", "Installed in May, in place of the old RTU-003.", ["North"]),
        ("Notes", "Group also includes RTU-090", ["North"]),
        *(
            ("Notes", words, [])
            for words in ("Replaces RTU-090", "Paired with RTU-003", "Same rack as RTU-003")
        ),
        *(
            ("Notes", words, [])
            for words in ("formerly RTU-007", "Also has RTU-003's modem", "Replaced 2 fuses")
        ),
        ("Uplink", "RTU-003", []),
        *((title, "South", ["North", "South"]) for title in ("Moved to", "Reassigned to", "Move to")),
        *((title, "North", []) for title in ("Moved to", "Belongs to")),
        ("Reports to", "South", []),
        *((title, "RTU-003", ["North"]) for title in ("Replaced by", "Successor", "Duplicate of")),
        ("Notes", "Should be in South", ["North", "South"]),
        ("Replaced by", "Field crew", []),
        ("Configuration", "Dual (2 controllers)", ["North"]),
        ("Configuration", "Dual (2 PSUs)", []),
        ("South", "X", ["South"]),
        ("North", "X", []),
        *(
            ("Notes", words, ["North"])
            for words in (
                "RTU-003 replacement",
                "Replaces faulty unit RTU003",
                "Installed to replace RTU-3",
                "Swapped with RTU-3",
            )
        ),
        *(
            ("Notes", words, [])
            for words in ("Replaced RTU-003 battery", "Polls instead of RTU-003 on failover")
        ),
    ],
)
def test_a_remark_that_names_another_controller(tmp_path, title, remark, groups):
    assert problems(tmp_path, with_remark(remark, title)) == groups


def test_the_engineer_settles_a_row_that_is_named_as_replaced(tmp_path):
    text = with_remark("Replaces RTU-003")
    assert "--meaning named=retired" in sizes(read(tmp_path, text, inactive="skip"))["North"]
    assert sizes(read(tmp_path, text, inactive="skip", meanings={"named": "retired"}))["North"] == 6
    assert sizes(read(tmp_path, text, meanings={"named": "active"}))["North"] == 7
    assert (
        sizes(read(tmp_path, with_remark("Replaces RTU-003", old="Retired"), inactive="skip"))["North"] == 6
    )


@pytest.mark.parametrize(
    ("footer", "groups"),
    [
        ("Note: North also includes RTU-090", ["North"]),
        ("14/02/2025 RTU-090 added to South (not yet in the table above)", ["South"]),
        ("Note: RTU-003 was retired in May", ["North"]),
        ("Note: Decommissioned: RTU-003 and RTU-009", ["North", "South"]),
        ("Note: RTU-090 is also in North", ["North"]),
        ("Note: RTU-003 moved to South", ["North", "South"]),
        ("Note: RTU-090 replaces RTU-009", ["South"]),
        ("Note: RTU-003 moved from South to North", []),
        ("Note: RTU-007 added to North", []),
        ("Note: RTU-009 installed at North in May", ["North"]),
        ("Note: RTU-003 moved to panel 4", []),
        ("Note: North also reports to RTU-009", []),
        ("Note: RTU-090 removed from North", []),
        ("Note: RTU-003 battery removed", []),
        ("Note: the spare RTU-090 is kept at North", []),
        ("Note: RTU-003 is the master of North and RTU-009 of South", []),
    ],
)
def test_a_footer_that_names_a_controller(tmp_path, footer, groups):
    assert problems(tmp_path, "\n".join([HEADER, *ROWS, "", footer])) == groups


@pytest.mark.parametrize(
    "words",
    [
        "Treat as Byzantine (f=2) since the audit",
        "upgraded to Byzantine",
        "must survive 2 liars",
        "f=4",
        "Security review: raise f to 4",
        "Must hold even if there were 2 liars",
        "Audit finding was 2 liars must be tolerated",
        "See CR-12: treat as Byzantine",
        "Byzantine (crash-only ruled out)",
        "No longer crash-only: Byzantine",
        "Was 3 crashes now 4",
    ],
)
def test_a_fault_model_in_a_groups_own_remark_or_footnote(tmp_path, words):
    assert problems(tmp_path, TABLE.format(words)) == ["North"]
    assert problems(tmp_path, TABLE.format("").replace("crashes", "crashes*") + f"\n* {words}\n") == ["North"]


@pytest.mark.parametrize(
    "words",
    [
        "Was Byzantine until 2024",
        "Downgraded from BFT",
        "Non-byzantine site",
        "Byzantine: N/A",
        "Crash only (was Byzantine)",
        "Changed from Byzantine to crash",
        "Panel F is 5 m from the door",
        "Crash only (Byzantine is out of scope)",
        "Was 2 liars until 2023",
        "BFT was ruled out",
        "f=3",
    ],
)
def test_one_that_asks_for_nothing_more(tmp_path, words):
    assert problems(tmp_path, TABLE.format(words)) == []


@pytest.mark.parametrize(
    ("footer", "groups"),
    [
        ("Must survive 2 liars", ["North"]),
        ("North is now Byzantine", ["North"]),
        ("North and South to be treated as Byzantine", ["North"]),
        ("All groups were reviewed for Byzantine risk", []),
        ("Choices\n3 crashes\n2 liars", []),
        ("Byzantine groups are reviewed each year", []),
    ],
)
def test_a_footer_that_is_only_a_fault_model(tmp_path, footer, groups):
    notes = workbook(
        tmp_path,
        [line.split(",") for line in TABLE.format("").splitlines()],
        lambda book, _: book.add_worksheet("Notes").write_column("A1", footer.split("\n")),
    )
    assert problems(tmp_path, notes) == groups
    if "\n" not in footer:
        assert problems(tmp_path, f"{TABLE.format('')}\n{footer}\n") == groups


@pytest.mark.parametrize(
    ("title", "count", "groups"),
    [
        *((title, 2, ["North"]) for title in ("Remote-end controllers", "Backup controllers", "Remote RTUs")),
        ("Additional controllers", 1, ["North"]),
        ("Controllers at remote ends (additional)", 2, ["North"]),
        ("Override", 4, ["North"]),
        ("Manual override", 4, []),
        ("Backup controllers", 0, []),
        ("Spare controllers", 2, []),
    ],
)
def test_a_second_count_of_controllers(tmp_path, title, count, groups):
    assert problems(tmp_path, f"Group,Size,{title},Kind,Budget\nNorth,7,{count},3 crashes,60\n") == groups


@pytest.mark.parametrize("place", [(1, 6), (20, 0)], ids=["beside", "below"])
@pytest.mark.parametrize(
    ("label", "groups"),
    [("Decommissioned", ["South"]), ("Taken off the network", ["South"]), ("Firmware update due", [])],
)
def test_a_legend_with_a_sample_of_the_colour(tmp_path, place, label, groups):
    orange, rows = {"bg_color": "#FFC000"}, [line.split(",") for line in (HEADER, *ROWS)]
    rows[10] = [(cell, orange) for cell in rows[10]]

    def decorate(book, sheet):
        sheet.write_blank(*place, None, book.add_format(orange))
        sheet.write(place[0], place[1] + 1, label)

    assert problems(tmp_path, workbook(tmp_path, rows, decorate)) == groups


@pytest.mark.parametrize(
    "words", ["Was Byzantine f=3 and now f=4", "Liars: 4", "Previously 3 Byzantine now four"]
)
def test_a_remark_that_raises_the_number_of_liars(tmp_path, words):
    assert problems(tmp_path, TABLE.format("").replace("200,", f"200,{words}")) == ["South"]


def test_two_dates_in_one_export(tmp_path):
    rows = [f"{row},{day}" for day in ("2025-01-31", "2025-02-28") for row in ROWS]
    text = "\n".join([f"{HEADER},Snapshot date", *rows])
    assert sizes(read(tmp_path, text)) == {"North": 7, "South": 7}
    assert problems(tmp_path, text.replace("RTU-003", "RTU-903", 1)) == ["North"]
    for number in "123":
        text = text.replace(f"RTU-00{number}", f"RTU-90{number}", 1)
    assert problems(tmp_path, text) == ["North"]


@pytest.mark.parametrize(("ends", "groups"), [((" (LAN A)", " (LAN B)"), ["North"]), (("-A", "-B"), [])])
def test_a_row_for_each_port(tmp_path, ends, groups):
    rows = [f"North,RTU-{number}{end},crash:3,60" for number in range(4) for end in ends]
    assert problems(tmp_path, "\n".join([HEADER, *rows])) == groups


@pytest.mark.parametrize(
    ("form", "groups"), [("{} RTU (LAN {})", ["North"]), ("{} eth{}", ["North"]), ("{} Port {}", [])]
)
def test_ports_of_controllers_that_have_no_number(tmp_path, form, groups):
    rows = [f"North,{form.format(name, end)},crash:3,60" for name in ("Old", "East", "West") for end in "12"]
    assert problems(tmp_path, "\n".join([HEADER, *rows])) == groups


def test_two_tables_side_by_side(tmp_path):
    text = "\n".join([f"{HEADER},,{HEADER}", *map(",,".join, zip(ROWS[:7], ROWS[7:], strict=True))])
    with pytest.raises(InputError, match="side by side"):
        read(tmp_path, text, columns={"group": "A", "controller": "B", "kind": "C", "budget": "D"})


@pytest.mark.parametrize("mark", [" (cont'd)", " cont.", " - contd", " (2 of 2)"])
def test_a_group_that_is_continued_on_the_next_page(tmp_path, mark):
    text = "\n".join([HEADER, *ROWS]).replace("South", f"North{mark}")
    assert problems(tmp_path, text) == ["North", f"North{mark}"]


def test_a_title_that_a_database_has_cut_short(tmp_path):
    assert sizes(read(tmp_path, "GROUP,SIZE,FAIL_KIND,MAX_FAULTS,BUDGET\nNorth,7,Crash,3,60\n")) == {
        "North": 7
    }


@pytest.mark.parametrize("choice", [{"group": "Group name"}, {"group": "Group ID"}])
@pytest.mark.parametrize("name", ["G-01", "North"])
@pytest.mark.parametrize(
    ("cell", "footer"),
    [("moved to {}", ""), ("", "Note: {} also includes RTU-15"), ("", "Note: {} is Byzantine")],
)
def test_a_remark_may_call_a_group_by_its_id_or_its_name(tmp_path, cell, footer, name, choice):
    rows = [f"RTU-{k},{'G-01,North' if k < 8 else 'G-02,South'},3 crashes,90," for k in range(1, 16)]
    text = "\n".join(["Controller,Group ID,Group name,Failure kind,Budget,Notes", *rows])
    first, _ = read(tmp_path, f"{text}{cell}\n\n{footer}\n".format(name), columns=choice).groups
    assert first.problem


@pytest.mark.parametrize(
    ("footer", "groups"),
    [
        ("Must survive 2 liars", ["1", "2", "3"]),
        ("Groups 1 and 3 must survive 2 liars", ["1", "3"]),
        ("Groups 1 to 3 must survive 1 liar", ["1", "2", "3"]),
        ("At most 2 steps", ["1", "2", "3"]),
        ("From 1 March every group must survive 2 liars", ["1", "2", "3"]),
        ("Groups 1 and 3 may be compromised and must survive 2 liars", ["1", "3"]),
        ("All except groups 1-2 must survive 2 liars", ["3"]),
        ("Must survive 2 liars, apart from group 3", ["1", "2"]),
        ("Group 2 must survive 2 liars but keeps its budget", ["2"]),
        ("Group 1 is fine but group 3 must survive 2 liars", ["1", "2", "3"]),
        ("Group 1 is fine, and the others must survive 2 liars", ["1", "2", "3"]),
        ("All groups must survive 2 liars, but not group 1", ["2", "3"]),
        ("All groups must survive 2 liars, especially group 1", ["1", "2", "3"]),
        ("Group 1 must survive 2 liars (also 3)", ["1", "3"]),
        ("For all groups 2 liars must be tolerated", ["1", "2", "3"]),
        ("Group 3 is Byzantine, but not group 1", ["3"]),
        *((words, ["3"]) for words in ("Group 3 Byzantine from May", "Treat 3 as Byzantine")),
        ("Any group but group 1 must survive 2 liars", ["1", "2", "3"]),
        ("Groups 1 through 3 must survive 1 liar", ["1", "2", "3"]),
        ("All groups except group 1 are Byzantine", ["2", "3"]),
        ("Group 1 stays as it is, but the inland groups must survive 2 liars", ["1", "2", "3"]),
        ("Apart from group 1, group 2 also must survive 2 liars", ["1", "2", "3"]),
        ("All must survive 2 liars except group 1. Group 2 is first", ["2", "3"]),
        ("Group 1 must survive 2 liars, excluding the spare at group 1", ["1", "2", "3"]),
        ("Group no. 3 is Byzantine", ["3"]),
        ("Group 3 is Byzantine, and all others only crash", ["3"]),
        ("All controllers of group 3 must survive 2 liars", ["3"]),
        ("No group must survive liars", []),
        ("Group 3 must survive 2 liars", ["3"]),
    ],
)
def test_the_numbered_groups_that_a_footer_means(tmp_path, footer, groups):
    rows = "".join(f"{number},7,3 crashes,90\n" for number in (1, 2, 3))
    assert problems(tmp_path, f"Group,Size,Failure kind,Budget\n{rows}\nNote: {footer}\n") == groups


def test_the_digits_of_a_name_are_no_count(tmp_path):
    rows = "".join(f"SUB-0{number},7,3 crashes,90\n" for number in (1, 2))
    assert problems(tmp_path, f"Group,Size,Failure kind,Budget\n{rows}\nNote: SUB-02 liars: 2\n") == [
        "SUB-02"
    ]
    footer = "Note: SUB-01-02 must survive 2 liars"
    assert len(problems(tmp_path, f"Group,Size,Failure kind,Budget\n{rows}\n{footer}\n")) == 2
