import random

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Link
from rbfoundry.core.network_file import MAX_BYTES, parse_network, read_network

LAN = "lan = { price = 1, delay = 2 }\n"
SITES = '[sites]\na = ["a1", "a2", "a3"]\nb = ["b1", "b2"]\n'
EXAMPLE = f"""{LAN}links = [
  {{ between = ["a", "b"], price = 10, delay = 5 }},
  {{ between = ["a2", "b"], absent = true }},
]
{SITES}[domains]
vendor = [["a1", "b1"], ["a2", "b"], ["a3"]]
"""


def linked(*entries):
    return f"{LAN}links = [{', '.join(f'{{ {entry} }}' for entry in entries)}]\n{SITES}"


def test_the_example():
    network = parse_network(EXAMPLE)
    assert network.nodes == ("a1", "a2", "a3", "b1", "b2")
    assert network.links[0] == (Link(0, 0), Link(1, 2), Link(1, 2), Link(10, 5), Link(10, 5))
    assert network.links[3] == (Link(10, 5), None, Link(10, 5), Link(0, 0), Link(1, 2))
    assert network.domains == {
        "site": (0b00111, 0b11000),
        "node": (1, 2, 4, 8, 16),
        "vendor": (0b01001, 0b11010, 0b00100),
    }


def test_later_entries_override_earlier_ones_and_the_lan():
    network = parse_network(
        linked(
            'between = ["a", "b"], absent = true',
            'between = ["b", "a"], price = 7, delay = 7',
            'between = ["a", "a"], price = 3, delay = 3',
            'between = ["a1", "a"], absent = true',
        )
    )
    assert network.links[0] == (Link(0, 0), None, None, Link(7, 7), Link(7, 7))
    assert (network.links[1][2], network.links[3][4]) == (Link(3, 3), Link(1, 2))


def test_sites_have_no_link_unless_one_is_given():
    assert parse_network(LAN + SITES).neighbours(0) == 0b110


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", r"\[sites\] is missing"),
        (SITES, "lan is missing"),
        (SITES + LAN, r"\[sites\] lan: move `lan` to the top"),
        (LAN + SITES + 'links = [{ between = ["a", "b"] }]', r"\[sites\] links: move `links`"),
        ("link = []\n" + LAN + SITES, "the top of the file: 'link' is not a key"),
        (LAN + SITES + "c = [", "not valid TOML: .*end of document"),
        (LAN + SITES + "c = c1\n", "not valid TOML: .*line 5, column 5"),
        (LAN + SITES + "c = []", r"\[sites\] c is empty"),
        (LAN + SITES + 'c = "c1"', r"\[sites\] c is 'c1': expected a list"),
        (LAN + SITES + 'st.1 = ["c1"]', r"\[sites\] st is a table.*needs quotes"),
        (LAN + SITES + 'c = ["a2"]', r"\[sites\] c: 'a2' is already a node of the site a"),
        (LAN + SITES + 'c = ["c"]', "'c' is already the name of a site"),
        (LAN + SITES + 'a1 = ["c"]', "'a1' is already the name of a site"),
        (LAN + SITES + "c = [1]", r"\[sites\] c: 1 is not a name"),
        (LAN + SITES + 'c = ["-c"]', "is not a name"),
        (LAN + SITES + 'c = ["c1\\n"]', "is not a name"),
        (LAN + SITES + 'c = ["\u00e71"]', "is not a name"),
        (LAN + SITES + f'c = ["{"c" * 65}"]', "is not a name"),
        (LAN + '[sites]\na = ["a1"]', "2 to 16 nodes in all, but it has 1"),
        (LAN + f"[sites]\na = {[f'a{i}' for i in range(17)]}", "but it has 17"),
        ("lan = { price = 1 }\n" + SITES, "lan: delay is missing"),
        ("lan = { price = 1, delay = 1, absent = true }\n" + SITES, "lan: 'absent' is not a key"),
        ("lan = { price = 1, delay = 0.3 }\n" + SITES, "lan: delay is 0.3: .*round it up and write 1"),
        ("lan = { price = nan, delay = 1 }\n" + SITES, "price is nan"),
        ("lan = { price = true, delay = 1 }\n" + SITES, "price is true"),
        ("lan = { price = 0, delay = 1 }\n" + SITES, "price is 0: expected an integer from 1 to 10,000"),
        (f"lan = {{ price = 0x{'f' * 5000}, delay = 1 }}\n" + SITES, "price is a number of over 20 digits"),
        (linked('between = ["a", "b"], price = 1, delay = 10001'), r"entry 1 \(between a and b\): delay is"),
        (linked('between = ["a", "b"], price = 1, delay = "5 ms"'), "delay is '5 ms'"),
        (linked('between = ["a", "b"], absent = true', "price = 1"), "entry 2, between is missing"),
        (linked('between = ["a", "b", "a1"], absent = true'), "expected two nodes or sites, but it has 3"),
        (linked('between = ["a", "c"], absent = true'), r"entry 1, between: 'c' is not in \[sites\]"),
        (linked('between = ["a1", "a1"], absent = true'), "must join different nodes"),
        (linked('between = ["c", "c"], absent = true') + 'c = ["c1"]', "must join different nodes"),
        (linked('between = ["a", "b"], absent = false'), "absent is false"),
        (linked('between = ["a", "b"], absent = true, price = 1'), "an absent link has no price"),
        (linked('between = ["a", "b"], cost = 1'), "entry 1: 'cost' is not a key"),
        (EXAMPLE + 'site = [["a"]]', r"\[domains\] site: this domain is built in"),
        (EXAMPLE + 'power = ["a", "b"]', r"\[domains\] power, unit 1 is 'a': expected a list"),
        (EXAMPLE + 'power = [["a"], []]', "power, unit 2 is empty"),
        (EXAMPLE + 'power = [["a9"]]', "power, unit 1: 'a9' is not in"),
        (EXAMPLE + '"a b" = [["a"]]', r"\[domains\]: 'a b' is not a name"),
        (EXAMPLE + "x = " + "[" * 30_000, "nested too deeply"),
        (EXAMPLE + "x = " + "9" * 30_000, "thousands of digits"),
        (EXAMPLE + "x" + ".x" * 30_000 + " = 1", "line 11: a key has over 100 dotted parts"),
        (EXAMPLE.ljust(MAX_BYTES + 1), "longer than the limit of 65,536 bytes"),
        (EXAMPLE + "#" + "\u00e9" * (MAX_BYTES // 2), "longer than the limit"),
    ],
    ids=lambda value: ascii(value[-40:]),
)
def test_an_error_gives_the_place_and_the_cause(text, message):
    with pytest.raises(InputError, match=message):
        parse_network(text)


