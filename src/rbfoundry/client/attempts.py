"""One attempt at a call: what is sent, and what can come of it."""

from typing import NamedTuple, TypeVar

Error = TypeVar("Error", bound=BaseException)
_KINDS = {"requests": "request", "batches": "batch", "checks": "check", "audits": "audit"}


def name_open_work(error: BaseException, kind: str, name: str) -> None:
    note = f"{kind.title()} {name} may still be open: `rbfoundry cancel {name}` ends it."
    if note not in getattr(error, "__notes__", ()):
        error.add_note(note)


class Call(NamedTuple):
    """`wait` is how long the coordinator was asked to hold its reply.

    If it `may_stop_short`, a listing may end early, and say where to go on.
    """

    method: str
    target: str
    body: bytes | None = None
    wait: float = 0
    may_stop_short: bool = False

    @property
    def submits(self) -> bool:
        return self.method == "PUT"

    def named_in(self, error: Error) -> Error:
        """The error, with a note that names the work that this call submits, if it submits any."""
        kind, _, name = self.target.partition("?")[0].removeprefix("/api/v1/").partition("/")
        if self.submits and kind in _KINDS:
            name_open_work(error, _KINDS[kind], name)
        return error


class Reply(NamedTuple):
    """A proxy may end a reply by closing the connection. Then HTTP cannot tell whether it `is_whole`.

    Only a proxy sends `retry_after`, the seconds for which it wants no call. A coordinator may say
    which one to `ask_next`.
    """

    status: int
    body: bytes
    is_whole: bool
    go_on_before: str | None = None
    retry_after: float | None = None
    ask_next: str | None = None


class Failure(NamedTuple):
    """No reply came, and the call may or may not have run.

    It has not if `nobody_listens`, which means that no coordinator is there, or if the address `is_foreign`.
    """

    cause: str
    nobody_listens: bool = False
    is_foreign: bool = False
