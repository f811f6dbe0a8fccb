"""What all the rules share: the member's key, disk and clock, its certificates, peers, lanes and epoch."""

import math
from collections import deque

import msgspec

from rbfoundry.controller.bundle import Plan
from rbfoundry.controller.certificate import Certificate, Chain, Entry
from rbfoundry.controller.config import Limits
from rbfoundry.controller.effects import Effects, Surroundings
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import Signer
from rbfoundry.controller.machine.lane import Agenda, Lane, LaneState
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.wire import EpochId, Malformed, pack
from rbfoundry.controller.quorums import Quorums
from rbfoundry.controller.store import Store

LATEST = (1 << 61) - 1  # microseconds
_KEPT_ALARMS = 32


class Epoch:
    """The epoch that a member runs."""

    def __init__(
        self, certificate: Certificate, round: int, bundle: bytes, plans: tuple[Plan, ...], me: int
    ) -> None:
        self.id: EpochId = (certificate.number, round)
        self.certificate, self.bundle, self.plans = certificate, bundle, plans
        self.quorums = Quorums(certificate)
        self.me, self.bit = me, 1 << me
        self.peers: list[Peer] = []


class Context:
    def __init__(self, keys: Signer, chain: Chain, store: Store, world: Surroundings, limits: Limits) -> None:
        self.keys, self.store, self.world = keys, store, world
        self.limits, self.timing = limits, limits.timing
        self.group, self.share = chain.first.group, chain.first.share
        self.now = world.monotonic()
        self.due = math.inf  # the next timer that belongs to no lane
        self.effects = Effects()  # they leave once the next commit is on disk
        self.alarms: deque[str] = deque(maxlen=_KEPT_ALARMS)
        self.new_alarms: deque[str] = deque(maxlen=_KEPT_ALARMS)
        self.epoch: Epoch | None = None
        self.peers: dict[bytes, Peer] = {}  # every other key that the group has ever had
        self.numbered: list[bytes] = []  # every key, this member's too
        self.joined = 0  # the first certificate that lists this member
        self.links: dict[Link, None] = {}
        self.busy_links: dict[Link, None] = {}
        self.agenda = Agenda()
        self.lanes: dict[int, Lane] = {}
        self.quorum_since = math.inf  # when a quorum of the epoch was last joined
        self.levels_changed = False  # whether a status may have to say something new about `level`
        self.heard = False  # rule 12: enough peers have spoken since the start
        self.suspect = False  # rule 13: the folder is empty or old, and the member has yet to catch up
        self.joinings: dict[bytes, int] = {}  # the first certificate that lists each key
        self.chain = chain
        self._last_numbered = 0
        self.set_chain(chain)
        self.number = self.numbered.index(keys.public)
        for key, data in store.scan(rows.LANE):
            self._open(int.from_bytes(key), msgspec.msgpack.decode(data, type=LaneState))

    def set_chain(self, chain: Chain) -> None:
        self.chain = chain
        for certificate in chain.after(self._last_numbered):
            for member in certificate.members:
                self.joinings.setdefault(member.key, certificate.number)
                if member.key == self.keys.public and not self.joined:
                    self.joined = certificate.number
                    self.numbered.append(member.key)
                elif member.key != self.keys.public and member.key not in self.peers:
                    self.peers[member.key] = Peer(member.key, len(self.numbered), member.name, self.now)
                    self.numbered.append(member.key)
        self._last_numbered = chain.latest.number

    @property
    def running(self) -> Epoch:
        """For code that is reached only inside an epoch."""
        if self.epoch is None:
            raise RuntimeError("the member is in no epoch")
        return self.epoch

    def clock(self, time_ns: int | None = None) -> int:
        """That time or the present one, in microseconds that a frame can hold."""
        return min(max((self.world.time_ns() if time_ns is None else time_ns) // 1000, 0), LATEST)

    def key_of(self, number: int) -> bytes:
        """A correct peer sends its certificates before it names a key or a lane of theirs."""
        if number >= len(self.numbered):
            raise Malformed("a lane of an unknown key")
        return self.numbered[number]

    def lane(self, id: int) -> Lane:
        if (lane := self.lanes.get(id)) is None:
            lane = self._open(id, LaneState())
        return lane

    def own_lane(self, urgent: bool) -> Lane:
        return self.lane(2 * self.number + urgent)

    def _open(self, id: int, state: LaneState) -> Lane:
        key = self.key_of(id >> 1)
        name = self.chain.name_of(key) or ""
        lane = self.lanes[id] = Lane(id, key, name, key == self.keys.public, state, self.agenda)
        lane.caught_up = self.heard and not self.suspect
        lane.stir()
        return lane

    def save_lanes(self) -> None:
        for lane in self.agenda.changed:
            self.store.put(rows.lane_key(rows.LANE, lane.id), pack(lane.state))
        self.agenda.changed.clear()

    def former(self) -> dict[bytes, Entry]:
        """The members that have been removed, and whose epochs are not yet closed."""
        if self.epoch is None:
            return {}
        running = self.epoch.certificate
        earlier = (
            each for each in self.chain.after(running.closed_before - 1) if each.number < running.number
        )
        return {one.key: one for each in earlier for one in each.members if one.key not in running.index}

    def common_links(self) -> list[Link]:
        return [link for link in self.links if link.common]

    def others_have_filled(self, lane: Lane) -> bool:
        """Whether an honest set of the peers has started, and is fetching no gap in the lane."""
        past = (link.peer.bit for link in self.links if link.started and lane.id not in link.filling)
        return self.running.quorums.is_honest(sum(past))

    def has_quorum(self) -> bool:
        """Whether a quorum is connected, and in this member's epoch."""
        if self.epoch is None:
            return False
        present = sum(link.peer.bit for link in self.links if link.common and not link.peer.liar)
        return self.epoch.quorums.is_quorum(present | self.epoch.bit)

    def spoken(self) -> int:
        """This member, and the peers in reach that have sent a status in this epoch."""
        return self.running.bit | sum(link.peer.bit for link in self.links if link.introduced)

    def is_handed_over(self) -> bool:
        """Whether a quorum has sent its handover in this epoch."""
        spoken = sum(link.peer.bit for link in self.links if link.handed_over)
        return self.running.quorums.is_quorum(spoken | self.running.bit)

    def stir_all(self) -> None:
        for lane in self.lanes.values():
            lane.stir()

    def wake(self, at: float) -> None:
        """The rules set these timers anew in each tick."""
        if at < self.due:
            self.due = at

    def alarm(self, text: str) -> None:
        self.alarms.append(text)
        self.new_alarms.append(text)
