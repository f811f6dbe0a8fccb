"""Likely slips."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.language.lint import slips
from rbfoundry.language.parse import parse
from testbed.known import source


@pytest.mark.parametrize(
    ("old", "new", "advice"),
    [
        ("on ECHO", "on EHCO", "EHCO is tested, but no rule sends it"),
        ("on ECHO", "on EHCO", "ECHO is sent, but no rule tests it"),
        ("2*f+1", "n+5", "never holds"),
        ("on INIT from origin", "on INIT from 2 of all", "at most 1 of all send INIT"),
        ("on READY from 2*f+1", "at others on READY from 2*f+1", "no rule delivers at origin"),
        ("origin: send ECHO", "origin: relay ECHO", "flood"),
        ("on broadcast", "on READY from all", "never starts"),
    ],
)
def test_slips(old, new, advice):
    model = Model(7, 2)
    assert slips(parse(source("bracha"), model), model) == []
    assert advice in "\n".join(slips(parse(source("bracha").replace(old, new), model), model))
