"""Lists the commands, loads only the one that runs, and reports bad input."""

import sys
from importlib import import_module
from typing import NoReturn

import click

from rbfoundry.core.errors import InputError

FAILED = 1
BAD_INPUT = 2
INTERRUPTED = 130

_SECTIONS = {
    "Find and check protocols": "search fleet check replay show export console login",
    "Requests that you do not wait for": "submit requests follow fetch cancel",
    "Controllers": "live keys bundle node live-host",
    "Run a cluster": "up down status token audit withdraw ledger chaos",
    "Run one role of a cluster": "credentials replica coordinator learner worker",
}


def _fail(reason: object, code: int) -> NoReturn:
    click.echo(f"error: {reason}", err=True)
    sys.exit(code)


def _load(name: str) -> click.Command:
    command: click.Command = import_module(f"rbfoundry.cli.commands.{name.replace('-', '_')}").command
    return command


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return " ".join(_SECTIONS.values()).split()

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        return _load(cmd_name) if cmd_name in self.list_commands(ctx) else None

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, names in _SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl(
                    [(f"{name:11}", _load(name).get_short_help_str(200)) for name in names.split()]
                )

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except InputError as error:
            _fail(error, BAD_INPUT)
        except click.UsageError:
            raise  # click adds the usage to it
        except click.ClickException as error:
            _fail(error.format_message(), error.exit_code)
        except BrokenPipeError:
            raise  # click ends quietly on it
        except OSError as error:  # such as a full disk
            _fail(error, FAILED)
        except KeyboardInterrupt:
            sys.exit(INTERRUPTED)


@click.group(
    cls=_Commands, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110}
)
@click.version_option(package_name="rbfoundry")
def cli() -> None:
    """Discover reliable broadcast protocols, prove them, and confirm them on real nodes."""
