"""In a real browser: forms send what was chosen, and pages show the answer's own figures."""

from unittest.mock import AsyncMock

import pytest
from playwright.sync_api import expect

from rbfoundry import api
from rbfoundry.catalog import commands as c
from testbed.known import source
from tests.catalog.bench import committee
from tests.coordinator.for_networks import GOOD, LOCAL, PAIR, Networked, price
from tests.web.browsing import ask, console, go, save  # noqa: F401
from tests.web.staged import found


def choose(console, label, file):  # noqa: F811
    """A browser fires no event for the file that a picker already holds. Playwright always does."""
    picker = console.get_by_label(label)
    if not picker.input_value().endswith(file.name):
        picker.set_input_files(file)


def test_a_file_that_is_chosen_again_is_read_again(console, service, tmp_path):  # noqa: F811
    shown, network, offer = go(console, "network"), tmp_path / "net.toml", tmp_path / "own.rbp"
    for text, rules in (PAIR, "mistaken"), (PAIR.replace("= 20", "= 30"), GOOD):
        network.write_text(text)
        offer.write_text(rules)
        choose(console, "Open a network file", network)
        choose(console, "Offer your own", offer)
        expect(shown.locator("[name=network]")).not_to_be_empty()
        expect(shown.get_by_label("Offer 1 file")).to_be_checked()
    with console.expect_response("**/api/v1/requests/*"):
        shown.get_by_role("button", name="Find plans").click()
    (request,) = service.saved.values()
    assert (request.question.network, request.question.offered[0].source) == (text, GOOD)


def test_files_are_offered_to_one_request_and_failures_are_in_view(console, service, tmp_path):  # noqa: F811
    (offer := tmp_path / "own.rbp").write_text(GOOD)
    choose(console, "Offer your own", offer)
    expect(console.get_by_label("Offer 1 file: own.rbp")).to_be_checked()
    ask(console)
    expect(console.locator("#offering")).to_be_visible()
    service.change(*service.saved, offers=(api.OfferResult("own.rbp", "failed", "it violates totality"),))
    expect(console.get_by_text("it violates totality")).to_be_visible()
    go(console, "requests")
    ask(console)
    expect(console.locator("h1")).to_contain_text("searching")
    assert [bool(one.question.offered) for one in service.saved.values()] == [True, False]


@pytest.fixture
def cheap_and_fast():
    cheap, fast = (found(text, 7, "crash:1") for text in (committee(7), source("eager")))
    assert cheap.messages < fast.messages and fast.steps < cheap.steps
    return cheap, fast


FASTEST = api.Question(7, ("crash:1",), 80, prefer="fastest")


def test_the_list_shows_the_winner(console, service, cheap_and_fast):  # noqa: F811
    _, fast = cheap_and_fast
    save(service, "r", FASTEST, answer=api.Answer("found", cheap_and_fast, winner_key=fast.key))
    expect(cells := console.locator("#request-r .number")).to_have_count(2)
    assert [text.split()[0] for text in cells.all_inner_texts()] == [str(fast.messages), str(fast.steps)]


def test_asking_again_is_not_advised_for_what_would_not_win(console, service, cheap_and_fast):  # noqa: F811
    cheap, fast = cheap_and_fast
    save(service, "r", FASTEST, answer=api.Answer("found", (fast,)), cheaper=cheap)
    assert (
        "not the fastest. To get it, ask for the cheapest"
        in go(console, "requests/r").locator("#cheaper").inner_text()
    )


def last_gain(console, service, request):  # noqa: F811
    service.saved[request.id] = request
    shown = go(console, f"requests/{request.id}")
    last = shown.locator("#history li").last.inner_text()
    _, mean, delay, _ = shown.locator("#overview strong").all_inner_texts()
    assert request.closed and f"mean price {float(mean):,.1f}, worst delay {delay}" in last
    return last


