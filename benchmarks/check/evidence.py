"""Exports every record and runs its folder's script, as it is and with a wrong rule added.

    python -m benchmarks.check.evidence

With drat-trim on the PATH, the script checks the folder's proof too.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from testbed.known import DATA
from testbed.per_node import records

PASSED, VIOLATED = 0, 10


def _timed(expected: int, *command: object) -> float:
    started = time.perf_counter()
    result = subprocess.run([*map(str, command)], capture_output=True, text=True)
    if result.returncode != expected:
        raise click.ClickException(
            f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
        )
    return time.perf_counter() - started


@click.command(help=__doc__)
def main() -> None:
    options: dict[str, list[object]] = {}
    for name, _, model in records():
        options.setdefault(name, ["--n", model.n]).extend(["--fault", model.fault])
    for name, models in options.items():
        with tempfile.TemporaryDirectory() as temporary:
            folder, record = Path(temporary), next(DATA.glob(f"records/*/{name}.rbp"))
            export = _timed(
                PASSED, sys.executable, "-m", "rbfoundry", "export", record, *models, "--out", folder
            )
            script = _timed(PASSED, "sh", folder / "run-sat.sh")
            proofs = [path.stat().st_size >> 10 for path in folder.rglob("proof.drat")]
            for path in folder.rglob("protocol.rbp"):
                path.write_text(
                    record.read_text() + "on broadcast: send Z to all\non Z from origin: deliver\n"
                )
            _timed(VIOLATED, "sh", folder / "run-sat.sh")
            click.echo(f"{name:36} export {export:5.1f} s, script {script:5.1f} s, proofs of {proofs} KB")


if __name__ == "__main__":
    main()
