"""In a real browser: lists, captions and drawings claim no more than is known."""

from unittest.mock import AsyncMock

from msgspec.structs import replace
from playwright.sync_api import expect

from rbfoundry import api
from rbfoundry.core.problem import Problem
from rbfoundry.explain.pages import environment
from rbfoundry.explain.sites import site_map
from rbfoundry.study.sent import StudyQuestion, designs_of
from tests.study.sending import workbook
from tests.web.browsing import console, go  # noqa: F401

ROUTED = """lan = { price = 1, delay = 1 }
links = [
  { between = ["w", "h"], price = 10, delay = 4 },
  { between = ["h", "e"], price = 10, delay = 4 },
  { between = ["w", "e"], price = 20, delay = 8, via = ["h"] },
]
[sites]
w = ["w1"]
h = ["h1"]
e = ["e1"]
"""
RELAY = """protocol relay
role hub = 1
role far = 1
on broadcast: send A to hub, deliver
at hub on A from origin: send B to far, deliver
at far on B from hub: deliver
"""


def test_the_atlas_marks_a_size_that_nobody_searched(console, service):  # noqa: F811
    unsearched = api.Cell(12, ("crash:3",), 11, (api.Point("ab" * 32, 81, 3),), 70)
    service.cells = unsearched, replace(unsearched, faults=("crash:4",), effort=api.Effort(2, 2))
    expect(go(console, "atlas").locator("#index td.number")).to_have_text(["81*", "81"])
    expect(go(console, "atlas?faults=crash:3")).to_contain_text("not searched yet")


def test_studies_bury_no_network_and_a_label_finds_one(console, service):  # noqa: F811
    front = api.PlanFront(("a",), (api.PlanPoint("ab" * 32, 5, 5, 1),))
    labels = [*(f"study: G{at}, as it is" for at in range(20)), "Harbour", "Moor"]
    designs = tuple(api.Design(f"r{at}", label, 4, ("crash:1",), (front,)) for at, label in enumerate(labels))
    service.atlas = AsyncMock(return_value=api.Atlas((), None, designs))
    expect(listed := go(console, "atlas").locator("summary bdi")).to_have_text(["Harbour", "Moor"])
    console.get_by_role("link", name="Networks that studies asked for").click()
    expect(listed).to_have_text(labels[:20])
    expect(go(console, "atlas?text=harb").locator("summary bdi")).to_have_text(["Harbour"])


def test_learning_says_what_was_shipped_off_and_what_is_undecided(console, service):  # noqa: F811
    learning = api.Learning(
        start="shipped",
        version="0" * 16,
        rounds=2,
        notes=9,
        stale=0,
        unused=0,
        examples=0,
        heads=(),
        families=(api.PolicyFamily("threshold", False, 0, api.Advantage(0)),),
        curve=(
            api.CurvePoint(1, api.Advantage(6, 0.7, 0.1, 6.0)),
            api.CurvePoint(2, api.Advantage(99, 0.5, 0.3, 0.8)),
        ),
    )
    service.health = replace(service.health, learner=api.LearnerStatus(9, 9, 0, 0, "", learning))
    shown = go(console, "learning")
    expect(shown.locator("#families .badge")).to_have_text("off from the start")
    expect(shown).not_to_contain_text("on for every family")
    expect(shown.locator("#curve circle")).to_have_class(["over", "found"])


def rendered(page, text, **context):
    page.set_content(environment("rbfoundry.fleet").from_string(text).render(context))
    return page.locator("body")


def test_an_unused_route_is_drawn_as_a_route(page):
    drawn = site_map(RELAY, Problem.on_network(ROUTED, ["crash:0"]).ranked(["w1", "h1", "e1"]))
    shown = rendered(page, '{% from "parts.html" import site_drawing %}{{ site_drawing(map) }}', map=drawn)
    expect(shown.locator("text.unused")).to_have_text(["via h"])


def test_assumptions_show_code_without_backticks(page):
    said = Problem.on_network(ROUTED, ["crash:0"]).assumption
    shown = rendered(page, '{% from "parts.html" import points %}{{ points([said, "<b>"]) }}', said=said)
    expect(shown.locator("code")).to_have_text(["via", "cut:K"])
    expect(shown.locator("li")).to_have_text([said.replace("`", ""), "<b>"])


def test_the_appendix_lists_a_key_once_with_each_of_its_texts(page):
    appendix = {("k1", "first"): [("A", ())], ("k2", "other"): [("B", ())], ("k1", "second"): [("C", ())]}
    shown = rendered(page, '{% from "briefs.html" import texts %}{{ texts(appendix) }}', appendix=appendix)
    expect(shown.locator("summary")).to_have_text(["k1 A, C", "k2 B"])
    expect(shown.locator("#key-k1 pre")).to_have_text(["first", "second"])


def test_a_site_is_drawn_under_the_name_that_the_sheet_gives_it(page):
    members = [("G", "a", "Évry Süd", "1 crash"), ("G", "b", "Ashby", "1 crash")]
    (design,), _ = designs_of(StudyQuestion(workbook=workbook(members, [("Évry Süd", "Ashby", 1, 1)])))
    direct = "protocol direct\non broadcast: send A to all\non A from origin: deliver\n"
    drawn = site_map(direct, design.question.problem())
    shown = rendered(page, '{% from "parts.html" import site_drawing %}{{ site_drawing(map) }}', map=drawn)
    assert "Évry Süd" in shown.locator("text").all_text_contents()
