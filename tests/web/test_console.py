"""The console in a real browser, on staged states."""

from itertools import combinations

import pytest
from playwright.sync_api import expect

from rbfoundry import api
from testbed.known import source
from tests.web.staged import HOSTILE, TOKEN, StagedService, found, serving


@pytest.fixture
def console(page, address):
    page.goto(f"http://{address}/#token={TOKEN}")
    expect(page.get_by_role("heading", name="New request")).to_be_visible()
    return page


def submit(console, service):
    console.get_by_role("button", name="Find protocols").click()
    expect(console.locator("h1")).to_contain_text("searching")
    [request] = service.saved.values()
    return request


def test_signing_in(page, address):
    page.goto(f"http://{address}/")
    page.get_by_label("Token").fill("wrong")
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_text("the token is not valid")).to_be_visible()
    page.get_by_label("Token").fill(TOKEN)
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_text("No requests yet")).to_be_visible()


def test_a_link_leaves_no_token_in_the_address_bar(console):
    assert TOKEN not in console.url


def test_a_request_is_watched_until_it_is_answered(console, service):
    console.get_by_label("Label").fill(HOSTILE)
    request = submit(console, service)
    assert request.question == api.Question(7, ("byzantine:2",), 90, label=HOSTILE)
    service.change(request.id, effort=api.Effort(1.0, 4.0, 123456, 789, 2))
    expect(console.get_by_text("123,456")).to_be_visible()

    service.change(
        request.id, state="done", answer=api.Answer("found", (found(source("bracha"), 7, "byzantine:2"),))
    )
    expect(console.locator("h1")).to_contain_text("found")
    expect(console.locator(".plot circle.found")).to_have_count(1)
    for words in (
        "budget 90",
        "Bracha 90",
        "What is proven",
        "What is assumed",
        "busiest controller",
        HOSTILE,
    ):
        expect(console.locator("#page")).to_contain_text(words)
    with console.expect_download() as download:
        console.get_by_role("link", name="Save as a file").click()
    assert download.value.path().read_text() == source("bracha")
    console.get_by_role("link", name="Requests", exact=True).click()
    expect(console.get_by_role("cell", name=HOSTILE)).to_be_visible()
    expect(console.locator("#page img")).to_have_count(0)


@pytest.mark.parametrize(
    ("both", "faults"),
    [("separately", ("byzantine:2", "crash:1,uniform")), ("together", ("byzantine:2,crash:1,uniform",))],
)
def test_the_form_builds_fault_models_and_cancels(console, service, both, faults):
    console.get_by_label("Crashes to survive").fill("1")
    console.get_by_label("Crashes and liars").select_option(both)
    console.get_by_label("Uniform").check()
    assert submit(console, service).question.faults == faults
    console.get_by_role("button", name="Cancel request").click()
    expect(console.locator("h1")).to_contain_text("cancelled")


def test_a_refused_request_keeps_the_form_and_a_repeat_is_the_same_request(console, service):
    service.troubles.append(api.Unavailable("the ledger did not answer"))
    console.get_by_role("button", name="Find protocols").click()
    expect(console.get_by_text("the ledger did not answer")).to_be_visible()
    assert submit(console, service).question.budget == 90


def test_a_long_list_is_filtered_and_paged(console, service):
    for number in range(120):
        question = api.Question(4, ("crash:1",), 9, label=f"number {number}")
        owner, state = ("other", "engineer")[number % 2], "cancelled" if number else "queued"
        service.saved[f"r{number}"] = api.Request(f"r{number}", owner, question, state, 0.0)
    console.get_by_role("link", name="Mine").click()
    expect(console.locator("tbody tr").last).to_contain_text("number 21")
    console.get_by_role("link", name="Older requests").click()
    expect(console.locator("tbody tr")).to_have_count(10)
    console.get_by_role("link", name="Open", exact=True).click()
    expect(console.locator("tbody")).to_contain_text("number 0")
    expect(console.locator("tbody tr")).to_have_count(1)


def test_a_check_is_watched_cancelled_and_edited(console):
    text = f"{source('bracha')}# </textarea>{HOSTILE}\n"
    console.get_by_role("link", name="Check", exact=True).click()
    console.locator("textarea[name=source]").fill(text)
    console.get_by_label("Controllers").fill("9")
    console.get_by_role("button", name="Check", exact=True).click()
    expect(console.locator("#page")).to_contain_text("4,321")
    console.get_by_role("button", name="Cancel check").click()
    expect(console.locator("h1")).to_contain_text("cancelled")
    console.get_by_role("link", name="Edit and check again").click()
    expect(console.locator("textarea[name=source]")).to_have_value(text)
    expect(console.get_by_label("Controllers")).to_have_value("9")


