"""A rollout takes some MAC addresses for hosts, drops a "Port No." column, blames a good address for a bad
port, and does not print that an unlisted group's protocol was withdrawn. No address here is ever called.

The control uses the neighbouring forms that work.
"""

import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

cluster = rig.up()["address"]


def fleet(folder, *args, group="North", third="192.0.2.3", title="Port", port=7601, budget=20):
    hosts = enumerate(("192.0.2.1", "192.0.2.2", third))
    rows = "".join(f"{group},c{i},1 crash,{budget},{host},{port}\n" for i, host in hosts)
    rig.put("fleet.csv", f"Group,Controller,Failure kind,Budget,IP address,{title}\n{rows}")
    return rig.rbf("fleet", "fleet.csv", "--rollout", folder, "--cluster", cluster, "--time", 1, *args).stdout


def change(folder, **more):
    return json.loads(fleet(folder, "--json", **more))["rollout"][0]


bugs = []
for mac in ["00-1A-2B-3C-4D-5E"] if rig.CONTROL else ["001A2B3C4D5E", "001a2b-3c4d5e", "001a-2b3c-4d5e"]:
    if change(mac, third=mac)["state"] != "blocked":
        bugs.append(f"{mac} is taken for a host")
folder = change("titled", title="Port #" if rig.CONTROL else "Port No.")["folder"]
if folder and ":7600" in (rig.WORK / folder / "c0/group.json").read_text():
    bugs.append('"Port No." says 7601, and the rollout 7600')
if '"192.0.2.1" is not' in change("switch", port=4 if rig.CONTROL else "Gi1/0/4")["why"]:
    bugs.append("the address is blamed for the port")
build = json.loads(fleet("gone", "--json"))["groups"][0]["protocol"]["proofs"][0]["checker_build"]
rig.must("withdraw", build, "--cluster", cluster)
if "withdrawn" not in fleet("gone", group="North" if rig.CONTROL else "South", budget="TBD"):
    bugs.append("the output does not say that the unlisted group's protocol was withdrawn")
rig.finish(bugs, "; ".join(bugs))
