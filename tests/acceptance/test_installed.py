"""The product runs its main job when it is installed outside the checkout.

No registry is needed: each new environment gets links to the declared dependencies, and to nothing else.
"""

import hashlib
import shutil
import subprocess
import sys
import sysconfig
import tomllib
import venv
from importlib import metadata
from pathlib import Path

import pytest
from packaging.requirements import Requirement

from tests.acceptance.user import User

pytestmark = [pytest.mark.slow, pytest.mark.longest(4)]

CHECKOUT = Path(__file__).parents[2]
PIP = (sys.executable, "-m", "pip", "--disable-pip-version-check", "--no-cache-dir")
OFFLINE = ("--no-deps", "--no-index", "--no-build-isolation")


def call(*command, cwd=None):
    done = subprocess.run(command, cwd=cwd, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def copy_sources(folder):
    shutil.copytree(CHECKOUT / "src", folder / "src", ignore=shutil.ignore_patterns("*.so", "*.egg-info"))
    for path in CHECKOUT.iterdir():
        if path.is_file() and path.name != ".git":
            shutil.copy(path, folder)


def files_in(package):
    """Each with a digest, but for what a build or an import adds, and the formatter's settings."""
    files = (path for path in package.rglob("*") if path.is_file() and not path.name.startswith("."))
    return {
        str(path.relative_to(package)): hashlib.sha256(path.read_bytes()).digest()
        for path in files
        if path.suffix not in (".so", ".o", ".pyc")
    }


def from_a_wheel(sources):
    """By way of the source archive, as packagers build it."""
    call(sys.executable, "-c", "from setuptools.build_meta import *; build_sdist('dist')", cwd=sources)
    call(*PIP, "wheel", *OFFLINE, "--wheel-dir", sources / "dist", *sources.glob("dist/*.tar.gz"))
    return next(sources.glob("dist/*.whl"))


def from_a_git_url(sources):
    if not shutil.which("git"):
        pytest.skip("git is not installed")
    identity = ("-c", "user.name=test", "-c", "user.email=test@localhost", "-c", "commit.gpgsign=false")
    for arguments in (("init",), ("add", "."), (*identity, "commit", "--no-verify", "--message", "Copy")):
        call("git", *arguments, cwd=sources)
    return f"git+{sources.as_uri()}"


def link_dependencies(requirements, packages):
    for requirement in map(Requirement, requirements):
        if requirement.marker and not requirement.marker.evaluate({"extra": ""}):
            continue
        distribution = metadata.distribution(requirement.name)
        for name in {file.parts[0] for file in distribution.files} - {"..", "__pycache__"}:
            if not (packages / name).exists():
                (packages / name).symlink_to(distribution.locate_file(name))
        link_dependencies(distribution.requires or (), packages)


def install(package, prefix):
    """Returns the installed command."""
    venv.create(prefix, symlinks=True)
    packages = Path(sysconfig.get_path("purelib", "venv", {"base": str(prefix)}))
    project = tomllib.loads((CHECKOUT / "pyproject.toml").read_text())["project"]
    link_dependencies(project["dependencies"], packages)
    link_dependencies(["setuptools"], packages)
    call(*PIP, "--python", prefix / "bin/python", "install", *OFFLINE, package)
    (packages / "setuptools").unlink()  # only the build may use it
    return prefix / "bin/rbfoundry"


@pytest.mark.parametrize("package", [from_a_wheel, from_a_git_url])
def test_an_installed_copy_finds_proves_saves_and_confirms(package, tmp_path):
    sources, home = tmp_path / "sources", tmp_path / "home"
    home.mkdir()
    copy_sources(sources)
    expected = files_in(sources / "src/rbfoundry")
    user = User(install(package(sources), tmp_path / "environment"), home)
    (installed,) = tmp_path.glob("environment/lib/*/site-packages/rbfoundry")
    assert {Path(path).suffix for path in expected} >= {".shelf", ".dictionary", ".json", ".html", ".c"}
    assert files_in(installed) == expected
    assert len(list(installed.rglob("*.so"))) == len(list(installed.rglob("native/build.py"))) > 0
    shutil.rmtree(sources)

    request = ("search", "--n", 7, "--fault", "byzantine:2", "--budget", 90, "--workers", 2)
    winner = user.json(*request)["protocols"][0]
    assert winner["messages"] <= 90
    assert winner["live"] == "confirmed"
    assert user.json(*request, "--time", 0)["protocols"][0]["key"] == winner["key"]

    group = (user.write("winner.rbp", winner["source"]), "--n", 7, "--fault", "byzantine:2")
    verdict = user.json("check", *group, "--shards", 2)
    assert (verdict["verdict"], verdict["rechecked"], verdict["key"]) == ("verified", True, winner["key"])

    network = user.write("network.toml", (CHECKOUT / "testbed/data/networks/pair-8.toml").read_text())
    plans = user.json("search", "--network", network, "--fault", "crash:1", "--time", 2, "--workers", 2)[
        "plans"
    ]
    assert [plan["live"] for plan in plans] == ["confirmed"] * 8

    # These two need the templates that ship in the package.
    user.run("export", winner["key"], "--out", "evidence")
    assert {".pml", ".tla", ".rbp"} <= {path.suffix for path in (home / "evidence").iterdir()}
    inventory = user.write("fleet.csv", "group,size,fault,budget\nnorth,7,byzantine:2,90\n")
    user.run("fleet", inventory, "--workers", 2)
    assert "north" in next(home.rglob("*.html")).read_text()
    user.expect_no_processes()
