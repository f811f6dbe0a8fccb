"""Whatever asks for more than was read gives a problem: a rival column, a remark, a title or a footnote."""

import zipfile

import pytest

from rbfoundry.core.errors import InputError
from tests.fleet.inventories import read, sizes, workbook

TABLE = "Group,Controllers,Failure kind,Budget,Notes\nNorth,7,3 crashes,60,{}\nSouth,10,3 liars,200,\n"


def problems(tmp_path, content, **options):
    return [group.name for group in read(tmp_path, content, **options).groups if group.problem]


@pytest.mark.parametrize(
    "remark",
    [
        *("Must survive 3 crashes or 2 liars", "Must tolerate 2 crashes plus 1 liar", "BFT required"),
        *("Needs to survive 4 controller outages", "Must tolerate a single compromised RTU"),
        *("Must be byzantine fault tolerant", "Has to ride through the loss of four units"),
        *(
            "Checked in May. Should also cope with one hacked relay",
            "must survive any 4 simultaneous failures",
        ),
        *("Not urgent, but must withstand a cyber attack", "No change to budget, must tolerate 1 liar"),
        *("Budget cut to 40 messages", "Limit reduced from 60 to 40 msgs", "no more than 50 messages"),
        *("Budget now 45", "Expanded to 9 controllers", "Delivery must be uniform", "must survive N-4"),
        *("Upgrade to 4 crashes", "1 compromised controller must be tolerated"),
        *("No change: must survive 2 liars", "No firewall on site - needs to survive 2 liars"),
        *("Per memo No 7 must survive 2 liars", "old modem; budget cut to 40 messages"),
        *("was max 80 messages, now max 40 messages", "Must not fail with 2 liars"),
    ],
)
def test_a_remark_that_asks_for_more(tmp_path, remark):
    assert problems(tmp_path, TABLE.format(f'"{remark}"')) == ["North"]


@pytest.mark.parametrize(
    "remark",
    [
        *(
            "Must survive 3 crashes",
            "Survived 4 outages in 2025",
            "Must withstand 25 kA faults",
            "5 crashes in May",
        ),
        *("Must survive a 4 hour outage", "Need not tolerate liars", "No byzantine tolerance needed"),
        *("Cyber audit required", "Budget was 40 messages", "Budget raised from 40 to 60 messages"),
        *(
            "Link limit 10 messages per second",
            "Budget review in 2027",
            "Must survive 3 crashes, not 2 liars",
        ),
        *(
            "Byzantine tolerance is not required",
            "Protection against faults on 4 feeders",
            "Handles 12 faults a year",
        ),
        *("Firewall protects against cyber attacks", "Budget approved 12 May", "Budget code: 41"),
    ],
)
def test_a_remark_that_asks_for_nothing_more(tmp_path, remark):
    assert problems(tmp_path, TABLE.format(f'"{remark}"')) == []


@pytest.mark.parametrize(
    ("title", "groups"),
    [
        ("All groups must survive 3 crashes or 2 compromised controllers", ["North"]),
        ("All substations must survive 4 liars", ["North", "South"]),
        ("Requirement: must survive 2 liars", ["North"]),
        ("Design basis: every group tolerates 2 liars", ["North"]),
        ("All groups must survive 4 liars except North", ["South"]),
        ("South must survive 3 liars", []),
        ("All groups must survive 3 crashes", []),
        ("Byzantine = must tolerate controllers that are lying", []),
        ("Failure kind is crash or byzantine and must be filled in", []),
        ("Controllers and the crashes or liars that each group must survive", []),
        ("Groups marked byzantine must tolerate compromised controllers", []),
    ],
)
def test_a_title(tmp_path, title, groups):
    assert problems(tmp_path, f"{title}\n\n{TABLE.format('')}") == groups


@pytest.mark.parametrize(("marked", "groups"), [("North", ["North*"]), ("South", [])])
def test_a_footnote(tmp_path, marked, groups):
    text = (
        TABLE.format("").replace(marked, f"{marked}*") + "\n* must also tolerate 2 compromised controllers\n"
    )
    assert problems(tmp_path, text) == groups


@pytest.mark.parametrize(
    "decorate",
    [
        lambda book, _: book.add_worksheet("Notes").write("A1", "All groups must survive 2 liars"),
        lambda _, sheet: sheet.write_comment("C2", "Must also survive 2 liars"),
    ],
)
def test_a_demand_on_another_sheet_or_in_a_comment(tmp_path, decorate):
    rows = [line.split(",") for line in TABLE.format("").splitlines()]
    assert problems(tmp_path, workbook(tmp_path, rows, decorate)) == ["North"]


