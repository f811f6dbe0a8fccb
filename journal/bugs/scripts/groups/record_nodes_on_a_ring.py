"""Runs `nodes/record_nodes.py`, with its arguments, on a ring that has just enough links for the faults."""

import runpy
from pathlib import Path

from groups_rig import Network, rig


class Ring(Network):
    async def certify(self, members=None, fault=None, *more):
        members, fault = list(members or self.members), fault or self.fault
        steps = [1] if fault == "crash:1" else [1, 2]
        links = " ".join(f"{name}-{members[at - step]}" for at, name in enumerate(members) for step in steps)
        self.unwire()
        await super().certify(members, fault, *more, links=links)


rig.Group = Ring
runpy.run_path(str(Path(rig.__file__).with_name("record_nodes.py")))
