"""In a real browser: the console says what is true now, and keeps what was typed."""
# ruff: noqa: F811

import pytest
from playwright.sync_api import expect

from rbfoundry import api
from rbfoundry.core.errors import InputError
from testbed.known import source
from tests.web.browsing import (
    ask,
    console,  # noqa: F401
    go,
    save,
)
from tests.web.staged import TOKEN, found

BARRED = "every worker runs a withdrawn build"


def test_a_protocol_that_takes_too_many_steps_is_not_called_the_cheapest(console, service):
    answer = api.Answer("none-found", cheapest_over_budget=found(source("bracha"), 4, "byzantine:1"))
    save(service, "r", api.Question(4, ("byzantine:1",), 200, max_steps=2), answer=answer)
    page = go(console, "requests/r")
    expect(page).to_contain_text("The quickest protocol then in the atlas is outside these limits")
    expect(page).to_contain_text("with “Seconds to search”, may find one")


def test_a_cheaper_protocol_that_is_still_over_the_budget(console, service):
    eager, ring = (found(source(name), 7, "crash:1") for name in ("eager", "ring"))
    answer = api.Answer("none-found", cheapest_over_budget=eager)
    save(service, "r", api.Question(7, ("crash:1",), 11), "cancelled", answer=answer, cheaper=ring)
    page = go(console, "requests/r")
    expect(page).to_contain_text("still over the budget. To get it, ask again with a budget of 12.")
    expect(page).to_contain_text("The cheapest protocol then in the atlas takes")


def test_an_answer_without_a_network_shows_its_warnings(console, service):
    answer = api.Answer("found", (found(source("eager"), 7, "crash:1"),))
    save(service, "r", api.Question(7, ("crash:1",), 99), answer=answer, warnings=("A file is cheaper.",))
    expect(go(console, "requests/r")).to_contain_text("A file is cheaper.")


def test_a_count_above_the_groups_size_is_not_given_as_another(console):
    text = "protocol p\non broadcast: send ECHO to next 9 of others\non ECHO from 9 of all: deliver\n"
    go(console, "check").locator("textarea[name=source]").fill(text)
    console.get_by_role("button", name="Check", exact=True).click()
    expect(console.locator("#page")).to_contain_text("ECHO from more nodes than the group's 4")
    expect(console.locator("#page")).to_contain_text("sends ECHO to all the following nodes round the ring")


def test_a_request_with_no_reply_may_be_saved_and_is_not_made_twice(console, service):
    service.troubles.append(api.Unavailable("the ledger did not answer"))
    console.get_by_label("Message budget").fill("77")
    ask(console)
    expect(console.locator("#news")).to_contain_text("may have been saved")
    console.reload()
    expect(console.get_by_label("Message budget")).to_have_value("77")
    expect(console.locator("#news")).to_contain_text("may have been saved")
    ask(console)
    expect(console.locator("h1")).to_contain_text("searching")
    expect(console.locator("#news")).to_be_hidden()
    assert len(service.saved) == 1


def test_health_names_restarts_and_counts_open_checks_apart(console, service):
    replicas = (api.ReplicaStatus("replica-2", "127.0.0.1:1", "follower", restarts=1),)
    service.health = api.Status(True, (), replicas, (), counts=api.Counts(open_requests=1))
    page = go(console, "health")
    expect(page).to_contain_text("Restarted in the last 10 minutes: replica-2 (1 time).")
    expect(page).to_contain_text("1requests or checks open")
    expect(page).to_contain_text("0ever proven")


def test_the_atlas_agrees_with_a_request_and_links_each_models_proof(console, service):
    point = api.Point("ab" * 32, 86, 7, 86, ("ab" * 32, "cd" * 32))
    service.cells = (api.Cell(12, ("byzantine:2", "crash:3"), 86, (point,), 0),)
    page = go(console, "atlas")
    expect(page).to_contain_text("optimal in messages; open for fewer steps")
    expect(page.get_by_role("link", name="crash:3")).to_have_attribute("href", "#/keys/" + "cd" * 32)


def test_a_half_filled_form_outlasts_filters_and_other_pages(console):
    console.get_by_label("Crashes to survive").fill("3")
    console.get_by_label("Crashes and liars").select_option("together")
    console.get_by_label("Uniform").check()
    console.get_by_role("link", name="Mine").click()
    expect(console.get_by_text("No such requests")).to_be_visible()
    expect(go(console, "atlas")).to_contain_text("The atlas is empty")
    console.go_back()
    expect(console.get_by_label("Crashes to survive")).to_have_value("3")
    expect(console.get_by_label("Crashes and liars")).to_be_visible()
    expect(console.get_by_label("Crashes and liars")).to_have_value("together")
    expect(console.get_by_label("Uniform")).to_be_checked()


