#!/usr/bin/env python
"""`rbfoundry` with the fixes taken out that one of these scripts tests, to show that its liar still attacks.

With `.venv/bin` on the path: PLANT=large_flood RBF=planted.py python large_flood.py
"""

import os

from rbfoundry.__main__ import main
from rbfoundry.controller.machine import payloads, signatures
from rbfoundry.controller.machine.order import Order
from rbfoundry.controller.machine.recovery import Recovery
from rbfoundry.controller.machine.streams import Stream


def large_flood():
    payloads._is_paced = lambda *_: False


def straggler_old_keys():
    """A member that starts acts at once, on values that nobody has signed."""
    signatures.is_signed = Recovery.may_vote = lambda *_: True


def removed_liar_votes():
    """A sealed epoch's streams run on with their votes, and values need no signature."""
    attach = Stream.attach
    Stream.attach = lambda stream, epoch: attach(stream, epoch or getattr(stream, "epoch", None))
    Order.shed = lambda *_, **__: None
    signatures.is_signed = lambda *_: True


globals()[os.environ["PLANT"]]()
main()
