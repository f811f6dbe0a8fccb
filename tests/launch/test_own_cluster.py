"""Commands stop only their own cluster, and roles listen where the others look for them."""

import fcntl
import socket
import subprocess
import sys
import time
from contextlib import ExitStack

import msgspec
import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.launch import local
from rbfoundry.launch.plan import Lasting, Running, make_plan
from rbfoundry.net.layout import Address, listen_as


@pytest.fixture
def stranger(tmp_path):
    """A process that has the pid which a cluster in another container knows as its supervisor's."""
    (tmp_path / "run").mkdir()
    process = subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE)
    running = Running(process.pid, True, (), (), (), None)
    (tmp_path / "run" / "cluster.json").write_bytes(msgspec.json.encode(running))
    with (tmp_path / "run" / "supervisor.lock").open("w") as supervisor:
        fcntl.flock(supervisor, fcntl.LOCK_EX)
        yield running
    process.communicate(b"\n")
    assert process.returncode == 0


def test_down_signals_no_process_but_the_supervisor(tmp_path, stranger):
    with pytest.raises(InputError, match="another container"):
        local.stop(tmp_path)


def test_a_command_leaves_the_cluster_that_took_the_place_of_its_own(tmp_path, stranger):
    own = msgspec.structs.replace(stranger, pid=stranger.pid + 1)
    assert local.stop(tmp_path, own) is None
    with pytest.raises(InputError, match="has stopped"), local.watching(tmp_path, own):
        time.sleep(600)


@pytest.fixture
def hosts(monkeypatch):
    names, look_up = {"ledger1": "127.0.1.1", "six": "::1"}, socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, *a, **k: look_up(names.get(host, host), *a, **k))


def test_a_role_whose_own_name_is_on_loopback_is_reached_at_another_address(hosts):
    with listen_as(Address("ledger1", 0)) as listener:
        socket.create_connection(("127.0.0.1", Address.of(listener).port)).close()
    for private in ("127.0.0.1", "localhost"):
        with listen_as(Address(private, 0)) as listener:
            assert Address.of(listener).host == "127.0.0.1"


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
def test_a_name_may_have_only_an_ipv6_address(hosts):
    with listen_as(Address("six", 0)) as listener:
        assert listener.family == socket.AF_INET6


def test_a_local_cluster_on_loopback_is_named_by_its_address(hosts, tmp_path):
    with ExitStack() as cleanup:
        assert make_plan(tmp_path, 1, Lasting("ledger1", 0), cleanup).sites[0].host == "127.0.1.1"
        with pytest.raises(InputError, match="--advertise"):
            make_plan(tmp_path, 1, Lasting(port=0, advertise="ledger1"), cleanup)
