"""Answering from one replica's own state and log, with no quorum.

A replica may hold a saved command without having heard that it is saved: its leader died first, or a power
cut took its note of that. For a kind of command that is safer obeyed, the caller may have those count.
"""

from rbfoundry.ledger.disk import START, Entry, Log, Position
from rbfoundry.ledger.state import Outcome, State, payload_of

_READ_BYTES = 1 << 20


class Peeker:
    """It reads each entry of the log once."""

    def __init__(self, log: Log) -> None:
        self._log, self._prefix, self._read = log, b"", START
        self._found: dict[int, Entry] = {}

    def peek(self, state: State, query: bytes, role: str, as_if_saved: bytes) -> Outcome:
        if as_if_saved and (entries := self._unapplied(state.applied.op, as_if_saved)):
            (state := state.scratch()).apply(*entries)
        result = state.query(query, role)
        return result if isinstance(result, Outcome) else Outcome(result.answer)

    def _unapplied(self, applied: int, prefix: bytes) -> list[Entry]:
        log = self._log
        if prefix != self._prefix or log.view_at(self._read.op) != self._read.view:
            self._prefix, self._read, self._found = prefix, START, {}
        while (first := max(self._read.op, applied) + 1) <= log.last.op:
            for op, entry in enumerate(log.read(first, log.last.op, _READ_BYTES), first):
                if prefix in entry.body and payload_of(entry).startswith(prefix):
                    self._found[op] = entry
                self._read = Position(entry.view, op)
        self._found = {op: entry for op, entry in self._found.items() if op > applied}
        return list(self._found.values())
