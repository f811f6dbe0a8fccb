"""A new member lets no removed holder of the history from before 0.6.0 go while it still lacks that."""

from testbed.controller import relapses


def test_a_total_whose_list_never_came_does_not_stand_in_for_the_removed_holders():
    assert relapses.simulate(710001201)["a converted folder"]
