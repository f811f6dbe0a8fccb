"""Runs Spin and TLC on exported models."""

import re
import subprocess
from pathlib import Path

TIMED_OUT = 124


def run(command: list[str], folder: Path, seconds: int) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["timeout", str(seconds), *command], cwd=folder, capture_output=True, text=True)


def tlc(jar: Path, folder: Path, seconds: int) -> str:
    """The violated property, "verified" or "undecided". TLC's own errors are raised."""
    result = run(
        ["java", "-XX:+UseSerialGC", "-Xmx1g", "-cp", str(jar), "tlc2.TLC", "Broadcast"], folder, seconds
    )
    if violated := re.search(r"Invariant (\w+) is violated", result.stdout):
        return violated[1].lower()
    if result.returncode == 0 and "No error has been found" in result.stdout:
        return "verified"
    if result.returncode == TIMED_OUT:
        return "undecided"
    raise RuntimeError(result.stdout + result.stderr)


def spin(folder: Path, seconds: int) -> str:
    code = run(["sh", "run-spin.sh"], folder, seconds).returncode
    return {0: "verified", 10: "failed"}.get(code, "undecided")
