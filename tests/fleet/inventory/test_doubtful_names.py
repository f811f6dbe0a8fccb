"""Four files of the corpus have a name that can be read in two ways, and are otherwise clear."""

import json

import pytest

from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory
from tests.fleet.corpus import lines, wrongs


@pytest.mark.parametrize(
    ("number", "key", "answer"),
    [
        (908, ("controller", "SS1-C6/SS1-C7"), "2"),
        (909, ("controller", "SS1-C6/SS1-C7"), "2"),
        (998, ("value", "group", "(New) East"), "count"),
        (1613, ("names", "groups"), "any"),
    ],
)
def test_each_asks_one_question_and_is_then_read_rightly(tmp_path, number, key, answer):
    case, path = json.loads(lines()[number - 1]), tmp_path / "file"
    assert wrongs(case | {"clear": True, "options": {"answers": {key: answer}}}, path) == []
    assert [one.key for one in read_inventory(path, ReadOptions()).questions] == [key]
