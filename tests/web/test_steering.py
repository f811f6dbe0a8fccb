"""Steering a search, through the commands, the client and the console of a real cluster."""

from playwright.sync_api import expect

from tests.web.test_real_cluster import cluster  # noqa: F401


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
