"""Times each of an engineer's commands and API calls on a small and a large input, and checks each result.

.venv/bin/python -m benchmarks.interfaces.engineers [commands] [api] [load] [fleet] [varied-fleet]
"""

import argparse
import csv
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import chdir, contextmanager
from functools import partial
from itertools import count
from pathlib import Path

import openpyxl

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.core.model import Model
from rbfoundry.proof.prove import prove

ROOT = Path(__file__).resolve().parents[2]
PROTOCOLS = ROOT / "testbed" / "data" / "protocols"
RBFOUNDRY = Path(sys.executable).with_name("rbfoundry")
SMALL = api.Question(4, ("crash:1",), 6, first=True)
LARGE = api.Question(32, ("crash:2", "byzantine:1"), 3000, first=True)
NETWORKS = [
    ["--network", ROOT / "testbed" / "data" / "networks" / f"{name}.toml", "--fault", "byzantine:1"]
    for name in ("triangle-9", "ring-15")
]
COMMAND_RUNS, API_RUNS = 7, 200
LOAD_CLIENTS, LOAD_CALLS = 16, 300
SAVED_REQUESTS = 5000
EXAMPLE = ROOT / "examples" / "fleet.csv"


def run(*arguments: object, code: int = 0, given: str = "") -> str:
    result = subprocess.run([RBFOUNDRY, *map(str, arguments)], input=given, capture_output=True, text=True)
    if result.returncode != code:
        raise SystemExit(f"{arguments} exited with {result.returncode}, not {code}:\n{result.stderr}")
    return result.stdout


def times(action: Callable[[], object], runs: int) -> list[float]:
    taken = []
    for _ in range(runs):
        started = time.perf_counter()
        action()
        taken.append(1000 * (time.perf_counter() - started))
    return taken


def report(name: str, runs: int, *actions: Callable[[], object]) -> None:
    """Prints median/worst milliseconds, for the small input and then the large one."""
    columns = [times(action, runs) for action in actions]
    print(
        f"{name:<22}" + "".join(f"{f'{statistics.median(t):.1f}/{max(t):.0f}':>16}" for t in columns),
        flush=True,
    )


def options(question: api.Question) -> list[object]:
    faults = [word for fault in question.faults for word in ("--fault", fault)]
    return ["--n", question.n, *faults, "--budget", question.budget, "--first"]


@contextmanager
def cluster(folder: Path) -> Iterator[Client]:
    try:
        up = json.loads(run("up", "--data", folder / "cluster", "--port", 0, "--workers", 4, "--json"))
        with Client(up["addresses"], up["token"]) as client:
            yield client
    finally:
        run("down", "--data", folder / "cluster")


def answered(client: Client, question: api.Question) -> api.Request:
    request = client.search(question)
    if request.answer is None or request.answer.outcome != "found":
        raise SystemExit(f"{question} was not answered")
    return request


def failing(n: int) -> api.CheckQuestion:
    return api.CheckQuestion((PROTOCOLS / "wrong-echo-quorum.rbp").read_text(), n, "byzantine:1")


def saved_failure(client: Client, n: int) -> str:
    verdict = client.submit_check(failing(n), wait=60).verdict
    if verdict is None or verdict["verdict"] != "failed":
        raise SystemExit(f"the wrong protocol did not fail at n={n}")
    return str(verdict["key"])


def fill(client: Client) -> tuple[list[api.Request], list[str]]:
    """Saves thousands of requests. Returns a small and a large answer, and a small and a large failure."""
    requests = [answered(client, question) for question in (SMALL, LARGE)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(partial(answered, client), [SMALL] * SAVED_REQUESTS))
    return requests, [saved_failure(client, n) for n in (5, 31)]


