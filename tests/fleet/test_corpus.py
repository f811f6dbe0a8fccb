"""Some 1,900 inventories, most of them written to mislead a reader. Each is read rightly or asked about.

`xzcat data/corpus.jsonl.xz` shows a line for each: its `bytes` (as Latin-1) or a workbook's `parts`, and the
`options`. `right` has the size, fault model, budget and steps of each group that the file settles. Any other
group must get a problem, and neither these nor those in `doubted` may be dropped. A file that is `clear` must
be read with no problem at all, once its columns of codes are confirmed. The labels are model-labelled.
"""

import json
import lzma
import zipfile
from datetime import date
from pathlib import Path
from unittest.mock import Mock

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory import statuses
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory

SHARES = 8
ANSWERS = {  # by line
    145: {("former", "North", "Uniform", "yes"): "read", ("former", "North", "Max steps", "2"): "read"},
    379: {("blank", "Decommissioned on", "North"): "count"},
    415: {("format", "grey 999999 fill"): "skip"},
    421: {("format", "grey A6A6A6 fill"): "skip"},
    427: {("format", "grey 808080 fill"): "skip"},
    433: {("format", "grey C0C0C0 fill"): "skip"},
    951: {("rows", "fields"): "any", ("group", "North"): "one"},
    1235: {("rows", "fields"): "any"},
    1376: {("former", "North", "Failure kind", "2 liars"): "read"},
    1759: {("blank", "max_steps"): "none"},
}


def confirmed(path, options):
    """The file as it is read once each column of codes is called harmless, which is to hide nothing else."""
    inventory = read_inventory(path, ReadOptions(**options))
    if codes := {one.key: "harmless" for one in inventory.questions if one.key[0] == "codes"}:
        return read_inventory(path, ReadOptions(**options | {"answers": options.get("answers", {}) | codes}))
    return inventory


def wrongs(case, path):
    if "parts" in case:
        with zipfile.ZipFile(path, "w") as archive:
            for name, text in case["parts"].items():
                archive.writestr(name, text.encode("latin-1"))
    else:
        path.write_bytes(case["bytes"].encode("latin-1"))
    try:
        groups = confirmed(path, case["options"]).groups
    except InputError as error:
        return [str(error)] * case["clear"]
    read = {one.name: [one.n, one.fault, one.budget, one.max_steps] for one in groups if not one.problem}
    found = [
        f"{name} is read as {values}" for name, values in read.items() if case["right"].get(name) != values
    ]
    absent = {*case["right"], *case["doubted"]} - {one.name for one in groups}
    found += [f"{name} is missing" for name in absent if read]
    return found + [one.problem for one in groups if one.problem and case["clear"]]


@pytest.fixture(scope="module")
def lines():
    return lzma.decompress((Path(__file__).parent / "data/corpus.jsonl.xz").read_bytes()).splitlines()


@pytest.mark.parametrize("share", range(SHARES))
def test_each_is_read_rightly_or_asked_about(tmp_path, monkeypatch, lines, share):
    monkeypatch.setattr(statuses, "date", Mock(today=lambda: date(2027, 1, 8)))
    found = {}
    for number in range(share + 1, len(lines) + 1, SHARES):
        case = json.loads(lines[number - 1])
        case["clear"] &= number not in ANSWERS
        found[f"line {number}, {case['name']}"] = wrongs(case, tmp_path / "file")
    assert len(found) > 200
    assert {name: wrong for name, wrong in found.items() if wrong} == {}


@pytest.mark.parametrize("number", ANSWERS)
def test_some_ask_just_these_questions_and_are_then_clear(tmp_path, lines, number):
    case, answers, path = json.loads(lines[number - 1]), ANSWERS[number], tmp_path / "file"
    assert wrongs(case | {"clear": True, "options": case["options"] | {"answers": answers}}, path) == []
    assert [one.key for one in read_inventory(path, ReadOptions(**case["options"])).questions] == [*answers]
