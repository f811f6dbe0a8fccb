"""Taking back certificates that the operator has discarded, and under which no epoch is known to have begun.

Only the member's own files can say so, and only if they go further than its folder. A peer's longer chain
could be a thief's, and of two that are as long, the operator may have discarded either.
"""

from rbfoundry.controller.certificate import Chain
from rbfoundry.controller.machine import rows
from rbfoundry.controller.store import Store


def first_discarded(known: Chain, given: Chain, begun: int) -> int | None:
    """For two chains that conflict. `begun` is the last certificate under which an epoch has begun."""
    if given.latest.number <= known.latest.number or given.first.digest != known.first.digest:
        return None
    first = next(its.number for its, other in zip(known, given, strict=False) if its.digest != other.digest)
    return first if begun < first else None


def drop_discarded(store: Store, known: Chain, given: Chain, begun: int) -> bool:
    """Returns whether it could. The keys that came with them lose their numbers, and so their lanes."""
    if (first := first_discarded(known, given, begun)) is None:
        return False
    if any(rows.read_ref(key[4:]).certificate >= first for key, _ in store.scan(rows.STAGED)):
        return False  # a peer had entered that epoch
    for certificate in known.after(first - 1):
        store.put(rows.CERTIFICATE + certificate.number.to_bytes(4), None)
    lanes = 2 * len({key for each in known if each.number < first for key in each.keys})
    for key, _ in store.scan(rows.LANE, lanes.to_bytes(4)):
        store.put(rows.LANE + key, None)
    return True