def inventory(folder: Path, controllers: int) -> Path:
    """A CSV file of groups that ask for `SMALL` or more, with the same as a workbook beside it."""
    rows = [["Controller", "Group", "Failure kind", "Count", "Budget"]]
    rows += [[f"C{i}", f"Group {i // 4}", "crash", "1", str(6 + i // 4 % 500)] for i in range(controllers)]
    as_csv, as_xlsx = folder / f"{controllers}.csv", folder / f"{controllers}.xlsx"
    with as_csv.open("w", newline="") as file:
        csv.writer(file).writerows(rows)
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.worksheets[0].append(row)
    workbook.save(as_xlsx)
    return as_csv


def time_commands(folder: Path) -> None:
    def each(
        name: str, inputs: list, words: Callable[..., list], code: int = 0, runs: int = COMMAND_RUNS
    ) -> None:
        report(name, runs, *(lambda given=given: run(*words(given), code=code) for given in inputs))

    fresh = (folder / f"fresh-{number}" for number in count())
    questions, sizes, bracha = [SMALL, LARGE], [4, 31], PROTOCOLS / "bracha.rbp"
    each("--help, search --help", [[], ["search"]], lambda command: [*command, "--help"])
    each("search, impossible", sizes, lambda n: ["search", "--n", n, "--fault", "crash:1", "--budget", 1], 10)
    each("search, empty folder", questions, lambda q: ["search", *options(q), "--data", next(fresh)], runs=3)
    each("check", sizes, lambda n: ["check", bracha, "--n", n, "--fault", "byzantine:1"])
    each(
        "export",
        sizes,
        lambda n: ["export", bracha, "--n", n, "--fault", "byzantine:1", "--out", next(fresh)],
        runs=1,
    )
    each("live", [4, 16], lambda n: ["live", bracha, "--n", n, "--fault", "byzantine:1"], runs=3)
    fleets = [inventory(folder, controllers) for controllers in (4200, 100_000)]
    each("fleet --dry-run csv", fleets, lambda file: ["fleet", file, "--dry-run"], runs=3)
    each("fleet --dry-run xlsx", fleets, lambda f: ["fleet", f.with_suffix(".xlsx"), "--dry-run"], runs=3)
    with cluster(folder) as client:
        at = ["--cluster", client.endpoint]
        requests, failures = fill(client)
        each("search, from ledger", questions, lambda q: ["search", *options(q), *at, "--json"])
        on_networks = [["search", *network, "--first", "--json", *at] for network in NETWORKS]
        for words in on_networks:
            run(*words)
        each("plans, from ledger", on_networks, list)
        each("submit", questions, lambda q: ["submit", *options(q), *at])
        for command in ("fetch", "follow", "cancel"):
            each(command, requests, lambda request, command=command: [command, request.id, *at])
        each("requests", [10, 1000], lambda limit: ["requests", "--limit", limit, *at])
        each("atlas", [at], lambda at: ["atlas", *at])
        each("show", failures, lambda key: ["show", key, *at])
        each("replay", failures, lambda key: ["replay", key, *at], 10)
        each("fleet, from ledger", fleets, lambda file: ["fleet", file, "--time", 0, *at], runs=3)
        each("status", [at], lambda at: ["status", *at])


def time_api(folder: Path) -> None:
    with cluster(folder) as client:

        def each(name: str, inputs: list, call: Callable[..., object], runs: int = API_RUNS) -> None:
            report(name, runs, *(lambda given=given: call(given) for given in inputs))

        def page(path: str) -> bytes:
            headers = {"Authorization": f"Bearer {client.token}"}
            with urllib.request.urlopen(
                urllib.request.Request(f"{client.endpoint}/console/{path}", None, headers)
            ) as reply:
                return bytes(reply.read())

        requests, failures = fill(client)
        each("api submit", [SMALL, LARGE], lambda question: answered(client, question))
        each("api request", requests, lambda request: client.request(request.id))
        each("api cancel", requests, lambda request: client.cancel(request.id))
        each("api requests", [10, 1000], lambda limit: client.requests(limit=limit), 30)
        each("api filter: all, none", [4, 9], lambda n: client.requests(limit=10, n=n), 30)
        each("api atlas", [client.atlas], lambda call: call(), 30)
        each("api show", failures, client.show)
        each("api check", [5, 31], lambda n: saved_failure(client, n), 30)
        each("api status, alarms", [client.status, client.alarms], lambda call: call())
        each("page request", requests, lambda request: page(f"requests/{request.id}"), 30)
        each("page key", failures, lambda key: page(f"keys/{key}"), 30)
        each("page health, atlas", ["health", "atlas"], page, 30)
        each("page list, last page", ["requests", f"requests?before={requests[1].id}"], page, 30)
        each("page open, nobody's", ["requests?open=true", "requests?engineer=nobody"], page, 30)


def _ask_repeatedly(addresses: list[str], token: str) -> list[float]:
    with Client(addresses, token) as client:
        return times(lambda: answered(client, SMALL), LOAD_CALLS)


def time_load(folder: Path) -> None:
    with cluster(folder) as client, ProcessPoolExecutor(LOAD_CLIENTS) as pool:
        answered(client, SMALL)
        addresses, started = [str(endpoint) for endpoint in client.endpoints], time.perf_counter()
        clients = [pool.submit(_ask_repeatedly, addresses, client.token) for _ in range(LOAD_CLIENTS)]
        taken = sorted(ms for each in clients for ms in each.result())
        rate = len(taken) / (time.perf_counter() - started)
        p50, p99 = taken[len(taken) // 2], taken[len(taken) * 99 // 100]
        print(
            f"{LOAD_CLIENTS} clients, answers from the ledger: {rate:.0f}/s, p50 {p50:.1f} ms, "
            f"p99 {p99:.1f} ms"
        )


def time_varied_fleet(folder: Path) -> None:
    """The example, with each group's budget raised by an amount of its own."""
    with EXAMPLE.open(newline="") as file:
        rows = list(csv.reader(file))
    for row in rows[3:-1]:
        row[-1] = str(int(row[-1]) + random.Random(row[1]).randrange(40))
    with (folder / "varied.csv").open("w", newline="") as file:
        csv.writer(file).writerows(rows)
    time_fleet(folder, folder / "varied.csv")


def time_fleet(folder: Path, file: Path = EXAMPLE) -> None:
    for ledger in ("an empty ledger", "the same ledger again"):
        started = time.perf_counter()
        printed = run("fleet", file, "--data", folder / "data", "--out", folder, "--json")
        seconds, groups = time.perf_counter() - started, json.loads(printed)["groups"]
        texts = {(g["protocol"]["source"], g["n"], fault) for g in groups for fault in g["faults"]}
        verdicts = {text: prove(text[0], Model.parse(*text[1:])) for text in texts}
        for group in groups:
            for fault in group["faults"]:
                verdict = verdicts[group["protocol"]["source"], group["n"], fault]
                if verdict.outcome != "verified" or verdict.messages > group["budget"]:
                    raise SystemExit(f"a wrong answer for {group['name']}")
        confirmed = sum(group["protocol"]["live"] == "confirmed" for group in groups)
        messages = sum(group["protocol"]["messages"] for group in groups)
        print(
            f"fleet from {ledger}: {seconds:.1f} s, {confirmed} of {len(groups)} groups "
            f"confirmed live, {messages} messages"
        )


def main(parts: dict[str, Callable[[Path], None]]) -> None:
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("parts", nargs="*", help=f"any of {', '.join(parts)}; all by default")
    print(f"{'median/worst ms':<22}{'small':>16}{'large':>16}")
    for name in parser.parse_args().parts or parts:
        with tempfile.TemporaryDirectory() as folder, chdir(folder):
            os.environ |= {"XDG_CONFIG_HOME": folder, "XDG_DATA_HOME": folder}
            parts[name](Path(folder))


if __name__ == "__main__":
    main(
        {
            "commands": time_commands,
            "api": time_api,
            "load": time_load,
            "fleet": time_fleet,
            "varied-fleet": time_varied_fleet,
        }
    )
