"""The design that lost: the leader vets all bulk on a thread, and starts no process for it.

It takes the options of ledger/load.py.
"""

from functools import partialmethod

from benchmarks.ledger import load
from rbfoundry.replica import vetting
from testbed.ledger.rig import Rig


def without_processes() -> None:
    vetting.MAX_PROCESSES = 0


if __name__ == "__main__":
    Rig.start = partialmethod(Rig.start, prepare=without_processes)
    load.main()
