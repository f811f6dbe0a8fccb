"""Makes one attempt at an HTTP call, on a kept-alive connection. It never retries or follows a redirect."""

import os
import ssl
from contextlib import suppress
from http.client import BadStatusLine
from pathlib import Path

import urllib3
from urllib3.exceptions import HTTPError, InvalidHeader, NewConnectionError, SSLError

from rbfoundry.access import Endpoint, why_untrusted
from rbfoundry.api.batches import ASK_NEXT
from rbfoundry.client.attempts import Call, Failure, Reply
from rbfoundry.core.errors import InputError

MAX_REPLY_BYTES = 256 << 20
MAX_IDLE_CONNECTIONS = 256
"""To each coordinator. Threads beyond this many get a connection for one call."""


def tls_context(ca_file: Path | str | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InputError(f"cannot read the certificate authority in {ca_file}: {error.strerror}") from error


class Connections:
    """Safe to share between threads, and across a fork. Proxies named in the environment are not used."""

    def __init__(self, token: str, tls: ssl.SSLContext | None) -> None:
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._tls = tls
        self._by_process: dict[int, urllib3.PoolManager] = {}

    @property
    def _pools(self) -> urllib3.PoolManager:
        """Processes that shared a connection would read each other's replies."""
        return self._by_process.get(os.getpid()) or self._by_process.setdefault(
            os.getpid(),
            urllib3.PoolManager(maxsize=MAX_IDLE_CONNECTIONS, retries=False, ssl_context=self._tls),
        )

    def close(self) -> None:
        self._pools.clear()

    def send(self, endpoint: Endpoint, call: Call, grace: float) -> Reply | Failure:
        headers = {**self._headers, "Prefer": "wait=1"} if call.may_stop_short else self._headers
        pool = self._pools.connection_from_host(endpoint.host, endpoint.port, endpoint.scheme)
        try:
            response = pool.urlopen(
                call.method,
                call.target,
                call.body,
                headers,
                timeout=urllib3.Timeout(connect=grace, read=call.wait + grace),
                redirect=False,
                preload_content=False,
                decode_content=False,
            )
            is_whole, body = response.length_remaining is not None, bytearray()
            for part in response.stream(1 << 20, decode_content=False):
                body += part
                if len(body) > MAX_REPLY_BYTES:
                    response.close()
                    return Failure(f"the reply has over {MAX_REPLY_BYTES} bytes")
            go_on_before, retry_after = response.headers.get("Rbfoundry-Before"), None
            with suppress(InvalidHeader):
                retry_after = urllib3.Retry().get_retry_after(response)
            ask_next = response.headers.get(ASK_NEXT)
            return Reply(response.status, bytes(body), is_whole, go_on_before, retry_after, ask_next)
        except HTTPError as error:
            return _failure(error)


def _failure(error: HTTPError) -> Failure:
    cause = error.__cause__ or error.__context__ or error
    if isinstance(cause, ssl.SSLCertVerificationError):
        advice = "set RBFOUNDRY_CA to the cluster's certificate authority file"
        return Failure(f"it is not trusted, because {why_untrusted(cause, advice)}", is_foreign=True)
    if isinstance(error, SSLError):
        return Failure(f"TLS failed: {cause}", nobody_listens=not isinstance(cause, ssl.SSLEOFError))
    text = cause.strerror if isinstance(cause, OSError) and cause.strerror else str(cause)[:200].strip()
    return Failure(text, nobody_listens=isinstance(error, NewConnectionError) or type(cause) is BadStatusLine)
