"""What a member has in memory for each stream, each of its two lanes, and each name. Holds no rule."""

from typing import TYPE_CHECKING

from rbfoundry.controller.certificates.certificate import Entry
from rbfoundry.controller.streams.rows import Progress, Record, row_key
from rbfoundry.controller.streams.wire import NOWHERE, Counts, Order, Place, Stream

if TYPE_CHECKING:
    from rbfoundry.controller.streams.peers import Peer


class Lane:
    """The ordinary or the urgent broadcasts of one name, through all its streams."""

    def __init__(self, name: str, urgent: bool) -> None:
        self.name, self.urgent = name, urgent
        self.rows: dict[Order, Row] = {}  # of the streams that are listed
        self.highest = NOWHERE.order  # of those
        self.unfinished: dict[Row, int] = {}  # the rows with a safe count that it has not delivered
        self.has_late = False  # it has delivered in a lower stream since it last signed here
        self.mark = NOWHERE
        self.marks: dict[Peer, Place] = {}  # what the peers have said
        self.until_marking = 0  # the weight to vouch for first. It starts at 0, as runs may be short.
        self.kept = 0  # the weight of its batches on disk
        self.is_pinned = False  # it is this member's own, and a slow peer lacks what should be deleted next


class StreamState:
    """A signed stream that this member or some peer lists."""

    def __init__(self, signed: Stream, order: Order, origin: Entry, lanes: tuple[Lane, Lane]) -> None:
        self.signed, self.order, self.origin = signed, order, origin
        self.id, self.epoch, self.name = order.id, order.epoch, origin.name
        self.listed = False  # by this member
        self.listers: dict[Peer, bool] = {}  # all values are true, so that sets can be drawn from it
        self.mine = False  # this folder has opened it
        self.ranked = False
        self.first_hand = False  # it was listed on its origin's word alone
        self.rows = Row(self, lanes[0]), Row(self, lanes[1])


class Row:
    """One lane of one stream."""

    def __init__(self, stream: StreamState, lane: Lane) -> None:
        self.stream, self.lane, self.urgent = stream, lane, lane.urgent
        self.key = row_key(stream.id, lane.urgent)
        self.at = Progress()
        self.records: dict[int, Record] = {}  # of the slots that are held, and not yet delivered
        self.instances = 0  # that are open
        self.told = 0, 0  # the count and the weight when all peers were last told
        self.said: dict[Peer, Counts] = {}
        self.stale = True  # what follows from those must be worked out again
        self.ahead = 0  # the count that an honest set has reached, or this member's if that is higher

    def place(self, slot: int) -> Place:
        return Place(self.stream.order, slot)

    @property
    def base(self) -> int:
        """The first slot that is not both stable and vouched for."""
        return min(self.at.count, self.at.stable)

    @property
    def firm(self) -> int:
        """Its count, without the slots that may never become stable."""
        return max(self.at.count - self.at.loose, self.base)

    @property
    def is_at_rest(self) -> bool:
        """Whether all that anyone has of it is stable and delivered."""
        at = self.at
        is_done = not self.instances and at.held == at.done <= at.stable
        return (
            is_done
            and self not in self.lane.unfinished
            and all(said.count <= at.done for said in self.said.values())
        )

    def join_lane(self) -> None:
        self.lane.rows[self.stream.order] = self
        self.lane.highest = max(self.lane.highest, self.stream.order)

    def contradicts(self, said: Counts) -> bool:
        return said.count == self.at.count and bool(said.tip and self.at.tip) and said.tip != self.at.tip

    def count_of(self, peer: "Peer") -> int:
        return said.count if (said := self.said.get(peer)) else 0
