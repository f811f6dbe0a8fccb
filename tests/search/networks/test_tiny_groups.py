"""A group with no two correct nodes teaches the library nothing."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.search.learning.library import Library, family_of
from testbed.known import source

TRIVIAL = "protocol p\non broadcast: send M to others, deliver\nat others on M from origin: deliver\n"


@pytest.mark.parametrize(("tiny", "liars"), [(1, 1), (2, 1), (2, 2)])
def test_a_tiny_groups_protocol_drives_out_no_real_one(tiny, liars):
    library = Library()
    for text, n in ((source("bracha"), 7), (TRIVIAL, tiny)):
        model = Model(n, liars)
        price = cost(parse(text, model), model)
        library.add(family_of([model]), n, text, price.messages, price.steps)
    assert [example.n for example in library.examples] == [7]
