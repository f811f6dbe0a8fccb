"""One attempt at a call: what is sent, and what can come of it."""

from typing import NamedTuple


class Call(NamedTuple):
    """`wait` is how long the coordinator was asked to hold its reply.

    If it `may_stop_short`, a listing may end early, and say where to go on.
    """

    method: str
    target: str
    body: bytes | None = None
    wait: float = 0
    may_stop_short: bool = False


class Reply(NamedTuple):
    """A proxy may end a reply by closing the connection. Then HTTP cannot tell whether it `is_whole`."""

    status: int
    body: bytes
    is_whole: bool
    go_on_before: str | None = None


class Failure(NamedTuple):
    """No reply came, and the call may or may not have run.

    It has not if `nobody_listens`, which means that no coordinator is there, or if the address `is_foreign`.
    """

    cause: str
    nobody_listens: bool = False
    is_foreign: bool = False
