"""The written cases of testbed/streams/cases, on the real machine."""

import pytest

from testbed.streams.cases import CASES

# The cases that the machine still fails. journal/controller/streams-judge.md says why.
OPEN = [
    "a_folder_follows_its_own_broadcast_and_not_only_its_copys",
    "a_stream_follows_the_start_of_one_that_few_list",
    "an_origin_that_forgets_an_undecided_broadcast_recovers",
]


@pytest.mark.parametrize("name", CASES)
def test_case(name, request):
    if name in OPEN:
        request.applymarker(pytest.mark.xfail(strict=True))
    CASES[name]()
