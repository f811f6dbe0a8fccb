"""The quick reading of a printed text agrees with the parser, on right texts and on spoilt ones."""

import random
import re

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import MAX_RULES, MAX_TESTS
from rbfoundry.language.canonical import canonical
from rbfoundry.language.outline import classes_in, printed_classes
from rbfoundry.language.parse import parse

WORDS = "at on from of to next and all others origin deliver send relay role broadcast n f r0 r1 r2 r3 r9"
PIECES = [*WORDS.split(), *"APQa+,:=#0129 \n", "", "10", "100", "r1+r2", "next 2 of ", "role r1 = 1\n"]


def printed(draw):
    n = draw.randint(5, 12)
    edges = [1, *sorted(draw.sample(range(2, n), draw.randint(0, 3))), n]
    roles = [f"role g{at} = {edges[at + 1] - edges[at]}" for at in range(len(edges) - 1)]
    names = ["origin", *(role.split()[1] for role in roles)]

    def some():
        return "+".join(draw.sample(names, draw.randint(1, len(names))))

    def test():
        return f"{draw.choice('AB')} from {draw.randint(1, 2)} of {some()}"

    lines = ["protocol drawn", *roles, f"on broadcast: send A to {some()}, send B to {some()}"]
    for _ in range(draw.randint(1, 4)):
        ring = "next 1 of " * (draw.random() < 0.1)
        action = draw.choice(["deliver", f"send B to {ring}{some()}", f"relay A to {some()}, deliver"])
        lines.append(f"at {some()} on {' and '.join(test() for _ in range(draw.randint(1, 2)))}: {action}")
    model = Model(n, liars=1)
    return canonical(parse("\n".join(lines), model)).text, model


def outcome(read, text, model):
    try:
        return read(text, model)
    except InputError as error:
        return str(error)


def agrees(text, model):
    return outcome(classes_in, text, model) == outcome(lambda *both: parse(*both).classes(), text, model)


@pytest.mark.parametrize("seed", range(4))
def test_it_agrees_with_the_parser(seed):
    draw, quick = random.Random(seed), 0
    for _ in range(60):
        text, model = printed(draw)
        assert printed_classes(text, model.n) == parse(text, model).classes()
        assert agrees(text, Model(model.n + 1))
        for _ in range(200):
            tokens = re.findall(r"\w+|\W", text)
            for _ in range(draw.randint(1, 2)):
                at = draw.randrange(len(tokens))
                alike = [piece for piece in PIECES if piece[:1].isalnum() and len(piece) == len(tokens[at])]
                if tokens[at].isalnum() and alike:
                    tokens[at] = draw.choice(draw.choice([alike, PIECES]))
                else:
                    tokens[at : at + draw.choice([0, 1, 1, 2, 4])] = [draw.choice(PIECES)]
            spoilt = "".join(tokens)
            assert agrees(spoilt, model), spoilt
            quick += spoilt != text and printed_classes(spoilt, model.n) is not None
    assert quick > 100


@pytest.mark.parametrize("over", [0, 1])
def test_it_keeps_the_limits(over):
    tests = " and ".join(["A from all"] * (MAX_TESTS + over))
    actions = ", ".join(["deliver"] * (MAX_RULES + over))
    types = ", ".join(f"send {kind} to all" for kind in "ABCDEFGHIJKLMNOPQ"[: 16 + over])
    for rule in (f"on {tests}: deliver", f"on broadcast: {actions}", f"on broadcast: {types}"):
        text = f"protocol canonical\n{rule}\n"
        assert (printed_classes(text, 4) is None) == over
        assert agrees(text, Model(4))
