"""Asks the controllers while a dry run does its other work, since a silent one takes seconds to give up on.

It guesses what the dry run will ask. An answer is used only for that very question, so a wrong guess costs
time and nothing else. A run that signs does not use this: it asks last, just before it writes.

The asking has a process of its own. A thread would wait for the interpreter's lock, and so use up the time
that the controllers get to answer.
"""

import os
import signal
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from rbfoundry.controller.group import Group, Keys
from rbfoundry.core.errors import InputError
from rbfoundry.fleet import epochs
from rbfoundry.fleet.orders import Orders, orders_for
from rbfoundry.fleet.records import record_of
from rbfoundry.fleet.status.credential import key_for
from rbfoundry.fleet.status.objections import objections
from rbfoundry.system.processes import Child, fork

OnSilence = Callable[[list[str]], None]
Ask = Callable[[Sequence[Group], Keys, Collection[str], OnSilence], dict[str, str]]


@contextmanager
def asking_early(folder: Path, options: Mapping[str, Any]) -> Iterator[Ask]:
    """Yields a function to call once in place of `objections`. Enter it before starting any thread.

    `options` are those of `orders_for`.
    """
    reader, writer = Pipe(duplex=False)
    with reader:
        with writer:
            child = fork(Child("survey", partial(_ask_ordered, folder, options, writer), [writer.fileno()]))
        try:
            yield partial(_ask_the_rest, reader)
        finally:
            with suppress(ProcessLookupError, ChildProcessError):
                os.kill(child, signal.SIGKILL)
                os.waitpid(child, 0)


def _question(group: Group, key: Keys, all_up: Collection[str]) -> tuple[object, ...]:
    return group.certificate.digest, *(one.address for one in group.members), key.public, group.name in all_up


def _ask_ordered(folder: Path, options: Mapping[str, Any], writer: Connection) -> None:
    """Sends its questions, and then their answers. The dry run itself names any bad option or file.

    A thread sends them, since a large fleet's questions fill the pipe, which the dry run reads last.
    """
    with suppress(InputError, OSError), ThreadPoolExecutor(1) as sender:
        names, key, silent = epochs.groups_in(folder), key_for(folder), list[str]()
        groups, all_up = _ordered(folder, orders_for(names, names, **options))
        sender.submit(writer.send, {_question(group, key, all_up) for group in groups})
        sender.submit(writer.send, (objections(groups, key, all_up, silent.extend), silent))


def _ordered(folder: Path, orders: Mapping[str, Orders]) -> tuple[list[Group], set[str]]:
    groups, all_up = [], set()
    for name, own in orders.items():
        with suppress(InputError):
            written = epochs.epochs_of(folder, name)
            if written and isinstance(group := epochs.roster_of(written[-1]), Group) and group.name == name:
                if own.needs_all_up(is_amid_renewal=bool(record_of(folder, group).keys_due)):
                    all_up.add(name)
                if name in all_up or replace(own, continue_keys=False, upgrade=False) != Orders():
                    groups.append(group)
    return groups, all_up


def _ask_the_rest(
    reader: Connection, groups: Sequence[Group], key: Keys, all_up: Collection[str], on_silence: OnSilence
) -> dict[str, str]:
    try:
        asked, silent = reader.recv(), list[str]()
        early = {group.name for group in groups if _question(group, key, all_up) in asked}
        found = objections([one for one in groups if one.name not in early], key, all_up, silent.extend)
        reasons, unheard = reader.recv()
    except (EOFError, OSError):  # The process was killed.
        return objections(groups, key, all_up, on_silence)
    silent += early.intersection(unheard)
    if silent:
        on_silence([group.name for group in groups if group.name in silent])
    return found | {name: why for name, why in reasons.items() if name in early}
