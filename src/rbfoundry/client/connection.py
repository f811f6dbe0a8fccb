"""One kept-alive HTTP connection.

It is written on a socket because loading `http.client` is a fifth of the wait for an answer from the ledger.
It speaks HTTP/1.0, so no server or proxy may answer in chunks.
"""

import re
import socket
from pathlib import Path
from typing import TYPE_CHECKING, Any

from rbfoundry.access import Endpoint
from rbfoundry.core.errors import InputError

if TYPE_CHECKING:
    import ssl

MAX_REPLY_BYTES = 256 << 20
_MAX_LINE_BYTES = 8192
_MAX_HEADERS = 100


def tls_context(ca_file: Path | str | None) -> "ssl.SSLContext":
    import ssl

    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InputError(f"cannot read the certificate authority in {ca_file}: {error.strerror}") from error


class Connection:
    """Any failure to connect, to send or to get a whole reply raises OSError."""

    def __init__(self, endpoint: Endpoint, tls: "ssl.SSLContext | None", timeout: float) -> None:
        self._host = endpoint._replace(scheme=None)
        host: Any = endpoint.host.encode()  # It is ASCII, and as text it would load the tables of IDNA.
        self._socket = socket.create_connection((host, endpoint.port), timeout)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if endpoint.scheme == "https":
            self._socket = _secured(self._socket, endpoint, tls or tls_context(None))
        self._replies = self._socket.makefile("rb")
        self._begun = b""

    @property
    def is_open(self) -> bool:
        return not self._replies.closed

    def close(self) -> None:
        self._replies.close()
        self._socket.close()

    def send(self, method: str, target: str, token: str, body: bytes, timeout: float) -> None:
        """`target` and `token` must be printable ASCII."""
        head = (
            f"{method} {target} HTTP/1.0\r\nHost: {self._host}\r\nConnection: keep-alive\r\n"
            f"Authorization: Bearer {token}\r\nContent-Type: "
            f"application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        self._socket.settimeout(timeout)
        self._socket.sendall(head.encode("ascii") + body)

    def answers_within(self, timeout: float) -> bool:
        """Whether the reply has begun. If not, it can still be received."""
        self._socket.settimeout(timeout)
        try:
            self._begun = self._socket.recv(1)
        except TimeoutError:
            return False
        return True

    def receive(self, timeout: float) -> tuple[int, bytes]:
        """Returns the reply's status and body."""
        self._socket.settimeout(timeout)
        begun, self._begun = self._begun, b""
        status = re.match(rb"HTTP/1\.[01] ([0-9]{3})\b", begun + self._line())
        if status is None:
            raise ConnectionError("the reply is not HTTP")
        headers = {}
        for _ in range(_MAX_HEADERS):
            name, colon, value = self._line().lower().partition(b":")
            if not colon:
                break
            headers[name] = value.strip()
        length = headers.get(b"content-length", b"")
        if not re.fullmatch(rb"[0-9]{1,12}", length) or int(length) > MAX_REPLY_BYTES:
            raise ConnectionError("the reply has no usable length")
        data = self._replies.read(int(length))
        if len(data) < int(length):
            raise ConnectionResetError("the reply was cut short")
        if headers.get(b"connection") != b"keep-alive":
            self.close()
        return int(status[1]), data

    def _line(self) -> bytes:
        line = self._replies.readline(_MAX_LINE_BYTES)
        if not line:
            raise ConnectionResetError("the connection was closed")
        return line


def _secured(plain: socket.socket, endpoint: Endpoint, tls: "ssl.SSLContext") -> socket.socket:
    import ssl

    try:
        return tls.wrap_socket(plain, server_hostname=endpoint.host)
    except ssl.SSLCertVerificationError as error:
        raise InputError(
            f"{endpoint} is not trusted ({error.verify_message}): "
            "set RBFOUNDRY_CA to the cluster's certificate authority file"
        ) from error
