"""Two sites have a coordinator and workers each. Both reach the ledger, but their link to each other is cut.

A check that one worker needs about half a minute for must end. With --control nothing is cut.
"""

import threading
import time

from links_rig import BRACHA, CONTROL, Roles, link, main, until

QUESTION = {"source": BRACHA, "n": 14, "fault": "byzantine:3", "reduce": "order", "shards": 1}


def scenario(home):
    roles, cut = Roles(home), threading.Event()
    roles.start(1, 2, 3, 4, 5)
    roles.wait()
    first, second = home.env["RBFOUNDRY_COORDINATORS"].split(",")
    for site, seen in enumerate((f"{first},{link(second, cut)}", f"{link(first, cut)},{second}"), 1):
        options = "--web", roles.sites[site - 1], "--coordinators", seen
        home.spawn("coordinator", site, *options, log="coordinators.log")
        options = "--name", f"site{site}", "--folder", home.dir / f"site{site}", "--coordinators", seen
        home.spawn("worker", "--count", 1, *options, log="workers.log")
    api = roles.api()
    if not until(lambda: len(api.get("status")["workers"]) == 2, 30):
        raise RuntimeError("the workers did not join")
    if not CONTROL:
        cut.set()
    time.sleep(2)
    began = time.monotonic()
    api.ok("PUT", "checks/long", QUESTION)
    state = api.finish("checks/long", 200)["state"]
    turns = (home.dir / "coordinators.log").read_text().count('"leading"') - 1
    return state != "done", f"after {time.monotonic() - began:.0f} s it is {state}, with {turns} takeovers"


main(scenario)
