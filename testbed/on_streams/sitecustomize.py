"""Makes every `Controller` a `StreamsController`, in a Python that `python` in this folder has started.

testbed/on_streams/python -m pytest tests/controller/runtime
RELEASED/bin/python benchmarks/controller/targets.py rate --against testbed/on_streams/python
"""

from rbfoundry.controller import controller
from testbed.streams_runtime import StreamsController

controller.Controller = StreamsController
