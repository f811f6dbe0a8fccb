"""Two members cannot run under Byzantine faults. Release 0.8.0 let them, and its folders move to crash:1."""

import asyncio
import shutil
from pathlib import Path

import pytest

from rbfoundry.controller.bundle import save_bundle
from rbfoundry.controller.certificates.signing_keys import signing_key
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.group import Keys
from rbfoundry.core.errors import InputError
from testbed.certificates import unproven
from testbed.known import source
from testbed.ports import reserved_ports
from testbed.record_controllers import FIXTURES
from tests.controller.certificates.commands import LIAR, MEMBERS, follow, group_in, run
from tests.controller.runtime.rig import PATIENCE_SECONDS, until

RECORDED = {f"{name} {number}".encode().ljust(4000) for name in "ab" for number in range(12)}


def controller(name, files, fault):
    bundle = unproven(source("eager"), 2, [fault])
    return Controller(bundle, group_in(files), Keys.load(Path(f"now/{name}.keys")), Path(name))


def test_no_certificate_is_signed_for_a_pair_with_byzantine_faults():
    signing_key(Path("foundry.key"))
    said = run("keys", "one", *MEMBERS[:2], *LIAR, "--foundry", "foundry.key.pub", code=2)
    assert "expected crash:1" in said and not Path("one").exists()


def test_such_a_pair_does_not_start():
    shutil.unpack_archive(FIXTURES / "0.8.0-lying-pair.tar.xz")
    with pytest.raises(InputError, match="--fault crash:1"):
        controller("a", "now", "byzantine:1")


def test_one_certificate_moves_such_a_pair_to_crash_faults_with_all_its_history():
    async def move():
        async with controller("a", "next", "crash:1") as a, controller("b", "next", "crash:1") as b:
            await a.confirmed(await a.broadcast(b"new"))
            await until(lambda: a.machine.closed == b.machine.closed == 2)
            for node in a, b:
                events = node.deliveries(0)
                assert {(await anext(events)).payload for _ in range(25)} == {*RECORDED, b"new"}
                assert not node.health().alarms

    shutil.unpack_archive(FIXTURES / "0.8.0-lying-pair.tar.xz")
    save_bundle(Path("crash.bundle"), unproven(source("eager"), 2, ["crash:1"]), signing_key(Path("f.key")))
    with reserved_ports(2) as ports:
        members = [f"{name}=127.0.0.1:{port}" for name, port in zip("ab", ports, strict=True)]
        follow(
            "next",
            "now",
            *members,
            "--fault",
            "crash:1",
            "--foundry",
            "f.key.pub",
            "--bundle",
            "crash.bundle",
        )
        asyncio.run(asyncio.wait_for(move(), PATIENCE_SECONDS))
