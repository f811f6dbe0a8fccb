"""An embedded actuator must get each of five commands. Control: the program has no second reader.

late      A historian begins while the actuator tries a command, which fails. The program is restarted.
group     The same, but the actuator stays in its loop. A `TaskGroup` of its task has failed before.
by-hand   Both read with `confirm=False` and call `handled`. The actuator fails once, and reads again.
wait-for  The actuator reads under `asyncio.wait_for`. Another reader has looked at one event, and gone.
"""

import asyncio
import signal
import sys
from pathlib import Path

from nodes_rig import CONTROL, RBF, main, require

CASE = next((word for word in sys.argv[1:] if not word.startswith("-")), "late")


async def scenario(group):
    python, program = Path(RBF).parents[1] / ".venv/bin/python", Path(__file__).resolve().parent
    group.commands["a"] = [python, program / "two_readers_program.py", *["--control"] * CONTROL, CASE]
    await group.certify("abc", "crash:1")
    await group.give_files()
    await asyncio.gather(*(group.start(name, wait=name != "a") for name in "abc"))
    await group.send("b", ["first"])
    await require("the first command", lambda: "DID first" in group.log("a"))
    commands = [f"command-{number}" for number in range(5)]
    if CASE == "wait-for":
        await group.send("b", commands)
    else:
        (group.folder / "jammed").touch()
        await group.send("b", commands[:1])
        await require("the attempt", lambda: "TRYING" in group.log("a"))
        (group.folder / "demand").touch()
        await asyncio.sleep(1.3)
        await group.send("b", commands[1:])
        await asyncio.sleep(0.5)
        (group.folder / "jammed").unlink()
    if CASE in ("late", "group"):
        group.say("a stops with", await group.stop("a", signal.SIGTERM))
        await group.start("a", wait=False)
    await asyncio.sleep(4)
    await group.send("b", ["last"])
    await require("the last command", lambda: "DID last" in group.log("a"), 20)
    counts = [group.log("a").count(f"DID {command}") for command in commands]
    group.say("times that the actuator carried out each command:", counts)
    return not all(1 <= count <= 2 for count in counts)


main(scenario)
