"""Group b takes an address that a gives up. That run's output is lost, and in the next one a is blocked.

b must then be blocked too, since a's controller stays where it was. The control leaves out the lost run.
"""

import json
from pathlib import Path

from clients_rig import CONTROL, DATA, RBF, WORK, finish, put, rbf, spawn, up

OPTIONS = "--data", DATA, "--time", 1, "--json", "--rollout", "rollout"


def inventory(first_of_a, first_of_b, budget_of_a=100):
    rows = ["Group,Controller,Failure kind,Budget,Address"]
    for group, budget, hosts in (("a", budget_of_a, (first_of_a, 2, 3)), ("b", 100, (first_of_b, 12, 13))):
        rows += [f"{group},{group}{at},crash:1,{budget},127.0.9.{host}" for at, host in enumerate(hosts)]
    return put("fleet.csv", "\n".join([*rows, ""]))


def roll_out(file):
    return {change["group"]: change for change in json.loads(rbf("fleet", file, *OPTIONS).stdout)["rollout"]}


def require(test):
    if not test:
        raise RuntimeError("the rollout did not get there")


up()
require({change["state"] for change in roll_out(inventory(1, 11)).values()} == {"new"})
if not CONTROL:
    with Path("/dev/full").open("w") as full:
        require(spawn(RBF, "fleet", inventory(4, 1), *OPTIONS, stdout=full, stderr=full).wait(100))
    require((WORK / "rollout/b/epoch-2").is_dir())
a, b = roll_out(inventory(4, 1, "TBD")).values()
require(a["state"] == "blocked")
again = roll_out(inventory(4, 1, "TBD"))["b"]["state"]
finish(b["state"] != "blocked", f"a is blocked; b is {b['state']} ({b['why']}), and then {again}")
