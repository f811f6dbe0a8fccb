"""Signs a web page in its last line, so that what a reader sees is what was signed. Knows no dossier.

The seal has a digest of each section, so that a refusal can say where the page was changed.
"""

import re
from hashlib import sha256
from itertools import zip_longest

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.keys import public_key, sign, verify
from rbfoundry.fleet.rollout.proposal import Refused

_PURPOSE = b"dossier"
_MOST_NAMED = 10
_START = b"<!-- rbfoundry seal "
_SEAL = re.compile(rb"([0-9a-f]{64}) ([0-9a-f]{128}) (\S+) -->")
_SECTION = re.compile(rb'(?=<section id=")')


def _digests(page: bytes) -> list[tuple[str, str]]:
    head, *sections = _SECTION.split(page)
    named = [("heading", head), *((one.split(b'"')[1].decode(errors="replace"), one) for one in sections)]
    return [(name, sha256(part).hexdigest()) for name, part in named]


def differing(page: bytes, other: bytes) -> list[str]:
    """The names of the first parts that differ."""
    pairs = zip_longest(_digests(page), _digests(other))
    return [(one or two)[0][:80] for one, two in pairs if one != two][:_MOST_NAMED]


def sealed(page: bytes, key: Ed25519PrivateKey) -> bytes:
    digests = msgspec.json.encode(_digests(page))
    signed = f"{public_key(key).hex()} {sign(key, _PURPOSE, digests).hex()} ".encode()
    return page + _START + signed + digests + b" -->\n"


def unsealed(data: bytes, trusted: bytes) -> bytes:
    """The page. Raises `Refused` unless `trusted` has signed every byte of it."""
    page, start, rest = data.rpartition(_START)
    if not (seal := start and _SEAL.match(rest)):
        raise Refused("it does not end in a seal: it was cut short, saved anew by a program, or never signed")
    if seal[1].decode() != trusted.hex():
        raise Refused(f"its seal names the key {seal[1].decode()}, and yours is {trusted.hex()}")
    if not verify(trusted, _PURPOSE, seal[3], bytes.fromhex(seal[2].decode())):
        raise Refused("its seal was changed, or was not made with your key")
    signed, found = msgspec.json.decode(seal[3], type=list[tuple[str, str]]), _digests(page)
    if found != signed:
        if _digests(page.replace(b"\r\n", b"\n")) == signed:
            raise Refused("its line endings were converted: get a copy that was sent as a binary file")
        names = sorted({name[:80] for name, _ in set(found) ^ set(signed)})
        changed = [f'its part "{name}" was changed after it was signed' for name in names]
        raise Refused(*changed or ["its parts were reordered or repeated after it was signed"])
    if rest[seal.end() :] != b"\n":
        raise Refused("its end, after the seal, was changed")
    return page
