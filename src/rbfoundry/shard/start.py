"""What the first director of a check works out by itself, before it invites any shard."""

import msgspec
from msgspec.structs import replace

from rbfoundry.check.conclude import Stopped
from rbfoundry.check.local import explore, horizon_of, stopped_by
from rbfoundry.check.space import Space, TooLargeError
from rbfoundry.check.store import Room, Store
from rbfoundry.core.deadline import Deadline, TimeUpError
from rbfoundry.core.protocol import Protocol
from rbfoundry.language.canonical import key_of
from rbfoundry.language.cost import require_few_placements
from rbfoundry.shard.key import choose_split
from rbfoundry.shard.messages import Job
from rbfoundry.shard.plan import Split

FIRST_LOOK_STATES, FIRST_LOOK_SECONDS = 200_000, 1.0


class Start(msgspec.Struct, frozen=True):
    """With an `ending`, which came after that many `states`, no shard is needed."""

    job: Job
    split: Split = Split()
    ending: bytes | Stopped | None = None
    states: int = 0


def prepare(
    protocol: Protocol, draft: Job, shards: int, max_states: int | None, max_bytes: int, deadline: Deadline
) -> Start:
    """Choose the orders, look for an early violation, and divide the states. Raises InputError."""
    require_few_placements(protocol, draft.model)
    key_of(protocol, draft.model)  # It may refuse too, and should not do so after hours.
    try:
        space = Space(protocol, draft.model, draft.reduce, (), deadline, horizon_of(max_states))
    except (TimeUpError, TooLargeError) as error:
        return Start(draft, ending=stopped_by(error, deadline))
    job = replace(draft, orders=tuple(map(int, space.orders)))
    # Depth first, nearly every violation comes at once. In the shards' order it may lie millions away.
    most = FIRST_LOOK_STATES if max_states is None else min(max_states, FIRST_LOOK_STATES)
    store = Store(space, Room(max_bytes), most)
    if isinstance(ending := explore(store, Deadline(min(FIRST_LOOK_SECONDS, deadline.left))), bytes):
        return Start(job, ending=ending, states=len(store))
    store.clear()
    return Start(job, choose_split(space, max(shards, 1)) if deadline.left > 0 else Split())
