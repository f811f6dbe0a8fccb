import asyncio
import inspect
import os
import signal
from itertools import islice

import pytest
from hypothesis import HealthCheck, settings

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# A background shell leaves it ignored, and the commands that tests interrupt would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
settings.register_profile("untimed", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")

# `scripts/test --quick` skips fault tests on real processes, model checks, long simulations and builds.
SLOW_FILES = (
    "acceptance/test_installed.py",
    "chaos/*",
    "launch/test_local_cluster.py",
    "recheck/test_cnf.py",
    "recheck/test_export.py",
    "worker/test_shard_*.py",
    "test_*differential.py",
    "test_model.py",
    "test_planted.py",
    "test_seeds.py",
    "test_simulation.py",
)

# These take a minute or more each, and the first takes seven. One that started late would end the run alone.
LONGEST_FIRST = (
    "chaos/test_run.py::test_every_promise_holds",
    "chaos/test_controllers.py::test_every_promise_holds",
    "chaos/test_partial_cuts.py",
    "acceptance/test_installed.py",
    "chaos/test_images.py::test_controllers_keep",
    "chaos/test_controllers_on_a_network.py",
    "worker/test_shard_cluster.py",
    "chaos/test_planted.py",
)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Deal the longest tests out to the start of each worker's share, which is an equal slice of the list."""
    if not hasattr(config, "workerinput"):
        return
    workers = config.workerinput["workercount"]
    longest = [item for name in LONGEST_FIRST for item in items if name in item.nodeid]
    others, ordered = (item for item in items if item not in longest), []
    for worker in range(workers):
        first, share = longest[worker::workers], (len(items) - len(ordered)) // (workers - worker)
        ordered += [*first, *islice(others, max(share - len(first), 0))]
    items[:] = ordered


def pytest_itemcollected(item):
    if any(item.path.match(pattern) for pattern in SLOW_FILES):
        item.add_marker(pytest.mark.slow)


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Run a coroutine test in a loop of its own."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    asyncio.run(pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names}))
    return True
