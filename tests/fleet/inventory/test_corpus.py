"""Some 1,900 inventories, most of them written to mislead a reader. Each is read rightly or asked about.

`xzcat ../data/corpus.jsonl.xz` has a line for each: its `bytes` (as Latin-1) or a workbook's `parts`, and the
`options`. `right` has the size, fault model, budget and steps of each group that the file settles. Any other
group must get a problem, and neither these nor those in `doubted` may be dropped. A file that is `clear` must
be read with no problem at all, once its columns of codes are confirmed. The labels are model-labelled.
"""

import json
from datetime import date
from unittest.mock import Mock

import pytest

from rbfoundry.fleet.inventory import statuses
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory
from tests.fleet.corpus import lines, wrongs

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


@pytest.mark.parametrize("share", range(SHARES))
def test_each_is_read_rightly_or_asked_about(tmp_path, monkeypatch, share):
    monkeypatch.setattr(statuses, "date", Mock(today=lambda: date(2027, 1, 8)))
    found = {}
    for number in range(share + 1, len(lines()) + 1, SHARES):
        case = json.loads(lines()[number - 1])
        case["clear"] &= number not in ANSWERS
        found[f"line {number}, {case['name']}"] = wrongs(case, tmp_path / "file")
    assert len(found) > 200
    assert {name: wrong for name, wrong in found.items() if wrong} == {}


@pytest.mark.parametrize("number", ANSWERS)
def test_some_ask_just_these_questions_and_are_then_clear(tmp_path, number):
    case, answers, path = json.loads(lines()[number - 1]), ANSWERS[number], tmp_path / "file"
    assert wrongs(case | {"clear": True, "options": case["options"] | {"answers": answers}}, path) == []
    assert [one.key for one in read_inventory(path, ReadOptions(**case["options"])).questions] == [*answers]
