"""A report deletes and overwrites only what a report wrote."""

from pathlib import Path

import pytest

from rbfoundry.cli.fleet.answers import require_writable
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.answers.own_files import keep_only, write_own
from rbfoundry.fleet.answers.report import write_report
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.inventory.reader import Group, Inventory
from tests.fleet.desk import desk  # noqa: F401
from tests.fleet.inventories import lines, read

FIRST, SECOND = (f"plans/{digit * 12}-{digit * 12}.toml" for digit in "12")


def texts(folder):
    return sorted(path.read_text() for path in (folder / "plans").iterdir())


def test_the_next_report_deletes_only_files_that_are_as_they_were_written(tmp_path):
    for name in (FIRST, SECOND):
        write_own(tmp_path, name, b"written")
    keep_only(tmp_path, [FIRST, SECOND])
    (tmp_path / FIRST).write_text("edited")
    (tmp_path / "plans/links.csv").write_text("put there")
    group = Group("A", "row 2", 4, ("crash:1",), None, "row 2: the budget is empty")
    write_report(tmp_path, "f.csv", Inventory([group], {}, [], []), [Result(group, None)])
    assert texts(tmp_path) == ["edited", "put there"]


def test_an_edited_file_is_moved_aside_for_a_new_one_of_its_name(tmp_path):
    for data in (b"first", b"second"):
        write_own(tmp_path, FIRST, data)
        keep_only(tmp_path, [FIRST])
    (tmp_path / FIRST).write_text("edited")
    write_own(tmp_path, FIRST, b"third")
    assert texts(tmp_path) == ["edited", "third"]


def test_a_file_that_the_inventory_names_may_not_lie_among_the_plans(tmp_path):
    inventory = read(tmp_path, lines("Group,Size,Kind,Network file", f"A,4,1 crash,report/{FIRST}"))
    require_writable(tmp_path / "other", tmp_path / "fleet.csv", inventory)
    with pytest.raises(InputError, match=f"would overwrite .*{FIRST}"):
        require_writable(tmp_path / "report", tmp_path / "fleet.csv", inventory)


def test_edited_plans_are_moved_aside(desk):  # noqa: F811
    desk.run("fleet", "fleet.csv")
    (plans,) = (folder := Path("fleet-report/plans")).glob("*.json")
    plans.write_text("edited")
    for _ in range(2):
        desk.run("fleet", "fleet.csv")
    assert [path.read_text() for path in folder.glob("*.json") if path != plans] == ["edited"]
