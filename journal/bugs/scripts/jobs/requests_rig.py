"""A local cluster in a temporary folder, and calls to its HTTP API."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

RBF = os.environ.get("RBF", "rbfoundry")
CONTROL = "--control" in sys.argv


class Cluster:
    def __init__(self, workers, command=RBF):
        self.home = Path(tempfile.mkdtemp(prefix="jobs-"))
        self.data, self.command = self.home / "data", command
        self.env = os.environ | {"XDG_CONFIG_HOME": str(self.home / "config")}
        self.up(workers)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.run("down")
        shutil.rmtree(self.home, ignore_errors=True)

    def run(self, *words):
        words = [self.command, *map(str, words), "--data", self.data]
        return subprocess.run(words, env=self.env, capture_output=True, text=True, check=False)

    def up(self, workers):
        self.info = json.loads(self.run("up", "--workers", workers, "--port", 0, "--json").stdout)

    def call(self, method, path, body=None):
        for address in self.info["addresses"] * 20:
            request = urllib.request.Request(
                f"{address}/api/v1/{path}",
                body and json.dumps(body).encode(),
                {"Authorization": f"Bearer {self.info['token']}"},
                method=method,
            )
            try:
                with urllib.request.urlopen(request, timeout=70) as reply:
                    return json.load(reply)
            except OSError as error:
                if getattr(error, "code", 503) != 503:
                    raise RuntimeError(error.read()) from None
                time.sleep(0.2)
        raise RuntimeError("the cluster does not answer")

    def wait(self, name, patience):
        end = time.monotonic() + patience
        while True:
            request = self.call("GET", f"requests/{name}?wait=1")
            if request["answer"] or time.monotonic() > end:
                return request

    def ask(self, name, patience, n, faults, budget, **more):
        """Prints the request, once it has ended or `patience` seconds have passed."""
        began = time.monotonic()
        self.call("PUT", f"requests/{name}", {"n": n, "faults": faults.split(), "budget": budget, **more})
        request = self.wait(name, patience)
        print(
            f"n={n} {faults} {budget} {more}, after {time.monotonic() - began:.1f} s: {told(request)}",
            flush=True,
        )
        return request


def told(request):
    answer = request["answer"] or {}
    front = [(one["messages"], one["steps"]) for one in answer.get("protocols", request["front"])]
    state, seconds = answer.get("outcome", request["state"]), request["effort"]["seconds"]
    return f"{state} {front}, searched {seconds:.1f} s, delay {request.get('delay')}"


def main(scenario):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        shows = scenario()
    except Exception as error:
        print(f"could not run: {error!r}")
        sys.exit(2)
    print("BUG" if shows else "ok")
    sys.exit(int(shows))
