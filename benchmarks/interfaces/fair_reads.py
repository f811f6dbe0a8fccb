"""How long one engineer's list takes while another floods the same coordinator with distinct scans.

.venv/bin/python -m benchmarks.interfaces.fair_reads [CONNECTIONS]
"""

import json
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from rbfoundry import api
from rbfoundry.client import Client

SAVED_REQUESTS, SECONDS = 3000, 10
IMPOSSIBLE = api.Question(4, ("byzantine:2",), 9)


def run(*arguments: str) -> str:
    line = [sys.executable, "-m", "rbfoundry", *arguments]
    return subprocess.run(line, check=True, capture_output=True, text=True).stdout


def measure(flooder: Client, other: Client, connections: int) -> None:
    over, waits = threading.Event(), []

    def flood() -> int:
        answered = 0
        while not over.is_set():
            with suppress(api.Unavailable):
                answered += not flooder.requests(text=api.new_id())
        return answered

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(flooder.submit, [IMPOSSIBLE] * SAVED_REQUESTS))
    with ThreadPoolExecutor(connections) as pool:
        floods = [pool.submit(flood) for _ in range(connections)]
        try:
            until = time.monotonic() + SECONDS
            while time.monotonic() < until:
                latest, began = other.submit(IMPOSSIBLE), time.monotonic()
                if other.requests(limit=10)[0].id != latest.id:
                    raise RuntimeError("a list was stale")
                waits.append(1000 * (time.monotonic() - began))
        finally:
            over.set()
    print(f"{len(waits)} lists: median {statistics.median(waits):.0f} ms, worst {max(waits):.0f} ms")
    print(f"the flood got {sum(one.result() for one in floods)} answers")


def main() -> None:
    with tempfile.TemporaryDirectory() as data:
        up = json.loads(run("up", "--data", data, "--workers", "0", "--port", "0", "--json"))
        try:
            token = run("token", "ada", "--data", data).split()[-1]
            with (
                Client(up["address"], up["token"], patience=5) as flooder,
                Client(up["address"], token) as other,
            ):
                measure(flooder, other, int(sys.argv[1]) if sys.argv[1:] else 100)
        finally:
            run("down", "--data", data)


if __name__ == "__main__":
    main()
