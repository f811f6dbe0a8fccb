"""The operator's changes, on `rbfoundry node` as separate processes."""

import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from rbfoundry.controller.bundle import save_bundle
from rbfoundry.controller.certificates.signing_keys import signing_key
from rbfoundry.controller.controller import ControllerStopped
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.core.errors import InputError
from testbed.certificates import unproven
from testbed.known import source
from testbed.ports import reserved_ports
from tests.controller.certificates.commands import follow, group_in, run

PATIENCE_SECONDS = 60
BUNDLE = "--bundle", "bracha.bundle"


def until(condition):
    due = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < due:
        with suppress(InputError, OSError, ControllerStopped):  # The member is starting.
            if condition():
                return
        time.sleep(0.05)
    raise AssertionError("it has not come about")


class Devices:
    """Each member has a folder of its own files, as on a real device."""

    def __init__(self, stack):
        self._stack, self.processes = stack, {}
        ports = stack.enter_context(reserved_ports(7))
        self.address = {name: f"{name}=127.0.0.1:{port}" for name, port in zip("abcdefg", ports, strict=True)}

    def copy_out(self, epoch, names):
        for name in names:
            Path(name).mkdir(exist_ok=True)
            for file in "group.json", f"{name}.keys":
                shutil.copy(Path(epoch, file), name)

    def start(self, epoch, names, *options):
        self.copy_out(epoch, names)
        for name in names:
            files = f"{name}/group.json", "--keys", f"{name}/{name}.keys", "--data", f"{name}/data"
            command = sys.executable, "-m", "rbfoundry", "node", "bracha.bundle", *files, "--no-pipes"
            self.processes[name] = self._stack.enter_context(subprocess.Popen([*command, *options]))
            self._stack.callback(self.processes[name].kill)

    def reload(self, epoch, names):
        self.copy_out(epoch, names)
        for name in names:
            self.processes[name].send_signal(signal.SIGHUP)

    def kill(self, names):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def __getitem__(self, name):
        return NodeClient(f"{name}/data/socket", timeout=PATIENCE_SECONDS)

    def settle(self, names):
        """Until all are up in the epoch of their files, and have written its closing back."""
        until(lambda: all(group_in(name).closed_before == group_in(name).epoch for name in names))
        until(lambda: all(set(self[name].health().members.values()) == {"up"} for name in names))

    def warns(self, name, text):
        until(lambda: any(text in warning for warning in self[name].health().warnings))

    def assert_spreads(self, origin, names):
        id = self[origin].send(b"breaker7=open", confirm=True)
        for name in names:
            assert any(getattr(event, "id", None) == id for event in self[name].follow(after=0))


@pytest.fixture
def devices(in_tmp_path):
    signing_key(Path("foundry.key"))
    with ExitStack() as stack:
        yield Devices(stack)


def begin(devices, names="abcd", fault="byzantine:1", protocol="bracha"):
    bundle = unproven(source(protocol), len(names), [fault])
    save_bundle(Path("bracha.bundle"), bundle, signing_key(Path("foundry.key")))
    members = map(devices.address.get, names)
    run("keys", "one", *members, "--fault", fault, "--foundry", "foundry.key.pub", *BUNDLE)
    devices.start("one", names, "--first-start")
    devices.settle(names)
    devices.assert_spreads("d", names)


def test_a_closing_reaches_the_files_of_the_next_new_member(devices):
    begin(devices)
    follow("two", "one", "--remove", "d", devices.address["e"], *BUNDLE)
    devices.reload("two", "abc")
    devices.start("two", "e", "--first-start")
    devices.settle("abce")
    assert devices.processes["d"].wait(PATIENCE_SECONDS) == 3
    change = "three", "two", "--remove", "c", devices.address["f"], *BUNDLE
    assert "would trust the retired key of d" in follow(*change, code=2)
    follow(*change, "--closing", "a/group.json")
    assert group_in("three").closed_before == 2
    devices.reload("three", "abe")
    devices.start("three", "f", "--first-start")
    devices.settle("abef")
    devices.assert_spreads("f", "abef")


def test_a_closing_waits_for_a_dead_member_until_it_is_gone(devices):
    begin(devices)
    devices.kill("d")
    follow("two", "one", "--remove", "d", devices.address["e"], *BUNDLE)
    devices.reload("two", "abc")
    devices.start("two", "e", "--first-start")
    devices.warns("a", "`--gone`: d")
    follow("three", "two", "--gone", "d", *BUNDLE)
    devices.reload("three", "abce")
    devices.settle("abce")
    devices.assert_spreads("e", "abce")


def test_a_closing_reaches_files_that_are_copied_in_without_a_signal(devices):
    begin(devices)
    follow("two", "one", *BUNDLE)
    devices.reload("two", "a")
    until(
        lambda: all(not (health := devices[name].health()).warnings and health.epoch == 2 for name in "abcd")
    )
    devices.settle("a")
    devices.copy_out("two", "abcd")
    devices.settle("abcd")


def test_the_refusal_of_a_new_key_names_a_way_out_beside_a_dead_member(devices):
    begin(devices)
    devices.kill("c")
    follow("two", "one", "--remove", "d", devices.address["e"], *BUNDLE)
    devices.reload("two", "ab")
    devices.start("two", "e", "--first-start")
    until(lambda: any(text.endswith("`--gone`: c") for text in devices["a"].health().warnings))
    change = "three", "two", "--new-key", "c", *BUNDLE
    assert "write off d too" in " ".join(follow(*change, code=2).split())
    follow(*change, "--gone", "d")
    shutil.rmtree("c")
    devices.reload("three", "abe")
    devices.start("three", "c")
    devices.settle("abce")
    devices.assert_spreads("c", "abce")


def test_a_new_key_takes_the_seat_of_a_lost_device(devices):
    begin(devices)
    devices.kill("d")
    shutil.rmtree("d")
    follow("two", "one", "--new-key", "d", *BUNDLE)
    devices.reload("two", "abc")
    devices.start("two", "d")
    devices.settle("abcd")
    devices.assert_spreads("d", "abcd")


def test_a_forced_closing_brings_back_a_group_that_has_lost_too_many(devices):
    begin(devices)
    devices.kill("cd")
    change = "two", "one", "--gone", "c", "--gone", "d", devices.address["e"], devices.address["f"], *BUNDLE
    assert "--gone and --close" in follow(*change, code=2)
    follow(*change, "--close")
    devices.reload("two", "ab")
    devices.start("two", "ef", "--first-start")
    devices.settle("abef")
    devices.assert_spreads("a", "abef")


@pytest.mark.parametrize("mistake", [[], ["--remove", "c"]])
def test_the_group_passes_over_a_discarded_epoch(devices, mistake):
    begin(devices)
    follow("mistake", "one", *mistake, devices.address["e"])
    follow("right", "one", "--discard", *BUNDLE)
    devices.reload("right", "abcd")
    devices.settle("abcd")
    devices.assert_spreads("c", "abcd")


def test_attest_lets_a_member_confirm_that_restarts_beside_two_dead_ones(devices):
    begin(devices, "abcdefg", "crash:3", "eager")
    devices.kill("afg")
    devices.start("one", "a")
    devices.warns("a", "confirms nothing until it is attested, or more of these peers answer: f, g")
    assert "a is attested" in run("attest", "a/data/socket")
    devices.assert_spreads("a", "abcde")
