"""Typed calls and one-way messages between processes, over mutual TLS.

Owns frames, calls, lazy connections and timeouts. Knows nothing of what is sent: payloads are MessagePack,
decoded by msgspec into a type that the receiver names, so nothing from the network is executed.
"""

import asyncio
import enum
import inspect
import itertools
import logging
import socket
import ssl
import struct
import traceback
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from functools import cache, partial
from typing import Any, NamedTuple, TypeVar, cast

import msgspec

from rbfoundry.access import why_untrusted
from rbfoundry.core.errors import InputError
from rbfoundry.net.credentials import Credentials, Role, role_of
from rbfoundry.net.layout import Address
from rbfoundry.system import names, timeouts
from rbfoundry.system.gate import Entrant, Gate, notice_silent_peer

MAX_FRAME_BYTES = 32 << 20
MAX_UNSENT_BYTES = 32 << 20
MAX_CORKED_BYTES = 16 << 10
PIECE_BYTES = 32 << 10
"""The buffer of TLS grows to the largest write, and its connection keeps that memory."""
MAX_CALLS_A_CONNECTION = 32768
"""A coordinator has one under way at the ledger for each engineer's call that waits."""
MAX_HANDSHAKES = 2048
"""More than a cluster's workers, which all connect at once after a failover and may be slow about it."""

_HEADER = struct.Struct("!IBQ")  # payload bytes, kind, call number
_decoder = cache(msgspec.msgpack.Decoder)
_log = logging.getLogger(__name__)

Reply = TypeVar("Reply")


def _is_news(record: logging.LogRecord) -> bool:
    """uvloop reports two ends of a handshake that was being given up anyway.

    It calls a reset overlooked. And if the handshake succeeds in that turn, it sends its last message on the
    socket that it has just closed.
    """
    _, error, trace = record.exc_info or (None, None, None)
    if isinstance(error, RuntimeError) and str(error).endswith("the handler is closed"):
        steps = [frame.f_code.co_name.rpartition(".")[2] for frame, _ in traceback.walk_tb(trace)]
        return steps[:2] != ["_do_read", "_process_outgoing"]
    is_reset = type(error) is ConnectionResetError
    return not (is_reset and record.getMessage().startswith("Future exception was never retrieved"))


logging.getLogger("asyncio").addFilter(_is_news)


class Unreachable(Exception):
    """No answer: no connection, a lost one, or a timeout. The call may or may not have run."""


class Refused(Exception):
    """The call was turned down, and sending it again will not help. A handler raises it to say why."""


class Droppable(NamedTuple):
    """A handler's work that is cancelled once its caller has stopped waiting, or has gone."""

    work: Awaitable[object]


class _Kind(enum.IntEnum):
    MESSAGE = 1
    CALL = 2
    """An empty one says that nobody waits any more for the call of that number."""
    REPLY = 3
    REFUSAL = 4


class _Frame(NamedTuple):
    kind: int
    number: int
    payload: bytes


def _framed(kind: _Kind, number: int, content: object) -> bytes:
    payload = msgspec.msgpack.encode(content)
    if len(payload) > MAX_FRAME_BYTES:
        raise Refused(f"a message of {len(payload)} bytes is over the limit of {MAX_FRAME_BYTES}")
    return _HEADER.pack(len(payload), kind, number) + payload


async def _read_frame(reader: asyncio.StreamReader, *kinds: _Kind) -> _Frame:
    size, kind, number = _HEADER.unpack(await reader.readexactly(_HEADER.size))
    if size > MAX_FRAME_BYTES or kind not in kinds:
        raise Refused(f"a frame of kind {kind} and {size} bytes is of the wrong kind or too large")
    return _Frame(kind, number, await reader.readexactly(size))


