"""Rules 7 and 11: certificates, `Ready` signatures, requests for a round, and the moment to change epoch.

An epoch begins wherever a quorum of its members' signatures is seen. Those signatures are its *proof*, and
every `Hello` carries them, so a member that has slept goes straight to the newest epoch.
"""

import msgspec

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificate import Certificate, Chain, Conflict
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import READY, ready_text
from rbfoundry.controller.machine.bundles import Bundles
from rbfoundry.controller.machine.context import Context, Epoch
from rbfoundry.controller.machine.discarding import drop_discarded, first_discarded
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Link
from rbfoundry.controller.machine.wire import LAST_ROUND, Ask, EpochId, Hello, Malformed, Ready
from rbfoundry.controller.quorums import Quorums
from rbfoundry.controller.store import Store
from rbfoundry.core.errors import InputError

_EARNINGS = 1000  # how often the accounts are saved while one round is earned
_LONGEST_REST = 3  # between two rounds, in multiples of the time after which a batch is stuck
_UNTRUSTED = "the other member runs a bundle that this one was not given: give both the same file"


class Proof(msgspec.Struct, frozen=True, array_like=True):
    epoch: EpochId = (0, 0)
    bundle: bytes = b""
    signatures: list[tuple[int, bytes]] = []


class _Rounds(msgspec.Struct, array_like=True):
    """Rule 11's accounts."""

    granted: EpochId = (0, 0)  # the last round that this member has agreed to
    asked: EpochId = (0, 0)
    used: dict[bytes, float] = {}  # by key, this member's too: the rounds that it has yet to earn back


def stored_chain(store: Store, given: Chain) -> Chain:
    """The certificates on disk and those given. Raises `InputError` if they are not one group's."""
    stored = [Certificate.from_bytes(data) for _, data in store.scan(rows.CERTIFICATE)]
    try:
        return Chain(stored).extended(given) if stored else given
    except Conflict:
        if not drop_discarded(store, Chain(stored), given, _last_begun(store)):
            raise
    return given


def _last_begun(store: Store) -> int:
    return max(rows.read_note(store, name, Proof, Proof()).epoch[0] for name in ("epoch", "removal"))


