"""The learning curve, in a real browser, in `status` and through the Python client."""

import json

import pytest
from click.testing import CliRunner
from msgspec.structs import replace
from playwright.sync_api import expect

from rbfoundry import api
from rbfoundry.cli.commands.cluster.status import command
from rbfoundry.client import Client
from tests.web.staged import TOKEN

LEARNING = api.Learning(
    start="shipped",
    version="0" * 16,
    rounds=90,
    notes=12_345,
    stale=12,
    unused=3,
    examples=40,
    heads=(api.PolicyHead("starts", "which start to try", 97, 0.25),),
    families=(
        api.PolicyFamily("<b>network</b>", False, 1, api.Advantage(250, 0.5, 0.37, 0.68)),
        api.PolicyFamily("threshold, two liars", True, 0, api.Advantage(353, 2.1, 1.4, 3.2)),
    ),
    curve=(
        api.CurvePoint(10, api.Advantage(200, 0.9, 0.6, 1.35)),
        api.CurvePoint(40, api.Advantage(200, 1.4, 0.86, 2.3)),
        api.CurvePoint(88, api.Advantage(200, 28.4, 4.0, 203.0)),
        api.CurvePoint(90, api.Advantage(3)),
    ),
    shapes=api.Shapes(
        60, 55, (api.ShapesPoint(25, 0.4, 25, 1.1, 0.8, 1.5), api.ShapesPoint(60, 0.92, 26, 2.5, 1.9, 3.3))
    ),
)


@pytest.fixture
def stage(service):
    def with_learning(learning):
        service.health = replace(
            service.health, learner=learning and api.LearnerStatus(9, 9, 0, 0, "", learning)
        )

    with_learning(LEARNING)
    return with_learning


def status(address, *options):
    return (
        CliRunner().invoke(command, ["--cluster", address, *options], env={"RBFOUNDRY_TOKEN": TOKEN}).output
    )


def test_the_console_draws_the_curve_and_follows_the_learner(page, address, stage):
    page.goto(f"http://{address}/#token={TOKEN}")
    page.get_by_role("link", name="Learning").click()
    expect(marks := page.locator("#curve circle")).to_have_count(3)
    heights = marks.evaluate_all("marks => marks.map(mark => mark.cy.baseVal.value)")
    assert heights[0] > float(page.locator("#curve rect").get_attribute("y")) > heights[1] > heights[2] > 0
    expect(page.locator("#families tbody tr").first).to_contain_text(
        "<b>network</b> off 250 0.50 (0.37 to 0.68)"
    )
    slow, quick = page.locator("#shapes circle").evaluate_all(
        "marks => marks.map(mark => mark.cy.baseVal.value)"
    )
    assert 0 < quick < slow
    for learning, words in (
        (replace(LEARNING, curve=(), families=()), "There is no curve until"),
        (replace(LEARNING, start="none"), "nothing is learned"),
        (None, "not heard from"),
    ):
        stage(learning)
        expect(page.locator("#page")).to_contain_text(words)


def test_status_and_the_client_give_the_same_curve(address, stage):
    with Client(address, TOKEN) as client:
        assert client.status().learner.learning == LEARNING
    assert (
        json.loads(status(address, "--json"))["learner"]["learning"]["curve"][1]["advantage"]["times"] == 1.4
    )
    assert "0.9, 1.4, now 28.40 (4.00 to 203.00)" in (brief := status(address))
    assert "55 from 60 plans; speed-up 1.1, now 2.50 (1.90 to 3.30)" in brief
    assert "the policy is off for <b>network</b>" in brief
    assert all(
        words in status(address, "--learning")
        for words in ("1.40 (0.86 to 2.30)", "25% full", "92%", "1.10 (0.80 to 1.50)", "too few")
    )
    stage(None)
    assert "not heard from" in status(address, "--learning")
