"""What a member knows of each other member. It outlasts connections, so a liar gains nothing by more."""

from rbfoundry.controller.machine.outbox import Outbox
from rbfoundry.controller.machine.wire import Past, Section, Status


class Peer:
    def __init__(self, name: str) -> None:
        self.name = name
        self.epoch = 0  # of the newest keys that it has shown; it speaks only for epochs up to this one
        self.outbox: Outbox | None = None  # while it is connected
        self.refused = False  # the last connection in its name had the wrong epoch or key
        self.convicted = False  # it has sent what no correct member can

        # What it has said on its latest connection.
        self.life = b""
        self.reports: dict[bytes, tuple[int, int]] = {}  # stream -> floor, taken
        self.pruned: dict[bytes, int] = {}  # by stream: what it knows some correct member to have pruned
        self.latest_epoch = 0  # of any stream that it has reported
        self.status: Status | None = None
        self.arrived: set[str] = set()  # the members whose arrival it has passed on, or signed
        self.listed = False  # its reports have covered every stream
        self.cut_at: int | None = None  # how many streams were known when some of those found no room

        # What it has said about this member's earlier lives. It is asked until it has answered.
        self.past: Past | None = None
        self.clock_at_start = 0  # what its clock showed when this life began, or less
        self.answered = 0  # the epoch of the keys under which it last did
        self.sent: dict[bytes, int] = {}
        self.handed_over = 0, 0  # in which epoch, and after how many parcels
        self.recalled = 0  # how many votes

        # What this member can say about the peer's earlier lives.
        self.mark = b""  # the latest that it has handed over
        self.sent_when_lost: dict[bytes, int] = {}  # by stream, when its last connection ended
        self.earlier: tuple[bytes, bytes, dict[bytes, int]] = (
            b"",
            b"",
            {},
        )  # its last life, mark and the above

        self.introduced: dict[bytes, int] = {}  # by flow: bytes of open values that it was first to send
        self.owed: dict[bytes, tuple[int, int, int]] = {}  # by stream: slots to send again, and the last vote

    def say(self, section: Section) -> None:
        if self.outbox is not None:
            self.outbox.say(section)

    def floor(self, stream: bytes) -> int:
        return self.reports.get(stream, (0, 0))[0]

    def taken(self, stream: bytes) -> int:
        return self.reports.get(stream, (0, 0))[1]


class Peers(dict[str, Peer]):
    """The members of every epoch that is running, apart from this one."""

    def connected(self) -> list[Peer]:
        return [peer for peer in self.values() if peer.outbox is not None]
