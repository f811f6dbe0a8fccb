"""The written cases of testbed/streams/cases, on the real machine."""

import pytest

from testbed.streams.cases import CASES

# The cases that the machine still fails. journal/controller/streams-judge.md says why.
OPEN = [
    "a_lost_folders_vote_does_not_decide_once_its_member_is_up",
    "a_lost_folders_count_does_not_confirm_once_its_member_is_up",
    "a_member_that_alone_has_followed_a_removed_one_does_not_call_the_others_recovering",
    "a_witness_that_answers_last_does_not_let_an_emptied_member_vote_again",
    "an_old_image_is_not_up_before_it_has_what_its_partner_shows",
    "a_new_device_is_not_up_while_an_open_epoch_needs_its_vote",
    "a_change_to_byzantine_faults_does_not_make_a_member_that_is_up_a_fault",
    "an_empty_folder_follows_what_it_has_delivered_of_an_epoch_that_closed_without_it",
    "a_member_with_a_small_window_does_not_hold_up_alarms",
]


@pytest.mark.parametrize("name", CASES)
def test_case(name, request):
    if name in OPEN:
        request.applymarker(pytest.mark.xfail(strict=True))
    CASES[name]()
