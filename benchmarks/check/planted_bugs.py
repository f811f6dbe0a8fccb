"""Plants each bug of testbed/check/plants.py in a copy of the package, and sees what becomes of it.

    python -m benchmarks.check.planted_bugs [NAME...]

The tests must catch it, and no wrong protocol may come out verified from the path that engineers use.
Exits with 1 otherwise. Tests that only pin a number of states are left out, as too easy a catch.
"""

import json
import os
import re
import runpy
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import click

from testbed.check.plants import PLANTS, Plant

ROOT = Path(__file__).resolve().parents[2]
_CHECK_TESTS = ("reductions", "sweep", "store", "limits", "known_answers", "placements", "witness", "literal")
TESTS = [*(f"tests/check/test_{name}.py" for name in _CHECK_TESTS), "tests/language/test_canonical.py"]
TESTS += ["tests/check/test_networks.py", "tests/language/test_plan_keys.py"]
TESTS += ["tests/check/test_cuts.py", "tests/core/test_routes.py", "tests/check/test_signed.py"]
SECONDS = 600


class Result(NamedTuple):
    caught_by: str | None
    fooled_checker: int
    reached_engineer: int


def copy_project(folder: Path) -> Path:
    """Returns the copy of the package."""
    for name in ("src/rbfoundry", "tests", "testbed", "benchmarks"):
        shutil.copytree(ROOT / name, folder / name, ignore=shutil.ignore_patterns("__pycache__"))
    shutil.copy(ROOT / "pyproject.toml", folder)
    return folder / "src/rbfoundry"


def copy_environment(folder: Path, **extra: str) -> dict[str, str]:
    return {**os.environ, "PYTHONPATH": str(folder / "src"), **extra}


def run_in(folder: Path, *arguments: str, **environment: str) -> "subprocess.CompletedProcess[str]":
    """Run Python on the copy in `folder`."""
    return subprocess.run(
        [sys.executable, *arguments],
        cwd=folder,
        env=copy_environment(folder, **environment),
        capture_output=True,
        text=True,
        timeout=SECONDS,
    )


def rebuild(folder: Path, **environment: str) -> None:
    built = run_in(folder, "-c", "from benchmarks.check.planted_bugs import build; build()", **environment)
    if built.returncode:
        raise click.ClickException(f"the kernel does not build:\n{built.stderr[-2000:]}")


def build() -> None:
    """Runs in the copy."""
    package = ROOT / "src/rbfoundry/check"
    with tempfile.TemporaryDirectory() as scratch:
        built = runpy.run_path(str(package / "native/build.py"))["ffibuilder"].compile(tmpdir=scratch)
        for stale in package.glob("_native*.so"):
            stale.unlink()
        shutil.copy(built, package)


def ask_for_wrong_protocols() -> None:
    """Runs in the copy. Prints how many wrong protocols the checker passes, and how many stay verified."""
    import rbfoundry
    from rbfoundry.check import check
    from rbfoundry.language.canonical import canonical
    from rbfoundry.proof.prove import confirm
    from testbed.check.sharp import SHARP
    from testbed.known import ANSWERS, load

    if not Path(rbfoundry.__file__).is_relative_to(ROOT):
        raise RuntimeError(f"{rbfoundry.__file__} is not the copy")
    fooled = reached = 0
    for case in ANSWERS + SHARP:
        if case["verdict"] == "failed":
            protocol, model = load(case)
            # `check` looks at the file as it is written, and a cluster at its canonical form.
            verdicts = [
                check(form, model, max_states=50_000) for form in (protocol, canonical(protocol).protocol)
            ]
            passes = [verdict for verdict in verdicts if verdict.outcome == "verified"]
            fooled += bool(passes)
            reached += any(confirm(case["source"], one, record=id).outcome == "verified" for one in passes)
    print(json.dumps([fooled, reached]))


def try_plant(plant: Plant | None) -> Result:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        package = copy_project(folder)
        if plant:
            (package / plant.file).write_text(plant.applied_to(package))
        if not plant or "native" in plant.file:
            rebuild(folder)
        tests = run_in(folder, "-m", "pytest", "-xq", "-k", "not pinned and not plant", *TESTS)
        failed = re.search(r"^FAILED tests/(\S+)", tests.stdout, re.MULTILINE)
        asked = run_in(folder, "-c", "from benchmarks.check.planted_bugs import *; ask_for_wrong_protocols()")
        if asked.returncode or bool(tests.returncode) != bool(failed):
            raise click.ClickException(f"{plant}: a run broke:\n{tests.stdout[-2000:]}{asked.stderr[-2000:]}")
        return Result(failed[1] if failed else None, *json.loads(asked.stdout))


@click.command()
@click.argument("names", nargs=-1, type=click.Choice([plant.name for plant in PLANTS]), metavar="[NAME]...")
@click.option("--jobs", default=os.cpu_count() or 1, help="Copies at a time.")
def main(names: tuple[str, ...], jobs: int) -> None:
    """Plant bugs in the checker, all of them or those named."""
    plants = [plant for plant in PLANTS if plant.name in names or not names]
    if (control := try_plant(None)) != Result(None, 0, 0):
        raise click.ClickException(f"the checker fails with no bug planted: {control}")
    with ThreadPoolExecutor(jobs) as pool:
        results = pool.map(try_plant, plants)
        click.echo(f"{'bug':36}{'wrong passes':>13}{'handed over':>13}  caught by")
        caught = fooling = reached = 0
        for plant, result in zip(plants, results, strict=True):
            counts = f"{result.fooled_checker:13}{result.reached_engineer:13}"
            click.echo(f"{plant.name:36}{counts}  {result.caught_by or 'NOTHING'}")
            caught += result.caught_by is not None
            fooling += result.fooled_checker > 0
            reached += result.reached_engineer > 0
    click.echo(
        f"{caught} of {len(plants)} caught by the tests; "
        f"{fooling} make the checker alone pass a wrong protocol; {reached} reach an engineer"
    )
    sys.exit(1 if caught < len(plants) or reached else 0)


if __name__ == "__main__":
    main()
