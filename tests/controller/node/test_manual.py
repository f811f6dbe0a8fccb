"""The examples in docs/controller.md do what it says."""

import asyncio
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack, chdir, suppress
from pathlib import Path

from rbfoundry.controller.node import messages
from rbfoundry.controller.node.client import NodeClient
from testbed.known import DATA
from testbed.ports import reserved_ports
from tests.controller.node.pipes import MANUAL, blocks
from tests.controller.runtime.pair import read_until
from tests.controller.runtime.rig import until

MESSAGES = (Path(__file__).parents[3] / "docs/controller-io.md").read_text()


def is_free(folder):
    return subprocess.run(["flock", "--nonblock", folder, "true"]).returncode == 0


async def test_a_group_is_started_and_used_through_its_sockets_and_from_a_program(capsys):
    [script], (client, program) = blocks("sh"), blocks("python")
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stack.enter_context(chdir(folder))
        shutil.copy(DATA / "protocols/bracha.rbp", "found.rbp")
        for number, port in enumerate(stack.enter_context(reserved_ports(4)), 7001):
            script = script.replace(f":{number} ", f":{port} ")
        env = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
        command = ["bash", "-eu", "-c", script + "jobs -p > jobs; wait"]
        shell = stack.enter_context(
            subprocess.Popen(command, env=env, stdout=subprocess.PIPE, process_group=0)
        )
        stack.callback(os.killpg, shell.pid, signal.SIGKILL)
        output = bytearray()
        await read_until(shell.stdout.fileno(), output, lambda: b"breaker7" in output or shell.poll())
        assert re.findall(rb'"event": ?"(\w+)"', output) == [b"accepted", b"confirmed", b"delivery"]

        exec(client, {})
        assert capsys.readouterr().out == "a sent b'PULSE breaker7'\n"

        os.kill(int(Path("jobs").read_text().split()[0]), signal.SIGTERM)
        await until(lambda: is_free("state-a"))
        shutil.copy("found.bundle", "epoch-1")
        exec(program, names := {})
        serving = asyncio.create_task(names["serve"](Path("epoch-1"), Path("state-a"), settings := {}, None))
        await until(lambda: settings.get(("a", b"breaker7"), "  ")[1] == b"closed" or serving.done())
        payloads = (event.payload for event in NodeClient("c.socket").follow())
        assert await asyncio.to_thread(lambda: b"breaker7=closed" in payloads)
        serving.cancel()
        with suppress(asyncio.CancelledError):
            await serving


def test_the_requests_shown_are_valid():
    assert len([messages.decode_request(text) for text in re.findall(r'`(\{"request.*?\})`', MESSAGES)]) == 5


def test_it_is_short():
    assert len(MANUAL.split()) < 2500
