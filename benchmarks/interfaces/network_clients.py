"""Times a request on drawn networks through each interface of a running cluster.

python -m benchmarks.interfaces.network_clients ADDRESS TOKEN [NUMBER ...]
"""

import os
import shutil
import subprocess
import sys
import time
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from playwright.sync_api import sync_playwright

from rbfoundry import api
from rbfoundry.client import Client
from testbed.networks.realistic import drawn_network


def timed(work):
    began = time.monotonic()
    return work(), round(time.monotonic() - began, 2)


def measure(number, client, page, command, folder):
    problem, seconds = drawn_network(number), {}
    (network := folder / "net.toml").write_text(problem.network_text)
    on, saved = ("--network", network, "--fault", *problem.faults), folder / f"{number}.json"
    question = api.Question(0, problem.faults, network=problem.network_text, label=f"drawn {number}")
    request, seconds["first"] = timed(partial(client.search, question))
    seconds["searching"] = round(request.effort.seconds, 2)
    seconds["its live run"] = request.plans[0].proof.live.report["seconds"]

    def show():
        page.evaluate("hash => location.hash = hash", f"#/requests/{request.id}")
        page.locator(f"[data-live]:has-text('{request.id}') #bytes").wait_for()

    for name, work in {
        "again": partial(client.search, question),
        "search": partial(command, "search", *on, "--out", saved, "--cluster", sys.argv[1]),
        "console": show,
        "atlas": client.atlas,
        "live": partial(command, "live", saved, *on, "--out", folder / f"{number}"),
    }.items():
        _, seconds[name] = timed(work)
    print(f"network {number}, n={problem.n}, {len(request.fronts)} distinct origins: {seconds}", flush=True)


def main(address, token, *numbers):
    def command(*arguments):
        line, variables = (
            [sys.executable, "-m", "rbfoundry", *arguments],
            os.environ | {"RBFOUNDRY_TOKEN": token},
        )
        subprocess.run(line, env=variables, check=True, stdout=subprocess.DEVNULL)

    with Client([address], token) as client, sync_playwright() as browsers, TemporaryDirectory() as folder:
        page = browsers.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(f"{address}/#token={token}")
        for number in map(int, numbers or range(900, 904)):
            measure(number, client, page, command, Path(folder))


if __name__ == "__main__":
    main(*sys.argv[1:])
