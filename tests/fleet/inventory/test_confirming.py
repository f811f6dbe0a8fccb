"""What no shape of text can tell is shown to the engineer, and confirmed once."""

from pathlib import Path

import pytest

from rbfoundry.cli.fleet import inventories
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.reader import ReadOptions
from tests.fleet.desk import HEADER, NORTH, desk, edit  # noqa: F401
from tests.fleet.inventories import keys, lines, read, rewritten, sizes, workbook

GROUPS = "Group,Size,Kind,Budget", "Harbour,5,1 crash,30", "Meadow,4,1 crash,30", "Quarry,5,1 crash,30"


@pytest.fixture
def every_group_is_in_service():
    """Here nobody has said so."""


def register(title, cells):
    rows = (f"A,RTU-{number},1 crash,30,{cell}" for number, cell in enumerate(cells))
    return lines(f"Group,Controller,Kind,Budget,{title}", *rows)


@pytest.mark.parametrize(
    ("title", "cells"),
    [
        ("Rack", ["R1", "R2", "R1", "R2", "R9"]),
        ("Rack", ["", "", "", "", "R9"]),
        ("Model", ["SEL-351", "SEL-411", "SEL-351", "SEL-751", "SEL-2730"]),
    ],
)
def test_a_column_that_sets_rows_apart_is_confirmed_once(tmp_path, title, cells):
    text, key = register(title, cells), ("codes", title)
    assert keys(read(tmp_path, text)) == [key]
    for answers in ({key: "harmless"}, {("column", title): "ignore"}):
        assert sizes(read(tmp_path, text, answers=answers)) == {"A": 5}
    asked = keys(read(tmp_path, text, answers={key: "values"}))
    assert {text for *_, text in asked} == set(cells) - {""}
    answers = {key: "values"} | dict.fromkeys(asked, "count") | {("value", title, cells[-1]): "skip"}
    assert sizes(read(tmp_path, text, answers=answers)) == {"A": 4}


def test_a_confirmed_column_is_still_watched_for_unusual_text(tmp_path):
    text = register("Rack", ["R1", "R2", "R3", "R4", "Skip 2"])
    assert keys(read(tmp_path, text, answers={("codes", "Rack"): "harmless"})) == [("column", "Rack")]


@pytest.mark.parametrize("is_answered_first", [False, True])
def test_a_code_that_a_later_file_adds_is_asked_about(tmp_path, is_answered_first):
    """The answer may have been written before the question was, as by release 0.8.0."""

    def reading(*cells):
        (file := tmp_path / "fleet.csv").write_text(register("Rack", ["R1", "R2", "R1", "R2", *cells]))
        return inventories.read(file, mapping, ReadOptions(), may_ask=False)

    mapping = tmp_path / "fleet.mapping.toml"
    if is_answered_first:
        mapping.write_text('codes."Rack" = "harmless"\n')
    else:
        assert keys(reading()) == [("codes", "Rack")]
        edit(mapping, 'codes."Rack" = ""', 'codes."Rack" = "harmless"')
    assert sizes(reading("r2")) == {"A": 5}
    for _ in range(2):
        assert keys(reading("R9")) == [("value", "Rack", "R9")]
    edit(mapping, '"R9" = ""', '"R9" = "skip"')
    assert sizes(reading("R9")) == {"A": 4}


@pytest.mark.parametrize("cells", [["R1"] * 5, ["R1", "", "", "", ""]])
def test_a_column_that_sets_no_row_apart_is_no_question(tmp_path, cells):
    assert sizes(read(tmp_path, register("Rack", cells))) == {"A": 5}


def test_many_ends_above_blanks_are_one_question(tmp_path):
    rows = (f"G{k // 5},RTU-{k},1 crash,30,{'2020-03-01' * (k % 5 == 1)}" for k in range(15))
    text = lines("Group,Controller,Kind,Budget,Decommissioned", *rows)
    key = "spans", "Decommissioned"
    assert keys(read(tmp_path, text, inactive="skip")) == [key]
    assert set(sizes(read(tmp_path, text, inactive="skip", answers={key: "none"})).values()) == {4}
    assert len(keys(read(tmp_path, text, inactive="skip", answers={key: "values"}))) == 3


def test_the_groups_are_confirmed_once_and_a_later_one_is_asked_about(desk, monkeypatch):  # noqa: F811
    def groups(**expected):
        return {
            one["name"]: one["outcome"]
            for one in desk.run("fleet", "list.csv", "--json", **expected)["groups"]
        }

    Path("list.csv").write_text(lines(*GROUPS))
    monkeypatch.setattr(inventories, "_is_interactive", lambda: True)
    said = desk.run("fleet", "list.csv", input="Yard\nmeadow\nyes\n")
    assert "Meadow 4 crash:1" in said and 'no group "Yard"' in said and "2 of 2 groups" in said
    assert "in service?" not in desk.run("fleet", "list.csv")
    assert groups() == {"Harbour": "found", "Quarry": "found"}
    Path("list.csv").write_text(lines(*GROUPS, "Stores,4,1 crash,30"))
    assert groups(code=20) == {"Harbour": "found", "Quarry": "found", "Stores": "provisional"}


MEADOW = [row.replace("North,n", "Meadow,m").replace("127.9.1", "127.9.3") for row in NORTH]


def states(steps):
    return {name: step["state"] for name, step in steps.items()}


