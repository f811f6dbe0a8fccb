import os
import socket

import pytest

from testbed.chaos.network import LOOPBACK, holder_of

pytestmark = pytest.mark.slow


def test_a_caller_is_known_by_its_port() -> None:
    with (
        socket.create_server((LOOPBACK, 0)) as server,
        socket.create_connection(server.getsockname()) as link,
    ):
        port = link.getsockname()[1]
        assert holder_of(port, {os.getpgrp(): "us"}) == "us"
        assert holder_of(port, {-1: "others"}) == ""
