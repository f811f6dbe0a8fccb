"""The written cases of testbed/streams/cases, on the real machine."""

import pytest

from testbed.streams.cases import CASES

# The cases that the machine still fails. journal/controller/streams-judge.md says why.
OPEN = [
    "a_removed_member_that_starts_late_still_votes",
    "a_stream_that_has_begun_waits_for_a_lower_one",
    "an_empty_folder_is_told_of_its_past_and_then_cut_off",
    "an_orderly_closing_follows_a_forced_one",
    "two_blank_copies_do_not_race",
]


@pytest.mark.parametrize("name", CASES)
def test_case(name, request):
    if name in OPEN:
        request.applymarker(pytest.mark.xfail(strict=True))
    CASES[name]()
