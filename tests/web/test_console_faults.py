"""In a real browser, on a real cluster that suffers faults."""

import os
import signal

from playwright.sync_api import expect

from rbfoundry.net.timing import LEASE
from tests.launch.test_local_cluster import site, until  # noqa: F401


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
