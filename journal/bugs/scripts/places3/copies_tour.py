"""A copy of the five folders is started once with `up`, and the original goes on. A folder of the copy later
replaces a lost disk. Name a way. With --control the copy was never started.
"""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import BRACHA, CONTROL, FIVE, IMPOSSIBLE, begin, main, readdress, stop, until, wipe


def try_a_copy(site, use=lambda site: None):
    """Whatever runs is frozen meanwhile, as by a snapshot of the volume."""
    site.signal(signal.SIGSTOP, *FIVE), time.sleep(0.2)
    shutil.copytree(site.dir / "data", copy := site.dir / "copy"), site.signal(signal.SIGCONT, *FIVE)
    own, site.env = site.env, {k: v for k, v in site.env.items() if not k.startswith("RBFOUNDRY_")}
    if not CONTROL:
        site.run("up", "--data", copy, "--workers", 0), use(site), site.run("down", "--data", copy)
    site.env = own


def put_back(site, *numbers):
    for n in numbers:
        wipe(site, n), shutil.copytree(site.dir / "copy" / f"replica-{n}", site.folders[n])


def save(site):
    site.start("c1"), site.ok("PUT", "requests/later", IMPOSSIBLE)


def change_leaders(site, count):
    for _ in range(4):
        leader = next(r["number"] for r in site.health()["replicas"] if r["state"] == "leader")
        site.kill(leader), site.wait(count - 1), site.start(leader), site.wait(count)


def one_was_down(site):
    """Replica 5 has been down since before the copy. Disks 3 and 4 are lost, and 4 is the copy's."""
    site.start(*FIVE), site.wait(), site.kill(5), site.wait(4), try_a_copy(site), site.wait(4)
    change_leaders(site, 4), save(site), stop(site), wipe(site, 3), put_back(site, 4)


def two_were_down(site):
    """Replicas 4 and 5 have been down since before the copy. Only disk 3 is lost."""
    site.start(*FIVE), site.wait(), site.kill(4, 5), site.wait(3), try_a_copy(site), site.wait(3)
    save(site), stop(site), put_back(site, 3)


def lists_have_changed(site):
    """Replicas 1, 2 and 3 have since gone to new addresses, one at a time. Only disk 4 is lost."""
    try_a_copy(site)
    for n in 1, 2, 3:
        readdress(site, n), site.start(*FIVE), site.wait(), stop(site)
    site.start(*FIVE), save(site), stop(site), put_back(site, 4)


def check_large_files(site):
    own, site.token = site.token, site.run("token", "ada", "--data", site.dir / "copy").stdout.strip()
    for n in range(200):
        source = BRACHA + "".join(f"# {os.urandom(40).hex()}\n" for _ in range(3000))
        site.ok("PUT", f"checks/c{n}", {"source": source, "n": 4, "fault": "byzantine:1"}, via=0)
        site.ok("POST", f"checks/c{n}/cancel", via=0)
    site.token = own
    time.sleep(5)


def the_copy_was_busy(site):
    """The copy has dropped the start of its log. All five originals are current, and only disk 4 is lost."""
    try_a_copy(site, check_large_files), site.start(*FIVE), site.wait(), change_leaders(site, 5)
    save(site), stop(site), put_back(site, 4), site.say(sorted(os.listdir(site.folders[4])))


def killed_at_once(site):
    """The original loses power just after its first write."""
    try_a_copy(site), site.start(*FIVE), save(site), site.kill(*site.running), put_back(site, 4)


def two_folders(site):
    try_a_copy(site), site.start(*FIVE), save(site), stop(site), put_back(site, 4, 5)


def beside_an_empty_disk(site):
    try_a_copy(site), site.start(*FIVE), save(site), stop(site), put_back(site, 4), wipe(site, 5)


def while_it_runs(site):
    try_a_copy(site), site.start(*FIVE), save(site), site.wait(), site.kill(4, 5), put_back(site, 4, 5)


def scenario(site):
    begin(site), globals()[sys.argv[1]](site), site.start(*FIVE, "c1")
    until(lambda: site.call("GET", "requests/later")[0] in (200, 404), 40)
    code = site.call("GET", "requests/later")[0]
    is_whole = until(lambda: site.current() == len(FIVE), 15)
    said = site.run("ledger", "status", check=False).stdout
    return code != 200 or not is_whole, f"a saved request gives {code}: {' '.join(said.split())}"


main(scenario)
