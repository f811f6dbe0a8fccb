"""Decides whether one group gets a new epoch, and what is in it. Writes nothing, and knows no other group."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.certificates.changes import UnsafeChange, check_changes_since, check_pair
from rbfoundry.controller.certificates.locked_keys import StoredKeys
from rbfoundry.controller.certificates.quorums import Quorums
from rbfoundry.controller.group import Group as Certified
from rbfoundry.controller.group import Keys, make_group
from rbfoundry.controller.upgrade.groups import is_current, key_sets
from rbfoundry.controller.upgrade.sealing import digest_to_sign
from rbfoundry.core.errors import InputError
from rbfoundry.core.protocol import mask
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.node_options import Options, prefixes
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.fleet.rollout import epochs, installed
from rbfoundry.fleet.rollout.differences import cautions, differences, in_the_roster
from rbfoundry.fleet.rollout.epochs import Roster, Signer
from rbfoundry.fleet.rollout.orders import Orders
from rbfoundry.fleet.rollout.present import has_retired, require_unsigned, standing_orders
from rbfoundry.fleet.rollout.protocols import Choice, Protocols, hints
from rbfoundry.fleet.rollout.records import EpochRecord, record_of
from rbfoundry.fleet.rollout.renewing import MustFollow, keys_due, keys_left, may_restart
from rbfoundry.fleet.rollout.trust import Provers, Trust
from rbfoundry.fleet.status.credential import EARLIER_FILES


class NextEpoch(NamedTuple):
    """It is ready to be written."""

    roster: Certified
    keys: list[StoredKeys]
    choice: Choice
    why: str
    keys_due: tuple[bytes, ...] = ()
    before: Roster | None = None
    needs_all_up: bool = False  # in the epoch before it
    options: Options = ()
    older_files: tuple[tuple[str, int], ...] = ()

    def record(self, proposal: str | None) -> EpochRecord:
        choice = self.choice
        return EpochRecord(
            "", proposal, choice.is_pinned, self.keys_due, choice.provenance, self.options, self.older_files
        )


class Decider:
    """`trust` asks the ledger about a key, as it stands now."""

    def __init__(
        self,
        folder: Path,
        signer: Signer,
        provers: Provers,
        trust: Callable[[str], Trust],
        status_key: StoredKeys,
    ) -> None:
        self._folder, self._signer, self._provers = folder, signer, provers
        self.protocols = Protocols(folder, signer, provers, trust)
        self._archive_in = cache(partial(epochs.archive_in, folder))
        self.signed_after = cache(lambda epoch: epochs.continued(self.protocols.roster_of(epoch), signer))
        self.status_key = Keys.generate(status_key.member) if self._is_retired(status_key) else status_key

    def _is_retired(self, status_key: StoredKeys) -> bool:
        """A key that was replaced may have been stolen, so a restored folder does not bring it back."""
        for name in epochs.groups_in(self._folder):
            with suppress(InputError):  # That group will be blocked.
                roster = self.signed_after(epochs.epochs_of(self._folder, name)[-1])
                if isinstance(roster, Certified) and has_retired(roster.chain, status_key.public):
                    return True
        return False

    def decide(self, result: Result, orders: Orders) -> NextEpoch | str:
        """A group that needs no epoch gets hints. Raises InputError if it needs one that it cannot have."""
        group = result.group
        running = epochs.in_service(self._folder, file_name(group.name))
        if not running:
            if orders.close or orders.roll_back is not None:
                raise InputError(f"it has no epoch to {'close' if orders.close else 'go back to'}")
            return self._next(group, None, self.protocols.winner(result, ""), orders, [])
        written, _ = self.protocols.read(running[-1], orders.renew)
        before = self.signed_after(running[-1])
        if is_behind := before.epoch > written.epoch:
            running = running[-1:]  # Whatever it has left unreported is out of date.
        record, home = standing_orders(self._folder, before), self.protocols.home_of(before, before.epoch)
        roster, bundle = self.protocols.read(home or running[-1], any_key=True)
        trusts = self.protocols.trusts(bundle) if home else set[Trust]()
        reasons = list(
            differences(group, before, bundle, trusts, self._provers)
            if home
            else in_the_roster(group, before)
        )
        keeps = not home or record.is_pinned or orders.new_keys or orders.renew_keys or record.keys_due
        if group.network and result.is_confirmed and not (reasons or keeps or orders.roll_back):
            reasons += installed.gains(result.plans, group.network, bundle)
        reasons += ["it was renewed"] * orders.renew
        choice, put_back = Choice(bundle, record_of(self._folder, roster).provenance, record.is_pinned), None
        # A protocol that was put back is the previous one, so that the same order cannot undo itself.
        if orders.roll_back is not None and not (orders.roll_back == "previous" and record.is_pinned):
            put_back = self.protocols.earlier(group, orders.roll_back, before)
        if put_back:
            choice = put_back[1]
            reasons.append(f"it goes back to the protocol of epoch {put_back[0]}")
        if running[1:] and is_current(before) and before.certificate.force:  # by a run that was cut short
            orders = replace(orders, close=False)
        due = keys_due(before, record, orders, running)
        # A step of a renewal that no run has reported is reported, and not followed by the next.
        is_renewing = bool(due) and (orders.renew_keys or orders.continue_keys)
        is_renewing &= not (record.keys_due and running[1:])
        needs_all_up = is_renewing and bool(record.keys_due)
        others = [f"this key has signed its epoch {before.epoch}, which the folder lacks"] * is_behind
        if is_current(before) and before.certificate.monitor != self.status_key.public:
            others.append("the rollout has a new status key")
            if needs_all_up:
                others.append("only that key can show that all are up, so give the option again afterwards")
                is_renewing = needs_all_up = False
        others += _ordered(before, orders)
        others += ["its node options have changed"] * (
            record_of(self._folder, before).options != group.options
        )
        if archive := self._archive_for(before, orders):
            others.append(f"it gets the archive {archive.hex()[:16]}, so restart each controller with it")
        rises = list(installed.rises(group.network, before, bundle)) if group.network and home else []
        if not (reasons or others or is_renewing or orders.new_keys or (orders.renew_keys and not due)):
            if is_current(before):
                _require_runnable(before.certificate)
            return joined([*rises, *hints(result, before, choice, trusts, len(due), orders)])
        if not (is_current(before) or orders.upgrade):
            raise InputError(joined([*reasons, *others, f"{EARLIER_FILES}, so it needs --upgrade"]))
        may_stay = (record.is_pinned or orders.roll_back is not None) and not orders.renew
        if isinstance(before, Certified) and not (home or put_back) and (may_stay or not reasons):
            choice = self.protocols.found_again(result, before)._replace(is_pinned=may_stay)
        elif orders.roll_back is not None and not put_back:
            try:
                choice = choice._replace(bundle=self.protocols.proved_for(group, bundle), is_pinned=True)
            except InputError as error:
                raise InputError(f"--roll-back leaves it with its present protocol, but {error}") from None
        elif reasons and not put_back:
            choice = self.protocols.serving(result, choice if may_stay else None, joined([*reasons, *others]))
        reasons += others
        if is_renewing and isinstance(before, Certified):
            epoch = self._renewing(group, before, choice, orders, reasons, due)
        else:
            epoch = self._next(group, before, choice, orders, reasons)
        if is_current(before) and not is_behind:
            _require_continuity(running, before, epoch.roster)
        if is_current(before):
            _require_own_addresses(before.certificate, epoch.roster.certificate)
        if isinstance(before, Certified):
            reported = None if is_behind else before.chain.get(epochs.number_of(running[0]))
            notes = cautions(reported or before.certificate, before.certificate, epoch.roster.certificate)
            epoch = epoch._replace(why=joined([epoch.why, *notes]))
        left = tuple(key for key in due if key in epoch.roster.certificate.index)
        progress = [keys_left(len(left)) if left else "all its keys are renewed now"] * bool(due)
        return epoch._replace(
            before=before,
            needs_all_up=needs_all_up,
            keys_due=left,
            why=joined([epoch.why, *progress, *rises]),
        )

    def _archive_for(self, before: Roster | None, orders: Orders) -> bytes | None:
        """The digest that the next certificate is the first to name. Raises InputError if one is lacking."""
        if before is None or not orders.upgrade:
            return None
        if is_current(before):
            if not (named := before.certificate.archive) or not (file := self._archive_in(before.name)):
                return None
            return digest_to_sign(file, before) if file.digest != named else None
        if file := self._archive_in(before.name):
            return digest_to_sign(file, before)
        raise InputError(
            f"{EARLIER_FILES}. To upgrade it, stop its controllers, and make "
            f"{self._folder / before.name / epochs.ARCHIVE} from their data folders with `rbfoundry archive`"
        )

    def _renewing(
        self,
        group: Group,
        before: Certified,
        choice: Choice,
        orders: Orders,
        reasons: list[str],
        due: tuple[bytes, ...],
    ) -> NextEpoch:
        """Replaces as many of the `due` keys as is safe in one epoch."""
        staying = {member.name for member in group.roster}
        names = [one.name for one in before.certificate.members if one.key in due and one.name in staying]
        away = [name for name in before.names if name not in staying or name in orders.new_keys]
        batch = may_restart(before.certificate, away, names)
        while batch[1:]:
            with suppress(UnsafeChange):
                return self._next(group, before, choice, orders, reasons, batch)
            batch.pop()
        return self._next(group, before, choice, orders, reasons, batch)

    def _next(
        self,
        group: Group,
        before: Roster | None,
        choice: Choice,
        orders: Orders,
        reasons: list[str],
        renewed: Iterable[str] = (),
    ) -> NextEpoch:
        name, old = file_name(group.name), before.names if before else []
        members = sorted(group.roster, key=lambda one: old.index(one.name) if one.name in old else len(old))
        new_keys, last = sorted({*orders.new_keys, *renewed}), None
        if isinstance(before, Certified):
            last = epochs.with_signer(self._folder, before, self._signer)
        else:
            require_unsigned(self._folder, self._signer, group)
        # Limits that the inventory has never spoken of were set with `keys`, and stay.
        given = *group.options, *(record_of(self._folder, before).options if before else ())
        is_limited = any(option == "prefix" for _, option, _ in given)
        try:
            roster, made = make_group(
                name,
                members,
                group.faults,
                epoch=before.epoch + 1 if before else 1,
                foundry=self._signer.public,
                after=last,
                bundle=choice.bundle,
                network=installed.members_network(group.network) if group.network else None,
                prefixes={one.name: prefixes(group.options, one.name) for one in members if is_limited},
                new_keys=new_keys,
                close=orders.close,
                operator=self._signer.key,
                monitor=self.status_key.public,
                follows=key_sets(before),
                gone=orders.gone,
                archive=self._archive_for(before, orders),
            )
        except UnsafeChange as error:
            raise UnsafeChange(
                f"{error}. If controllers were only renamed, restore the names. Or move "
                f"the folder {name} away to start a new group, and empty every controller's data folder"
            ) from None
        _require_runnable(roster.certificate)
        keys = [
            *made,
            *(epochs.kept_keys(self._folder, before, roster) if isinstance(before, Certified) else ()),
        ]
        if before and new_keys:
            reasons = [*reasons, f"{', '.join(new_keys)} got a new key, and must be restarted with it"]
        if lacking := sorted(set(roster.names) - {own.member for own in keys}):
            reasons = [*reasons, f"the key of {', '.join(lacking)} is not here, so keep the controller's own"]
        named = roster.certificate.archive
        if named and not ((file := self._archive_in(name)) and file.digest == named):
            reasons = [*reasons, f"its {epochs.ARCHIVE} is not here, so a new or emptied controller lacks it"]
        return NextEpoch(roster, keys, choice, joined(reasons), options=group.options)


def _ordered(before: Roster, orders: Orders) -> Iterator[str]:
    """The reasons for a new epoch that need no other protocol, apart from new keys and the archive."""
    if orders.close:
        yield "its earlier epochs were closed by force"
    yield from (f"{name} is gone" for name in orders.gone if not _is_gone(before, name))


def _is_gone(roster: Roster, name: str) -> bool:
    if not isinstance(roster, Certified):
        return False
    keys = {one.key for each in roster.chain for one in each.members if one.name == name}
    return bool(keys) and keys <= roster.chain.gone()


def _require_continuity(running: list[Path], before: Certified, roster: Certified) -> None:
    """The controllers may come to the new epoch from any of those that they may be running."""
    numbers = [epochs.number_of(epoch) for epoch in running[:-1]]
    try:
        for certificate in filter(None, map(before.chain.get, numbers)):
            check_changes_since(certificate, roster.chain)
    except UnsafeChange:
        raise MustFollow(
            f"a run that was cut short wrote {running[-1]}, which the controllers need before "
            "their next change. Copy it out, and then run again"
        ) from None


def _require_runnable(certificate: Certificate) -> None:
    """Release 0.8.0 signed Byzantine faults for a group of two."""
    try:
        check_pair(certificate)
    except InputError:
        raise InputError(
            f"controllers cannot run {' or '.join(certificate.faults)} in a group of two: "
            "give it crash:1 in the inventory, or at least four controllers"
        ) from None


def _require_own_addresses(before: Certificate, coming: Certificate) -> None:
    """A controller that leaves listens until its epoch closes, which must not wait for its successor."""
    leaving = [one for one in before.members if one.name not in coming.names and one.key not in coming.gone]
    held = {one.address: one.name for one in leaving}
    waiting = [one for one in coming.members if one.address in held]
    others = mask(at for at, one in enumerate(coming.members) if one not in waiting)
    if waiting and not Quorums(coming).is_lasting(others):
        new, old = waiting[0].name, held[waiting[0].address]
        raise InputError(
            f"{new} cannot start at the address of {old}, which stops only once {new} is up. Give {new} "
            f"another port, or if {old} is dead, pass --gone {coming.name} {old}"
        )


def joined(reasons: Iterable[str]) -> str:
    return "; ".join(filter(None, reasons))
