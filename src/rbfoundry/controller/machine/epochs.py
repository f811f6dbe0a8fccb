"""The epochs that a member runs. A new one starts beside the old, so a rolling change stops nothing.

An epoch is *open* until n - f members have the newest one, and no other member still uses older keys (or the
overlap has run out). Then it is *sealed*: its keys are void, this member's broadcasts move on, and what it
decides is delivered only once it is stable. The member still votes in it, over the new connections, because
a peer that has not sealed it may deliver on the strength of the protocol alone. The epoch is dropped when
every member has sealed it and has taken the same values.
"""

import msgspec
from msgspec import Struct

from rbfoundry.controller.config import Config
from rbfoundry.controller.group import KEY_BYTES, Group, Keys
from rbfoundry.controller.machine.peers import Peer, Peers
from rbfoundry.controller.machine.store import Store, read_note, write_note
from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import Action, Protocol, Rule, ranks
from rbfoundry.core.step import Program

_KEPT = 8  # a liar, or a uniform model, keeps a sealed epoch from being dropped until there are this many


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
    sealed: bool


class Epoch:
    def __init__(self, config: Config, peers: Peers) -> None:
        self.config, self.number = config, config.group.epoch
        self.key = config.keys.pairs[config.name]  # nobody else has it
        self.programs = [Program(config.protocol, rank) for rank in range(config.n)]
        self.peers = [peers.setdefault(name, Peer(name)) for name in config.names if name != config.name]
        self._tests: dict[int, list[list[list[tuple[int, int]]]]] = {}
        self.sealed_at: float | None = None

    def tests(self, rank: int) -> list[list[list[tuple[int, int]]]]:
        """By sender and type: the count and the senders of each of that rank's tests that counts it."""
        if rank not in self._tests:
            program = self.programs[rank]
            table = self._tests.setdefault(rank, [[[] for _ in range(program.types)] for _ in self.programs])
            for kind, count, senders in {test for rule in program.rules for test in rule.tests}:
                for sender in ranks(senders):
                    table[sender][kind].append((count, senders))
        return self._tests[rank]

    def members(self) -> list[Peer]:
        """The peers that have shown this epoch's keys, or later ones."""
        return [peer for peer in self.peers if peer.epoch >= self.number]

    @property
    def most_values(self) -> int:
        """That a correct member can send in one instance: each is some correct member's lock."""
        protocol = self.config.protocol
        relays = any(rule.action is Action.RELAY for rule in protocol.rules)
        return len(protocol.types) * (protocol.n if relays else 1) + 2


class Epochs:
    def __init__(self, config: Config, store: Store, peers: Peers, now: float) -> None:
        self._store, self._peers = store, peers
        self.unchanged = self.check(config)  # the disk last ran this very epoch
        self.running: list[Epoch] = []  # oldest first
        self._quorum_at: float | None = None  # since when n - f members have had the newest
        self._old_keys_at = now  # when a member of the newest was last connected under older keys
        for saved in read_note(store, "epochs", list[_Saved], []):
            if saved.group.epoch < config.group.epoch:
                protocol = Protocol("", len(saved.group.members), saved.types, (), saved.rules)
                self.running.append(Epoch(Config(protocol, saved.group, saved.keys, config.limits), peers))
                self.running[-1].sealed_at = now if saved.sealed else None
        self.add(config)

    @property
    def newest(self) -> Epoch:
        return self.running[-1]

    @property
    def open(self) -> list[Epoch]:
        """Oldest first. The member broadcasts in the oldest."""
        return [epoch for epoch in self.running if epoch.sealed_at is None]

    def find(self, number: int) -> Epoch | None:
        return next((epoch for epoch in self.running if epoch.number == number), None)

    def judges(self, number: int) -> list[Epoch]:
        """The epochs whose members may vouch for a stream of epoch `number`."""
        return [epoch for epoch in self.running if epoch.number >= number] or [self.newest]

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
        if group.epoch == last.epoch and config.digest != last.digest:
            raise InputError(
                f"epoch {group.epoch} has run here with another protocol, roster or keys: "
                "a change needs a new epoch (`rbfoundry keys --after`)"
            )
        return group.epoch == last.epoch

    def add(self, config: Config) -> None:
        self.running = [*self.running[1 - _KEPT :], Epoch(config, self._peers)]
        self._quorum_at = None
        group = config.group
        write_note(self._store, "epoch", Identity(group.name, config.name, group.epoch, config.digest))
        self._save()

    @property
    def may_seal(self) -> bool:
        return len(self.open) > 1 and len(self.newest.members()) + 1 >= self.newest.config.quorum

    @property
    def serves_old_keys(self) -> bool:
        return any(peer.outbox and peer.epoch < self.newest.number for peer in self.newest.peers)

    def seal_if_due(self, now: float) -> bool:
        newest = self.newest
        said, liars = (
            [peer.status.oldest_open for peer in newest.members() if peer.status],
            newest.config.liars,
        )
        # Those that a correct member has sealed.
        if passed := [each for each in self.open[:-1] if sum(one > each.number for one in said) > liars]:
            self._seal(passed, now)
            return True
        if not self.may_seal:
            return False
        if self._quorum_at is None:
            self._quorum_at = now
        limits, waited = newest.config.limits, now - self._quorum_at
        if self.serves_old_keys:
            self._old_keys_at = now
        # A peer on the old keys may only be between two connections.
        expected = now < max(self._quorum_at, self._old_keys_at) + limits.timing.recovery
        if expected and len(newest.members()) < len(newest.peers) and waited < limits.overlap_seconds:
            return False
        self._seal(self.open[:-1], now)
        return True

    def _seal(self, epochs: list[Epoch], now: float) -> None:
        for epoch in epochs:
            epoch.sealed_at = now
        self._save()

    def drop(self, epoch: Epoch) -> None:
        self.running.remove(epoch)
        self._save()

    def _save(self) -> None:
        self.smallest_quorum = min(epoch.config.quorum for epoch in self.running)
        write_note(self._store, "epochs", [_saved(epoch) for epoch in self.running])


def _saved(epoch: Epoch) -> _Saved:
    config, sealed = epoch.config, epoch.sealed_at is not None
    keys = config.keys
    if sealed:
        void = dict.fromkeys(keys.pairs, bytes(KEY_BYTES))
        keys = msgspec.structs.replace(keys, pairs=void | {keys.member: epoch.key})
    return _Saved(config.group, keys, config.protocol.types, config.protocol.rules, sealed)
