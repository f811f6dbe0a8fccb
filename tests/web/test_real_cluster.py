"""Commands, client, console and the manual's examples against one real cluster."""
# ruff: noqa: F811

import csv
import json
import os
import pty
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import openpyxl
import psutil
import pytest
from playwright.sync_api import expect

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.proof.prove import prove
from rbfoundry.web import routes, studies
from testbed.known import source
from tests.web.real import (
    ROOT,
    Cluster,
    cluster,  # noqa: F401
)
from tests.web.staged import HOSTILE

HOPELESS = ("--n", "10", "--fault", "byzantine:2", "--budget", "45", "--time", "600")


def test_an_answer_is_proven_under_each_model_and_run_live(cluster):
    question = ("--n", 5, "--fault", "crash:1", "--fault", "byzantine:1", "--budget", 44)
    cluster.json("search", *question, "--first")
    answer = cluster.json("search", *question, "--time", 0.1)
    best = answer["protocols"][0]
    for fault in ("crash:1", "byzantine:1"):
        verdict = prove(best["source"], Model.parse(5, fault))
        assert (verdict.outcome, verdict.messages) == ("verified", best["messages"])
    assert (answer["outcome"], best["live"]) == ("found", "confirmed")
    assert best["messages"] <= 44
    assert cluster.json("fetch", answer["id"])["protocols"] == answer["protocols"]
    shown = cluster.call("show", best["key"][:8])
    assert all(
        words in shown for words in ("What is proven", "Easy to miss", "Live run: confirmed", "VERIFIED")
    )
    assert "has no counterexample" in cluster.call("replay", best["key"], code=2)


def test_none_found_names_the_cheapest_protocol_over_the_budget(cluster):
    group = ("--n", 7, "--fault", "byzantine:2")
    known = cluster.json("search", *group, "--budget", 90, "--first")["protocols"][0]
    # A worker may save a cheaper one meanwhile, but none that meets the lower bound of 30.
    answer = cluster.json("search", *group, "--budget", 30, "--time", 0, code=20)
    named = answer["cheapest_over_budget"]
    later = cluster.json("search", *group, "--budget", 90, "--time", 0)["protocols"][0]
    assert later["messages"] <= named["messages"] <= known["messages"]
    assert f"{named['messages']} messages" in answer["reason"]


def test_an_impossible_request_starts_no_cluster(cluster, tmp_path):
    printed = cluster.run(
        "search",
        "--n",
        6,
        "--fault",
        "byzantine:2",
        "--budget",
        999,
        "--data",
        tmp_path / "d",
        "--json",
        code=10,
    )
    assert json.loads(printed)["outcome"] == "impossible"
    assert not (tmp_path / "d").exists()


@pytest.mark.parametrize(
    ("change", "words"),
    [
        (("--budget", "abc"), "'abc' is not a valid integer"),
        (("--n", 1000), "n is 1000"),
        (("--fault", "meteor:1"), "meteor:1"),
        (("--time", "nan"), "seconds is nan"),
        (("--workers", 2), "cannot go with --cluster"),
    ],
)
def test_bad_input(cluster, change, words):
    options = dict([*zip(HOPELESS[::2], HOPELESS[1::2], strict=True), change])
    message = cluster.call("search", *(word for pair in options.items() for word in pair), code=2)
    assert words in message
    assert "Traceback" not in message


def test_submit_list_cancel_and_fetch(cluster):
    for _ in range(2):
        assert cluster.call("submit", *HOPELESS, "--id", "twice", "--label", "a\x1b[2Jb") == "twice\n"
    assert "different request" in cluster.call("submit", *HOPELESS, "--id", "twice", "--first", code=2)
    assert [request["id"] for request in cluster.json("requests", "--open")].count("twice") == 1
    assert "\x1b" not in cluster.call("requests")
    assert cluster.json("fetch", "twice", code=30)["outcome"] is None
    cluster.call("cancel", "twice")
    assert "cancelled" in cluster.json("follow", "twice", code=20)["reason"]


