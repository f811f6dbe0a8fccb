"""Replicas agree after an upgrade, even if the new release applies an old entry in another way."""

import signal
from contextlib import closing

from msgspec.structs import replace

from rbfoundry.ledger.state import note_upgrade
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.replica import refill
from testbed.ledger.rig import ALL, WriteOnce, read
from tests.ledger.disks import filled_folder
from tests.ledger.replicas import (
    cannot_lend_while_marked,
    fill,
    leader_of,
    rig,
    start_settled,
    trial,
    until,
)
from tests.open_bugs import expect, open_bug

__all__ = ["rig"]


class Changed(WriteOnce):
    def apply(self, store, command, context):
        store.put(b"new rules %d" % context.op, b"")
        return super().apply(store, command, context)


@trial
async def test_followers_that_were_upgraded_at_another_entry_copy_the_leaders_state(rig, client):
    await start_settled(rig, client, *ALL)
    saved = {}
    for stopped in (1, 2):
        saved |= await fill(client, f"before {stopped}", 10)
        rig.kill(stopped, signal_number=signal.SIGTERM)
    saved |= await fill(client, "last", 10)
    rig.kill(3, 4, 5, signal_number=signal.SIGTERM)
    for folder in rig.folders:
        layout.write_label(folder, replace(layout.read_label(folder), format=3))
    rig.wipe(5)

    rig.application = Changed()
    await start_settled(rig, client, *ALL)
    assert await read(client, saved) == saved
    await until(client, lambda health: len({replica.applied for replica in health.replicas}) == 1)
    rig.kill(*ALL, signal_number=signal.SIGTERM)
    states = []
    for folder in rig.folders:
        states.append(list((volume := Volume(folder)).table.scan(b"")))
        volume.close()
    assert states == [states[0]] * len(ALL)


@trial
async def test_an_upgrade_ends_though_the_last_leader_has_no_room_for_a_snapshot(rig, client):
    await start_settled(rig, client, *ALL)
    leader = await leader_of(client)
    saved = await fill(client, "saved", 20, size=50_000)
    rig.kill(*ALL)
    for number, folder in zip(ALL, rig.folders, strict=True):  # The format is part of the basis.
        layout.write_label(folder, replace(layout.read_label(folder), format=5 if number == leader else 6))
    (rig.folders[leader - 1] / "full").touch()
    await start_settled(rig, client, *ALL, prepare=cannot_lend_while_marked)
    rig.kill(*ALL), rig.wipe(leader)
    await start_settled(rig, client, *ALL)
    assert await read(client, saved) == saved


def test_a_folder_that_is_upgraded_is_no_copy_at_its_next_start(tmp_path):
    with closing(Volume(folder := filled_folder(tmp_path))) as volume:
        volume.settle()
    layout.write_label(folder, replace(layout.read_label(folder), format=8))
    for _ in range(2):
        with closing(Volume(folder)) as volume:
            assert not volume.copied


def fit_a_copy_only_in_place_of_the_state() -> None:
    refill.COPY_BYTES, refill.STALE_LOAN_SECONDS = 1 << 50, 0
    Volume.bytes_held = lambda _: 1 << 52


@open_bug("upgrade-needs-room-for-two-states")
@trial
async def test_an_upgrade_ends_on_disks_that_have_no_room_for_a_second_state(rig, client):
    await start_settled(rig, client, *ALL)
    rig.kill(*ALL)
    for number, folder in enumerate(rig.folders):  # As if each had stopped at another entry.
        with closing(Volume(folder)) as volume:
            note_upgrade(volume.table, number), volume.table.flush(wait=True)
    rig.start(*ALL, prepare=fit_a_copy_only_in_place_of_the_state)
    health = await until(
        client, lambda now: now.available or sum("MiB of free disk" in line for line in now.warnings) == 4
    )
    expect(health.available, health.explanation)