def test_everything_at_its_limit_is_read():
    names = [f"{number}.".ljust(64, "_") for number in range(16)]
    text = f'lan = {{ price = 10000, delay = 10000 }}\n[sites]\n"st.1" = {names}\n'
    assert parse_network(text.ljust(MAX_BYTES)).nodes == tuple(names)


@pytest.mark.parametrize("saved", [EXAMPLE.encode("utf-8-sig"), EXAMPLE.replace("\n", "\r\n").encode()])
def test_a_file_saved_on_windows_reads_the_same(tmp_path, saved):
    (path := tmp_path / "net.toml").write_bytes(saved)
    assert parse_network(read_network(path)) == parse_network(EXAMPLE)


@pytest.mark.parametrize(
    ("saved", "message"),
    [
        (EXAMPLE.encode("utf-16"), "save it as UTF-8"),
        (EXAMPLE.encode("utf-16-le"), "save it as UTF-8"),
        (EXAMPLE.ljust(MAX_BYTES - 2).encode("utf-8-sig"), "longer than the limit"),
        (SITES.encode(), "lan is missing"),
        (None, "No such file"),
    ],
    ids=range(5),
)
def test_an_error_names_the_file(tmp_path, saved, message):
    path = tmp_path / "net.toml"
    if saved is not None:
        path.write_bytes(saved)
    with pytest.raises(InputError, match=f"net.toml: .*{message}"):
        read_network(path)


def test_a_damaged_file_is_refused_or_makes_a_whole_network():
    rng, read = random.Random(1), 0
    pieces = [*'[]{}",=.\n#', "a1", "b", "true", "0", "1.5", "[]", "{}", "[[links]]", "1979-05-27", "absent"]
    for _ in range(6000):
        text = EXAMPLE
        for _ in range(rng.randint(1, 3)):
            start = rng.randrange(len(text))
            text = text[:start] + rng.choice(["", *pieces]) + text[start + rng.choice([0, 1, 2, 4, 20]) :]
        try:
            network = parse_network(text)
        except InputError:
            continue
        read += 1
        assert network.links == tuple(zip(*network.links, strict=True))
        assert sum(network.sites.values()) == (1 << network.n) - 1
        assert all(min(link) >= 1 for i, row in enumerate(network.links) for link in row[:i] if link)
    assert read > 50


def test_random_entries_give_each_pair_the_last_link_that_joins_it():
    rng = random.Random(2)
    members = {"a": "a1 a2 a3", "b": "b1 b2"} | {node: node for node in ("a1", "a2", "a3", "b1", "b2")}
    for _ in range(200):
        entries = [(*rng.sample(list(members), 2), rng.randrange(4)) for _ in range(rng.randrange(6))]
        network = parse_network(
            linked(
                *(
                    f'between = ["{one}", "{other}"], '
                    + (f"price = {price}, delay = 9" if price else "absent = true")
                    for one, other, price in entries
                )
            )
        )
        for i, x in enumerate(network.nodes):
            for j, y in enumerate(network.nodes[:i]):
                expected = Link(1, 2) if x[0] == y[0] else None
                for one, other, price in entries:
                    if any(p in members[one] and q in members[other] for p, q in ((x, y), (y, x))):
                        expected = Link(price, 9) if price else None
                assert network.links[i][j] == expected