def test_stepping_through_a_counterexample(console, service):
    key = service.save_verdict(source("wrong-echo-quorum"), 5, "byzantine:1")
    console.get_by_label("Find a key").fill(key[:8])
    console.keyboard.press("Enter")
    position = console.locator("[data-position]")
    expect(position).to_contain_text("1 of")
    console.get_by_role("button", name="Next").click()
    console.keyboard.press("ArrowRight")
    expect(position).to_contain_text("3 of")
    console.get_by_role("button", name="Back").click()
    expect(position).to_contain_text("2 of")
    console.get_by_role("button", name="Show all").click()
    expect(console.locator(".frame.current")).to_contain_text("That breaks")
    expect(console.locator(".frame.future")).to_have_count(0)


@pytest.mark.parametrize("standing", ["unconfirmed", "disputed", "withdrawn"])
def test_a_doubtful_pass_is_never_called_verified(console, service, standing):
    key = service.save_verdict(source("bracha"), 4, "byzantine:1", standing)
    console.evaluate("key => location.hash = `#/keys/${key}`", key)
    expect(console.locator("h1")).to_contain_text(standing)
    expect(console.locator("#page")).not_to_contain_text("verified")


def test_a_disputed_key_opens_though_its_trace_does_not_replay(console, service):
    key = service.save_verdict(source("wrong-single-value"), 4, "byzantine:1", "disputed")
    service.keys[key].verdicts[0].verdict["trace"]["liars"] = []
    console.evaluate("key => location.hash = `#/keys/${key}`", key)
    expect(console.locator("h1")).to_contain_text("disputed")
    expect(console.locator("#page")).to_contain_text("Its trace does not replay")
    expect(console.locator(".frame")).to_have_count(0)


def test_health_and_alarms(console, service):
    replicas = (api.ReplicaStatus("replica-1", "127.0.0.1:1", "unreachable"),)
    workers = (api.WorkerStatus("worker-1", "idle", 1, 30.0, 5),)
    shards = ({"states": 1234567, "slowest": "worker-1"},)
    service.health = api.Status(
        False, ("only 2 replicas answer",), replicas, (), workers, sharded_checks=shards
    )
    service.raised.append(api.Alarm(1, "disagreement", HOSTILE, 0.0, "ab" * 32, ("r1",)))
    console.get_by_role("link", name="Health").click()
    for words in ("no quorum", "only 2 replicas answer", "unreachable", "silent for 30 s", "1,234,567"):
        expect(console.locator("#page")).to_contain_text(words)
    console.get_by_role("link", name="Alarms").click()
    expect(console.get_by_text(HOSTILE)).to_be_visible()
    expect(console.locator("#alarm-count")).to_be_visible()


def test_alarms_and_their_requests_come_in_pages_and_the_mark_reads_none(console, service):
    names = tuple(f"r{number}" for number in range(30))
    service.raised += [
        api.Alarm(n, "audit", "why", 0.0, "ab" * 32, names, next="r29") for n in range(11, 0, -1)
    ]
    asked = []
    console.on("request", lambda call: asked.append(call.url))
    console.reload()
    expect(console.locator("#alarm-count")).to_be_visible()
    assert not [url for url in asked if "/alarms" in url]
    console.get_by_role("link", name="Alarms").click()
    console.get_by_role("link", name="Older alarms").click()
    expect(console.locator("#alarm-1 .actions a")).to_have_count(20)
    console.get_by_role("link", name="More answers in doubt").click()
    expect(console.locator("#alarm-1 .actions a")).to_have_count(30)
    console.get_by_role("link", name="More answers in doubt").click()
    expect(console.locator("#alarm-1 .actions a")).to_have_text(["after-r29"])


def test_a_page_says_when_it_has_lost_the_cluster(page):
    with serving(StagedService()) as address:
        page.goto(f"http://{address}/#token={TOKEN}")
        expect(page.get_by_text("No requests yet")).to_be_visible()
    expect(page.get_by_text("this page may be out of date")).to_be_visible()
    expect(page.locator("body")).not_to_contain_text("fetch")
    page.get_by_role("button", name="Find protocols").click()
    expect(page.locator("[data-form=request] [data-error]")).to_contain_text("The cluster does not answer")


def test_a_token_as_a_mail_program_leaves_it(page, address):
    page.goto(f"http://{address}/")
    page.get_by_label("Token").fill(f"\u201c{TOKEN[:5]} {TOKEN[5:]}\u200b\u201d")
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_text("No requests yet")).to_be_visible()


