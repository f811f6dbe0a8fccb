"""Decides which groups get a new epoch, and then has their controllers' folders written.

Every group is decided before any is written, since one that cannot move keeps its addresses from the rest.
A dry run is the deciding alone.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

import msgspec

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.locked_keys import StoredKeys
from rbfoundry.controller.group import Group as Certified
from rbfoundry.controller.upgrade.groups import is_current
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.fleet.rollout import epochs, installed, locking
from rbfoundry.fleet.rollout.deciding import Decider, NextEpoch, joined
from rbfoundry.fleet.rollout.differences import DOUBTED, relies_on_signatures
from rbfoundry.fleet.rollout.epochs import Roster, Signer
from rbfoundry.fleet.rollout.orders import Orders
from rbfoundry.fleet.rollout.records import Applied, State, Step, logged, with_head, write_record
from rbfoundry.fleet.rollout.renewing import MustFollow
from rbfoundry.fleet.rollout.trust import Provers, Trust
from rbfoundry.fleet.status.credential import STATUS_KEY, key_for, write_credential
from rbfoundry.fleet.status.objections import Heard, against_first, against_next, staleness


class Change(NamedTuple):
    """What a run does about one group. `folder` is its latest epoch after the run, if it has one."""

    group: str
    state: State
    folder: Path | None
    why: str = ""


class Decision(NamedTuple):
    """There is a change and a step for each result, and then for each unlisted group."""

    changes: list[Change]
    steps: list[Step]
    epochs: list[NextEpoch]  # in the order in which they must be written


class Rollout:
    """`trust` asks the ledger about a key, as it stands now."""

    def __init__(
        self,
        folder: Path,
        signer: Signer,
        provers: Provers,
        trust: Callable[[str], Trust],
        ask: Callable[[Sequence[Certified], StoredKeys], dict[str, Heard]] = lambda *_: {},
        on_progress: Callable[[str], None] = lambda status: None,
    ) -> None:
        self.folder, self.signer = folder, signer
        self._ask, self._on_progress = ask, on_progress
        self._trust = cache(trust)  # Hundreds of groups share a few dozen keys.
        self._decider = Decider(folder, signer, provers, self._trust, key_for(folder))
        self._status_key, self._roster_of = self._decider.status_key, self._decider.protocols.roster_of
        self._told: list[Path] = []

    def decide(
        self, results: Sequence[Result], orders: Mapping[str, Orders], waiting: Collection[str] = ()
    ) -> Decision:
        """The groups whose folders are named in `waiting` get no epoch, even if they could have one."""
        names = Counter(file_name(result.group.name) for result in results)
        addresses = Counter(member.address for result in results for member in result.group.roster)
        coming, changes = dict[Group, NextEpoch](), dict[Group, Change]()
        for number, result in enumerate(results, 1):
            self._on_progress(f"checking group {number:,} of {len(results):,}")
            group, name = result.group, file_name(result.group.name)
            try:
                if group.problem:
                    raise InputError(group.problem)
                if names[name] > 1:
                    raise InputError(f"another group would also have the folder {name}; rename one")
                if shared := [member.address for member in group.roster if addresses[member.address] > 1]:
                    raise InputError(f"two controllers have the address {shared[0]}; give each its own port")
                decided = self._decider.decide(result, orders.get(name, Orders()))
                if isinstance(decided, NextEpoch):
                    if name in waiting:
                        raise InputError("it waits for another proposal")
                    coming[group] = decided
                else:
                    changes[group] = self._standing(group, hints=decided)
            except InputError as error:
                changes[group] = self._blocked(group, error)
        users = self._users()
        for group, why in self._held_back(coming, users, changes).items():
            if coming.pop(group, None) is None:
                self._told = [epoch for epoch in self._told if epoch != changes[group].folder]
            changes[group] = self._blocked(group, InputError(why))
        taken = {group: list(self._taken(epoch.roster, users)) for group, epoch in coming.items()}
        for group, epoch in coming.items():
            notes = [
                f"{address} is free only once {user} has moved or stopped its controller there"
                for address, user in taken[group]
            ]
            coming[group] = epoch._replace(why=joined([epoch.why, *notes]))
            changes[group] = self._standing(group, coming[group])
        listed = [(changes[result.group], coming.get(result.group)) for result in results]
        listed += [
            (Change(name, "unlisted", self.latest(name), self._doubt_of(name)), None)
            for name in epochs.groups_in(self.folder)
            if name not in names
        ]
        return Decision(
            [change for change, _ in listed],
            [self._step(*pair) for pair in listed],
            # Those that give up an address go first, so that a run that is cut short leaves none shared.
            [coming[group] for group in _givers_first(coming, taken)],
        )

    def write(self, decision: Decision, entry: Applied) -> None:
        """Later runs report the same epochs as `new` or `changed`, until `mark_reported` is called."""
        if self.signer.stands_for:
            raise TypeError("a dry run's epochs are not signed with the rollout's key")
        if self.signer.locks:  # An earlier release or a restore may have left bare keys.
            locking.convert_members(self.folder, self.signer.key, locks=True)
        status_key = epochs.as_stored(self._status_key, self.folder, self.signer)
        # A run may have been killed between writing an epoch and telling the key's record.
        for roster in map(self._roster_of, self._told):
            if isinstance(roster, Certified):
                with self.signer.record.adding(roster.chain):
                    pass
        if decision.epochs or self._told or (self.folder / STATUS_KEY).exists():
            write_credential(self.folder, status_key)  # before any certificate that names the key
        if not (decision.epochs or entry.proposal):
            return
        steps = tuple(step for step in decision.steps if step.bundle)
        with logged(self.folder, msgspec.structs.replace(entry, steps=steps), self.signer.key) as head:
            for number, epoch in enumerate(decision.epochs, 1):
                self._on_progress(f"writing group {number:,} of {len(decision.epochs):,}")
                roster = with_head(
                    epoch.roster, head, epochs.operator_of(self.folder, epoch.before, self.signer)
                )
                write_record(self.folder, roster, epoch.record(entry.proposal))
                bundle = epoch.choice.bundle
                self._told.append(
                    epochs.write_epoch(
                        self.folder, roster, epoch.keys, bundle, self.signer, epoch.why, epoch.options
                    )
                )
        write_credential(self.folder, status_key)

    def mark_reported(self) -> None:
        """Call it once the changes have been printed and saved."""
        for epoch in self._told:
            epochs.mark_reported(epoch)

    def latest(self, name: str) -> Path | None:
        return next(reversed(epochs.epochs_of(self.folder, name)), None)

    def is_repriced(self, group: Group) -> bool:
        """Whether the links of a group's network are not those for which its latest epoch was signed."""
        with suppress(InputError):  # Deciding names the damage.
            if group.network and (epoch := self.latest(file_name(group.name))):
                return installed.signed_network(group.network, self._roster_of(epoch)) is not None
        return False

    def deployed(self, epoch: Path | None) -> Bundle | None:
        """What an epoch runs, which need not be the best protocol known."""
        with suppress(InputError):  # Its group has been told so.
            if epoch:
                return self._decider.protocols.bundle_of(epoch)
        return None

    def _standing(self, group: Group, coming: NextEpoch | None = None, hints: str = "") -> Change:
        """For a group whose latest epoch is the right one, or will be."""
        running = epochs.in_service(self.folder, file_name(group.name))
        news = [text for text in map(epochs.news_of, running) if text is not None]
        state: State = "new" if len(news) == len(running) else "changed"
        if coming:
            epoch = epochs.path_of(self.folder, coming.roster)
            return Change(group.name, state, epoch, joined([*news, coming.why]))
        if not news:
            return Change(group.name, "unchanged", running[-1], hints)
        self._told.append(running[-1])
        return Change(group.name, state, running[-1], joined(news))

    def _step(self, change: Change, coming: NextEpoch | None) -> Step:
        last = self.latest(coming.roster.name) if coming else change.folder
        follows = f"epoch {epochs.number_of(last)}" if last else ""
        with suppress(InputError):
            if last:
                follows += f" ({sha256(msgspec.json.encode(self._roster_of(last))).hexdigest()[:16]})"
        protocol, digest = "", ""
        if coming:
            old, new = self.deployed(last), coming.choice.bundle
            protocol, digest = _in_words(new), new.digest.hex()
            signed = coming.before.certificate.bundle if isinstance(coming.before, Certified) else None
            if old and (was := signed or old.digest) == new.digest:
                protocol = "kept"
            elif old:
                protocol = (
                    f"{_in_words(old) if was == old.digest else 'one that the folder lacks'} -> {protocol}"
                )
        number = epochs.number_of(change.folder) if change.folder else None
        return Step(change.group, change.state, number, change.why, protocol, follows, digest)

    def _blocked(self, group: Group, error: InputError) -> Change:
        last = self.latest(file_name(group.name))
        if last and isinstance(error, MustFollow):
            self._told.append(last)
        doubt = "" if DOUBTED in str(error) else self._doubt_of(file_name(group.name))
        kept = ""
        if bundle := self.deployed(last):
            what = f"the protocol {bundle.proofs[0].key[:12]}, at {bundle.proofs[0].messages} messages"
            kept = f"its latest epoch has {'plans' if bundle.origins else what}"
        return Change(group.name, "blocked", last, joined([str(error), kept, doubt]))

    def _doubt_of(self, name: str) -> str:
        """A group that gets no new epoch runs on, whatever has become of its protocol."""
        for epoch in epochs.in_service(self.folder, name):
            if (bundle := self.deployed(epoch)) and "doubted" in self._decider.protocols.trusts(bundle):
                return DOUBTED
        return ""

    def _users(self) -> dict[str, set[str]]:
        """For each address, the groups whose controllers may be listening on it."""
        users = defaultdict(set)
        for name in epochs.groups_in(self.folder):
            for epoch in epochs.in_service(self.folder, name):
                with suppress(InputError):  # Its own group is told so.
                    for member in self._roster_of(epoch).members:
                        users[member.address].add(name)
        return dict(users)

    def _held_back(
        self, coming: dict[Group, NextEpoch], users: dict[str, set[str]], others: dict[Group, Change]
    ) -> dict[Group, str]:
        """The epochs that must not be written, and the written ones that must not be reported, with why.

        Proofs take time, so the controllers and the ledger are asked after them.
        """
        self._on_progress("asking the controllers for their epochs")
        against = self._objections(coming, users, others)
        if not self.signer.stands_for:  # A dry run signs nothing, and its apply asks again.
            self._trust.cache_clear()
        held = {
            group: "its new protocol has just been disputed or withdrawn, or awaits a new proof; run again"
            for group, epoch in coming.items()
            for trusts in [self._decider.protocols.trusts(epoch.choice.bundle)]
            if "doubted" in trusts or (epoch.choice.is_winner and "unknown" in trusts)
        }
        held |= against
        settled = {file_name(change.group) for change in others.values() if change.state == "unchanged"}
        rosters = {group: epoch.roster for group, epoch in coming.items()} | {
            group: self._roster_of(change.folder)
            for group, change in others.items()
            if change.folder and change.state in ("new", "changed")
        }
        gains = {group: list(self._taken(roster, users)) for group, roster in rosters.items()}
        while True:
            moving = settled | {roster.name for group, roster in rosters.items() if group not in held}
            more = {
                group: f"{address} is still the address of a controller in {self.folder / user}; "
                "give it another, or first change that group, or stop it and delete its folder"
                for group, taken in gains.items()
                for address, user in taken
                if group not in held and user not in moving
            }
            if not more:
                return held
            held |= more

    def _objections(
        self, coming: dict[Group, NextEpoch], users: dict[str, set[str]], others: dict[Group, Change]
    ) -> dict[Group, str]:
        """Asks about each group for which the run would name a folder to copy out.

        The coming epochs get the closing that their controllers show. A group that is to be upgraded should
        be silent. If it answers, it was upgraded before the folder was restored.
        """
        rosters = {g: self._roster_of(one.folder) for g, one in others.items() if one.folder in self._told}
        rosters |= {
            group: one.before if isinstance(one.before, Certified) else one.roster
            for group, one in coming.items()
        }
        asked = {
            group: roster
            for group, roster in rosters.items()
            if isinstance(roster, Certified) and (group in coming or is_current(roster))
        }
        heard = defaultdict(Heard, self._ask(list(asked.values()), self._status_key) if asked else {})
        # An epoch that the folder lacks may have moved them to where the inventory has them.
        elsewhere = [
            moved
            for group, roster in asked.items()
            if heard[roster.name].unheard and not heard[roster.name].stale
            if (moved := _as_listed(roster, group)).members != roster.members
        ]
        if elsewhere:
            again = self._ask(elsewhere, self._status_key)
            heard |= {name: one for name, one in again.items() if one.stale or not one.unheard}
        against = {}
        for group, roster in asked.items():
            said, epoch = heard[roster.name], coming.get(group)
            if epoch is None or not is_current(roster):
                against[group] = staleness(said)
            elif roster is epoch.before:
                against[group] = against_next(said, epoch.roster, epoch.keys, roster, epoch.needs_all_up)
                drained = *(roster.drained or ()), *said.drained
                coming[group] = epoch._replace(
                    roster=epoch.roster.with_drained(drained), older_files=_older_files(said, roster)
                )
            else:
                against[group] = against_first(
                    [at for at in said.taken if users.get(at, set()) <= {roster.name}]
                )
        return {group: why for group, why in against.items() if why}

    def _taken(self, roster: Roster, users: dict[str, set[str]]) -> Iterator[tuple[str, str]]:
        """Each address that the group gains from another since its last reported epoch, and from which."""
        own: set[str] = set()
        for epoch in epochs.in_service(self.folder, roster.name):
            if epochs.news_of(epoch) is None:
                with suppress(InputError):  # One damaged group must not stop the others.
                    own = {member.address for member in self._roster_of(epoch).members}
        for address in (member.address for member in roster.members if member.address not in own):
            yield from ((address, name) for name in sorted(users.get(address, set()) - {roster.name}))


