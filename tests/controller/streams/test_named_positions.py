"""The judge sees a named reader's positions across its visits, although it brings none."""

from contextlib import nullcontext
from unittest.mock import patch

import pytest

from rbfoundry.controller.streams.reading.readers import Readers
from testbed.streams.judge.record import Violation
from testbed.streams.world import World


def reusing_the_first_series():
    series, series_for = {}, Readers._series_for

    def reuse(readers, done, doubt):
        span = series.setdefault((readers, doubt.start), series_for(readers, done, doubt))
        return span if doubt.through <= done else series_for(readers, done, doubt)

    return patch.object(Readers, "_series_for", reuse)


@pytest.mark.parametrize("is_planted", [False, True])
def test_positions_rise_although_some_visits_leave_events_unfinished(is_planted):
    with reusing_the_first_series() if is_planted else nullcontext():
        world = World.running("crash-4")
        reader = world.add_reader("b", "poller")
        for finishes in False, True, True, False, False, True, True:
            with nullcontext() if finishes else patch.object(Readers, "handled"):
                world.send("a", wait=1)
            reader.detach()
    assert len(reader.facts.sessions) >= 7
    with pytest.raises(Violation, match="falls from") if is_planted else nullcontext():
        world.judge()