def test_the_history_of_a_partial_answer_ends_on_its_figures(console, service):  # noqa: F811
    world, network = Networked(), PAIR.replace('"a4"]', '"a4", "b1"]').replace('["b1", ', "[")
    world.search("r", network, seconds=2, budget=price(GOOD, LOCAL[::-1], network) - 1)
    for ranks in LOCAL, LOCAL[::-1]:
        world.find_plan(GOOD, ranks, network)
    world.run(8)
    assert world.request("r").unserved == ("b2", "b3", "b4")
    assert "with no plan from 3 origins" in last_gain(console, service, world.request("r"))


def test_the_history_counts_the_installed_plans_that_are_kept(console, service):  # noqa: F811
    world, installed = Networked(), GOOD + "on broadcast: send SPARE to next 2 of others\n"
    world.search("r", seconds=2, installed=(api.InstalledPlan(installed, LOCAL),))
    world.find_plan(GOOD)
    world.run(8)
    kept, other, *_ = world.request("r").plans
    assert kept.kept and kept.price > other.price
    last_gain(console, service, world.request("r"))


def test_the_atlas_fills_its_first_page_with_fault_models_and_networks(console, service, monkeypatch):  # noqa: F811
    monkeypatch.setattr("rbfoundry.catalog.atlas.pages.CELLS_A_PAGE", 1)
    monkeypatch.setattr("rbfoundry.catalog.atlas.pages.NETWORKS_A_PAGE", 1)
    monkeypatch.setattr("rbfoundry.web.console.ATLAS_ROWS", 3, raising=False)
    world = Networked()
    for number in range(1, 6):
        world.do(c.Submit(f"r{number}", "ada", api.Question(8, (f"crash:{number}",), 90, seconds=0), None))
        world.search(f"n{number}", PAIR.replace("= 20", f"= 2{number}"), seconds=0)
    pages = {}
    for after in None, "networks/":
        while after not in pages:
            pages[after] = world.ask(c.GetAtlas(after))
            after = pages[after].next
    service.atlas = AsyncMock(side_effect=pages.get)
    for link, counts in ("More sizes and fault models", (2, 0)), ("More networks", (0, 2)):
        shown = go(console, "atlas?n=8")
        lists = shown.locator("#index tbody tr"), shown.locator("details")
        for one in lists:
            expect(one).to_have_count(3)
        shown.get_by_role("link", name=link).click()
        for one, count in zip(lists, counts, strict=True):
            expect(one).to_have_count(count)


def test_the_atlas_lists_a_network_once_under_its_first_label(console, service):  # noqa: F811
    world, network = Networked(), PAIR.replace('"a4"]', '"a4", "b1"]').replace('["b1", ', "[")
    for name, label, origins in ("r1", "", ()), ("r2", "Harbour", ("b2",)), ("r3", "Trial", ("a1",)):
        world.search(name, network, seconds=0, label=label, origins=origins)
    service.atlas = AsyncMock(return_value=world.ask(c.GetAtlas(None)))
    expect((listed := go(console, "atlas").locator("details")).first).to_contain_text("on a network")
    assert [text.partition(":")[0] for text in listed.locator("summary").all_inner_texts()] == ["Harbour"]
    expect(listed.locator("td.text")).to_have_text(["a1, a2, a3, a4, b1", "b2, b3, b4"])


def test_going_back_offers_the_text_that_was_sent(console, service, tmp_path):  # noqa: F811
    again = console.get_by_role("link", name="Edit and ask again")
    for text, leave in ("mistaken", again.click), (GOOD, console.go_back):
        (offer := tmp_path / "own.rbp").write_text(text)
        before = console.locator("[name=offered]").input_value()
        choose(console, "Offer your own", offer)
        expect(console.locator("[name=offered]")).not_to_have_value(before)
        ask(console)
        expect(again).to_be_visible()
        leave()
        expect(console.get_by_label("Offer 1 file: own.rbp")).to_be_checked()
    console.get_by_label("Message budget").fill("77")
    ask(console)
    expect(again).to_be_visible()
    assert [one.question.offered[0].source for one in service.saved.values()] == ["mistaken", GOOD, GOOD]
