"""A text that loses its slowest listener may take fewer steps."""

import pytest

from rbfoundry.catalog.records import Indexed
from rbfoundry.catalog.resizing import resizes
from rbfoundry.core.model import Model
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.language.resize import resized, savings

TEXT = """protocol careful
role core = 2
role near = 1
role far = 1
on broadcast: send M to core, deliver
at core on M from origin + core: send M to core + near, deliver
at core on M from core: send N to far, send O to far
at near on M from core: deliver
at far on N from core and O from core: deliver
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/shrinking-saves-a-step.md")
def test_the_estimate_of_a_shrunk_text_is_a_lower_bound():
    large, small = Model(5, crashes=1), Model(4, crashes=1)
    protocol = parse(TEXT, large)
    entry = Indexed("digest", *cost(protocol, large), lines=9, savings=savings(protocol))
    [estimate] = resizes((small,), [], {5: [entry]})
    assert estimate.steps <= min(one.steps for one in resized(TEXT, 5, [small]))
