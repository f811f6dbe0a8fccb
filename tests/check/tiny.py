"""Random protocols small enough to search in full, and a search that goes on past violations."""

from rbfoundry.check import check
from rbfoundry.check.store import Room, Sink, Store
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Role, Rule
from rbfoundry.core.protocol import Test as Count


def tiny_protocol(rng, n, types):
    """Most random rules starve somebody, so this keeps trying until all deliver when nothing fails."""
    everyone = (1 << n) - 1

    def nodes():
        return rng.choice([everyone, everyone - 1, rng.randint(1, everyone)])

    def tests():
        sets = [rng.choice([ORIGIN, nodes()]) for _ in range(rng.choice((1, 1, 1, 2)))]
        return tuple(Count(rng.randrange(types), rng.randint(1, s.bit_count()), s) for s in sets)

    def sends():
        return rng.choice((Action.SEND, Action.RELAY)), rng.randrange(types), nodes(), rng.choice((0, 0, 1))

    while True:
        rules = [Rule(ORIGIN, (), *sends())] + [Rule(ORIGIN, (), Action.DELIVER)] * rng.randrange(2)
        rules += [Rule(nodes(), tests(), *sends()) for _ in range(rng.randrange(3))]
        rules += [Rule(nodes(), tests(), Action.DELIVER) for _ in range(rng.randint(1, 2))]
        roles = (Role("origin", ORIGIN), *(Role(f"r{rank}", 1 << rank) for rank in range(1, n)))
        protocol = Protocol("tiny", n, ("A", "B")[:types], roles, tuple(rules))
        if check(protocol, Model(n), reduce=Reduction.NONE, max_states=50_000).outcome != "failed":
            return protocol


def search_on(space, limit):
    """Expands up to `limit` states. Returns how many were stored, and every violating one."""
    store, sink, position, violating = Store(space, Room(1 << 28)), Sink(), 0, []
    store.seed(sink)
    store.insert(sink.take())
    while position < min(len(store), limit):
        if state := store.expand(position, position + 1, sink):
            violating.append(state)
        store.insert(sink.take())
        position += 1
    return len(store), violating
