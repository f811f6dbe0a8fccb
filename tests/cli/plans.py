"""A saved answer on a small network, and `check` run on it."""

import json
import subprocess
import sys

from testbed.networks.known import FOLDER, known_plans

PAIR, ANSWER = FOLDER / "pair-8.toml", FOLDER / "pair-8.json"
PLAN = known_plans("pair-8")[1]
RANKS = ",".join(PLAN.problem.ranks)
LIAR = ("--network", PAIR, "--fault", "byzantine:1")
MORE = (*LIAR, "--fault", "outage:1@site,uniform")


def run(*arguments):
    command = [sys.executable, "-m", "rbfoundry", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def verdicts(*arguments):
    result = run("check", *arguments, "--json")
    return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]
