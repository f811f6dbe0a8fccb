"""The epochs that a member runs, and whose word counts about each. A new one starts beside the old.

An epoch is *open* until it is *sealed*, which `sealing` decides. It then ends at once: its keys are erased,
nobody votes in it, and its members and thresholds count for nothing. `handover` spreads what it has left.
"""

from collections import Counter
from collections.abc import Callable
from functools import cached_property
from itertools import pairwise

from msgspec import Struct

from rbfoundry.controller.config import Config
from rbfoundry.controller.group import Group, Keys, Roster
from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.peers import Peer, Peers
from rbfoundry.controller.machine.store import Store, read_note, write_note
from rbfoundry.controller.machine.wire import GENERATIONS, StreamName, epoch_prefix
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Rule, ranks
from rbfoundry.core.step import Program


class Identity(Struct, array_like=True, frozen=True):
    """Whose folder it is, and the newest epoch that it has run."""

    group: str
    member: str
    epoch: int
    digest: bytes


class _Saved(Struct, array_like=True, frozen=True):
    group: Group
    keys: Keys
    types: tuple[str, ...]
    rules: tuple[Rule, ...]
    sealed: bool = False  # only 0.4.0 and earlier kept such epochs
    handed_over: dict[str, int] = {}


class Seals(Struct, array_like=True):
    open_from: int  # every epoch before this one is sealed; 0 until a member that has joined is told
    stale_before: int = 0  # and those before this one were sealed long ago
    recount: bool = False  # what was stable before a seal may have too few holders now
    level_before: int = 0  # every member has had the same of the unsigned epochs before this one
    recent: list[tuple[int, int]] = []  # `open_from` and the clock at each seal that is not stale yet
    paused_before: int = 0  # like `level_before`, but for members that have yet to show new keys


class Jury:
    """Peers whose word counts once they have shown the keys of epoch `number`, or later ones."""

    def __init__(self, roster: Roster, peers: list[Peer], number: int, quorum: int) -> None:
        self.roster, self.peers, self.number, self.quorum = roster, peers, number, quorum
        # In a pair, a peer that lies leaves nobody to disagree with, and signatures keep it from forging.
        self.liars = 0 if len(roster.names) == 2 and roster.signers else roster.liars

    def members(self) -> list[Peer]:
        return [peer for peer in self.peers if peer.epoch >= self.number]

    def present(self) -> list[Peer]:
        """The members that are connected now, and have said what they have."""
        return [peer for peer in self.members() if peer.outbox is not None and peer.listed and peer.status]

    def vouched(self, claim: Callable[[Peer], int]) -> int:
        """The highest claim that some correct member has made."""
        said = sorted(map(claim, self.members()))
        return said[-1 - self.liars] if len(said) > self.liars else 0

    def held(self, stream: bytes, own: int) -> int:
        """How many of a stream's values n - f members have, if this one has `own`."""
        counts = sorted([own, *(peer.taken(stream) for peer in self.members())])
        return counts[-self.quorum] if len(counts) >= self.quorum else 0


