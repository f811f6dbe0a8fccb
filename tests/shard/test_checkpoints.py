"""Finished work outlasts its workers, and a lost, old, foreign or damaged checkpoint proves nothing."""

import copy
import random
from collections import Counter
from functools import cache, partial

import pytest
from msgspec.structs import replace

from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.parse import parse
from rbfoundry.shard import parking
from rbfoundry.shard.frontier import Frontier
from rbfoundry.shard.holding import Holding
from rbfoundry.shard.job import draft_job
from rbfoundry.shard.messages import Batch, Piece
from rbfoundry.shard.partition import Partition
from rbfoundry.shard.streams import START, Streams
from testbed.known import source
from testbed.shard.damage import DAMAGE
from testbed.shard.mortal import counted, keep_killing, restart_all
from testbed.shard.simulator import SAVING_OFTEN, TIMING, World
from testbed.shard.spaces import GRAPH, RARE, TREE, job_of, key_of, map_of
from tests.shard.runs import (
    WORKERS,
    Aim,
    alone,
    assert_caught,
    assert_fails_with_a_trace,
    assert_like_one_process,
    half_way,
    run_until,
    waiting_for,
)

THIN = job_of(source("bracha"), 9, "byzantine:2", "order")
THICK = job_of(source("bracha"), 5, "byzantine:1", "placements")
saving = partial(World, timing=SAVING_OFTEN)
BORDERS = pytest.mark.parametrize("job", [THIN, THICK], ids=["thin", "thick"])


