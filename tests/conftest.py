import asyncio
import inspect
import os
import signal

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
    "controller/simulation/test_bounds.py",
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
