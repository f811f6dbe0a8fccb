"""Strikes sharded checks that are near their memory, above all in the try after a fill, which keeps in step.

One worker is slow, and another engineer wants the same hosts. Every check must end. A right protocol
never fails and passes with one count and checksum, a wrong one fails, and one that fits is not inconclusive.
Takes SEED and DURATION from the environment. With --control there are no faults.
"""

import contextlib
import itertools
import os
import random
import signal
import threading
import time

from saved_rig import BRACHA, CONTROL, Roles, end, main, until

NEEDLE = (
    BRACHA.replace("bracha\n", "needle\nrole a = n-3\nrole y = 1\nrole z = remaining\n").replace(
        "ECHO to all", "ECHO to next n-1 of all"
    )
    + "at y on READY from 2*f of all and X from origin and X from z and ECHO from (n+f)/2+1 of all: deliver\n"
)
KINDS = {
    "near": (BRACHA, 13, {"verified"}),
    "over": (BRACHA, 15, {"verified", "inconclusive"}),
    "wrong": (NEEDLE, 11, {"failed"}),
    "rival": (BRACHA, 12, {"verified"}),
}


def scenario(home):
    rng, roles = random.Random(int(os.environ.get("SEED", 1))), Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api, other, workers, stopped = roles.api(), roles.api("bob"), {}, threading.Event()

    def start(name):
        args = "--name", name, "--folder", home.dir / name, "--count", 1
        workers[name] = home.spawn(
            "worker", *args, "--shard-memory", os.environ.get("MIB", 26), log=f"{name}.log"
        )

    def pause(process, seconds):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGSTOP)
            time.sleep(seconds)
            os.killpg(process.pid, signal.SIGCONT)

    def slow():
        while not stopped.wait(0.1):
            pause(workers["c"], 0.15)

    def strike():
        status = api.get("status")
        director = next((one["name"][0] for one in status["workers"] if "check" in one["doing"]), "a")
        role, name = rng.choice([("director", director), ("host", rng.choice("ab")), ("coordinator", None)])
        seconds = rng.choice([0, 0, 3, 7, 12])
        if seconds:
            pause(workers[name] if name else roles.running["coordinator1"], seconds)
        elif name:
            end(workers[name]), start(name)
        else:
            roles.kill("coordinator1"), roles.start("coordinator1")
        return f"{role} {seconds or 'killed'}"

    def ask(client, kind, turn):
        question = {"source": KINDS[kind][0], "n": KINDS[kind][1], "fault": "byzantine:2"}
        client.ok("PUT", path := f"checks/{kind}-{turn}", question | {"reduce": "order", "shards": 3})
        return path

    for name in "abc":
        start(name)
    if not until(lambda: len(api.get("status")["workers"]) == 3, 60):
        raise RuntimeError("the workers did not join")
    if not CONTROL:
        threading.Thread(target=slow, daemon=True).start()
    wrong, sums, stop_at = [], {}, time.monotonic() + float(os.environ.get("DURATION", 120))
    for turn, kind in enumerate(itertools.cycle(["near", "over", "near", "wrong"])):
        if (began := time.monotonic()) > stop_at:
            break
        paths, story, most, faults = {kind: ask(api, kind, turn)}, [], 0, 0 if CONTROL else 2
        early = kind != "over" and rng.randrange(2_000_000)
        while (job := api.get(paths[kind]))["state"] != "done" and time.monotonic() < began + 200:
            states = job["progress"].get("states") or most
            if again := states < most / 2:
                story.append(f"again after {most}")
                if "rival" not in paths:
                    paths["rival"] = ask(other, "rival", turn)
                    if turn % 4 == 2:  # The same question, which its owner then gives up.
                        threading.Timer(
                            4, other.ok, ("POST", ask(other, kind, f"twin{turn}") + "/cancel")
                        ).start()
            most = states
            if faults and (again or (early and states > early)):
                time.sleep(rng.random())
                faults, early = faults - 1, None
                story.append(strike())
            time.sleep(0.05)
        for kind, path in paths.items():
            verdict = api.finish(path, 60)["verdict"] or {"verdict": "open"}
            figures = None
            if verdict["verdict"] == "verified":
                figures = verdict["states"], sum(row[7] for row in verdict["accounts"]["ranges"]) % 2**64
                wrong += [f"{path} has other states"] * (sums.setdefault(kind, figures) != figures)
            wrong += [f"{path} is {verdict['verdict']}"] * (verdict["verdict"] not in KINDS[kind][2])
            took = round(time.monotonic() - began)
            print(path, verdict["verdict"], figures, took, story, verdict.get("detail"), flush=True)
    stopped.set()
    return wrong, f"{turn} turns; {wrong}"


main(scenario)
