"""Slow queries leave turns for heartbeats and commands."""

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
