"""By which ways a removed member reaches the group. Knows only certificates.

No member relays for a removed key. So on a network, one that has no link to a member goes through removed
neighbours, each of which is a step nearer to the group. A new key has the links of its name.
"""

from rbfoundry.controller.certificate import Certificate, Entry
from rbfoundry.core.protocol import mask, ranks

Relays = tuple[bytes, ...]  # their keys, in order


class Exits:
    def __init__(self, key: bytes, last: Certificate, group: Certificate) -> None:
        """`last` is the last certificate that lists the key."""
        self.ways: dict[bytes, list[Relays]] = {}  # to each member in reach. A link takes no relays
        self.ahead: dict[bytes, Entry] = {}  # the removed neighbours that it needs
        self.behind: dict[bytes, Entry] = {}  # and those that need it
        if last.layout is None:
            self.ways = {member: [()] for member in group.keys}
            return
        me, neighbours = last.index[key], last.network.neighbours
        heirs = {last.names.index(one.name): one.key for one in group.members if one.name in last.names}
        rest = mask(at for at, each in enumerate(last.keys) if each not in group.index)
        rings = [mask(heirs)]  # by their distance from the group, out to this member's
        while rings[-1] and rest >> me & 1:
            rings.append(mask(at for at in ranks(rest) if neighbours(at) & rings[-1]))
            rest &= ~rings[-1]
        if not rings[-1]:
            return
        self.behind = {last.keys[at]: last.members[at] for at in ranks(neighbours(me) & rest)}
        paths: list[tuple[int, ...]] = [(me,)]
        for ring in reversed(rings[:-1]):
            longer = [(*path, at) for path in paths for at in ranks(neighbours(path[-1]) & ring)]
            paths = [*{(path[1], *path[-2:]): path for path in longer}.values()]
        for _, *relays, end in paths:
            self.ways.setdefault(heirs[end], []).append(tuple(last.keys[at] for at in relays))
            self.ahead |= {last.keys[at]: last.members[at] for at in relays[:1]}
