"""Plans on networks, through the commands, the client and the console of a real cluster."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from playwright.sync_api import expect

from rbfoundry import api
from testbed.networks.known import ANSWERS, COSTS, FOLDER, known_plans, load_plan, problem_of
from tests.launch.test_local_cluster import site, until  # noqa: F401
from tests.web.test_real_cluster import cluster  # noqa: F401

NAIVE = "protocol naive\non broadcast: send A to all\non A from origin: deliver\n"


def on(name):
    return "--network", FOLDER / f"{name}.toml", *(f"--fault={fault}" for fault in problem_of(name).faults)


def test_saved_plans_are_checked_listed_shown_and_exported(cluster, tmp_path):  # noqa: F811
    command = "check", FOLDER / "triangle-9.json", *on("triangle-9"), "--json"
    there, here = (
        [json.loads(line) for line in run(*command).splitlines()] for run in (cluster.call, cluster.run)
    )
    assert there == here and [one["verdict"] for one in there] == ["verified"] * 9
    assert {one["origin"] for one in cluster.json("checks")} >= set(problem_of("triangle-9").ranks)
    assert ", from c3" in cluster.call("checks")

    key = there[0]["key"]
    shown = cluster.call("show", key[:12])
    assert all(words in shown for words in ("VERIFIED", "from a1", "placements of", "re-check: verified"))
    cluster.call("export", key[:12], "--out", tmp_path / "out", "--time", 20)
    assert (tmp_path / "out/network.toml").read_text() == problem_of("triangle-9").network_text
    assert json.loads((tmp_path / "out/verdict.json").read_text())["price"] == there[0]["price"]
    assert json.loads((tmp_path / "out/ledger.json").read_text())["report"]["key"] == key


def test_a_failed_plan_is_told_with_the_nodes_names(cluster, tmp_path):  # noqa: F811
    (file := tmp_path / "naive.rbp").write_text(NAIVE)
    ranks = "--ranks", "b2,a1,a2,a3,a4,b1,b3,b4"
    failed = cluster.json("check", file, *on("pair-8"), *ranks, code=10)
    assert (failed["price"], failed["origin"]) == (83, "b2")
    assert "The origin, node b2," in cluster.call("show", failed["key"])
    assert "The origin, node b2," in cluster.call("replay", failed["key"], code=10)
    cluster.call("export", failed["key"], code=10)


def test_a_plan_is_checked_on_shards(cluster):  # noqa: F811
    plan = known_plans("mesh-12")[0]
    check = cluster.client.submit_check(api.CheckQuestion(plan.source, shards=2).about(plan.problem))
    verdict = until(lambda: cluster.client.check(check.id, wait=1).verdict)
    assert (verdict["verdict"], *(verdict[cost] for cost in COSTS)) == ("verified", *plan.costs)
    assert len(verdict["accounts"]["ranges"]) > 1


def test_the_console_checks_a_plan_on_a_network_file(cluster, page, tmp_path):  # noqa: F811
    (file := tmp_path / "net.toml").write_text(problem_of("vendors-12").network_text, encoding="utf-16")
    plan = known_plans("vendors-12")[0]
    page.goto(cluster.call("console").strip())
    page.get_by_role("link", name="Check", exact=True).click()
    page.get_by_text("A plan on a network").click()
    page.get_by_label("Open a network file").set_input_files(file)
    expect(page.get_by_label("Controllers")).to_be_disabled()
    page.get_by_label("Fault model").fill(" or ".join(plan.problem.faults))
    page.get_by_label("Ranks").fill(", ".join(plan.problem.ranks))
    page.get_by_label("Protocol").fill(NAIVE)
    page.get_by_role("button", name="Check", exact=True).click()
    expect(page.locator("[data-stepper]")).to_contain_text(f"The origin, node {plan.problem.ranks[0]},")
    expect(page.locator(".frame.top")).to_contain_text(plan.problem.ranks[-1])

    page.get_by_role("link", name="Edit and check again").click()
    page.get_by_label("Protocol").fill(plan.source)
    page.get_by_role("button", name="Check", exact=True).click()
    expect(page.locator("#page")).to_contain_text(f"Price on this network: {plan.costs[0]}.")
    expect(page.locator("h1")).to_contain_text("verified")
    page.locator("p.lede code").click()
    expect(page.locator("#page")).to_contain_text("Independent re-check: verified")


def test_checks_of_plans_outlive_a_worker_a_coordinator_and_the_leader(site):  # noqa: F811
    cases = ANSWERS[:60]
    with site.up("--no-restart", workers=3) as client, ThreadPoolExecutor(8) as pool:

        def verdict_of(case):
            check = client.submit_check(api.CheckQuestion(case["source"]).about(load_plan(case)))
            return until(lambda: client.check(check.id, wait=1).verdict)

        until(lambda: len(client.status().workers) == 3)
        verdicts = pool.map(verdict_of, cases)
        status = client.status()
        worker = until(lambda: next((w.name for w in client.status().workers if "check" in w.doing), None))
        leader = next(number for number, one in enumerate(status.replicas, 1) if one.leader)
        active = next(number for number, one in enumerate(status.coordinators, 1) if one.state == "active")
        for name in (worker.replace("local", "worker"), f"replica-{leader}", f"coordinator-{active}"):
            os.kill(site.pid(name), signal.SIGKILL)

        for case, verdict in zip(cases, verdicts, strict=True):
            assert [verdict[field] for field in ("verdict", *COSTS)] == [case[f] for f in ("verdict", *COSTS)]
            assert client.show(verdict["key"]).standing == case["verdict"]
        audit = client.start_audit()
        audit = until(lambda: (now := client.audit(audit.id, wait=1)).done and now)
        assert (audit.disputed, audit.undecided, client.alarms()) == ((), 0, [])
