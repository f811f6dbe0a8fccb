"""What an operator is told about single controllers and groups."""
# ruff: noqa: F811

from pathlib import Path

from tests.fleet.desk import desk, edit  # noqa: F401


def test_an_apply_says_what_to_do_on_each_device(desk):
    desk.propose()
    assert desk.apply("--json")["devices"]["North"] == dict.fromkeys(["n1", "n2", "n3", "n4"], "start")
    edit("fleet.csv", "North,n4,1 crash,30,127.9.1.4", "North,n5,1 crash,30,127.9.1.5")
    desk.propose("--new-key", "Moor", "a")
    said = desk.apply()
    for line in ("North let it stop n4", "North reload n1, n2, n3", "North start n5", "Moor restart a "):
        assert line in said + " "
    edit("fleet.csv", "127.9.1.2", "127.9.1.9")
    steps = {"n1": "reload", "n2": "restart", "n3": "reload", "n5": "reload"}
    assert desk.run("fleet", "fleet.csv", "--rollout", "out", "--offline", "--json")["devices"] == {
        "North": steps
    }


def test_status_asks_only_the_groups_that_are_named(desk):
    desk.roll()
    status = desk.run("fleet", "status", "out", "--group", "Moor", "--time", "0.1", "--json", code=20)
    assert ([one["name"] for one in status["groups"]], status["controllers"]) == (["moor"], 6)
    assert "no group 'Fell'" in desk.run("fleet", "status", "out", "--group", "Fell", code=2)


def test_a_dry_run_prints_an_open_question_once(desk):
    header, *rows = Path("fleet.csv").read_text().splitlines()
    Path("fleet.csv").write_text(
        "\n".join([f"{header},Remarks", *(f"{row},Key at gatehouse" for row in rows)])
    )
    said = desk.run("fleet", "fleet.csv", "--dry-run")
    assert (said.count("Key at gatehouse"), said.count("see the open questions")) == (1, 2)
