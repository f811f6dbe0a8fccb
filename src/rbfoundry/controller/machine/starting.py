"""Rule 12: every start is the same, because a member cannot know whether its folder is current.

It waits for its peers, and catches up in each lane before it signs or votes there. That makes it rare that a
member on an old image votes twice, which costs a round. One that knows its folder to be old gives up on no
timer. It waits only for its own key's batches and for what an honest set has, so liars cannot draw it out.
"""

import math
from collections.abc import Callable, Iterable
from functools import partial

import msgspec

from rbfoundry.controller.certificate import Chain
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import FOLDER, Signer, ref_of
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.fetching import Fetching, Want
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.reader import Readers
from rbfoundry.controller.machine.settling import Settling
from rbfoundry.controller.machine.vouching import Vouching
from rbfoundry.controller.machine.wire import NOWHERE, CaughtUp, Folder, Header, Hello, Place, Ref
from rbfoundry.controller.quorums import Quorums
from rbfoundry.controller.store import Store
from rbfoundry.core.errors import InputError


class Identity(msgspec.Struct):
    key: bytes
    folder: Folder
    secret: bytes  # for the short hashes
    met: dict[bytes, Folder] = {}  # the first folder that each peer has shown
    earlier: list[bytes] = []  # the keys that have had this folder


def load_identity(
    store: Store, keys: Signer, chain: Chain, world: Surroundings, first_start: bool
) -> Identity:
    """A member whose key has been replaced may go on with its old folder."""
    name = chain.name_of(keys.public)
    if name is None:
        raise InputError(f"this key is in no epoch of group {chain.latest.name}: expected a member's key")
    saved = rows.read_note(store, "identity", list[Identity], [])
    if first_start and (saved or rows.read_note(store, "log", int, 0)):
        raise InputError(
            "this is not a first start, because the data folder has been used: leave that option out"
        )
    if saved and saved[0].key == keys.public:
        return saved[0]
    if saved:
        keys_of_name = [entry.key for each in chain for entry in each.members if entry.name == name]
        if saved[0].key not in keys_of_name[: keys_of_name.index(keys.public)]:
            raise InputError(
                f"the data folder belongs to another key, of {chain.name_of(saved[0].key)}: "
                f"expected the folder of {name}, or an empty one"
            )
    id = world.random_bytes(16)
    identity = Identity(keys.public, Folder(id, keys.sign(FOLDER, id)), world.random_bytes(16))
    if saved:
        identity.secret, identity.met = saved[0].secret, saved[0].met
        identity.earlier = [*saved[0].earlier, saved[0].key]
    rows.write_note(store, "identity", [identity])
    return identity


