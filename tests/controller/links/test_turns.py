"""A peer's share of the processor covers all the work that its frames cause."""

import time

from rbfoundry.controller.streams import wire
from tests.controller.runtime.rig import Rig, until


async def test_a_peer_is_charged_for_the_turn_that_its_frame_causes(tmp_path, monkeypatch):
    async with Rig(tmp_path) as rig:
        node, again = rig.nodes["b"], wire.encode([wire.Again(b"", False, 0, 64)])
        receive, tick, clock, asked, spent = node.machine.receive, node.machine.tick, time.thread_time, [], []

        def noting(key, frame):
            asked.extend([key] * (frame == again))
            receive(key, frame)

        def costly():
            spent[:] = [1000] * len(asked)
            return tick()

        monkeypatch.setattr(node.machine, "receive", noting)
        monkeypatch.setattr(node.machine, "tick", costly)
        monkeypatch.setattr(time, "thread_time", lambda: clock() + sum(spent))
        rig.nodes["a"].links.send(rig.key("b"), again)
        await until(lambda: spent)
        assert node.links._charge(rig.key("a"), 0) > 100
