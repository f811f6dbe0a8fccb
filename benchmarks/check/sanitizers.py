"""The checker's tests and the differential run, on a kernel built with the address and undefined-behaviour
sanitizers. Needs gcc. The build is in a copy of the package.

    python -m benchmarks.check.sanitizers [OPTIONS OF benchmarks.differential]
"""

import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import click

from benchmarks.check.planted_bugs import copy_environment, copy_project, rebuild

FLAGS = "-g -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer -fno-wrapv"
# Asks for two states from a buffer that holds one.
OVERRUN = """
from rbfoundry.check._native import ffi, lib
from rbfoundry.check.space import Space
from rbfoundry.check.store import Room, Store
from testbed.known import ANSWERS, load
store = Store(Space(*load(ANSWERS[0])), Room(1 << 20))
lib.store_insert(store.native, ffi.new("uint8_t[]", store.space.width), 2)
"""


def library(name: str) -> str:
    return subprocess.check_output(["gcc", f"-print-file-name={name}"], text=True).strip()


@click.command(context_settings={"ignore_unknown_options": True})
@click.argument("options", nargs=-1, type=click.UNPROCESSED)
def main(options: tuple[str, ...]) -> None:
    """Give paths in OPTIONS in full, since the run is in another folder."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        copy_project(folder)
        rebuild(folder, CFLAGS=FLAGS, LDFLAGS=FLAGS)
        reports = folder / "reports"
        reports.mkdir()
        environment = copy_environment(
            folder,
            LD_PRELOAD=f"{library('libasan.so')} {library('libstdc++.so')}",  # the solver throws exceptions
            PYTHONMALLOC="malloc",  # so that buffers from Python have guards too
            # Python never frees some things, so leaks are not looked for.
            ASAN_OPTIONS=f"detect_leaks=0:log_path={reports}/address",
            UBSAN_OPTIONS=f"print_stacktrace=1:log_path={reports}/undefined",
        )

        def run(*arguments: str) -> tuple[int, str]:
            """Stops at the first report, since a pool would wait for ever for the worker that it ended."""
            with subprocess.Popen([sys.executable, *arguments], cwd=folder, env=environment) as process:
                while process.poll() is None:
                    try:
                        process.wait(2)
                    except subprocess.TimeoutExpired:
                        if any(reports.iterdir()):
                            process.send_signal(signal.SIGINT)
            found = "".join(path.read_text() for path in reports.iterdir())
            for path in reports.iterdir():
                path.unlink()
            return process.returncode, found

        if "heap-buffer-overflow" not in run("-c", OVERRUN)[1]:
            raise click.ClickException("the sanitizers missed a deliberate overrun, so they are not on")
        for arguments in (
            ("pytest", "-q", "tests/check", "tests/shard"),
            ("benchmarks.differential", *options),
        ):
            code, report = run("-m", *arguments)
            if code or report:
                raise click.ClickException(f"{arguments[0]} failed under the sanitizers\n{report}")
    click.echo("The sanitizers caught a deliberate overrun, and reported nothing else.")


if __name__ == "__main__":
    main()
