"""A new cluster's first answer waits for these imports, so they leave out what it does not need."""

import subprocess
import sys

import pytest


@pytest.mark.parametrize(
    ("role", "spared"),
    [
        ("replica", {"numpy", "pysat", "psutil", "aiohttp"}),
        ("coordinator", {"numpy", "pysat", "psutil", "jinja2"}),
        ("worker", {"aiohttp", "rbfoundry.live", "rbfoundry.search.plans.solving"}),
    ],
)
def test_a_role_starts_without_the_modules_that_it_needs_late_or_never(role, spared):
    program = f"""
import pathlib, sys, rbfoundry.cli.commands.protocols.search
from rbfoundry.launch import local, roles
roles.preload(roles.Role({role!r}), lasting=False)
roles.live_template()
print(*sys.modules)
"""
    assert spared & set(subprocess.check_output([sys.executable, "-c", program], text=True).split()) == set()
