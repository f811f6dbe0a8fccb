"""Strikes a tool at each of its steps on the disk, and runs it again: fault_sweep.py apply|restore|damage.

`damage` deletes, cuts or changes each file of a backup and of a replica's folder instead. It needs `strace`.
"""

import itertools
import shutil
import subprocess
import sys
from pathlib import Path

from fleet_rig import OLD, RBF, main

FAULTS = "fsync:signal=KILL", "fsync:error=EIO", "rename,renameat,renameat2:signal=INT", "mkdir:error=ENOSPC"


def struck(words, reset):
    for fault in FAULTS:
        for count in itertools.count(1):
            reset()
            trace = ["strace", "-o", "trace", "-e", f"trace={fault.split(':')[0]}"]
            command = [*trace, "-e", f"inject={fault}:when={count}", "rbfoundry", *words]
            done = subprocess.run(command, capture_output=True, text=True)
            if not any(word in Path("trace").read_text() for word in ("INJECTED", "SIGKILL", "SIGINT")):
                break
            if "Traceback" in done.stderr:
                print(fault, count, done.stderr[-300:])
            yield f"{fault} {count}, exit {done.returncode}"


def apply(fleet):
    fleet.members, words = (
        {name: fleet.new_address() for name in "abc"},
        "change.json --data cluster --offline",
    )
    words = ["fleet", "apply", *words.split()]
    dossier = "fleet dossier fleet.csv --rollout rollout --out dossier.html --data cluster"
    fleet.up(), Path("before").mkdir()

    def reset():
        shutil.rmtree("rollout", ignore_errors=True), shutil.copytree("before", "rollout")

    for options in ("--time", 1), ("--renew", "all"):
        fleet.propose("--offline", *options)
        for fault in struck(words, reset):
            runs = [fleet.run(*each, codes=()) for each in (words, dossier.split())]
            yield fault, [done.stdout + done.stderr for done in runs if done.returncode]
        Path("rollout/status.key").unlink()
        shutil.copytree("rollout", "before", dirs_exist_ok=True)


def fill(fleet):
    fleet.install(OLD or RBF), fleet.up()
    for n in 4, 5, 6:
        fleet.run("search", "--n", n, "--fault", "crash:1", "--budget", 50, "--time", 1, "--data", "cluster")
    fleet.run("ledger", "backup", "backup", "--data", "cluster"), fleet.run("down", "--data", "cluster")
    fleet.install(RBF)


def restore(fleet):
    fill(fleet)
    words = "ledger", "restore", "backup", "--data", "new"
    whole = fleet.run(*words).stdout
    for fault in struck(words, lambda: shutil.rmtree("new", ignore_errors=True)):
        again = fleet.run(*words, codes=())
        if again.stdout != whole:
            listed = fleet.run("requests", "--data", "new", codes=())
        yield (
            fault,
            again.stdout != whole and listed.stdout.count("crash:1") < 3 and again.stderr + listed.stderr,
        )


def damage(fleet):
    fill(fleet)
    edits = {
        "deleted": None,
        "emptied": lambda data: b"",
        "halved": lambda data: data[: len(data.rstrip(b"\0")) // 2],
        "zeroed at its end": lambda data: data.rstrip(b"\0")[:-40].ljust(len(data), b"\0"),
    }
    for source in Path("backup"), Path("cluster/replica-1"):
        whole = fleet.run("ledger", "restore", source, "--data", "new").stdout
        for file, (how, edit) in itertools.product(filter(Path.is_file, source.rglob("*")), edits.items()):
            shutil.rmtree("new", ignore_errors=True), shutil.copytree(source, "copy")
            victim = "copy" / file.relative_to(source)
            victim.write_bytes(edit(victim.read_bytes())) if edit else victim.unlink()
            done = fleet.run("ledger", "restore", "copy", "--data", "new", codes=())
            yield f"{file} {how}", done.returncode != 2 and done.stdout != whole and (whole, done)
            shutil.rmtree("new", ignore_errors=True), shutil.rmtree("copy")


def scenario(fleet):
    count = failures = 0
    for fault, wrong in globals()[sys.argv[1]](fleet):
        count, failures = count + 1, failures + bool(wrong)
        if wrong:
            fleet.say(fault, wrong)
    fleet.say(count, "faults,", failures, "ended badly")
    return failures


main(scenario)
