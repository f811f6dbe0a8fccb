"""Changes a rollout at random with no controller running: proposals_walk.py SEED SECONDS [COMMAND...].

Each COMMAND is an earlier release that changes it first. Every fresh proposal must apply, a second dry run
must change nothing more, and the dossier must be complete unless a group is blocked.
"""

import itertools
import json
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from fleet_rig import RBF, main, until

KINDS = "1 crash", "2 crashes", "1 liar", "1 crash uniform", "1 liar or 2 crashes"
PLACE = "fleet.csv", "--rollout", "rollout", "--data", "cluster"
numbers = itertools.count(100)


def write(groups, has_networks):
    lines = ["Group,Controller,Failure kind,Budget,Max steps,IP address" + ",Network file" * has_networks]
    for at, (name, g) in enumerate(groups.items()):
        file = f"{at}.toml" if g["price"] else ""
        for member, address in g["members"].items():
            cells = name, member, g["kind"], g["budget"], "" if file else g["steps"], address
            lines.append(",".join(map(str, (*cells, *[file] * has_networks))))
        if file:
            names = [*g["members"]]
            link = f'{{between = ["one", "two"], price = {g["price"]}, delay = {g["delay"]}}}'
            sites = f"one = {json.dumps(names[: g['cut']])}\ntwo = {json.dumps(names[g['cut'] :])}\n"
            Path(file).write_text(f"lan = {{price = 2, delay = 1}}\nlinks = [{link}]\n[sites]\n{sites}")
    Path("fleet.csv").write_text("\n".join(lines) + "\n")


def add(g):
    number = next(numbers)
    g["members"][f"RTU-{number}"] = f"127.8.{number // 200}.{number % 200 + 1}"


def edit(groups, has_networks):
    """Returns what was done, and the options that go with it."""
    g = groups[name := random.choice([*groups])]
    one = random.choice([*g["members"]])
    steps = "kind add remove move steps budget shuffle" + " net price delay cut" * has_networks
    steps += " protocol fastest back number key renew continue close status forget" * has_networks
    step = random.choice(steps.split())
    if step == "add" and len(g["members"]) < 7:
        add(g)
    if step == "remove" and len(g["members"]) > 5:
        del g["members"][one]
    if step == "move":
        g["members"][one] = f"127.7.0.{next(numbers) % 250 + 1}"
    if step == "shuffle":
        g["members"] = dict(random.sample([*g["members"].items()], len(g["members"])))
    if step == "status":
        Path("rollout/status.key").unlink(missing_ok=True)
    for path in Path("rollout").glob("*/*/*/member.keys") if step == "forget" else ():
        path.unlink()
    g |= {
        "kind": {"kind": random.choice(KINDS)},
        "steps": {"steps": random.choice(["", 3, 4])},
        "budget": {"budget": random.choice([60, 90])},
        "net": {"price": 0 if g["price"] else 10},
        "price": {"price": g["price"] and random.choice([1, 3, 30])},
        "delay": {"delay": random.choice([2, 9])},
        "cut": {"cut": random.choice([2, 3])},
    }.get(step, {})
    options = {
        "protocol": ["--renew-protocol", name],
        "fastest": ["--renew-protocol", name, "--prefer", "fastest"],
        "back": ["--roll-back", name, "previous"],
        "number": ["--roll-back", name, random.randint(1, 3)],
        "key": ["--new-key", name, one],
        "renew": ["--renew", name],
        "continue": ["--continue-keys"],
        "close": ["--close", name],
    }
    return f"{step} {name}", options.get(step, [])


def propose(fleet, *options):
    words = *PLACE, "--offline", "--dry-run", "--save", "change.json", "--json", *options
    return json.loads(fleet.run("fleet", *words).stdout)["rollout"]


def gaps(fleet):
    written = fleet.run("fleet", "dossier", *PLACE, "--json", codes=(0, 20))
    words = "check-dossier", "dossier.html", "--key", "rollout/foundry.key.pub", "--prove", "--json"
    groups = json.loads(fleet.run("fleet", *words, codes=(written.returncode,)).stdout)["groups"]
    return {one["name"]: one["gaps"] for one in groups if one["gaps"]}


def scenario(fleet):
    random.seed(sys.argv[1])
    usual = {"budget": 90, "steps": "", "price": 0, "delay": 5, "cut": 2}
    groups = {name: usual | {"members": {}, "kind": random.choice(KINDS)} for name in ("North", "Höfn")}
    for g, _ in itertools.product(groups.values(), range(5)):
        add(g)
    for release in sys.argv[3:]:
        fleet.install(release), fleet.up()
        is_late = "0.6" in fleet.run("--version").stdout
        groups["Höfn"]["price"] = 10 * is_late
        for _ in range(6 if is_late else 2):
            what, options = edit(groups, is_late) if Path("rollout").exists() else ("first", [])
            write(groups, is_late)
            done = fleet.run("fleet", *PLACE, "--time", 1, *options, *["--offline"] * is_late, codes=())
            fleet.say("earlier:", what, done.returncode, done.stderr[-200:])
        fleet.run("down", "--data", "cluster")
    fleet.install(RBF), fleet.up()
    wrong, what, options = [], "upgrade", ["--upgrade"]
    while time.monotonic() - fleet.began < int(sys.argv[2]):
        write(groups, True)
        steps = propose(fleet, *options)
        fleet.say(what, [(one["state"], one["why"]) for one in steps])
        done = fleet.run("fleet", "apply", "change.json", "--data", "cluster", "--offline", codes=())
        found = [done.stdout + done.stderr] * (done.returncode not in (0, 20))
        again = propose(fleet, *options[2:] * ("--prefer" in options))
        settled = {one["group"] for one in steps if one["state"] != "blocked"}
        found += [one for one in again if one["state"] != "unchanged" and one["group"] in settled]
        if not found and not until(lambda s=settled: s.isdisjoint(gaps(fleet)), 20, 3):
            found.append(gaps(fleet))
        if found:
            fleet.say("WRONG", *found)
        wrong += found
        what, options = edit(groups, True)
    return wrong


main(scenario)