class Epoch(Jury):
    def __init__(self, config: Config, peers: Peers) -> None:
        others = [peers.setdefault(name, Peer(name)) for name in config.names if name != config.name]
        super().__init__(config.group.roster, others, config.group.epoch, config.quorum)
        self.config = config
        self.key = config.keys.pairs[config.name]  # nobody else has it
        self.signing_key = config.keys.signing_key if self.roster.signers else None
        # Without signatures nothing can be handed over, so what needs more than one holder must be stable.
        self.delivers_at_once = bool(self.roster.signers) or not config.saves_votes
        self.programs = [Program(config.protocol, rank) for rank in range(config.n)]
        self.landed = 0  # how many parcels have, in this epoch
        self.handed_over: dict[str, int] = {}  # by member: after how many it last had nothing left to carry
        self.brought: Counter[str] = Counter()  # by carrier: those that landed in this life and answered none
        self._tests: dict[int, list[list[list[tuple[int, int]]]]] = {}

    def ignores_parcels(self, origin: str) -> bool:
        return bool(self.liars) and (self.number == 1 or self.handed_over.get(origin, -1) >= self.landed)

    @cached_property
    def repeats_hearsay(self) -> bool:
        """Whether liars alone can make a correct member vote in a correct origin's stream."""
        liars, rules = self.config.liars, self.config.protocol.rules
        sending = (rule for rule in rules if rule.tests and rule.action is not Action.DELIVER)
        return any(
            all(test.count <= min(liars, (test.senders & ~ORIGIN).bit_count()) for test in rule.tests)
            for rule in sending
        )

    def tests(self, rank: int) -> list[list[list[tuple[int, int]]]]:
        """By sender and type: the count and the senders of each of that rank's tests that counts it."""
        if rank not in self._tests:
            program = self.programs[rank]
            table = self._tests.setdefault(rank, [[[] for _ in range(program.types)] for _ in self.programs])
            for kind, count, senders in {test for rule in program.rules for test in rule.tests}:
                for sender in ranks(senders):
                    table[sender][kind].append((count, senders))
        return self._tests[rank]

    @property
    def most_values(self) -> int:
        """That a correct member can send in one instance: each is some correct member's lock."""
        protocol = self.config.protocol
        relays = any(rule.action is Action.RELAY for rule in protocol.rules)
        return len(protocol.types) * (protocol.n if relays else 1) + 2


