"""With two addresses for each controller, a rollout takes the management port's without asking."""

import json

from reader_rig import rig

rig.up()
wrong = []
for index, title in enumerate(("Protection IP", "SCADA IP", "WAN IP")):
    other = "Comment" if rig.CONTROL else "Mgmt IP"
    rows = "".join(f"North,C{i},crash:1,90,127.1.1.{i},127.9.9.{i}\n" for i in range(1, 5))
    rig.put("fleet.csv", f"Group,Controller,Failure kind,Budget,{title},{other}\n{rows}")
    done = rig.rbf("fleet", "fleet.csv", "--rollout", f"ro{index}", "--data", rig.DATA, "--time", 1)
    print(title, "exits with", done.returncode, done.stderr[-200:] * bool(done.returncode))
    if done.returncode == 0:
        group = json.loads((rig.WORK / f"ro{index}/north/epoch-1/c1/group.json").read_text())
        if group["members"][0]["address"].startswith("127.9.9."):
            wrong.append(title)
rig.finish(wrong, f'rolled out to "Mgmt IP" with exit 0, beside: {wrong}')
