"""Designs for the controller that were measured and not chosen. Takes the options of live_load.py.

    python -m benchmarks.alternatives.live_designs saved-locks --rate 500
    python -m benchmarks.alternatives.live_designs inline-sync --rate 500
    python -m benchmarks.alternatives.live_designs no-batching --rate 0 --alarms 10000

saved-locks   every lock is on disk before its message leaves, so that a restart could take instances up again
              (only the cost while running is built, not the recovery)
inline-sync   the event loop waits for the disk itself, and saves the hand-over to a thread
no-batching   each message is sealed and written as a frame of its own
database-only every commit is SQLite's, with no redo file
"""

import os
import sys
from hashlib import sha256

from benchmarks import live_load
from rbfoundry.controller import runtime, wire
from rbfoundry.controller.engine import Engine
from rbfoundry.controller.redo import Redo
from rbfoundry.system.syncer import Syncer


def saved_locks():
    send, route, flush = Engine.send, runtime.Runtime.route, runtime.Runtime._flush
    locks, unsaved, state = [], [], {"file": None, "saving": False}

    def note_lock(self, stream, seq, kind, value, ranks):
        locks.append(stream.id + seq.to_bytes(8) + bytes([kind]) + sha256(value).digest())
        send(self, stream, seq, kind, value, ranks)

    def save_then_send(self):
        flush(self)
        if state["saving"] or not unsaved:
            return
        state["file"] = state["file"] or os.open(self._supervisor._folder / "locks", os.O_WRONLY | os.O_CREAT)
        os.write(state["file"], b"".join(locks))
        sends, state["saving"] = unsaved.copy(), True
        locks.clear()
        unsaved.clear()

        def release(_):
            state["saving"] = False
            for saved in sends:
                route(self, *saved)
            self.flush_soon()

        self._loop.run_in_executor(None, os.fdatasync, state["file"]).add_done_callback(release)

    Engine.send, runtime.Runtime._flush = note_lock, save_then_send
    runtime.Runtime.route = lambda self, receivers, batch: unsaved.append((receivers, batch))


def inline_sync():
    def start(self, sync, done):
        sync()
        self._loop.call_soon(done, None)

    Syncer.start = start


def database_only():
    Redo.append = lambda self, record: False


def no_batching():
    runtime.batches = lambda stream, messages: (wire.piece(wire.Batch(stream, [one])) for one in messages)
    runtime.frames = lambda pieces: (wire.encode([piece.data]) for piece in pieces)


DESIGNS = {
    "saved-locks": saved_locks,
    "inline-sync": inline_sync,
    "no-batching": no_batching,
    "database-only": database_only,
}

if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in DESIGNS:
        sys.exit(__doc__)
    DESIGNS[sys.argv.pop(1)]()
    live_load.main()
