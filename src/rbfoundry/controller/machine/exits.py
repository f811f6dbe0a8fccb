"""By which ways a removed member reaches the group. Knows only certificates.

No member relays for a removed key. So on a network, an *inner* one, which has no link to a member, goes
through other removed ones. Any of those may be dead, so all serve. A new key has the links of its name.
"""

from rbfoundry.controller.certificate import Certificate, Entry
from rbfoundry.controller.routes import cheapest_route
from rbfoundry.core.protocol import mask, ranks

Relays = tuple[bytes, ...]  # their keys, in order


class Exits:
    def __init__(self, key: bytes, last: Certificate, group: Certificate) -> None:
        """`last` is the last certificate that lists the key."""
        self.ways: dict[bytes, list[Relays]] = {}  # to each member in reach. A link takes no relays
        self.neighbours: dict[bytes, Entry] = {}  # the removed ones that it may need, or that may need it
        self.inner: set[bytes] = set()  # all that may need it
        if last.layout is None:
            self.ways = {member: [()] for member in group.keys}
            return
        me, network, keys = last.index[key], last.network, last.keys
        heirs = {last.names.index(one.name): one.key for one in group.members if one.name in last.names}
        removed = mask(at for at, each in enumerate(keys) if each not in group.index)
        inner = mask(at for at in ranks(removed) if not network.neighbours(at) & mask(heirs))
        near = network.neighbours(me) & (removed if inner >> me & 1 else inner)
        self.neighbours = {keys[at]: last.members[at] for at in ranks(near)}
        paths: list[tuple[int, ...]] = [(first,) for first in ranks(near)]
        for first in ranks(near):
            for end in ranks(removed & ~mask((me, first))):
                if (route := cheapest_route(network, first, end, inner & ~(1 << me))) is not None:
                    paths.append((first, *route, end))
        self.inner = {keys[path[-1]] for path in paths if not mask(path) & ~inner}
        for path in sorted(paths, key=len) if inner >> me & 1 else [()]:
            for at in ranks(network.neighbours((me, *path)[-1]) & mask(heirs)):
                self.ways.setdefault(heirs[at], []).append(tuple(keys[relay] for relay in path))
