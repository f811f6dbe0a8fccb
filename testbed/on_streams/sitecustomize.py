"""Makes every `Controller` a `StreamsController`, in a Python that `python` in this folder has started.

testbed/on_streams/python -m pytest tests/controller/runtime
RELEASED/bin/python benchmarks/controller/targets.py rate --against testbed/on_streams/python
"""

from rbfoundry.controller import controller, traffic
from testbed.streams_runtime import StreamsController, frame_sizes

controller.Controller, traffic._frame_sizes = StreamsController, frame_sizes
