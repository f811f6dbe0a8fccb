"""Who goes first at a replica, and how much of a backlog may stand ahead of the others."""

import asyncio
from unittest.mock import MagicMock, Mock

import msgspec
import pytest

from rbfoundry.ledger.disk import Identity, Position
from rbfoundry.ledger.lanes import LEAST_AHEAD, MOST_AHEAD, Lane
from rbfoundry.ledger.service import READ_INDEX, Read, ReadIndex
from rbfoundry.ledger.state import Command, State
from rbfoundry.ledger.timing import AHEAD_SECONDS
from rbfoundry.replica.relay import Relay
from tests.ledger.steered import started


@pytest.fixture
def quiet():
    """A leader alone, whose entries are saved when the test says so."""
    world, leader, _ = started()
    service = world.processes[leader].service
    save_all(service)
    return service


def save_all(service) -> None:
    service.machine.commit = service.machine.log.last.op
    while service.advance():
        pass


def submit(service, numbers, lane, answered, role="worker", **more) -> None:
    for number in numbers:
        command = Command(role.encode(), number, 0, 0.0, role, b"%s %d" % (role.encode(), number))
        service.submit(
            command, lambda outcome, number=number: answered.append(outcome and number), lane, **more
        )


def admitted(service, lane=Lane.BATCH) -> int:
    before = service.machine.log.last.op
    service.admit(lane)
    return service.machine.log.last.op - before


def test_a_read_passes_the_backlogs_of_later_lanes():
    (world, leader, _), answered = started(), []
    for lane in [Lane.BATCH] * 500 + [Lane.SINGLE] * 100 + [Lane.FIRST]:
        read = Read(
            READ_INDEX, "worker", lambda found, lane=lane: answered.append(found and lane), False, lane
        )
        world.processes[leader].service.query(read)
    world.run(60)
    assert len(answered) == 601 and answered == sorted(answered)


def test_a_batchs_reads_and_commands_share_one_round_of_messages(quiet):
    quiet.machine.flush()
    for number in range(LEAST_AHEAD):
        quiet.query(Read(READ_INDEX, "replica", print, False, Lane.BATCH))
        submit(quiet, [number], Lane.BATCH, [])
        assert not quiet.machine.flush()
    quiet.admit(Lane.BATCH)
    assert sum(len(append.entries) for _, append in quiet.machine.flush()) == LEAST_AHEAD * 4


def test_a_read_index_waits_for_no_entry_to_be_applied_and_covers_all_that_is_saved(quiet, monkeypatch):
    submit(quiet, range(5), Lane.SINGLE, [])
    saved = quiet.machine.commit = quiet.machine.log.last.op
    monkeypatch.setattr(quiet, "_next_entries", list)
    monkeypatch.setattr(quiet.machine.leadership, "confirmed_beat", lambda: 1 << 60)
    answered = []
    for query, lane in (b"count", Lane.FIRST), (READ_INDEX, Lane.INDEX):
        quiet.query(Read(query, "", answered.append, False, lane))
    quiet.advance()
    assert [msgspec.msgpack.decode(one.answer, type=ReadIndex).position.op for one in answered] == [saved]


def test_a_read_that_is_dropped_does_not_run():
    (world, leader, _), answered = started(), []
    service, reads = (
        world.processes[leader].service,
        [Read(b"count", "", answered.append, False) for _ in "abc"],
    )
    for read in reads:
        service.query(read)
    service.drop(reads[1])
    world.run(10)
    assert len(answered) == 2


def test_a_follower_answers_at_its_index_and_turns_away_one_of_another_era():
    (world, _, (follower, *_)), answered = started(), []
    service = world.processes[follower].service
    view, op = service.state.applied
    for identity, ahead in (Identity("other"), 10**6), (service.machine.disk.meta.identity, 5):
        index = ReadIndex(identity, Position(view, op + ahead))
        respond = lambda found: answered.append(found and service.state.applied.op)  # noqa: E731
        service.query(Read(b"count", "worker", respond, False, index=index))
    world.run(100)
    assert answered[0] is None and answered[1] >= op + 5


@pytest.mark.parametrize("lane", MOST_AHEAD)
def test_a_backlog_enters_the_log_in_order_and_many_in_one_write_while_others_pass_it(
    quiet, lane, monkeypatch
):
    answered, writes, append = [], [], quiet.machine.log.append
    monkeypatch.setattr(
        quiet.machine.log, "append", lambda entries: writes.append(len(entries)) or append(entries)
    )
    submit(quiet, range(1000), lane, answered)
    submit(quiet, [1000], lane, gone := [], is_wanted=lambda: False)
    first = admitted(quiet, lane)
    submit(quiet, [9999], Lane.SINGLE, answered)
    while save_all(quiet) or admitted(quiet, lane):
        assert not admitted(quiet, lane)
    assert answered == [*range(first), 9999, *range(first, 1000)] and gone == [None]
    assert max(writes) == MOST_AHEAD[lane] and len(writes) < 50


def test_costly_commands_enter_few_at_a_time_though_another_roles_were_cheap(quiet, monkeypatch):
    now, once = [0.0], State._once

    def costing(state, command, *more):
        now[0] += AHEAD_SECONDS / (1 if command.role == "coordinator" else 100)
        return once(state, command, *more)

    monkeypatch.setattr(State, "_once", costing)
    monkeypatch.setattr(quiet, "_clock", lambda: now[0])
    counts = {}
    for role, count in ("worker", 1000), ("coordinator", 40):
        submit(quiet, range(count), Lane.BATCH, [], role)
        counts[role] = list(iter(lambda: save_all(quiet) or admitted(quiet), 0))
    assert 90 < max(counts["worker"]) <= 101
    assert counts["coordinator"][0] < 10 and counts["coordinator"][-2] == LEAST_AHEAD
    submit(quiet, range(100, 105), Lane.SINGLE, answered := [], "coordinator")
    quiet.machine.commit = quiet.machine.log.last.op
    assert quiet.advance() and answered == [100]  # Heartbeats get a turn.


def test_a_leader_that_steps_down_turns_its_backlog_away(quiet):
    submit(quiet, range(100), Lane.BATCH, answered := [])
    quiet.admit(Lane.BATCH)
    quiet.machine._give_up()
    assert not admitted(quiet) and answered == [None] * 100


def test_a_follower_that_is_behind_holds_back_a_batchs_commands_and_no_others(monkeypatch):
    async def save_all(relay, lane, commands):
        sent.append((lane, len(commands)))
        return [None] * len(commands)

    async def main():
        relay, command = Relay(MagicMock(), None, lambda: follower), Mock(payload=b"command")
        held = [relay.save(command, Lane.BATCH) for _ in range(9)]
        await relay.save(command, Lane.SINGLE)
        assert sent == [(Lane.SINGLE, 1)]
        follower.is_applying = False
        await asyncio.gather(*held)
        assert sent[1:] == [(Lane.BATCH, 9)]

    sent, follower = [], Mock(is_applying=True)
    monkeypatch.setattr(Relay, "_save_all", save_all)
    monkeypatch.setattr("rbfoundry.replica.relay.CATCH_UP_SECONDS", 3600)
    asyncio.run(main())
