"""Takes a recorded group through the upgrade, in the current folder, with real sockets and disks."""

import asyncio
import hashlib
import json
import shutil
import socket
import weakref
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager
from pathlib import Path
from unittest.mock import patch

import pytest

from rbfoundry.controller.bundle import load_bundle
from rbfoundry.controller.config import Limits
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Missed
from rbfoundry.controller.group import Group, Member, make_group
from rbfoundry.controller.upgrade.collecting import make_archive
from rbfoundry.controller.upgrade.groups import EarlierGroup, EarlierMember, key_sets, load_any_group
from rbfoundry.core.errors import InputError
from testbed.certificates import Operator, unproven
from testbed.known import source
from testbed.ports import reserved_ports
from testbed.record_controllers import FIXTURES
from tests.controller.runtime.rig import PATIENCE_SECONDS, QUICK

ARCHIVE = Path("group.archive")


def unpack(name):
    (path,) = FIXTURES.glob(f"{name}.tar.*")
    shutil.unpack_archive(path, ".")


def recorded(name, stage="."):
    return json.loads(Path(stage, "events.json").read_text())[name]


def files_in(folder):
    return {
        path.name: hashlib.sha256(path.read_bytes()).digest() for path in Path(folder).glob("history*")
    } | {path.name: None for path in Path(folder).glob("[!h]*")}


def broadcasts(events):
    return {
        (each.origin, each.id, each.version, each.payload) for each in events if not isinstance(each, Missed)
    }


class Recorded:
    """The operator's side. `stage` is the folder that has the members' data folders."""

    def __init__(self, release, stage="."):
        unpack(release)
        self.stage, self.group = Path(stage), load_any_group(Path("now/group.json"))
        self.before, self.bundle = self.group, load_bundle(Path("bracha.bundle"), self.group)

    def make(self, path, sources, earlier=None):
        return make_archive(path, self.group, {name: self.stage / name for name in sources}, earlier)

    def sign(self, names=None, **fields):
        last, names = self.group, names or self.group.names
        known = {member.name: member for member in last.members} if last is not self.before else {}
        ports = (held := ExitStack()).enter_context(reserved_ports(len(names)))
        weakref.finalize(self, held.close)
        members = [
            known.get(name, Member(name, f"127.0.0.1:{port}"))
            for name, port in zip(names, ports, strict=True)
        ]
        usual = (
            {"after": last}
            if isinstance(last, Group)
            else {"epoch": last.epoch + 1, "follows": key_sets(last)}
        )
        given = last.name, members, last.faults
        self.group, keys = make_group(*given, foundry=last.foundry, bundle=self.bundle, **usual | fields)
        self.keys = {own.member: own for own in keys}

    def node(self, name, folder=None, *, alone=True, **options):
        """One that is `alone` listens where no peer looks for it."""
        listening = socket.create_server(("127.0.0.1", 0)) if alone else None
        options = {"listening": listening, "limits": Limits(timing=QUICK), "on_alarm": print} | options
        given = self.bundle, self.group, self.keys[name], Path(folder or self.stage / name)
        return Controller(*given, **options)

    @asynccontextmanager
    async def running(self, names, **options):
        async with AsyncExitStack() as stack:
            yield {
                name: await stack.enter_async_context(self.node(name, alone=False, **options))
                for name in names
            }


class Upgraded(Recorded):
    """With an archive from the folders of `sources`, and a certificate that names it."""

    def __init__(self, release, stage=".", sources=None):
        super().__init__(release, stage)
        self.made = self.make(ARCHIVE, sources or self.group.names)
        self.sign(archive=self.made.digest)


async def logged(node, after=0, **options):
    """All the events that the member has now."""
    await asyncio.sleep(0)  # for its first tick
    reader, events = node.machine.open_reader(after, **options), []
    node.wake()
    async with asyncio.timeout(PATIENCE_SECONDS):
        while reader.done < node.machine.log.last:
            await asyncio.sleep(0.001)
            events += reader.read()
    return events


async def send(node, payload):
    """Returns its id, once it is confirmed."""
    try:
        async with asyncio.timeout(PATIENCE_SECONDS):
            await node.confirmed(id := await node.broadcast(payload))
    except TimeoutError:
        raise AssertionError(node.health()) from None
    return id


async def up_to(node, id, after=0):
    events = []
    async with asyncio.timeout(PATIENCE_SECONDS):
        async for event in node.deliveries(after):
            events.append(event)
            if getattr(event, "id", None) == id:
                return events


async def assert_refused(node, refusal):
    before = files_in(node.folder)
    with pytest.raises(InputError, match=refusal):
        await node.__aenter__()
    assert files_in(node.folder) == before


async def convert_as_0_10_0_did(node):
    """That release converted any folder without the archive's file."""
    with patch("rbfoundry.controller.upgrade.migration._check_without_file"):
        async with node:
            pass


def alone(folder, name, operator=None, group="group", **options):
    """For a folder whose group file is not at hand. Its archive is made from that folder alone."""
    bundle, path = unproven(source("eager"), 1, ["crash:0"]), Path(f"{folder}.archive")
    before = EarlierGroup(group, 99, ("crash:0",), (EarlierMember(name, "?"),))
    made = make_archive(path, operator.group if operator else before, {name: Path(folder)})
    fields = {"force": True} if operator else {"number": 100}
    operator = operator or Operator(name=group)
    operator.certify(
        [name], ["crash:0"], bundle, addresses={name: "127.0.0.1:0"}, archive=made.digest, **fields
    )
    return Controller(bundle, operator.group, operator.keys(name), Path(folder), archive=path, **options)
