"""A signal that comes in the middle of a write, or of a call of the SAT solver."""

import os
import subprocess
import sys

LONG_OUTPUT = """
import signal, click
from rbfoundry.__main__ import main
from rbfoundry.cli import main as commands

def echo(prog_name):
    signal.signal(signal.SIGALRM, lambda *_: click.echo("interrupted", err=True))
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    click.echo("x" * 1_000_000)

commands.cli = echo
main()
"""

PIGEONS = """
import itertools, math, os, signal, subprocess
from rbfoundry.recheck.program import Program
from rbfoundry.recheck.solver import Solver

signal.signal(signal.SIGINT, signal.default_int_handler)
solver, holes = Solver(Program(), math.inf), 14
for pigeon in range(holes + 1):
    solver._sat.add_clause([100 + pigeon * holes + hole for hole in range(holes)])
for hole, pair in itertools.product(range(holes), itertools.combinations(range(holes + 1), 2)):
    solver._sat.add_clause([-(100 + pigeon * holes + hole) for pigeon in pair])
try:
    subprocess.Popen(["sh", "-c", f"sleep 0.3; kill -INT {os.getpid()}"])
    solver._satisfy(99)
except KeyboardInterrupt:
    raise SystemExit(130)
"""


def test_a_short_write_loses_no_output_when_python_is_unbuffered():
    environment, pipe = os.environ | {"PYTHONUNBUFFERED": "1"}, subprocess.PIPE
    with subprocess.Popen(
        [sys.executable, "-c", LONG_OUTPUT], env=environment, stdout=pipe, stderr=pipe
    ) as run:
        run.stderr.readline()
        assert len(run.stdout.read()) == 1_000_001


def test_ctrl_c_in_the_solver_is_an_ordinary_interrupt():
    done = subprocess.run([sys.executable, "-c", PIGEONS], capture_output=True, text=True, timeout=120)
    assert done.returncode == 130, done.stderr


def test_ctrl_c_is_not_lost_in_a_destructor():
    """A large solver takes long to free, and Python ignores what a destructor raises."""
    program = """
import signal, time
from rbfoundry.__main__ import main
from rbfoundry.cli.main import cli

class Solver:
    def __del__(self):
        signal.raise_signal(signal.SIGINT)

def run(*_):
    Solver()
    time.sleep(20)

signal.signal(signal.SIGINT, signal.default_int_handler)
cli.get_command(None, "check").invoke = run
main()
"""
    words = "check", __file__, "--n", "4", "--fault", "crash:1"
    done = subprocess.run(
        [sys.executable, "-c", program, *words], capture_output=True, text=True, check=False
    )
    assert (done.returncode, "Traceback" in done.stderr) == (130, False), done.stderr
