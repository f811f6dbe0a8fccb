"""Three smaller misreadings, each with no question. With --control, the files lack what sets them off."""

import json
import sys
from datetime import date
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from fleet_rig import CONTROL, main

HEADER = "Group,Controller,Failure kind,Budget"
PLACE = "--data", "cluster", "--offline"


def write(titles, cells, order=1):
    rows = [f"North,RTU-{at},1 crash,40,{cells(at)}\n" for at in range(1, 6)]
    Path("fleet.csv").write_text(f"{HEADER},{titles}\n" + "".join(rows[::order]))


def roll_out(fleet, folder):
    """Returns the signed addresses, or none if the group is blocked."""
    fleet.run("fleet", "fleet.csv", "--rollout", folder, "--time", 1, *PLACE, codes=(0, 20))
    files = sorted(Path(folder).glob("north/*/rtu-1/group.json"))
    return sorted(one["address"] for file in files[-1:] for one in json.loads(file.read_text())["members"])


def sorting_moves_ports(fleet):
    signed = []
    for order in 1, -1:
        write("Address,Port", lambda at: f"127.0.0.{at},{'7700' * (CONTROL or at == 1)}", order)
        signed.append(roll_out(fleet, "sorted"))
    fleet.say("before and after sorting:", *signed)
    return signed[0] != signed[1]


def second_address_is_dropped(fleet):
    write("IP address,Address", lambda at: f"127.0.0.{at}{':7700' * CONTROL},127.0.0.{at}:7700")
    fleet.say("with port 7700 under Address:", signed := roll_out(fleet, "second"))
    return any(one.endswith(":7600") for one in signed)


def day_is_taken_for_a_year(fleet):
    day = f"December 20{f', {date.today().year + 1}' * CONTROL}"
    write("Decommissioning date", lambda at: f'"{day}"' * (at == 5))
    said = fleet.run("fleet", "fleet.csv", "--dry-run", "--inactive", "skip", "--json").stdout
    (group,) = json.loads(said)["groups"]
    fleet.say(f"one of five is to go on {day}:", group["n"], group["problem"])
    return group["n"] != 5 and not group["problem"]


def scenario(fleet):
    fleet.up()
    cases = sorting_moves_ports, second_address_is_dropped, day_is_taken_for_a_year
    return sum(case(fleet) for case in cases)


main(scenario)
