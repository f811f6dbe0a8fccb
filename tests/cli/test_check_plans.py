import json

import pytest

from testbed.networks.known import FOLDER
from tests.cli.plans import ANSWER, LIAR, MORE, PAIR, PLAN, RANKS, run, verdicts


@pytest.fixture
def plan(tmp_path):
    (path := tmp_path / "plan.rbp").write_text(PLAN.source)
    return path


def test_a_plan_is_verified_by_both_checkers(plan):
    code, (verdict,) = verdicts(plan, *LIAR, "--ranks", RANKS)
    expected = {"verdict": "verified", "rechecked": True, "ranks": list(PLAN.problem.ranks), "warnings": []}
    expected |= {"price": 78, "delay": 14, "most_sends": 3, "messages": 21, "steps": 5, "floodable": False}
    assert code == 0 and verdict.items() >= expected.items()
    assert verdict["model"] == {"n": 8, "faults": ["byzantine:1"]}
    verdict = run("check", plan, *LIAR).stdout.splitlines()[0]
    assert verdict.startswith("VERIFIED") and "from a1 under byzantine:1: price 78, delay 14 ms" in verdict


def test_shards_give_the_same_verdict_and_states():
    ring = FOLDER / "hard-ring-16.d3.rbp"
    options = ring.read_text().splitlines()[0].replace("hard", f"{FOLDER}/hard").split()[1:]
    alone, shared = (verdicts(ring, *options, *more)[1][0] for more in ((), ("--shards", 2)))
    assert (shared["verdict"], shared["rechecked"], shared["price"]) == ("verified", True, 523)
    assert (shared["states"], shared["key"]) == (alone["states"], alone["key"])


def test_a_failure_is_told_by_name_and_replays(plan, tmp_path):
    told = run("check", plan, *MORE, "--ranks", RANKS)
    assert told.returncode == 10 and "The origin, node a2," in told.stdout
    assert told.stdout.startswith("FAILED") and "\nwarning: outage:1@site covers" in told.stdout
    code, (verdict,) = verdicts(plan, *MORE, "--ranks", RANKS)
    assert code == 10 and "need crash:1@site" in verdict["warnings"][0]
    (trace := tmp_path / "trace.json").write_text(json.dumps(verdict, indent=1))
    for subject, more in ((plan, ()), (ANSWER, ("--network", PAIR))):
        replayed = run("replay", subject, "--trace", trace, "--steps", *more)
        assert replayed.returncode == 10 and "REPLAYED" in replayed.stdout and "Node a2 " in replayed.stdout
    as_json = json.loads(run("replay", plan, "--trace", trace, "--json").stdout)
    assert all(as_json[field] == verdict[field] for field in ("model", "ranks", "trace", "violation"))
    trace.write_text(json.dumps(verdict | {"trace": verdict["trace"] | {"liars": [], "crashers": [1, 5]}}))
    refused = run("replay", plan, "--trace", trace)
    assert refused.returncode == 2 and "are not a placement" in refused.stderr


def test_a_saved_answer_is_checked_plan_by_plan():
    code, results = verdicts(ANSWER, *LIAR)
    assert code == 0 and [result["origin"] for result in results] == [f"{s}{i}" for s in "ab" for i in "1234"]
    assert {(result["verdict"], result["key"]) for result in results} == {("verified", results[0]["key"])}


def changed(tmp_path, old, new):
    (path := tmp_path / "now.toml").write_text(PAIR.read_text().replace(old, new))
    return "--network", path, "--fault", "byzantine:1"


def test_a_new_tariff_changes_the_price_and_not_the_key(tmp_path):
    before, after = (verdicts(ANSWER, *now)[1][0] for now in (LIAR, changed(tmp_path, "= 20", "= 30")))
    assert (after["verdict"], after["key"], after["price"]) == ("verified", before["key"], 108)


def test_a_plan_that_needs_a_lost_link_is_reported_and_the_others_are_checked(tmp_path):
    now = changed(tmp_path, "},\n]", '},\n{ between = ["a2", "b1"], absent = true }]')
    code, results = verdicts(ANSWER, *now)
    assert (
        code == 2 and len(results) == 8 and {result["verdict"] for result in results} == {"error", "verified"}
    )
    assert results[0]["missing_links"] == [["a2", "b1"]] and "between a2 and b1" in results[0]["detail"]
    assert "DOES NOT FIT" in run("check", ANSWER, *now).stdout


def test_a_replaced_node_is_reported(tmp_path):
    code, results = verdicts(ANSWER, *changed(tmp_path, "b4", "b5"))
    assert code == 2 and len(results) == 8
    assert all((each["missing_nodes"], each["new_nodes"]) == (["b4"], ["b5"]) for each in results)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((*LIAR, "--n", 8), "--network replaces --n"),
        (("--fault", "crash:1"), "'--n' or '--network'"),
        (("--n", 8, "--fault", "outage:1@site"), "need a network file"),
        (("--n", 8, "--fault", "crash:1", "--ranks", RANKS), "it needs --network"),
        (("--n", 8, "--fault", "crash:1", "--fault", "crash:2"), "takes one fault model"),
        ((*LIAR, "--ranks", "a1,a2"), "the ranks leave out 'a3'"),
        ((*LIAR, ANSWER, "--ranks", RANKS), "leave out --ranks"),
        ((*LIAR, FOLDER / "figures.json"), "this has no plans"),
        ((*LIAR, "--fault", "outage:2@site"), "no node is correct"),
        (("--network", ANSWER, "--fault", "crash:1"), "pair-8.json: not valid TOML"),
        (("--network", FOLDER / "triangle-9.toml", "--fault", "crash:1"), "a network of another size"),
    ],
)
def test_bad_input(plan, arguments, message):
    result = run("check", plan, *arguments, "--json")
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr and "Traceback" not in result.stderr


def test_a_protocol_file_that_needs_a_missing_link_is_bad_input(plan, tmp_path):
    result = run("check", plan, *changed(tmp_path, "price = 20, delay = 10", "absent = true"))
    assert (result.returncode, result.stdout) == (2, "") and "between a2 and b1" in result.stderr
