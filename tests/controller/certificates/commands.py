"""Runs the operator's commands in the current folder."""

from pathlib import Path

from click.testing import CliRunner

from rbfoundry.cli.main import cli
from rbfoundry.controller.bundle import save_bundle
from rbfoundry.controller.certificates.signing_keys import signing_key
from rbfoundry.controller.group import Group
from testbed.certificates import unproven
from testbed.known import source

MEMBERS = [f"{name}=127.0.0.1:{7000 + index}" for index, name in enumerate("abcd")]
LIAR = "--fault", "byzantine:1"


def run(*arguments, code=0):
    """The output, on one line."""
    result = CliRunner().invoke(cli, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == code, result.output
    return " ".join(result.output.split())


def provision(*options):
    """Makes the folder `one`."""
    bundle = unproven(source("bracha"), 4, ["byzantine:1"])
    save_bundle(Path("bracha.bundle"), bundle, signing_key(Path("foundry.key")))
    run("keys", "one", *MEMBERS, *LIAR, "--foundry", "foundry.key.pub", *options)
    return group_in("one")


def group_in(folder):
    return Group.load(Path(folder, "group.json"))


def follow(folder, before, *options, code=0):
    return run("keys", folder, "--after", f"{before}/group.json", *options, code=code)