class Epochs:
    def __init__(self, context: Context, bundles: Bundles) -> None:
        self._context, self._store, self.bundles = context, context.store, bundles
        self.proof = rows.read_note(self._store, "epoch", Proof, Proof())  # of the epoch that it has entered
        if self.proof.epoch[0] < context.joined:  # the folder was an earlier key's
            self.proof = Proof()
        removal = rows.read_note(self._store, "removal", Proof, Proof())
        self.coming = (
            removal if removal.epoch > self.proof.epoch else self.proof
        )  # the newest that it has seen
        self.out_of_rounds = False
        self._rounds = rows.read_note(self._store, "rounds", _Rounds, _Rounds())
        self._earned_at = self._grant_at = context.now
        self._unsettled_since: float | None = None  # when this round began, until a quorum is level in it
        self._given: dict[int, bytes] = {}  # by certificate: the bundle that came with it
        self._ready: dict[EpochId, dict[bytes, Ready]] = {}  # by key, this member's too
        self._quorums: dict[int, Quorums] = {}
        self._save_certificates(0)

    # Certificates.

    def give(self, chain: Chain, bundle: Bundle) -> None:
        """The operator's files."""
        try:
            extended = self._context.chain.extended(chain)
        except Conflict as conflict:
            if first_discarded(self._context.chain, chain, self.coming.epoch[0]):
                raise Conflict(f"{conflict}: restart this member with the later files") from None
            raise
        self.bundles.add(bundle)
        self._given[chain.latest.number] = bundle.digest
        self._extend(extended)

    def take_certificate(self, data: bytes) -> int | None:
        """Returns its number, None if the operator has signed it as a rival, or 0 if it does not follow."""
        context = self._context
        if data == self._latest:
            return context.chain.latest.number
        try:
            certificate = Certificate.from_bytes(data)
            self._extend(context.chain.extended([certificate]))
        except Conflict as conflict:
            if str(conflict) not in context.alarms:
                context.alarm(str(conflict))
            return None
        except InputError:
            pass
        else:
            return certificate.number
        return 0

    def _extend(self, chain: Chain) -> None:
        context = self._context
        if chain is not context.chain:
            known = context.chain.latest.number
            context.set_chain(chain)
            self._save_certificates(known)
            for link in context.links:
                link.wake()

    def _save_certificates(self, known: int) -> None:
        self._latest = self._context.chain.latest.to_bytes()  # every peer sends it
        for certificate in self._context.chain.after(known):
            key = rows.CERTIFICATE + certificate.number.to_bytes(4)
            if self._store.get(key) is None:
                self._store.put(key, certificate.to_bytes())

    def certificate(self, number: int) -> Certificate:
        """A correct peer sends a certificate before it names it."""
        if (certificate := self._context.chain.get(number)) is None:
            raise Malformed("an epoch of an unknown certificate")
        return certificate

    def _is_quorum(self, certificate: Certificate, signers: int) -> bool:
        if certificate.number not in self._quorums:
            self._quorums[certificate.number] = Quorums(certificate)
        return self._quorums[certificate.number].is_quorum(signers)

    # Signatures.

    @property
    def next_round(self) -> EpochId:
        return self.proof.epoch[0], self.proof.epoch[1] + 1

    def _is_coming(self, epoch: EpochId) -> bool:
        return epoch == self.next_round or (epoch[0] > self.proof.epoch[0] and not epoch[1])

    def _check(self, certificate: Certificate, key: bytes, ready: Ready) -> None:
        text = ready_text(certificate, ready.round, ready.bundle)
        if certificate.bundle not in (None, ready.bundle):
            raise Malformed("an epoch with another bundle than its certificate's")
        if key not in certificate.index or not self._context.world.verify(key, READY, text, ready.signature):
            raise Malformed("a false signature on an epoch")

    def on_ready(self, link: Link, ready: Ready) -> None:
        epoch, key = (ready.certificate, ready.round), link.peer.key
        if (
            self._is_coming(epoch)
            and epoch > self.coming.epoch
            and self._ready.get(epoch, {}).get(key) != ready
        ):
            self._check(self.certificate(ready.certificate), key, ready)
            self._add(key, ready)

    def on_hello(self, hello: Hello) -> None:
        epoch = hello.certificate, hello.round
        if epoch <= self.coming.epoch:
            return
        certificate, signatures = self.certificate(hello.certificate), dict(hello.signatures)
        if any(index >= certificate.n for index in signatures) or len(hello.bundle) != 32:
            raise Malformed("a false proof of an epoch")
        if not self._is_quorum(certificate, sum(1 << index for index in signatures)):
            raise Malformed("an epoch that too few have signed")
        for index, signature in signatures.items():
            ready, key = Ready(*epoch, hello.bundle, signature), certificate.keys[index]
            if self._ready.get(epoch, {}).get(key) != ready:
                self._check(certificate, key, ready)
        self.coming = Proof(epoch, hello.bundle, sorted(signatures.items()))

    def _add(self, key: bytes, ready: Ready) -> None:
        epoch, certificate = (ready.certificate, ready.round), self.certificate(ready.certificate)
        signed = self._ready.setdefault(epoch, {})
        signed[key] = ready
        agreeing = {
            certificate.index[signer]: each.signature
            for signer, each in signed.items()
            if each.bundle == ready.bundle
        }
        if epoch > self.coming.epoch and self._is_quorum(certificate, sum(1 << index for index in agreeing)):
            self.coming = Proof(epoch, ready.bundle, sorted(agreeing.items()))

    def _sign(self, epoch: EpochId, bundle: bytes) -> None:
        context, certificate = self._context, self.certificate(epoch[0])
        mine = self._ready.get(epoch, {}).get(context.keys.public)
        if epoch[1] > LAST_ROUND:  # liars that are a quorum can get there, and only a certificate leads on
            return
        if (mine is None or mine.bundle != bundle) and self.bundles.plans(certificate, bundle):
            ready = Ready(*epoch, bundle, context.keys.sign(READY, ready_text(certificate, epoch[1], bundle)))
            self._add(context.keys.public, ready)
            for link in context.links:
                link.say(ready)

    def repeat(self, link: Link) -> None:
        """To a peer that has connected or changed epoch, and may have lacked or dropped these."""
        for signed in self._ready.values():
            if ready := signed.get(self._context.keys.public):
                link.say(ready)
        if link.common and self._rounds.asked == self.next_round:
            link.say(Ask(*self.next_round))

    def advance(self, may_sign: bool) -> None:
        """`may_sign` is false while a member that is in no epoch is still fetching its peers' heads."""
        context, running = self._context, self.proof
        later = [each for each in context.chain.after(running.epoch[0]) if context.keys.public in each.index]
        wanted = [self.coming.bundle] if self.coming.epoch > running.epoch else []
        self.bundles.want(wanted + [each.bundle for each in later[-1:] if each.bundle])
        for certificate in reversed(later) if may_sign else ():
            bundle = certificate.bundle or self._given.get(certificate.number)
            if bundle and self.bundles.has(bundle):
                self._sign((certificate.number, 0), bundle)
                break
        if context.epoch:
            self._grant()
            if self._rounds.granted == self.next_round:
                self._sign(self.next_round, running.bundle)
            elif (given := self._given.get(running.epoch[0], running.bundle)) != running.bundle:
                self._sign(self.next_round, given)  # a quorum may correct a bundle that no certificate names
            else:  # only once for each time that it is given, or two quorums would take turns for ever
                self._given.pop(running.epoch[0], None)

    # Rule 11.

    def on_ask(self, link: Link, ask: Ask) -> None:
        if (ask.certificate, ask.round) == self.next_round:
            link.asks = True

    def ask(self, stuck: list[Lane]) -> None:
        """Half of a member's rounds are saved for its own lanes."""
        context, rounds, own = self._context, self._rounds, any(lane.own for lane in stuck)
        if not stuck:
            self.out_of_rounds = False
        if not stuck or rounds.asked == self.next_round:
            return
        if self.proof.epoch[1] >= LAST_ROUND:
            self.out_of_rounds = True
            return
        if context.now < self._grant_at:  # the batch may only be waiting for the last round's handover
            context.wake(self._grant_at)
            return
        paid = self._spend(context.keys.public, 0 if own else context.limits.rounds // 2)
        self.out_of_rounds = not paid
        if paid or own:  # the peers keep their own accounts, and grant the round when it has been earned
            rounds.asked = rounds.granted = self.next_round
            rows.write_note(self._store, "rounds", rounds)
            for link in context.common_links():
                link.say(Ask(*self.next_round))

    def _grant(self) -> None:
        """No correct member is stuck soon after a round has begun, so rounds need not follow at once.

        Liars must not keep slow members changing, so a change gets at most a quarter of their time.
        """
        context, stuck = self._context, self._context.timing.stuck
        if (began := self._unsettled_since) is not None:
            self._grant_at = began + min(max(4 * (context.now - began), stuck / 4), _LONGEST_REST * stuck)
            level = sum(link.peer.bit for link in context.links if link.level and link.told_level)
            if context.running.quorums.is_quorum(level | context.running.bit):
                self._unsettled_since = None
        if context.now < self._grant_at:
            if any(link.asks for link in context.links):
                context.wake(self._grant_at)
            return
        for link in context.links:
            if link.asks and self._rounds.granted != self.next_round and self._spend(link.peer.key, 0):
                self._rounds.granted = self.next_round
                rows.write_note(self._store, "rounds", self._rounds)

    def _spend(self, key: bytes, saved: int) -> bool:
        context = self._context
        if not context.running.quorums.has_liars:
            return True
        used = self._rounds.used.get(key, 0.0)
        if used + 1 + saved > context.limits.rounds:
            return False
        self._rounds.used[key] = used + 1
        return True

    def earn(self) -> None:
        """Only the time for which this member has run counts, so no clock can be set to earn rounds."""
        context, rounds = self._context, self._rounds
        earned = (context.now - self._earned_at) / context.timing.grant
        if earned >= 1 / _EARNINGS:
            self._earned_at = context.now
            if rounds.used:
                rounds.used = {key: used - earned for key, used in rounds.used.items() if used > earned}
                rows.write_note(self._store, "rounds", rounds)

    # Changing.

    @property
    def removed(self) -> bool:
        number, context = self.coming.epoch[0], self._context
        return number > context.joined and context.keys.public not in self.certificate(number).index

    def open(self, proof: Proof) -> Epoch | None:
        """None unless this member is in that epoch and has its bundle."""
        context = self._context
        certificate = context.chain.get(proof.epoch[0])
        if certificate is None or (me := certificate.index.get(context.keys.public)) is None:
            return None
        if not self._may_trust(certificate, proof.bundle):
            if _UNTRUSTED not in context.alarms:
                context.alarm(_UNTRUSTED)
            return None
        plans = self.bundles.plans(certificate, proof.bundle)
        return Epoch(certificate, proof.epoch[1], proof.bundle, plans, me) if plans else None

    def _may_trust(self, certificate: Certificate, bundle: bytes) -> bool:
        """A quorum vouches for a bundle that no certificate names, except in a pair, where a liar is one."""
        if certificate.n != 2 or bundle in (certificate.bundle, self.proof.bundle, *self._given.values()):
            return True
        models = certificate.models
        return not any(
            certificate.adversary.liar_sets if certificate.layout else (one.liars for one in models)
        )

    def save_removal(self) -> None:
        rows.write_note(self._store, "removal", self.coming)

    def commit(self) -> None:
        """The coming epoch has begun."""
        context, self.proof = self._context, self.coming
        rows.write_note(self._store, "epoch", self.proof)
        number, round = self.proof.epoch
        self._grant_at, self._unsettled_since = context.now, context.now if round else None
        self._ready = {epoch: signed for epoch, signed in self._ready.items() if self._is_coming(epoch)}
        self._given = {each: digest for each, digest in self._given.items() if each >= number}
        self._quorums.clear()
        self.out_of_rounds = False
        later = [each.bundle for each in context.chain.after(number)]
        self.bundles.keep_only({self.proof.bundle, *self._given.values(), *later})
