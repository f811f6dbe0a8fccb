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


def start(stack, home, state):
    """A controller that has never run, from its folder. It is stopped when `stack` closes."""
    environment = os.environ | {"PATH": PATH, "STATE_DIRECTORY": str(state)}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    node = subprocess.Popen([home / "start", "--first-start"], env=environment, text=True, **pipes)
    stack.enter_context(node)
    stack.callback(node.terminate)
    return node


def all_to_all(nodes, text, kinds=("delivery",)):
    """Each node broadcasts `text`. Returns the number of deliveries, once all have delivered all."""
    for node in nodes.values():
        print(text, file=node.stdin, flush=True)
    for node in nodes.values():
        events = map(json.loads, node.stdout)
        origins = (one["origin"] for one in events if one["event"] in kinds and one["text"] == text)
        assert sorted(next(origins) for _ in nodes) == sorted(nodes)
    return len(nodes) ** 2


def exchange(epoch, states):
    """Starts a group from an epoch's folders, and has every member broadcast once."""
    with ExitStack() as stack:
        homes = Path(epoch).iterdir()
        nodes = {home.name: start(stack, home, states / home.parts[-3] / home.name) for home in homes}
        return all_to_all(nodes, "hello")
