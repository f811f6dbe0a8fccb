"""A study's stored form. The texts here are as format 9 first wrote them, and must never be changed."""

import zstandard
from msgspec import json
from msgspec.structs import replace

from rbfoundry.catalog.records import FINAL, StudyGroup
from rbfoundry.study.saved import as_request, rows_of, standing_of
from rbfoundry.study.sent import StudyQuestion, designs_of
from tests.study.workbooks import EXAMPLES

STORED = EXAMPLES.parents[1] / "tests" / "data" / "study-format-9"


def test_a_stored_question_can_be_run_and_matches_its_repeat():
    question = json.decode(text := (STORED / "question.json").read_bytes(), type=StudyQuestion)
    assert [design.name for design in designs_of(question)[0]] == ["Dale"]
    assert json.encode(question) == text


def test_stored_rows_lose_nothing():
    text = (STORED / "rows.json").read_bytes()
    rows = rows_of(StudyGroup(0, FINAL, zstandard.compress(text)), None)
    for row, stored in zip(json.decode(json.encode(rows)), json.decode(text), strict=True):
        assert stored.pop("design").items() <= row["design"].items()
        assert stored.items() <= row.items()
    assert [len(as_request(row).plans) for row in rows] == [len(row.served) for row in rows]


def test_a_row_shows_the_proofs_and_bounds_that_its_request_has_now():
    group = StudyGroup(0, FINAL, zstandard.compress((STORED / "rows.json").read_bytes()))
    row = next(row for row in rows_of(group, None) if any(plan.optimal for plan in row.plans))
    again = [replace(one, optimal=False, proof=replace(one.proof, checker_build="A")) for one in row.plans]
    shown = rows_of(group, {row.request: standing_of(again)})
    assert next(one for one in shown if one.variant == row.variant).plans == tuple(again)


def test_origins_that_share_a_key_and_a_price_each_keep_their_own_mark():
    stored = rows_of(StudyGroup(0, FINAL, zstandard.compress((STORED / "rows.json").read_bytes())), None)
    row = next(row for row in stored if row.plans)
    plans = replace(row.plans[0], optimal=True), replace(row.plans[0], origin="other", optimal=False)
    group = StudyGroup(0, FINAL, zstandard.compress(json.encode([replace(row, plans=plans)])))
    for order in (plans, plans[::-1]):
        assert rows_of(group, {row.request: standing_of(order)})[0].plans == plans
