"""Says how many more faults the group can take, and warns when it may be outside the proof."""

from collections import Counter

from rbfoundry.controller.config import Timing
from rbfoundry.controller.machine.by_time import ByTime
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.origin import Origin
from rbfoundry.controller.machine.outbox import Outbox
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.sealing import Sealing
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import CARRY, read_value

OUTSIDE = "more members or links are down than the proof allows: members may deliver different sets"
OVERDUE = "an accepted broadcast is overdue: n - f members have not confirmed it"
UNSHARED = "this member has delivered a broadcast that n - f members still lack"
WITHHELD = "this member holds a broadcast that it cannot deliver, as it hears from too few that have it"
HELD = "this member holds a broadcast back, as it may still lack an earlier one of the same origin"
STALLED = "this member lacks broadcasts that its peers have, and has not been able to fetch or skip them"
HUNG = "this member's disk has not finished a write, so it can accept and deliver nothing"
STUCK = "lost disks have used up this member's streams: it can broadcast again in a new epoch"
CHANGING = "a change of epoch is under way: the old keys still serve"
OUTDATED = "this member lacks broadcasts of a later epoch: it gets them once it has the newest files"
HISTORY = "a change of epoch waits until n - f members of the new one have fetched the history"
MISSED = "broadcasts were missed, because they were older than the history kept"


def cover(links: set[tuple[str, str]], most: int) -> int:
    """The fewest members that touch every one of `links`, or `most` if that is fewer."""
    if not links or most <= 0:
        return 0
    ends = [name for link in sorted(links) for name in link]
    busiest = max(ends, key=ends.count)
    neighbours = {name for link in links if busiest in link for name in link} - {busiest}
    # Either it is among them, or all its neighbours are.
    best = 1 + cover({link for link in links if busiest not in link}, most - 1)
    if 1 < len(neighbours) < best:
        rest = {link for link in links if neighbours.isdisjoint(link)}
        best = len(neighbours) + cover(rest, best - len(neighbours))
    return best


