"""The controller's delay, rate, traffic and memory, with each member in a process of its own.

    python benchmarks/controller/targets.py                      every scenario, once
    python benchmarks/controller/targets.py loopback rate --repeats 3 --against OLD/.venv/bin/python

With --against, another installation, such as release 0.5.0, takes turns with this one on the same traffic.

  loopback   16 members, 500 alarms a second
  sites      the same on four sites, with delay and loss between them, and two members of one site down
  spam       the same on loopback, beside two liars that broadcast alarms as fast as the group takes them
  files      the same, but the liars broadcast payloads of 1 MiB
  rate       16 members send alarms as fast as they can
  idle       7 members send nothing
  lone       7 members, and one alarm in three seconds

Alarms are 300 bytes at random times, half of them from one member. A delay runs from when an alarm was due
until a member's program has it. Every correct member's deliveries are compared with what each origin sent, in
order. Bytes and segments are the kernel's count, without TCP's headers and bare acknowledgements; a frame is
one segment unless it is large. `sites` makes a network namespace, which needs root or user namespaces.
"""

import argparse
import json
import math
import random
import socket
import subprocess
import sys
import tempfile
import time
from array import array
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import sites

ROOT = Path(__file__).resolve().parents[2]
MEMBER = Path(__file__).with_name("member.py")
FAULT, HEARTBEAT_SECONDS = "byzantine:2", 3
SETTLING_SECONDS = 1.0


class Scenario(NamedTuple):
    n: int = 16
    down: tuple[int, ...] = ()
    liars: tuple[int, ...] = ()
    spam_size: int = 300


SCENARIOS = {
    "loopback": Scenario(),
    "sites": Scenario(down=(6, 7)),
    "spam": Scenario(liars=(1, 9)),
    "files": Scenario(liars=(1, 9), spam_size=1 << 20),
    "rate": Scenario(),
    "idle": Scenario(7),
    "lone": Scenario(7),
}


def make_files(python, folder, protocol, listeners, on_sites):
    """With the installation's own commands. Returns the protocol's messages."""

    def command(*arguments):
        subprocess.run(
            [python, "-m", "rbfoundry", *arguments], cwd=folder, check=True, stdout=subprocess.DEVNULL
        )

    ports = [listener.getsockname()[1] for listener in listeners]
    command("bundle", protocol, "--n", str(len(ports)), "--fault", FAULT, "--key", "key", "--out", "bundle")
    members = [f"n{index}=127.0.0.1:{port}" for index, port in enumerate(ports)]
    command("keys", "keys", *members, "--fault", FAULT, "--foundry", "key.pub", "--bundle", "bundle")
    group = json.loads((folder / "keys/group.json").read_text())
    for index in range(len(ports)):
        for other, member in enumerate(group["members"] if on_sites else ()):
            member["address"] = f"{sites.NEAR if index // 4 == other // 4 else sites.FAR}:{ports[other]}"
        (folder / f"n{index}.json").write_text(json.dumps(group))
    return json.loads((folder / "bundle").read_text())["bundle"]["proofs"][0]["messages"]


