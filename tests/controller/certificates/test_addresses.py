"""An address means the same to the operator and to the C library. Nothing here resolves a name."""

import socket
from ipaddress import ip_address

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.core.errors import InputError


@pytest.mark.parametrize(
    ("text", "host", "port"),
    [
        ("127.0.0.10:7001", "127.0.0.10", 7001),
        ("0.0.0.0:0", "0.0.0.0", 0),
        ("Relay-2.Example:65535", "relay-2.example", 65535),
        ("3.sub.example.:1", "3.sub.example.", 1),
        ("rtu_7:1", "rtu_7", 1),
        ("[FD00:0::3]:7002", "fd00::3", 7002),
        ("::1:7002", "::1", 7002),
        ("[fe80::1%eth0]:7002", "fe80::1%eth0", 7002),
        ("[::ffff:127.0.0.1]:1", "127.0.0.1", 1),
    ],
)
def test_what_is_an_address(text, host, port):
    assert split_address(text) == (host, port)


@pytest.mark.parametrize(
    "text",
    [
        *("127.000.000.010:1", "127.0.0.010:1", "127.1:1", "2130706433:1", "0x7f.0.0.1:1", "0x7f000001:1"),
        *(
            "127.0.0.256:1",
            "127.0.0.1.:1",
            "[127.0.0.1]:1",
            "[::ffff:127.0.0.010]:1",
            "[::1:1",
            "[::1%a/b]:1",
        ),
        *("a..b:1", "-a:1", "é:1", "a b:1", "a:1\n", ":1", "a", "a:", "a:65536", "a:07", "a:+1", "a:\u0661"),
        "x" * 64 + ":1",
    ],
)
def test_what_is_not(text):
    with pytest.raises(InputError, match="the address is"):
        split_address(text)


@settings(derandomize=True, max_examples=500)
@given(
    st.lists(st.sampled_from(["0", "1", "10", "010", "127", "0x1", "0X1f", "256", "a", "ff", ""]), max_size=5)
)
def test_the_c_library_reads_no_other_host(parts):
    text = ".".join(parts)
    try:
        host, _ = split_address(f"{text}:1")
        packed = socket.inet_aton(host)
    except (InputError, OSError):
        return
    assert ip_address(text).packed == packed
