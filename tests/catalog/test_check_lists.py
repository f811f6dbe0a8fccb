"""Every check is listed once, wherever a page ends."""

import random

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.worker.jobs import _for_caller
from tests.catalog.bench import Bench, evidence
from tests.catalog.scenes import ids, submit


def test_a_listed_check_has_its_name_and_outcome():
    bench, piece = Bench(), evidence("bracha", note=None)
    submit(bench, "done", text=(text := piece.verdict.source)), submit(bench, "open", "bob")
    bench.do(c.SaveCheck(bench.stamp, "done", _for_caller(text, piece), piece))
    assert bench.ask(c.ListChecks(None, 9, None)).checks == [
        api.ListedCheck("open", "bob", 1.0, "my-draft", 7, "byzantine:1", "queued"),
        api.ListedCheck(
            "done", "ada", 1.0, "bracha", 7, "byzantine:1", "done", "verified", piece.verdict.key
        ),
    ]


@pytest.mark.parametrize("seed", range(5))
def test_checks_come_newest_first(seed):
    chance, bench = random.Random(seed), Bench()
    owners = {f"id-{number}": chance.choice(["ada", "bob"]) for number in chance.sample(range(99), 10)}
    for name, engineer in owners.items():
        submit(bench, name, engineer), submit(bench, name, engineer)
    expected = [*reversed(owners)]
    assert ids(bench) == expected
    assert ids(bench, "bob") == [name for name in expected if owners[name] == "bob"]
    for place, name in enumerate(expected, 1):
        assert ids(bench, before=name) == expected[place:]
