"""What `status` advises and `attest` refuses, on real replicas."""

import asyncio
import datetime
import shutil
import socket
import tarfile
from contextlib import closing
from functools import partial

import pytest
from msgspec.structs import replace

from rbfoundry.catalog.commands import Revoke
from rbfoundry.catalog.records import encode
from rbfoundry.ledger import election
from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.disk import Entry, Identity, Meta
from rbfoundry.ledger.eras import Membership, Readmitted
from rbfoundry.ledger.health import ReplicaStatus, assess
from rbfoundry.ledger.messages import Append
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.net import credentials
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.layout import Address
from rbfoundry.net.transport import Channel
from rbfoundry.replica.incarnation import Incarnation
from rbfoundry.upgrade import UpgradingCatalog
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.rig import ALL, Rig, obey_cuts, read
from tests.ledger.replicas import (
    PATIENCE,
    attest,
    command,
    fill,
    leader_of,
    rig,
    running,
    start_settled,
    statuses,
    trial,
    until,
)
from tests.upgrade.recorded import DATA

__all__ = ["rig"]


async def attest_only(rig, number: int, identity: Identity) -> None:
    """An attestation that is cut short after one disk."""
    operator = rig.client(Role.OPERATOR)
    incarnation = (await operator.health()).replicas[number - 1].incarnation
    await operator.channels[number - 1].call(wire.Attest(incarnation, identity), ReplicaStatus, PATIENCE)
    operator.close()