@pytest.mark.parametrize(
    ("titles", "cells", "same", "other"),
    [
        ("Size,Kind,Budget (draft),Budget (confirmed)", "7,3 crashes,60", 60, 40),
        ("Size,Kind,Budget,Budget (corrected)", "7,3 crashes,60", 60, 40),
        ("Size,Kind,Budget (this year),Budget (next year)", "7,3 crashes,60", 60, 40),
        ("Size,Kind,Budget,\n,,,2026,2027", "7,3 crashes,60", 60, 40),
        ("Kind,Budget,Controllers (2026),Controllers (incl. new bays)", "3 crashes,60,7", 7, 9),
        ("Kind,Budget,Controllers,Controllers (excl. spares)", "3 crashes,60,7", 7, 6),
        ("Size,Budget,Kind,Faults (draft),Faults (confirmed)", "7,60,crash,2", 2, 3),
    ],
)
def test_two_columns_for_one_role_must_agree(tmp_path, titles, cells, same, other):
    assert sizes(read(tmp_path, f"Group,{titles}\nNorth,{cells},{same}\n")) == {"North": 7}
    try:
        assert problems(tmp_path, f"Group,{titles}\nNorth,{cells},{other}\n") == ["North"]
    except InputError as error:
        assert "could each hold" in str(error)


@pytest.mark.parametrize(
    ("size", "budget"),
    [
        ("Controllers (existing)", "Message budget (SLA)"),
        ("Controllers (incl. master)", "Budget (GOOSE msgs)"),
        ("Group size (Dec 2026)", "Max messages per fault"),
        ("Qty of RTUs", "Message budget (per Telecoms)"),
        ("Controllers (reported)", "Budget (rev D)"),
    ],
)
def test_a_remark_in_a_title(tmp_path, size, budget):
    assert sizes(read(tmp_path, f"Group,{size},Kind,{budget}\nNorth,7,3 crashes,60\n")) == {"North": 7}


@pytest.mark.parametrize(
    "title",
    ["Max outage (h)", "Max outage (days)", "Outages (last year)", "Failures (p.a.)", "Outage (mins)"],
)
def test_a_time_or_a_history_is_no_count(tmp_path, title):
    assert problems(tmp_path, f"Group,Size,Kind,{title},Budget\nNorth,7,crash,3,60\n") == ["North"]


@pytest.mark.parametrize(
    ("title", "cell"),
    [
        *(
            ("Max IEDs supported", 16),
            ("Max connected devices", 4),
            ("Max fault kA", 5),
            ("Max fault (kA)", 5),
            ("Size (mm)", 483),
            ("Max packet loss", 5),
        ),
        *(("Short-circuit withstand", 25), ("Max outage (h)", 4), ("Untrusted network", "Yes"), ("Hops", 3)),
        *(
            ("Messages", 1200),
            ("Redundancy", 4),
            ("Seismic tolerance", 4),
            ("Faults (2025)", 5),
            ("Units (kWh)", 9),
        ),
    ],
)
def test_a_column_about_something_else(tmp_path, title, cell):
    text = f"Group,Size,Kind,Count,Budget,{title}\nNorth,7,crash,3,60,{cell}\n"
    assert sizes(read(tmp_path, text)) == {"North": 7}


def test_units_in_a_number_format(tmp_path):
    row = ["North", (7, {"num_format": '0" RTUs"'}), "3 crashes", (60, {"num_format": '0" msgs/alarm"'})]
    assert sizes(read(tmp_path, workbook(tmp_path, [["Group", "Size", "Kind", "Budget"], row]))) == {
        "North": 7
    }


@pytest.mark.xfail(strict=True, reason="formulas are not calculated, so a stale saved value is believed")
def test_a_stale_formula_in_a_workbook_that_claims_to_be_calculated(tmp_path):
    rows = [["Group", "Size", "Max liars", "Budget"], ["North", 7, None, 60]]
    path = workbook(tmp_path, rows, lambda _, sheet: sheet.write_formula("C2", "=1+1", None, 1))
    with zipfile.ZipFile(path) as old, zipfile.ZipFile(tmp_path / "new.xlsx", "w") as new:
        for name in old.namelist():
            new.writestr(name, old.read(name).replace(b'fullCalcOnLoad="1"', b""))
    assert read(tmp_path, tmp_path / "new.xlsx").groups[0].fault in (None, "byzantine:2")


@pytest.mark.parametrize(
    ("remark", "groups"),
    [
        *((words, ["South"]) for words in ("liars raised to 4", "Liars increased from 3 to 4", "liars = 4")),
        *((words, ["South"]) for words in ("byzantine:4 from 2026", "was byzantine:3, now byzantine:4")),
        *((words, []) for words in ("was byzantine:4", "liars raised to 3", "Previously, max 40 messages")),
        *((words, []) for words in ("Does not need to survive 4 liars", "Not needed: 4 liars")),
        *((words, []) for words in ("Covers power loss up to 4.5 h", "Was 2 crashes, max 60 messages")),
    ],
)
def test_a_remark_on_a_group_with_three_liars(tmp_path, remark, groups):
    assert problems(tmp_path, TABLE.format("").replace("200,", f'200,"{remark}"')) == groups


@pytest.mark.parametrize(
    "words",
    ["North now has 9 controllers", "North must survive 2 liars; budget cut to 40 messages"],
)
def test_a_choice_of_one_column_settles_no_other_role(tmp_path, words):
    choice = {"columns": {"kind": "Failure kind"}}
    assert problems(tmp_path, TABLE.format("") + f"\nNote: {words}\n", **choice) == ["North"]
    assert problems(tmp_path, TABLE.format(words), **choice) == ["North"]
