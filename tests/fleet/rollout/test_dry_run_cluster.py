"""A dry run starts a local cluster of full size only if that has work to do."""
# ruff: noqa: F811

from contextlib import contextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.cli.commands.protocols import fleet
from tests.fleet.desk import HEADER, MOOR, NORTH, desk  # noqa: F401


@pytest.fixture
def clusters(desk, monkeypatch):
    """Each cluster's size, in the order in which they stopped, and whether it was asked to do any work."""
    stopped = []

    @contextmanager
    def connected(*_, small=False):
        desk.searches.clear()
        yield desk
        stopped.append(("small" if small else "full", any(desk.searches)))

    monkeypatch.setattr(fleet, "connected", connected)
    Path("fleet.csv").write_text("\n".join([HEADER, *NORTH]))
    return stopped


def test_one_worker_is_started_if_the_ledger_has_every_answer(desk, clusters):
    assert desk.propose()["North"]["state"] == "new"
    assert (clusters, desk.searches) == ([("small", False)], [0])


@pytest.mark.parametrize(
    ("rows", "options"), [(NORTH, ["--time", "1"]), (NORTH, ["--workers", "3"]), (MOOR, [])]
)
def test_a_search_a_stated_size_and_a_network_each_get_the_full_cluster(desk, clusters, rows, options):
    Path("fleet.csv").write_text("\n".join([HEADER, *rows]))
    desk.propose(*options)
    assert [size for size, _ in clusters] == ["full"]


@pytest.mark.parametrize("lacks", ["protocol", "live run"])
def test_what_the_ledger_lacks_is_left_to_a_full_cluster(desk, clusters, monkeypatch, lacks):
    whole = desk.request

    def request(request_id, wait=0):
        if (known := whole(request_id)).question.seconds:
            return known
        winner = known.answer.winner
        unrun = replace(winner, proofs=(replace(winner.proofs[0], live=None),))
        answer = api.Answer("none-found") if lacks == "protocol" else api.Answer("found", (unrun,))
        return replace(known, answer=answer)

    monkeypatch.setattr(desk, "request", request)
    assert desk.propose()["North"]["state"] == "new"
    assert clusters == [("small", False), ("full", True)]
