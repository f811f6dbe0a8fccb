"""What a process loads, since a first request waits for all of it."""

import subprocess
import sys

import pytest


def loaded_by(program):
    line = [sys.executable, "-c", f"{program}\nimport sys\nprint(*sys.modules)"]
    return set(subprocess.run(line, capture_output=True, text=True, check=True).stdout.split())


@pytest.mark.parametrize(
    ("program", "unwanted"),
    [
        (
            "import rbfoundry.cli.commands.search, rbfoundry.client, rbfoundry.explain.answers\n"
            "import rbfoundry.launch.local, rbfoundry.net.tokens",
            {"asyncio", "ssl", "logging", "numpy", "http.client", "shutil"},
        ),
        ("import rbfoundry.replica.process, rbfoundry.catalog.application", {"numpy", "pysat"}),
        ("import rbfoundry.coordinator.service, rbfoundry.web.server", {"numpy", "pysat", "jinja2", "email"}),
        (
            "from rbfoundry.launch.roles import preload_worker\npreload_worker(lasting=False)",
            {"rbfoundry.live", "rbfoundry.shard.director", "rocksdict"},
        ),
    ],
    ids=["a command", "a replica", "a coordinator", "a worker"],
)
def test_each_process_leaves_out_what_it_does_not_need(program, unwanted):
    assert not loaded_by(program) & unwanted
