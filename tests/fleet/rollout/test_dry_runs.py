"""A dry run says what is known to be wrong with a group, even if the group needs no epoch."""

from pathlib import Path

import pytest

from tests.fleet.desk import desk, edit  # noqa: F401


@pytest.mark.parametrize(
    ("name", "old", "new", "theorem"),
    [
        ("North", "1 crash,30", "2 liars,30", "theorem A"),
        ("North", "1 crash,30", "1 crash,2", "budget"),
        ("Moor", "1 liar", "2 liars", "theorem N"),
    ],
)
def test_a_group_that_a_theorem_rules_out_is_not_called_clear(desk, name, old, new, theorem):  # noqa: F811
    edit("fleet.csv", old, new)
    groups = desk.run("fleet", "fleet.csv", "--dry-run", "--json")["groups"]
    [(ruled_out, reason)] = [(group["name"], group["impossible"]) for group in groups if group["impossible"]]
    assert ruled_out == name and theorem in reason
    said = desk.run("fleet", "fleet.csv", "--dry-run", "--table", "rows.csv")
    assert "1 clear" in said and "1 impossible" in said and not desk.searches
    assert reason[:30] in Path("rows.csv").read_text()


def test_nor_is_a_group_on_a_network_whose_budget_is_below_the_fewest_messages(desk):  # noqa: F811
    edit("fleet.csv", "1 liar,,", "1 liar,4,")
    north, moor = desk.run("fleet", "fleet.csv", "--dry-run", "--json")["groups"]
    assert north["impossible"] is None and "a budget of 4 is too small" in moor["impossible"]


def test_a_group_whose_price_has_risen_is_searched_again_and_the_rise_is_shown(desk):  # noqa: F811
    desk.change()
    desk.searches.clear()
    assert desk.propose()["Moor"]["why"] == "" and None not in desk.searches
    edit("net.toml", "price = 20", "price = 900")
    step = desk.propose()["Moor"]
    assert (
        step["state"] == "unchanged"
        and "the mean price of its installed plans has risen from " in step["why"]
    )
    assert desk.searches.count(None) == 1
    assert "Moor: the mean price" in desk.run(
        "fleet", "fleet.csv", "--rollout", "out", "--dry-run", "--offline"
    )
    assert "has risen" in desk.change("--new-key", "Moor", "a")["Moor"]["why"]
    assert desk.propose()["Moor"]["why"] == ""


def test_a_proposal_cannot_show_other_steps_than_it_applies(desk):  # noqa: F811
    desk.propose()
    edit("change.json", '"steps": [', '"steps": [], "steps": [')
    assert "given twice" in desk.apply(code=2)
