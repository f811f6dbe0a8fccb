"""One attempt at a call: what is sent, and what can come of it."""

from typing import NamedTuple


class Call(NamedTuple):
    """`wait` is how long the coordinator was asked to hold its reply."""

    method: str
    target: str
    body: bytes | None = None
    wait: float = 0


class Reply(NamedTuple):
    """A proxy may end a reply by closing the connection. Then HTTP cannot tell whether it `is_whole`."""

    status: int
    body: bytes
    is_whole: bool


class Failure(NamedTuple):
    """No reply came, and the call may or may not have run. If `nobody_listens`, no coordinator is there."""

    cause: str
    nobody_listens: bool = False