def test_a_terminal_shows_progress_and_ctrl_c_cancels(cluster):
    terminal, side = pty.openpty()
    command = ["rbfoundry", "search", *HOPELESS, "--label", "interrupted", "--cluster", cluster.address]
    heed_interrupts = lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)  # noqa: E731
    with subprocess.Popen(command, env=cluster.env, stderr=side, preexec_fn=heed_interrupts) as search:
        os.close(side)
        shown = b""
        while b"proposed" not in shown:
            shown += os.read(terminal, 4096)
        search.send_signal(signal.SIGINT)
    os.close(terminal)
    assert search.returncode == 130
    assert [r.state for r in cluster.client.requests() if r.question.label == "interrupted"] == ["cancelled"]


def test_a_saved_failure_is_shown_and_replayed(cluster):
    check = cluster.client.submit_check(api.CheckQuestion(source("wrong-single-value"), 4, "byzantine:1"))
    while check.state != "done":
        check = cluster.client.check(check.id, wait=2)
    key = check.verdict["key"]
    assert "How it breaks" in cluster.call("show", key)
    assert cluster.json("replay", key, code=10)["violation"] == check.verdict["violation"]


def test_replay_refuses_a_trace_of_another_protocol(cluster, tmp_path):
    protocols = ROOT / "testbed" / "data" / "protocols"
    failed = cluster.run(
        "check", protocols / "wrong-echo-quorum.rbp", "--n", 5, "--fault", "byzantine:1", "--json", code=10
    )
    (tmp_path / "t.json").write_text(failed)
    assert "may not send" in cluster.run(
        "replay", protocols / "bracha.rbp", "--trace", tmp_path / "t.json", code=2
    )


def test_another_engineer_logs_in_and_cannot_cancel_mine(cluster, tmp_path):
    token = cluster.run("token", "second", "--data", cluster.folder / "data")
    other = Cluster(tmp_path)
    other.address = cluster.address
    assert "no token is known" in other.call("requests", code=2)
    assert "second" in other.run("login", "--cluster", cluster.address, input=token)
    cluster.call("submit", *HOPELESS, "--id", "mine")
    other.call("cancel", "mine", code=2)
    assert cluster.json("cancel", "mine")["state"] == "cancelled"


def test_a_fleet_with_bad_groups_and_hostile_names(cluster, tmp_path, page):
    rows = [
        ["Group", "Size", "Failure kind", "Budget"],
        ["=1+1", 4, "1 crash", 12],
        [HOSTILE, 4, "1 crash", 12],
        ["Too small", 3, "1 liar", 99],
        ["Vague", 4, "some trouble", 12],
    ]
    with (tmp_path / "f.csv").open("w", newline="") as file:
        csv.writer(file).writerows(rows)
    (tmp_path / "f.mapping.toml").write_text('names.groups = "any"')
    cluster.json("search", "--n", 4, "--fault", "crash:1", "--budget", 12, "--first")
    groups = cluster.json("fleet", tmp_path / "f.csv", "--out", tmp_path, "--time", 0.5, code=20)["groups"]
    assert [group["outcome"] for group in groups] == ["found", "found", "impossible", "unreadable"]
    assert groups[0]["request"] == groups[1]["request"]

    with (tmp_path / "answers.csv").open(encoding="utf-8-sig") as file:
        first = next(csv.DictReader(file))
    assert (first["Group"], first["Live run"]) == ("'=1+1", "confirmed")
    assert prove((tmp_path / first["Protocol file"]).read_text(), Model(4, crashes=1)).key == first["Keys"]
    cell = openpyxl.load_workbook(tmp_path / "answers.xlsx").active["A2"]
    assert (cell.value, cell.data_type) == ("=1+1", "s")
    assert "would overwrite" in cluster.call("fleet", tmp_path / "answers.csv", "--out", tmp_path, code=2)

    page.goto((tmp_path / "report.html").as_uri())
    for words in (
        "2 of 4",
        HOSTILE,
        "a group of 3 is too small",
        'row 5, column C: The value "some trouble"',
        "Easy to miss",
    ):
        expect(page.locator("main")).to_contain_text(words)
    expect(page.locator("img, script, link")).to_have_count(0)


