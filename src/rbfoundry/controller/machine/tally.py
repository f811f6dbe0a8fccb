"""What a member knows of the vouches in one lane of the current epoch."""

import math
from collections import deque

import msgspec

from rbfoundry.controller.machine.fetching import Want
from rbfoundry.controller.machine.outbox import Peer
from rbfoundry.controller.machine.wire import NOWHERE, Ref


class Saved(msgspec.Struct, array_like=True):
    tips: list[Ref] = []
    stable: list[Ref] = []  # those of the tips that are
    stable_slots: int = 0  # one more than the highest stable slot
    losers: list[Ref] = []  # some of the unsettled batches below that, which no instance remembers


class Tally:
    """One lane in one epoch."""

    def __init__(self, saved: Saved) -> None:
        self.saved = saved
        self.version = 1  # of the tips
        self.unsettled: dict[Ref, float] = {}  # rule 11: what this member needs to see stable, and since when
        self.split_at = math.inf  # when it met a branch that only a handover can settle
        self.blocked_at = math.inf  # since when this member, as origin, has had no place to sign at
        self.hidden_at = math.inf  # since when a hole has hidden its last delivery from the peers
        self.settling: set[Ref] = set()  # stable, and on their way to delivery
        self.settled_at = -math.inf  # when the highest stable slot last rose
        self.claims: dict[Peer, list[Ref]] = {}  # the peers' tips that may still matter
        self.slots: dict[Peer, int] = {}  # one more than the slot of each peer's highest tip
        self.news = 0  # counts the statuses
        self.heard: dict[Peer, int] = {}  # that count at each peer's last
        self.answers: dict[Ref, int] = {}  # to probes, as masks
        self.probed: dict[Ref, int] = {}  # the count at the last probe
        self.awaited: dict[Peer, int] = {}  # the slots that peers have asked about too early
        self.probe_at = math.inf
        self.turn = 0
        self.stale = True  # the vouches must be added up again
        self.counted: dict[Ref, int] = {}  # the last sums
        self.lacking: list[Ref] = []  # those of an honest set for batches that are not held
        self.lacking_since = math.inf
        self.following: Want | None = None
        self.followed = Ref(*NOWHERE, b"")  # the highest that it has tried to fetch
        self.told_slots = self.told_size = 0  # how far the last status to all went
        self.owed: deque[tuple[float, int]] = deque()  # how many slots it had signed or delivered, and when

    @property
    def own_slots(self) -> int:
        return max((tip.slot + 1 for tip in self.saved.tips), default=0)

    def past(self, ref: Ref) -> dict[Peer, None]:
        """The peers that vouch for this slot or a later one."""
        return dict.fromkeys(peer for peer, slots in self.slots.items() if slots > ref.slot)

    def owe(self, slots: int, now: float, overdue: float) -> None:
        owed = self.owed
        if owed and slots <= owed[-1][1]:
            return
        if owed and now < owed[-1][0] + overdue / 16:
            now = owed.pop()[0]
        owed.append((now, slots))
        while len(owed) > 1 and owed[1][0] + overdue <= now:
            owed.popleft()