class Watch:
    def __init__(
        self,
        timing: Timing,
        epochs: Epochs,
        sealing: Sealing,
        streams: Streams,
        log: Log,
        origin: Origin,
        by_time: ByTime,
        now: float,
    ) -> None:
        self.missed, self._log, self._sealing, self._by_time = False, log, sealing, by_time
        self._timing, self._epochs, self._streams, self._origin = timing, epochs, streams, origin
        self.syncing_since: float | None = None
        self._checked_at = self._ticked_at = now
        self._earlier: dict[Stream, tuple[int, int]] = {}  # delivered and stable, at the last check
        self._repeated: set[Stream] = set()  # whose lines had all come again by then, and a peer lacks some
        self._behind: set[str] = set()  # members that still lacked what was stable a check earlier
        self._links: dict[str, Outbox] = {}  # by peer: the connection on which it was last compared
        self._lacking: dict[Stream, int] = {}  # what the peers had and this member not, at the last check
        self._stalled: dict[tuple[Stream, int], float] = {}  # the next slots of those, since when
        self._unshared = 0  # checks in a row
        self._withheld: dict[tuple[Stream, int], float] = {}  # the slots that wait to be stable, since when
        self._held: dict[tuple[Stream, int], float] = {}  # those that wait for an older value, since when
        self._carrying: dict[Peer, float] = {}  # the connected peers that have not handed over, since when
        self._landed = 0, Counter[str]()  # the newest epoch's `landed` and `brought`, at the last check
        self._outside_since: float | None = None
        self._raised: set[str] = set()

    def members(self, recovering: bool) -> dict[str, str]:
        config = self._epochs.newest.config
        own = (
            "recovering"
            if recovering
            else "behind"
            if self._lacks(None) or self._hangs(self._timing.stall)
            else "up"
        )
        states = {peer.name: self._state(peer) for peer in self._epochs.newest.peers}
        return {name: states.get(name, own) for name in config.names}

    def _hangs(self, seconds: float) -> bool:
        return self.syncing_since is not None and self._ticked_at > self.syncing_since + seconds

    def _state(self, peer: Peer) -> str:
        if peer.convicted:
            return "liar"
        if peer.outbox is None:
            return "refused" if peer.refused else "unreachable"
        if not peer.listed or peer.status is None or peer.status.recovering:
            return "recovering"
        if self._links.get(peer.name) is not peer.outbox:  # it may have come since the last check
            self._links[peer.name] = peer.outbox
            self._behind.add(peer.name)
        lags = self._lacks(peer) or self._is_missed(peer, peer.status.oldest) or self._is_carrying(peer)
        return "behind" if lags else "up"

    def _is_carrying(self, peer: Peer) -> bool:
        """Until it has handed over, a liar could bring in whatever it can sign with void keys."""
        since = self._carrying.get(peer)
        return (
            since is not None and self._checked_at >= since + self._timing.overdue and self._may_carry(peer)
        )

    def _may_carry(self, peer: Peer) -> bool:
        epoch = self._epochs.newest
        return bool(epoch.liars) and not self._sealing.is_due and self._streams.may_carry(epoch, peer.name)

    def _note_carrying(self, now: float) -> None:
        """A member that has handed over cannot say so again while another's parcels keep landing."""
        epoch, (landed, brought) = self._epochs.newest, self._landed
        self._landed = epoch.landed, epoch.brought.copy()
        self._carrying = {
            peer: self._carrying.get(peer, now)
            for peer in epoch.present()
            if self._may_carry(peer)
            if peer.name not in epoch.handed_over
            or epoch.landed == landed
            or epoch.brought[peer.name] != brought[peer.name]
        }

    def _is_missed(self, peer: Peer, oldest: int) -> bool:
        """Having lost its disk, it is a fault of the epochs before `oldest` until their values spread."""
        left = [epoch for epoch in self._epochs.open if epoch.number < oldest and peer in epoch.peers]
        return bool(left) and any(
            each.epoch in left
            and peer.taken(each.id) < each.delivered
            and self._is_unshared(each, each.delivered)
            for each in self._streams
        )

    def _is_unshared(self, stream: Stream, delivered: int) -> bool:
        """What is left unfinished in a sealed epoch does not count, once its origin has sent it again."""
        slots = range(max(stream.base, stream.stable), delivered)
        if not slots or stream.epoch in self._epochs.open:
            return bool(slots)
        values = (stream.instances[slot].decided for slot in slots)
        return not all(each and self._log.came_again(stream.flow, each.value) for each in values)

    def _lacks(self, peer: Peer | None) -> bool:
        name = peer.name if peer else self._epochs.newest.config.name
        if name in self._behind and not self._is_behind(peer):
            self._behind.remove(name)
        return name in self._behind

    def _is_behind(self, peer: Peer | None) -> bool:
        """A stream that waits for another, which a lying origin can make last for ever, is nobody's fault."""
        earlier = self._earlier.items()
        if peer is None:
            lacking = (each for each, (_, stable) in earlier if each.base == each.taken < stable)
            return any(map(self._is_with_peers, lacking)) or any(
                self._is_offered(each, each.taken)
                for each, count in self._lacking.items()
                if each.taken < count
            )
        # A restart may have made this member forget that what it has delivered was stable.
        lacking = (
            each
            for each, (delivered, _) in earlier
            if peer.taken(each.id) < self._owed(each, delivered)
            and (peer.taken(each.id) < each.stable or self._is_unshared(each, delivered))
            and not self._was_stranded(each, peer)
        )
        return not all(map(self._streams.is_doubted, lacking))

    def _owed(self, stream: Stream, delivered: int) -> int:
        """The peers lack what this member is sending again, until the last of it has come."""
        return self._origin.stranded.owed(stream, delivered) if stream in self._repeated else delivered

    def _has_come_again(self, stream: Stream) -> bool:
        """Its last line, and so all before it. One that is pruned has had its chance."""
        if (slot := stream.delivered - 1) < stream.floor:
            return True
        return self._log.came_again(stream.flow, read_value(self._streams.value(stream, slot)))

    def _was_stranded(self, stream: Stream, peer: Peer) -> bool:
        """Whether the peer cannot take its next slot, and the rest has come again in a later epoch.

        Either too few have it to spread it, or the peer has closed its epoch. It then cannot skip it either.
        """
        slot, is_closed = peer.taken(stream.id), self._epochs.is_closed_at(peer, stream.name.epoch)
        is_alone = slot >= max(stream.floor, self._epochs.newest.vouched(lambda each: each.taken(stream.id)))
        return stream in self._repeated and (is_alone or is_closed)

    def _note_lacking(self) -> None:
        """A parcel that is not stable may be one that members ignore."""
        lacking = (each for each in self._streams if each.taken < each.witnessed)
        self._lacking = {each: each.witnessed for each in lacking if each.name.lane != CARRY}

    def _is_offered(self, stream: Stream, slot: int) -> bool:
        """With f members down, a value is stable only once this member has it, so it cannot go by that.

        Among liars, what few have taken in an epoch that has ended may never be delivered by anyone.
        """
        epoch = self._epochs.newest
        have = [peer.taken(stream.id) > slot for peer in epoch.peers if peer.outbox]
        is_with_all = all(have) and len(have) + 1 >= epoch.config.quorum
        is_next = not epoch.config.liars and slot == stream.delivered  # one holder can then supply it
        is_due = stream.epoch in self._epochs.open or is_with_all or is_next
        # One that waits for another stream runs out of room for slots, or for payloads.
        waits = stream.delivered < min(stream.taken, stream.stable)
        has_room = slot < stream.base + epoch.config.limits.slots and not waits
        return has_room and (slot < stream.overtaken or (is_due and sum(have) > epoch.config.liars))

    def _is_with_peers(self, stream: Stream) -> bool:
        """If n > 2f, any n - f members have enough holders of a stable value, unless void keys made it so.

        Where n <= 2f, all who had it can be gone.
        """
        epoch, judges = self._epochs.newest, self._epochs.judges(stream.name.epoch)
        holders = sum(peer.taken(stream.id) > stream.taken for peer in epoch.peers if peer.outbox)
        lasts = all(each.quorum > each.roster.f for each in judges)
        return holders > epoch.config.liars or (lasts and 1 + len(epoch.present()) < epoch.quorum)

    def _is_withheld(self, stream: Stream, slot: int) -> bool:
        """Its peers see that this member has taken the value, and cannot know that its program lacks it."""
        if stream.name.lane == CARRY or not stream.stable <= slot == stream.delivered < stream.taken:
            return False
        epoch, highest = self._epochs.newest, self._log.highest.get(stream.flow)
        if stream.epoch is None and highest:
            value_id = read_value(self._streams.value(stream, slot)).id(stream.flow)
            if value_id <= highest.id and not self._epochs.is_signed(stream.name.epoch):
                return False  # it was stranded, and its origin has sent it again
        holders = sum(peer.taken(stream.id) > slot for peer in epoch.peers if peer.outbox)
        # What few have taken in an epoch that has ended may never be delivered by anyone.
        enough = 1 if stream.epoch in self._epochs.open else epoch.config.liars + 1
        is_owed = holders >= 2 * epoch.config.liars  # enough correct members have it for all to fetch it
        is_cut = any(peer.outbox is None and not peer.convicted for peer in epoch.peers)
        return holders >= enough and (is_owed or is_cut)

    def faults_left(self, members: dict[str, str]) -> int:
        """A link that is down between two members makes one of them count as faulty."""
        epoch = self._epochs.newest
        up = {name for name, state in members.items() if state == "up"}
        said = (
            (peer.name, peer.status.unreachable) for peer in epoch.peers if peer.name in up and peer.status
        )
        links = {(name, other) for name, others in said for other in others if other in up and other != name}
        left = epoch.config.f - (len(members) - len(up))
        left -= cover({(min(link), max(link)) for link in links}, left + 1)
        # An older epoch still delivers, and a member that has lost its disk since has no part in it.
        for older in self._epochs.open[:-1]:
            absent = (peer.status is not None and peer.status.oldest > older.number for peer in older.peers)
            down = sum(
                gone or self._state(peer) != "up" for peer, gone in zip(older.peers, absent, strict=True)
            )
            left = min(left, older.config.f - down - (epoch.config.name not in up))
        return left

    def warnings(self, now: float, faults_left: int) -> list[str]:
        since = self._origin.waiting_since
        holds = {
            OUTSIDE: faults_left < 0,
            OVERDUE: since is not None and now > since + self._timing.overdue,
            UNSHARED: self._unshared * self._timing.stall >= self._timing.overdue,
            WITHHELD: any(
                now >= began + self._timing.overdue and self._is_withheld(stream, slot)
                for (stream, slot), began in self._withheld.items()
            ),
            HELD: any(
                now >= began + self._timing.overdue and stream.delivered == slot
                for (stream, slot), began in self._held.items()
            ),
            STALLED: any(
                now >= began + self._timing.overdue
                and stream.taken == slot
                and self._is_offered(stream, slot)
                for (stream, slot), began in self._stalled.items()
            ),
            HUNG: self._hangs(self._timing.overdue),
            STUCK: self._origin.stuck,
            MISSED: self.missed,
            OUTDATED: self._epochs.newest.vouched(lambda peer: peer.latest_epoch)
            > self._epochs.newest.number,
            CHANGING: len(self._epochs.open) > 1,
            HISTORY: self._sealing.awaits_history,
        }
        return [text for text, held in holds.items() if held]

    def tick(self, now: float, recovering: bool) -> list[str]:
        """Returns the warnings that have become alarms. Being outside the proof must last a while."""
        self._ticked_at = now
        if recovering:  # it will not be level just because it gives up waiting
            self._behind.add(self._epochs.newest.config.name)
            self._note_lacking()
        if now < self._checked_at + self._timing.stall:
            return []
        self._checked_at, epoch = now, self._epochs.newest
        self._behind = {peer.name for peer in epoch.peers if self._is_behind(peer)}
        if self._is_behind(None):
            self._behind.add(epoch.config.name)
        unshared = any(
            self._is_unshared(stream, delivered) for stream, (delivered, _) in self._earlier.items()
        )
        self._unshared = self._unshared + 1 if unshared else 0
        self._earlier = {stream: (stream.delivered, stream.stable) for stream in self._streams}
        ended = (each for each in self._streams if each.epoch is None and each.name.lane != CARRY)
        lacked = (each for each in ended if any(peer.taken(each.id) < each.delivered for peer in epoch.peers))
        self._repeated = set(filter(self._has_come_again, lacked))
        self._note_lacking()
        self._note_carrying(now)
        wanted = ((stream, stream.taken) for stream in self._lacking)
        self._stalled = {turn: self._stalled.get(turn, now) for turn in wanted if self._is_offered(*turn)}
        turns = ((stream, stream.delivered) for stream in self._streams)
        self._withheld = {turn: self._withheld.get(turn, now) for turn in turns if self._is_withheld(*turn)}
        held = ((stream, stream.delivered) for stream in self._by_time.held)
        self._held = {turn: self._held.get(turn, now) for turn in held}
        warnings = set(self.warnings(now, self.faults_left(self.members(recovering)))) - {
            MISSED,
            CHANGING,
            HISTORY,
        }
        if OUTSIDE not in warnings:
            self._outside_since = None
        elif self._outside_since is None:
            self._outside_since = now
        if self._outside_since is not None and now < self._outside_since + self._timing.overdue:
            warnings.remove(OUTSIDE)
        new, self._raised = warnings - self._raised, warnings
        return sorted(new)