def test_the_console_from_request_to_counterexample(cluster, page):
    page.goto(cluster.call("console").strip())
    page.get_by_label("Controllers").fill("6")
    page.get_by_label("Liars to survive").fill("1")
    page.get_by_label("Stop at the first").check()
    page.get_by_role("button", name="Find protocols").click()
    expect(page.locator("h1")).to_contain_text("found")
    expect(page.locator("details[open]")).to_contain_text("confirmed")
    page.locator("details[open] table a").click()
    expect(page.locator("#page")).to_contain_text("Independent re-check: verified")
    page.get_by_role("link", name="Check", exact=True).click()
    page.get_by_role("button", name="Check", exact=True).click()
    expect(page.locator(".frame.last")).to_contain_text("That breaks")
    page.get_by_role("link", name="Health").click()
    expect(page.locator("#page")).to_contain_text("2 workers")
    expect(page.get_by_text("leader")).to_have_count(1)


@pytest.mark.parametrize("manual", ["api.md", "console.md", "fleet.md"])
def test_the_manuals_examples_run(cluster, tmp_path, manual):
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    env = cluster.env | {"ADDRESS": cluster.address, "RBFOUNDRY_TOKEN": cluster.token}
    text = (ROOT / "docs" / manual).read_text().partition("## Figures")[0]
    examples = re.findall(r"```(sh|python)\n(.*?)```", text, re.DOTALL)
    assert examples
    for language, code in examples:
        runner = ["bash", "-eu"] if language == "sh" else [sys.executable]
        result = subprocess.run([*runner, "-c", code], cwd=tmp_path, env=env, capture_output=True, text=True)
        assert result.returncode == 0, code + result.stdout + result.stderr


def test_a_batch_in_several_parts_is_answered_and_can_be_read_again(cluster):
    pair = 'lan = { price = 1, delay = 1 }\n[sites]\na = ["a1", "a2", "a3", "a4"]\n'
    questions = [api.Question(faults=("crash:1",), network=text) for text in (pair, "[sites")]
    questions += [api.Question(4, ("byzantine:2",), 9)] * 256
    answers = {answer.index: answer for answer in cluster.client.batch(questions, "many")}
    assert sorted(answers) == list(range(len(questions)))
    assert [plan.proof.live.outcome for plan in answers[0].request.plans] == ["confirmed"] * 4
    assert answers[1].refusal and answers[257].request.answer.outcome == "impossible"
    assert {answer.index: answer for answer in cluster.client.batch(questions, "many")} == answers
    cluster.client.submit_batch([api.Question(10, ("byzantine:2",), 45, seconds=600)], "many", len(questions))
    assert cluster.json("cancel", "many") == {"id": "many", "kind": "batch", "cancelled": True}
    assert cluster.client.request("many.258").state == "cancelled"


def test_requests_outlive_a_coordinator_that_is_killed_under_load(cluster):
    coordinator = psutil.Process(int((cluster.folder / "data/run/coordinator-1.pid").read_text()))
    assert coordinator.name() == "rbfoundry coordinator-1"
    questions = {f"load-{i}": api.Question(4 + i % 5, ("crash:2",), 60, first=True) for i in range(200)}

    def ask(request_id):
        if request_id == "load-40":
            coordinator.kill()
        return cluster.client.search(questions[request_id], request_id)

    with ThreadPoolExecutor(16) as pool:
        answers = list(pool.map(ask, questions))
    assert [(r.id, r.question, r.answer.outcome) for r in answers] == [
        (*q, "found") for q in questions.items()
    ]
    saved = [r.id for r in cluster.client.requests(limit=1000) if r.id.startswith("load-")]
    assert sorted(saved) == sorted(questions)


def test_every_route_is_documented():
    documented = re.findall(r"^\| `([A-Z]+) (/\S+)`", (ROOT / "docs" / "api.md").read_text(), re.MULTILINE)
    assert set(documented) == {
        (route.method, route.path.replace("{name}", "{id}")) for route in (*routes.table, *studies.table)
    }


