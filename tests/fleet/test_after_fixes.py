"""Evidence from before an upgrade, and inventories whose titles or headers mislead."""
# ruff: noqa: F811

from unittest.mock import patch

from rbfoundry import api
from tests.fleet.desk import desk, edit  # noqa: F401
from tests.fleet.inventories import keys, lines, read, workbook


def test_a_run_that_an_earlier_release_confirmed_signs_no_epoch(desk):
    short = api.LiveRun("confirmed", "w", "runs/1", 0, {"broadcasts": 27, "drills": 4110})
    with patch.object(api, "LiveRun", return_value=short):
        assert "an earlier release" in desk.roll(code=20)["North"]["why"]


def test_nor_does_it_complete_a_dossier(desk):
    desk.roll()
    edit("out/north/record-1.json", "ledger_format", "drills")
    said = desk.run("fleet", "dossier", "fleet.csv", "--rollout", "out", code=20)
    assert "no record of a confirmed live run" in said


def test_white_word_in_title(tmp_path):
    def decorate(book, sheet):
        sheet.write_rich_string("E1", book.add_format({"font_color": "white"}), "Out of ", "Service")

    rows = [
        ["Group", "Size", "Failure kind", "Budget", "Service"],
        ["Ashby", 7, "2 crashes", 300, "yes"],
        ["Brook", 7, "2 crashes", 300, "no"],
    ]
    assert keys(read(tmp_path, workbook(tmp_path, rows, decorate), inactive="skip"))


def test_repeated_header_merges_groups(tmp_path):
    header = "Group,Controller,Failure kind,Budget"
    north, south = ([f"Ring 1,RTU-{side}{k},2 liars,300" for k in range(7)] for side in (1, 2))
    assert keys(read(tmp_path, lines(header, *north, "", header, *south)))
