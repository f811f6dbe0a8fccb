"""An earlier release's events have the same claim on the history as later ones."""

import pytest

from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.machine.log import Import
from rbfoundry.controller.machine.store import MemoryStore
from tests.controller.machine.rig import Rig

NOISE = b"noise".ljust(872)  # counts as 1,000 bytes


def upgraded(broadcasts, **limits):
    """A pair, of which a has this history."""
    log = Import(store := MemoryStore())
    for position, (origin, payload, urgent) in enumerate(broadcasts, 1):
        log.add(Delivery(position, origin, f"{position:048x}", payload, False, "0", 0.0), urgent)
    log.finish(0)
    rig = Rig(share=10_000, **limits)
    rig.start("a", store, after=0)
    rig.connect("ab")
    rig.run(5)
    return rig


def kept(rig):
    reader = rig["a"].open_reader(0)
    rig.run(1)
    return [event for event in reader.read() if not isinstance(event, Missed)]


@pytest.mark.parametrize(("origin", "urgent"), [("a", False), ("removed", False), ("b", True)])
def test_a_quiet_lanes_old_broadcast_outlasts_the_noise_of_another(origin, urgent):
    rig = upgraded([(origin, b"setting", urgent), *[("b", NOISE, False)] * 199], history_bytes=200_000)
    for _ in range(60):
        for _ in range(5):
            rig["b"].broadcast(NOISE)
        rig.run(4)
        first, *rest = kept(rig)
        old = [event.position for event in rest if event.position <= 200]
        assert first.payload == b"setting"
        assert old == list(range(201 - len(old), 201))
        assert 170_000 < len(rest) * len(NOISE) < 200_000
    assert not old


def test_each_old_lane_keeps_its_share_of_a_short_history():
    rig = upgraded([(origin, NOISE, False) for origin in "ab" * 100], history_bytes=1)
    assert [event.position for event in kept(rig)] == list(range(181, 201))