class Epochs:
    def __init__(self, config: Config, store: Store, peers: Peers) -> None:
        self._store, self._peers = store, peers
        saved = read_note(store, "epochs", list[_Saved], [])
        known = read_note(store, "rosters", list[Roster], []) or [each.group.roster for each in saved]
        self.rosters = {roster.epoch: roster for roster in known}  # of every epoch that it has heard of
        self.open: list[Epoch] = []  # oldest first; the member broadcasts in the oldest
        self._bridges: list[Jury] = []
        self.arrived: set[str] = set()  # the members of unsigned epochs that are known to have new keys
        for each in saved:
            if not each.sealed:
                protocol = Protocol("", len(each.group.members), each.types, (), each.rules)
                self.open.append(
                    epoch := Epoch(Config(protocol, each.group, each.keys, config.limits), peers)
                )
                epoch.handed_over = each.handed_over
        first = self.open[0].number if self.open else int(config.group.epoch == 1)
        self.seals = read_note(store, "seals", Seals, Seals(first, first))
        self.unchanged = self.check(config)  # the disk last ran this very epoch
        self.add(config)

    @property
    def newest(self) -> Epoch:
        return self.open[-1]

    def find(self, number: int) -> Epoch | None:
        return next((epoch for epoch in self.open if epoch.number == number), None)

    def judges(self, number: int) -> list[Jury]:
        """Who may vouch for a stream of epoch `number`, and how many it takes."""
        juries = (*self.open, *self._bridges)
        return [jury for jury in juries if jury.roster.epoch >= number] or [self.newest]

    def may_exist(self, name: StreamName) -> bool:
        """Whether a value may wait for the stream. One of an epoch whose files are lacking waits for those.

        Members close an unsigned epoch at different times. Where it had liars, all that a correct origin can
        name was taken before, so that must not decide whether a liar's value is delivered.
        """
        return self._fits_roster(name) and (self.had_liars(name.epoch) or not self.is_closed(name.epoch))

    def had_liars(self, number: int) -> bool:
        return bool((self.rosters.get(number) or self.rosters[min(self.rosters)]).liars)

    def may_be_unsigned(self, name: StreamName) -> bool:
        return self._fits_roster(name) and not self.is_signed(name.epoch)

    def _fits_roster(self, name: StreamName) -> bool:
        if (roster := self.rosters.get(name.epoch)) is not None:
            return name.origin in roster.names
        began_signed = not name.epoch and self.is_signed(1)
        return name.epoch < self.newest.number and not began_signed

    def is_closed(self, number: int) -> bool:
        """Whether the epoch has no signers, and the witnesses' word can add nothing to it any more."""
        return not self.is_signed(number) and number < max(self.seals.level_before, self.seals.paused_before)

    def is_closed_at(self, peer: Peer, number: int) -> bool:
        """The same, by a peer's word. Its reports of that epoch are then complete."""
        status = peer.status if peer.listed else None
        before = max(status.level_before, status.paused_before) if status else 0
        return number < before and not self.is_signed(number)

    def closed_before(self, peer: Peer) -> int:
        """By a peer's word. Its pause is about to end if it has yet to hear of an arrival."""
        if (status := peer.status) is None:
            return 0
        paused_before = status.paused_before if self.arrived <= peer.arrived else 0
        return min(max(status.level_before, paused_before), peer.epoch)

    def refused(self, name: StreamName, count: int, any_pause: bool = True) -> int:
        """How many of a stream's first slots a correct peer lacks that has closed their epoch."""

        def lacks(peer: Peer) -> int:
            lacking = count - peer.taken(name.id)
            is_final = any_pause or name.epoch < self.closed_before(peer)
            return lacking if lacking > 0 and is_final and self.is_closed_at(peer, name.epoch) else 0

        return 0 if self.is_signed(name.epoch) else self.open[0].vouched(lacks)

    def is_signed(self, number: int) -> bool:
        return number in self.rosters and bool(self.rosters[number].signers)

    def may_gain(self, name: StreamName) -> bool:
        """Also where void keys vouch for it, so that a sleeper takes nothing that it could not hand over."""
        roster = self.rosters.get(name.epoch)
        is_surplus = roster is not None and roster.liars and name.generation >= GENERATIONS
        return self.may_exist(name) and not (is_surplus or self.is_closed(name.epoch))

    def is_stale(self, name: StreamName) -> bool:
        """Whether the stream's origin was removed long ago."""
        return name.epoch < self.seals.stale_before and self.is_removed(name.origin)

    def is_removed(self, member: str) -> bool:
        return not any(member in epoch.roster.names for epoch in self.open)

    def build_bridges(self) -> bool:
        """Let the members of a weaker epoch, which this one never ran, vouch for it while it is open.

        That is how a group that grows into more liars gets its history. Returns whether any jury is new.
        """
        known = [jury.roster for jury in (*self.open, *self._bridges)]
        for epoch in self.open:
            said = [(peer, peer.status) for peer in epoch.present() if peer.status]
            for number, roster in self.rosters.items():
                weaker = self.seals.open_from <= number < epoch.number and roster.liars < epoch.liars
                if weaker and roster not in known:
                    peers = [peer for peer in epoch.peers if peer.name in roster.names]
                    unsealed = [(peer, status) for peer, status in said if status.oldest_open <= number]
                    running = sum(peer in peers and status.oldest <= number for peer, status in unsealed)
                    if 1 + len(unsealed) >= epoch.quorum and running > roster.liars:
                        self._bridges.append(Jury(roster, peers, epoch.number, MAX_NODES + 1))
                        return True
        return False

    def check(self, config: Config) -> bool:
        """Refuse a configuration that is stale or someone else's. Returns whether it is the one last run."""
        group = config.group
        last = read_note(self._store, "epoch", Identity, Identity(group.name, config.name, 0, b""))
        if (last.group, last.member) != (group.name, config.name):
            raise InputError(
                f"the data folder belongs to {last.member} of group {last.group}: "
                f"expected the one of {config.name} of group {group.name}"
            )
        if group.epoch < last.epoch:
            raise InputError(f"the group file is for epoch {group.epoch}: expected {last.epoch} or later")
        if (group.epoch, config.digest) == (last.epoch, last.digest):
            return True
        # Files that were read while they were being replaced may be put right, until something rests on them.
        settled = self.seals.open_from >= last.epoch or self._has(last.epoch)
        if group.epoch == last.epoch and (settled or self.rosters.get(last.epoch) != group.roster):
            raise InputError(
                f"epoch {group.epoch} has run here with another protocol, roster or keys: "
                "a change needs a new epoch (`rbfoundry keys --after`)"
            )
        if used := [number for number in self._abandoned(group) if self._has(number)]:
            raise InputError(
                f"the data folder holds broadcasts of another epoch {used[0]} than the group has had: "
                "expected files that were made with `--after` from this member's own, or an empty folder"
            )
        return False

    def _abandoned(self, group: Group) -> list[int]:
        """The epochs that this member knows, and in whose place the group has had others."""
        return [
            each.epoch for each in group.earlier if self.rosters.get(each.epoch, each).key_set != each.key_set
        ]

    def _has(self, number: int) -> bool:
        return bool(self._store.scan(tables.VALUE + epoch_prefix(number), limit=1))

    def add(self, config: Config) -> None:
        """Only after `check`."""
        group, epoch = config.group, Epoch(config, self._peers)
        earlier = self.find(group.epoch)
        replaced = earlier is not None and earlier.config.digest != config.digest
        if earlier is not None and not replaced:
            epoch.handed_over = earlier.handed_over
        void = [*self._abandoned(group), *([group.epoch] if replaced else [])]
        for number in void:
            for prefix in (
                table + epoch_prefix(number) for table in (tables.STREAM, tables.OPEN, tables.PART)
            ):
                for key, _ in self._store.scan(prefix):
                    self._store.put(prefix + key, None)
        self.open = [*(each for each in self.open if each.number not in (*void, group.epoch)), epoch]
        self.rosters |= {roster.epoch: roster for roster in (*group.earlier, group.roster)}
        self._bridges = [] if void else self._bridges
        write_note(self._store, "rosters", list(self.rosters.values()))
        write_note(self._store, "epoch", Identity(group.name, config.name, group.epoch, config.digest))
        self.save()

    def may_prune_alone(self, peer: Peer, name: StreamName, slot: int, is_lost: bool) -> bool:
        """A member may have pruned what too few others ever had. It is believed about its own broadcasts.

        It is also about those that their origin has lost, as a removed one has, if none of n - f members has
        the slot: what was stable since the seal is with one of those.
        """
        epoch = self.open[0]
        if name.epoch >= self.seals.open_from or peer not in epoch.members():
            return False
        if peer.name != name.origin and (
            not (is_lost or self.is_removed(name.origin))
            or 1 + len(epoch.present()) < epoch.quorum
            or any(each.floor(name.id) <= slot < each.taken(name.id) for each in epoch.members())
        ):
            return False
        return bool(self.is_signed(name.epoch) and epoch.liars) and not epoch.ignores_parcels(peer.name)

    def keeps_holders(self, first: int, last: int) -> bool:
        """Whether what was stable in the one epoch is sure to have enough witnesses in the other."""
        return all(
            old and new and set(old.names) <= set(new.names) and new.liars <= old.liars
            for old, new in pairwise(map(self.rosters.get, range(first, last + 1)))
        )

    def seal(self, open_from: int) -> None:
        """End every epoch before that one."""
        first, self.open = self.open[0], [epoch for epoch in self.open if epoch.number >= open_from]
        self.seals.recount |= not self.keeps_holders(first.number, self.open[0].number)
        self.seals.open_from = open_from
        self._bridges = [jury for jury in self._bridges if jury.roster.epoch >= open_from]
        self.save()

    def save(self) -> None:
        self.smallest_quorum = min(epoch.quorum for epoch in self.open)
        write_note(self._store, "epochs", [_saved(epoch) for epoch in self.open])
        write_note(self._store, "seals", self.seals)


def _saved(epoch: Epoch) -> _Saved:
    config, protocol = epoch.config, epoch.config.protocol
    return _Saved(config.group, config.keys, protocol.types, protocol.rules, False, epoch.handed_over)
