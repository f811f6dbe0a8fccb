"""Plans on networks, through the commands, the client and the console of a real cluster."""

import json
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace
from playwright.sync_api import expect

from rbfoundry import api
from rbfoundry.cli.files import read_plans
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.language.fit import misfit
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import undelayed
from rbfoundry.proof.prove import prove_plan
from testbed.networks.known import ANSWERS, COSTS, FOLDER, known_plans, load_plan, problem_of
from tests.launch.site import site, until  # noqa: F401
from tests.web.real import (
    NAIVE,
    cluster,  # noqa: F401
    kill_with_the_leaders,
    on,
)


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


def test_the_atlas_lists_a_network_whose_links_can_be_cut(cluster, tmp_path):  # noqa: F811
    (network := tmp_path / "pair.toml").write_text(
        "lan = { price = 1, delay = 1 }\n"
        'links = [{ between = ["a", "b"], price = 9, delay = 2, circuits = 2 }]\n'
        '[sites]\na = ["a1", "a2"]\nb = ["b1", "b2"]\n'
    )
    cluster.call("search", "--network", network, "--fault", "crash:1,cut:1", "--first")
    assert "crash:1,cut:1" in cluster.call("atlas")
    (listed,) = cluster.json("atlas", "--fault", "crash:1,cut:1")["networks"]
    assert listed["faults"] == ["crash:1,cut:1"]
    assert "expected" in cluster.call("atlas", "--fault", "crush:1", code=2)


def test_a_failed_plan_is_told_with_the_nodes_names(cluster, tmp_path):  # noqa: F811
    (file := tmp_path / "naive.rbp").write_text(NAIVE)
    ranks = "--ranks", "b2,a1,a2,a3,a4,b1,b3,b4"
    failed = cluster.json("check", file, *on("pair-8"), *ranks, code=10)
    assert (failed["price"], failed["origin"]) == (83, "b2")
    assert "The origin, node b2," in cluster.call("replay", failed["key"], code=10)
    cluster.call("export", failed["key"], "--out", tmp_path / "out", code=10)
    told = cluster.call("show", failed["key"]), (tmp_path / "out/README.md").read_text()
    assert all("The origin, node b2," in text for text in told) and told[1].startswith("# FAILED")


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


def test_the_console_checks_installed_plans_on_a_changed_network(cluster, page):  # noqa: F811
    absent = 'delay = 10 }, { between = ["b1", "a"], absent = true }'
    cut = problem_of("pair-8").network_text.replace("delay = 10 }", absent)
    plans, changed = read_plans(FOLDER / "pair-8.json"), Problem.on_network(cut, ["byzantine:1"])
    origins = {not misfit(*plan, changed): plan.ranks[0] for plan in plans}
    page.goto(cluster.call("console").strip())
    page.get_by_role("link", name="Check", exact=True).click()
    page.get_by_text("A plan on a network").click()
    page.locator("[name=network]").fill(cut)
    page.get_by_label("Open a saved answer").set_input_files(FOLDER / "pair-8.json")
    expect(page.locator("[name=source]")).to_have_value((FOLDER / "pair-8.json").read_text())
    page.get_by_role("button", name="Check", exact=True).click()
    expect(page.locator("#page [data-error]")).to_contain_text(
        f"From {origins[False]}: the plan needs a link"
    )
    expect(page.locator("tr", has_text=f"byzantine:1, from {origins[True]}").first).to_contain_text(
        "verified"
    )


def test_checks_of_plans_outlive_a_worker_a_coordinator_and_the_leader(site):  # noqa: F811
    cases = ANSWERS[:60]
    with site.up("--no-restart", workers=3) as client, ThreadPoolExecutor(8) as pool:

        def verdict_of(case):
            check = client.submit_check(api.CheckQuestion(case["source"]).about(load_plan(case)))
            return until(lambda: client.check(check.id, wait=1).verdict)

        until(lambda: len(client.status().workers) == 3)
        verdicts = pool.map(verdict_of, cases)
        worker = until(lambda: next((w.name for w in client.status().workers if "check" in w.doing), None))
        kill_with_the_leaders(site, client, worker)

        for case, verdict in zip(cases, verdicts, strict=True):
            assert [verdict[field] for field in ("verdict", *COSTS)] == [case[f] for f in ("verdict", *COSTS)]
            assert client.show(verdict["key"]).standing == case["verdict"]
        audit = client.start_audit()
        audit = until(lambda: (now := client.audit(audit.id, wait=1)).done and now)
        assert (audit.disputed, audit.undecided, client.alarms()) == ((), 0, [])


