"""What an export still leaves out."""

import pytest

from rbfoundry.recheck.export.cnf import TooLargeError, claim
from rbfoundry.recheck.reader import Faults


@pytest.mark.xfail(strict=True, raises=TooLargeError, reason="over 200 sends depend on each other")
def test_a_protocol_with_a_long_cycle_gets_a_cnf():
    rules = (f"on M{step} from 1 of all: send M{(step + 1) % 7} to all, deliver\n" for step in range(7))
    assert claim("protocol cycle\non broadcast: send M0 to all\n" + "".join(rules), 32, Faults(0, 1, False))