@trial
async def test_fenced_disks_are_neither_offered_nor_taken(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(1, 2, 3)
    rig.start(3)
    await running(client, 3)
    assert (await attest(rig, "3,4,5")).exit_code == 0
    assert "nothing to attest" in (await attest(rig, "3,4,5")).output
    rig.copy_disk(1), rig.copy_disk(2), rig.wipe(1, 2)
    await start_settled(rig, client, 1, 2)
    rig.kill(3)
    saved = await fill(client, "saved", 20)
    rig.kill(1, 2, 4, 5)
    rig.put_back_old_disk(1), rig.put_back_old_disk(2)
    rig.start(1, 2, 3)

    health = await running(client, 3)
    assert health.recovery_command.startswith("rbfoundry replica 4 ")
    assert "fenced the disk at replicas 1, 2" in health.summary
    assert "Attesting" not in health.summary
    refused = await attest(rig, "1,2,3")
    assert (refused.exit_code, "fenced" in refused.output) == (2, True)
    await start_settled(rig, client, 4, 5)
    assert await read(client, saved) == saved


@trial
async def test_a_quorum_is_seen_though_the_leader_is_out_of_reach(rig, client):
    await start_settled(rig, client, *ALL)
    leader = await leader_of(client)
    stopped, *followers = (number for number in ALL if number != leader)
    rig.kill(stopped)
    seen = [str(rig.addresses[(stopped if number == leader else number) - 1]) for number in ALL]
    refused = await attest(rig, ",".join(map(str, followers)), "--replicas", ",".join(seen))
    assert (refused.exit_code, "nothing to attest" in refused.output) == (2, True)


@trial
async def test_a_disk_that_the_others_know_to_be_old_is_refused(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(*ALL)
    for number in ALL:
        rig.copy_disk(number)
    await start_settled(rig, client, *ALL)
    await fill(client, "saved", 5)
    assert await client.settle(PATIENCE)
    leader = await leader_of(client)
    others = [number for number in ALL if number != leader]
    rig.kill(*others[:2], leader)
    rig.put_back_old_disk(leader)
    rig.start(leader)
    assert "old copy" in (await running(client, 3)).summary
    refused = await attest(rig, ",".join(map(str, [leader, *others[2:]])))
    assert (refused.exit_code, "old copy" in refused.output) == (2, True)


@trial
async def test_an_attestation_that_was_cut_short_can_be_run_again(rig, client):
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved", 5)
    assert await client.settle(PATIENCE)
    rig.kill(*ALL)
    rig.start(3, 4, 5)
    origin = (await running(client, 3)).replicas[2].identity.origin
    await attest_only(rig, 3, Identity(origin, 1))
    await attest_only(rig, 3, Identity(origin, 2))
    assert "cut short" in (await client.health()).summary
    assert (await attest(rig, "3,4,5")).exit_code == 0
    assert await read(client, saved) == saved


@trial
async def test_a_disk_that_an_unfinished_attestation_took_is_fenced_by_the_next(rig, client):
    """Both the same era and a later one than that of the attestation which did not see it."""
    await start_settled(rig, client, *ALL)
    saved = await fill(client, "saved", 5)
    assert await client.settle(PATIENCE)
    rig.kill(*ALL)
    rig.start(1, 2)
    origin = (await running(client, 2)).replicas[0].identity.origin
    await asyncio.gather(*(attest_only(rig, number, Identity(origin, number)) for number in (1, 2)))
    rig.kill(1, 2)
    rig.start(3, 4, 5)
    await running(client, 3)
    assert (await attest(rig, "3,4,5")).exit_code == 0
    await start_settled(rig, client, 1, 2)
    assert [len(list(folder.glob("set-aside-*"))) for folder in rig.folders] == [1, 1, 0, 0, 0]
    assert await read(client, saved) == saved


@pytest.mark.parametrize("behind", [(), (2, 3, 4)])
def test_a_fourth_disk_that_is_named_is_kept_however_slow_the_operator(rig, monkeypatch, behind):
    call = Channel.call

    async def slowly(channel, request, *rest):
        await asyncio.sleep(0 if isinstance(request, wire.Inspect | wire.Locate | wire.Query) else 1)
        return await call(channel, request, *rest)

    @trial
    async def run(rig, client):
        await start_settled(rig, client, *ALL)
        saved = await fill(client, "saved", 5)
        assert await client.settle(PATIENCE)
        rig.kill(*ALL)
        for number in (n for n in (2, 3, 4, 5) if behind and n not in behind):
            volume = Volume(rig.folders[number - 1])
            volume.log.append([Entry(volume.log.last.view, b"")])
            volume.close()
        rig.start(2, 3, 4, 5)
        await running(client, 4)
        monkeypatch.setattr(Channel, "call", slowly)
        done = await attest(rig, "2,3,4,5")
        assert done.exit_code == 0, done.output
        await until(client, lambda health: health.margin == 1)
        assert list(rig.data.glob("*/set-aside-*")) == []
        assert await read(client, saved) == saved

    run(rig)


@pytest.mark.parametrize("way", ["whole", "file by file", "but for floor"])
def test_a_copy_of_a_folder_is_refused_though_nobody_in_reach_knows_better(rig, way):
    @trial
    async def run(rig, client):
        await start_settled(rig, client, *ALL)
        rig.kill(4, 5)
        await fill(client, "earlier", 1)
        await until(client, lambda health: len({r.commit for r in health.replicas[:3]}) == 1)
        copy, folder = rig.data / "old-3", rig.folders[2]
        kept = {file.name: file.read_bytes() for file in folder.iterdir() if file.is_file()}
        saved = await fill(client, "saved", 5)
        await until(client, lambda health: len({r.commit for r in health.replicas[:3]}) == 1)
        await until(client, lambda _: (folder / "floor").read_bytes() != kept["floor"])
        rig.kill(1, 2, 3)
        if way == "but for floor":  # as if it had died before it heard that those writes were saved
            (folder / "floor").write_bytes(kept["floor"])
        shutil.rmtree(folder / "state-0")
        for name, content in kept.items():
            if (folder / name).read_bytes() != content:
                copy.write_bytes(content), copy.replace(folder / name)
        if way == "whole":
            rig.copy_disk(3), rig.put_back_old_disk(3)
        for _ in range(2):
            rig.kill(*rig.processes)
            rig.start(3, 4, 5)
            assert "Attesting" not in (await running(client, 3)).summary
            refused = await attest(rig, "3,4,5")
            assert (refused.exit_code, "replica 3 is a copy" in refused.output) == (2, True), refused.output
        await start_settled(rig, client, 1, 2)
        assert await read(client, saved) == saved

        rig.kill(*ALL)
        rig.start(3, 4, 5)
        await running(client, 3)
        assert (await attest(rig, "3,4,5")).exit_code == 0

    run(rig)


def take_no_entries(flag) -> None:
    """While the flag exists, the leader's heartbeats arrive and its entries do not."""
    receive = Incarnation.receive

    def without_entries(incarnation, message) -> None:
        if isinstance(message, Append) and flag.exists():
            message = replace(message, entries=[])
        receive(incarnation, message)

    Incarnation.receive = without_entries
    election.should_stand = lambda *_, defer: False  # A leader would have them all.


@trial
async def test_logs_that_lack_what_a_replica_was_told_is_saved_are_refused(rig, client):
    rig.start(1, 2, 3)
    await start_settled(rig, client, 4, 5, prepare=partial(take_no_entries, rig.data / "slow"))
    rig.kill(3)
    rig.copy_disk(3)
    await start_settled(rig, client, 3)
    (rig.data / "slow").touch()
    await fill(client, "saved", 5)
    await until(client, lambda health: health.replicas[3].saved_seen == health.replicas[0].head)
    rig.kill(1, 2, 3)
    rig.put_back_old_disk(3)
    rig.start(3)
    await running(client, 3)
    refused = await attest(rig, "3,4,5")
    assert (refused.exit_code, "was told that entry" in refused.output) == (2, True), refused.output


@pytest.mark.parametrize("in_reach", ["leader", "follower"])
def test_a_quorum_is_seen_through_one_replica(rig, in_reach):
    @trial
    async def run(rig, client):
        await start_settled(rig, client, *ALL)
        only = next(r.number for r in (await client.health()).replicas if r.state == in_reach)
        with socket.socket() as wall:
            wall.bind(("127.0.0.1", 0))
            seen = [rig.addresses[n - 1] if n == only else Address.of(wall) for n in ALL]
            options = "--replicas", ",".join(map(str, seen))
            async with asyncio.timeout(PATIENCE):
                while "5 of 5" not in (said := await command("status", *rig.options, *options)).output:
                    await asyncio.sleep(0.1)
            assert (said.exit_code, said.output.count(f"only through replica {only}")) == (0, 4)
            assert (await attest(rig, "1,2,3", *options)).exit_code == 2

    run(rig)


def test_with_two_stopped_and_one_restarted_the_command_starts_a_replica():
    health = assess(statuses("follower", "recovering", "follower", "unreachable", "unreachable"))
    assert health.recovery_command.startswith("rbfoundry replica 4 ")


def test_replicas_that_missed_the_upgrade_are_named_and_nothing_else_is_advised():
    for states in (["leader", *["follower"] * 4], ["recovering"] * 5):
        replicas = [replace(r, format=4) if r.number > 2 else r for r in statuses(*states)]
        health = assess(replicas)
        assert (health.available, health.recovery_command) == (False, None)
        assert "an earlier release runs at replicas 3, 4, 5" in health.summary


def test_a_leader_that_saves_nothing_is_not_called_healthy():
    assert not assess(statuses("leader", *["follower"] * 4, serving=False)).available


def test_an_entry_in_another_log_shows_that_its_leaders_disk_is_old():
    replicas = statuses(*["recovering"] * 3, *["unreachable"] * 2, view=3, head_view=3)
    replicas[1] = replace(replicas[1], view=5, head_view=5)
    assert "The disk at replica 1 is an old copy" in assess(replicas).summary


@pytest.mark.parametrize(("silent", "offered"), [(1, True), (2, False)])
def test_empty_folders_are_not_offered_if_they_could_make_three_bad_disks(silent, offered):
    replicas = statuses(*["recovering"] * (5 - silent), *["unreachable"] * silent)
    replicas[0] = replace(replicas[0], copied=True)
    summary = assess(replicas).summary
    assert ("an empty folder will do" in summary, "could lose saved" in summary) == (offered, not offered)


def test_a_quorum_that_is_catching_up_needs_no_command():
    health = assess(statuses("leader", "catching up", "catching up", "unreachable", "unreachable", follows=1))
    assert (health.available, health.recovery_command) == (False, None)
    assert "bringing replicas 2, 3 up to date" in health.summary


@trial
async def test_followers_that_are_cut_off_from_the_leader_give_no_margin(rig, client):
    await start_settled(rig, client, *ALL, prepare=partial(obey_cuts, rig.data))
    leader = await leader_of(client)
    for number in [number for number in ALL if number != leader][:2]:
        (rig.data / f"cut-{number}").touch()
    health = await until(client, lambda health: health.available and health.margin == 0)
    assert health.warnings[0].startswith("no margin left")


@trial
async def test_a_disk_whose_attestation_the_ledger_passed_over_rejoins(rig, client):
    await start_settled(rig, client, *ALL)
    follower = next(r for r in (await client.health()).replicas if r.state == "follower")
    await attest_only(rig, follower.number, Identity(follower.identity.origin, 1))
    await until(client, lambda health: health.available)
    assert await client.settle(PATIENCE)


def test_status_warns_before_the_certificates_run_out(tmp_path, monkeypatch):
    monkeypatch.setattr(credentials, "VALID_FOR", datetime.timedelta(days=10))

    @trial
    async def run(rig, client):
        assert any("valid only until" in line for line in (await client.health()).warnings)

    with Rig(tmp_path / "data") as short_lived:
        run(short_lived)


@pytest.mark.parametrize("made_by", ["format", "0.4.0"])
def test_a_copy_from_before_the_first_start_is_refused(tmp_path, made_by):
    @trial
    async def run(rig, client):
        rig.copy_disk(3)
        await start_settled(rig, client, *ALL)
        rig.kill(4, 5)
        with closing(rig.client(Role.OPERATOR)) as operator:
            await operator.submit(encode(Revoke("saved")), PATIENCE)
        rig.kill(1, 2, 3)
        rig.put_back_old_disk(3)
        for _ in range(2):
            rig.kill(*rig.processes)
            rig.start(3, 4, 5)
            assert "Attesting" not in (await running(client, 3)).summary
            refused = await attest(rig, "3,4,5")
            assert (refused.exit_code, "replica 3" in refused.output) == (2, True), refused.output

    if made_by == "0.4.0":
        with tarfile.open(DATA / "ledger-format-4.tar.xz") as archive:
            archive.extractall(tmp_path, filter="data")
    with Rig(tmp_path / "replicas", UpgradingCatalog()) as rig:
        run(rig)


@trial
async def test_three_moved_folders_that_never_ran_are_attested_though_the_first_try_is_cut_short(rig, client):
    for number in (3, 4, 5):
        rig.copy_disk(number), rig.put_back_old_disk(number)
    rig.start(3, 4, 5)
    identity = (await running(client, 3)).replicas[2].identity
    await attest_only(rig, 3, identity._replace(era=1))
    done = await attest(rig, "3,4,5")
    assert done.exit_code == 0, done.output
    await fill(client, "saved", 1)


def test_an_empty_replacement_that_meets_an_attested_ledger_sets_nothing_aside():
    disk = MemoryDisk(Meta(Identity("test")))
    with pytest.raises(Readmitted):
        Membership(disk).follow(Identity("test", 1))
    assert disk.meta == Meta()


def test_status_advises_no_replacement_in_a_half_done_upgrade():
    earlier = statuses("leader", "follower", "follower", format=FORMAT_VERSION - 1)
    health = assess([*earlier, *statuses(*["recovering"] * 5)[3:]])
    assert "Install the new release" in health.explanation and "replace" not in health.explanation