def test_an_unattended_run_answers_unconfirmed_groups_and_signs_for_none(desk):  # noqa: F811
    Path("fleet.csv").write_text(lines(HEADER, *NORTH, *MEADOW))
    said = desk.run("fleet", "fleet.csv", "--json")
    assert not said["groups_confirmed"] and [one["outcome"] for one in said["groups"]] == ["found"] * 2
    assert "nobody has confirmed" in Path(said["report"]).read_text()
    assert set(states(desk.roll("--dry-run")).values()) == {"blocked"}
    assert set(states(desk.roll(code=20)).values()) == {"blocked"} and not list(Path("out").glob("*/epoch-*"))

    mapping = Path("fleet.mapping.toml")
    assert "North | Meadow" in mapping.read_text()
    edit(mapping, '"confirmed" = ""', '"confirmed" = "North"')
    assert states(desk.roll(code=20)) == {"North": "new", "Meadow": "blocked"}
    edit(mapping, '"Meadow" = ""', '"Meadow" = "skip"')
    assert states(desk.roll()) == {"North": "unchanged"}


def test_groups_that_are_rolled_out_need_no_confirming_and_a_later_one_does(desk):  # noqa: F811
    Path("fleet.csv").write_text(lines(HEADER, *NORTH))
    (mapping := Path("fleet.mapping.toml")).write_text('groups.confirmed = "North"')
    assert states(desk.change()) == {"North": "new"}
    mapping.unlink()
    assert states(desk.change("--renew", "North")) == {"North": "changed"}
    Path("fleet.csv").write_text(lines(HEADER, *NORTH, *MEADOW))
    assert states(desk.roll(code=20))["Meadow"] == "blocked"


@pytest.mark.parametrize("pool", ["Scrapyard", "Warehouse", "Meadow"])
def test_a_script_that_applies_its_own_proposal_signs_for_no_pool(desk, pool):  # noqa: F811
    Path("fleet.csv").write_text(
        lines(HEADER, *NORTH, *(row.replace("Meadow,m", f"{pool},{pool[0].lower()}") for row in MEADOW))
    )
    assert states(desk.propose()) == {"North": "blocked", pool: "blocked"}
    desk.apply(code=20)
    assert not list(Path("out").glob("*/epoch-*"))
    edit("fleet.mapping.toml", '"confirmed" = ""', '"confirmed" = "North"')
    assert states(desk.propose()) == {"North": "new", pool: "blocked"}
    desk.apply(code=20)
    assert [path.parent.name for path in Path("out").glob("*/epoch-*")] == ["north"]


def test_a_proposal_is_not_applied_unless_its_new_groups_are_confirmed_then(desk):  # noqa: F811
    """Release 0.10.0 saved such proposals with no list."""
    Path("fleet.csv").write_text(lines(HEADER, *MEADOW))
    (mapping := Path("fleet.mapping.toml")).write_text('groups.confirmed = "Meadow"')
    assert states(desk.propose()) == {"Meadow": "new"}
    mapping.unlink()
    assert "until the groups in service are confirmed" in desk.apply(code=10)
    assert not list(Path("out").glob("*/epoch-*"))
    edit(mapping, '"confirmed" = ""', '"confirmed" = "Meadow"')
    assert "wrote 1 epoch" in desk.apply()


@pytest.mark.parametrize(
    "cell",
    [
        't="inlineStr"><v>3</v>',
        't="inlineStr"><is/><v>3</v>',
        't="inlineStr"><is>3</is>',
        't="inlineStr">3',
        't="inlineStr"><is><t>3</t></is><v>3</v>',
        't="inlineStr"><is><t>3</t></is><v></v>',
        't="str"><v><![CDATA[3]]></v>',
        "><v><![CDATA[3]]></v>",
        "><v>&#51;</v>",
        "><v>0<!-- x -->3</v>",
        "><v>0<?x?>3</v>",
        't="inlineStr"><t>3</t>',
    ],
)
def test_a_cell_is_read_wherever_its_program_put_the_value(tmp_path, cell):
    path = workbook(tmp_path, [["Group", "Size", "Kind", "Budget", "Max steps"], ["A", 5, "1 crash", 40, 9]])
    rewritten(path, "xl/worksheets/sheet1.xml", '<c r="E2">.*?</c>', f'<c r="E2" {cell}</c>')
    [group] = read(tmp_path, path).groups
    assert (group.n, group.max_steps, group.problem) == (5, 3, None)


def test_a_shared_text_without_a_number_is_not_taken_for_the_first(tmp_path):
    path = workbook(tmp_path, [["Group", "Size", "Kind", "Budget"], ["A", 5, "1 crash", 40]])
    rewritten(path, "xl/worksheets/sheet1.xml", '(<c r="A2" t="s"><v>)\\d+', "\\1A")
    with pytest.raises(InputError, match="cell A2"):
        read(tmp_path, path)


@pytest.mark.parametrize("title", ["Rack", "Position"])
def test_a_skipped_text_may_have_been_merged_over_the_rows_below(tmp_path, title):
    text = register(title, ["R1", "", "", "", "R9", "", ""])
    answers = {("codes", title): "values", ("value", title, "R1"): "count", ("value", title, "R9"): "skip"}
    assert keys(read(tmp_path, text)) == [("codes", title)]
    assert keys(read(tmp_path, text, answers=answers)) == [key := ("blank", title, "A")]
    assert sizes(read(tmp_path, text, answers=answers | {key: "skip"})) == {"A": 4}
    assert sizes(read(tmp_path, text, answers=answers | {key: "count"})) == {"A": 6}
