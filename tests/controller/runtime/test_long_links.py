"""How many pieces of large bodies the machine with streams keeps on their way."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.streams.serving import Serving


@pytest.mark.parametrize(
    ("shortest", "later", "grows"),
    [(0.67, 0.71, True), (0.67, 1.0, False), (0.01, 0.05, False), (20, 21, False)],
)
def test_the_time_to_send_a_full_piece_is_no_queue_on_a_satellite_link(shortest, later, grows):
    """The round trips are in seconds. The shortest is that of a body's short last piece."""
    context, link = SimpleNamespace(now=0.0, limits=Limits()), Mock()
    serving = Serving(context, Mock())
    serving.on_connect(link)
    flow = serving._flows[link]
    for pieces, trip in enumerate([shortest, *[later] * 10], 1):
        flow.sent_at.append(context.now)
        context.now += trip
        serving.on_received(link, pieces)
    assert flow.window == (12 if grows else 1)