def test_a_search_gives_plans_that_check_and_that_are_kept(cluster, tmp_path):  # noqa: F811
    saved, limits = tmp_path / "plans.json", ("--max-delay", 60, "--max-sends", 9)
    printed = cluster.call("search", *on("triangle-9"), *limits, "--first", "--out", saved)
    answer = json.loads(saved.read_text())
    assert "FOUND: 9 plans" in printed and answer == cluster.json("fetch", answer["id"])
    assert [plan["origin"] for plan in answer["plans"]] == list(problem_of("triangle-9").ranks)
    checked = map(json.loads, cluster.run("check", saved, *on("triangle-9"), "--json").splitlines())
    for plan, verdict in zip(answer["plans"], checked, strict=True):
        assert [plan[field] for field in ("key", *COSTS)] == [verdict[field] for field in ("key", *COSTS)]
        assert answer["lower_bounds"][plan["origin"]] <= plan["price"]
        assert plan["delay"] <= 60 and plan["most_sends"] <= 9
    assert "on a network" in cluster.call("requests")
    cluster.call(
        "export", "--request", answer["id"], answer["plans"][0]["key"], "--out", tmp_path / "out", "--time", 5
    )
    assert (tmp_path / "out/from-a2/protocol.rbp").read_text() == answer["plans"][1]["source"]

    known = FOLDER / "triangle-9.json"
    again = cluster.json("search", *on("triangle-9"), "--from", known, "--time", 0, "--origin", "c2")
    (installed,) = (plan for plan in json.loads(known.read_text())["plans"] if plan["origin"] == "c2")
    assert [(plan["source"], plan["kept"]) for plan in again["plans"]] == [(installed["source"], True)]


def test_a_search_starts_and_stops_a_cluster_of_its_own(site):  # noqa: F811
    answer = site.search(*on("pair-8"), "--first")
    assert (answer["outcome"], len(answer["plans"])) == ("found", 8)
    until(lambda: not site.processes())
    assert site.search(*on("pair-8"), "--time", 0)["mean_price"] <= answer["mean_price"]


def test_a_named_cluster_refuses_and_saves_what_the_command_would_refuse(cluster):  # noqa: F811
    search = "search", *on("pair-8"), "--budget", 39
    alone, saved = json.loads(cluster.run(*search, "--json", code=10)), cluster.json(*search, code=10)
    assert saved["id"] and not alone["id"]
    for field in ("outcome", "reason", "origin", "lower_bounds"):
        assert saved[field] == alone[field]


def test_an_impossible_or_bad_search_starts_no_cluster(cluster, tmp_path):  # noqa: F811
    search = "search", "--data", tmp_path / "unused"
    answer = json.loads(cluster.run(*search, *on("pair-8"), "--budget", 39, "--json", code=10))
    assert (answer["origin"], "theorem N3" in answer["reason"], len(answer["lower_bounds"])) == (
        "a1",
        True,
        8,
    )
    assert "replaces --n" in cluster.run(*search, *on("pair-8"), "--n", 8, code=2)
    threshold = "--n", 4, "--fault", "crash:1", "--budget", 9
    assert "need --network" in cluster.run(*search, *threshold, "--max-delay", 0, code=2)
    assert not (tmp_path / "unused").exists()


