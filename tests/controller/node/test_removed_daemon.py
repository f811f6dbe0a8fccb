"""A removal does not hide that some lines got no answer."""

from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from rbfoundry.controller.controller import ControllerStopped, Removed
from rbfoundry.controller.node import daemon


@pytest.mark.parametrize("has_answered", [True, False])
async def test_a_node_stops_as_removed_only_if_it_has_written_every_answer(monkeypatch, has_answered):
    printer = Mock(error=None, drain=AsyncMock(return_value=has_answered))
    parts = {"Printer": printer, "Listener": AsyncMock(), "Intake": Mock(), "Output": Mock()}
    for name, part in parts.items():
        monkeypatch.setattr(daemon, name, Mock(return_value=part))
    monkeypatch.setattr(daemon, "signal", Mock())
    monkeypatch.setattr(daemon.Daemon, "_serve", AsyncMock(side_effect=Removed("it was removed")))
    with pytest.raises(ControllerStopped) as raised:
        await daemon.Daemon(Mock(), Mock(), daemon.Options()).run(MagicMock())
    assert isinstance(raised.value, Removed) == has_answered
