"""Three machines are lost, so the ledger is restored, and three new machines are brought in by `ledger move`.
The lost machines come back. Replicas 4 and 5 then lose their disks, and start empty on the list that they
always had. They join the earlier ledger, which starts again. --control leaves the lost machines off.
"""

import shutil
import time

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, main, until


def scenario(site):
    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol()
    site.ok("PUT", "requests/first", IMPOSSIBLE)
    site.run("ledger", "backup", site.dir / "backup")
    folders, hosts, token = site.folders, dict(site.hosts), site.token
    site.kill(*site.running)
    site.run("ledger", "restore", site.dir / "backup", "--data", site.dir / "new")
    site.use(site.dir / "new")
    site.hosts |= {n: site.new_host() for n in (1, 2, 3)}
    moved = ",".join(f"{site.hosts[n]}:7421" for n in FIVE)
    site.start(1, 2, 3, options=("--replicas", moved)), site.start(4, 5, "c1")
    time.sleep(3)
    for n in (1, 2, 3):
        site.run("ledger", "move", n, f"{site.hosts[n]}:7421", check=n == 3)
    site.wait(), site.enrol()
    site.ok("PUT", "requests/later", IMPOSSIBLE)
    for n in () if CONTROL else (1, 2, 3):
        site.spawn(f"old-{n}", hosts[n], "replica", n, "--folder", folders[n])
    time.sleep(4)
    site.wait()
    for n in (4, 5):
        site.kill(n), shutil.rmtree(site.folders[n]), site.start(n)
        refilled = until(lambda: site.current() == 5, 20)
        site.say(f"replica {n} is empty:", site.run("ledger", "status", check=False).stdout)
    time.sleep(5)
    site.say("the coordinator that ran on says", site.call("GET", "requests/later")[0])
    site.kill("c1"), site.start("c1")
    time.sleep(5)
    new, old = (site.call("GET", "requests/later", token=one)[0] for one in (site.token, token))
    return (
        not refilled or (new, old) != (200, 401),
        f"a saved request reads {new} with today's token, and {old} with one from before the restore",
    )


main(scenario)
