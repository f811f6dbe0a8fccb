"""What `keys` still signs, although it should not."""

import pytest

from tests.controller.certificates.commands import follow, group_in, provision


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="`keys` judges a change by the last epoch alone"
)
def test_a_second_key_is_not_replaced_before_the_first_replacement_has_closed():
    provision()
    follow("two", "one", "--new-key", "c")
    follow("three", "two", "--new-key", "d", code=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a discarded epoch is open like any other")
def test_a_discarded_fault_model_binds_nobody():
    provision()
    follow("mistake", "one", "--fault", "crash:1")
    follow("two", "one", "--discard")
    group = group_in("two")
    assert {each.faults for each in group.chain.after(group.closed_before - 1)} == {("byzantine:1",)}
