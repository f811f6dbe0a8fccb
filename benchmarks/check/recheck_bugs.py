"""Plants bugs in a copy of the re-checker's branch and bound, one at a time. The tests must catch each.

    python -m benchmarks.check.recheck_bugs [--jobs 4]

Every bug here can rule out a placement that has a violation.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

ROOT = Path(__file__).parents[2]
KERNEL = "native/bounds.c"
BUILD = """
import runpy, shutil
built = runpy.run_path("src/rbfoundry/recheck/native/build.py")["ffibuilder"].compile(tmpdir="build")
shutil.copy(built, "src/rbfoundry/recheck/_native.abi3.so")
"""

# What goes wrong, the file, the right text and the wrong one.
BUGS = [
    ("a lock with 0 stops a relay of 1", KERNEL, "~(q->obeys_lock[row] ? locked : 0)", "~locked"),
    ("crashers' messages with 1 are lost", KERNEL, "(help ? q->correct", "(help || value ? q->correct"),
    ("crashers' messages must arrive", KERNEL, "help ? q->correct : ", ""),
    ("1 spreads for one round", KERNEL, "one[row] |= ONLY(node), again = true", "one[row] |= ONLY(node)"),
    ("0 spreads for one round", KERNEL, "zero[row] |= ONLY(node), again = true", "zero[row] |= ONLY(node)"),
    ("only a send can lock 1", KERNEL, "one[row] & ~locked", "one[row] & ~locked & -q->obeys_lock[row]"),
    ("a lock with 1 stops no send", KERNEL, "~b->taken[row] & ~excused(q, b, row)", "~b->taken[row]"),
    ("a lock with 1 excuses no help", KERNEL, "(b->untaken[row] & ~excused(q, b, row)", "(b->untaken[row]"),
    ("a relay locks 0", KERNEL, "if (excused(q, &b, row) & ONLY(node))", "if (row != DELIVER)"),
    ("help is judged against possible steps", KERNEL, "0, b->taken, help)", "0, b->zero, help)"),
    ("help must include one sender", KERNEL, "found = COUNT", "found = some & offered & -offered && COUNT"),
    ("help is never given back", KERNEL, "    help[test->type] = before;\n", ""),
    ("crashers give no help", KERNEL, "(sent | (q->liars & test->senders))", "(q->liars & test->senders)"),
    ("the first delivery decides", KERNEL, "~ONLY(node);\n        else", "0;\n        else"),
    ("twins may differ in their faults", KERNEL, " & (q->faulty & me ? q->faulty : q->correct)", ""),
    ("twins may differ in taken steps", KERNEL, "b->taken[row] & me ? b->taken[row] : ~b->taken[row]", "~0"),
    ("twins may be in other classes", "bounds.py", "[node] = members", "[node] = wiring.everyone"),
    ("consistency is forgotten", KERNEL, "!left_out && !b.one[DELIVER]", "!left_out"),
    ("integrity is forgotten", KERNEL, "!owed && !forged", "!owed"),
    ("validity is forgotten", KERNEL, "q->correct & ORIGIN || ", ""),
    ("effort that ran out is not noticed", KERNEL, "if (q->effort <= 0) return TOO_HARD;", ""),
    ("too hard counts as ruled out", KERNEL, "return TOO_HARD;", "return RULED_OUT;"),
    ("uniform is ignored", "bounds.py", "~placement.ignored", "~placement.faulty"),
    ("two sets of targets share a row", "bounds.py", "rule.type, number)", "rule.type, 0)"),
    ("a class holds one fault at most", "placement.py", "free = members & ~nodes", "free = members"),
    ("small groups use every fault", "placement.py", " + NODES_IN_A_VIOLATION", ""),
    ("the solver gets the wrong liars", "encoding.py", "liar, placement.liars", "liar, placement.faulty"),
    ("a solver's pause counts as a pass", "violations.py", "used += turn", "return None"),
]


def _caught(bug: tuple[str, str, str, str]) -> bool:
    _, name, right, wrong = bug
    with tempfile.TemporaryDirectory() as folder:
        for part in ("src", "testbed", "tests/recheck"):
            shutil.copytree(ROOT / part, Path(folder, part), ignore=shutil.ignore_patterns("__pycache__"))
        path = Path(folder, "src/rbfoundry/recheck", name)
        if path.read_text().count(right) != 1:
            raise click.ClickException(f"{name} does not hold {right!r} exactly once")
        path.write_text(path.read_text().replace(right, wrong))
        subprocess.run([sys.executable, "-c", BUILD], cwd=folder, check=True, capture_output=True)
        tests = ["-m", "pytest", "-x", "tests/recheck/test_bounds.py", "tests/recheck/test_decide.py"]
        paths = os.environ | {"PYTHONPATH": f"{folder}/src{os.pathsep}{folder}"}
        return (
            subprocess.run([sys.executable, *tests], cwd=folder, env=paths, capture_output=True).returncode
            == 1
        )


@click.command(context_settings={"show_default": True})
@click.option("--jobs", default=4, help="Bugs to try at once.")
def main(jobs: int) -> None:
    """Plant each bug, and say whether the tests catch it."""
    if _caught(("nothing", KERNEL, "Answer rule_out", "Answer rule_out")):
        raise click.ClickException("the tests fail with no bug planted")
    missed = 0
    with ThreadPoolExecutor(jobs) as pool:
        for bug, caught in zip(BUGS, pool.map(_caught, BUGS), strict=True):
            click.echo(f"{'caught' if caught else 'MISSED'}: {bug[0]}")
            missed += not caught
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
