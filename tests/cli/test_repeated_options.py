"""No command drops one of two values that are given for an option."""

from subprocess import check_output

import click
import pytest
from click.testing import CliRunner
from jinja2 import Environment, PackageLoader

from rbfoundry.cli import files
from rbfoundry.cli.main import cli
from rbfoundry.core.errors import InputError
from testbed.chaos.cli.foundry import command as chaos


def options_of(command, words=()):
    """Every option that takes one value, with the words that lead to its command."""
    for option in command.params:
        if isinstance(option, click.Option) and not option.multiple:
            if not option.is_flag:
                name, values = option.opts[0], ["1"] * (option.nargs - 1)
                yield [*words, name, *values, "4", name, *values, "7"]
            elif option.secondary_opts:
                yield [*words, option.opts[0], option.secondary_opts[0]]
    for name in command.list_commands(None) if hasattr(command, "list_commands") else ():
        yield from options_of(command.get_command(None, name), (*words, name))


@pytest.fixture
def ran(monkeypatch):
    """The values that reach a command, which is not run."""
    values = []

    def invoke(command, context):
        values.append(context.params)

    monkeypatch.setattr(click.Command, "invoke", invoke)
    return values


def test_every_option_of_every_command_refuses_a_second_value(ran):
    lines = list(options_of(cli))
    assert {("check", "--n"), ("ledger", "backup"), ("fleet", "apply"), ("up", "--restart")} <= {
        tuple(line[:2]) for line in lines
    }
    for line in lines:
        result = CliRunner().invoke(cli, line)
        assert result.exit_code == 2 and "is given more than once" in result.stderr, line


@pytest.mark.parametrize("second", [["--n", "7"], ["--n=7"]])
def test_the_refusal_names_both_values(ran, second):
    result = CliRunner().invoke(cli, ["check", "--n", "4", "bracha.rbp", *second, "--fault", "byzantine:2"])
    assert "--n is given more than once, as '4' and '7'" in result.stderr


def test_a_repeat_that_drops_nothing_is_taken(ran):
    line = "search --n 4 --n 4 --json --json --fault crash:1 --fault crash:2 --label --n"
    assert CliRunner().invoke(cli, line).exit_code == 0
    assert (ran[-1]["n"], ran[-1]["faults"], ran[-1]["label"]) == (4, ("crash:1", "crash:2"), "--n")


@pytest.mark.parametrize("given", [[], ["--data", "my data"], ["--socket=mine", "--keys", "k"]])
def test_an_argument_of_a_start_script_replaces_its_default(tmp_path, ran, given):
    """The scripts that earlier releases have put on the devices give the same line."""
    script = Environment(loader=PackageLoader("rbfoundry.fleet")).get_template("start.j2").render()
    (tmp_path / "start").write_text(script)
    (tmp_path / "rbfoundry").write_text('#!/bin/sh\nprintf "%s\\n" "$@"\n')
    (tmp_path / "rbfoundry").chmod(0o755)
    variables = {"PATH": f"{tmp_path}:/usr/bin:/bin", "STATE_DIRECTORY": "a b", "RUNTIME_DIRECTORY": "c d"}
    words = check_output(["sh", tmp_path / "start", *given], env=variables, text=True).splitlines()
    assert CliRunner().invoke(cli, words).exit_code == 0
    assert str(ran[-1]["data"]) == ("my data" if "--data" in given else "a b/data")
    assert str(ran[-1]["socket"]) == ("mine" if "--socket=mine" in given else "c d/socket")


def test_an_option_before_a_subcommand_is_not_dropped(ran, monkeypatch):
    monkeypatch.setitem(cli.commands, "chaos", chaos)
    result = CliRunner().invoke(cli, "chaos --json check history")
    assert result.exit_code == 2 and "--json does not apply to `check`" in result.stderr


@pytest.mark.parametrize(
    "before", ["x/protocol.bundle x/group.json --keys x/member.keys --data x/data", "b g"]
)
def test_only_a_start_scripts_own_options_may_be_replaced(ran, before):
    result = CliRunner().invoke(cli, f"node {before} --data one/data --data two")
    assert result.exit_code == 2 and "'one/data' and 'two'" in result.stderr


@pytest.mark.parametrize(
    ("field", "read"),
    [("plans", files.read_plan_file), ("trace", lambda path: files._failed_check(path).__enter__())],
)
def test_a_saved_file_may_not_give_a_field_twice(tmp_path, field, read):
    (path := tmp_path / "saved.json").write_text(f'{{"{field}": [], "{field}": []}}')
    with pytest.raises(InputError, match=f"saved.json.*'{field}' is given twice"):
        read(path)
