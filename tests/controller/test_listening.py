"""A controller listens where its peers look for it, whatever its own machine makes of its name."""

import socket

import msgspec
import pytest

from rbfoundry.controller.controller import Controller
from rbfoundry.controller.group import Member
from testbed.ports import reserved_ports
from tests.controller.rig import Rig


@pytest.mark.parametrize(("mapped", "reached"), [("127.0.1.1", "127.0.0.1"), ("::1", "::1")])
async def test_a_name_that_is_loopback_or_ipv6_here_is_reached(
    tmp_path, monkeypatch, request, mapped, reached
):
    rig, resolve = Rig(tmp_path), socket.getaddrinfo
    for listening in rig.sockets.values():  # They keep their ports, so the controller calls no stranger.
        request.addfinalizer(listening.close)
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *rest, **how: resolve(mapped, *rest, **how))
    family = socket.AF_INET6 if ":" in reached else socket.AF_INET
    try:
        socket.create_server((reached, 0), family=family).close()
    except OSError:
        pytest.skip(f"this machine lacks {reached}")
    with reserved_ports(1) as [port]:
        members = (*rig.group.members[:3], Member("d", f"rtu4.invalid:{port}"))
        group = msgspec.structs.replace(rig.group, members=members)
        async with Controller(rig.bundle, group, rig.keys["d"], tmp_path):
            with socket.socket(family) as peer:
                assert peer.connect_ex((reached, port)) == 0
