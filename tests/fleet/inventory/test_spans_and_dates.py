"""What a CSV file may have lost of a merged cell is asked about, and so is a date that may be long past."""

import pytest

from rbfoundry.core.errors import InputError
from tests.fleet.inventories import keys, lines, read, sizes

LIARS = "Region,Group,Size,Max crashes,Max liars,Budget"


@pytest.mark.parametrize(
    "unsure",
    [
        "31-05-15",
        "1999-12-31",
        "1970-01-01",
        "0000-00-00",
        "9999-12-31",
        "Mar 15",
        "Dec 20 10:00",
        "31/01/05",
    ],
)
def test_skipping_planned_controllers_drops_none_whose_date_is_unsure(tmp_path, unsure):
    dates = "2999-06-01", *["2015-03-12"] * 3, unsure
    rows = (f"North,RTU-{at},1 crash,40,{one}" for at, one in enumerate(dates))
    text = lines("Group,Controller,Failure kind,Budget,Install date", *rows)
    future, value = ("future", "Install date"), ("value", "Install date", unsure)
    assert keys(read(tmp_path, text, answers={future: "skip"})) == [value]
    assert sizes(read(tmp_path, text, answers={future: "skip", value: "count"})) == {"North": 4}
    assert sizes(read(tmp_path, text, answers={future: "count"})) == {"North": 5}


@pytest.mark.parametrize(
    ("region", "none"), [("", ""), ("North", "0"), ("North", "-"), ("North", "N-0"), ("North", "0 liars")]
)
def test_liars_that_may_have_been_merged_over_two_groups(tmp_path, region, none):
    rows = "North,Harbour,10,1,2,200", f"{region},Quarry,10,3,,200", f"South,Moor,7,3,{none},100"
    key = "blank", "Max liars"
    assert keys(read(tmp_path, lines(LIARS, *rows), both="separately")) == [key]
    groups = read(tmp_path, lines(LIARS, *rows), both="separately", answers={key: "above"}).groups
    assert groups[1].faults == ("byzantine:2", "crash:3")


def test_a_blank_means_none_below_a_value_that_stands_in_each_row_of_its_group(tmp_path):
    rows = (f"G{k // 4},RTU-{k},1 crash,30,{'2' * (k < 4)}" for k in range(8))
    groups = read(tmp_path, lines("Group,Controller,Kind,Budget,Max steps", *rows)).groups
    assert [(group.max_steps, group.problem) for group in groups] == [(2, None), (None, None)]


def test_an_end_date_that_may_have_been_merged_over_its_group(tmp_path):
    rows = ["Harbour,RTU-1,1 crash,40,", *(f",RTU-{at},,," for at in range(2, 6))]
    rows += "Quarry,RTU-6,1 crash,40,2024-03-15", *(f",RTU-{at},,," for at in range(7, 11))
    text = lines("Group,Controller,Failure kind,Budget,Decommissioned", *rows)
    key = "blank", "Decommissioned", "Quarry"
    assert keys(read(tmp_path, text, inactive="skip")) == [key]
    assert sizes(read(tmp_path, text, inactive="skip", answers={key: "skip"})) == {"Harbour": 5}
    assert sizes(read(tmp_path, text, inactive="skip", answers={key: "count"})) == {"Harbour": 5, "Quarry": 4}


@pytest.mark.parametrize(("at", "ports"), [(0, ["7700"] * 3), (2, [])])
def test_a_port_on_one_row_is_for_all_only_on_the_first(tmp_path, at, ports):
    rows = (f"North,RTU-{k},1 crash,40,127.0.0.{k + 1},{'7700' * (k == at)}" for k in range(3))
    text = lines("Group,Controller,Failure kind,Budget,Address,Port", *rows)
    [group] = read(tmp_path, text, rosters=True).groups
    assert [member.address[-4:] for member in group.roster] == ports
    assert bool(group.problem) == (not ports)


def test_rows_that_have_become_zero_bytes(tmp_path):
    with pytest.raises(InputError, match="line 3: a run of zero bytes"):
        read(tmp_path, lines(LIARS, "North,Harbour,10,,2,200", "\0" * 24 + "South,Moor,7,3,,100"))


def test_the_answer_holds_when_the_sign_of_merged_cells_has_gone(tmp_path):
    text = lines(LIARS, "North,Harbour,10,1,2,200", "North,Quarry,10,3,,200")
    groups = read(tmp_path, text, both="separately", answers={("blank", "Max liars"): "above"}).groups
    assert groups[1].faults == ("byzantine:2", "crash:3")


@pytest.mark.parametrize("end", ["2020-03-01", "28/06/20"])
@pytest.mark.parametrize("is_listed", [True, False])
def test_an_end_may_span_each_next_group_until_one_is_counted(tmp_path, end, is_listed):
    ends = {"Harbour": end, "Quarry": "", "Mill": "", "Dam": ""}
    if is_listed:
        header, rows = "Group,Controller,Failure kind,Budget,Decommissioned", []
        for name, its in ends.items():
            rows += f"{name},{name}-1,1 crash,40,{its}", *(f",{name}-{at},,," for at in range(2, 6))
    else:
        header, regions = "Region,Group,Size,Failure kind,Budget,Decommissioned", ("North", "", "South", "")
        rows = [f"{one},{name},5,1 crash,40,{ends[name]}" for one, name in zip(regions, ends, strict=True)]
    answers = {("value", "Decommissioned", end): "skip", ("blank", "Decommissioned", "Harbour"): "skip"}
    for name, answer in ("Quarry", "skip"), ("Mill", "count"):
        key = "blank", "Decommissioned", name
        assert keys(read(tmp_path, lines(header, *rows), inactive="skip", answers=answers)) == [key]
        answers[key] = answer
    assert sizes(read(tmp_path, lines(header, *rows), inactive="skip", answers=answers)) == {
        "Mill": 5,
        "Dam": 5,
    }


def test_a_merged_cell_of_which_the_file_gives_no_sign(tmp_path):
    rows = "North,Harbour,10,1,2,200", "North,Quarry,10,3,,200"
    assert keys(read(tmp_path, lines(LIARS, *rows), both="separately"))
