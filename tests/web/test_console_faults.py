"""In a real browser, under faults, at the limits and over TLS."""

import asyncio
import os
import signal
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.coordinator.timing import LEASE
from rbfoundry.launch import local
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.net.layout import Address, Layout
from testbed.known import source
from tests.catalog.bench import altered, evidence
from tests.launch.site import site, until  # noqa: F401
from tests.web.browsing import ask
from tests.web.real import cluster  # noqa: F401
from tests.web.staged import TOKEN, serving


def opened(page, address, token, path="requests"):
    page.goto(f"http://{address.removeprefix('http://')}/#token={token}")
    expect(page.get_by_role("heading", name="New request")).to_be_visible()
    page.evaluate("path => location.hash = `#/${path}`", path)
    return page.locator("#page")


def test_a_paused_worker_stays_in_health(site, page):  # noqa: F811
    with site.up("--no-restart") as client:
        until(lambda: len(client.status().workers) == 2)
        shown = opened(page, site.info["address"], site.info["token"], "health")
        expect(shown.locator("h1")).to_contain_text("healthy")
        os.kill(worker := site.pid("worker-1"), signal.SIGSTOP)
        try:
            status = until(lambda: len((now := client.status()).workers) == 1 and now)
            assert "are silent" in " ".join(status.warnings)
            until(lambda: any(one.silent_seconds > LEASE + 1 for one in client.status().silent_workers))
            page.reload()
            expect(shown.locator("h1")).to_contain_text("needs attention")
            expect(shown.locator(".workers .silent", has_text="local-1")).to_contain_text("silent for")
        finally:
            os.kill(worker, signal.SIGCONT)
        expect(shown.locator("h1")).to_contain_text("healthy")
        expect(shown.locator(".workers .silent")).to_have_count(0)


async def contradict(data, key):
    """Saves a failure under the key, as a worker with a wrong checker would."""
    layout = Layout(data / "credentials", tuple(map(Address.parse, local.find(data).replicas)), ())
    worker = CatalogClient(layout, Credentials(layout.credentials, Role.WORKER))
    try:
        stamp = await worker.submit(c.Join("mistaken", "life"))
        await worker.submit(
            c.SaveVerdicts(stamp, (altered(evidence("wrong-init-from-anyone").verdict, key=key),))
        )
    finally:
        worker.ledger.close()


def test_a_dispute_reaches_the_answer_the_alarms_and_the_key(site, page):  # noqa: F811
    with site.up(workers=1) as client, ThreadPoolExecutor(1) as thread:  # The browser has this thread's loop.
        offered = (api.OfferedProtocol(source("bracha")),)
        request = client.search(api.Question(7, ("byzantine:1",), 90, seconds=0, offered=offered))
        shown = opened(page, site.info["address"], site.info["token"], f"requests/{request.id}")
        expect(shown.locator("h1 .badge")).to_have_text("found")
        thread.submit(asyncio.run, contradict(site.data, key := request.answer.winner.key)).result()
        expect(shown).to_contain_text(f"{key[:12]} was once part of this answer")
        expect(page.locator("#alarm-count")).to_be_visible()
        page.get_by_role("link", name="Alarms").click()
        expect(shown.locator("#alarm-1")).to_contain_text(f"Answers in doubt: {request.id}")
        shown.locator("#alarm-1").get_by_role("link", name=key[:12]).click()
        expect(shown.locator("h1 .badge")).to_have_text("disputed")


def test_an_open_page_is_signed_out_when_its_token_is_revoked(cluster, page):  # noqa: F811
    token = cluster.run("token", "ada", "--data", cluster.folder / "data").strip()
    shown = opened(page, cluster.address, token)
    cluster.run("token", "--revoke", token, "--data", cluster.folder / "data")
    expect(page.locator("#sign-in [data-error]")).to_contain_text("revoked")
    expect(shown).to_be_empty()


def test_a_dead_coordinators_page_says_so_and_the_other_has_the_answer(site, page):  # noqa: F811
    with site.up("--no-restart", workers=1) as client:
        states = until(
            lambda: "active" in (now := [one.state for one in client.status().coordinators]) and now
        )
        active, addresses = states.index("active"), site.info["addresses"]
        request = client.submit(api.Question(7, ("byzantine:2",), 90, seconds=3))
        shown = opened(page, addresses[active], site.info["token"], f"requests/{request.id}")
        expect(shown).to_contain_text(request.id)
        os.kill(site.pid(f"coordinator-{active + 1}"), signal.SIGKILL)
        expect(page.locator("#trouble")).to_contain_text("may be out of date")
        opened(page, addresses[1 - active], site.info["token"], f"requests/{request.id}")
        expect(shown.locator("h1 .badge")).to_have_text("found")
        expect(shown.locator(f"#protocol-{client.request(request.id).answer.winner.key}")).to_be_visible()


@pytest.mark.parametrize("arrives", [False, True])
def test_a_save_that_is_cut_and_repeated_makes_one_request(cluster, page, arrives):  # noqa: F811
    def cut(route):
        if arrives:
            assert route.fetch().ok
        route.abort("connectionreset")

    def saved():
        return [one.id for one in cluster.client.requests() if one.question.label == label]

    form = opened(page, cluster.address, cluster.token).locator("[data-form=request]")
    form.get_by_label("Label").fill(label := f"cut {arrives}")
    form.get_by_label("Seconds to search").fill("0")
    page.route("**/api/v1/requests/*", cut, times=1)
    ask(page)
    expect(page.locator("#news")).to_contain_text("may have been saved")
    assert len(saved()) == arrives
    page.reload()
    ask(page)
    page.wait_for_url("**/#/requests/*")
    assert saved() == [page.url.rpartition("/")[2]]


@pytest.mark.parametrize(
    ("count", "size", "refusal"),
    [
        (api.MAX_OFFERS, api.MAX_OFFERED_BYTES // api.MAX_OFFERS, None),
        (api.MAX_OFFERS + 1, 1, "the number of offered protocols"),
        (1, api.MAX_OFFERED_BYTES + 1, "size in bytes"),
        (1, 3 << 20, "too long to send"),
    ],
)
def test_the_limits_on_offered_files(cluster, page, count, size, refusal):  # noqa: F811
    shown, before = opened(page, cluster.address, cluster.token), len(cluster.client.requests())
    files = [{"name": f"{i}.rbp", "mimeType": "text/plain", "buffer": b"#" * size} for i in range(count)]
    shown.get_by_label("Seconds to search").fill("0")
    shown.get_by_label("Offer your own").set_input_files(files)
    ask(page)
    expect(shown.locator("[data-error]" if refusal else "#offers")).to_contain_text(
        refusal or f"{count} unreadable"
    )
    assert len(cluster.client.requests()) == before + (not refusal)


def test_the_console_works_over_tls(service, browser, tmp_path):
    ensure_credentials(tmp_path / "credentials", ["127.0.0.1"])
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "credentials/coordinator.pem")
    with serving(service, tls) as address, browser.new_context(ignore_https_errors=True) as context:
        (page := context.new_page()).goto(f"https://{address}/#token={TOKEN}")
        ask(page)
        expect(page.locator("#page h1")).to_contain_text("searching")
    assert len(service.saved) == 1