def _older_files(heard: Heard, before: Certified) -> tuple[tuple[str, int], ...]:
    """Nothing is known of a silent controller's files, so it gets the epoch 0."""
    usual = min(heard.epochs, default=before.epoch)
    names = {name for certificate in before.chain.after(usual - 1) for name in certificate.names}
    silent = set(heard.absent) & set(before.names)
    files = ((name, heard.files.get(name, 0 if name in silent else usual)) for name in sorted(names))
    return tuple((name, epoch) for name, epoch in files if epoch < before.epoch)


def _as_listed(roster: Certified, group: Group) -> Certified:
    listed = {member.name: member for member in group.roster}
    return msgspec.structs.replace(roster, members=tuple(listed.get(one.name, one) for one in roster.members))


def _in_words(bundle: Bundle) -> str:
    messages = max(proof.messages for proof in bundle.proofs)
    costs = f"{messages} messages" + ", signed" * relies_on_signatures(bundle)
    if bundle.origins:
        return f"plans {bundle.digest.hex()[:8]} (up to {costs})"
    return f"{bundle.proofs[0].key[:8]} ({costs})"


def _givers_first(
    coming: dict[Group, NextEpoch], taken: dict[Group, list[tuple[str, str]]]
) -> Iterator[Group]:
    """Groups that trade addresses in a circle come in the inventory's order."""
    left = {epoch.roster.name: group for group, epoch in coming.items()}
    givers = {name: {user for _, user in taken[group]} for name, group in left.items()}
    while left:
        yield left.pop(
            next((name for name in left if left.keys().isdisjoint(givers[name])), next(iter(left)))
        )
