"""Where a cluster listens and how this user gets in: addresses, and the tokens remembered for them."""

import contextlib
import hashlib
import ipaddress
import os
import re
import ssl
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import make_folder, write_file

_ADDRESS = re.compile(r"(?:(https?)://)?(\[[0-9a-f:.]+\]|[^:/]+):([0-9]{1,5})/?")

_HOST_NAME = re.compile(
    r"(?=.{1,253}$)[a-z0-9][a-z0-9_-]{0,62}(\.[a-z0-9_-]{1,63})*\.?", re.ASCII | re.IGNORECASE
)

_WRONG_NAME = (
    "its certificate is for another host name: use a name that was given to `rbfoundry credentials --host` "
    "or `rbfoundry up --advertise`"
)
_BY_OPENSSL_CODE = {
    9: "its certificate is not valid yet: check this machine's clock, and that of the one that made it",
    10: "its certificate has expired: check this machine's clock, or have new credentials made",
    62: _WRONG_NAME,
    64: _WRONG_NAME,
}


class Endpoint(NamedTuple):
    """`scheme` is None if the address did not say."""

    scheme: str | None
    host: str
    port: int

    def __str__(self) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{self.scheme}://{host}:{self.port}" if self.scheme else f"{host}:{self.port}"


class Login(msgspec.Struct, frozen=True):
    addresses: tuple[str, ...]
    token: str
    ca_file: str | None = None
    version: int = 1
    ca_source: str | None = None
    """The file of which `ca_file` is a copy."""

    def authority_for(self, token: str) -> str | None:
        """A new token may come with renewed credentials, whose authority has taken the old one's place."""
        is_new = token.strip() != self.token
        return self.ca_source if is_new and os.access(self.ca_source or "", os.R_OK) else self.ca_file


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def is_host(text: str) -> bool:
    """Whether it is an IP address, or could be a host's name."""
    with contextlib.suppress(ValueError):
        return bool(ipaddress.ip_address(text))
    return bool(_HOST_NAME.fullmatch(text))


def why_untrusted(error: ssl.SSLCertVerificationError, advice: str = "use one set of credentials") -> str:
    """Why a server's certificate was refused. `advice` is for one that the known authority did not sign."""
    return _BY_OPENSSL_CODE.get(
        error.verify_code, f"its certificate is from another authority ({error.verify_message}): {advice}"
    )


def endpoints(addresses: str | Sequence[str]) -> list[Endpoint]:
    """Reads HOST:PORT or a base URL, or several of them with commas between."""
    found = []
    for address in (addresses if isinstance(addresses, str) else ",".join(addresses)).split(","):
        match = _ADDRESS.fullmatch(address.strip().lower())
        if not match or not is_host(match[2].strip("[]")) or not 0 < int(match[3]) < 65536:
            raise InputError(
                f"the cluster address is {address[:80]!r}: expected HOST:PORT or https://HOST:PORT"
            )
        host = "127.0.0.1" if match[2] == "localhost" else match[2].strip("[]")
        found.append(Endpoint(match[1], host, int(match[3])))
    return found


def remember(addresses: str | Sequence[str], token: str, ca_file: Path | str | None = None) -> None:
    """Save a token, readable by this user alone, so that any one of the addresses is enough from now on."""
    places = endpoints(addresses)
    folder = _login_file(places[0]).parent
    make_folder(folder, secret=True)
    login = Login(tuple(map(str, places)), token)
    if ca_file:
        authority = Path(ca_file).resolve()
        login = replace(login, ca_file=_keep_copy(authority, folder), ca_source=str(authority))
    with contextlib.suppress(InputError):
        if replaced := recall(places):  # Its other addresses must not go on as the earlier engineer.
            if login.ca_source == replaced.ca_file:
                login = replace(login, ca_source=replaced.ca_source or login.ca_source)
            kept = set(map(_login_file, places))
            for place in endpoints(replaced.addresses):
                if _login_file(place) not in kept and recall([place]) == replaced:
                    forget(str(place))
    for path in map(_login_file, places):
        write_file(path, msgspec.json.encode(login), secret=True)


def _keep_copy(authority: Path, folder: Path) -> str:
    content = authority.read_bytes()
    write_file(copy := folder / f"{hashlib.sha256(content).hexdigest()[:16]}.pem", content, secret=True)
    return str(copy.resolve())


def forget(addresses: str | Sequence[str]) -> None:
    for endpoint in endpoints(addresses):
        with contextlib.suppress(OSError):
            _login_file(endpoint).unlink()


def recall(places: Sequence[Endpoint]) -> Login | None:
    """A home folder that cannot be read holds no login: a local cluster needs none."""
    for endpoint in places:
        path = _login_file(endpoint)
        with contextlib.suppress(OSError):
            try:
                return msgspec.json.decode(path.read_bytes(), type=Login)
            except msgspec.DecodeError as error:
                raise InputError(f"{path} is damaged ({error}): run `rbfoundry login` again") from error
    return None


def _login_file(endpoint: Endpoint) -> Path:
    config = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config")
    return config / "rbfoundry" / "clusters" / f"{endpoint.host}_{endpoint.port}.json"
