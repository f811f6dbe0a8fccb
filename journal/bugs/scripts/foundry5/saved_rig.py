"""The rig of ../operator, and a record of every saved answer to compare after each step."""

import itertools
import json
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))

from operator_rig import BRACHA, CONTROL, IMPOSSIBLE, Api, Roles, end, free_ports, main, until

__all__ = [
    "BRACHA",
    "CONTROL",
    "IMPOSSIBLE",
    "Api",
    "Roles",
    "Saved",
    "end",
    "free_ports",
    "lasting",
    "main",
    "until",
]
NAIVE = "protocol naive\non broadcast: send M to all\non M from origin: deliver\n"


def lasting(view):
    kept = {name: value for name, value in view.items() if name not in ("cheaper", "progress")}
    return json.loads(json.dumps(kept), object_hook=lambda o: {k: o[k] for k in o if k != "live"})


class Saved:
    def __init__(self, api):
        self.api, self.jobs, self.keys, self.probes = api, {}, {}, {}
        self.wrong, self.compared, self.rounds = [], 0, itertools.count()
        self.stopped = threading.Event()

    def add(self):
        """A search, a pass and a failure."""
        turn = next(self.rounds)
        n = 4 + turn % 6
        for path, body in {
            f"requests/r{turn}": {"n": n, "faults": ["crash:1"], "budget": 99},
            f"checks/right{turn}": {"source": BRACHA, "n": n, "fault": "byzantine:1"},
            f"checks/wrong{turn}": {"source": NAIVE, "n": n, "fault": "crash:1"},
        }.items():
            self.api.ok("PUT", path, body)
            job = self.api.finish(path)
            if job["state"] != "done":
                self.wrong.append(f"{path} did not end")
                continue
            self.jobs[path] = lasting(job)
            key = (job.get("verdict") or job["answer"]["protocols"][0])["key"]
            self.keys.setdefault(key, self.api.get(f"keys/{key}"))

    def keep_writing(self):
        def write():
            for number in itertools.takewhile(lambda _: not self.stopped.wait(0.1), itertools.count()):
                status, reply = self.api.call("PUT", path := f"requests/p{number}", IMPOSSIBLE, timeout=3)
                if status == 200 and reply["state"] == "done":
                    self.jobs[path], self.probes[path] = lasting(reply), time.monotonic()

        threading.Thread(target=write, daemon=True).start()

    def longest_gap(self):
        return max(b - a for a, b in itertools.pairwise(list(self.probes.values())))

    def compare(self, step):
        for path, then in list(self.jobs.items()):
            if lasting(self.api.get(path)) != then:
                self.wrong.append(f"{path} changed after {step}")
        for key, then in self.keys.items():
            now = self.api.get(f"keys/{key}")
            kept = all(one in now[part] for part in ("verdicts", "rechecks", "live") for one in then[part])
            if not kept or now["standing"] != then["standing"]:
                self.wrong.append(f"{key} changed after {step}")
        self.compared += len(self.jobs) + len(self.keys)
