"""A pytest plugin that records what a release's catalog does, for later releases to replay.

In a checkout of that release, with this file on the path:

    LOGS=catalog-logs-format-7.xz pytest -p record_logs tests/catalog tests/coordinator

It writes a MessagePack list with one item for each in-memory ledger of those tests: the test's name, the
entries, each one's outcome, and the rows at the end.
"""

import lzma
import os
from pathlib import Path

import msgspec
import pytest

from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import State
from testbed.ledger.memory import MemoryTable

MOST_ROWS, MOST_BYTES = 2000, 400_000

_logs: list[tuple[str, list, list, dict]] = []


@pytest.fixture(autouse=True)
def record(request, monkeypatch):
    apply, seen = State.apply, {}

    def recording(state, *entries):
        outcomes, changed = apply(state, *entries)
        bodies, results = seen.setdefault(state, ([], []))
        bodies += [entry.body for entry in entries]
        results += outcomes
        return outcomes, changed

    monkeypatch.setattr(State, "apply", recording)
    yield
    if "monkeypatch" in request.function.__code__.co_varnames:  # It may have changed a limit.
        return
    for state, (bodies, results) in seen.items():
        rows = dict(state._table.scan(b""))
        whole = len(bodies) == state.applied.op  # Some begin as copies.
        natural = not any("application failed" in (outcome.rejection or "") for outcome in results)
        if whole and natural and len(rows) <= MOST_ROWS and sum(map(len, bodies)) <= MOST_BYTES:
            again = State(table := MemoryTable(), type(state._application)())
            for body in bodies:
                apply(again, Entry(1, body))
            if dict(table.scan(b"")) == rows:  # Some tests write rows themselves.
                _logs.append((request.node.name, bodies, results, rows))


def pytest_sessionfinish():
    Path(os.environ["LOGS"]).write_bytes(lzma.compress(msgspec.msgpack.encode(_logs)))
