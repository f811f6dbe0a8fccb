"""Commands take effect once, and wholly or not at all."""

import msgspec
import pytest

from rbfoundry.ledger.application import Rejected
from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import Command, State
from testbed.ledger.memory import MemoryLedger, MemoryTable
from testbed.ledger.promises import Tickets


def apply(state: State, number: int, oldest_open: int):
    command = Command(b"client", number, oldest_open, 0.0, "worker", b"")
    return state.apply(Entry(1, msgspec.msgpack.encode(command)))[0][0]


def test_a_repeat_gets_the_first_answer_until_the_client_moves_on():
    table = MemoryTable()
    state = State(table, Tickets())
    assert [apply(state, number, 0).answer for number in (1, 0, 1, 0)] == [b"1", b"2", b"1", b"2"]
    assert apply(state, 2, 2).answer == b"3"
    assert apply(state, 1, 0).rejection is not None
    assert table.get(b"count") == b"3"
    assert len(list(table.scan(b"\x00session"))) == 2
    assert [apply(state, number, 2).answer for number in (500, 2**63)] == [b"4", b"5"]
    assert apply(state, 2**63 + 1, 2**63).answer == b"6"
    assert apply(state, 2**63, 2**63).answer == b"5"
    assert len(list(table.scan(b"\x00session"))) == 3


class Failing(Tickets):
    def __init__(self, finish):
        self.finish = finish

    def apply(self, store, command, context):
        answer = super().apply(store, command, context)
        self.finish(store)
        return answer


@pytest.mark.parametrize(
    "finish", [lambda _: 1 / 0, lambda store: store.put(b"\x00position", b""), lambda s: s.put(b"k", "text")]
)
def test_a_command_that_fails_changes_nothing(finish):
    ledger = MemoryLedger(Failing(finish))
    with pytest.raises(Rejected):
        ledger.submit(b"", "worker")
    assert ledger.query(b"count", "worker") == b"0"


def test_a_failure_of_the_machine_is_not_recorded_as_the_commands():
    def run_out(_):
        raise MemoryError

    ledger = MemoryLedger(Failing(run_out))
    with pytest.raises(MemoryError):
        ledger.submit(b"", "worker")
    assert not ledger.table.pairs
