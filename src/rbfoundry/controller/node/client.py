"""Talks to a running node through its Unix socket. Needs no event loop, and may be shared by threads."""

import os
import select
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Generator, Iterable, Iterator
from contextlib import contextmanager, suppress
from queue import SimpleQueue

from msgspec.structs import replace

from rbfoundry.controller.config import check_payload, check_reader_name
from rbfoundry.controller.events import Event, Health, NotConfirmed
from rbfoundry.controller.node import messages
from rbfoundry.controller.node.connection import Subscription, dial, receive, replies, write
from rbfoundry.controller.node.input import LOOK_SECONDS, PIECE, Input, whole_lines
from rbfoundry.controller.node.messages import Accepted, Answer, Confirmed, Refused, Request, Send
from rbfoundry.core.errors import InputError

_AHEAD_BYTES = 256 << 10  # of requests that are encoded and not yet written


class NodeClient:
    """Each call has a connection of its own, so none waits for another, and the node may restart in between.

    A call raises `ConnectionError` if the node is not running or stops, and `TimeoutError` if it owes an
    answer and says nothing for `timeout` seconds. An unanswered payload may or may not have been broadcast.
    """

    def __init__(self, path: str | os.PathLike[str], *, timeout: float | None = None) -> None:
        self._path, self._timeout = os.fspath(path), timeout

    def send(
        self, payload: bytes, *, urgent: bool = False, expires_in: float | None = None, confirm: bool = False
    ) -> str:
        """Broadcast, and return the id once the node has it on disk, or with `confirm` once a quorum has.

        Raises `InputError` if the node refuses it, and its subclass `NotConfirmed` if it cannot confirm it.
        """
        request = _send(payload, urgent, expires_in, confirm, time.time())
        with self._connect() as connection:
            write(connection, request)
            for reply in replies(connection):
                if isinstance(reply, Refused):
                    raise InputError(reply.error)
                if isinstance(reply, messages.Unconfirmed):
                    raise NotConfirmed.because(reply.error)
                if isinstance(reply, Confirmed if confirm else Accepted):
                    return reply.id
        raise self._lost()

    def send_all(
        self,
        payloads: Iterable[bytes],
        *,
        urgent: bool = False,
        expires_in: float | None = None,
        confirm: bool = False,
    ) -> Generator[Answer, None, None]:
        """Broadcast many in order, and yield the answers. Nothing is sent until the first is asked for.

        A collection's payloads all have that time, and go out together until the generator is closed. Later
        calls outrank them all. An iterator may block, so its next payload is taken only when the last is
        answered, and nothing is taken that this call cannot send. If the node fails, the error's `unanswered`
        lists the payloads that it has not answered.
        """
        if (confirm or expires_in is not None) and not isinstance(payloads, Collection):
            raise InputError(
                "an iterator hides how long a payload has waited in it, and no confirmation can be yielded "
                "while it blocks: for `expires_in` or `confirm`, pass a list, or call `send` for each payload"
            )
        lines = 0
        made = time.time() if isinstance(payloads, Collection) else None
        for some in [payloads] if isinstance(payloads, Collection) else ([one] for one in payloads):
            exchange = _Exchange(urgent, expires_in, confirm, self._timeout, lines)
            exchange.waiting += ((payload, made) for payload in some)
            lines += len(some)
            with exchange.telling_the_rest(), self._connect() as connection:
                yield from exchange.finish_apart(connection) if len(some) > 1 else exchange.finish(connection)

    def send_lines(
        self,
        descriptor: int,
        decode: Callable[[bytes], bytes] = bytes,
        *,
        urgent: bool = False,
        expires_in: float | None = None,
        confirm: bool = False,
    ) -> Generator[Answer, None, None]:
        """Like `send_all`, for an open file or pipe. A line has its earliest possible time."""
        source, exchange = Input(descriptor), _Exchange(urgent, expires_in, confirm, self._timeout)
        is_piece = exchange.begins_inside_a_line = source.open(time.time())
        arrivals, reads, failure = source.arrivals, whole_lines(descriptor, source.read), None
        with self._connect() as connection:
            while True:
                yield from exchange.step(connection, descriptor)
                arrivals.look()
                if exchange.has_room and select.select([descriptor], [], [], 0)[0]:
                    try:
                        for line in next(reads):
                            exchange.waiting.append(
                                (line if is_piece else decode(line), arrivals.of_next_line())
                            )
                            is_piece = False
                    except (StopIteration, InputError) as end:
                        failure = end if isinstance(end, InputError) else None
                        break
            yield from exchange.finish(connection)
        if failure:
            raise failure

    def follow(self, after: int | None = None, *, reader: str | None = None) -> Generator[Event, None, None]:
        """The node's events after a position, or after the last that the named `reader` has finished.

        Asking for the next event finishes the one before. A new reader of a name makes the old one raise
        `Superseded`. With neither argument, the whole history comes first, as `Replayed`.
        """
        with self.subscribe(after, reader=reader) as subscription:
            while True:
                yield (event := subscription.take())
                subscription.finish(event.position)

    @contextmanager
    def subscribe(self, after: int | None, *, reader: str | None) -> Iterator[Subscription]:
        """Like `follow`, for a caller that finishes the events itself."""
        if reader is not None:
            check_reader_name(reader)
        with self._connect() as connection:
            yield Subscription(connection, self._path, after, reader)

    def health(self) -> Health:
        return self._ask_health(messages.AskHealth())

    def attest(self) -> Health:
        """As `Controller.attest`."""
        return self._ask_health(messages.Attest())

    def _ask_health(self, request: Request) -> Health:
        with self._connect() as connection:
            write(connection, request)
            if isinstance(reply := next(replies(connection), None), Health):
                return reply
        raise self._lost()

    @contextmanager
    def _connect(self) -> Iterator[socket.socket]:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(self._timeout)
            try:
                dial(connection, self._path)
            except OSError as error:
                raise ConnectionError(
                    f"{self._path}: cannot reach a node: {error.strerror or error}"
                ) from None
            try:
                yield connection
            except TimeoutError:
                raise TimeoutError(f"{self._path}: no answer came for {self._timeout:g} seconds") from None
            except EOFError:
                raise self._lost() from None

    def _lost(self) -> ConnectionError:
        return ConnectionError(f"{self._path}: the node has stopped")