def test_a_pasted_protocol_is_there_after_going_back_until_signing_out(console):
    go(console, "check").locator("textarea[name=source]").fill(source("bracha"))
    console.get_by_role("button", name="Check", exact=True).click()
    expect(console.locator("h1")).to_contain_text("running")
    console.go_back()
    expect(console.locator("textarea[name=source]")).to_have_value(source("bracha"))
    console.get_by_role("button", name="Sign out").click()
    assert console.evaluate("sessionStorage.length") == 0


def test_a_late_reply_does_not_leave_the_page(console):
    held = []
    console.route("**/api/v1/requests/*", lambda route: held.append(route))
    ask(console)
    go(console, "check").locator("textarea[name=source]").fill("protocol mine")
    held.pop().continue_()
    expect(console.locator("#news")).to_contain_text("Your request is saved")
    expect(console.locator("textarea[name=source]")).to_have_value("protocol mine")
    console.get_by_role("link", name="Open it").click()
    expect(console.locator("h1")).to_contain_text("searching")


def test_asking_again_changes_nothing_by_itself(console, service):
    question = api.Question(9, ("crash:3", "byzantine:2"), 99, seconds=1234.56789, seed=2**63 - 1)
    save(service, "old", question, "cancelled")
    expect(go(console, "ask/old")).to_contain_text("Ask again")
    ask(console)
    expect(console.locator("h1")).to_contain_text("searching")
    assert list(service.saved.values())[-1].question == question


def test_older_requests_keep_any_filter(console, service):
    for number in range(55):
        save(service, f"r{number}", api.Question(9, ("crash:1",), 99, label="a~/b"), "cancelled")
    save(service, "other", api.Question(9, ("crash:1",), 99), "cancelled")
    console.get_by_label("Text or id to find").fill("~/")
    console.get_by_label("Size to find").fill("09")
    console.get_by_role("button", name="Filter").click()
    expect(console.get_by_label("Size to find")).to_have_value("9")
    console.get_by_role("link", name="Older requests").click()
    expect(console.locator("tbody tr")).to_have_count(5)


@pytest.mark.parametrize("label", ["Message budget", "Most steps", "Seconds to search"])
def test_a_huge_number_is_refused_at_its_field(console, label):
    console.get_by_label(label).fill("1e21")
    assert console.get_by_label(label).evaluate("field => field.validity.rangeOverflow")


def test_work_that_no_worker_can_take_says_why(console, service):
    def barred(read):
        async def refuse_to_wait(name, wait=0):
            work = await read(name)
            if wait:
                raise InputError(BARRED)
            return work

        return refuse_to_wait

    service.request, service.check = barred(service.request), barred(service.check)
    save(service, "r", api.Question(4, ("crash:1",), 99), "queued")
    service.saved_checks["c"] = api.Check(
        "c", "engineer", api.CheckQuestion(source("bracha"), 4, "crash:1"), "queued"
    )
    expect(go(console, "requests/r").locator("#delay")).to_contain_text(BARRED)
    for path in ("checks/c", "requests/c"):  # An alarm links to the second.
        expect(go(console, "atlas")).to_contain_text("The atlas is empty")
        expect(go(console, path)).to_contain_text("In plain words")
        expect(console.locator("#page")).to_contain_text(BARRED)


def test_an_alarm_leads_to_all_the_answers_in_doubt(console, service):
    async def withdraw(_, build, dry_run):
        assert dry_run
        return api.Withdrawal(build, dry_run, 1, 1, ("r1", "r2"), ())

    service.withdraw = withdraw
    service.raised.append(api.Alarm(1, "withdrawal", "at least 1", 0.0, None, ("r1",), {"build": "b1"}))
    go(console, "alarms").get_by_role("link", name="All the answers").click()
    expect(console.get_by_role("link", name="r2")).to_be_visible()


def test_a_revoked_token_says_why_and_leaves_no_stale_notice(console, service):
    console.get_by_label("Label", exact=True).fill("Harbour")
    console.route("**/console/**", lambda route: route.abort())
    expect(console.locator("#trouble")).to_contain_text("does not answer")

    def revoked(_):
        raise api.Unauthorized("the token was revoked")

    service.authenticate = revoked
    console.unroute("**/console/**")
    expect(console.locator("#sign-in")).to_contain_text("You are signed out: the token was revoked")
    expect(console.locator("#trouble")).to_be_hidden()
    del service.authenticate
    console.get_by_label("Token").fill(TOKEN)
    console.get_by_role("button", name="Sign in").click()
    expect(console.get_by_label("Label", exact=True)).to_have_value("Harbour")


