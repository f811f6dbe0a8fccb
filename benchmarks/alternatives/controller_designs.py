"""Designs for the controller that were measured and not chosen. Takes the options of live_load.py.

It patches the controller of release 0.5.0, so run it in a checkout of commit b61f0fd:

    python -m benchmarks.alternatives.controller_designs unsaved-votes --rate 500

unsaved-votes  votes leave without waiting for the disk, and only the peers' receipts restore them
always-stable  no vote is saved, and nothing is delivered until n - f members report it, which they do at once
thread-sync    a thread waits for the disk, however quick that is
unpaced        an origin may broadcast at any rate beside the others
ahead-N        a member works on 32, 64 or 128 undecided slots of a stream at once

Join several with a plus sign.

journal/controller/controller-redesign.md has their figures.
"""

import sys

from benchmarks import live_load
from rbfoundry.controller import controller
from rbfoundry.controller.machine import pace
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.order import Order
from rbfoundry.controller.machine.streams import Stream
from rbfoundry.controller.machine.voting import Voting


def unsaved_votes():
    attach = Stream.attach

    def attach_without_saving(self, epoch):
        attach(self, epoch)
        self.saves_votes = False

    Stream.attach = attach_without_saving


def always_stable():
    unsaved_votes()
    deliverable, synced = Order._deliverable, Machine.synced

    def report_at_once(self):
        synced(self)
        if self._reporter._unreported:
            self._reporter.report(self._world.monotonic())

    Order._deliverable = lambda self, stream: min(deliverable(self, stream), stream.stable)
    Machine.synced = report_at_once


def thread_sync():
    controller._QUICK_SYNC_SECONDS = 0.0


def unpaced():
    pace.SURE_RATE = float("inf")


def ahead(slots):
    start = Voting.__init__

    def start_with_other_reach(self, *arguments):
        start(self, *arguments)
        self._ahead = slots

    Voting.__init__ = start_with_other_reach


DESIGNS = {
    "thread-sync": thread_sync,
    "unpaced": unpaced,
    "ahead-32": lambda: ahead(32),
    "ahead-64": lambda: ahead(64),
    "ahead-128": lambda: ahead(128),
    "unsaved-votes": unsaved_votes,
    "always-stable": always_stable,
}

if __name__ == "__main__":
    if len(sys.argv) < 2 or not DESIGNS.keys() >= set(sys.argv[1].split("+")):
        sys.exit(__doc__)
    for name in sys.argv.pop(1).split("+"):
        DESIGNS[name]()
    live_load.main()
