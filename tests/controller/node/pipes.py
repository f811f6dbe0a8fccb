"""A node's input pipes, and the manual's examples."""

import asyncio
import re
import subprocess
from pathlib import Path

from rbfoundry.controller.node.input import Input
from tests.controller.runtime.pair import read_until

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}


async def write(node, lines):
    await asyncio.to_thread(node.stdin.write, b"".join(line + b"\n" for line in lines))
    await asyncio.to_thread(node.stdin.flush)


async def cut_off_with_a_full_window(pair, lines, *options):
    """Returns once b has answered the urgent line after `lines`."""
    node, data = await pair.start("--first-start", "--urgent", "ALARM", *options, **PIPES), bytearray()
    await read_until(node.stdout.fileno(), data, lambda: b'"b":"up"' in data)
    heal = pair.cut()
    await write(node, [*lines, b"ALARM", b"last"])
    return node, data, heal


def opened(descriptor, folder):
    (source := Input(descriptor, folder / "mark")).open()
    return source


MANUAL = (Path(__file__).parents[3] / "docs/controller.md").read_text()


def blocks(language):
    return re.findall(rf"```{language}\n(.*?)```", MANUAL, re.DOTALL)
