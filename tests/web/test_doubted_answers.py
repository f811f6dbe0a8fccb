"""No call withdraws or cancels unasked, and an open page notices that its answer is in doubt."""

import json

import pytest
import urllib3
from msgspec.structs import replace
from playwright.sync_api import expect

from rbfoundry import api
from testbed.known import source
from tests.web.staged import TOKEN, found

QUESTION = api.Question(7, ("byzantine:2",), 90)


def call(address, method, path, body=None):
    headers = {"Authorization": f"Bearer {TOKEN}"}
    response = urllib3.request(method, f"http://{address}/api/v1/{path}", body=body, headers=headers)
    return response.status, json.loads(response.data)


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("PUT", "withdrawals/build?dry_run=true", None),
        ("PUT", "withdrawals/build?wait=1", None),
        ("PUT", "withdrawals/build", '{"dry_run": true}'),
        ("POST", "requests/r/cancel?engineer=bob", None),
        ("GET", "atlas?n=7", None),
        ("GET", "requests?n=7&n=8", None),
        ("GET", "me?x", None),
    ],
)
def test_what_a_call_would_ignore_is_refused_before_it_acts(address, service, method, path, body):
    withdrawn = []

    async def withdraw(engineer, build, *_):
        withdrawn.append(build)
        return {}

    service.withdraw, service.saved["r"] = withdraw, api.Request("r", "ada", QUESTION, "searching", 0.0)
    assert call(address, method, path, body)[0] == 400
    assert (withdrawn, service.saved["r"].state) == ([], "searching")
    assert call(address, "PUT", "withdrawals/build", "{}") == (200, {})


def test_an_answers_open_page_shows_its_retraction(page, address, service):
    winner = found(source("bracha"), 7, "byzantine:2")
    answer = api.Answer("found", (winner,))
    service.saved["r"] = api.Request("r", "ada", QUESTION, "done", 0.0, answer=answer)
    page.goto(f"http://{address}/#token={TOKEN}")
    page.locator("#sign-out").wait_for()
    page.goto(f"http://{address}/#/requests/r")
    expect(page.locator("h1")).to_contain_text("found")
    service.change("r", answer=api.Answer("none-found", (), "withdrawn", retracted=(winner.key,)))
    expect(page.get_by_text("Do not use it")).to_be_visible()
    expect(page.get_by_text("What “verified” means here")).to_have_count(0)


def test_a_keys_open_page_shows_its_dispute(page, address, service):
    key = service.save_verdict(source("bracha"), 7, "byzantine:2")
    page.goto(f"http://{address}/#token={TOKEN}")
    page.locator("#sign-out").wait_for()
    page.goto(f"http://{address}/#/keys/{key}")
    expect(page.locator("h1")).to_contain_text("verified")
    service.keys[key] = replace(service.keys[key], standing="disputed")
    expect(page.locator("h1")).to_contain_text("disputed")
