"""The pages on rollouts and dossiers, as a newcomer would type them, with a cluster and real controllers."""

import os
import signal
import subprocess
from contextlib import ExitStack, suppress

from rbfoundry.fleet.rollout import epochs
from testbed.ports import reserved_ports
from testbed.rollout import PATH
from tests.docs.pages import blocks


def test_from_an_inventory_to_a_checked_dossier(tmp_path):
    script = "\n".join([*blocks("rollout.md", "sh"), *blocks("dossier.md", "sh")])
    env = {name: value for name, value in os.environ.items() if not name.startswith("XDG_")}
    env |= {"HOME": str(tmp_path), "PATH": PATH}
    with ExitStack() as stack:
        for number, port in enumerate(stack.enter_context(reserved_ports(4)), 7601):
            script = script.replace(f":{number}\n", f":{port}\n")
        output = stack.enter_context((tmp_path / "output").open("w"))
        command = ["bash", "-eu", "-c", script.replace("--dry-run", "--dry-run --workers 2")]
        shell = subprocess.Popen(command, cwd=tmp_path, env=env, stdout=output, process_group=0)
        try:
            code = shell.wait(600)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    said = (tmp_path / "output").read_text()
    assert (code, said.count("APPLIED: wrote 1 epoch."), said.count("\nCOMPLETE")) == (0, 8, 2), said
    chain = list(epochs.roster_of(tmp_path / "rollout/north/epoch-8").chain)
    assert [one.bundle == chain[0].bundle for one in chain] == [True] * 6 + [False, True]
    assert set(chain[1].keys).isdisjoint(chain[-1].keys)
