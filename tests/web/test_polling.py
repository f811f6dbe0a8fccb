"""A waiting client polls often enough to notice a frozen coordinator, but adds little to a busy one."""

from types import SimpleNamespace

import pytest

from rbfoundry import api
from rbfoundry.client import Client, calls


@pytest.mark.parametrize(("lateness", "expected"), [(0.005, 0.5), (0.15, 2.0)])
def test_late_replies_make_the_next_wait_longer(monkeypatch, lateness, expected):
    clock, waits = SimpleNamespace(now=0.0, monotonic=lambda: clock.now), []

    def reply(path, kind, wait, question=None):
        waits.append(wait)
        clock.now += wait + lateness
        return SimpleNamespace(id="r", closed=len(waits) == 4)

    monkeypatch.setattr(calls, "time", clock)
    client = Client.__new__(Client)
    client._waiting = reply
    client.search(api.Question())
    assert waits[1:] == [expected] * 3