def test_the_console_asks_for_plans_and_draws_them(cluster, page):  # noqa: F811
    page.goto(cluster.call("console").strip())
    page.get_by_role("link", name="describe its network").click()
    page.get_by_label("Open a network file").set_input_files(FOLDER / "mesh-12-outage.toml")
    expect(page.locator("[name=network]")).not_to_be_empty()
    page.get_by_label("Fault models").fill("byzantine:1,outage:1@site")
    page.get_by_label("Origins").fill("a1, b2")
    page.get_by_label("Stop at the first").check()
    page.get_by_role("button", name="Find plans").click()
    expect(page.locator("h1")).to_contain_text("found")
    expect(page.locator("#overview")).to_contain_text("2 of 2")
    expect(page.locator("#page")).to_contain_text("Partial losses")
    expect(page.locator("#plan-a1 .sites rect")).to_have_count(
        len(problem_of("mesh-12-outage").network.sites)
    )
    prices = page.locator("#plan-a1 tbody td:last-child").all_inner_texts()
    expect(page.locator("#plan-a1 summary")).to_contain_text(
        f"price {sum(int(p.replace(',', '')) for p in prices):,},"
    )
    expect(page.locator("#live-run")).to_contain_text("was confirmed", timeout=60_000)
    expect(page.locator("#bytes")).to_contain_text("a and b")
    expect(page.locator("#front circle.found").first).to_be_visible()
    with page.expect_download() as download:
        page.get_by_role("link", name="Save all the plans").click()
    assert cluster.run("check", download.value.path(), *on("mesh-12-outage")).count("VERIFIED") == 2
    request = page.url
    page.locator("#front td a").first.click()
    expect(page.locator("#costs")).to_contain_text(f"On the network of request {request.rpartition('/')[2]}")
    page.get_by_role("link", name="Atlas").click()
    nodes = problem_of("mesh-12-outage").ranks
    expect(page.locator(f"#network-{request.rpartition('/')[2]}")).to_contain_text(", ".join(nodes))
    assert ",".join(nodes) in cluster.call("atlas", "--fault", "byzantine:1,outage:1@site")
    page.goto(request)
    page.get_by_role("link", name="Edit and ask again").click()
    expect(page.get_by_label("Origins")).to_have_value("a1, b2")
    page.get_by_role("link", name="Requests").click()
    expect(page.locator("table")).to_contain_text("n=12 on a network")


def test_searches_on_networks_outlive_a_worker_a_coordinator_and_the_leader(site):  # noqa: F811
    problems = [problem_of(name) for name in ("pair-8", "triangle-9", "vendors-12")]
    with site.up("--no-restart", workers=3) as client:
        until(lambda: len(client.status().workers) == 3)
        questions = [api.Question(0, one.faults, network=one.network_text, seconds=3) for one in problems]
        names = [client.submit(question).id for question in (*questions, api.Question(7, ("crash:2",), 30))]
        worker = until(lambda: next((w.name for w in client.status().workers if " from " in w.doing), None))
        kill_with_the_leaders(site, client, worker)

        *requests, by_size = (
            until(lambda name=name: (now := client.request(name, 1)).closed and now) for name in names
        )
        assert by_size.answer.outcome == "found"
        for problem, request in zip(problems, requests, strict=True):
            assert (request.answer.outcome, len(request.plans)) == ("found", problem.n)
            run = request.plans[0].proof.live
            assert run.outcome == "confirmed"
            assert run.report["prices"] == {plan.origin: plan.price for plan in request.plans}
            for plan in request.plans:
                verdict, charges = prove_plan(plan.source, problem.ranked(plan.ranks))
                assert (verdict.outcome, verdict.key) == ("verified", plan.key)
                assert charges == (plan.price, plan.delay, plan.most_sends)

        build = requests[0].plans[0].proof.rechecker_build
        assert set(names) <= set(client.withdraw(build, dry_run=True).requests)


def test_proofs_serve_a_network_and_its_next_tariff_and_are_redone_after_a_restore(site):  # noqa: F811
    pair = problem_of("pair-8")
    question = api.Question(0, pair.faults, network=pair.network_text, seconds=0)
    with site.up() as client:
        assert client.search(question).answer.outcome == "none-found"
        protocol = client.search(api.Question(8, pair.faults, 200, first=True)).answer.protocols[0]
        plans = client.search(question).plans
        for at, plan in enumerate(plans):
            network = pair.network.ranked(pair.ranks[at:] + pair.ranks[:at])
            assert plan.price <= undelayed(parse(protocol.source, Model(8, 1)), network).price
        assert len(plans) == 8

        cheapest = client.search(replace(question, seconds=600)).plans[0]
        dearer = pair.network_text.replace("price = 20", "price = 30")
        again = client.search(replace(question, network=dearer))
        assert cheapest.optimal and again.plans[0].price > cheapest.price
        report = client.show(key := again.plans[0].key)
        assert report.problem.network_text == pair.network_text
        assert len({one.text_digest for one in report.rechecks}) == len(report.rechecks), "none was repeated"
        site.run("ledger", "backup", site.root / "backup", "--data", site.data)
    site.run("down", "--data", site.data)

    site.data = site.root / "restored"
    site.run("ledger", "restore", site.root / "backup", "--data", site.data)
    with site.up() as client:
        until(lambda: client.request(again.id).answer.outcome == "found")
        redone = until(lambda: (plans := client.request(again.id).plans)[0].proof.live and plans)
        assert [replace(plan, proof=replace(plan.proof, live=None)) for plan in redone] == list(again.plans)
        assert client.show(key).standing == "verified"
