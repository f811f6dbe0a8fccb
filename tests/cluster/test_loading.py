"""What a process loads, since a first request waits for all of it."""

import subprocess
import sys

import pytest


def loaded_by(program):
    line = [sys.executable, "-c", f"{program}\nimport sys\nprint(*sys.modules)"]
    return set(subprocess.run(line, capture_output=True, text=True, check=True).stdout.split())


def test_numpy_works_in_full_after_its_short_import():
    assert "numpy.linalg" in loaded_by("""
import rbfoundry.arrays, numpy as np
assert np.polyfit([0, 1], [1, 3], 1).round().tolist() == [2, 1]
assert np.linalg.norm([3, 4]) == 5
""")


@pytest.mark.parametrize(
    ("program", "unwanted"),
    [
        (
            "import rbfoundry.cli.commands.search, rbfoundry.client, rbfoundry.explain.answers\n"
            "import rbfoundry.cluster.local, rbfoundry.cluster.tokens",
            {"asyncio", "ssl", "logging", "numpy", "http.client", "shutil"},
        ),
        ("import rbfoundry.cluster.replica, rbfoundry.catalog.application", {"numpy", "pysat"}),
        ("import rbfoundry.cluster.service, rbfoundry.web.server", {"numpy", "pysat", "jinja2", "email"}),
        (
            "from rbfoundry.cluster.roles import preload_worker\npreload_worker(lasting=False)",
            {"numpy.linalg", "numpy.typing", "rbfoundry.live", "rbfoundry.shard.director", "rocksdict"},
        ),
    ],
    ids=["a command", "a replica", "a coordinator", "a worker"],
)
def test_each_process_leaves_out_what_it_does_not_need(program, unwanted):
    assert not loaded_by(program) & unwanted
