"""Makes a rollout with the command, and runs a group from its folders as its operators would."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

PATH = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"


def fleet(inventory, folder, *options):
    """What the rollout did about each group."""
    places = ["--data", folder / "ledger", "--out", folder / "report", "--rollout", folder / "rollout"]
    command = ["rbfoundry", "fleet", inventory, "--json", *places, *options]
    done = subprocess.run(command, env=os.environ | {"PATH": PATH}, stdout=subprocess.PIPE, check=True)
    return json.loads(done.stdout)["rollout"]


def exchange(epoch, states):
    """Each member broadcasts its name. Returns the number of deliveries, once all have delivered all."""
    homes = sorted(Path(epoch).iterdir())
    with ExitStack() as stack:
        nodes = []
        for home in homes:
            state = states / home.parts[-3] / home.name
            environment = os.environ | {"PATH": PATH, "STATE_DIRECTORY": str(state)}
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
            node = subprocess.Popen([home / "start", "--first-start"], env=environment, text=True, **pipes)
            nodes.append(stack.enter_context(node))
            stack.callback(node.terminate)
            print(home.name, file=node.stdin, flush=True)
        deliveries = 0
        for node in nodes:
            events = (event for event in map(json.loads, node.stdout) if event["event"] == "delivery")
            got = [next(events) for _ in homes]
            assert sorted((one["origin"], one["text"]) for one in got) == [(h.name, h.name) for h in homes]
            deliveries += len(got)
        return deliveries
