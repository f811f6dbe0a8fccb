"""Runs benchmarks/waits.py on the scheduling designs that lost, in turn with the product's.

    python benchmarks/alternatives/scheduling.py equal-shares,no-youth -- load
    python benchmarks/alternatives/scheduling.py no-gossip -- rate
    python benchmarks/alternatives/scheduling.py paced-orders -- idle
    python benchmarks/alternatives/scheduling.py no-ramp -- cold

Each design is a few changed lines in a temporary copy of the package. The journal has the figures.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import click

import rbfoundry

WAITS = Path(__file__).parent.parent / "waits.py"
DESIGNS = {
    "product": [],
    # Every engineer gets the same share, however long their requests have run.
    "equal-shares": [("coordinator/shares.py", "_price(own) for", "1 for")],
    # A worker knows only the keys that it checked itself.
    "no-gossip": [("coordinator/scheduler.py", "self._gossip.hear(family, keys)", "pass")],
    # Orders go out with the answer to the next heartbeat.
    "paced-orders": [("coordinator/process.py", "self._release(seat.stamp.worker)", "pass")],
    # A new search gets every free worker at once.
    "all-at-once": [("coordinator/shares.py", "WORKERS_A_SECOND = 8,", "WORKERS_A_SECOND = 9999,")],
    "sixteen-first": [("coordinator/shares.py", "WORKERS_A_SECOND = 8,", "WORKERS_A_SECOND = 16,")],
    "four-first": [("coordinator/shares.py", "WORKERS_A_SECOND = 8,", "WORKERS_A_SECOND = 4,")],
    # New searches are divided like old ones, so a popular one takes most of the workers.
    "no-youth": [("coordinator/shares.py", "claim.used < YOUNG_SECONDS and", "False and")],
    # A new search keeps its worker for 0.08 s, and the next is chosen by engineers' shares alone.
    "first-turns": [
        (
            "coordinator/shares.py",
            "in _youngest_first(young)[",
            "in [one for one in young if one.workers and one.used < TURN_SECONDS][",
        )
    ],
    # It keeps it for a quarter of a second, and has no more weight than one of a second.
    "long-turns": [
        ("coordinator/shares.py", "in _youngest_first(young)[", "in [one for one in young if one.workers]["),
        ("coordinator/shares.py", "0.02, 0.08, 0.32", "0.02, 0.25, 0.25"),
        ("coordinator/shares.py", "(TURN_SECONDS, YOUNG_SECONDS, 2.0,", "(2.0,"),
    ],
    # An open search does not hear of others' answers.
    "no-seeds": [("coordinator/searches.py", "self._pass_on(changes.requests)", "pass")],
    # Of 32 workers, ten search in a burst.
    "more-spares": [("coordinator/shares.py", "SPARE_WORKERS = 16, 16", "SPARE_WORKERS = 10, 22")],
    # In a burst too, a new search has several workers from the start.
    "no-glance": [("coordinator/shares.py", "and not claim.tried}", "and False}")],
    # Every worker searches in a burst.
    "no-spares": [("coordinator/shares.py", "SPARE_WORKERS = 16, 16", "SPARE_WORKERS = 16, 0")],
    # So it does here, but the kernel runs it only on a core that nothing else wants.
    "idle-class": [
        ("coordinator/shares.py", "SPARE_WORKERS = 16, 16", "SPARE_WORKERS = 16, 0"),
        ("launch/roles.py", "os.nice(WORKER_NICENESS)", "os.sched_setscheduler(0, 5, os.sched_param(0))"),
    ],
    # A worker's first request takes its page faults.
    "no-rehearsal": [("worker/rehearsal.py", "IDLE_SECONDS = 0.05", "IDLE_SECONDS = 1e9")],
    # The standby judges by the ledger alone.
    "no-beacon": [("coordinator/succession.py", "QUICK_FOR_SECONDS = 0.25,", "QUICK_FOR_SECONDS = 0.5,")],
    # A client asks the other coordinator only after 0.5 s.
    "patient-client": [("client/calls.py", "POLL_SECONDS = 0.05,", "POLL_SECONDS = 0.3,")],
    # It does so after 0.25 s, of which only 0.05 s are grace.
    "hasty-client": [
        ("client/calls.py", "POLL_SECONDS = 0.05,", "POLL_SECONDS = 0.2,"),
        ("client/session.py", "_LATE_SECONDS = 0.2", "_LATE_SECONDS = 0.05"),
        ("client/session.py", "wait + _LATE_SECONDS", "wait + (_LATE_SECONDS if wait < 0.3 else 0.3)"),
    ],
    # The live run starts when the time is up.
    "late-live": [("coordinator/searches.py", "HEAD_START_SECONDS = 2.0", "HEAD_START_SECONDS = math.inf")],
    # A search goes on when its winner's proof has taken 0.1 s.
    "short-truce": [("coordinator/searches.py", "TRUCES = 0.25,", "TRUCES = 0.1,")],
    # Workers search on while a winner is proved.
    "no-truce": [("coordinator/searches.py", "now + TRUCE_SECONDS", "now")],
    # Every find is re-checked in a child process.
    "forked-proofs": [("worker/proving.py", "QUICK_SECONDS = 0.1", "QUICK_SECONDS = 0")],
    # A local cluster forks all its workers at the same moment.
    "no-ramp": [("launch/family.py", "RAMP_SECONDS = 8,", "RAMP_SECONDS = 9999,")],
}


def build(design: str, folder: Path) -> None:
    package = shutil.copytree(Path(rbfoundry.__file__).parent, folder / "rbfoundry")
    for name, old, new in DESIGNS[design]:
        text = (package / name).read_text()
        if text.count(old) != 1:
            raise click.ClickException(f"{name} no longer holds {old!r} exactly once")
        (package / name).write_text(text.replace(old, new))


@click.command(help=__doc__)
@click.argument("designs")
@click.argument("arguments", nargs=-1)
@click.option("--rounds", default=3)
def main(designs: str, arguments: tuple[str, ...], rounds: int) -> None:
    names = ["product", *designs.split(",")]
    if not DESIGNS.keys() >= set(names):
        raise click.UsageError(f"{designs}: expected some of {','.join(list(DESIGNS)[1:])}")
    with tempfile.TemporaryDirectory() as root:
        for name in names:
            build(name, Path(root, name))
        for seed in range(1, rounds + 1):
            for name in names:
                line = [sys.executable, str(WAITS), *arguments, "--seed", str(seed)]
                environment = os.environ | {"PYTHONPATH": str(Path(root, name))}
                printed = subprocess.check_output(line, env=environment, text=True)
                for figures in printed.splitlines()[:-1]:
                    click.echo(f"{name:13} {figures}")


if __name__ == "__main__":
    main()
