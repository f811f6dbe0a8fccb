"""After a failed sign-in, the console keeps the pasted token in its form, past the next engineer's visit.

Needs playwright and chromium. In the control the network stays up.
"""

import shutil
import sys
from pathlib import Path

from playwright.sync_api import sync_playwright

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

url = f"http://{rig.up()['address']}/"
alice, bob = (rig.must("token", name, "--data", rig.DATA).strip() for name in ("alice", "bob"))
with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.goto(url)
    page.fill("[name=token]", alice)
    page.context.set_offline(not rig.CONTROL)
    page.click("#sign-in button")
    page.wait_for_timeout(1000)
    page.context.set_offline(False)
    page.goto(f"{url}#token={bob}")
    page.click("text=Sign out bob")
    page.click("#sign-in button")
    page.wait_for_timeout(1000)
    is_alice = page.is_visible("text=Sign out alice")
rig.finish(is_alice, f"after bob signs out, a click on Sign in {'is' if is_alice else 'is not'} alice's")
