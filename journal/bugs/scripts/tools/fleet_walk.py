"""Changes a rollout under load: fleet_walk.py SEED SECONDS MEMBERS KIND [--kills] [--ring] [--away].

With RBF_OLD, that release rolls the group out and runs it first. With --midway it is 0.6.0, which
makes the first changes too, and is upgraded under load. Each change must settle, the record must keep
the controller's promises, and the dossier must be complete.
"""

import json
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from fleet_rig import OLD, RBF, main, until

KILLS, MIDWAY = "--kills" in sys.argv, "--midway" in sys.argv


def run_old(fleet):
    def printed(name):
        return [json.loads(line) for line in Path(f"{name}.out").read_text().split("\n")[:-1]]

    def are_up(name):
        healths = [one for one in printed(name) if one["event"] == "health"]
        return healths and {*healths[-1]["members"].values()} == {"up"} and not healths[-1].get("unconfirmed")

    fleet.install(OLD), fleet.up(), fleet.fleet("--time", 2), fleet.copy_out()
    for name in fleet.members:
        with open(f"{name}.out", "w") as out:
            fleet.running[name] = subprocess.Popen(f"devices/{name}/start", stdin=subprocess.PIPE, stdout=out)
    until(lambda: all(map(are_up, fleet.members)), 30)
    for name, process in fleet.running.items():
        process.stdin.write("".join(f"{name} plain {number}\n" for number in range(-20, 0)).encode())
        process.stdin.flush()
        fleet.sent += [(f"{name} plain {number}", "confirmed", 1, 0) for number in range(-20, 0)]
    time.sleep(5)
    until(lambda: all(map(are_up, fleet.members)), 30)
    fleet.stop(*fleet.members, how=signal.SIGKILL if KILLS else signal.SIGTERM)
    for name in fleet.members:
        fleet.events[name] += [one for one in printed(name) if "position" in one]
    fleet.run("down", "--data", "cluster"), fleet.install(RBF)


def choose(fleet, size, gone):
    """Edits the inventory. Returns a name for the step, the options, and who must be restarted."""
    one, other = random.sample(sorted(fleet.members), 2)
    steps = "renew continue continue close lost stolen move swap status device size size model back protocol"
    step = random.choice([*steps.split(), "replace", "power"])
    if step == "size":
        step = "add" if len(fleet.members) == size else "remove"
    if step in ("lost", "device"):
        fleet.lose(one)
    if step == "power":
        fleet.stop(*fleet.members, how=signal.SIGKILL)
    if step in ("add", "replace"):
        is_back = gone and random.random() < 0.5
        fleet.lose(new := gone.pop() if is_back else f"rtu-{100 + fleet.epoch}")
        fleet.members[new] = fleet.new_address()
    if step in ("remove", "replace"):
        del fleet.members[one]
        gone.append(one)
        if random.random() < 0.4:
            fleet.lose(one)
            step += " dead"
    if step == "move":
        fleet.members[one] = fleet.new_address()
    if step == "swap":
        fleet.members |= {one: fleet.members[other], other: fleet.members[one]}
    if step == "status":
        Path("rollout/status.key").unlink()
    if step == "model" and size > 3 and "--ring" not in sys.argv:
        fleet.fault = {"1 crash": "1 liar", "1 liar": "1 crash"}.get(fleet.fault, fleet.fault)
    options = {
        "renew": "--renew all",
        "continue": "--continue-keys",
        "close": "--close all",
        "lost": f"--new-key North {one}",
        "stolen": f"--new-key North {one}",
        "back": "--roll-back North previous",
        "protocol": f"--renew-protocol North --prefer {random.choice(['fastest', 'cheapest'])}",
    }
    return (
        f"{step} {one}",
        options.get(step, "").split(),
        {"move": {one}, "swap": {one, other}}.get(step, set()),
    )


def keys_of(fleet):
    return {name: Path(f"devices/{name}/member.keys").read_bytes() for name in fleet.running}


def scenario(fleet):
    random.seed(sys.argv[1])
    size, fleet.fault, gone, wrong = int(sys.argv[3]), sys.argv[4], [], []
    fleet.members = {f"rtu-{900 + at}": fleet.new_address() for at in range(size)}
    is_old, old_steps = MIDWAY, random.randint(2, 10)
    if OLD:
        fleet.install(OLD) if MIDWAY else run_old(fleet)
    fleet.up()
    fleet.say(fleet.change("--time", 2, *["--upgrade", "--offline"] * bool(OLD)))
    fleet.start(*fleet.members), fleet.attach(*fleet.members)
    while (
        is_settled := fleet.settle(25) or fleet.attest() or fleet.settle(45)
    ) and time.monotonic() - fleet.began < int(sys.argv[2]):
        if is_old and fleet.epoch > old_steps:
            is_old = False
            fleet.say("upgrading")
            for name in fleet.members:
                fleet.stop(name, how=random.choice([signal.SIGKILL, signal.SIGTERM]))
                time.sleep(random.choice([0, 0.3]))
            (
                fleet.run("down", "--data", "cluster"),
                fleet.install(RBF),
                fleet.start(*fleet.members),
                fleet.up(),
            )
            continue
        keys, before = keys_of(fleet), (dict(fleet.members), fleet.fault, gone[:])
        name, options, moved = choose(fleet, size, gone)
        away = random.sample(sorted(fleet.members.keys() & keys.keys()), "--away" in sys.argv)
        fleet.stop(*away, how=signal.SIGKILL)
        step = fleet.propose(*options, *["--time", 1] * name.startswith(("add", "model", "re")))
        fleet.say(name, away, step["state"], step["folder"], step["why"])
        if step["state"] == "changed":
            if KILLS and not is_old:
                cut = ["timeout", "-s", "KILL", str(random.uniform(0.3, 1.5)), "rbfoundry", "fleet", "apply"]
                subprocess.run([*cut, "change.json", "--data", "cluster"], capture_output=True)
            fleet.apply(), fleet.copy_out()
            moved |= {name for name, key in keys_of(fleet).items() if keys[name] != key}
            fleet.reload(*fleet.members.keys() - moved)
            time.sleep(random.choice([0, 0, 0.05, 0.3, 2]))
            fleet.stop(*moved)
            if KILLS and not is_old:
                fleet.stop(*random.sample(sorted(fleet.members), random.randint(0, size)), how=signal.SIGKILL)
        else:
            fleet.members, fleet.fault, gone = before
        fleet.start(*fleet.members.keys() - away), fleet.attach(*fleet.members)
        time.sleep(random.choice([1, 4]) if away else 0)
        fleet.start(*away)
        if not until(lambda gone=gone: not any(map(fleet.runs, gone)), 60):
            wrong.append(f"a removed member runs on: {[fleet.health(name) for name in gone]}")
            break
    if not is_settled:
        wrong += [f"it does not settle: {fleet.status().stdout}", *map(fleet.health, fleet.members)]
    fleet.is_sending = False
    time.sleep(4)
    until(lambda: not any(fleet.judge()), 20, 2)
    wrong += fleet.judge()
    fleet.write_inventory()
    for words in (
        "dossier fleet.csv --rollout rollout --out dossier.html --data cluster",
        "check-dossier dossier.html --key rollout/foundry.key.pub --prove",
    ):
        if (done := fleet.run("fleet", *words.split(), codes=())).returncode:
            wrong.append(done.stdout + done.stderr)
    verdicts = [one[1] for one in fleet.sent]
    fleet.say(fleet.epoch, "epochs", {one: verdicts.count(one) for one in {*verdicts}})
    print(*wrong, sep="\n")
    return wrong


if __name__ == "__main__":
    main(scenario)
