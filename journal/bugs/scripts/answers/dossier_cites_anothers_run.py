"""After an upgrade from 0.6.0, does a dossier give a group the live run of another group's network?

Two groups have the same plans on networks with other links. With --control, today's release rolls them out.
"""

import json
import re
from pathlib import Path

from answers_rig import CONTROL, OLD, RBF, ask, down, main, run, until, up

GROUPS = {"Harbour": ("ab", 20, 10), "Quarry": ("xy", 300, 40)}
NETWORK = """lan = {{ price = 1, delay = 1 }}
links = [{{ between = ["{0}", "{1}"], price = {2}, delay = {3} }}]
[sites]
{0} = ["{0}1", "{0}2"]
{1} = ["{1}1", "{1}2"]
"""


def scenario():
    first, rows = RBF if CONTROL else OLD, ["Group,Controller,Network file,Must survive,Address"]
    up(first)
    for name, (sites, price, delay) in GROUPS.items():
        Path(f"{sites}.toml").write_text(NETWORK.format(*sites, price, delay))
        for node in (site + number for site in sites for number in "12"):
            rows.append(f"{name},{node},{sites}.toml,1 crash,127.0.0.1:{7600 + len(rows)}")
        Path("fleet.csv").write_text("\n".join(rows))
        ask("fleet", "fleet.csv", "--rollout", "rollout", "--offline", exe=first)
    runs = ask("status", exe=first)["counts"]["live_runs"]
    down(first)
    up()
    if not (CONTROL or until(lambda: ask("status")["counts"]["live_runs"] >= 2 * runs)):
        raise RuntimeError("the live runs were not repeated")
    ask("fleet", "dossier", "fleet.csv", "--rollout", "rollout", codes=(0, 20))
    check = run("fleet", "check-dossier", "dossier.html", "--key", "rollout/foundry.key.pub", codes=None)
    facts = json.loads(re.search('application/json">([^<]*)', Path("dossier.html").read_text())[1])
    wrong = []
    for entry in facts["entries"]:
        name = entry["group"]["name"]
        reports = [one["live"]["report"] for one in facts["proofs"][entry["proofs"]] if one.get("live")]
        print(name, "cites runs with the prices", {str(one["prices"]) for one in reports})
        wrong += [name] * any(one["nodes"][0][0] not in GROUPS[name][0] for one in reports)
    return wrong, f"groups with another network's run: {wrong}. {check.stdout.splitlines()[0]}"


main(scenario)
