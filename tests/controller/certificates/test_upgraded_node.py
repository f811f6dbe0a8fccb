"""`rbfoundry node` on the folders that release 0.5.0 wrote."""

import json
import subprocess
import sys
from contextlib import ExitStack
from itertools import islice

import pytest

from testbed.ports import reserved_ports
from tests.controller.certificates.commands import follow, run
from tests.controller.certificates.test_upgrade import unpack


@pytest.fixture
def members(in_tmp_path):
    """Their addresses. The folder `next` has their new files."""
    unpack("0.5.0")
    with reserved_ports(4) as ports:
        addresses = [f"{name}=127.0.0.1:{port}" for name, port in zip("abcd", ports, strict=True)]
        follow("next", "now", *addresses, "--bundle", "bracha.bundle")
        yield addresses


def node(name, *options, files="next"):
    given = f"{files}/group.json", "--keys", f"{files}/{name}.keys", "--data", name
    return [sys.executable, "-m", "rbfoundry", "node", "bracha.bundle", *given, *options]


def test_a_broadcast_that_is_sent_again_expires_by_its_prefix_and_its_first_time(members):
    run("enrol", "a", "--keys", "next/a.keys", "--data", "a", "--resend")
    with ExitStack() as running:
        for name in "abc":
            command = node(name, "--after", "0", "--expire", "ALARM=0.5", "--expire", "large=0.25")
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
            running.enter_context(process)
            running.callback(process.kill)
        events = (each for each in map(json.loads, process.stdout) if "unconfirmed" in each.get("text", ""))
        got = {
            each["text"][:5]: (each["event"], each["expires"] and round(each["expires"] - each["time"], 3))
            for each in islice(events, 3)
        }
    assert got == {"ALARM": ("expired", 0.5), "large": ("expired", 0.25), "uncon": ("delivery", None)}
