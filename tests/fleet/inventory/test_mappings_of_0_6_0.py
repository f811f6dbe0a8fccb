"""Release 0.6.0 kept an answer about two names under one of them, and the other in the comment above."""

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.questions import load_answers
from tests.fleet.inventories import keys, lines, read

ANSWER = 'name."Carlton" = "Carlton"\n'
COMMENT = """
# row 2: The group "Carlton" may be the same as "Charlton".
# NAME: its right name, which is its own if it is a group by itself
"""


def asked(tmp_path, mapping, other):
    (path := tmp_path / "fleet.mapping.toml").write_text(mapping)
    rows = (f"{name},RTU-{k}{i},2 liars,300" for k, name in enumerate(("Carlton", other)) for i in range(7))
    return keys(read(tmp_path, lines("Group,Controller,Kind,Budget", *rows), answers=load_answers(path)))


@pytest.mark.parametrize("comment", [COMMENT, COMMENT.replace("same as", "same\n# as")])
def test_it_settles_the_pair_that_was_shown_and_no_other(tmp_path, comment):
    assert asked(tmp_path, comment + ANSWER, "Charlton") == []
    assert asked(tmp_path, comment + ANSWER, "Carltons") == [("alike", "Carlton", "Carltons")]
    assert asked(tmp_path, comment + 'name."Carlton" = ""', "Charlton") == [("alike", "Carlton", "Charlton")]


def test_without_its_comment_it_names_no_pair_and_so_settles_none(tmp_path):
    assert asked(tmp_path, ANSWER, "Charlton") == [("alike", "Carlton", "Charlton")]


def test_two_answers_to_one_question_are_refused_in_any_letter_case(tmp_path):
    with pytest.raises(InputError, match="answers one question twice"):
        asked(tmp_path, 'inactive.Status = "skip"\ninactive.STATUS = "count"', "Quarry")
