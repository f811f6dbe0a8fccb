import asyncio
import inspect
import os
import signal
from itertools import islice
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings

# The modules that tests share assert too.
pytest.register_assert_rewrite(*(f"tests.{folder.name}" for folder in Path(__file__).parent.glob("*/")))
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# A background shell leaves it ignored, and the commands that tests interrupt would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
settings.register_profile("untimed", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Deal the longest tests out to the start of each worker's share, which is an equal slice of the list."""
    if not hasattr(config, "workerinput"):
        return
    workers = config.workerinput["workercount"]
    longest = [item for item in items if item.get_closest_marker("longest")]
    longest.sort(key=lambda item: item.get_closest_marker("longest").args)
    others, ordered = (item for item in items if item not in longest), []
    for worker in range(workers):
        first, share = longest[worker::workers], (len(items) - len(ordered)) // (workers - worker)
        ordered += [*first, *islice(others, max(share - len(first), 0))]
    items[:] = ordered


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Run a coroutine test in a loop of its own."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    asyncio.run(pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names}))
    return True
