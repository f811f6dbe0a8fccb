"""Ideal signatures. A keyed hash stands in for Ed25519, which would take most of a run's time."""

from functools import cache
from hashlib import blake2b

from testbed.certificates import Operator


def _signature(public, purpose, data):
    return blake2b(purpose + b"\0" + data, key=public).digest()


def verify(public, purpose, data, signature):
    return signature == _signature(public, purpose, data)


class Key:
    """Only the holder of this object signs for its member, because no other code computes the hash."""

    def __init__(self, label):
        keys = real_keys(label)
        self.member, self.public, self.derive = label[0], keys.public, keys.derive

    def sign(self, purpose, data):
        return _signature(self.public, purpose, data)


@cache
def real_keys(label):
    """Certificates list real public keys."""
    return Operator().keys(label)
