import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Action, Rule
from rbfoundry.language.canonical import canonical
from rbfoundry.language.cost import cost
from rbfoundry.language.lint import slips
from rbfoundry.language.parse import parse, read_source
from rbfoundry.language.printer import render
from rbfoundry.language.tokens import KEYWORDS
from testbed.known import ANSWERS, load, source

MODEL = Model(7, 2)


def test_roles_counts_and_rings():
    protocol = parse(
        "# a comment\nprotocol my-p # another\nrole a = (n-f*2)/2\nrole b = remaining\n"
        "at a+origin on X from f+1 of b and Y from all: relay Y to next 2 of others, deliver\n",
        MODEL,
    )
    tests = ((0, 3, 0b1111100), (1, 1, 0b1111111))
    assert protocol.name == "my-p" and protocol.types == ("X", "Y")
    assert protocol.rules == (Rule(3, tests, Action.RELAY, 1, 0b1111110, 2), Rule(3, tests, Action.DELIVER))
    assert [protocol.rules[0].targets(rank) for rank in (0, 5, 6)] == [0b110, 0b1000010, 0b110]


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ("on broadcast send M to all", "line 2, column 14: expected ':', found 'send'"),
        ("on M from nobody: deliver", "line 2, column 11: unknown role 'nobody'"),
        ("on M from f-2 of all: deliver", "the count is 0 when n = 7 and f = 2"),
        ("on M from all: send M to next 0 of all", "the count is 0"),
        ("on M from 1/(f-2) of all: deliver", "division by zero"),
        ("on next from all: deliver", "reserved word 'next'"),
        ("role all = 6", "reserved word 'all'"),
        ("role a = 3\nrole a = 3", "line 3, column 6: the role 'a' is declared twice"),
        ("role a = 3", "add up to 3"),
        ("role a = 7\nrole b = remaining", "the size is 7"),
        ("role a = 0-1\nrole b = remaining", "the size is -1"),
        ("role a = remaining\nrole b = 0", "only the last role"),
        ("on broadcast: deliver\nrole a = 6", "must come before the rules"),
        ("at others on broadcast: deliver", "origin alone"),
        ("on broadcast: deliver on broadcast: deliver", "expected ',' or the end of the line"),
        ("on broadcast: deliver,", "found the end of the line"),
        ("on M from " + "(" * 5000 + "1 of all: deliver", "nested at most"),
        ("on M from " + "9" * 5000 + " of all: deliver", "past the limit"),
        ("on broadcast: deliver\n" * 513, "at most 512 actions"),
        ("".join(f"on T{i} from all: deliver\n" for i in range(17)), "at most 16 message types"),
        ("on " + " and ".join(["M from all"] * 9) + ": deliver", "at most 8 tests"),
        ("#" * 300_000, "longer than the limit"),
    ],
    ids=lambda value: value[:30],
)
def test_errors_give_place_and_cause(body, message):
    with pytest.raises(InputError) as error:
        parse(f"protocol p\n{body}", MODEL)
    assert message in str(error.value) and len(str(error.value)) < 400


@pytest.mark.parametrize("roles", ["role a = 3\nrole b = 2", "role a = 5\nrole b = 3"])
def test_a_file_for_another_size_says_how_to_get_one_that_fits(roles):
    with pytest.raises(InputError, match=r"rbfoundry search --n 7 --fault .*role NAME = remaining"):
        parse(f"protocol p\n{roles}", MODEL)


@pytest.mark.parametrize("text", ["", "# nothing", "protocol", "protocol a b", "on broadcast: deliver"])
def test_the_header_is_required(text):
    with pytest.raises(InputError, match="line 1"):
        parse(text, MODEL)


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_a_file_reads_the_same_however_it_was_saved(tmp_path, newline, encoding):
    text = source("bracha").replace(" to ", "\tto\u00a0").replace("\n", "  " + newline)
    (tmp_path / "p.rbp").write_bytes(text.encode(encoding))
    assert parse(read_source(tmp_path / "p.rbp"), MODEL) == parse(source("bracha"), MODEL)


def test_unreadable_files(tmp_path):
    (tmp_path / "p.rbp").write_bytes(b"\xff\xfe\x00")
    with pytest.raises(InputError, match="UTF-8"):
        read_source(tmp_path / "p.rbp")
    with pytest.raises(InputError, match="No such file"):
        read_source(tmp_path / "missing.rbp")


def test_printing_and_reading_back_changes_nothing():
    def named(protocol):
        types = protocol.types
        return {
            rule._replace(
                tests=tuple(test._replace(type=types[test.type]) for test in rule.tests),
                type=None if rule.action is Action.DELIVER else types[rule.type],
            )
            for rule in protocol.rules
        }

    for protocol, model in map(load, ANSWERS):
        assert named(parse(render(protocol), model)) == named(protocol)


def accepted(text, model):
    """Whether `text` parses. Anything but a clean refusal or a usable protocol raises."""
    try:
        protocol = parse(text, model)
    except InputError as error:
        assert str(error).startswith("line ")
        return False
    slips(protocol, model)
    assert cost(parse(canonical(protocol).text, model), model) == cost(parse(render(protocol), model), model)
    return True


def test_fuzzing_with_damaged_protocols():
    rng = random.Random(0)
    pieces = [*sorted(KEYWORDS), *"+-*/():,=#\n\r\0\u0663\u00e9", "0", "1", "40", "M", "r1", ""]
    survivors = 0
    for case in rng.choices(ANSWERS, k=40_000):
        words = case["source"].replace("\n", " \n ").split(" ")
        for _ in range(rng.randint(1, 3)):
            place = rng.randrange(len(words))
            words[place : place + rng.randint(0, 1)] = [rng.choice(rng.choice([pieces, words]))]
        survivors += accepted(" ".join(words), Model.parse(case["n"], case["fault"]))
    assert 500 < survivors < 19_000


@settings(max_examples=500)
@given(st.text())
def test_fuzzing_with_any_text(text):
    assert not accepted(f"protocol p\non {text}\non", MODEL)
