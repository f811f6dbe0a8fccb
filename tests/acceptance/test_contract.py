"""What scripts rely on: each command's JSON and exit codes, seen only through the real command."""

import json
import os
import shutil
import signal
import subprocess
from collections import defaultdict

import pytest

from testbed.known import ANSWERS, DATA
from tests.acceptance.outsider import IllegalTrace, violations

FOUR = ("--n", 4, "--fault", "byzantine:1")
SEARCH = ("search", *FOUR, "--data", "my ledger", "--workers", 2)
RIGHT, WRONG = DATA / "protocols/bracha.rbp", DATA / "protocols/wrong-one-witness.rbp"

CASES = defaultdict(list)
for answer in ANSWERS:
    if answer["n"] <= 7:
        CASES[answer["n"], answer["fault"]].append(answer)


@pytest.mark.parametrize(("n", "fault"), sorted(CASES))
def test_check_prints_each_known_answer_with_a_trace_that_an_outsider_replays(user, n, fault):
    cases = CASES[n, fault]
    files = [user.write(f"{index}.rbp", case["source"]) for index, case in enumerate(cases)]
    code = 0 if all(case["verdict"] == "verified" for case in cases) else 10
    output, _ = user.run("check", *files, "--n", n, "--fault", fault, "--json", code=code)
    for case, printed in zip(cases, map(json.loads, output.splitlines()), strict=True):
        for field in ("verdict", "messages", "steps"):
            assert printed[field] == case[field]
        assert len(bytes.fromhex(printed["key"])) == 32
        if case["verdict"] == "failed":
            assert printed["violation"] in violations(case["source"], printed["model"], printed["trace"])
        else:
            assert printed["rechecked"] is True


def test_the_outsider_is_not_fooled(user):
    printed = user.json("check", WRONG, *FOUR, code=10)
    text, model, trace = WRONG.read_text(), printed["model"], printed["trace"]
    assert model == {"n": 4, "liars": 1, "crashes": 0, "uniform": False}
    assert not violations(text, model, trace | {"steps": trace["steps"][:-1]})
    with pytest.raises(IllegalTrace):
        violations(text, model, trace | {"liars": []})
    with pytest.raises(IllegalTrace):
        violations(text, model, trace | {"steps": trace["steps"][::-1]})


def test_the_options_of_check(user):
    check = ("check", RIGHT, "--n", 7, "--fault", "byzantine:2")
    states = user.json(*check)["states"]
    assert user.json(*check, "--no-recheck")["rechecked"] is False
    for shards in ((), ("--shards", 1), ("--shards", 3)):
        assert user.json(*check, *shards)["states"] == states
        assert user.json(*check, *shards, "--max-states", 5, code=20)["verdict"] == "inconclusive"


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (("check", RIGHT, "typo.rbp", *FOUR), "typo.rbp: line 2"),
        (("check", "absent.rbp", *FOUR), "absent.rbp"),
        (("check", RIGHT, "--n", 1000, "--fault", "crash:1"), "1000"),
        (("check", RIGHT, "--n", 4, "--fault", "flaky:1"), "flaky:1"),
        (("live", "typo.rbp", *FOUR), "typo.rbp: line 2"),
        (("live", RIGHT, *FOUR, "--trace", "typo.rbp"), "typo.rbp"),
        (("search", *FOUR, "--budget", "abc"), "abc"),
        (("search", *FOUR, "--budget", 9, "--data", "typo.rbp/ledger"), "typo.rbp"),
        (("fleet", "absent.csv", "--dry-run"), "absent.csv"),
    ],
)
def test_bad_input_exits_with_2_and_names_the_cause(user, arguments, cause):
    user.write("typo.rbp", "protocol typo\non broadcast: send A to everybody\n")
    output, errors = user.run(*arguments, "--json", code=2)
    assert not output
    assert cause in errors


