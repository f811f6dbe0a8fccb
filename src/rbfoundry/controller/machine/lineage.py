"""Whether a group's first certificate continues the group that an earlier release ran on a folder."""

import msgspec

from rbfoundry.controller.certificate import Certificate
from rbfoundry.core.errors import InputError


class Lineage(msgspec.Struct, frozen=True, array_like=True):
    """What the folder knew of its group. Releases before 0.4.0 kept only the epoch."""

    epoch: int = 0  # the last that it ran
    key_sets: tuple[str, ...] = ()  # the names of the keys that it has known
    lists_epochs: bool = True  # its release's group files name the key sets of earlier epochs too
    addresses: dict[str, str] = {}  # by member
    enrolled: bytes = b""  # the key for which the operator has converted it

    def check(self, first: Certificate) -> None:
        """Key sets decide, where both sides name them for the same epochs. Otherwise addresses do."""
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
        named = [one for one in first.members if one.name in self.addresses]
        has_moved = len(named) > 1 and all(one.address != self.addresses[one.name] for one in named)
        if has_moved and self.enrolled not in first.index:
            raise InputError(
                f"{refusal}. If they were, and every member has moved, first convert the folder for this "
                "key with `rbfoundry enrol NAME --keys FILE --data DIR`"
            )
