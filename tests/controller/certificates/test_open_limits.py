"""What `keys` still signs, although it should not."""

import pytest

from tests.controller.certificates.commands import follow, provision


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="`keys` judges a change by the last epoch alone"
)
def test_a_second_key_is_not_replaced_before_the_first_replacement_has_closed():
    provision()
    follow("two", "one", "--new-key", "c")
    follow("three", "two", "--new-key", "d", code=2)
