"""A rollout signs folders for what is not where a controller listens, and exits with 0. Nothing is started.

The control gives IP addresses and a port.
"""

import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

CASES = [
    ("IP address,Switch,Port", "10.1.1.{0},SW-01,{0}", None),
    ("Address", "00-30-A7-00-00-0{0}", None),
    ("Protocol,Address", "DNP3,0x0{0}", None),
    ("IP address,Broadcast port", "10.1.1.{0},7001", "10.1.1.1:7001"),
]
address, wrong = rig.up()["address"], 0
for index, (titles, cells, right) in enumerate(
    [("IP address,Port", "10.1.1.{0},7001", "10.1.1.1:7001")] if rig.CONTROL else CASES
):
    rows = "".join(f"North,c{i},1 crash,20,{cells.format(i)}\n" for i in (1, 2, 3))
    rig.put("fleet.csv", f"Group,Controller,Failure kind,Budget,{titles}\n{rows}")
    rig.rbf("fleet", "fleet.csv", "--rollout", f"ro{index}", "--cluster", address, "--time", 1)
    file = rig.WORK / f"ro{index}/north/epoch-1/c1/group.json"
    got = json.loads(file.read_text())["members"][0]["address"] if file.exists() else None
    print(f"{titles} = {cells.format(1)}: {got or 'blocked'}")
    wrong += got not in (None, right)
rig.finish(wrong, f"{wrong} rollouts have a wrong address")
