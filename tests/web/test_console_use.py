"""The console in a real browser: calls with no reply, wrong input, and pages that are large or narrow."""

from itertools import combinations

import pytest
from playwright.sync_api import expect

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from testbed.known import source
from tests.web.staged import TOKEN, found


@pytest.fixture
def console(page, address):
    page.goto(f"http://{address}/#token={TOKEN}")
    expect(page.get_by_role("heading", name="New request")).to_be_visible()
    return page


def go(console, route):
    console.evaluate("route => location.hash = `#/${route}`", route)
    return console.locator("#page")


@pytest.fixture
def searching(console, service):
    service.saved["r"] = api.Request("r", "engineer", api.Question(7, ("byzantine:2",), 90), "searching", 0.0)
    expect(go(console, "requests/r")).to_contain_text("searching")
    return console


@pytest.mark.parametrize("loss", ["no quorum", "no reply", "a proxy gives up"])
def test_a_cancel_with_no_answer_is_not_called_refused(searching, service, loss):
    async def unavailable(*_):
        raise api.Unavailable("the ledger did not answer")

    service.cancel = unavailable
    if loss == "no reply":
        searching.route("**/cancel", lambda route: route.abort())
    elif loss == "a proxy gives up":
        searching.route("**/cancel", lambda route: route.fulfill(status=408, body="timeout"))
    searching.get_by_role("button", name="Cancel request").click()
    expect(searching.locator("#news")).to_contain_text("may still take effect")
    service.change("r", state="cancelled")
    expect(searching.locator("h1")).to_contain_text("cancelled")
    expect(searching.locator("#news")).to_be_hidden()


def test_a_refused_cancel_gives_the_reason(searching, service):
    async def forbidden(*_):
        raise api.Forbidden("it is another engineer's")

    service.cancel = forbidden
    searching.get_by_role("button", name="Cancel request").click()
    expect(searching.locator("#news")).to_have_text("It was not cancelled: it is another engineer's")


def test_edit_and_ask_again_starts_from_the_request_and_going_back_keeps_the_draft(searching):
    link, budget = searching.get_by_role("link", name="Edit and ask again"), searching.get_by_label("budget")
    link.click()
    budget.fill("55")
    searching.go_back()
    expect(link).to_be_visible()
    searching.go_forward()
    expect(budget).to_have_value("55")
    searching.go_back()
    link.click()
    expect(budget).to_have_value("90")


def test_the_caret_is_under_the_mistake(console, service):
    text = "protocol p\non broadcast: sned A to all\n"

    async def refuse(*_):
        parse(text, Model(4, 1))

    with pytest.raises(InputError, match="column 15"):
        parse(text, Model(4, 1))
    service.submit_check = refuse
    go(console, "check").locator("textarea[name=source]").fill(text)
    console.get_by_role("button", name="Check", exact=True).click()
    expect(error := console.locator("#page [data-error]")).to_contain_text("column 15")
    left_of = """(element, word) => {
        const texts = document.createTreeWalker(element, NodeFilter.SHOW_TEXT), range = new Range();
        while (!texts.nextNode().data.includes(word));
        const at = texts.currentNode.data.indexOf(word);
        range.setStart(texts.currentNode, at), range.setEnd(texts.currentNode, at + 1);
        return range.getBoundingClientRect().left;
    }"""
    assert error.evaluate(left_of, "^") == pytest.approx(error.evaluate(left_of, "sned A"), abs=1)


def test_a_wrong_address_gets_a_page(console, address):
    for wrong in ("#/nowhere", "#/requests/a/b", "nowhere/at-all"):
        console.goto(f"http://{address}/{wrong}")
        expect(console.locator("#trouble")).to_contain_text("The console has no such page")
        console.get_by_role("link", name="Atlas").click()
        expect(console.locator("#trouble")).to_be_hidden()
    console.goto(f"http://{address}/health")
    expect(console.locator("h1")).to_contain_text("Health")


def test_one_controller_is_singular(console, service):
    answer = api.Answer("found", (found("protocol p\non broadcast: deliver\n", 1, "crash:0"),))
    service.saved["r"] = api.Request("r", "e", api.Question(1, ("crash:0",), 0), "done", 0.0, answer=answer)
    expect(page := go(console, "requests/r")).to_contain_text("What is assumed")
    expect(page).not_to_contain_text("1 controllers")


def test_a_large_atlas_has_an_index_and_a_filter(console, service):
    families = [(f"crash:{k}",) for k in range(1, 6)] + [("byzantine:1",), ("byzantine:1", "crash:2")]
    service.cells = tuple(
        api.Cell(n, faults, n, (api.Point("0" * 64, 3 * n, 2, keys=("0" * 64,)),), 2 * n)
        for faults in families
        for n in range(7, 17)
    )
    expect((page := go(console, "atlas")).locator("#index tbody tr")).to_have_count(len(families))
    assert console.evaluate("document.body.scrollHeight") < 900
    page.get_by_label("Fault model to find").fill("Byzantine")
    page.get_by_label("Size to find").fill("9")
    page.get_by_role("button", name="Filter").click()
    expect(page.locator("#index tbody td")).to_have_text(
        ["byzantine:1", "27*", "byzantine:1 or crash:2", "27*"]
    )
    page.get_by_role("link", name="byzantine:1 or crash:2").click()
    expect(page.locator("section h2")).to_have_text("byzantine:1 or crash:2")
    expect(page.locator(".plot circle.found")).to_have_count(10)


@pytest.mark.parametrize(("n", "width"), [(4, 360), (32, 360), (32, 1280)])
def test_a_diagram_is_readable_at_any_size(console, service, n, width):
    console.set_viewport_size({"width": width, "height": 800})
    key = service.save_verdict(source("wrong-one-witness"), n, "byzantine:1")
    expect(go(console, f"keys/{key}")).to_contain_text("How it breaks")
    boxes = console.locator(".frame.top svg text").evaluate_all(
        "texts => texts.map((text) => text.getBoundingClientRect())"
    )
    assert len(boxes) > n and min(box["height"] for box in boxes) >= 11
    circles = console.locator(".frame.top circle").evaluate_all(
        "all => all.map((c) => c.getBoundingClientRect())"
    )
    assert min(circle["width"] for circle in circles) >= 20
    assert all(a["right"] <= b["left"] for a, b in combinations(circles, 2))
    assert console.evaluate("document.documentElement.scrollWidth") <= width


def test_checks_are_listed_a_page_at_a_time(console, service):
    for number in range(60):
        question = api.CheckQuestion(source("bracha").replace("bracha", f"p{number}"), 4, "byzantine:1")
        service.saved_checks[f"c{number}"] = api.Check(f"c{number}", "engineer", question, "cancelled")
    expect((page := go(console, "check")).locator("tbody tr")).to_have_count(50)
    page.get_by_role("link", name="Older checks").click()
    expect(page.locator("tbody tr")).to_have_count(10)
    page.get_by_role("link", name="p3", exact=True).click()
    expect(page.locator("h1")).to_contain_text("Protocol p3")


def test_health_says_when_each_replica_started(console, service):
    replica = api.ReplicaStatus("replica-1", "127.0.0.1:1", "follower", started=86_400.0)
    service.health = api.Status(True, (), (replica,), ())
    expect(go(console, "health")).to_contain_text("1970-01-02 00:00:00 UTC")
