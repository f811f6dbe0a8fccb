"""Whether a group's certificates continue the group that a release before 0.6.0 ran on a folder."""

from hashlib import sha256

import msgspec

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificate import Chain
from rbfoundry.core.errors import InputError

VOUCH = "make the group's archive with this folder too, and start with that archive"


class Lineage(msgspec.Struct, frozen=True, array_like=True):
    """What the folder knew of its group."""

    epoch: int = 0  # the last that it ran
    key_sets: tuple[str, ...] = ()  # the names of the keys that it has known
    lists_epochs: bool = True  # its release's group files name the key sets of earlier epochs too
    addresses: dict[str, str] = {}  # by member
    enrolled: bytes = b""  # the key for which release 0.6.0 or 0.7.0 has converted it
    digest: bytes = b""  # of its group and protocol, which is all that releases before 0.4.0 kept of them

    def check(self, chain: Chain, bundle: Bundle, is_vouched: bool) -> None:
        """Key sets decide, where both sides name them for the same epochs.

        Otherwise the folder goes by its addresses or its digest, unless the operator has vouched for it.
        """
        first = chain.first
        refusal = (
            f"the data folder ran epoch {self.epoch} of a group that these files do not follow: "
            "expected files that were made with `rbfoundry keys --after` that group's last file"
        )
        if first.number <= self.epoch:
            raise InputError(refusal)
        if set(self.key_sets) & set(first.follows):
            return
        if self.key_sets and first.follows and (self.lists_epochs or first.number == self.epoch + 1):
            raise InputError(refusal)
        if is_vouched or chain.name_of(self.enrolled):
            return
        named = [member for member in first.members if member.name in self.addresses]
        if len(named) > 1 and all(member.address != self.addresses[member.name] for member in named):
            raise InputError(f"{refusal}. If they were, and every member has moved, {VOUCH}")
        if self.digest and not self._matches_digest(chain, bundle):
            raise InputError(
                f"{refusal}. If they were, the folder cannot tell them from those of another group: {VOUCH}"
            )

    def _matches_digest(self, chain: Chain, bundle: Bundle) -> bool:
        """Whether the files go on with the members, faults and protocol that ran under earlier keys."""
        first = chain.first
        models = [
            {"n": each.n, "liars": each.liars, "crashes": each.crashes, "uniform": each.uniform}
            for each in sorted(first.models)
        ]
        return any(
            sha256(msgspec.msgpack.encode((first.name, self.epoch, key_set, first.names, models, rules)))
            .digest()
            .startswith(self.digest)
            for rules in {plan.protocol.rules for plan in bundle.plans(chain.latest)}
            for key_set in first.follows
        )
