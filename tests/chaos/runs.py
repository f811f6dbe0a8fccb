"""Runs `python -m testbed chaos` as a user does, on the product or on a copy of it with a bug planted."""

import contextlib
import os
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
import psutil

import rbfoundry
from rbfoundry.core.errors import InputError
from testbed.chaos.history import History, Struck
from testbed.chaos.judge.findings import Report

Edit = tuple[str, str, str]
"""A file of the package, a text that it holds once, and what takes that text's place."""
PACKAGE = Path(rbfoundry.__file__).parent
LOOK_SECONDS = 10
_FILES = ("history.jsonl", "faults.jsonl")


def started(*arguments: object, source: Path | None = None) -> subprocess.Popen[str]:
    environment = os.environ | ({"PYTHONPATH": str(source)} if source else {})
    command = [sys.executable, "-m", "testbed", *map(str, arguments)]
    return subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=environment
    )


def rbfoundry_command(*arguments: object, source: Path | None = None) -> subprocess.CompletedProcess[str]:
    with started(*arguments, source=source) as process:
        printed = process.communicate()
    return subprocess.CompletedProcess(process.args, process.returncode, *printed)


def run_chaos(folder: Path, *options: str, source: Path | None = None) -> tuple[int, Report]:
    done = rbfoundry_command("chaos", "--json", "--folder", folder, *options, source=source)
    return _reported(done.returncode, done.stdout, done.stderr)


def only(faults: Iterable[str]) -> list[str]:
    return [f"--only={fault}" for fault in faults]


def is_partial_cut(struck: Struck) -> bool:
    return struck.fault.startswith(("cut off from the", "cut off from coordinator"))


def run_until(
    seen: Callable[[History], bool], folder: Path, *options: str, source: Path
) -> tuple[int, Report]:
    """End the run as soon as its history shows that, and have `chaos check` judge as much as there is.

    A cluster that has lost data may never come to rest, and the run would wait out its patience.
    """
    files, copies = [folder / name for name in _FILES], [folder.with_name(name) for name in _FILES]
    with started("chaos", "--json", "--folder", folder, *options, source=source) as run:
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                report, errors = run.communicate(timeout=LOOK_SECONDS)
                break
            with contextlib.suppress(FileNotFoundError, InputError):  # They may not have begun.
                for file, copy in zip(files, copies, strict=True):
                    copy.write_bytes(file.read_bytes().rpartition(b"\n")[0])
                if seen(History.read(copies)):
                    _kill_with_descendants(psutil.Process(run.pid))
                    done = rbfoundry_command("chaos", "check", "--json", *copies)
                    return _reported(done.returncode, done.stdout, done.stderr)
    return _reported(run.returncode, report, errors)


def _reported(code: int, report: str, errors: str) -> tuple[int, Report]:
    assert report, errors
    return code, msgspec.json.decode(report, type=Report)


def _kill_with_descendants(process: psutil.Process) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        process.suspend()
        for child in process.children():
            _kill_with_descendants(child)
        process.kill()


def planted(folder: Path, *edits: Edit) -> Path:
    """A folder with a copy of the package that has these edits."""
    copy = shutil.copytree(PACKAGE, folder / "rbfoundry")
    for file, right, wrong in edits:
        text = (copy / file).read_text()
        assert text.count(right) == 1, f"{file} has changed: plant this bug again"
        (copy / file).write_text(text.replace(right, wrong))
    return folder


def breaches(report: Report, promise: int) -> str:
    return "\n".join(report.findings[promise - 1].breaches)