class _Exchange:
    """Payloads and their answers on one connection. It writes and reads in turn."""

    def __init__(
        self, urgent: bool, expires_in: float | None, confirm: bool, timeout: float | None, lines: int = 0
    ) -> None:
        self.waiting: deque[tuple[bytes, float | None]] = deque()  # each with its time, if that is known
        self._expires_in = None if expires_in is None else messages.checked_expiry(expires_in)
        self._urgent, self._confirm, self._timeout = urgent, confirm, timeout
        self._lines, self._requests, self._unconfirmed = lines, 0, 0
        self._unanswered: dict[int, tuple[int, bytes]] = {}  # lines and payloads, by request
        self._unwritten, self._unread = bytearray(), bytearray()
        self._silent_seconds, self.begins_inside_a_line, self._is_list = 0.0, False, False

    @property
    def is_busy(self) -> bool:
        return bool(self.waiting or self._unanswered or self._unconfirmed)

    @property
    def has_room(self) -> bool:
        return not (self.waiting or self._unwritten)

    @contextmanager
    def telling_the_rest(self) -> Iterator[None]:
        try:
            yield
        except (OSError, InputError) as error:
            sent = [payload for _, payload in self._unanswered.values()]
            vars(error)["unanswered"] = sent + [payload for payload, _ in self.waiting]
            raise

    def finish(self, connection: socket.socket) -> Iterator[Answer]:
        while self.is_busy:
            yield from self.step(connection)
            if self._is_list and self.has_room:
                self._is_list = False
                with suppress(OSError):
                    connection.shutdown(socket.SHUT_WR)  # It may have announced payloads that it has refused.

    def finish_apart(self, connection: socket.socket) -> Iterator[Answer]:
        """Sends a list from a thread, since later calls wait for it, and may be the caller's next step.

        Only an answer from the node shows that the list has its place, so none is yielded before that.
        """
        answers: SimpleQueue[Answer | Exception | None] = SimpleQueue()

        def exchange(own: socket.socket) -> None:
            held: deque[Answer | Exception] = deque()
            try:
                with own:
                    for answer in self.finish(own):
                        held.append(answer)
                        while held and len(self._unanswered) < self._requests:
                            answers.put(held.popleft())
            except Exception as error:
                held.append(error)
            for each in *held, None:
                answers.put(each)

        self._is_list = True
        try:
            threading.Thread(target=exchange, args=[connection.dup()], daemon=True).start()
            while (answer := answers.get()) is not None:
                if isinstance(answer, Exception):
                    raise answer
                yield answer
        finally:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def step(self, connection: socket.socket, source: int | None = None) -> Iterator[Answer]:
        """Wait for the node, but only briefly if there is a `source` of more payloads."""
        yield from self._encode()
        poll, began, patience = select.poll(), time.monotonic(), self._timeout if self.is_busy else 0
        poll.register(connection, select.POLLIN | select.POLLOUT * bool(self._unwritten))
        if source is not None:
            patience = LOOK_SECONDS
            if self.has_room:
                poll.register(source, select.POLLIN)
        ready = dict(poll.poll(None if patience is None else 1000 * min(patience, 3600))).get(
            connection.fileno(), 0
        )
        is_silent = self.is_busy and not ready
        self._silent_seconds = self._silent_seconds + time.monotonic() - began if is_silent else 0
        if is_silent and self._timeout is not None and self._silent_seconds >= self._timeout:
            raise TimeoutError
        if ready & select.POLLOUT:
            with suppress(BrokenPipeError, ConnectionResetError, BlockingIOError):  # Reading shows why.
                del self._unwritten[: connection.send(self._unwritten, socket.MSG_DONTWAIT)]
        if ready & ~select.POLLOUT:
            for reply in receive(connection, self._unread):
                if isinstance(reply, Answer):
                    yield self._count(reply)

    def _encode(self) -> Iterator[Refused]:
        while self.waiting and len(self._unwritten) < _AHEAD_BYTES:
            payload, made = self.waiting.popleft()
            self._lines += 1
            try:
                if self.begins_inside_a_line and self._lines == 1:
                    raise InputError(PIECE)
                if made is None and self._expires_in is not None:
                    raise InputError(messages.UNDATED)
                request = _send(payload, self._urgent, self._expires_in, self._confirm, made)
            except InputError as error:
                yield Refused(self._lines, str(error))
            else:
                request.more = len(self.waiting) if self._is_list and not self._requests else 0
                self._requests += 1
                self._unanswered[self._requests] = self._lines, payload
                self._unwritten += messages.prefixed(messages.encode(request))

    def _count(self, answer: Answer) -> Answer:
        if not isinstance(answer, Accepted | Refused):
            self._unconfirmed -= 1
            return answer
        self._unconfirmed += bool(self._confirm) and isinstance(answer, Accepted)
        return replace(answer, line=self._unanswered.pop(answer.line)[0])


def _send(payload: bytes, urgent: bool, expires_in: float | None, confirm: bool, made: float | None) -> Send:
    check_payload(payload)
    seconds = None if expires_in is None else messages.checked_expiry(expires_in)  # JSON makes null of nan
    return Send(None, bytes(memoryview(payload)), bool(urgent), seconds, bool(confirm), made, made is None)
