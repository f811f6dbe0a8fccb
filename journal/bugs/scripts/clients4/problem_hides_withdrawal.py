"""A rollout does not say that a group's running protocol was withdrawn, if its row also has a problem.

The control leaves the budget readable.
"""

import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

address = rig.up()["address"]


def fleet(budget):
    rows = "".join(f"North,c{i},1 crash,{budget},10.0.0.{i}\n" for i in (1, 2, 3))
    rig.put("fleet.csv", "Group,Controller,Failure kind,Budget,Address\n" + rows)
    done = rig.rbf("fleet", "fleet.csv", "--rollout", "ro", "--cluster", address, "--time", 1, "--json")
    return json.loads(done.stdout)


build = fleet(20)["groups"][0]["protocol"]["proofs"][0]["checker_build"]
rig.must("withdraw", build, "--cluster", address)
change = fleet(20 if rig.CONTROL else "TBD")["rollout"][0]
rig.finish("withdrawn" not in change["why"], f"{change['state']}: {change['why']}")
