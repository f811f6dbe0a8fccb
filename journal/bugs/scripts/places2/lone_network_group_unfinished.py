"""Is one group on a network, whose budget no plan can meet, `unfinished` although it has two idle workers to
itself? With --control the network is one whose origins are all alike.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "answers"))

from answers_rig import CONTROL, ask, main, up

NETWORKS = Path(__file__).resolve().parents[4] / "testbed/data/networks"
ROW = "Heath,12,mesh-12.toml,byzantine:2" if CONTROL else 'Harbour,9,triangle-9.toml,"byzantine:1,crash:1"'


def scenario():
    shutil.copytree(NETWORKS, ".", dirs_exist_ok=True)
    Path("fleet.csv").write_text(f"Group,Controllers,Network file,Failure kind,Budget\n{ROW},3")
    up()
    [group] = ask("fleet", "fleet.csv", "--time", 6, "--out", "report", codes=(20,))["groups"]
    cpu = ask("fetch", group["request"])["effort"]["cpu_seconds"]
    return group["outcome"] == "unfinished", f"after {cpu:.1f} CPU-seconds in 6 s: {group['reason']}"


main(scenario)
