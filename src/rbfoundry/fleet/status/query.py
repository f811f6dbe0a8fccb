"""Asks one controller. What comes back is signed by that controller's key, and is no more than its word."""

import asyncio
import errno
import os
from typing import NamedTuple

import msgspec

from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.channel import ANOTHER_GROUP, Channel, Owner
from rbfoundry.controller.keys import Keys
from rbfoundry.controller.queries import MAX_REPORT_BYTES, MONITOR, Report
from rbfoundry.system import names

_RETRY_SECONDS = 0.25
_HANGS_UP = "hangs up without an answer"


class Answer(NamedTuple):
    problem: str = ""  # why there is no report
    key: bytes = b""  # that the other side has proved to hold
    newest: int = 0  # the number of its newest certificate, as it says
    certificates: tuple[bytes, ...] = ()  # unchecked
    report: Report | None = None
    digest: bytes = b""  # of its newest certificate, as it says

    @property
    def is_stranger(self) -> bool:
        return ANOTHER_GROUP in self.problem


class _Caller(Owner):
    def __init__(self, key: Keys, group: bytes, after: int) -> None:
        super().__init__(key, group)
        self.name, self.answer, self._after = MONITOR, Answer(), after

    def newest_certificate(self) -> int:
        return self._after

    def on_certificates(self, channel: Channel, certificates: list[bytes]) -> None:
        self.answer = self.answer._replace(certificates=tuple(certificates))

    def admits(self, channel: Channel) -> bool:
        self.answer = self.answer._replace(
            key=channel.peer_key, newest=channel.peer_certificate, digest=channel.peer_digest
        )
        return True

    def on_frame(self, channel: Channel, frame: bytes) -> None:
        try:
            self.answer = self.answer._replace(report=msgspec.msgpack.decode(frame, type=Report))
        except (ValueError, msgspec.DecodeError, RecursionError):
            self.answer = self.answer._replace(problem="gives an answer that cannot be read")
        channel.close()

    def on_refused(self, channel: Channel, reason: str) -> None:
        problem = (
            "does not accept this status key" if self.answer.key else f"gives no valid answer ({reason})"
        )
        self.answer = self.answer._replace(problem=problem)


async def ask(key: Keys, group: bytes, name: str, address: str, after: int, due: float) -> Answer:
    """Also fetches the certificates with numbers past `after`, for which a replaced key will do."""
    loop, (host, port) = asyncio.get_running_loop(), split_address(address)

    async def attempt(place: str) -> Answer:
        caller = _Caller(key, group, after)
        channel = Channel(caller, name, MAX_REPORT_BYTES)
        try:
            await loop.create_connection(lambda: channel, place, port)
            await channel.closed.wait()
        finally:
            channel.close()
        return caller.answer

    problem = "does not answer in time"
    try:
        async with asyncio.timeout_at(due):
            while not ((answer := await names.connect(host, attempt)).key or answer.problem):
                problem = _HANGS_UP  # as it does when it has had too many queries
                await asyncio.sleep(_RETRY_SECONDS)
    except TimeoutError:
        return Answer(problem)
    except (OSError, UnicodeError) as error:
        number = getattr(error, "errno", 0)
        return Answer(f"does not answer ({os.strerror(number) if number in errno.errorcode else error})")
    return answer if answer.report else answer._replace(problem=answer.problem or _HANGS_UP)
