"""A ledger is made on a clock that is a year ahead, and three of its machines are lost. A second one is made
on a right clock, with three other machines. The lost ones return, and a coordinator restarts.

Both are formatted, or with --restored, both are restored from a ledger that the fast clock formatted.
With --control no clock is wrong.
"""

import sys
import time

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, main, until

THREE = 3, 4, 5


def scenario(site):
    def make(name, *command, ahead=0):
        site.clocks["tool"] = 0 if CONTROL else ahead
        site.spawn("tool", site.new_host(), "ledger", *command, "--data", site.dir / name)
        if site.running.pop("tool").wait():
            raise RuntimeError(site.log("tool"))
        site.use(site.dir / name)

    site.run("credentials", site.dir / "credentials"), make("first", "format", ahead=365 * 86400)
    command = ("restore", site.folders[1]) if "--restored" in sys.argv else ("format",)
    if "--restored" in sys.argv:
        make("earlier", *command)
    site.start(*FIVE), site.wait(), time.sleep(1), site.kill(*FIVE)
    hosts, folders, listed = dict(site.hosts), site.folders, site.env["RBFOUNDRY_REPLICAS"]
    make("later", *command), site.start(*FIVE), site.wait()
    for n in THREE:
        site.kill(n)
        site.hosts[n] = site.new_host()
        site.relist(), site.start(n)
        site.env["RBFOUNDRY_REPLICAS"], move = listed, ("ledger", "move", n, f"{site.hosts[n]}:7421")
        until(lambda move=move: not site.run(*move, check=False).returncode, 30), site.wait()
    site.start("c1"), site.enrol(), site.ok("PUT", "requests/saved", IMPOSSIBLE), site.kill("c1")
    for n in THREE:
        site.spawn(f"old-{n}", hosts[n], "replica", n, "--folder", folders[n])
    time.sleep(5), site.start("c1")
    is_found = until(lambda: site.call("GET", "requests/saved")[0] == 200, 30)
    aside = len(list(site.dir.glob("later/*/set-aside-*")))
    return not is_found, f"a saved request gives {site.call('GET', 'requests/saved')[0]}, {aside} set aside"


main(scenario)
