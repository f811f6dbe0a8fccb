"""The answer "a blank repeats the value above it" is passed over once another group leaves the file.

Quarry's row stays the same. With --control, the group that leaves is not the one that says "no" and "none".
"""

import json
from pathlib import Path

from reader_rig import CONTROL, main

ROWS = {"Harbour": "yes,3", "Quarry": ",", "Pier": "no,none", "Mill": "yes,4"}
PLACE = "--rollout", "rollout", "--data", "cluster", "--offline", "--json"


def run(fleet, names, *options):
    rows = (
        f"{name},{name}-{at},1 crash,{ROWS[name] if at == 1 else ','},90,127.0.{number}.{at}\n"
        for number, name in enumerate(ROWS)
        for at in range(1, 5)
        if name in names
    )
    header = "Group,Controller,Failure kind,Uniform,Max steps,Budget,Address\n"
    Path("fleet.csv").write_text(header + "".join(rows))
    return json.loads(fleet.run("fleet", "fleet.csv", *PLACE, *options, codes=(0, 20)).stdout)


def scenario(fleet):
    fleet.up()
    keys = [question["key"] for question in run(fleet, ROWS, "--dry-run")["questions"]]
    fleet.say("asked:", *keys)
    Path("fleet.mapping.toml").write_text('blank."Uniform" = "above"\nblank."Max steps" = "above"\n')
    run(fleet, ROWS, "--time", 1)
    for names in ROWS, ROWS.keys() - {"Mill" if CONTROL else "Pier"}:
        said = run(fleet, names, "--dry-run")
        (group,) = (one for one in said["groups"] if one["name"] == "Quarry")
        steps = [one for one in said["rollout"] if "quarry" in str(one).lower()]
        fleet.say(
            group["fault"], group["max_steps"], group["problem"], [(s["state"], s["why"]) for s in steps]
        )
    return not group["problem"] and (group["fault"], group["max_steps"]) != ("crash:1,uniform", 3)


main(scenario)
