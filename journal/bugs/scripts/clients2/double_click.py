"""A double click on the console's "Find protocols" saves two requests. Needs playwright and chromium."""

import shutil

from playwright.sync_api import sync_playwright
from rollout_rig import rig

cluster = rig.up()
with sync_playwright() as playwright:
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
    for _ in range(5):
        page = browser.new_page()
        page.goto(f"http://{cluster['address']}/#token={cluster['token']}")
        page.click("#page button.primary", click_count=1 if rig.CONTROL else 2, delay=40)
        page.wait_for_timeout(1500)
        page.close()
listed = rig.must("requests", "--cluster", cluster["address"], "--json")
count = listed.count('"question"')
rig.finish(count > 5, f"5 submissions saved {count} requests")
