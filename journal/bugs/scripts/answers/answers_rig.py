"""A cluster in a temporary folder, used through its command line. RBF_OLD is the command of 0.6.0."""

import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

RBF = os.path.abspath(os.environ.get("RBF", Path(__file__).parents[4] / "scripts" / "rbfoundry"))
OLD = os.environ.get("RBF_OLD", "")
CONTROL = "--control" in sys.argv


def run(*args, exe=RBF, codes=(0,)):
    done = subprocess.run([exe, *map(str, args)], capture_output=True, text=True, timeout=300)
    if codes and done.returncode not in codes:
        raise RuntimeError(f"{args} exited with {done.returncode}: {done.stdout[-2000:]}{done.stderr}")
    return done


def ask(*args, **options):
    return json.loads(run(*args, "--data", "data", "--json", **options).stdout)


def up(exe=RBF, workers=2):
    run("up", "--data", "data", "--workers", workers, exe=exe)


def down(exe=RBF):
    run("down", "--data", "data", exe=exe, codes=None)


def until(holds, seconds=60):
    end = time.monotonic() + seconds
    while not (result := holds()) and time.monotonic() < end:
        time.sleep(0.5)
    return result


def main(scenario):
    """`scenario` returns whether the bug showed, and a line that says what happened."""
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        os.environ["XDG_CONFIG_HOME"] = f"{folder}/home"
        try:
            shown, line = scenario()
        except Exception:
            traceback.print_exc()
            sys.exit(2)
        finally:
            down()
    print(f"{'BUG' if shown else 'OK'}: {line}")
    sys.exit(1 if shown else 0)
