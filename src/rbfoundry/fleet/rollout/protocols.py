"""Chooses what an epoch runs: the winner of a request, or a protocol that the group has run before."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

from rbfoundry.controller.bundle import Bundle, Proof
from rbfoundry.controller.group import Group as Certified
from rbfoundry.controller.upgrade.groups import is_current
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.explain.answers import question_in_words
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.fleet.rollout import epochs, installed
from rbfoundry.fleet.rollout.differences import over_limits
from rbfoundry.fleet.rollout.epochs import Roster, Signer
from rbfoundry.fleet.rollout.orders import Earlier, Orders
from rbfoundry.fleet.rollout.present import how_to_copy_back
from rbfoundry.fleet.rollout.records import Provenance, record_of
from rbfoundry.fleet.rollout.renewing import keys_left
from rbfoundry.fleet.rollout.trust import Provers, Trust
from rbfoundry.fleet.status.credential import EARLIER_FILES

_LIVE_RUNS = {
    "not run": "it has had no live run",
    "inconclusive": "its live run is inconclusive",
    "violated": "its live run violated a property",
}


class Choice(NamedTuple):
    """What an epoch is to run."""

    bundle: Bundle
    provenance: Provenance | None
    is_pinned: bool = False
    is_winner: bool = False  # or else an earlier epoch has run it


class Protocols:
    """`trust` asks the ledger about a key, as it stands now."""

    def __init__(self, folder: Path, signer: Signer, provers: Provers, trust: Callable[[str], Trust]) -> None:
        self._folder, self._signer, self._provers, self._trust = folder, signer, provers, trust
        self.roster_of = cache(epochs.roster_of)
        self.bundle_of = cache(lambda epoch: epochs.bundle_of(epoch, self.roster_of(epoch)))

    def trusts(self, bundle: Bundle) -> set[Trust]:
        return set(map(self._trust, {proof.key for proof in bundle.proofs}))

    def serving(self, result: Result, pinned: Choice | None, why: str) -> Choice:
        with suppress(InputError):
            if pinned:
                return pinned._replace(bundle=self.proved_for(result.group, pinned.bundle))
        return self.winner(result, why)

    def winner(self, result: Result, why: str) -> Choice:
        """It is proved once more before it is signed. A dry run takes the ledger's word."""
        group, winner, request = result.group, result.winner, result.request
        if result.live != "confirmed" or request is None:
            lack = _LIVE_RUNS[result.live] if result.proofs else "it has no protocol"
            lack += " that would serve instead" * bool(why and not result.proofs)
            raise InputError(f"{why}, but {lack}" if why else lack)
        if any(proof.live and proof.live.is_outdated for proof in result.proofs):
            raise InputError("its protocol's live run is from an earlier release; ask again")
        if group.network:
            prove = None if self._signer.stands_for else self._provers.plans
            bundle = installed.bundle_of(result.plans, group.network, prove)
        elif winner and self._signer.stands_for:
            proofs = (Proof(one.fault, one.key, winner.messages, one.steps) for one in winner.proofs)
            order = [model.fault for model in _models(group)]
            proofs_in_order = sorted(proofs, key=lambda proof: order.index(proof.fault))
            bundle = Bundle(winner.source, len(group.roster), tuple(proofs_in_order))
        else:
            bundle = self._provers.protocol(winner.source if winner else "", _models(group))
        asked = request.id, request.engineer, request.submitted, question_in_words(request.question)
        return Choice(bundle, Provenance(*asked, result.proofs), is_winner=True)

    def found_again(self, result: Result, before: Certified) -> Choice:
        """The protocol of the latest certificate, which no epoch in the folder has."""
        with suppress(InputError):
            if (choice := self.winner(result, "")).bundle.digest == before.certificate.bundle:
                return choice
        raise InputError(
            f"this key has signed its epoch {before.epoch}, whose protocol the folder lacks. First "
            f"{how_to_copy_back(self._folder, before.chain)}. Or give it another with --renew-protocol"
        )

    def _digest_at(self, before: Roster, number: int) -> bytes | None:
        """That of an epoch's bundle, if the certificates or the folder know it."""
        if isinstance(before, Certified) and (signed := before.chain.get(number)) and signed.bundle:
            return signed.bundle
        epoch = self._folder / before.name / f"epoch-{number}"
        return self.bundle_of(epoch).digest if epoch.exists() else None

    def home_of(self, before: Roster, number: int) -> Path | None:
        """That epoch's folder, or if it is lost, the latest one with the same bundle."""
        written = {epochs.number_of(epoch): epoch for epoch in epochs.epochs_of(self._folder, before.name)}
        digest = self._digest_at(before, number)
        alike = (written[one] for one in reversed(written) if self._digest_at(before, one) == digest)
        return written.get(number) or next(alike, None)

    def earlier(self, group: Group, wanted: Earlier, before: Roster) -> tuple[int, Choice] | None:
        """None if the group runs that protocol already, or has never run another."""
        numbers = set(map(epochs.number_of, epochs.epochs_of(self._folder, before.name)))
        numbers |= {one.number for one in before.chain} if isinstance(before, Certified) else set()
        if wanted != "previous" and wanted not in numbers:
            raise InputError(f"its folder has no epoch {wanted} to go back to")
        for number in sorted(numbers, reverse=True) if wanted == "previous" else [wanted]:
            if self._digest_at(before, number) != self._digest_at(before, before.epoch):
                if not (home := self.home_of(before, number)):
                    raise InputError(f"its folder has no epoch {number} to go back to")
                roster, bundle = self.read(home, any_key=False)
                try:
                    bundle = self.proved_for(group, bundle)
                except InputError as error:
                    raise InputError(f"it cannot go back to epoch {number}: {error}") from None
                return number, Choice(bundle, record_of(self._folder, roster).provenance, is_pinned=True)
        return None

    def proved_for(self, group: Group, bundle: Bundle) -> Bundle:
        """An earlier epoch's protocol, for the group as it is now. Raises InputError unless it serves."""
        if "doubted" in self.trusts(bundle):
            raise InputError("that protocol was disputed or withdrawn")
        if bundle.n != len(group.roster):
            raise InputError(f"that protocol is for {bundle.n} controllers, and it has {len(group.roster)}")
        if why := next(over_limits(group, bundle), None):
            raise InputError(why)
        if network := group.network:
            proven = self._provers.plans(installed.as_nodes(bundle, network), network)
            if {proof.key for proof in proven.proofs} != {proof.key for proof in bundle.proofs}:
                raise InputError(f"those plans have had no live run under {group.fault} on today's sites")
            return installed.as_members(proven)
        if set(_models(group)) != {Model.parse(bundle.n, proof.fault) for proof in bundle.proofs}:
            raise InputError(f"its fault model is now {group.fault}")
        return self._provers.protocol(bundle.source, _models(group))

    def read(self, epoch: Path, any_key: bool) -> tuple[Roster, Bundle]:
        roster = self.roster_of(epoch)
        if (roster.name, f"epoch-{roster.epoch}") != (epoch.parent.name, epoch.name):
            raise InputError(
                f"{epoch} holds epoch {roster.epoch} of the group {roster.name}, and running controllers "
                "keep their group's name and its epochs' numbers; restore the names"
            )
        if roster.foundry != self._signer.public and not any_key:
            raise InputError(
                f"{epoch} was signed with another key; "
                "name that one with --key, or move to this one with --renew-protocol"
            )
        return roster, self.bundle_of(epoch)


