"""Slow queries leave turns for heartbeats and commands."""

from rbfoundry.ledger.pace import SLOW_TICKS, missed_ticks
from rbfoundry.ledger.service import Read
from rbfoundry.ledger.state import State
from testbed.ledger.world import World


def test_a_turn_of_queries_ends_by_the_clock(monkeypatch):
    world = World(0)
    world.run(30)
    service = next(process.service for process in world.processes if process.machine.leadership)
    answered, query, now = [], State.query, [0.0]

    def slow(state, *arguments):
        now[0] += 0.05
        return query(state, *arguments)

    monkeypatch.setattr(State, "query", slow)
    monkeypatch.setattr(service, "_clock", lambda: now[0])
    monkeypatch.setattr(service.machine.leadership, "confirmed_beat", lambda: 1 << 60)
    for _ in range(20):
        service.query(Read(b"count", "worker", answered.append, may_wait=False))
    assert service.advance()
    assert len(answered) <= 1
    while service.advance():
        pass
    assert len(answered) == 20


def test_a_busy_leader_with_half_a_core_is_not_taken_for_a_slow_one():
    assert missed_ticks(passed=0.6, worked=0.3) == missed_ticks(passed=0.05, worked=0.0) == 0
    assert min(missed_ticks(passed=1.5, worked=0.3), missed_ticks(passed=0.2, worked=0.0)) >= SLOW_TICKS
