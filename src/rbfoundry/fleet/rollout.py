"""Decides which groups get a new epoch, and has their controllers' folders written.

Every group is decided before any is written, since one that cannot move keeps its addresses from the rest.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.changes import UnsafeChange, check_change
from rbfoundry.controller.group import Group as Certified
from rbfoundry.controller.group import Keys, make_group
from rbfoundry.controller.upgrade.groups import UPGRADE_STEPS
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.fleet import epochs, installed
from rbfoundry.fleet.addresses import file_name
from rbfoundry.fleet.differences import DOUBTED, Provers, Trust, differences
from rbfoundry.fleet.epochs import Roster, Signer
from rbfoundry.fleet.inventory import Group
from rbfoundry.fleet.results import Result

_LIVE_RUNS = {
    "not run": "it has had no live run",
    "inconclusive": "its live run is inconclusive",
    "violated": "its live run violated a property",
}


class Change(NamedTuple):
    """What a run did about one group. `folder` is its latest epoch, if it has one."""

    group: str
    state: Literal["new", "changed", "unchanged", "blocked", "unlisted"]
    folder: Path | None
    why: str = ""


class Orders(NamedTuple):
    """What the operator asks of one group, whether or not it has changed."""

    renew: bool  # move it to its winning protocol
    upgrade: bool  # if its files are an earlier release's
    close: bool  # the epochs before its latest
    new_keys: frozenset[str]  # for these controllers


class _Plan(NamedTuple):
    """An epoch that is ready to be written."""

    roster: Certified
    keys: list[Keys]
    bundle: Bundle
    why: str


class _MustFollow(InputError):
    """The next epoch is safe only after one that no run has reported yet."""


class Rollout:
    """`trust` asks the ledger about a key, as it stands now."""

    def __init__(self, folder: Path, signer: Signer, provers: Provers, trust: Callable[[str], Trust]) -> None:
        self._folder, self._signer, self._provers, self._trust = folder, signer, provers, trust
        self._told: list[Path] = []

    def write(
        self,
        results: Sequence[Result],
        renew: Collection[str] = (),
        *,
        upgrade: bool = False,
        close: Collection[str] = (),
        new_keys: Collection[tuple[str, str]] = (),
    ) -> list[Change]:
        """`renew` and `close` name groups, and `new_keys` a group and a controller each. See `Orders`.

        Later runs report the same epochs as `new` or `changed`, until `mark_reported` is called.
        """
        names = Counter(file_name(result.group.name) for result in results)
        addresses = Counter(member.address for result in results for member in result.group.roster)
        plans, changes = dict[Group, _Plan](), dict[Group, Change]()
        for result in results:
            group, name = result.group, file_name(result.group.name)
            try:
                if group.problem:
                    raise InputError(group.problem)
                if names[name] > 1:
                    raise InputError(f"another group would also have the folder {name}; rename one")
                if shared := [member.address for member in group.roster if addresses[member.address] > 1]:
                    raise InputError(f"two controllers have the address {shared[0]}; give each its own port")
                rekeyed = frozenset(file_name(one) for owner, one in new_keys if file_name(owner) == name)
                orders = Orders(
                    name in map(file_name, renew), upgrade, name in map(file_name, close), rekeyed
                )
                decided = self._decide(result, orders)
                if isinstance(decided, _Plan):
                    plans[group] = decided
                else:
                    changes[group] = decided
            except InputError as error:
                changes[group] = self._blocked(group, error)
        users = self._users()
        for group, why in self._held_back(plans, users, changes).items():
            if plans.pop(group, None) is None:
                self._told = [epoch for epoch in self._told if epoch != changes[group].folder]
            changes[group] = self._blocked(group, InputError(why))
        # Those that give up an address go first, so that a run that is cut short leaves none shared.
        taken = {group: list(self._taken(plan.roster, users)) for group, plan in plans.items()}
        for group in _givers_first(plans, taken):
            plan = plans[group]
            notes = [
                f"{address} is free only once {user} has moved or stopped its controller there"
                for address, user in taken[group]
            ]
            news = _joined([plan.why, *notes])
            epochs.write_epoch(self._folder, plan.roster, plan.keys, plan.bundle, self._signer, news)
            changes[group] = self._standing(group)
        gone = [name for name in epochs.groups_in(self._folder) if name not in names]
        unlisted = [
            Change(name, "unlisted", epochs.epochs_of(self._folder, name)[-1], self._doubt_of(name))
            for name in gone
        ]
        return [changes[result.group] for result in results] + unlisted

    def deployed(self, epoch: Path | None) -> Bundle | None:
        """What an epoch runs, which need not be the best protocol known."""
        with suppress(InputError):  # Its group has been told so.
            if epoch:
                return epochs.bundle_of(epoch, epochs.roster_of(epoch))
        return None

    def mark_reported(self) -> None:
        """Call it once the changes have been printed and saved."""
        for epoch in self._told:
            epochs.mark_reported(epoch)

    def _standing(self, group: Group, *hints: str) -> Change:
        """For a group whose latest epoch is the right one."""
        running = epochs.in_service(self._folder, file_name(group.name))
        news = [text for text in map(epochs.news_of, running) if text is not None]
        if not news:
            return Change(group.name, "unchanged", running[-1], _joined(hints))
        self._told.append(running[-1])
        return Change(
            group.name, "new" if len(news) == len(running) else "changed", running[-1], _joined(news)
        )

    def _blocked(self, group: Group, error: InputError) -> Change:
        last = next(reversed(epochs.epochs_of(self._folder, file_name(group.name))), None)
        if last and isinstance(error, _MustFollow):
            self._told.append(last)
        doubt = "" if DOUBTED in str(error) else self._doubt_of(file_name(group.name))
        kept = ""
        if bundle := self.deployed(last):
            what = f"the key {bundle.proofs[0].key[:12]}, at {bundle.proofs[0].messages} messages"
            kept = f"its latest epoch has {'plans' if bundle.origins else what}"
        return Change(group.name, "blocked", last, _joined([str(error), kept, doubt]))

    def _doubt_of(self, name: str) -> str:
        """A group that gets no new epoch runs on, whatever has become of its protocol."""
        for epoch in epochs.in_service(self._folder, name):
            if (bundle := self.deployed(epoch)) and "doubted" in self._trusts(bundle):
                return DOUBTED
        return ""

    def _trusts(self, bundle: Bundle) -> set[Trust]:
        return set(map(self._trust, {proof.key for proof in bundle.proofs}))

    def _decide(self, result: Result, orders: Orders) -> Change | _Plan:
        group, winner = result.group, result.winner
        running = epochs.in_service(self._folder, file_name(group.name))
        if not running:
            if orders.close:
                raise InputError("it has no epoch to close")
            return self._plan(group, None, self._winning_bundle(result, ""), orders, [])
        written, bundle = self._read(running[-1], orders.renew)
        before = epochs.continued(self._folder, written, self._signer)
        trusts = self._trusts(bundle)
        reasons = [
            *differences(result, before, bundle, trusts, self._provers),
            *["it was renewed"] * orders.renew,
        ]
        if before.epoch > written.epoch:
            reasons.insert(0, f"this key has signed its epoch {before.epoch}, which the folder lacks")
        others = list(_ordered(before, orders, is_changing=bool(reasons)))
        if reasons or (others and trusts != {"verified"}):
            bundle = self._winning_bundle(result, _joined([*reasons, *others]))
        if reasons or others:
            plan = self._plan(group, before, bundle, orders, [*reasons, *others])
            _require_continuity(running, plan.roster)
            return plan
        hints = ["this ledger has no proof of its protocol, so it was proved again"] * ("unknown" in trusts)
        if (
            winner
            and result.preference == "fastest"
            and winner.steps < max(one.steps or 0 for one in bundle.proofs)
        ):
            hints.append(f"--renew would move it to {winner.steps} steps and {winner.messages} messages")
        elif winner and winner.messages < bundle.proofs[0].messages:
            hints.append(f"--renew would move it to {winner.messages} messages")
        elif winner and {one.key for one in winner.proofs} != {one.key for one in bundle.proofs}:
            hints.append(f"it keeps its earlier protocol, with the key {bundle.proofs[0].key[:12]}")
        if not isinstance(before, Certified):
            hints.append(
                "its files are for rbfoundry 0.5.0 or earlier, until you --renew it or --upgrade all"
            )
        return self._standing(group, *hints)

    def _winning_bundle(self, result: Result, why: str) -> Bundle:
        group, winner = result.group, result.winner
        if result.live != "confirmed":
            lack = _LIVE_RUNS[result.live] if result.proofs else "it has no protocol"
            raise InputError(f"{why}, but {lack}" if why else lack)
        if group.network:
            return installed.bundle_of(result.plans, group.network, self._provers.plans)
        models = tuple(Model.parse(len(group.roster), one) for one in group.faults)
        return self._provers.protocol(winner.source if winner else "", models)

    def _plan(
        self, group: Group, before: Roster | None, bundle: Bundle, orders: Orders, reasons: list[str]
    ) -> _Plan:
        name, old = file_name(group.name), before.names if before else []
        members = sorted(group.roster, key=lambda one: old.index(one.name) if one.name in old else len(old))
        try:
            roster, keys = make_group(
                name,
                members,
                group.faults,
                epoch=before.epoch + 1 if before else 1,
                foundry=self._signer.public,
                after=before if isinstance(before, Certified) else None,
                bundle=bundle,
                network=installed.members_network(group.network) if group.network else None,
                new_keys=orders.new_keys,
                close=orders.close,
                operator=self._signer.key,
            )
        except UnsafeChange as error:
            raise InputError(
                f"{error}. If controllers were only renamed, restore the names. Or move "
                f"{self._folder / name} away to start a new group, and empty every controller's data folder"
            ) from None
        if lacking := sorted(set(roster.names) - {own.member for own in keys}):
            reasons = [*reasons, f"the key of {', '.join(lacking)} is not here, so keep the controller's own"]
        return _Plan(roster, keys, bundle, _joined(reasons))

    def _read(self, epoch: Path, renew: bool) -> tuple[Roster, Bundle]:
        roster = epochs.roster_of(epoch)
        if (roster.name, f"epoch-{roster.epoch}") != (epoch.parent.name, epoch.name):
            raise InputError(
                f"{epoch} holds epoch {roster.epoch} of the group {roster.name}, and running controllers "
                "keep their group's name and its epochs' numbers; restore the names"
            )
        if roster.foundry != self._signer.public and not renew:
            raise InputError(
                f"{epoch} was signed with another key; "
                "name that one with --key, or move to this one with --renew"
            )
        return roster, epochs.bundle_of(epoch, roster)

    def _users(self) -> dict[str, set[str]]:
        """For each address, the groups whose controllers may be listening on it."""
        users = defaultdict(set)
        for name in epochs.groups_in(self._folder):
            for epoch in epochs.in_service(self._folder, name):
                with suppress(InputError):  # Its own group is told so.
                    for member in epochs.roster_of(epoch).members:
                        users[member.address].add(name)
        return dict(users)

    def _held_back(
        self, plans: dict[Group, _Plan], users: dict[str, set[str]], others: dict[Group, Change]
    ) -> dict[Group, str]:
        """The plans that must not be signed, and the written epochs that must not be reported, with why.

        Proofs take time, so the ledger is asked after them.
        """
        held = {
            group: "its new protocol has just been disputed or withdrawn, or awaits a new proof; run again"
            for group, plan in plans.items()
            if self._trusts(plan.bundle) != {"verified"}
        }
        settled = {file_name(change.group) for change in others.values() if change.state == "unchanged"}
        rosters = {group: plan.roster for group, plan in plans.items()} | {
            group: epochs.roster_of(change.folder)
            for group, change in others.items()
            if change.folder and change.state in ("new", "changed")
        }
        gains = {group: list(self._taken(roster, users)) for group, roster in rosters.items()}
        while True:
            moving = settled | {roster.name for group, roster in rosters.items() if group not in held}
            more = {
                group: f"{address} is still the address of a controller in {self._folder / user}; "
                "give it another, or first change that group, or stop it and delete its folder"
                for group, taken in gains.items()
                for address, user in taken
                if group not in held and user not in moving
            }
            if not more:
                return held
            held |= more

    def _taken(self, roster: Roster, users: dict[str, set[str]]) -> Iterator[tuple[str, str]]:
        """Each address that the group gains from another since its last reported epoch, and from which."""
        own: set[str] = set()
        for epoch in epochs.in_service(self._folder, roster.name):
            if epochs.news_of(epoch) is None:
                with suppress(InputError):  # One damaged group must not stop the others.
                    own = {member.address for member in epochs.roster_of(epoch).members}
        for address in (member.address for member in roster.members if member.address not in own):
            yield from ((address, name) for name in sorted(users.get(address, set()) - {roster.name}))


def _ordered(before: Roster, orders: Orders, is_changing: bool) -> Iterator[str]:
    """The reasons for a new epoch that need no other protocol."""
    if orders.new_keys:
        yield f"{', '.join(sorted(orders.new_keys))} got a new key, and must be restarted with it"
    if isinstance(before, Certified):
        if orders.close:
            yield f"the epochs before {before.epoch} were closed"
    elif orders.close:
        raise InputError("its files are for rbfoundry 0.5.0 or earlier, so it has no epoch to close")
    elif is_changing or orders.upgrade or orders.new_keys:
        yield f"it leaves rbfoundry 0.5.0 or earlier, so {UPGRADE_STEPS}"


def _require_continuity(running: list[Path], roster: Certified) -> None:
    """The controllers may come to the new epoch from any of those that they may be running."""
    numbers = [epochs.number_of(epoch) for epoch in running[:-1]]
    try:
        for certificate in filter(None, map(roster.chain.get, numbers)):
            check_change(certificate, roster.certificate)
    except UnsafeChange:
        raise _MustFollow(
            f"a run that was cut short wrote {running[-1]}, which the controllers need before "
            "their next change. Copy it out, and then run again"
        ) from None
    if roster.certificate.closed_before > epochs.number_of(running[0]):
        raise _MustFollow(f"copy out {running[-1]}, and close only when all controllers are up in it")


def _givers_first(plans: dict[Group, _Plan], taken: dict[Group, list[tuple[str, str]]]) -> Iterator[Group]:
    """Groups that trade addresses in a circle come in the inventory's order."""
    left = {plan.roster.name: group for group, plan in plans.items()}
    givers = {name: {user for _, user in taken[group]} for name, group in left.items()}
    while left:
        yield left.pop(
            next((name for name in left if left.keys().isdisjoint(givers[name])), next(iter(left)))
        )


def _joined(reasons: Iterable[str]) -> str:
    return "; ".join(filter(None, reasons))