class Starting:
    def __init__(
        self,
        context: Context,
        identity: Identity,
        chains: Chains,
        fetching: Fetching,
        vouching: Vouching,
        handovers: Handovers,
        readers: Readers,
        settling: Settling,
    ) -> None:
        self._context, self.identity, self._chains, self._fetching = context, identity, chains, fetching
        self._vouching, self._handovers, self._readers = vouching, handovers, readers
        self._settling = settling
        self._patient_until = context.now + context.timing.recovery
        self._heard_at = math.inf
        self.is_said_to_be_spare: Callable[[Peer], bool] = lambda _: False
        self._wants: dict[Lane, dict[Peer, Want]] = {}  # the highest header of each peer's that matters
        self._shown: dict[tuple[Lane, Peer], Ref] = {}  # the same, for good, so that each peer shows only one
        self._ends: dict[Lane, Place] = {}  # the highest place of any goal
        self._announced: dict[Lane, tuple[int, bool]] = {}
        self._deliveries: dict[Lane, int] = {}  # how many had been begun when it caught up
        self._goals: dict[Lane, tuple[object, int, list[Ref]]] = {}  # an epoch, its slots, and named batches

    def on_hello(self, link: Link, hello: Hello) -> None:
        """The first on a connection."""
        context, readers, peer = self._context, self._readers, link.peer
        if is_forgotten := bool(hello.met) and peer.key not in self.identity.met:
            readers.doubt_all_keys()
        if peer.key not in self.identity.met:
            self.identity.met[peer.key] = hello.folder
            rows.write_note(context.store, "identity", [self.identity])
        met = hello.met
        differs = met and met.id != self.identity.folder.id
        if differs and met and context.world.verify(context.keys.public, FOLDER, met.id, met.signature):
            self._settling.on_other_folder()
            if readers.first_start:
                readers.deny_first_start()
                context.alarm(f"this is not a first start: {peer.name} has met this member on another folder")
        for header in hello.highest:
            lane, ref = context.lane(header.lane), ref_of(context.group, header)
            is_new = (lane.own or not readers.is_settled(lane.id)) and ref.place > readers.seen(lane.id)
            adopts = lane.own and not lane.caught_up
            wanted = (adopts or context.epoch is None) and ref.place > lane.state.reach
            if is_new or wanted:
                self._chains.check_header(lane, ref, header)
                readers.see(lane.id, ref)
            if is_forgotten and context.epoch and ref.certificate > context.epoch.id[0]:
                self._chains.check_header(lane, ref, header)
                readers.doubt_up_to(lane.id, ref)
            if lane.own:
                self._settling.see(lane, ref, header)
            if wanted and (lane, peer) not in self._shown:
                self._shown[lane, peer] = ref
                wants = self._wants.setdefault(lane, {})
                want = next((each for each in wants.values() if each.ref == ref), None)
                wants[peer] = want = want or Want(ref, context.now, keeps=lane.own)
                want.sources[peer] = None
                if lane.own:  # its broadcasts wait for that job
                    want.is_patient = partial(self._is_attested, lane, ref)
                lane.stir()

    def on_shown(self, headers: Iterable[Header]) -> None:
        """In any `Hello`, even a removed member's. A lost folder may have delivered those batches."""
        context = self._context
        for header in headers if context.suspect else ():
            if header.lane >> 1 < len(context.numbered):
                lane, ref = context.lane(header.lane), ref_of(context.group, header)
                self._chains.check_header(lane, ref, header)
                self._readers.suspect_up_to(lane.id, ref)

    def on_caught_up(self, link: Link, message: CaughtUp) -> None:
        self._readers.on_caught_up(2 * link.peer.number + message.urgent, message)

    def announce(self, link: Link, lane: Lane) -> None:
        """Until it has caught up, a member may not know all that its own key has signed."""
        if lane.own and lane.caught_up:
            settling = self._settling
            link.say(CaughtUp(lane.urgent, self._readers.seen(lane.id), settling.number, settling.informed))

    def announce_news(self, lane: Lane) -> None:
        if lane.caught_up and self._announced.get(lane) != (
            run := (self._settling.number, self._settling.informed)
        ):
            self._announced[lane] = run
            for link in self._context.links:
                self.announce(link, lane)

    def may_join(self, peers: list[Peer]) -> bool:
        """Rule 7: whether a member in no epoch has fetched its peers' heads, or waited long enough."""
        context = self._context
        if not all(peer.link and peer.link.epoch for peer in peers) and context.now < self._patient_until:
            context.wake(self._patient_until)
            return False
        self._heard_at = min(self._heard_at, context.now)
        for lane, wants in self._wants.items():
            for want in wants.values():
                if (
                    not want.tried
                    and context.now < self._patience(lane)
                    and self._is_attested(lane, want.ref)
                ):
                    context.wake(self._patience(lane))
                    return False
        return True

    def _is_attested(self, lane: Lane, ref: Ref) -> bool:
        """Whether an honest set has shown this batch or a higher one. Liars must not hold up a start."""
        epoch = self._context.epoch
        certificate = epoch.certificate if epoch else self._context.chain.latest
        keys = {peer.key for (each, peer), shown in self._shown.items() if each is lane and shown >= ref}
        members = sum(1 << at for key, at in certificate.index.items() if key in keys)
        return (epoch.quorums if epoch else Quorums(certificate)).is_honest(members)

    def _patience(self, lane: Lane) -> float:
        return max(self._heard_at, lane.progressed_at) + self._context.timing.stall

    def listen(self) -> None:
        context = self._context
        epoch = context.running
        if not context.heard:
            spoken = context.spoken()
            if spoken != epoch.quorums.everyone and context.now < self._patient_until:
                context.wake(self._patient_until)
            elif epoch.quorums.is_quorum(spoken):
                context.heard = context.effects.readable = True
                self._heard_at = context.now
                if self._readers.first_start and not epoch.quorums.is_enough(spoken):
                    self._readers.doubt_first_start()
                self._readers.on_heard()
                context.stir_all()

    def fetch(self, lane: Lane) -> None:
        """A batch of the member's own key is adopted. The others are only staged, for the handover."""
        context = self._context
        for peer, want in list(self._wants.get(lane, {}).items()):
            if want.tried or (context.epoch and not lane.own):
                del self._wants[lane][peer]
            elif not lane.own or (context.epoch and want.ref.epoch <= context.epoch.id):
                self._fetching.pursue(lane, ("start", peer), [want])

    def is_over(self) -> bool:
        """Whether it has caught up in every lane, and has delivered what it then held."""
        context = self._context
        return context.heard and all(
            lane.caught_up and not self._is_delivering(lane) for lane in context.lanes.values()
        )

    def _is_delivering(self, lane: Lane) -> bool:
        """A long gap that no honest set is past may be a liar's, who can then make it last at will."""
        context = self._context
        if lane.tasks.done >= self._deliveries.get(lane, 0):
            return False
        return not lane.has_had_gap(context.now - context.timing.overdue) or context.others_have_filled(lane)

    def has_caught_up(self, lane: Lane) -> bool:
        context = self._context
        insists = context.suspect and not (lane.own and lane.urgent)
        if not context.heard or (insists and not self._has_heard_enough(lane)):
            return False
        epoch, tally, named = context.running, self._vouching.tally(lane), self._handovers.named.get(lane, {})
        if lane not in self._goals or self._goals[lane][0] is not epoch:
            may_lag = insists or lane in self._goals  # a new epoch must not wipe the goal
            if may_lag and not epoch.quorums.is_quorum(context.spoken()):
                return False
            slots = max(
                (
                    slots
                    for slots in tally.slots.values()
                    if epoch.quorums.is_honest(
                        sum(peer.bit for peer, its in tally.slots.items() if its >= slots)
                    )
                ),
                default=0,
            )
            attested = [  # no liar can make up a batch of this member's own key
                ref
                for ref, each in named.items()
                if epoch.quorums.is_honest(each.vouchers)
                or (lane.own and self._handovers.may_follow(ref, each))
            ]
            self._goals[lane] = epoch, slots, attested
            places = [ref.place for ref in attested] + [(*epoch.id, slots - 1)] * bool(slots)
            self._ends[lane] = max([self._ends.get(lane, NOWHERE), *places])
        _, slots, refs = self._goals[lane]
        wants = self._wants.get(lane, {}).values()
        if lane.own and any(want.job for want in wants):
            return False  # its answers may be waiting behind those of other lanes
        lags = tally.own_slots < slots or any(ref in named and not named[ref].want.tried for ref in refs)
        if (lags or wants) and context.now < self._patience(lane):
            lane.wake(self._patience(lane))
            return False
        lags = lags or max(lane.state.reach, lane.state.delivered) < self._ends[lane]
        if lags and insists and not lane.given_up and self._is_on_offer(lane):
            lane.wake(context.now + context.timing.stall)
            return False
        del self._goals[lane]
        self._deliveries[lane] = lane.tasks.done + len(lane.tasks)
        self._wants.pop(lane, None)
        return True

    def _has_heard_enough(self, lane: Lane) -> bool:
        """Too few may be left to attest a handover. On one peer's word, only confirming waits for it."""
        context, settling = self._context, self._settling
        if settling.informed or settling.looks_new:
            return True
        if not (removed := settling.awaited() & context.former().keys()):
            return False
        due = self._heard_at + context.timing.overdue
        lane.wake(max(due, context.now + context.timing.stall))
        is_ready = context.now >= due and settling.awaits_only_earlier_groups and not settling.is_arriving()
        return is_ready and all(self.is_said_to_be_spare(context.peers[key]) for key in removed)

    def _is_on_offer(self, lane: Lane) -> bool:
        """Whether an honest set in reach still has what the member lacks, or too few are in reach to tell."""
        context, tally, named = self._context, self._vouching.tally(lane), self._handovers.named.get(lane, {})
        present, quorums = context.spoken(), context.running.quorums
        ahead = sum(peer.bit for peer, slots in tally.slots.items() if slots > tally.own_slots)
        offers = [ahead, *(each.vouchers for each in named.values())]
        can_tell = quorums.is_quorum(present) if self._settling.is_attested else quorums.is_lasting(present)
        return not can_tell or any(quorums.is_honest(each & present) for each in offers)
