"""An embedded program handles 20 commands, and is restarted cleanly. It must not get them all again.

failed   Its only reader fails once, and a new task reads on. Control: no variable names the iterator.
swapped  It cancels its only reader and starts another. Control: it waits for the first to end.
by-hand  Two readers call `handled` under `asyncio.wait_for`. Control: without `wait_for`.
"""

import asyncio
import signal
import sys
from pathlib import Path

from nodes_rig import CONTROL, RBF, main, require

CASE = next((word for word in sys.argv[1:] if not word.startswith("-")), "failed")


async def scenario(group):
    python, program = Path(RBF).parents[1] / ".venv/bin/python", Path(__file__).resolve().parent
    group.commands["a"] = [python, program / "stuck_bookmark_program.py", *["--control"] * CONTROL, CASE]
    await group.certify("abc", "crash:1")
    await group.give_files()
    await asyncio.gather(*(group.start(name, wait=name != "a") for name in "abc"))
    await group.send("b", ["first"])
    await require("the first command", lambda: "DID first" in group.log("a"))
    (group.folder / "jammed").touch()
    await asyncio.sleep(1)
    for text in ["jam", *(f"command-{number}" for number in range(20))]:
        await group.send("b", [text])
        await require(text, lambda: f"DID {text}" in group.log("a"))  # noqa: B023
    await asyncio.sleep(2)
    group.say("a stops with", await group.stop("a", signal.SIGTERM))
    await group.start("a", wait=False)
    await group.send("b", ["last"])
    await require("the last command", lambda: "DID last" in group.log("a"), 20)
    group.say("commands that came again:", again := group.log("a").count("DID command") - 20)
    return again > 1


main(scenario)
