"""When a group's earlier epochs are closed, and the members' signatures that prove it. Does no I/O.

The answer depends only on certificates and signatures, so a member that has just joined can check it.
"""

from collections.abc import Callable, Container, Iterable, Iterator

import msgspec

from rbfoundry.controller.certificates.certificate import Certificate, Chain
from rbfoundry.controller.keys import Signer, verify

_PURPOSE = b"drained"


class Drained(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A member's word that epoch `number` has all that the member owed from the epochs before it."""

    key: bytes
    number: int
    signature: bytes

    @classmethod
    def of(cls, keys: Signer, certificate: Certificate) -> "Drained":
        return cls(keys.public, certificate.number, keys.sign(_PURPOSE, certificate.digest))

    def is_valid(self, chain: Chain, verify: Callable[[bytes, bytes, bytes, bytes], bool] = verify) -> bool:
        """Whether a present or former member has signed this for one of the chain's certificates."""
        certificate = chain.get(self.number)
        if certificate is None or chain.name_of(self.key) is None:
            return False
        return verify(self.key, _PURPOSE, certificate.digest, self.signature)


def awaited(chain: Chain, closed: int, number: int) -> Iterator[bytes]:
    """The keys that must sign for certificate `number` to close the epochs from `closed` up to it."""
    epochs = range(max(closed, chain.first.number), number)
    return (key for epoch in epochs for key in chain.seats(epoch, number) if key)


def closed_before(chain: Chain, signed: Container[tuple[bytes, int]], closed: int = 0) -> int:
    """The first open epoch, given that those before `closed` are closed.

    `signed` has the key and number of each valid `Drained`. Earlier closings' signatures count too, since
    the members that they let go sign no later one.
    """
    closed = max(closed, chain.first.number)
    for certificate in chain.after(closed):
        number = certificate.number
        if certificate.force or all((key, number) in signed for key in awaited(chain, closed, number)):
            closed = number
    return closed


def last_closing(chain: Chain, signatures: Iterable[Drained]) -> tuple[Drained, ...]:
    """Those of the valid `signatures` that prove the latest closing, in order."""
    kept = {(one.key, one.number): one for one in signatures}
    closed = closed_before(chain, kept)
    for number in sorted({number for _, number in kept}):
        rest = {at: one for at, one in kept.items() if one.number != number}
        if closed_before(chain, rest) == closed:
            kept = rest
    return tuple(sorted(kept.values(), key=lambda one: (one.number, one.key)))
