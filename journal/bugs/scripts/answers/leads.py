"""Tries the leads of journal/testing/leads-about-requests.md on real processes: leads.py NAME.

It prints what happened, and fails an assertion on a wrong answer.
"""
# ruff: noqa: S101

import asyncio
import json
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil
from answers_rig import RBF, run

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.chaos import rig as rigs
from rbfoundry.chaos.judge.textbook import RIGHT
from rbfoundry.chaos.record import read_ledger

NETWORKS = Path(__file__).parents[4] / "testbed/data/networks"
FLOOD = "protocol flood\non broadcast: send M to all\non M from all: send M to all, deliver\n"


async def call(function, *arguments):
    while True:
        with suppress(api.Unavailable):
            return await asyncio.to_thread(function, *arguments)


async def answer(rig, question):
    request = await call(rig.client.submit, question, api.new_id())
    while not request.closed:
        request = await call(rig.client.request, request.id, 0.5)
    return request


def hall(price, **options):
    network = f"lan = {{ price = {price}, delay = 1 }}\n[sites]\nhall = {list('abcd')}\n"
    return api.Question(faults=("crash:1",), network=network, origins=("a",), **options)


async def resize_after_dispute(rig):
    disputed, fault = set(), ("byzantine:2",)
    for turn in range(4):
        winner = (await answer(rig, api.Question(7 + turn, fault, 999, seconds=2))).answer.winner
        _, verdicts, _ = await read_ledger(rig.catalog)
        at = next(position for position, one in verdicts if one.key == winner.key)
        stamp = await rig.catalog.submit(c.Join("auditor", "life"))
        await rig.catalog.submit(c.SaveAudit(stamp, "background", at, at + 1, (c.Finding(at, flaw="test"),)))
        disputed.add(winner.key)
        asked = [api.Question(n, fault, 999, seconds=0) for n in (7 + turn, 12 + turn, 20 + turn)]
        at_once = [(await answer(rig, one)).answer.winner for one in asked]
        await rig.kill(rigs.COORDINATORS)
        rig.start(rigs.COORDINATORS)
        later = [(await answer(rig, one)).answer.winner for one in asked]
        print([one and one.messages for one in at_once], [one and one.messages for one in later])
        assert not disputed & {one.key for one in (*at_once, *later) if one}


async def dropped_search(rig):
    network, seen = (NETWORKS / "triangle-9.toml").read_text(), []
    options = {"faults": ("byzantine:1,crash:1",), "network": network, "origins": ("c1",), "budget": 215}

    async def stall():
        while True:
            with rig.paused(rigs.REPLICAS[:3]):
                await asyncio.sleep(random.uniform(0.05, 0.3))
            await asyncio.sleep(random.uniform(0.05, 0.4))

    stalling = asyncio.create_task(stall())
    for _ in range(30):
        await call(rig.client.submit, api.Question(seconds=60, **options), name := api.new_id())
        await asyncio.sleep(random.uniform(0, 0.6))
        await call(rig.client.cancel, name)
        seen.append(request := await answer(rig, api.Question(seconds=0.3, **options)))
        assert request.plans or request.effort.cpu_seconds >= 0.239, request.effort
    stalling.cancel()
    totals = [one.answer.searched.cpu_seconds for one in seen]
    print(Counter(one.answer.outcome for one in seen), min(one.effort.cpu_seconds for one in seen))
    assert totals == sorted(totals)


async def large_installed_plans(rig):
    await rig.kill(rig.workers)
    for number in range(120):
        plan = api.InstalledPlan(f"# {number} {'x' * 240_000}\n{FLOOD}", tuple("abcd"))
        await call(rig.client.submit, hall(1, seconds=0, installed=(plan,)), f"r{number}")
    await rig.kill(rigs.COORDINATORS)
    rig.start(rig.everyone)
    began = time.monotonic()
    for number in range(120):
        while not (request := await call(rig.client.request, f"r{number}", 0.5)).closed:
            pass
        assert request.plans and not request.warnings, request.warnings
    assert (await answer(rig, hall(2, seconds=0))).plans
    leads = sum(rig.log(name).read_text().count('"leading"') for name in rigs.COORDINATORS)
    print(f"all found after {time.monotonic() - began:.0f} s, under {leads} terms")


