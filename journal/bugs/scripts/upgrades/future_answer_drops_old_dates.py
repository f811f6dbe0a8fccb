"""Does `future."Install date" = "skip"`, given for a planned controller, also drop one that is in service?

The first run, by RBF_OLD if that is set, asks about the planned one and rolls the group out. Today's release
then proposes a change from the same files. With --control, each date in service is an ordinary one.
"""

import json
import sys
from datetime import date
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from fleet_rig import CONTROL, OLD, RBF, main

PLANNED = date.today().year + 3
CASES = {  # the planned controller's date, the usual one, and that of RTU-5
    "day-first": (f"01-06-{PLANNED % 100}", "12-03-15", "31-05-15"),
    "new-year": (f"{PLANNED}-06-01", "2015-03-12", "1999-12-31"),
    "unknown": (f"{PLANNED}-06-01", "2015-03-12", "1970-01-01"),
}


def is_dropped(fleet, name, planned, usual, odd):
    dates = [f"{planned},", *[f"{usual},Active"] * 3, f"{usual if CONTROL else odd},Active"]
    rows = (f"North,RTU-{at},1 crash,40,127.0.0.1:{7600 + at},{one}\n" for at, one in enumerate(dates, 1))
    header = "Group,Controller,Failure kind,Budget,Address,Install date,Status\n"
    Path(file := f"{name}.csv").write_text(header + "".join(rows))
    words = "fleet", file, "--rollout", name, "--data", f"{name}-data", "--offline", "--json"
    fleet.install(OLD or RBF)
    (question,) = json.loads(fleet.run("fleet", file, "--dry-run", "--json").stdout)["questions"]
    Path(f"{name}.mapping.toml").write_text(f'{question["key"]} = "skip"\n')
    fleet.run(*words, "--time", 1, "--workers", 1)
    fleet.install(RBF)
    said = json.loads(fleet.run(*words, "--dry-run").stdout)
    (group,), (step,) = said["groups"], said["rollout"]
    fleet.say(question["text"], f"Then: {group['n']} controllers, {step['state']}", step["why"])
    return group["n"] != 4 and not group["problem"]


main(lambda fleet: sum(is_dropped(fleet, name, *case) for name, case in CASES.items()))
