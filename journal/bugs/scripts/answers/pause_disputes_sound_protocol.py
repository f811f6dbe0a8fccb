"""Does a pause at the end of a live run's drills make a verified protocol `violated`?

A whole cluster is stopped for 35 s, as on a frozen machine, when the first node logs its drills. The nodes
stop a moment later than their run, and go on first. With --command, `rbfoundry live` is stopped,
as by Ctrl-Z. With --control the pause is 5 s.
"""

import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path

import psutil
from answers_rig import CONTROL, RBF, ask, main, run, until, up

SECONDS = 5 if CONTROL else 35
BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+f)/2+1 of all: send READY to all
on READY from f+1 of all: send READY to all
on READY from 2*f+1 of all: deliver
"""


def pause_after_drills(folder, chosen):
    end, logs = time.monotonic() + 40, []
    while len(logs) < 12 and time.monotonic() < end:
        with contextlib.suppress(OSError):
            logs = [path.open("rb") for path in Path(folder).glob("**/nodes/*/log.jsonl")]
    batches = chosen()
    while time.monotonic() < end and not any(b'"drilled"' in log.read() for log in logs):
        pass
    thawed = [*batches[1::-1], *batches[2:]]
    for act, order, seconds in (psutil.Process.suspend, batches, SECONDS), (psutil.Process.resume, thawed, 0):
        for batch in order:
            for process in batch:
                with contextlib.suppress(psutil.Error):
                    act(process)
            time.sleep(0.15)
        time.sleep(seconds)


def command():
    Path("bracha.rbp").write_text(BRACHA)
    for attempt in range(3):
        args = f"live bracha.rbp --n 16 --fault byzantine:1 --out run{attempt} --json".split()
        live = psutil.Popen([RBF, *args], stdout=subprocess.PIPE, start_new_session=True)
        pause_after_drills(f"run{attempt}", lambda live=live: [[live]])
        if (report := json.loads(live.communicate()[0]))["outcome"] == "violated":
            break
    return report["outcome"] == "violated", f"{report['checked']}, {report['outcome']}: {report['reason']}"


def struck():
    def tree(pid):
        with contextlib.suppress(OSError, psutil.Error):  # psutil's own list of children is too slow
            children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
            return [psutil.Process(pid), *(one for child in children for one in tree(int(child)))]
        return []

    workers = [tree(int(path.read_text())) for path in Path("data/run").glob("worker-*.pid")]
    jobs = [process for one in workers for process in one[1:]]
    nodes = tree(int(Path("data/run/live-template.pid").read_text()))
    everything = tree(json.loads(Path("data/run/cluster.json").read_text())["pid"])
    return [jobs, nodes, [one for one in everything if one not in jobs + nodes]]


def cluster():
    up()
    for attempt in range(5):
        time.sleep(3)
        name = f"r{attempt}"
        question = "--n", 16 - attempt, "--fault", "crash:3", "--budget", 99
        run("submit", "--id", name, *question, "--data", "data")
        pause_after_drills("data/live", struck)
        until(lambda attempt=attempt: ask("status", codes=None)["counts"]["live_runs"] > attempt)
        if disputes := ask("status", codes=None)["counts"]["disputes"]:
            reports = [json.loads(path.read_text()) for path in Path("data/live").glob("*/report.json")]
            reasons = [one["reason"] for one in reports if one["outcome"] == "violated"]
            return True, f"{disputes} verified key disputed at try {attempt + 1}: {reasons}"
    return False, "nothing was disputed"


main(command if "--command" in sys.argv else cluster)
