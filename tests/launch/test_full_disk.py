"""`up` on a disk that takes no byte, and so no log either."""

import shutil
from unittest.mock import Mock

import click
import pytest

from rbfoundry.api import Unavailable
from rbfoundry.cli.commands.cluster import up


def test_up_names_a_full_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=0))
    with pytest.raises(click.ClickException, match="is full"):
        up._wait_until_ready(Mock(alarms=Mock(side_effect=Unavailable("no answer"))), tmp_path, None)
