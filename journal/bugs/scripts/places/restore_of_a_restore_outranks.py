"""A ledger is formatted on a clock that is a year ahead. On right clocks it is restored, that ledger is
restored, and then the first source is restored again. Three replicas move, and the machines that they left
return with the second restore's folders. With --control no clock is wrong.
"""

import time

from places_rig import CONTROL, FIVE, IMPOSSIBLE, main, move, readdress, stop, until

THREE = 3, 4, 5


def scenario(site):
    def make(name, *command, ahead=0):
        site.clocks["tool"] = 0 if CONTROL else ahead
        site.spawn("tool", site.new_host(), "ledger", *command, "--data", site.dir / name)
        if site.running.pop("tool").wait():
            raise RuntimeError(site.log("tool"))
        site.use(site.dir / name)

    site.run("credentials", site.dir / "credentials"), make("source", "format", ahead=365 * 86400)
    source = site.folders[1]
    for name in "first", "second":
        site.start(*FIVE), site.wait(), stop(site), make(name, "restore", site.folders[1])
    site.start(*FIVE), site.wait(), stop(site)
    hosts, folders, listed = dict(site.hosts), site.folders, site.env["RBFOUNDRY_REPLICAS"]
    make("last", "restore", source), site.start(*FIVE), site.wait()
    for n in THREE:
        site.kill(n), readdress(site, n), site.start(n)
        site.env["RBFOUNDRY_REPLICAS"] = listed
        move(site, n), site.wait()
    site.start("c1"), site.enrol(), site.ok("PUT", "requests/saved", IMPOSSIBLE), site.kill("c1")
    for n in THREE:
        site.spawn(f"old-{n}", hosts[n], "replica", n, "--folder", folders[n])
    time.sleep(8), site.start("c1")
    is_found = until(lambda: site.call("GET", "requests/saved")[0] == 200, 30)
    aside = len(list(site.dir.glob("last/*/set-aside-*")))
    return not is_found, f"a saved request gives {site.call('GET', 'requests/saved')[0]}, {aside} set aside"


main(scenario)