async def paused_pool(rig):
    network = (NETWORKS / "triangle-9.toml").read_text() + "# padding\n" * 500

    def question(label):
        return api.Question(faults=("crash:1",), network=network, origins=("c1",), first=True, label=label)

    await answer(rig, question("first"))
    roles = [one for one in psutil.Process().children() if "coordinator" in one.cmdline()]
    paused = max((one.children(recursive=True) for one in roles), key=len)
    for one in paused:
        one.suspend()
    rig.client.patience, began = 120, time.monotonic()
    try:
        said = [(await answer(rig, question(f"later {number}"))).answer.outcome for number in range(10)]
    finally:
        for one in paused:
            one.resume()
    print(f"{len(paused)} paused, {Counter(said)} in {time.monotonic() - began:.0f} s")
    assert set(said) == {"found"}


def sets_in(folder, report):
    logs = {
        node: map(json.loads, (folder / f"node-{node}.jsonl").read_text().splitlines())
        for node in set(range(report["n"])) - {*report["liars"], *report["crashers"]}
    }
    return {
        frozenset((one["origin"], one["id"], one["payload"]) for one in log if one["event"] == "delivered")
        for log in logs.values()
    }


def killed_correct_node(folder):
    (file := folder / "right.rbp").write_text(RIGHT)
    live, said = [RBF, "live", file, "--n", "4", "--fault", "byzantine:1", "--seed", "1", "--json"], Counter()
    calm = json.loads(subprocess.check_output([*live, "--out", folder / "calm"]))
    for turn in range(60):
        out, victim, found = folder / str(turn), random.choice([*set(range(4)) - {*calm["liars"]}]), None
        process = psutil.Popen([*live, "--time", "5", "--out", out], stdout=subprocess.PIPE)
        while process.poll() is None and not found:
            with suppress(psutil.Error):
                logs = ((one, log.path) for one in process.children(True) for log in one.open_files())
                found = next((one for one, path in logs if path.endswith(f"-{victim}/log.jsonl")), None)
        time.sleep(random.uniform(0, 1.5 * calm["seconds"]))
        is_killed = False
        with suppress(psutil.Error, AttributeError):
            found.kill()
            is_killed = True
        report = json.loads(process.communicate()[0])
        said[report["outcome"], is_killed] += 1
        assert report["outcome"] != "violated", report
        if report["outcome"] == "confirmed":
            assert len(sets_in(out, report)) == 1 and report["broadcasts"] == calm["broadcasts"]
    print(said)


def sets_on_networks(folder):
    said = Counter()
    for seed in range(40):
        options = "--network", NETWORKS / "triangle-9.toml", "--fault", "byzantine:1,crash:1", "--seed", seed
        out = folder / str(seed)
        report = json.loads(
            run("live", NETWORKS / "triangle-9.json", *options, "--out", out, "--json").stdout
        )
        said[report["outcome"], len(sets_in(out, report))] += 1
    print(said)
    assert set(said) == {("confirmed", 1)}


def missing_bound(folder):
    (file := folder / "right.rbp").write_text(RIGHT)
    (groups := folder / "fleet.csv").write_text("Group,Size,Kind,Budget\nNorth,3,1 liar,99\n")
    common = "--from", file, "--time", 0, "--data", folder / "data", "--workers", 1
    for question in (3,), (4, "--max-steps", 0), (4, "--max-steps", 1):
        run("search", "--fault", "byzantine:1", "--budget", 99, "--n", *question, *common, codes=(10,))
    print(run("fleet", groups, *common, "--out", folder / "out", codes=(20,)).stdout.splitlines()[1])


async def on_a_cluster(lead, folder):
    async with rigs.running(folder, 2) as rig:
        await asyncio.wait_for(lead(rig), 150)


with tempfile.TemporaryDirectory() as place:
    if asyncio.iscoroutinefunction(chosen := globals()[sys.argv[1]]):
        asyncio.run(on_a_cluster(chosen, Path(place)))
    else:
        chosen(Path(place))