@pytest.mark.parametrize(("n", "fault", "budget"), [(6, "byzantine:2", 1000), (7, "crash:1", 5)])
def test_search_refuses_on_a_theorem(user, n, fault, budget):
    printed = user.json("search", "--n", n, "--fault", fault, "--budget", budget, code=10)
    assert (printed["outcome"], printed["protocols"]) == ("impossible", [])
    assert printed["reason"]


def test_search_saves_its_answer_on_replicas_that_can_be_lost(user):
    recall = (*SEARCH, "--budget", 30, "--time", 0)
    empty = user.json(*recall, code=20)
    assert (empty["outcome"], empty["protocols"]) == ("none-found", [])
    ledger = user.home / "my ledger"
    shutil.copytree(ledger / "replica-1", user.home / "old")

    found = user.json(*SEARCH, "--budget", 30, "--max-steps", 3, "--fault", "crash:1", "--first", "--seed", 1)
    assert found["outcome"] == "found"
    winner = found["protocols"][0]
    assert winner["messages"] <= 30 and winner["steps"] <= 3
    file = user.write("winner.rbp", winner["source"])
    assert user.json("check", file, *FOUR)["key"] == winner["key"]
    assert user.json("check", file, "--n", 4, "--fault", "crash:1")["messages"] == winner["messages"]

    saved = user.json(*recall)["protocols"]
    shutil.rmtree(ledger / "replica-1")
    shutil.rmtree(ledger / "replica-2")
    shutil.move(user.home / "old", ledger / "replica-1")
    after = user.json(*recall)["protocols"]
    assert [entry["key"] for entry in after] == [entry["key"] for entry in saved]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_a_stopped_search_leaves_no_process_and_a_usable_folder(user, number):
    unsolved = "--n", 7, "--fault", "byzantine:2", "--budget", 30, "--time", 600
    with user.start("search", *unsolved, "--data", "my ledger", "--workers", 2, "--json") as search:
        while len(user.processes()) < 10:
            assert search.poll() is None
        search.send_signal(number)
        output, errors = search.communicate()
    assert (output, "Traceback" in errors) == ("", False)
    user.expect_no_processes()
    assert user.json(*SEARCH, "--budget", 30, "--first")["outcome"] == "found"


def test_a_cluster_needs_no_home_folder(user):
    user.environment["HOME"] = str(user.home / user.write("file", "") / "home")
    assert user.json(*SEARCH, "--budget", 30, "--first")["outcome"] == "found"
    user.run("up", "--data", "my ledger", "--workers", 1, "--port", 0)
    user.run("down", "--data", "my ledger")


def test_a_full_disk_is_reported_and_is_no_pass(user):
    command = [user.program, "check", RIGHT, *map(str, FOUR), "--json"]
    with open("/dev/full", "w") as full:
        buffered = os.environ | {"PYTHONUNBUFFERED": ""}
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, env=buffered)
    assert (done.returncode, done.stderr) == (1, "error: [Errno 28] No space left on device\n")


def test_live_confirms_a_right_protocol_and_follows_a_trace(user):
    assert user.json("live", RIGHT, *FOUR)["outcome"] == "confirmed"
    trace = user.write("trace.json", user.run("check", WRONG, *FOUR, "--json", code=10)[0])
    assert user.json("live", WRONG, *FOUR, "--trace", trace, code=10)["outcome"] == "violated"
    user.run("live", RIGHT, *FOUR, "--trace", trace, code=2)


def test_fleet_reads_an_inventory_without_searching(user):
    rows = "group,size,fault,budget\nnorth,7,byzantine:2,90\nsouth,many,crash:3,100\n"
    with user.start("fleet", user.write("fleet.csv", rows), "--dry-run", "--json") as fleet:
        north, south = json.loads(fleet.communicate()[0])["groups"]
    assert [north[field] for field in ("name", "n", "fault", "budget")] == ["north", 7, "byzantine:2", 90]
    assert [south[field] for field in ("name", "n", "fault", "budget")] == ["south", None, "crash:3", 100]
    assert "many" in south["problem"]