def test_a_protocol_is_resized_to_a_larger_group_and_shown_in_the_atlas(cluster):
    ask = ("search", "--fault", "byzantine:1", "--budget", 99)
    small = cluster.json(*ask, "--n", 13, "--label", "Six Towers")
    large = cluster.json(*ask, "--n", 21, "--time", 0)
    assert [(a["lower_bound"], a["protocols"][0]["optimal"]) for a in (small, large)] == [
        (36, True),
        (60, True),
    ]
    assert prove(large["simplest"]["source"], Model(21, liars=1)).outcome == "verified"
    (cell,) = cluster.json("atlas", "--n", 21, "--fault", "byzantine:1")["cells"]
    assert (cell["lower_bound"], cell["front"][0]["key"]) == (60, large["protocols"][0]["key"])
    assert "60@2" in cluster.call("atlas")
    assert [r["id"] for r in cluster.json("requests", "--find", "towers", "--outcome", "found")] == [
        small["id"]
    ]


def test_no_answer_denies_a_protocol_that_was_checked(cluster):
    (record,) = (ROOT / "examples" / "records").rglob("byzantine2-n7-38-at-*.rbp")
    group = ("--n", 7, "--fault", "byzantine:2")
    key = cluster.json("check", record, *group)["key"]
    assert "VERIFIED" in cluster.call("show", key)
    ask = ("search", *group, "--budget", 30, "--time", 0)
    stored = cluster.client.request(cluster.json(*ask, code=20)["id"]).answer.reason
    for said in cluster.call(*ask, code=20), cluster.call("atlas"):
        assert "A file that was only checked is not in it" in (said := " ".join(said.split()))
        assert not re.search("no proven|cheapest proven|ledger", said, re.IGNORECASE)
    assert stored.startswith("the atlas held no protocol")


def test_the_standby_lists_a_task_as_soon_as_the_active_coordinator_does(cluster):
    states = [coordinator.state for coordinator in cluster.client.status().coordinators]
    addresses = (cluster.addresses[states.index(state)] for state in ("active", "standby"))
    active, standby = (Client(address, cluster.token) for address in addresses)
    with active, standby:
        for name in "one", "two", "three":
            active.submit(api.Question(10, ("byzantine:2",), 45, seconds=600), name)
            while name not in [task.id for task in active.status().tasks]:
                pass
            assert name in [task.id for task in standby.status().tasks]
            assert standby.cancel_task(name).cancelled


def test_status_says_when_each_replica_started(cluster):
    assert all(0 < time.time() - replica.started < 7200 for replica in cluster.client.status().replicas)
    assert len(re.findall(r"replica-\d .* UTC", cluster.call("status"))) == 5


def test_status_lists_a_check_and_cancel_ends_it(cluster):
    question = api.CheckQuestion(source("bracha"), 13, "byzantine:4", reduce="none")
    cluster.client.submit_check(question, "endless")
    while not any(task.id == "endless" for task in cluster.client.status().tasks):
        assert not cluster.client.check("endless", wait=0.1).closed
    assert re.search(r"endless +check +\S+ +n=13, byzantine:4 +1 checking", cluster.call("status"))
    while not (progress := cluster.client.check("endless", wait=0.1).progress).get("states"):
        pass
    assert (progress["phase"], "seconds" in progress) in [("checking", True), ("sharded", True)]
    assert re.search(r"endless .* UTC +\S+ +bracha +n=13, byzantine:4 +running", cluster.call("checks"))
    assert cluster.call("cancel", "endless") == "endless is cancelled\n"
    assert cluster.json("cancel", "endless") == {"id": "endless", "kind": "check", "cancelled": True}
    assert cluster.client.check("endless").state == "cancelled"
    assert "no request, check, audit or running task" in cluster.call("cancel", "nothing", code=2)


def test_a_check_with_too_many_placements_is_refused(cluster):
    rule = "send M to next 11 of all, deliver"
    ring = f"protocol ring\non broadcast: {rule}\non M from all: {rule}\n"
    with pytest.raises(InputError, match="different placements"):
        cluster.client.submit_check(api.CheckQuestion(ring, 32, "crash:10"))
