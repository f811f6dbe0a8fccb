"""Small state spaces for the tests, mapped in plain Python without any shard."""

from dataclasses import dataclass
from functools import cache

from msgspec.structs import replace

from rbfoundry.check.store import Room, Sink, Store
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.shard.job import draft_job, open_space
from rbfoundry.shard.key import choose_split, key_for, sample_of
from testbed.known import source


def job_of(text, n, fault, reduce):
    model = Model.parse(n, fault)
    draft = draft_job(parse(text, model), model, Reduction(reduce))
    return replace(draft, orders=tuple(map(int, open_space(draft).orders)))


def split_for(job, shards):
    return choose_split(open_space(job), shards)


def split(states, width):
    return [states[at : at + width] for at in range(0, len(states), width)]


@dataclass
class Map:
    width: int
    initial: list[bytes]
    successors: dict[bytes, list[bytes]]
    violating: set[bytes]

    def depths(self, without=None):
        """The distance of every state that can be reached without passing through `without`."""
        depth = {state: 0 for state in self.initial if state != without}
        queue = list(depth)
        for state in queue:
            for successor in self.successors[state]:
                if successor != without and successor not in depth:
                    depth[successor] = depth[state] + 1
                    queue.append(successor)
        return depth

    def gates(self):
        """The states that every path to a violation passes through, shallowest first."""
        depth = self.depths()
        path = [min(self.violating, key=lambda state: (depth[state], state))]
        while depth[path[0]]:
            above = (state for state in depth if depth[state] == depth[path[0]] - 1)
            path.insert(0, next(state for state in above if path[0] in self.successors[state]))
        return [state for state in path if not self.violating & self.depths(without=state).keys()]


@cache
def map_of(job):
    space = open_space(job)
    store, sink = Store(space, Room(1 << 28)), Sink()
    store.seed(sink)
    initial = sink.take()
    found = Map(space.width, split(initial, space.width), {}, set())
    store.insert(initial)
    while (position := len(found.successors)) < len(store):
        state = store.states(position, position + 1)
        if store.expand(position, position + 1, sink):
            found.violating.add(state)
        successors = sink.take()
        found.successors[state] = split(successors, space.width)
        store.insert(successors)
    return found


@cache
def key_of(job, regions=20):
    """The key that a director would choose if the space were large."""
    key, _ = key_for(sample_of(open_space(job)), regions)
    assert key
    return key


TREE = job_of(source("bracha"), 6, "byzantine:1", "order")
GRAPH = job_of(source("bracha"), 4, "byzantine:1", "placements")


def hasty(n):
    """Bracha, but two nodes also deliver on the echoes of all the others: wrong in just one kind of run."""
    roles = f"role a = {n - 2}\nrole b = 1\n"
    shortcut = f"at b+origin on ECHO from {n - 1} of a+origin: deliver\n"
    return source("bracha").replace("on broadcast", roles + "on broadcast") + shortcut


RARE = {
    "tree": job_of(hasty(5), 5, "byzantine:1", "order"),
    "graph": job_of(hasty(4), 4, "byzantine:1", "placements"),
}
