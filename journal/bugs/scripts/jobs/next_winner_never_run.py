"""Once an answer's winner is disputed, the next protocol is served as its winner, and must be run live.

The disputes come from a planted copy of the release under test, whose first live run at each size from 10 up
reports a violation. With --control that copy is unchanged. RBF must be in a virtual environment's bin folder.
"""

import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))

from operator_rig import CONTROL, RBF, main, until

SIZES = range(10, 14)
PLANT = """
import os
_sound = run_live_async
async def run_live_async(text, model, **options):
    result, mark = await _sound(text, model, **options), {marks!r} + str(model.n)
    if model.n < 10 or os.path.exists(mark):
        return result
    os.mkdir(mark)
    return replace(result, outcome="violated", violation="totality", reason="planted")
"""


def scenario(home):
    where = [Path(RBF).with_name("python"), "-c", "import rbfoundry; print(*rbfoundry.__path__)"]
    package = subprocess.check_output(where, text=True).strip()
    planted = shutil.copytree(package, home.dir / "planted" / "rbfoundry")
    with open(planted / "live" / "run.py", "a") as code:
        code.write("" if CONTROL else PLANT.format(marks=str(home.dir / "violated-")))
    home.env["PYTHONPATH"] = str(planted.parent)
    api = home.up(home.dir / "data")

    def ask(n, seconds):
        question = {"n": n, "faults": ["byzantine:2"], "budget": 1000, "seconds": seconds}
        api.ok("PUT", f"requests/n{n}", question)
        api.finish(f"requests/n{n}")

    def winners():
        answers = {n: api.get(f"requests/n{n}")["answer"] for n in SIZES}
        return {n: answer for n, answer in answers.items() if answer["outcome"] == "found"}

    def unrun():
        return [n for n, answer in winners().items() if not answer["protocols"][0]["proofs"][0]["live"]]

    ask(9, 5)
    for n in SIZES:
        ask(n, 0)
    until(lambda: not unrun(), 60)
    replaced = [n for n, answer in winners().items() if answer["retracted"]]
    if not (CONTROL or replaced):
        raise RuntimeError("no answer lost its winner and kept another protocol")
    left = unrun()
    return (
        left,
        f"the winners for n = {replaced} were replaced, and those for n = {left} have had no live run",
    )


main(scenario)
