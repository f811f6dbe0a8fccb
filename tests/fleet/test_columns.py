"""A column that looks like a requirement, a count or a status is read or named, and others do no harm."""

import re

import pytest

from tests.fleet.inventories import read, sizes


def one_group(tmp_path, titles, cells, **options):
    (group,) = read(tmp_path, f"Group,Controllers,{titles}\nNorth,10,{cells}\n", **options).groups
    return group


@pytest.mark.parametrize(
    "title",
    [
        *("Max forged", "Max spoofed", "Max byz", "Byzantine max", "Byzantine limit", "f_byzantine"),
        *("Max attackers", "Max faulty (byzantine)", "No. of compromised units tolerated", "Max liars\xb9"),
    ],
)
def test_a_column_of_liars_is_read(tmp_path, title):
    group = one_group(tmp_path, f"Budget,Max crashes,{title}", "200,3,2", both="separately")
    assert (group.fault, group.problem) == ("byzantine:2 or crash:3", None)


@pytest.mark.parametrize(
    ("titles", "cells", "fault", "steps"),
    [
        ("Kind,Max no. of steps", "3 crashes,2", "crash:3", 2),
        ("Kind,Max steps", "3 crashes,no limit", "crash:3", None),
        ("Max crashes (uniform)", "3", "crash:3,uniform", None),
        ("Max failures,Max crashes", "3,3", "crash:3", None),
        ("Max crashes,Max liars", "3 crashes,none", "crash:3", None),
        ("Kind,Max simultaneous failures", "crash,3", "crash:3", None),
        ("Kind,#", "crash,3", "crash:3", None),
    ],
)
def test_other_columns_that_are_read(tmp_path, titles, cells, fault, steps):
    group = one_group(tmp_path, f"Budget,{titles}", f"200,{cells}")
    assert (group.fault, group.max_steps, group.problem) == (fault, steps, None)


@pytest.mark.parametrize(
    ("titles", "cells"),
    [
        ("Max failures,Max compromised", "3,1"),
        ("Failures,Liars", "3 crashes,1"),
        ("Crash,Byzantine,Faults to tolerate", "1,0,3"),
        ("Max failures,Max crashes,Max liars", "3,2,1"),
        ("Kind,Max liars,Count", "crash or byzantine,2,1"),
        ("Kind,Max failures", "2 crashes,10"),
        ("Kind,Faults (forged)", "3 crashes,3"),
        ("Kind,Max failures (storm)", "3 crashes,4"),
    ],
)
def test_a_count_beside_other_numbers_is_not_ignored(tmp_path, titles, cells):
    group = one_group(tmp_path, f"Budget,{titles}", f"200,{cells}", both="separately")
    assert (group.fault, group.problem[:6]) == (None, "row 2:")


@pytest.mark.parametrize(
    ("title", "cell"),
    [
        ("Must survive", "2 compromised"),
        ("Must survive", "2 gremlins"),
        ("Traitors", "2"),
        ("Max bad nodes", "2"),
        ("Max liars per site", "1"),
        ("Byzantine tolerance needed?", "yes"),
        ("Max units lost", "4"),
        ("Uniformity needed", "yes"),
        ("Security", "1 liar"),
        ("Notes", "must also survive a compromised relay"),
        ("Max messages", "40"),
        ("Budget 2027", "40"),
        ("Controllers 2027", "12"),
        ("Controllers (on site)", "12"),
        ("Max hops", "2"),
        ("Deadline (rounds)", "2"),
        ("Max sabotaged", "1"),
        ("Threat", "insider attack"),
        ("Delivery", "uniform"),
        ("Notes", "at most 2 steps"),
        ("Latency limit (rounds)", "2"),
    ],
)
def test_an_unread_column_that_asks_for_more_is_named_and_can_be_settled(tmp_path, title, cell):
    titles, cells = f"Failure kind,Budget,{title}", f"3 crashes,200,{cell}"
    problem = one_group(tmp_path, titles, cells).problem
    assert f'row 2 has "{cell}" under "{title}"' in problem
    role, column = re.search(r"or --column (\w+)=(\w+) to leave", problem).groups()
    assert one_group(tmp_path, titles, cells, columns={role: column}).problem is None


