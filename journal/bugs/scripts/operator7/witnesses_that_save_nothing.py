"""The disks of replicas 1 to 3 fail every sync, and the three are moved to other machines, one at a time.
They count as witnesses of each other's moves, and save none. Later their old machines start beside two empty
replacements, and saved requests are gone. With --control the disks work.
"""

import shutil
import time

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, main, until

THREE = 1, 2, 3


def scenario(site):
    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol()
    site.ok("PUT", "requests/before", IMPOSSIBLE)
    old = dict(site.hosts), dict(site.folders)
    for n in () if CONTROL else THREE:
        (site.dir / f"{n}.syncs").write_text("100 0")
    time.sleep(3)
    for n in THREE:
        site.kill(n)
        (site.dir / f"{n}.syncs").unlink(missing_ok=True)
        site.hosts[n] = site.new_host()
        site.folders[n] = shutil.copytree(site.folders[n], site.dir / f"moved-{n}")
        site.start(n, options=("--replicas", ",".join(f"{site.hosts[one]}:7421" for one in FIVE)))
        time.sleep(3)
        done = site.run("ledger", "move", n, f"{site.hosts[n]}:7421", check=False)
        site.say(done.stdout, done.stderr)
        if done.returncode:
            return False, f"move {n} did not succeed"
        time.sleep(2)
    site.wait()
    site.ok("PUT", "requests/saved", IMPOSSIBLE)
    site.kill(*FIVE, "c1")
    shutil.rmtree(site.folders[4]), shutil.rmtree(site.folders[5])
    new = site.hosts, site.folders
    site.hosts, site.folders = old
    site.start(*FIVE, "c1")
    until(lambda: site.call("GET", "requests/before")[0] == 200, 25)
    meanwhile = site.call("GET", "requests/saved")[0]
    site.say(site.run("ledger", "status", check=False).stdout)
    site.kill(*THREE)
    site.hosts, site.folders = new
    site.relist(), site.start(*THREE)
    until(lambda: site.call("GET", "requests/saved")[0] == 200, 40)
    site.say(site.run("ledger", "status", check=False).stdout)
    last = site.call("GET", "requests/saved")[0]
    said = f"a saved request gets status {meanwhile}, and {last} once the moved replicas are back"
    return meanwhile == 404 or last != 200, said


main(scenario)
