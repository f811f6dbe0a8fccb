"""Ways to sync the ledger's files that were measured and not chosen. Takes the options of ledger/load.py.

    python -m benchmarks.alternatives.ledger_syncs reused-logs --seconds 10 --verdicts 200000 --rate 10000

whole-files  each of the table's files is synced once, when it is complete
reused-logs  a new log file overwrites a dropped one, so that a sync changes no metadata
             (only the cost while running is built, not the recovery)
inline-sync  the event loop waits for the disk itself, and saves the hand-over to a thread
"""

import os
import sys
from functools import partialmethod

from benchmarks.ledger import load
from rbfoundry.ledger.storage import segments, table
from rbfoundry.system.syncer import Syncer
from testbed.ledger.rig import Rig


def whole_files():
    table.SYNC_BYTES = 0


def reused_logs():
    spares, create = [], segments._Segment.__init__

    def trim(log, op, keep_bytes):
        while len(log._segments) > 1 and log._segments[0].last.op <= min(op, log.synced):
            if log.size_bytes - log._segments[0].ends[-1] < keep_bytes:
                break
            spares.append(log._segments.pop(0))
            log.base = log._segments[0].base

    def reuse(segment, path, base):
        if spares:
            (spare := spares.pop()).path.rename(path)
            os.close(spare.descriptor)
        create(segment, path, base)

    segments.SegmentLog.trim, segments._Segment.__init__, os.fsync = trim, reuse, os.fdatasync


def inline_sync():
    def start(syncer, sync, done):
        sync()
        syncer._loop.call_soon(done, None)

    Syncer.start = start


DESIGNS = {"whole-files": whole_files, "reused-logs": reused_logs, "inline-sync": inline_sync}

if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in DESIGNS:
        sys.exit(__doc__)
    Rig.start = partialmethod(Rig.start, prepare=DESIGNS[sys.argv.pop(1)])
    load.main()
