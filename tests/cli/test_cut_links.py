"""Routed paths and cut links, through `search`, `check` and `replay`."""

import json

import pytest

from testbed.networks.cuts import chain, hub_and_spurs, link, network, ring
from tests.check.cases import ALONG_A_TREE, ROUND_THE_RING
from tests.cli.plans import run, verdicts

STAYS_UP = "Every link between two correct nodes is assumed to stay up"


def on(tmp_path, text, *faults):
    (path := tmp_path / "grid.toml").write_text(text)
    return "--network", path, *(word for fault in faults for word in ("--fault", fault))


@pytest.mark.parametrize(
    ("text", "faults", "outcome"),
    [
        (hub_and_spurs(via=["hub"]), ["outage:1@site"], "impossible"),
        (hub_and_spurs(), ["outage:1@site"], "found"),
        (ring(), ["cut:1", "crash:0"], "found"),
        (ring(), ["cut:2", "crash:0"], "impossible"),
        (chain(), ["cut:1", "crash:0"], "impossible"),
        (chain(circuits=2), ["cut:1", "crash:0"], "found"),
    ],
    ids=["hub", "hub without via", "ring", "ring cut twice", "chain", "chain of double spans"],
)
def test_small_networks(tmp_path, text, faults, outcome):
    request = on(tmp_path, text, *faults)
    searched = run("search", *request, "--first", "--data", tmp_path / "ledger", "--workers", 2, "--json")
    answer = json.loads(searched.stdout)
    assert (answer["outcome"], searched.returncode) == (outcome, 0 if outcome == "found" else 10)
    assert answer["assumes"].startswith(STAYS_UP)
    if outcome == "impossible":
        assert "theorem N7" in answer["reason"]
        return
    (saved := tmp_path / "answer.json").write_text(searched.stdout)
    code, checked = verdicts(saved, *request)
    assert code == 0 and all(one["rechecked"] and one["assumes"] == answer["assumes"] for one in checked)


def test_a_failure_under_a_cut_is_told_and_replays(tmp_path):
    (plan := tmp_path / "tree.rbp").write_text(ALONG_A_TREE)
    request = (*on(tmp_path, ring(), "cut:1", "crash:0"), "--ranks", ",".join(ROUND_THE_RING))
    told = " ".join(run("check", plan, *request).stdout.split())
    assert "These links are cut: from node" in told and STAYS_UP in told
    code, (verdict,) = verdicts(plan, *request)
    assert (code, verdict["violation"], len(verdict["trace"]["cut"])) == (10, "validity", 1)
    (trace := tmp_path / "trace.json").write_text(json.dumps(verdict))
    assert run("replay", plan, "--trace", trace).returncode == 10
    refused = run("replay", plan, "--trace", trace, *on(tmp_path, ring(circuits=2)))
    assert refused.returncode == 2 and "not a placement" in refused.stderr


def test_a_link_with_a_row_for_each_direction_is_refused(tmp_path):
    text = network({"dam": 2, "town": 2}, link("dam", "town", 90, 300), link("town", "dam", 5, 8))
    refused = run("search", *on(tmp_path, text, "crash:1"), "--data", tmp_path / "ledger")
    assert refused.returncode == 2 and "(between dam and town) is overridden by entry 2" in refused.stderr