@pytest.mark.parametrize("how", ["revoked", "link", "slow link"])
def test_the_next_engineer_in_a_tab_gets_nothing_that_the_last_one_typed(console, service, address, how):
    service.troubles.append(api.Unavailable("the ledger did not answer"))
    console.get_by_label("Label", exact=True).fill("Harbour")
    ask(console)
    expect(console.locator("#news")).to_contain_text("may have been saved")

    def authenticate(token):
        if how == "revoked" and token == TOKEN:
            raise api.Unauthorized("the token was revoked")
        return api.Engineer("engineer" if token == TOKEN else "ada")

    service.authenticate = authenticate
    if how == "revoked":
        console.get_by_label("Token").fill("adas-token")
        console.get_by_role("button", name="Sign in").click()
    elif how == "link":
        console.goto(f"http://{address}/#token=adas-token")
    else:
        console.route("**/api/v1/me", lambda route: route.abort())
        console.goto(f"http://{address}/#token=adas-token")
        expect(console.locator("#sign-in")).to_contain_text("does not answer")
        assert go(console, "requests?n=7").inner_html() == ""
        console.unroute("**/api/v1/me")
        console.reload()
    expect(console.get_by_role("button", name="Sign out ada")).to_be_visible()
    assert "Harbour" not in console.evaluate("JSON.stringify(sessionStorage)")
    assert console.get_by_label("Label", exact=True).input_value() == ""
    expect(console.locator("#news")).to_be_hidden()


def test_a_token_that_was_pasted_in_vain_is_not_left_for_the_next_engineer(console, address):
    console.get_by_role("button", name="Sign out").click()
    console.get_by_label("Token").fill("adas-token")
    console.goto(f"http://{address}/#token={TOKEN}")
    console.get_by_role("button", name="Sign out").click()
    assert console.get_by_label("Token").input_value() == ""


@pytest.mark.parametrize("late", ["requests/*", "me"])
def test_a_late_reply_to_the_last_engineer_tells_the_next_nothing(console, service, address, late):
    held = []
    console.route(f"**/api/v1/{late}", lambda route: held.append(route), times=1)
    with console.expect_request(f"**/api/v1/{late}"):
        if late == "me":
            console.goto(f"http://{address}/#token={TOKEN}")
        else:
            ask(console)
    service.authenticate = lambda token: api.Engineer("engineer" if token == TOKEN else "ada")
    console.goto(f"http://{address}/#token=adas-token")
    expect(console.get_by_role("button", name="Sign out ada")).to_be_visible()
    with console.expect_event("requestfinished", lambda request: request == held[0].request):
        held[0].fulfill(status=403 if late == "me" else 200, json={"error": "no"})
    console.evaluate("fetch('/').then((reply) => reply.text())")  # by then it has handled the late one
    assert console.locator("#news").is_hidden()
    assert console.locator("#sign-in").is_hidden()


def test_what_is_no_key_is_quoted_as_it_was_typed(console):
    console.get_by_label("Find a key").fill("my key/1")
    console.keyboard.press("Enter")
    expect(console.locator("#news")).to_contain_text('"my key/1" is not a key')


def test_a_second_click_before_the_next_page_makes_no_second_request(console, service):
    console.route("**/console/requests/*", lambda route: None)  # the request's page never comes
    for _ in range(2):
        with console.expect_response(lambda response: response.request.method == "PUT"):
            ask(console)
        console.wait_for_url("**/#/requests/*")
    assert len(service.saved) == 1


def test_a_request_whose_id_starts_with_a_dot_opens(console, service):
    save(service, ".hidden", api.Question(7, ("crash:1",), 12, label="Mill Lane"), "open")
    go(console, "requests/.hidden")
    expect(console.get_by_role("button", name="Cancel")).to_be_visible()
    expect(console.get_by_role("heading", name="New request")).to_be_hidden()


def test_a_find_that_was_left_out_is_named_and_its_proof_can_be_stopped(console, service):
    answer = api.Answer("found", (found(source("eager"), 7, "crash:1"),))
    unproven = api.Unproven(12, 6, "task-1")
    save(service, "r", api.Question(7, ("crash:1",), 99), answer=answer, unproven=unproven)
    task = api.Task("task-1", "atlas", "n=7, crash:1", None, {"proving": 1, "holding shards": 8})
    service.health = api.Status(True, (), (), (), tasks=(task,))
    expect(go(console, "requests/r")).to_contain_text("A cheaper find of 12 messages and 6 steps is left out")
    with console.expect_request("**/api/v1/tasks/task-1/cancel"):
        console.get_by_role("button", name="Stop the proofs").click()
    expect(go(console, "health")).to_contain_text("No worker is known to have a task")
    service.health = api.Status(True, (), (), (), tasks=(task,))
    expect(console.locator("#tasks")).to_contain_text("1 proving, 8 holding shards")
    console.get_by_role("button", name="Cancel").click()
    expect(console.locator("#tasks")).to_contain_text("No worker is known to have a task")