def test_harmless_columns_are_only_listed(tmp_path):
    harmless = {
        **{"Outages": 7, "Failures last year": 9, "Fault level (kA)": 25, "Max fault current": 31},
        **{"Messages sent": 9000, "Max message size": 512, "Max messages per second": 5, "Budget (EUR)": 900},
        **{
            "Budget code": 4711,
            "Tap steps": 17,
            "Next steps": "call",
            "Cyber asset": "yes",
            "Threat": "High",
        },
        **{"Requirement": "NERC CIP", "Last crash": 2019, "Withstand voltage (kV)": 70, "Max temp": 55},
        **{"Max outage (min)": 30, "Team": "Cyber", "Notes": "2 outages in May", "Spare parts": 4},
        **{"Max messages": 200, "Must survive": "2 crashes", "BFT": "no", "Old budget": 150},
    }
    titles, cells = ",".join(harmless), ",".join(map(str, harmless.values()))
    inventory = read(tmp_path, f"Group,Size,Failure kind,Budget,{titles}\nNorth,9,3 crashes,200,{cells}\n")
    assert sizes(inventory) == {"North": 9}
    assert all(f'"{title}"' in inventory.notes[0] for title in harmless)


@pytest.mark.parametrize(
    "title",
    [
        *("Budget (msg/h)", "Budget (msgs/hr)", "Message budget per month", "Max messages per device"),
        *("Budget (ms)", "Budget (kbps)", "Budget (EUR)", "Budget [CHF]", "Budget (msgs each day)"),
    ],
)
def test_a_rate_or_another_unit_is_no_budget(tmp_path, title):
    assert "no column gives the budget" in one_group(tmp_path, f"Kind,{title}", "2 liars,5000").problem


@pytest.mark.parametrize(
    "title",
    [
        *("Budget (msgs)", "Budget (max. messages per broadcast)", "Budget [msgs/alarm]", "Budget (2027)"),
        *(
            "Budget (see note 1)",
            "Budget (set by the telecoms team)",
            "Max no. of messages",
            "Budget (FY27)",
            "Budget*",
        ),
    ],
)
def test_a_remark_leaves_the_budget_as_it_is(tmp_path, title):
    assert one_group(tmp_path, f"Kind,{title}", "2 liars,500").budget == 500


@pytest.mark.parametrize(
    "text",
    [
        "Group,Size,Kind,Budget\n,,,(msg/s)\nNorth,7,2 liars,5000\n",
        "Group,Size,Kind,Budget\nNorth,7,2 liars,60\xb9\n",
        "Group;Size;Kind;Budget\nNorth;7;2 liars;90,000\n",
    ],
)
def test_a_budget_that_is_not_what_its_digits_say(tmp_path, text):
    assert read(tmp_path, text).groups[0].budget is None


def test_a_header_of_two_rows(tmp_path):
    text = "Group,Size,Max failures,,Budget\n,,Crash,Byzantine,msgs\nNorth,9,3,2,90\n"
    (group,) = read(tmp_path, text, both="separately").groups
    assert (group.fault, group.budget, group.problem) == ("byzantine:2 or crash:3", 90, None)


@pytest.mark.parametrize("title", ["#", "Number", "N"])
def test_row_numbers_are_no_count(tmp_path, title):
    def groups(kind):
        rows = "".join(f"{i},{name},9,{kind},200\n" for i, name in enumerate(["North", "South", "East"], 1))
        return read(tmp_path, f"{title},Group,Controllers,Failure kind,Budget\n{rows}").groups

    assert [group.fault for group in groups("Crash")] == [None] * 3
    assert [(group.n, group.fault) for group in groups("3 crashes")] == [(9, "crash:3")] * 3


