"""Puts the real driver, links, socket and `node` command on the machine with streams, for `python` here.

    testbed/on_streams/python -m pytest tests/controller/runtime
    RELEASED/bin/python benchmarks/controller/targets.py rate --against testbed/on_streams/python

journal/controller/streams-runtime.md lists what the switch changes. It deletes this folder.
"""

from functools import partial

from rbfoundry.controller import controller
from rbfoundry.controller.streams import member, opening


class StreamsMachine(member.Machine):
    """Has the empty forms of what the runtime still asks of the old machine."""

    former, leaving = {}, None

    def expire_unsent(self, expiry_of):
        """No upgrade leaves it anything to send."""


class StreamsController(controller.Controller):
    has_run_on = staticmethod(opening.has_run_on)

    @property
    def machine_class(self):
        return partial(StreamsMachine, drained=self._group.drained or ())

    def _give_files(self, bundle, group):
        self.machine.reconfigure(group.chain, bundle, group.drained or ())


controller.Controller = StreamsController
