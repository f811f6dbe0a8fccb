import pytest

from rbfoundry.core.model import Model
from rbfoundry.language.canonical import KeyTooHard, canonical
from rbfoundry.language.parse import parse


@pytest.mark.xfail(
    strict=True, raises=KeyTooHard, reason="the work of a key depends on the order of the roles"
)
def test_every_spelling_gets_a_key_if_one_does():
    model, rules, start = Model(28, 0, 1), [], 0
    for length in range(2, 8):
        rules += [
            f"on M from g{start + i} and N from g{start + (i + 1) % length}: deliver" for i in range(length)
        ]
        start += length
    roles = [f"role g{i} = 1" for i in range(27)]
    texts = ["\n".join(["protocol p", *order, *rules]) for order in (roles, roles[::-1])]
    assert len({canonical(parse(text, model)).key(model) for text in texts}) == 1