def with_column(title, usual, odd, more=""):
    rows = "".join(f"North,C{i},2 crashes,60,{odd if i > 4 else usual}\n" for i in range(7))
    return f"Group,Controller,Failure kind,Budget,{title}\n{rows}{more}"


@pytest.mark.parametrize(
    ("title", "usual", "odd"),
    [
        ("Install status", "Installed", "In stock"),
        ("State", "In use", "On order"),
        ("Equipment status", "Active", "Not commissioned"),
        ("Commissioned", "Yes", "No"),
        ("Enabled", "TRUE", "FALSE"),
        ("Notes", "", "Unit was decommissioned in May"),
        ("Role", "Main", "Spare"),
    ],
)
def test_a_status_under_another_title(tmp_path, title, usual, odd):
    assert sizes(read(tmp_path, with_column(title, usual, odd)))["North"].startswith("row 7 has")
    assert sizes(read(tmp_path, with_column(title, usual, odd), inactive="skip")) == {"North": 5}


@pytest.mark.parametrize(
    ("title", "usual", "odd"),
    [
        ("CMDB status", "Active", "Absent"),
        ("Phase", "In service", "Design"),
        ("Telnet", "On", "Disabled"),
        ("Notes", "", "Old modem removed"),
        ("Notes", "", "Battery 2 was removed"),
        ("In service", "x", ""),
        ("In service", "2020-01-01", "2099-01-01"),
        ("Retired on", "", "2099-01-01"),
        ("Status,Notes", "Active,", "Active,retired"),
    ],
)
def test_skip_drops_no_row_that_may_be_in_service(tmp_path, title, usual, odd):
    problem = sizes(read(tmp_path, with_column(title, usual, odd), inactive="skip"))["North"]
    assert str(problem).startswith("row 7 has")


@pytest.mark.parametrize(
    ("title", "usual", "odd"),
    [
        ("State", "Ohio", "Iowa"),
        ("Warranty status", "Active", "Expired"),
        ("Comms status", "Online", "Offline"),
        ("HA state", "Active", "Standby"),
        ("Installed", "March", "unknown"),
        ("Commissioned", "2019", "Mar-21"),
        ("Firmware", "current", "obsolete"),
        ("Status,Telnet", "Active,On", "Active,Disabled"),
        ("Notes", "Spare fuse in cabinet", "firmware upgrade planned"),
        ("Qty", "1", "1"),
        ("Notes", "Port 3 disabled", "Telnet is disabled"),
        ("Notes", "", "eth0 disabled"),
    ],
)
@pytest.mark.parametrize("inactive", [None, "skip"])
def test_what_is_no_status_of_the_controller(tmp_path, title, usual, odd, inactive):
    assert sizes(read(tmp_path, with_column(title, usual, odd), inactive=inactive)) == {"North": 7}


def test_a_status_code_means_nothing_in_another_column(tmp_path):
    text = with_column("Phase,Status", "R,A", "Y,R")
    options = {"meanings": {"a": "active", "r": "retired"}, "inactive": "skip"}
    assert sizes(read(tmp_path, text, **options)) == {"North": 5}


def test_what_only_a_retired_row_says_of_its_group_still_holds(tmp_path):
    text = with_column("Status,Uniform,Max steps", "Active,,", "Retired,yes,2")
    (group,) = read(tmp_path, text, inactive="skip").groups
    assert (group.n, group.fault, group.max_steps) == (5, "crash:2,uniform", 2)


def test_a_row_with_no_kind_still_speaks_when_kinds_are_separate(tmp_path):
    text = "Group,Size,Kind,Uniform,Budget\nA,9,1 liar,,90\nA,9,2 crashes,,90\nA,,,yes,\n"
    assert read(tmp_path, text, both="separately").groups[0].fault == "byzantine:1 or crash:2,uniform"


