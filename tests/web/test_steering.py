"""Steering a search, through the commands, the client and the console of a real cluster."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from playwright.sync_api import expect

from rbfoundry import api
from testbed.known import source
from tests.catalog.bench import committee
from tests.coordinator.for_networks import PAIR
from tests.launch.site import site, until  # noqa: F401
from tests.web.real import (
    NAIVE,
    ROOT,
    cluster,  # noqa: F401
    kill_with_the_leaders,
    on,
)

FILES = {
    "proven": committee(9),
    "beaten": committee(9, core=5),
    "failed": NAIVE,
    "floodable": NAIVE + "on B from all: relay B to all\n",
    "unreadable": "protocol cut\non broadcast: <b>send",
    "unfit": "protocol mute\non broadcast: deliver\n",
}


def written(folder):
    for outcome, text in FILES.items():
        (folder / f"{outcome}.rbp").write_text(text, encoding="utf-8-sig", newline="\r\n")
    return folder


def test_the_fastest_is_run_saved_and_given_to_a_fleet(cluster, tmp_path):  # noqa: F811
    ask = "search", "--n", 5, "--fault", "crash:2,uniform", "--budget", 60, "--prefer", "fastest"
    answer = cluster.json(*ask, "--out", out := tmp_path / "winner.rbp")
    winner = answer["winner"]
    assert (winner["steps"], winner["live"], winner["source"]) == (2, "confirmed", out.read_text())
    assert "No protocol within this budget can take fewer steps" in cluster.call(*ask)

    (file := tmp_path / "fleet.csv").write_text("group,size,crashes,liars,uniform,budget\na,5,2,0,yes,60\n")
    fleet = cluster.json("fleet", file, "--prefer", "fastest", "--time", 0.5, "--out", tmp_path / "report")
    assert [(one["protocol"]["steps"], one["protocol"]["live"]) for one in fleet["groups"]] == [
        (2, "confirmed")
    ]
    assert "The fastest protocol within each budget" in (tmp_path / "report/report.html").read_text()


def test_the_console_asks_with_a_preference(cluster, page):  # noqa: F811
    page.goto(cluster.call("console").strip())
    page.get_by_label("Prefer").select_option("simplest")
    page.get_by_label("Stop at the first").check()
    page.get_by_role("button", name="Find protocols").click()
    expect(page.locator("details[open] > summary").first).to_contain_text("winner", timeout=60_000)
    page.get_by_role("link", name="Edit and ask again").click()
    expect(page.get_by_label("Prefer")).to_have_value("simplest")


def test_only_a_proven_file_answers_and_each_other_gets_its_reason(cluster, tmp_path):  # noqa: F811
    def alone(*arguments):
        return cluster.run(*arguments, "--data", tmp_path / "data")

    folder = written(tmp_path)
    for group in on("pair-8"), ("--n", 9, "--fault", "byzantine:1", "--budget", 300):
        answer = json.loads(alone("search", *group, "--from", folder, "--time", 0, "--workers", 1, "--json"))
        assert {one["name"]: one["outcome"] for one in answer["offers"]} == {
            str(folder / f"{outcome}.rbp"): outcome for outcome in FILES
        }
        chosen = answer.get("plans") or answer["protocols"]
        assert {(one["offered"], one["source"].split()[1]) for one in chosen} == {(True, "committee-9")}
        (failed,) = (one for one in answer["offers"] if one["outcome"] == "failed")
        assert "FAILED" in alone("show", failed["key"])
        assert "unreadable: line 2" in " ".join(alone("fetch", answer["id"]).split())
    assert "24@2*" in alone("atlas")
    (empty := tmp_path / "empty").mkdir()
    assert "expected .rbp files" in cluster.call("search", *group, "--from", empty, code=2)


def test_a_fleet_gets_a_record_of_another_size(cluster, tmp_path):  # noqa: F811
    (file := tmp_path / "fleet.csv").write_text("group,size,crashes,liars,budget\na,12,0,2,58\n")
    records = ROOT / "examples" / "records" / "n10"
    fleet = cluster.json("fleet", file, "--from", records, "--time", 0.01, "--out", tmp_path / "report")
    assert fleet["groups"][0]["protocol"]["live"] == "confirmed"
    assert any(one["detail"].startswith("resized from n=10, it is proven") for one in fleet["offers"])


def test_the_console_offers_files_and_shows_progress_as_follow_does(cluster, page, tmp_path):  # noqa: F811
    page.goto(cluster.call("console").strip())
    fields = {"Controllers": 10, "Crashes to": 0, "Liars to": 3, "Message budget": 70, "Seconds to": 600}
    for label, value in fields.items():
        page.locator("[data-form=request]").get_by_label(label).fill(str(value))
    (tmp_path / "bracha.rbp").write_text(source("bracha"), encoding="utf-16")
    page.get_by_label("Offer your own").set_input_files(sorted(written(tmp_path).glob("*.rbp")))
    expect(page.get_by_label("Offer 7 files")).to_be_checked()
    page.get_by_role("button", name="Find protocols").click()
    expect(page.locator("#offers")).to_contain_text("7 offered protocols: 1 proven", timeout=60_000)
    expect(page.locator("#history")).to_contain_text("over the budget")
    request_id = page.url.rpartition("/")[2]
    until(lambda: cluster.client.request(request_id).effort.seconds)
    cluster.client.cancel(request_id)
    command = "rbfoundry", "follow", request_id, "--cluster", cluster.address
    assert (
        "steps, over the budget"
        in subprocess.run(command, env=cluster.env, capture_output=True, text=True).stderr
    )
    page.get_by_role("link", name="Edit and ask again").click()
    expect(page.get_by_label("Offer 7 files")).to_be_checked()


def test_offers_and_preferences_outlive_a_worker_a_coordinator_and_the_leader(site):  # noqa: F811
    offered = tuple(api.OfferedProtocol(text, name) for name, text in FILES.items() if name != "beaten")
    cases = list(product(range(5, 9), api.PREFERENCES)) * 3
    with site.up("--no-restart", workers=3) as client, ThreadPoolExecutor(12) as pool:
        until(lambda: len(client.status().workers) == 3)
        questions = [api.Question(n, ("byzantine:1",), 200, prefer=one, offered=offered) for n, one in cases]
        requests = pool.map(client.search, questions)
        until(lambda: client.requests(limit=1))
        busiest = min(client.status().workers, key=lambda worker: "offers" not in worker.doing)
        kill_with_the_leaders(site, client, busiest.name)
        for request in requests:
            assert [one.outcome for one in request.offers] == [one.name for one in offered]
            winner = request.answer.winner
            assert (winner.messages, winner.proofs[0].live.outcome) == (
                3 * request.question.n - 3,
                "confirmed",
            )


def test_a_long_search_goes_on_after_the_whole_cluster_has_restarted(site):  # noqa: F811
    with site.up(workers=2) as client:
        client.submit(api.Question(10, ("byzantine:2",), 45, seconds=3600), "long")
        before = until(lambda: (one := client.request("long")).history and one.effort.seconds > 1 and one)
    with site.up(workers=2) as client:
        after = client.request("long")
        assert after.effort.seconds >= before.effort.seconds and not after.closed
        assert set(before.history[:-1]) <= set(after.history)
        assert after.history[0].seconds == before.history[0].seconds
        assert after.history[-1].cost <= before.history[-1].cost
        until(lambda: client.request("long").effort.seconds > after.effort.seconds)


def test_a_group_whose_preferred_plans_exceed_its_budget_gets_the_cheapest(cluster, tmp_path):  # noqa: F811
    (network := tmp_path / "pair.toml").write_text(PAIR)
    short = NAIVE.replace("deliver", "send B to all\non B from 4 of others: deliver")
    (tmp_path / "short.rbp").write_text(short)
    (tmp_path / "cheap.rbp").write_text(committee(8))
    local = "--data", tmp_path / "data", "--workers", 1
    cluster.run(
        "search",
        "--network",
        network,
        "--fault",
        "byzantine:1",
        "--from",
        tmp_path,
        "--prefer=simplest",
        "--time=0",
        *local,
    )
    (file := tmp_path / "fleet.csv").write_text(
        "group,size,must survive,budget,network file\n"
        "loose,8,1 liar,99,pair.toml\ntight,8,1 liar,30,pair.toml\n"
    )
    options = "--prefer", "simplest", "--out", tmp_path / "report", "--json", *local, "--time", 0.01
    groups = json.loads(cluster.run("fleet", file, *options))["groups"]
    loose, tight = (max(plan["messages"] for plan in group["plans"]) for group in groups)
    assert loose == 63 and tight <= 30