def make_plan(name, options):
    scenario = SCENARIOS[name]
    running = [index for index in range(scenario.n) if index not in scenario.down]
    busiest, *others = [f"n{index}" for index in running if index not in scenario.liars]
    alarms = {"rate": options.alarms, "idle": 0, "lone": 1}.get(name, round(options.rate * options.seconds))
    counts = dict.fromkeys(others, alarms // 2 // len(others))
    return {
        "running": [f"n{index}" for index in running],
        "counts": {busiest: alarms - sum(counts.values()), **counts},
        "sending_seconds": {"rate": 0, "lone": 1}.get(name, options.seconds),
        "watching_seconds": {"idle": 5 * HEARTBEAT_SECONDS, "lone": HEARTBEAT_SECONDS}.get(name, 0),
        "size": 300,
        "spam_size": scenario.spam_size,
        "seed": options.seed,
        "datagrams": options.datagrams,
    }


def run_members(python, plan, folder, listeners, stack):
    """Returns the start time, and each correct member's results."""
    members = {}
    for name in plan["running"]:
        descriptor = listeners[int(name[1:])].fileno()
        own = json.dumps(plan | {"name": name, "folder": str(folder), "listening": descriptor})
        command = [python, MEMBER, own]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        members[name] = stack.enter_context(subprocess.Popen(command, pass_fds=[descriptor], **pipes))
        stack.callback(members[name].kill)
    for listener in listeners:
        listener.close()
    if not all(member.stdout.readline() for member in members.values()):
        sys.exit("a member did not start")
    start = time.monotonic() + (HEARTBEAT_SECONDS + 1 if plan["watching_seconds"] else SETTLING_SECONDS)
    for member in members.values():
        print(start, file=member.stdin, flush=True)
    return start, {name: json.loads(members[name].stdout.readline()) for name in plan["counts"]}


def measure(name, python, options):
    n, plan = SCENARIOS[name].n, make_plan(name, options)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="controller-targets-")))
        if name == "sites":
            stack.enter_context(sites.slow_network(options.round_trip_ms / 1000, options.loss, options.seed))
        listeners = [
            socket.create_server((sites.NEAR if name == "sites" else "127.0.0.1", 0)) for _ in range(n)
        ]
        protocol = (options.protocol if n == 16 else options.small_protocol).resolve()
        messages = make_files(python, folder, protocol, listeners, name == "sites")
        start, results = run_members(python, plan, folder, listeners, stack)
        delays = sorted(array("f", b"".join(path.read_bytes() for path in folder.glob("*.delays"))))
    sent = {origin: result["sent"] for origin, result in results.items() if plan["counts"][origin]}
    if any(result["checksums"] != sent for result in results.values()):
        sys.exit("a member's deliveries differ from what was broadcast")

    def each(figure):
        return [result[figure] for result in results.values()]

    seconds, alarms = plan["watching_seconds"] or max(each("end")) - start, sum(plan["counts"].values())
    figures = {"scenario": name, "python": str(python), "seed": options.seed, "alarms": alarms}
    if name == "idle":
        figures["bytes_a_second"] = round(sum(each("bytes")) / seconds)
    elif name == "lone":
        bound = messages + n * (n - 1) * math.ceil(seconds / HEARTBEAT_SECONDS)
        figures |= {"segments": sum(each("segments")), "bound": bound, "bytes": sum(each("bytes"))}
    elif name == "rate":
        figures["alarms_a_second"] = round(alarms / seconds)
    else:
        for label, share in ("median_ms", 0.5), ("p99_ms", 0.99), ("worst_ms", 1):
            figures[label] = round(1000 * delays[math.ceil(share * len(delays)) - 1], 1)
    if SCENARIOS[name].liars:
        figures["spam_a_second"] = round(min(each("spam")) / seconds)
    figures["busiest_core"] = round(max(each("cpu")) / seconds, 3)
    return figures | {"cpu_seconds": round(sum(each("cpu")), 2), "largest_mib": max(each("kib")) >> 10}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), metavar="SCENARIO")
    parser.add_argument("--against", type=Path, help="the Python of another installation")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--rate", type=float, default=500, help="alarms a second")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--alarms", type=int, default=60_000, help="for the scenario rate")
    parser.add_argument("--round-trip-ms", type=float, default=20, help="between sites")
    parser.add_argument("--loss", type=float, default=0.01, help="of the packets between sites, each way")
    parser.add_argument("--datagrams", action="store_true", help="as for `rbfoundry node`")
    parser.add_argument("--protocol", type=Path, default=ROOT / "benchmarks/data/discovered-16.rbp")
    small = ROOT / "testbed/data/records/n7/byzantine2-n7-43-at-5.rbp"
    parser.add_argument("--small-protocol", type=Path, default=small, help="for seven members")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    parser.add_argument("--sites-with", help=argparse.SUPPRESS)  # a Python: this is inside the namespace
    options = parser.parse_args()
    if unknown := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"there is no scenario {unknown.pop()}")
    if options.sites_with:
        print(json.dumps(measure("sites", options.sites_with, options)), flush=True)
        return
    for _ in range(options.repeats):
        for name in options.scenarios:
            for python in filter(None, (options.against and options.against.absolute(), sys.executable)):
                if name == "sites":
                    inner = [sys.executable, *sys.argv, "--sites-with", python, "--seed", str(options.seed)]
                    subprocess.run(["unshare", "--net", "--map-root-user", *inner], check=True)
                else:
                    print(json.dumps(measure(name, python, options)), flush=True)
        options.seed += 1


if __name__ == "__main__":
    main()