def merged(title, north, south):
    rows = [f",C{i},,,10.0.0.{i}," for i in range(10)]
    rows[0], rows[5] = f"North,C0,1,90,10.0.0.10,{north}", f"South,C5,1,90,10.0.0.5,{south}"
    return "\n".join([f"Group,Controller,Max crashes,Budget,IP address,{title}", *rows])


@pytest.mark.parametrize(("title", "cell"), [("Max liars", 1), ("Max steps", 4), ("Uniform", "yes")])
def test_a_value_that_may_have_been_merged_over_two_groups(tmp_path, title, cell):
    def south(north, south):
        return sizes(read(tmp_path, merged(title, north, south), both="separately"))["South"]

    assert "row 2 may have been merged over it" in str(south(cell, ""))
    assert south(cell, "none") == south("none", "") == south("", cell) == 5


def test_a_merged_port_is_every_controllers(tmp_path):
    north, south = read(tmp_path, merged("Port", 7700, ""), rosters=True).groups
    assert {member.address[-4:] for member in north.roster} == {"7700"}
    assert "may have been merged" in south.problem


@pytest.mark.parametrize(
    ("kind", "both", "fault"),
    [
        ("3 crashes and/or 2 liars", None, None),
        ("3 crashes and/or 2 liars", "together", "byzantine:2,crash:3"),
        ("3 crashes or 2 liars or both", None, "byzantine:2,crash:3"),
    ],
)
def test_and_or_is_not_the_weaker_or(tmp_path, kind, both, fault):
    assert one_group(tmp_path, "Kind,Budget", f"{kind},400", both=both).fault == fault


@pytest.mark.parametrize(("other", "fault"), [("", "crash:3,uniform"), ("no", "crash:3")])
def test_uniform_on_one_kinds_row_holds_for_the_others_that_do_not_say(tmp_path, other, fault):
    text = f"Group,Size,Kind,Uniform,Budget\nA,9,1 crash,yes,90\nA,9,3 crashes,{other},90\n"
    assert read(tmp_path, text, both="separately").groups[0].faults == ("crash:1,uniform", fault)


@pytest.mark.parametrize("title", ["Model", "Device"])
def test_a_quantity_on_each_row_is_not_the_groups_size(tmp_path, title):
    rows = "".join(f"North,Model {letter},3,1 crash,200\n" for letter in "ABC")
    assert "each gives a size of 3" in str(sizes(read(tmp_path, f"Group,{title},Qty,Kind,Budget\n{rows}")))


@pytest.mark.parametrize(("kind", "steps"), [("Crash\xb9", "3"), ("2 crashes", "3\xb9")])
def test_a_footnote_mark_is_no_digit(tmp_path, kind, steps):
    assert "\xb9" in str(one_group(tmp_path, "Kind,Budget,Max steps", f"{kind},90,{steps}").problem)


def test_a_kind_that_stands_only_on_a_retired_row(tmp_path):
    rows = "".join(f"North,C{i},,,Active\n" for i in range(2, 11))
    text = f"Group,Controller,Kind,Budget,Status\nNorth,C0,2 liars,90,Retired\nNorth,C1,3 crashes,90,\n{rows}"
    (group,) = read(tmp_path, text, inactive="skip", both="separately").groups
    assert group.fault == "byzantine:2 or crash:3"


def test_a_mixture_is_not_covered_by_each_kind_alone(tmp_path):
    group = one_group(
        tmp_path, "Failure kind,Must survive,Budget", "3 crashes or 2 liars,2 liars plus 1 crash,90"
    )
    assert "Must survive" in str(group.problem)


def test_a_report_with_null_steps_and_a_total_that_repeats_a_kind(tmp_path):
    rows = ["East,North,7,3 crashes,60,NULL", "East,South,9,3 crashes,90,NULL", "Total,,16,3 crashes,90,"]
    text = "\n".join(["Region,Group,Controllers,Failure kind,Budget,Max steps", *rows])
    assert sizes(read(tmp_path, text)) == {"North": 7, "South": 9}
