"""What the history has after a crash: all that was committed, and nothing torn or stale."""

import pytest

from rbfoundry.controller.history import History, Kind
from rbfoundry.controller.redo import CAPACITY


def add(history, payloads):
    for payload in payloads:
        history.add_outgoing(b"%08d" % history.position, payload)
        history.append(1, history.position, Kind.DELIVERY, "a", b"%08d" % history.position, payload)
        history.set_taken(1, history.position)
        history.commit()


def reopened(history, folder):
    history.close()
    history = History(folder)
    payloads = [entry[-1] for entry in history.entries(0, history.position)]
    assert history.stream(b"s").taken == len(payloads)
    assert [value[8:] for value in history.outgoing()] == payloads
    return history, payloads


@pytest.fixture
def history(tmp_path):
    history = History(tmp_path)
    history.add_stream(b"s", b"name", "a")
    history.commit()
    return history


def test_commits_survive_one_crash_after_another_across_rounds_of_the_redo_file(history, tmp_path):
    sent = []
    for size in (10, CAPACITY // 7, 10, CAPACITY, 10):
        payloads = [bytes([len(sent) + number]) * size for number in range(9)]
        add(history, payloads)
        sent += payloads
        history.append(1, history.position, Kind.DELIVERY, "a", b"z", b"never committed")
        history, found = reopened(history, tmp_path)
        assert found == sent
    history.close()


@pytest.mark.parametrize("damage", ["cut", "flip"])
def test_a_torn_record_is_dropped_and_never_comes_back(history, tmp_path, damage):
    add(history, [b"one", b"two", b"torn"])
    redo = tmp_path / "history.db-redo"
    data = redo.read_bytes()
    redo.write_bytes(data[:-2] if damage == "cut" else data.replace(b"torn", b"born"))
    history, found = reopened(history, tmp_path)
    assert found == [b"one", b"two"]
    add(history, [b"333", b"444"])
    history, found = reopened(history, tmp_path)
    assert found == [b"one", b"two", b"333", b"444"]
    history.close()
