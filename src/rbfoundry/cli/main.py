"""Lists the commands, loads only the one that runs, and reports bad input."""

import io
import os
import sys
from contextlib import suppress
from copy import copy
from importlib import import_module
from typing import NoReturn

import click

from rbfoundry.core.errors import ClusterStopped, InputError

FAILED = 1
BAD_INPUT = 2
INTERRUPTED = 130

# The summaries are here, since loading every command for its own would make `--help` take half a second.
# Each section is a folder of `commands`, with its title.
_SECTIONS = {
    ("protocols", "Find and check protocols"): {
        "search": "Find proven protocols within a message budget.",
        "fleet": "Answer every group of a CSV or xlsx inventory, and roll the answers out.",
        "study": "Compare variants of groups on networks, and find the cheapest changes.",
        "atlas": "Show the protocol store: the best protocols known, and their lower bounds.",
        "check": "Check protocol files against every run and every placement of faults.",
        "replay": "Replay a counterexample, and tell it as a story.",
        "show": "Show a saved protocol, its verdict and its evidence.",
        "export": "Write a protocol's evidence, its rules as JSON and conformance traces.",
        "console": "Print a link that opens the web console and signs you in.",
        "login": "Remember your token for a cluster.",
    },
    ("requests", "Requests that you do not wait for"): {
        "submit": "Submit a request without waiting, and print its id.",
        "requests": "List requests, newest first.",
        "follow": "Watch a request until it is answered.",
        "fetch": "Print a request's answer, without waiting.",
        "checks": "List the cluster's checks, newest first.",
        "cancel": "Cancel a request or any other task.",
    },
    ("controllers", "Controllers"): {
        "live": "Run a protocol on real processes, with faults injected.",
        "keys": "Sign a group's first epoch or its next, and make its members' keys.",
        "enrol": "Make a member's key on its own device.",
        "archive": "Gather a stopped group's history, to upgrade it from 0.7.0 or earlier.",
        "bundle": "Prove a protocol and sign it for controllers.",
        "passphrase": "Set or change a signing key's passphrase.",
        "node": "Run one controller of a group.",
        "send": "Broadcast through a running controller.",
        "receive": "Print a running controller's events.",
        "health": "Show a running controller's view of its group.",
        "attest": "End a restarted controller's wait for absent peers.",
        "live-host": "Run nodes for `live --host` on this machine.",
    },
    ("cluster", "Run a cluster"): {
        "up": "Start a whole cluster on this machine.",
        "down": "Stop the local cluster.",
        "status": "Show the replicas, coordinators, workers, learner, counts and alarms.",
        "token": "Make or revoke an engineer's token.",
        "audit": "Replay every saved trace, and re-check every verified protocol.",
        "withdraw": "Take what a build decided out of answers, for good.",
        "ledger": "Format, inspect, attest, back up or restore the ledger, or move a replica.",
        "train": "Train a library of shapes for the search on networks.",
    },
    ("services", "Run one service of a cluster"): {
        "credentials": "Make a cluster's TLS credentials.",
        "replica": "Run one replica of the ledger.",
        "coordinator": "Run one coordinator.",
        "learner": "Run the learner, which trains the search on saved verdicts.",
        "worker": "Run workers, which search, check, audit and do live runs.",
    },
}
_FOLDERS = {name: folder for (folder, _), section in _SECTIONS.items() for name in section}


def _fail(error: BaseException, code: int, reason: str | None = None) -> NoReturn:
    """Notes on the error name the work that the command leaves open."""
    if not isinstance(error, KeyboardInterrupt):
        click.echo(f"error: {reason or error}", err=True)
    for note in getattr(error, "__notes__", ()):
        click.echo(note, err=True)
    sys.exit(code)


def _give_up_unwritten_output() -> None:
    """Or Python would try it again at the exit, and end with 120."""
    try:
        sys.stdout.flush()
    except OSError:
        with suppress(OSError):
            sys.stdout.close()


def _load(name: str) -> click.Command:
    module = import_module(f"rbfoundry.cli.commands.{_FOLDERS[name]}.{name.replace('-', '_')}")
    command: click.Command = module.command
    return command


def _refuse_dropped_options(command: click.Command, words: list[str]) -> None:
    """Left to itself, click keeps an option's last value, and the result would seem to cover them all.

    Nor does it pass a group's options on to a subcommand.
    """
    context = click.Context(command, resilient_parsing=True)  # The real parse reports any other mistake.
    find = getattr(command, "get_command", lambda _context, _name: None)
    if words and (subcommand := find(context, words[0])):
        _refuse_dropped_options(subcommand, words[1:])
        return
    single = {
        option.name: copy(option)
        for option in command.params
        if isinstance(option, click.Option) and not option.multiple
    }
    for option in single.values():
        option.multiple = True
    collector = click.Command(None, params=[single.get(param.name, param) for param in command.params])
    given, rest, _ = collector.make_parser(context).parse_args(list(words))
    if isinstance(command, click.Group) and given and rest and find(context, rest[0]):
        raise InputError(f"{words[0]} does not apply to `{rest[0]}`: give that command's options after it")
    for name, option in single.items():
        first, *others = given.get(name or "") or [None]
        if others := [value for value in others if value != first]:
            spelling = "/".join(option.opts[:1] + option.secondary_opts[:1])
            raise InputError(
                f"{spelling} is given more than once, as {first!r} and {others[0]!r}, but takes one value: "
                "leave one out, or run the command once for each"
            )


def _without_defaults(words: list[str]) -> list[str]:
    """A rollout's `start` script gives `node` its defaults first, for the caller's arguments to replace."""
    names = [os.path.basename(word) for word in words[:8]]
    if names[:6] != ["protocol.bundle", "group.json", "--keys", "member.keys", "--data", "data"]:
        return words
    return words[8:] if names[6:] == ["--socket", "socket"] else words[6:]


class _Commands(click.Group):
    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        name, command, words = super().resolve_command(ctx, args)
        if command and not ctx.resilient_parsing:
            _refuse_dropped_options(command, _without_defaults(words) if name == "node" else words)
        return name, command, words

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_FOLDERS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        return _load(cmd_name) if cmd_name in _FOLDERS else self.commands.get(cmd_name)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for (_, title), summaries in _SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl([(f"{name:11}", summary) for name, summary in summaries.items()])

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except InputError as error:
            _fail(error, FAILED if isinstance(error, ClusterStopped) else BAD_INPUT)
        except click.UsageError:
            raise  # click adds the usage to it
        except click.ClickException as error:
            _fail(error, error.exit_code, error.format_message())
        except BrokenPipeError:
            raise  # click ends quietly on it
        except OSError as error:  # such as a full disk
            _give_up_unwritten_output()
            _fail(error, FAILED)
        except KeyboardInterrupt as interrupt:
            _fail(interrupt, INTERRUPTED)


@click.group(
    cls=_Commands, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110}
)
@click.version_option(package_name="rbfoundry")
def cli() -> None:
    """Discover reliable broadcast protocols, prove them, and run them on real nodes."""
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.encoding != "utf-8":
        sys.stdout.reconfigure(errors="backslashreplace")  # The terminal may lack a letter of a name.
