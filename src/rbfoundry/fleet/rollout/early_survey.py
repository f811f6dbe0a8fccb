"""Asks the controllers while a dry run does its other work, since a silent one takes seconds to give up on.

It guesses what the dry run will ask. An answer is used only for that very question, so a wrong guess costs
time and nothing else. A run that signs does not use this: it asks last, just before it writes.

The asking has a process of its own. A thread would wait for the interpreter's lock, and so use up the time
that the controllers get to answer.
"""

import os
import signal
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import cache, partial
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.upgrade.groups import is_current
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.orders import Orders, orders_for
from rbfoundry.fleet.rollout.records import record_of
from rbfoundry.fleet.status.credential import key_for
from rbfoundry.fleet.status.objections import Ask, Heard, hear
from rbfoundry.system.processes import Child, fork


@contextmanager
def asking_early(folder: Path, options: Mapping[str, Any]) -> Iterator[Ask]:
    """Yields a function to call in place of `hear`. Enter it before starting any thread.

    `options` are those of `orders_for`.
    """
    reader, writer = Pipe(duplex=False)
    with reader:
        with writer:
            child = fork(Child("survey", partial(_ask_ordered, folder, options, writer), [writer.fileno()]))
        try:
            yield partial(_ask_the_rest, cache(reader.recv), cache(reader.recv))
        finally:
            with suppress(ProcessLookupError, ChildProcessError):
                os.kill(child, signal.SIGKILL)
                os.waitpid(child, 0)


def _question(group: Group, key: Keys) -> tuple[object, ...]:
    return group.certificate.digest, *(one.address for one in group.members), key.public


def _ask_ordered(folder: Path, options: Mapping[str, Any], writer: Connection) -> None:
    """Sends its questions, and then their answers. The dry run itself names any bad option or file.

    A thread sends them, since a large fleet's questions fill the pipe, which the dry run reads last.
    """
    with suppress(InputError, OSError), ThreadPoolExecutor(1) as sender:
        names, key = epochs.groups_in(folder), key_for(folder)
        if not isinstance(key, Keys):  # It is locked, and only the dry run itself may ask for the passphrase.
            return
        groups = list(_ordered(folder, orders_for(names, names, **options)))
        sender.submit(writer.send, {_question(group, key) for group in groups})
        sender.submit(writer.send, hear(groups, key))


def _ordered(folder: Path, orders: Mapping[str, Orders]) -> Iterator[Group]:
    for name, own in orders.items():
        with suppress(InputError):
            written = epochs.epochs_of(folder, name)
            if written and is_current(group := epochs.roster_of(written[-1])) and group.name == name:
                goes_on = own.continue_keys and record_of(folder, group).keys_due
                if goes_on or replace(own, continue_keys=False, upgrade=False) != Orders():
                    yield group


def _ask_the_rest(
    questions: Callable[[], set[object]],
    answers: Callable[[], dict[str, Heard]],
    groups: Sequence[Group],
    key: Keys,
) -> dict[str, Heard]:
    try:
        early = {group.name for group in groups if _question(group, key) in questions()}
        late = hear([one for one in groups if one.name not in early], key)
        return late | {name: heard for name, heard in answers().items() if name in early}
    except (EOFError, OSError):  # The process was killed.
        return hear(groups, key)
