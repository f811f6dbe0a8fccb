"""Workers that stand in for missing ones: damage to their files, and restarts, cost only time."""

import asyncio
from contextlib import closing

import pytest

from rbfoundry.check import check
from rbfoundry.check._native import ffi
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.net.credentials import Credentials, Role, ensure_credentials
from rbfoundry.shard.holding import Holding
from rbfoundry.shard.messages import Timing
from rbfoundry.shard.partition import Partition
from rbfoundry.worker.shards.host import ShardHost
from testbed.known import source

THICK, THIN = (Reduction.PLACEMENTS, 7), (Reduction.ORDER, 9)


@pytest.fixture
def new_host(tmp_path):
    ensure_credentials(tmp_path / "credentials")
    credentials = Credentials(tmp_path / "credentials", Role.WORKER)
    timing = Timing(silence=60.0, gather=30.0, resend=0.2, save=0.0)
    return lambda: closing(ShardHost(credentials, max_bytes=1 << 20, timing=timing, folder=tmp_path / "w"))


def case(reduce, n):
    protocol = parse(source("bracha"), model := Model(n, liars=2))
    return protocol, model, check(protocol, model, reduce=reduce).states


def lose_slots(partition):
    """Half of them, each time, until that has let a state in twice."""
    store = partition.store
    ffi.memmove(store.native.slots, bytes(size := 2 * store.native.slot_mask), size)
    return len({store.states(at, at + 1) for at in range(len(store))}) < len(store)


def overwrite(partition, position):
    """With a state of the same range, which the kernel cannot tell from the one that was there."""
    store, width = partition.store, partition.store.space.width
    ffi.memmove(store.native.states.bytes + position * width, store.states(1, 2), width)
    return True


def overwrite_waiting(partition):
    return overwrite(partition, len(partition.store) - 1)


def overwrite_expanded(partition):
    return overwrite(partition, 0)


@pytest.mark.parametrize("damage", [lose_slots, overwrite_waiting, overwrite_expanded])
async def test_a_pass_never_rests_on_damaged_files(new_host, monkeypatch, caplog, damage):
    protocol, model, states = case(*THICK)
    expand, struck = Partition.expand, []

    def strike(partition, frontier, *others):
        result = expand(partition, frontier, *others)
        if not any(struck) and partition.interior and partition.stored - partition.waiting > 1000:
            struck.append(damage(partition))
        return result

    monkeypatch.setattr(Partition, "expand", strike)
    with new_host() as host:
        verdict = await host.check([await host.start()], protocol, model, reduce=THICK[0], stands_for=64)
    assert (verdict.outcome, verdict.states) == ("verified", states)
    assert any(struck) and caplog.text.count("dropping a shard that failed") == 1


async def test_damage_to_packed_states_is_noticed(new_host, monkeypatch, caplog):
    protocol, model, states = case(*THIN)
    pack, struck = Partition.pack, []

    def strike(partition):
        pack(partition)
        if not struck:
            struck.append(view := partition.packed[0].view)
            view[len(view) // 2] ^= 1

    monkeypatch.setattr(Partition, "pack", strike)
    monkeypatch.setattr("rbfoundry.shard.holding.SMALL_SLICES", 0.01)
    with new_host() as host:
        verdict = await host.check([await host.start()], protocol, model, reduce=THIN[0], stands_for=64)
    assert (verdict.outcome, verdict.states) == ("verified", states)
    assert struck and caplog.text.count("dropping a shard that failed") == 1


async def test_a_stand_in_that_restarts_with_its_director_goes_on_from_its_checkpoints(new_host, monkeypatch):
    protocol, model, states = case(*THICK)
    work, save, expanded, far = Holding.work, Holding.save, [], asyncio.Event()

    def counted(holding):
        expanded.append(0 if far.is_set() else work(holding))
        return expanded[-1]

    def saved(holding):
        if (is_done := save(holding)) and holding.stored - holding.frontier > 0.75 * states:
            far.set()
        return is_done

    monkeypatch.setattr(Holding, "work", counted)
    with new_host() as host, monkeypatch.context() as first:
        first.setattr(Holding, "save", saved)
        lost = host.check([await host.start()], protocol, model, reduce=THICK[0], stands_for=64)
        directing = asyncio.create_task(lost)
        await far.wait()
        directing.cancel()
    far.clear()
    expanded.clear()
    with new_host() as host:
        verdict = await host.check([await host.start()], protocol, model, reduce=THICK[0])
    assert (verdict.outcome, verdict.states) == ("verified", states)
    assert sum(expanded) < states / 2
