"""A rollout takes the address of a gateway, a switch or a modem, or a former one, for the controller's."""

import json

from rollout_rig import rig

rig.up()
wrong = []
titles = [("Gateway IP",), ("Switch IP",), ("BMC IP address",), ("Old IP address",)]
titles += [
    (other, own)
    for other in ("Gateway IP", "Old IP address")
    for own in ("Host", "Address", "FQDN", "IPv4", "Endpoint")
]
for index, some in enumerate([("IP address",)] if rig.CONTROL else titles):
    cells = "10.9.9.{0}", "10.1.1.{0}"
    row = "North,C{0},crash:1,90," + ",".join(cells[rig.CONTROL :][: len(some)]) + "\n"
    rig.put(
        "fleet.csv",
        f"Group,Controller,Failure kind,Budget,{','.join(some)}\n" + "".join(map(row.format, range(1, 5))),
    )
    done = rig.rbf("fleet", "fleet.csv", "--rollout", f"ro{index}", "--data", rig.DATA, "--time", 1)
    if done.returncode == 0:
        group = json.loads((rig.WORK / f"ro{index}/north/epoch-1/c1/group.json").read_text())
        if group["members"][0]["address"].startswith("10.9.9."):
            wrong.append(some)
rig.finish(wrong, f"rolled out to the first of these columns, with exit 0: {wrong}")
