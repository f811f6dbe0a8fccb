"""`scripts/rbfoundry` installs exactly when the checkout is not what was installed."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPTS = Path(__file__).parents[2] / "scripts"
NATIVE = "src/rbfoundry/check/native/store.c"
# The real Python, but for pip, which fails if the checkout holds a file called `offline`.
PYTHON = f"""#!/bin/sh
[ "$2" = pip ] || exec "{sys.executable}" "$@"
[ ! -e offline ]
"""


@pytest.fixture
def checkout(tmp_path):
    root = tmp_path / "a checkout"
    shutil.copytree(SCRIPTS, root / "scripts")
    files = dict.fromkeys(["pyproject.toml", "setup.py", NATIVE, "src/rbfoundry/check/native/build.py"], "1")
    files[".venv/bin/python"] = PYTHON
    files[".venv/bin/rbfoundry"] = f'#!/bin/sh\nexec "{sys.executable}" -m rbfoundry "$@"\n'
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
        (root / name).chmod(0o755)
    assert installs(root)
    return root


def run(root, *words):
    return subprocess.run([root / "scripts" / words[0], *words[1:]], cwd="/", capture_output=True, text=True)


def installs(root):
    result = run(root, "rbfoundry", "search", "--n", "4", "--fault", "crash : 1", "--budget", "1")
    assert (result.returncode, result.stdout[:10]) == (10, "IMPOSSIBLE")
    return "Installing" in result.stderr


def test_a_change_is_installed_once_even_if_it_keeps_the_size_and_the_time(checkout):
    assert not installs(checkout)
    before = (checkout / NATIVE).stat()
    (checkout / NATIVE).write_text("2")
    os.utime(checkout / NATIVE, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert installs(checkout)
    assert not installs(checkout)


def test_a_copied_checkout_is_installed_again(checkout):
    assert installs(shutil.copytree(checkout, checkout.with_name("copy")))


def test_nothing_runs_after_a_failed_install(checkout):
    (checkout / NATIVE).write_text("2")
    (checkout / "offline").touch()
    result = run(checkout, "rbfoundry", "--version")
    assert (result.returncode, result.stdout) == (1, "")
    (checkout / "offline").unlink()
    assert installs(checkout)


def test_the_test_tools_are_installed_again_after_a_change_and_back(checkout):
    assert "Installing" in run(checkout, "setup", "dev").stderr
    assert not run(checkout, "setup", "dev").stderr
    (checkout / NATIVE).write_text("2")
    assert installs(checkout)
    (checkout / NATIVE).write_text("1")
    assert "Installing" in run(checkout, "setup", "dev").stderr