def long_check(job, **options):
    """It lasts for about a hundred of its saves."""
    key = key_of(job, 256) if job is THIN else b""
    return counted(
        job,
        4,
        key=key,
        slice_states=max(alone(job).states // 3000, 1),
        refuses=True,
        timing=SAVING_OFTEN,
        **options,
    )


@cache
def calm(job):
    world = long_check(job)
    return world.run().accounts, world.now


@BORDERS
@pytest.mark.parametrize("come_back", [World.restart, World.replace])
def test_a_check_whose_workers_keep_dying_takes_under_three_times_as_long(job, come_back):
    accounts, seconds = calm(job)
    world = keep_killing(long_check(job), seconds, away=seconds / 15, come_back=come_back)
    assert world.run().accounts == accounts
    assert world.now < 3 * seconds
    assert world.director.progress().fenced >= 4


@BORDERS
@pytest.mark.parametrize("gap", [0, 2 * TIMING.gather])
def test_under_a_fifth_is_expanded_again_after_all_workers_restart(job, gap):
    accounts, _ = calm(job)
    world = restart_all(long_check(job), 0.9 * accounts.states, gap)
    assert world.run().accounts == accounts
    assert world.director.plan.epoch.director > 1
    assert world.expanded < 1.2 * accounts.states


def test_a_backup_that_is_some_saves_behind_costs_no_whole_pass(monkeypatch):
    def lose_pieces(sender, address, message):
        is_piece = isinstance(message, Batch) and isinstance(message.parcel, Piece)
        return [] if is_piece and sender == "worker-0" and granted is not None else [message]

    def noting(streams, *asked):
        pairs = grant(streams, *asked)
        if granted is not None:
            granted.extend(pairs["marks"][:, 0])
        return pairs

    def lag():
        nonlocal granted
        granted = []
        world.after(5 * SAVING_OFTEN.save, lambda: world.kill("worker-0"))

    (accounts, _), granted, grant = calm(THICK), None, Streams.grant
    world = long_check(THICK, intercept=lose_pieces)
    monkeypatch.setattr(Streams, "grant", noting)
    world.when(lambda: world.stored > 0.8 * accounts.states, lag)
    assert world.run().accounts == accounts
    assert granted and START not in granted


def test_one_pass_serves_all_the_adopters_of_a_lost_shard(monkeypatch):
    def noting(partition, most, router):
        start = partition.streams.next_debt()[1].start
        done = repay(partition, most, router)
        repaid.update((partition, at) for at in range(start, start + done))
        return done

    def strike():
        monkeypatch.setattr(Partition, "repay", noting)
        world.kill("worker-0"), world.pause("worker-1", TIMING.silence / 2)

    (accounts, _), repaid, repay = calm(THICK), Counter(), Partition.repay
    world = long_check(THICK)
    world.when(lambda: world.stored > 0.5 * accounts.states, strike)
    assert world.run().accounts == accounts
    assert set(repaid.values()) == {1}


@pytest.mark.parametrize("room", [parking.MOST_BYTES, 2000])
def test_what_is_expanded_while_a_range_is_away_is_not_expanded_again_if_it_fits(room, monkeypatch):
    def strike():
        for address in "worker-0", "worker-1":
            world.kill(address), world.after(seconds / 4, partial(world.restart, address))

    accounts, seconds = calm(THICK)
    monkeypatch.setattr(parking, "MOST_BYTES", room)
    world = long_check(THICK)
    world.when(lambda: world.stored > 0.5 * accounts.states, strike)
    assert world.run().accounts == accounts
    assert (world.expanded < 1.1 * accounts.states) == (room > 2000)


def test_a_check_that_began_again_on_a_new_machine_goes_back_to_its_checkpoints():
    accounts, _ = calm(THICK)
    world = restart_all(long_check(THICK), 0.9 * accounts.states, gap=2 * TIMING.gather)
    world.when(lambda: len(world.hosts) < 4, lambda: world.replace("worker-0"))
    assert world.run().accounts == accounts
    assert world.expanded < 1.2 * accounts.states


@pytest.mark.parametrize("with_workers", [False, True])
def test_a_range_without_a_checkpoint_does_not_wait_afresh_for_each_director(with_workers):
    def replace_director():
        world.kill(world.director_address)
        for address in world.addresses * with_workers:
            world.restart(address)
        world.start_director()
        world.after(seconds / 4, replace_director)

    def strike():
        for address in world.addresses:
            world.disk(address).remove("0.head")
            world.restart(address)
        replace_director()

    accounts, seconds = calm(THICK)
    world = long_check(THICK)
    world.when(lambda: world.stored > 0.9 * accounts.states, strike)
    while world.director.ending is None and world.now < 12 * seconds:
        world.step()
    assert world.director.ending == accounts


def test_a_worker_that_joins_gets_its_share_of_ranges_with_thick_borders():
    world = saving(GRAPH, 3, slice_states=1)
    world.director.workers = world.addresses[:2]
    world.after(0.5, lambda: setattr(world.director, "workers", world.addresses))
    assert_like_one_process(world)
    assert min(len(shard.holding.partitions) for shard in world.shards.values()) >= 8


def test_neither_a_backup_nor_an_heir_that_lags_puts_off_the_end(monkeypatch):
    def lose_pieces(sender, address, message):
        is_piece = isinstance(message, Batch) and isinstance(message.parcel, Piece)
        return [] if is_piece and address == "worker-0" and world.stored > states - 50 else [message]

    world, states = saving(GRAPH, 3, slice_states=2, intercept=lose_pieces), alone(GRAPH).states
    world.director.workers = world.addresses[:2]
    world.after(0.5, lambda: setattr(world.director, "workers", world.addresses))
    monkeypatch.setattr(Holding, "preload", lambda _: None, raising=False)
    assert_like_one_process(world)
    assert world.director.plan.leaving and not world.director.progress().fenced


def test_backups_are_on_other_machines():
    world = saving(GRAPH, 0)
    world.addresses += [f"{machine}:{port}" for machine in "ab" for port in (1, 2)]
    for address in world.addresses:
        world.restart(address)
    world.run()
    plan = world.director.plan
    machines = [member.address[0] for member in plan.members]
    assert all(machines[one] != machines[other] for one, other in zip(plan.owners, plan.backups, strict=True))


def test_a_backup_whose_disk_was_full_for_a_while_catches_up():
    world = saving(GRAPH, 2, slice_states=1)
    world.disk("worker-1").room = 0
    run_until(world, 1)
    assert not world.shards["worker-1"].stock.works
    del world.disk("worker-1").room
    run_until(world, 0.5)
    assert len(world.shards["worker-1"].stock.works) == 32


@pytest.mark.parametrize(("max_states", "reason"), [(None, Reason.EXHAUSTED), (1000, Reason.STATE_LIMIT)])
def test_checkpoints_outlast_the_search_since_its_verdict_is_not_yet_saved(max_states, reason):
    world = saving(GRAPH, 3, slice_states=2, max_states=max_states)
    assert world.run().reason is reason
    assert all(map(world.disk, world.addresses))
    for message in world.director.dismiss():
        world.post(*message)
    run_until(world, 0.1)
    assert all(map(world.disk, world.addresses))


def test_a_check_that_has_filled_a_shard_begins_again_without_its_checkpoints():
    world = saving(GRAPH, 3, slice_states=1)
    half_way(world, lambda: world.director.stop(Reason.MEMORY_LIMIT, "a shard is full"))
    world.run()
    assert all(map(world.disk, world.addresses))
    for message in world.director.dismiss():
        world.post(*message)
    run_until(world, 0.1)
    assert not any(map(world.disk, world.addresses))


def test_a_director_that_is_outranked_erases_nothing():
    world = saving(GRAPH, 3, slice_states=1)
    first = world.director
    half_way(world, world.start_director)
    world.run()
    assert first.ending.reason is Reason.CANCELLED
    assert first.dismiss() and not any(end.erase for _, end in first.dismiss())


# Bad checkpoints


def older(world):
    """Puts back the disks, or some of their files, as they were early in the check."""
    then = {}
    world.after(
        0.15, lambda: then.update(copy.deepcopy({at: dict(world.disk(at)) for at in world.addresses}))
    )

    def put_back(disk, rng):
        files = then.get(next(at for at in world.addresses if world.disk(at) is disk), {})
        disk.update(
            files if rng.random() < 0.5 else {name: files[name] for name in files if rng.random() < 0.5}
        )

    return put_back


@cache
def finished_disks(job, workers, key=b"", seed=9):
    world = saving(job, workers, seed, slice_states=4, key=key)
    world.run()
    run_until(world, 3 * SAVING_OFTEN.save)
    return [dict(world.disk(address)) for address in world.addresses]


def from_elsewhere(disks, share=1.0):
    def put(disk, rng):
        files = rng.choice(disks)
        disk.update({name: bytearray(files[name]) for name in files if rng.random() < share})

    return put


def harmless_twin(job):
    """Bracha itself, whose states are as wide as those of its wrong variant."""
    return replace(
        draft_job(parse(source("bracha"), job.model), job.model, job.reduce), orders=job.orders, owner="x"
    )


def spoiler(name, world):
    job, workers = world.job, world.workers
    spoilers = {
        "older": lambda: older(world),
        "earlier try": lambda: from_elsewhere(finished_disks(job, workers, world.key), 0.7),
        "other key": lambda: from_elsewhere(finished_disks(job, workers, b"" if world.key else key_of(job))),
        "other ranges": lambda: from_elsewhere(finished_disks(job, workers + 1, world.key)),
        "other check": lambda: from_elsewhere(finished_disks(harmless_twin(job), workers)),
    }
    return DAMAGE.get(name) or spoilers[name]()


def spoil_and_restart(world, spoil, who):
    """The workers come back with what `spoil` has made of the disks. With all of them goes the director."""
    rng = random.Random(world.seed)
    for address in world.addresses:
        spoil(world.disk(address), rng)
    for address in world.addresses[: 2 if who == "two" else None]:
        world.restart(address)
    if who == "all":
        world.kill(world.director_address)
        world.start_director()


SPOILERS = pytest.mark.parametrize(
    "name", [*DAMAGE, "older", "earlier try", "other key", "other ranges", "other check"]
)
WHO = pytest.mark.parametrize("who", ["two", "all"])


@SPOILERS
@WHO
@pytest.mark.parametrize("job", [TREE, GRAPH], ids=["tree", "graph"])
def test_a_bad_checkpoint_is_computed_again(job, name, who):
    world = saving(job, 3, slice_states=4, key=key_of(job) if job is TREE else b"")
    spoil = spoiler(name, world)
    world.when(lambda: world.stored > 0.8 * alone(job).states, lambda: spoil_and_restart(world, spoil, who))
    assert_like_one_process(world)
    assert world.director.plan.tenures.count(0) < len(world.director.plan.tenures)


def strike_once_saved(aim, strike):
    """The only way to the violation waits in a frontier, which is saved and backed up before the strike."""
    struck = []
    world = aim.world(shard_class=waiting_for(aim, lambda: bool(struck)), timing=SAVING_OFTEN)
    world.when(lambda: aim.holder(world), lambda: world.after(0.2, lambda: struck.append(strike(world))))
    return world


@pytest.fixture(params=RARE)
def aim(request):
    job = RARE[request.param]
    return Aim(job, 0, key_of(job) if request.param == "tree" else b"")


@SPOILERS
def test_a_bad_checkpoint_hides_no_violation(aim, name):
    world = strike_once_saved(aim, lambda world: spoil_and_restart(world, spoil, "all"))
    spoil = spoiler(name, world)
    assert_fails_with_a_trace(world)
    assert world.director.plan.epoch.director > 1


def test_pieces_that_are_damaged_on_the_way_spoil_only_the_backup():
    def flip(sender, address, message):
        if isinstance(message, Batch) and isinstance(piece := message.parcel, Piece) and piece.data:
            return [
                replace(message, parcel=replace(piece, data=piece.data[:-1] + bytes([piece.data[-1] ^ 1])))
            ]
        return [message]

    world = saving(GRAPH, 3, slice_states=4, intercept=flip)
    half_way(world, lambda: world.replace("worker-0"))
    assert_like_one_process(world)


# Bugs in the code that saves, whose files pass every checksum


def restart_everything(world):
    spoil_and_restart(world, lambda *_: None, "all")


def test_a_checkpoint_that_has_lost_its_frontier_is_caught(aim, monkeypatch):
    books = Partition.books

    def without_frontier(partition):
        partition.notice(partition.arrivals)
        kept, (partition.arrivals, partition.interior) = (
            (partition.arrivals, partition.interior),
            (Frontier(1),) * 2,
        )
        encoded = books(partition)
        partition.arrivals, partition.interior = kept
        return encoded

    monkeypatch.setattr(Partition, "books", without_frontier)
    assert_caught(strike_once_saved(aim, restart_everything))


def test_a_checkpoint_that_was_written_with_a_wrong_state_is_computed_again(aim, monkeypatch):
    states, stand_in = Partition.chunk, map_of(aim.job).initial[0]

    def altered(partition, start):
        store, read = partition.store, partition.store.states
        store.states = lambda low, high: read(low, high).replace(aim.target, stand_in)
        try:
            return states(partition, start)
        finally:
            del store.states

    monkeypatch.setattr(Partition, "chunk", altered)
    assert_fails_with_a_trace(strike_once_saved(aim, restart_everything))


@pytest.mark.parametrize("bug", ["it grants any mark", "it owes too little", "it strikes nothing"])
def test_streams_that_resume_at_the_wrong_place_never_pass(bug, monkeypatch):
    grant = Streams.grant

    def careless(streams, targets, asked, border):
        kept = dict(streams.marks)
        for mark in asked[:, 0].tolist():
            streams.marks[mark] = kept.get(mark, border) if bug == "it grants any mark" else border
        pairs = grant(streams, targets, asked, border)
        streams.marks = kept
        return pairs

    def strike():
        if bug == "it strikes nothing":
            monkeypatch.setattr(Streams, "go_back", lambda *_: None)
        else:
            monkeypatch.setattr(Streams, "grant", careless)
        for address in world.addresses:
            world.disk(address).clear()
        world.restart("worker-0")

    world = saving(GRAPH, WORKERS, slice_states=2)
    half_way(world, strike)
    assert world.run().outcome is Outcome.INCONCLUSIVE
    assert world.director.progress().fenced == 1


def test_a_range_that_has_no_owner_keeps_the_check_from_ending():
    world = saving(GRAPH, 3, slice_states=4)

    def strike():
        world.director._deal = lambda *_: {}
        world.kill("worker-0")
        world.after(5, lambda: world.director.stop(Reason.TIME_LIMIT, "stopped"))

    half_way(world, strike)
    verdict = world.run()
    assert (verdict.reason, verdict.detail) == (
        Reason.TIME_LIMIT,
        "stopped: ranges 0, 3, 6 and 13 more not accounted for",
    )
