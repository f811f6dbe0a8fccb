"""Are groups on networks `none-found` for their budget of messages after a small part of a core?

With --control each is asked for alone, so that it has the workers to itself.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "answers"))

from answers_rig import CONTROL, ask, main, up

NETWORKS, SECONDS = Path(__file__).resolve().parents[4] / "testbed/data/networks", 3
ROWS = [
    'Harbour,9,triangle-9.toml,"byzantine:1,crash:1",36',
    "Quarry,16,hard-ring-16.toml,byzantine:2,95",
    "Mill,16,dual-hub-16.toml,byzantine:2,95",
    'Forge,12,mesh-12.toml,"byzantine:1,crash:1@site",90',
    'Kiln,12,mesh-12.toml,"byzantine:1,outage:1@site",70',
    "Heath,12,mesh-12.toml,byzantine:2,70",
]


def scenario():
    shutil.copytree(NETWORKS, ".", dirs_exist_ok=True)
    up()
    starved = []
    for rows in [[row] for row in ROWS] if CONTROL else [ROWS]:
        Path("fleet.csv").write_text("\n".join(["Group,Controllers,Network file,Failure kind,Budget", *rows]))
        for group in ask("fleet", "fleet.csv", "--time", SECONDS, "--out", "report", codes=(0, 20))["groups"]:
            cpu = ask("fetch", group["request"], codes=(0, 20))["effort"]["cpu_seconds"]
            print(group["name"], group["outcome"], f"{cpu:.2f} CPU-seconds", group["reason"])
            if group["outcome"] == "none-found" and cpu < SECONDS / 2:
                starved.append(group["name"])
    return starved, f"none-found with less than half a core: {starved}"


main(scenario)
