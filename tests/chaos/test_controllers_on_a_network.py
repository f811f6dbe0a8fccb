"""One real run of controllers that run plans, on a square in which two pairs have no link."""

import json
from pathlib import Path

import pytest

from testbed.chaos import history as h
from testbed.networks.bundles import SQUARE, square
from tests.chaos.runs import rbfoundry_command

pytestmark = [pytest.mark.slow, pytest.mark.longest(6)]


def test_every_promise_holds_on_a_network(tmp_path: Path) -> None:
    answer, network, folder = tmp_path / "plans.json", tmp_path / "square.toml", tmp_path / "run"
    plans = [{"ranks": plan.ranks, "source": plan.source} for plan in square()[1].origins]
    answer.write_text(json.dumps({"plans": plans}))
    network.write_text(SQUARE)
    options = "--network", network, "--fault", "outage:1@site", "--rate", 100, "--folder", folder
    done = rbfoundry_command("chaos", "controllers", answer, *options)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "outage" in {one.fault for one in h.History.read([folder / "history.jsonl"]).of(h.Struck)}