def _models(group: Group) -> tuple[Model, ...]:
    return tuple(Model.parse(len(group.roster), one) for one in group.faults)


def hints(
    result: Result, before: Roster, running: Choice, trusts: set[Trust], keys_due: int, orders: Orders
) -> Iterator[str]:
    winner, proofs = result.winner, running.bundle.proofs
    if "unknown" in trusts:
        yield "this ledger has no proof of its protocol, so it was proved again"
    if keys_due:
        yield keys_left(keys_due)
    if orders.roll_back == "previous" and running.is_pinned:
        yield "its protocol has been put back already, so name an epoch to go to another"
    elif orders.roll_back == "previous":
        yield "it has run no other protocol"
    elif orders.roll_back is not None:
        yield f"it runs the protocol of epoch {orders.roll_back} already"
    elif running.is_pinned:
        yield "it keeps the protocol that was put back, until you pass --renew-protocol"
    elif winner and result.preference == "fastest" and winner.steps < max(one.steps or 0 for one in proofs):
        yield f"--renew-protocol would move it to {winner.steps} steps and {winner.messages} messages"
    elif winner and winner.messages < proofs[0].messages:
        yield f"--renew-protocol would move it to {winner.messages} messages"
    elif winner and {one.key for one in winner.proofs} != {one.key for one in proofs}:
        key = proofs[0].key[:12]
        yield f"it keeps its earlier protocol, with the key {key}, as the winner is no cheaper"
    if not is_current(before):
        yield f"{EARLIER_FILES}, until you pass --upgrade"
