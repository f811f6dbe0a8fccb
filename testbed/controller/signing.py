"""Ideal signatures. A keyed hash stands in for Ed25519, which would take most of a run's time."""

from functools import cache, wraps
from hashlib import blake2b

from rbfoundry.controller.machine import batches
from testbed.certificates import Operator


def _signature(public, purpose, data):
    return blake2b(purpose + b"\0" + data, key=public).digest()


def verify(public, purpose, data, signature):
    return signature == _signature(public, purpose, data)


class Key:
    """Only the holder of this object signs for its member, because no other code computes the hash."""

    def __init__(self, label):
        keys = real_keys(label)
        self.public, self.derive = keys.public, keys.derive
        self.signed = []  # of (ref, header), since the holder last took them

    def sign(self, purpose, data):
        return _signature(self.public, purpose, data)


@cache
def real_keys(label):
    """The certificates list real public keys."""
    return Operator().keys(label)


def _noting(sign_header):
    """A signer sees only a hash, but the judge must know the header, even if it never leaves its origin."""

    @wraps(sign_header)
    def noted(key, group, header):
        signed = sign_header(key, group, header)
        if isinstance(key, Key):
            key.signed.append(signed)
        return signed

    return noted


batches.sign_header = _noting(batches.sign_header)
