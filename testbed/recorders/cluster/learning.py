"""Strikes the learner, and the other roles, while rounds are fitted or the guard switches a family off.

Under --guard the cluster starts from a bad policy: the shipped tables with their signs turned.
It exits with 2 if no round closed, or under --guard if nothing was switched. --control leaves the faults out.
"""

import argparse
import asyncio
import itertools
import json

import msgspec

from .__main__ import learner_at_rest
from .judge_withdrawals import WithdrawalJudge
from .rig import Cluster, run
from .variety import PROJECT, Load, toml
from .withdrawals import Troubles


def bad_policy():
    tables = {}
    for file in (PROJECT / "src/rbfoundry/search/policy/tables").glob("*.json"):
        table = json.loads(file.read_text())
        tables[file.stem] = table | {"weights": [-6 * weight for weight in table["weights"]]}
    return b"\x01" + msgspec.msgpack.encode({"tables": tables})


def drawn_network(rng):
    sites = {site: [f"{site}{i}" for i in range(rng.randint(2, 4))] for site in "abcd"[: rng.randint(3, 4)]}
    links = [
        {"between": list(pair), "price": rng.randint(2, 60), "delay": rng.randint(1, 30)}
        for pair in itertools.combinations(sites, 2)
    ]
    return f"lan = {{ price = 1, delay = 1 }}\nlinks = {toml(links)}\nsites = {toml(sites)}\n"


async def requests(c, load):
    """Each is cancelled, and so is its live run, to leave the workers to the search."""
    for number in load.numbers():
        body = {"network": drawn_network(load.rng), "faults": ["byzantine:1,crash:1"], "origins": ["a0"]}
        status, reply = await c.call("PUT", path := f"requests/r{number}", body | {"seconds": 60})
        while status != 200 or reply["effort"]["seconds"] < 2.5:
            status, reply = await c.call("PUT", f"{path}?wait=0.3", body | {"seconds": 60})
        load.paths.append(path)
        await c.call("POST", f"{path}/cancel")


async def watch(c, load, seen):
    while load.running:
        status = (await c.call("GET", "status", recorded=False))[1] or {}
        if learner := status.get("learner"):
            c.note("learning", **learner)
            seen.append(learner)
        for task in (one for one in status.get("tasks", ()) if one["kind"] == "live-run"):
            await c.call("POST", f"tasks/{task['id']}/cancel")
        await asyncio.sleep(0.3)


def totals(learner):
    learning = learner["learning"]
    sums = {"switches": sum(one["switches"] for one in learning["families"])}
    sums["wins"] = sum(one["advantage"]["wins"] for one in learning["families"])
    return sums | {name: learning[name] for name in ("rounds", "notes", "stale", "unused")}


def judge_learning(judge, seen):
    """Whichever life of the learner said it, all that it says is a function of its position."""
    for one, later in itertools.pairwise(sorted(seen, key=lambda one: one["position"])):
        before, after, at = totals(one), totals(later), later["position"]
        judge.expect("N1 N7 totals grow with the position", all(before[k] <= after[k] for k in before), at)
        if one["position"] == at:
            judge.expect("N1 one position has one digest", one["digest"] == later["digest"], at)
        if before["rounds"] == after["rounds"]:
            same = one["learning"]["version"] == later["learning"]["version"]
            judge.expect("N1 a round is always fitted alike", same, at)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"seed": 1, "seconds": 600, "workers": 4, "folder": ""}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    for name in "control", "guard":
        parser.add_argument(f"--{name}", action="store_true")
    args = parser.parse_args(namespace=argparse.Namespace(odd=False, pace=1, open=1, networks=1, designs=0))
    async with Cluster(args.workers, args.folder or None) as c:
        c.record = (c.folder / "record.jsonl").open("w", buffering=1)
        (file := c.folder / "bad-policy").write_bytes(bad_policy())
        c.options = dict.fromkeys(("worker", "learner"), ("--policy", file if args.guard else "tuned"))
        await c.up()
        t, seen = Troubles(c, load := Load(c, args), args), []
        loops = () if args.control else (t.ledger, t.coordinators, t.learner)
        everyone = asyncio.gather(requests(c, load), watch(c, load, seen), *(loop() for loop in loops))
        await asyncio.sleep(args.seconds)
        load.running = False
        await everyone
        await load.read_back()
        c.kill(*c.workers), await asyncio.sleep(1.5)
        ends = []
        for _ in "survivor", "fresh":
            state = await learner_at_rest(c)
            await asyncio.sleep(8)
            ends.append((state, (c.disk("learner") / "policy").read_bytes()))
            seen.append((await c.call("GET", "status"))[1]["learner"])
            c.kill("learner"), t.disks.wipe("learner"), await asyncio.sleep(1.5), c.start("learner")
        c.kill(*c.roles)
        lines = [(name, line[:3000]) for name in c.roles for line in c.log(name).splitlines()]
        c.note("end", errors=[one for one in lines if '"info"' not in one[1] and '"warning"' not in one[1]])
        events = [json.loads(line) for line in (c.folder / "record.jsonl").read_text().splitlines()]
    judge, reached = WithdrawalJudge(events), totals(seen[-1])
    judge.expect("N1 N4 the learner and its file equal a fresh one's", ends[0][0] and ends[0] == ends[1])
    judge_learning(judge, seen), judge.run()
    if not (judge.broken or reached["switches" if args.guard else "rounds"]):
        raise RuntimeError(f"the run was too short: {reached}")
    faults = sum(event["kind"] == "fault" for event in events)
    return (
        judge.broken,
        f"{len(judge.broken)} of {len(judge.tested)} tests broken; {faults} faults; {reached}",
    )


if __name__ == "__main__":
    run(main)
