"""Takes back the certificates that were signed after a good one, on the operator's word that nobody has them.

The next certificate passes over a mistake, so that a member which has it after all can go on. But all members
then get the mistake, and trust it until its epoch closes. So one that could cost a right answer, or
stop a member, is replaced.
"""

from collections.abc import Sequence
from functools import reduce
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from rbfoundry.controller.certificates.certificate import Certificate, Chain, Conflict
from rbfoundry.controller.certificates.keyring import Record
from rbfoundry.controller.certificates.quorums import Quorums

DISCARDED_FILE = "discarded.json"


class Discarded(NamedTuple):
    passed_over: tuple[Certificate, ...] = ()
    replaced: Chain | None = None  # It must be kept, since members may have it after all.


def discard(good: Chain, records: Sequence[Record], key: Ed25519PrivateKey) -> Discarded:
    """A copy of the good certificate stands in for each that is replaced.

    So the next number is one that no member with the mistake can show.
    """
    last = good.latest
    try:
        signed = reduce(lambda chain, record: record.extending(chain), records, good)
    except Conflict:  # `good` was itself replaced.
        signed = next(filter(None, (record.chain_of(last) for record in records)))
    else:
        if not any(_is_harmful(each, last) for each in signed.after(last.number)):
            return Discarded(signed.after(last.number))
    copies = [last]
    for each in signed.after(last.number):
        copy = replace(last, number=each.number, previous=copies[-1].digest, gone=(), force=False, follows=())
        copies.append(copy.signed(key))
    return Discarded(tuple(copies[1:]), signed)


def _is_harmful(mistake: Certificate, good: Certificate) -> bool:
    """Among plain crashes, another fault model can only make members wait.

    An upgrade that is signed again closes the mistake at once, and is in every member's files.
    """
    if not good.generation:
        return False
    if (mistake.force and mistake.archive == good.archive) or set(good.keys) - set(mistake.keys):
        return True
    quorums = Quorums(good)
    is_other = (mistake.faults, mistake.layout) != (good.faults, good.layout)
    return is_other and (quorums.has_liars or quorums.uniform)
