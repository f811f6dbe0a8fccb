"""The example fleet from an empty ledger: its time, its costs against the records, and its rollout."""

import json
import re
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path

import click

from rbfoundry.core.model import Model
from rbfoundry.language.resize import resized
from rbfoundry.proof.prove import prove
from rbfoundry.system.processes import allow_many_files
from testbed.records import RECORDS
from testbed.rollout import confirm_groups, exchange, fleet

EXAMPLE = Path(__file__).parents[1] / "examples" / "fleet.csv"


def reference(models: list[Model]) -> int | None:
    """The cheapest record at this size, or grown to it from a smaller one. A signed protocol may beat it."""
    n, costs = models[0].n, []
    for record in RECORDS:
        size = record.models[0].n
        if size <= n and {replace(model, n=n) for model in record.models} == set(models):
            grown = resized(record.source, size, models) if size < n else [record]
            costs.append(grown[0].messages)
    return min(costs, default=None)


def time_command(command: str, folder: Path, what: str, *arguments: object, runs: int = 3) -> None:
    """It starts and stops its own cluster, on the warm ledger."""
    seconds = []
    for _ in range(runs):
        started = time.monotonic()
        said = subprocess.check_output([command, "fleet", *arguments], cwd=folder, text=True)
        seconds.append(f"{time.monotonic() - started:.2f}")
    click.echo(f"{what}: {', '.join(seconds)} s ({said.partition('.')[0]})")


def time_silence(command: str, folder: Path, signing: str) -> None:
    """On a copy of the example in which each address is a socket of this process that never answers."""
    timed, ledger = partial(time_command, command, folder), ("--data", "ledger")
    allow_many_files()
    with ExitStack() as stack:

        def silent(_: re.Match[str]) -> str:
            return f"127.0.0.1:{stack.enter_context(socket.create_server(('127.0.0.1', 0))).getsockname()[1]}"

        (folder / "silent.csv").write_text(re.sub(r"\d+(\.\d+){3}", silent, EXAMPLE.read_text()))
        confirm_groups(EXAMPLE, folder / "silent.mapping.toml")
        dry_run = "silent.csv", "--rollout", "silent", signing, *ledger, "--dry-run", "--save", "change"
        timed("dry run of the copy", *dry_run, runs=1)
        timed("its apply", "apply", "change", *ledger, runs=1)
        timed("dry run of new keys, offline", *dry_run, "--renew", "all", "--offline")
        timed("dry run of new keys, all silent", *dry_run, "--renew", "all")


def time_proposals(command: str, folder: Path, signing: str) -> None:
    timed = partial(time_command, command, folder)
    confirm_groups(EXAMPLE, mapping := folder / "confirmed.toml")
    ledger, rollout = ("--data", "ledger"), (EXAMPLE, "--mapping", mapping, "--rollout", "proposed", signing)
    for what, orders in (
        ("all groups new", ()),
        ("no change", ()),
        ("the first step of renewing all keys", ("--renew", "all")),
        *((f"step {step}", ("--continue-keys",)) for step in (2, 3, 4)),
    ):
        timed(f"dry run, {what}", *rollout, *ledger, "--offline", "--dry-run", "--save", "change", *orders)
        timed("its apply", "apply", "change", *ledger, "--offline", runs=1)
    timed("the dossier", "dossier", *rollout, *ledger)
    timed("its check", "check-dossier", "dossier.html", "--key", "proposed/foundry.key.pub", "--prove")


@click.command()
@click.option(
    "--command",
    default=str(Path(sys.executable).with_name("rbfoundry")),
    help="What to time. It must know --unsigned.",
)
@click.option("--groups", default=0, help="Then roll out, and start this many groups from their folders.")
@click.option("--proposals", is_flag=True, help="Then time dry runs, applies and the dossier.")
@click.option("--signed", is_flag=True, help="Let protocols rely on signatures, which those of 0.7.0 cannot.")
def main(command: str, groups: int, proposals: bool, signed: bool) -> None:
    signing = "--signed" if signed else "--unsigned"
    with tempfile.TemporaryDirectory() as name:
        folder, started = Path(name), time.monotonic()
        places = ["--data", folder / "ledger", "--out", folder / "report"]
        done = subprocess.run([command, "fleet", EXAMPLE, "--json", signing, *places], stdout=subprocess.PIPE)
        seconds, answers = time.monotonic() - started, json.loads(done.stdout)["groups"]
        ratios = {}
        for group in answers:
            models, found = [Model.parse(group["n"], fault) for fault in group["faults"]], group["protocol"]
            if found and (shape := (group["fault"], group["n"], found["messages"])) not in ratios:
                if any(prove(found["source"], model).outcome != "verified" for model in models):
                    raise click.ClickException(f"{group['name']} got a protocol that is not verified")
                ratios[shape] = found["messages"] / (
                    reference(models) or group.get("lower_bound") or shape[2]
                )
        for (fault, n, messages), ratio in sorted(ratios.items()):
            if ratio != 1:
                click.echo(f"{fault}, n={n}: {messages} ({ratio - 1:+.1%})")
        if proposals:
            time_proposals(command, folder, signing)
            time_silence(command, folder, signing)
        if groups:
            changes = fleet(EXAMPLE, folder, "--time", "0", "--offline", signing)[:groups]
            deliveries = sum(exchange(change["folder"], folder / "states") for change in changes)
            click.echo(f"{len(changes)} groups started from their folders, and made {deliveries} deliveries")
    confirmed = sum(bool(group["protocol"]) and group["protocol"]["live"] == "confirmed" for group in answers)
    click.echo(
        f"{confirmed} of {len(answers)} confirmed, at worst {max(ratios.values()) - 1:+.1%}, {seconds:.1f} s"
    )


if __name__ == "__main__":
    main()