def test_uniformity_against_liars_asks_for_crashes_too(console, service):
    console.get_by_label("Uniform").check()
    assert submit(console, service).question.faults == ("byzantine:2", "crash:2,uniform")


def save(service, name, n=4, faults=("crash:1",), label="", **fields):
    question = api.Question(n, faults, 99, max_steps=5, label=label)
    service.saved[name] = api.Request(
        name, "engineer", question, **{"state": "queued", "submitted": 0.0} | fields
    )


def test_a_refresh_keeps_the_focus_and_the_selection(console, service):
    save(service, "first", label="Harbour")
    link = console.locator("#request-first a").first
    link.focus()
    console.get_by_role("cell", name="Harbour").evaluate("cell => getSelection().selectAllChildren(cell)")
    save(service, "second", label="Quarry")
    service.change("first", state="cancelled")
    expect(console.locator("tbody tr")).to_contain_text(["Quarry", "cancelled"])
    expect(link).to_be_focused()
    assert console.evaluate("getSelection().toString()") == "Harbour"


def test_requests_are_found_by_label_size_outcome_and_id(console, service):
    save(service, "aaa", label=f"Süd & {HOSTILE}")
    save(service, "bbb", n=9)
    save(service, "ccc", state="cancelled")
    for name, field, value in (("aaa", "text", f"Süd & {HOSTILE}"), ("bbb", "n", "9"), ("ccc", "text", "cc")):
        console.locator(f".filter [name={field}]").fill(value)
        console.get_by_role("button", name="Filter").click()
        expect(console.locator("tbody tr")).to_have_count(1)
        expect(console.locator(f"#request-{name}")).to_be_visible()
        console.get_by_role("link", name="All", exact=True).click()
        expect(console.locator("tbody tr")).to_have_count(3)
    console.get_by_label("Outcome to find").select_option("cancelled")
    console.get_by_role("button", name="Filter").click()
    expect(console.locator("tbody tr")).to_have_count(1)


@pytest.mark.parametrize(
    "faults",
    [
        ("crash:3,uniform",),
        ("byzantine:1,crash:1",),
        ("byzantine:2", "crash:3"),
        ("byzantine:1,crash:1", "crash:4"),
    ],
)
def test_a_request_is_edited_and_asked_again(console, service, faults):
    save(service, "old", 9, faults, HOSTILE, state="cancelled")
    console.locator("#request-old a").first.click()
    console.get_by_role("link", name="Edit and ask again").click()
    console.get_by_label("Message budget").fill("77")
    console.get_by_role("button", name="Find protocols").click()
    expect(console.locator("h1")).to_contain_text("searching")
    assert list(service.saved.values())[-1].question == api.Question(9, faults, 77, 5, label=HOSTILE)


def test_an_answer_shows_its_bound_and_what_is_known_since(console, service):
    eager, ring = (found(source(name), 7, "crash:1") for name in ("eager", "ring"))
    answer = api.Answer("found", (eager,), lower_bound=12, simplest=eager)
    save(service, "old", 7, state="done", answer=answer, lower_bound=12, cheaper=ring, failures=("ab" * 32,))
    console.locator("#request-old a").first.click()
    for words in (
        "A cheaper protocol is now known: 12 messages",
        "12the lower bound",
        "simplest",
        "abababab",
    ):
        expect(console.locator("#page")).to_contain_text(words)


def test_a_key_is_saved_as_a_file(console, service):
    key = service.save_verdict(source("bracha"), 4, "byzantine:1")
    console.evaluate("key => location.hash = `#/keys/${key}`", key)
    with console.expect_download() as download:
        console.get_by_role("link", name="Save as a file").click()
    assert download.value.path().read_text() == source("bracha")


def test_the_atlas_and_no_label_on_another(console, service):
    service.cells = tuple(
        api.Cell(n, ("byzantine:2",), 5 * n - 5, (api.Point("ab" * 32, 5 * n, 3),), 5) for n in range(7, 33)
    )
    console.get_by_role("link", name="Atlas").click()
    expect(console.locator("tbody tr").first).to_contain_text("35@3")
    expect(console.locator(".plot circle")).to_have_count(26)
    boxes = [label.bounding_box() for label in console.locator(".plot .label").all()]
    assert len(boxes) > 12
    for one, other in combinations(boxes, 2):
        left, right = sorted((one, other), key=lambda box: box["x"])
        assert left["x"] + left["width"] <= right["x"] + 3 or abs(one["y"] - other["y"]) >= one["height"] - 3