def _decoded(frame: _Frame, kind: Any) -> Any:
    try:
        return _decoder(kind).decode(frame.payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Refused(f"a message is malformed: {error}") from error


class _Outbox:
    """Frames on their way out of one connection. They wait here until it has a `writer`.

    The first frame of a turn of the loop leaves at once, and small ones after it share a write. With 32 calls
    at a time, that makes each five times cheaper.
    """

    def __init__(self, writer: asyncio.StreamWriter | None = None) -> None:
        self.writer, self._waiting, self._is_corked = writer, bytearray(), False

    @property
    def is_full(self) -> bool:
        unsent = self.writer.transport.get_write_buffer_size() if self.writer else len(self._waiting)
        return unsent > MAX_UNSENT_BYTES

    def put(self, frame: bytes) -> None:
        self._waiting += frame
        if not self._is_corked:
            asyncio.get_running_loop().call_soon(self.flush)
        if not self._is_corked or len(self._waiting) > MAX_CORKED_BYTES:
            self.flush(corked=True)

    def flush(self, corked: bool = False) -> None:
        self._is_corked = corked
        if self._waiting and self.writer and not self.writer.is_closing():
            frames, self._waiting = self._waiting, bytearray()
            for start in range(0, len(frames), PIECE_BYTES):
                self.writer.write(frames[start : start + PIECE_BYTES])

    def abort(self, reason: object = None) -> None:
        self.flush()
        if self.writer and reason:
            _log.warning("closing the connection with %s: %s", self.writer.get_extra_info("peername"), reason)
        if self.writer:
            self.writer.transport.abort()


@dataclass(eq=False)
class Peer:
    """The authenticated other end of one incoming connection."""

    role: Role
    is_connected: bool = True


class Server:
    """Serves one request type, usually a union of tagged structs, to peers that hold a certificate.

    `handler` returns the reply to a request, or an awaitable of it. That of a one-way message is dropped.
    """

    def __init__(
        self,
        credentials: Credentials,
        request_type: Any,
        handler: Callable[[Any, Peer], object],
        on_disconnect: Callable[[Peer], None] = lambda peer: None,
    ) -> None:
        self._credentials, self._handler, self._on_disconnect = credentials, handler, on_disconnect
        self._request_type = request_type
        self._tasks: set[asyncio.Task[None]] = set()
        self._gate: Gate | None = None

    async def start(self, listener: socket.socket) -> None:
        """Take over a socket made by `listen`."""
        self._gate = Gate(listener, self._protocol, self._credentials.server_context, MAX_HANDSHAKES)

    def close(self) -> None:
        """Stop listening, end every connection and cancel the handlers that are running."""
        if self._gate is not None:
            self._gate.close()
            self._gate = None
        for task in self._tasks:
            task.cancel()

    def _protocol(self) -> asyncio.Protocol:
        def opened(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            Entrant.of(writer.transport).sign_in()  # TLS has verified its certificate.
            self._spawn(self._serve(Peer(role_of(writer.get_extra_info("peercert"))), reader, writer))

        return asyncio.StreamReaderProtocol(asyncio.StreamReader(), opened)

    def _spawn(self, work: Coroutine[Any, Any, None]) -> "asyncio.Task[None]":
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task

    async def _serve(self, peer: Peer, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        running: set[asyncio.Task[None]] = set()
        droppable: dict[int, asyncio.Task[None]] = {}
        outbox = _Outbox(writer)

        def take(frame: _Frame) -> None:
            """No frame or reply outlasts this call, so an idle connection holds none."""
            if frame.kind == _Kind.CALL and not frame.payload:
                if abandoned := droppable.get(frame.number):
                    abandoned.cancel()
                return
            result, head = self._handle(frame, peer), frame._replace(payload=b"")
            work = result.work if isinstance(result, Droppable) else result
            if not inspect.isawaitable(work):
                _reply(outbox, head, work)
                return
            running.add(task := self._spawn(_reply_later(outbox, head, work)))
            task.add_done_callback(running.discard)
            if work is not result:
                droppable[head.number] = task
                task.add_done_callback(partial(_forget, droppable, head.number, work))

        try:
            while len(running) <= MAX_CALLS_A_CONNECTION:
                await writer.drain()  # A peer that takes no replies gets to send no more calls.
                take(await _read_frame(reader, _Kind.MESSAGE, _Kind.CALL))
            raise Refused(f"over {MAX_CALLS_A_CONNECTION} calls at once")
        except Refused as error:
            outbox.abort(error)
        except (EOFError, OSError):
            pass
        finally:
            outbox.abort()
            peer.is_connected = False
            for task in droppable.values():
                task.cancel()
            # Not before the handlers of its last frames have started.
            asyncio.get_running_loop().call_soon(self._on_disconnect, peer)

    def _handle(self, frame: _Frame, peer: Peer) -> object:
        try:
            return self._handler(_decoded(frame, self._request_type), peer)
        except Exception as error:
            return error


def _forget(calls: dict[int, asyncio.Task[None]], number: int, work: object, _: object) -> None:
    calls.pop(number, None)
    if inspect.iscoroutine(work):
        work.close()  # It may have been dropped before it began.


async def _reply_later(outbox: _Outbox, frame: _Frame, pending: Awaitable[object]) -> None:
    try:
        result = await pending
    except Exception as error:
        result = error
    _reply(outbox, frame, result)


def _reply(outbox: _Outbox, frame: _Frame, result: object) -> None:
    """`result` is what the handler returned or raised."""
    if isinstance(result, Exception) and not isinstance(result, Refused | InputError):
        _log.error("a handler failed", exc_info=result)
        result = Refused(f"internal error: {result!r}") if frame.kind == _Kind.CALL else None
    if frame.kind == _Kind.MESSAGE:
        if isinstance(result, Exception):  # Its sender has no other way to hear of it.
            outbox.abort(result)
    elif isinstance(result, Exception):
        outbox.put(_framed(_Kind.REFUSAL, frame.number, str(result)[:4000]))
    else:
        try:
            outbox.put(_framed(_Kind.REPLY, frame.number, result))
        except Exception as error:  # It is too large, or cannot be encoded.
            _reply(outbox, frame, error)


class Channel:
    """The way to one server. It connects when first used, and again after a loss. Calls may overlap.

    A connection whose bytes are not taken for `silent_seconds` is given up. After a partition, a new one
    works sooner than one that TCP has been backing off on.
    """

    def __init__(
        self,
        address: Address,
        credentials: Credentials,
        server_role: Role,
        silent_seconds: int = timeouts.SILENT_PEER,
    ) -> None:
        self.address, self.credentials = address, credentials
        self._context, self._server_role = credentials.client_context, server_role
        self._connect_seconds, self._silent_seconds = timeouts.CONNECT, silent_seconds
        self._connection: asyncio.Task[None] | None = None
        self._outbox = _Outbox()
        self._calls: dict[int, asyncio.Future[_Frame | str]] = {}
        """Each gets its reply, or why there will be none."""
        self._numbers = itertools.count(1)
        self.distrust = ""
        """What was wrong with the server's certificate at the last attempt to connect, if anything."""
        self.is_refused = False
        """Whether the last attempt to connect that has ended found nothing listening."""

    async def call(self, request: object, reply_type: type[Reply] | Any, timeout: float | None) -> Reply:
        """Send a request once and return its reply. Raises Unreachable or Refused."""
        number = next(self._numbers)
        frame = _framed(_Kind.CALL, number, request)
        self._calls[number] = answered = asyncio.get_running_loop().create_future()
        try:
            async with asyncio.timeout(timeout):
                while not answered.done() and not self._write(frame):
                    await asyncio.sleep(0.01)
                answer = await answered
        except TimeoutError:
            answer = f"no answer in {timeout:g} s"
        finally:
            del self._calls[number]
            if answered.cancelled() and self._connection is not None:
                self._write(_HEADER.pack(0, _Kind.CALL, number))
        if isinstance(answer, str):
            raise Unreachable(f"{self.address}: {answer}")
        if answer.kind == _Kind.REFUSAL:
            raise Refused(_decoded(answer, str))
        return cast(Reply, _decoded(answer, reply_type))

    def send(self, message: object) -> None:
        """Send without waiting. The message is lost if the server is down or far behind."""
        self._write(_framed(_Kind.MESSAGE, 0, message))

    def close(self, problem: str = "the connection was lost") -> None:
        """End the connection and fail its calls. Using the channel again opens a new one."""
        if self._connection is not None:
            self._connection.cancel()
        self._outbox.abort()
        self._connection, self._outbox = None, _Outbox()
        for call in self._calls.values():
            if not call.done():
                call.set_result(problem)

    def _write(self, frame: bytes) -> bool:
        """Returns whether there was room for it."""
        self._connection = self._connection or asyncio.create_task(self._run())
        if has_room := not self._outbox.is_full:
            self._outbox.put(frame)
        return has_room

    async def _run(self) -> None:
        """One connection, from the attempt to open it until its loss."""
        outbox, problem = self._outbox, "the connection was lost"
        try:
            reader, outbox.writer = await self._connect()
            self.is_refused = False
            outbox.flush()
            while True:
                self._answer(await _read_frame(reader, _Kind.REPLY, _Kind.REFUSAL))
        except Unreachable as error:
            problem, self.is_refused = str(error), isinstance(error.__context__, ConnectionRefusedError)
        except (EOFError, OSError, Refused):
            pass
        finally:
            if outbox is self._outbox:  # Otherwise it was closed, and may have a successor already.
                self.close(problem)

    def _answer(self, frame: _Frame) -> None:
        if (call := self._calls.get(frame.number)) and not call.done():
            call.set_result(frame)

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        logged, self.distrust = self.distrust, ""
        try:
            async with asyncio.timeout(seconds := self._connect_seconds):
                reader, writer = await names.connect(
                    self.address.host,
                    partial(asyncio.open_connection, port=self.address.port, ssl=self._context),
                )
        except TimeoutError:
            self._connect_seconds = min(seconds + 1, timeouts.LONGEST_CONNECT)
            raise Unreachable(f"no connection in {seconds:g} s") from None
        except ssl.SSLCertVerificationError as error:
            if (problem := why_untrusted(error)) != logged:  # Callers retry in silence, and in vain.
                _log.error("%s is not trusted: %s", self.address, problem)
            self.distrust = problem
            raise Unreachable(problem) from None
        except ConnectionRefusedError:
            raise Unreachable("the connection was refused, so nothing listens there") from None
        except (OSError, UnicodeError) as error:
            problem = getattr(error, "strerror", None) or str(error)
            raise Unreachable(problem or "the connection was closed during the TLS handshake") from None
        self._connect_seconds = timeouts.CONNECT
        if (role := role_of(writer.get_extra_info("peercert"))) is not self._server_role:
            writer.transport.abort()
            raise Unreachable(f"expected a {self._server_role}, found a {role}")
        if not writer.is_closing():
            notice_silent_peer(writer.get_extra_info("socket"), self._silent_seconds)
        return reader, writer
