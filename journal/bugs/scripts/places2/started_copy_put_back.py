"""The five stopped folders are copied, and the copy is tried out with `up`. The original goes on and saves a
request. Later one folder of the copy replaces a lost disk. With --control the copy was never started.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import CONTROL, FIVE, IMPOSSIBLE, begin, main, stop, until, wipe


def scenario(site):
    begin(site), shutil.copytree(site.dir / "data", copy := site.dir / "copy")
    own, site.env = site.env, {k: v for k, v in site.env.items() if not k.startswith("RBFOUNDRY_")}
    for _ in range(0 if CONTROL else 3):
        site.run("up", "--data", copy, "--workers", 1), site.run("down", "--data", copy)
    site.env = own
    site.start(*FIVE, "c1"), site.wait(), site.ok("PUT", "requests/later", IMPOSSIBLE), stop(site)
    wipe(site, 4), shutil.copytree(copy / "replica-4", site.folders[4])
    site.start(*FIVE, "c1"), until(lambda: site.call("GET", "requests/later")[0] in (200, 404), 60)
    code, said = site.call("GET", "requests/later")[0], site.run("ledger", "status", check=False).stdout
    return code != 200, f"a saved request gives {code}: {' '.join(said.split())}"


main(scenario)
