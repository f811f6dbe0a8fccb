"""After an upgrade from 0.6.0 (RBF_OLD), can a group whose plans were put back get a complete dossier?

With --control, today's release makes the rollout too.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from fleet_rig import CONTROL, OLD, RBF, main, until

SITES = '[sites]\nnorth = ["n1", "n2", "n3"]\nsouth = ["s1", "s2"]\n'
PLACE = "fleet.csv", "--rollout", "rollout", "--data", "cluster", "--json"


def write(lan, line):
    link = f'{{between = ["north", "south"], price = {line}, delay = 5}}'
    Path("net.toml").write_text(f"lan = {{price = {lan}, delay = 1}}\nlinks = [{link}]\n{SITES}")
    names = "n1", "n2", "n3", "s1", "s2"
    rows = (f"Harbour,{name},1 liar,net.toml,127.0.0.{at}\n" for at, name in enumerate(names, 1))
    Path("fleet.csv").write_text("Group,Controller,Failure kind,Network file,Address\n" + "".join(rows))


def scenario(fleet):
    def change(*options):
        (step,) = json.loads(fleet.run("fleet", *PLACE, "--offline", "--time", 2, *options).stdout)["rollout"]
        fleet.say(step["state"], step["why"])

    def gaps():
        return json.loads(fleet.run("fleet", "dossier", *PLACE, codes=(0, 20)).stdout)["groups"][0]["gaps"]

    fleet.install(RBF if CONTROL else OLD), fleet.up()
    write(1, 10), change()
    write(9, 1), change()
    change("--roll-back", "Harbour", "previous")
    fleet.say("gaps before the upgrade:", gaps())
    fleet.run("down", "--data", "cluster"), fleet.install(RBF), fleet.up()
    change()
    until(lambda: not gaps(), 60, 5)
    fleet.say(fleet.run("status", "--data", "cluster").stdout.partition("\nRequests")[2].split("\n")[0])
    fleet.say("gaps after it:", left := gaps())
    return left


main(scenario)
