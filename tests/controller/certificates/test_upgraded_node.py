"""`rbfoundry node` on the folders that release 0.5.0 wrote."""

import json
import socket
import subprocess
import sys
from contextlib import ExitStack
from itertools import islice
from pathlib import Path

import pytest

from rbfoundry.cli.commands.node import load_member
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.disk import OLDEST_FORMAT, format_of
from rbfoundry.core.errors import InputError
from testbed.ports import reserved_ports
from tests.controller.certificates.commands import LIAR, follow, run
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


@pytest.mark.parametrize("option", ["--after", "--listen"])
def test_a_refused_start_leaves_the_folder_to_the_earlier_release(members, option):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        value = "999" if option == "--after" else f"127.0.0.1:{taken.getsockname()[1]}"
        done = subprocess.run(node("c", option, value), stdin=subprocess.DEVNULL, capture_output=True)
    assert done.returncode == 2
    assert format_of(Path("c/history.db")) < OLDEST_FORMAT


@pytest.mark.parametrize("is_converted", [False, True])
@pytest.mark.parametrize("other", ["new", "upgraded"])
async def test_the_right_files_still_serve_after_a_start_with_another_groups(members, other, is_converted):
    def member(files):
        given = load_member(Path("bracha.bundle"), Path(files, "group.json"), Path(files, "c.keys"))
        return Controller(*given, Path("c"))

    if other == "new":
        run("keys", "other", *members, *LIAR, "--foundry", "foundry.key.pub")
    else:
        twin = json.loads(Path("now/group.json").read_text()) | {"key_set": "0" * 32, "earlier": []}
        Path("now/group.json").write_text(json.dumps(twin))
        follow("other", "now", *members, "--bundle", "bracha.bundle")
    if is_converted:
        run("enrol", "c", "--keys", "next/c.keys", "--data", "c")
    with pytest.raises(InputError, match="these files do not follow"):
        await member("other").__aenter__()
    assert (format_of(Path("c/history.db")) >= OLDEST_FORMAT) == is_converted
    async with member("next") as right:
        assert right.machine.chain.latest.number == 3
