"""Cancels the work that an interrupted command asked for, and names what it could not."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from rbfoundry import api
from rbfoundry.client.attempts import name_open_work
from rbfoundry.client.calls import Client
from rbfoundry.core.errors import InputError

LEAVING_SECONDS = 5.0
"""Enough for a command's own cluster to start."""


class Asked(NamedTuple):
    """Work that is open, or whose submit is under way."""

    question: api.Question | api.CheckQuestion
    is_acknowledged: bool


@contextmanager
def cancelling(
    client: Client, on_cancelled: Callable[[api.Request], None] = lambda request: None
) -> Iterator[dict[str, Asked]]:
    """Yields a table to keep by id. On Ctrl-C all in it is cancelled. Notes on any error name the rest."""
    asked: dict[str, Asked] = {}
    try:
        yield asked
    except KeyboardInterrupt as interrupt:
        with suppress(KeyboardInterrupt):
            _cancel(client, asked, on_cancelled)
        _name(asked, interrupt)
        raise
    except InputError as error:  # A submit that was refused saved nothing, unless the client has named it.
        _name({name: work for name, work in asked.items() if work.is_acknowledged}, error)
        raise
    except Exception as error:
        _name(asked, error)
        raise


def _cancel(client: Client, asked: dict[str, Asked], on_cancelled: Callable[[api.Request], None]) -> None:
    client.patience = LEAVING_SECONDS
    # The last one may be unacknowledged, and only now is there a chance to tell its coordinator.
    for name, (question, is_acknowledged) in reversed(list(asked.items())):
        is_request = isinstance(question, api.Question)
        try:
            if not is_acknowledged:  # The cancel must not overtake it, so it is saved for certain first.
                if isinstance(question, api.Question):
                    client.submit(question, name)
                else:
                    client.submit_check(question, name)
        except (api.Unavailable, InputError):
            client.patience = 0
        try:
            if is_request:
                on_cancelled(client.cancel(name))
            else:
                client.cancel_check(name)
            del asked[name]
        except api.Unavailable:
            return
        except InputError:
            continue


def _name(asked: dict[str, Asked], error: BaseException) -> None:
    for name, (question, _) in asked.items():
        name_open_work(error, "request" if isinstance(question, api.Question) else "check", name)
