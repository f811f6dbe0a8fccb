"""The protocols of each open epoch: the operator's bundle, or one that is fetched from the peers.

A certificate may name its bundle's digest. If it names none, members run what a quorum of them was given.
"""

from hashlib import sha256

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.epochs import Epoch
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.wire import BundlePiece, FetchBundle, Malformed
from rbfoundry.core.errors import InputError


def bundle_of(peer: Peer, epoch: Epoch) -> bytes:
    """The digest of the one that the peer has for the epoch, if any."""
    return dict(peer.standing.bundles).get(epoch.number, b"") if peer.standing else b""


class Bundles:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._given: dict[int, Bundle] = {}
        self._wanted: dict[bytes, None] = {}
        self._broken: set[tuple[int, bytes]] = set()
        self._parts: dict[tuple[Link, bytes], bytearray] = {}

    def give(self, number: int, bundle: Bundle) -> None:
        """The operator's, for one certificate. It replaces none on which a quorum has agreed."""
        context, folder = self._context, self._context.folder
        self._given = {number: bundle}
        if number >= folder.closed and (number > folder.agreed or number not in folder.bundles):
            folder.bundles[number] = bundle.digest
        if bundle.digest in folder.bundles.values() and not context.store.get(rows.BUNDLE + bundle.digest):
            context.store.put(rows.BUNDLE + bundle.digest, bundle.to_bytes())

    def review(self) -> bool:
        """Returns whether some epoch has got its protocols."""
        context, has_changed = self._context, False
        self._wanted = {}
        for epoch in context.open_epochs():
            digest = self._end_split(epoch) or self._choose(epoch)
            if digest and digest != epoch.bundle and (epoch.number, digest) not in self._broken:
                if data := context.store.get(rows.BUNDLE + digest):
                    has_changed |= self._install(epoch, data, digest)
                else:
                    self._wanted[digest] = None
        self._parts = {key: data for key, data in self._parts.items() if key[0] in context.links}
        for link in context.links:
            shown = [digest for _, digest in link.peer.standing.bundles] if link.peer.standing else []
            for digest in self._wanted:
                if digest in shown and (link, digest) not in self._parts:
                    self._parts[link, digest] = bytearray()
                    link.say(FetchBundle(digest, 0))
        return has_changed

    def _end_split(self, epoch: Epoch) -> bytes | None:
        """Where two quorums need not meet, each may have agreed on its own bundle.

        A member changes sides once its operator gives it the one that the other side runs.
        """
        given = self._given.get(epoch.number)
        if given and given.digest != epoch.bundle and epoch.has_brief_quorums and not epoch.has_liars:
            is_run = any(peer.link and bundle_of(peer, epoch) == given.digest for peer in epoch.bits)
            if is_run and not epoch.certificate.bundle:
                self._context.store.put(rows.BUNDLE + given.digest, given.to_bytes())
                return given.digest
        return None

    def _choose(self, epoch: Epoch) -> bytes | None:
        folder = self._context.folder
        own = epoch.certificate.bundle or folder.bundles.get(epoch.number)
        if epoch.certificate.bundle or (own and epoch.number <= folder.agreed):
            return own
        shown = {peer: bundle_of(peer, epoch) for peer in epoch.bits}
        for digest in filter(None, dict.fromkeys(shown.values())):
            members = epoch.mask(peer for peer in shown if shown[peer] == digest)
            if epoch.is_lasting(members) if own else epoch.is_honest(members):
                return digest
        return own

    def _install(self, epoch: Epoch, data: bytes, digest: bytes) -> bool:
        context = self._context
        try:
            epoch.plans = Bundle.from_bytes(data, digest).plans(epoch.certificate)
        except InputError as error:
            self._broken.add((epoch.number, digest))
            context.alarm(f"the bundle of epoch {epoch.number} cannot run: {error}")
            return False
        epoch.bundle = context.folder.bundles[epoch.number] = digest
        return True

    def is_agreed(self, epoch: Epoch) -> bool:
        """Whether a quorum of the epoch has its certificate, and the bundle that this member has."""
        same = (
            peer for peer in epoch.bits if peer is self._context.me or bundle_of(peer, epoch) == epoch.bundle
        )
        return bool(epoch.bundle) and epoch.is_quorum(epoch.mask(same))

    def on_closing(self) -> None:
        context, folder = self._context, self._context.folder
        folder.bundles = {number: each for number, each in folder.bundles.items() if number >= folder.closed}
        needed = {*folder.bundles.values(), *(epoch.certificate.bundle for epoch in context.open_epochs())}
        for digest, _ in context.store.scan(rows.BUNDLE):
            if digest not in needed:
                context.store.put(rows.BUNDLE + digest, None)

    def on_fetch(self, link: Link, fetch: FetchBundle) -> None:
        if data := self._context.store.get(rows.BUNDLE + fetch.digest):
            piece = data[fetch.offset : fetch.offset + self._context.limits.piece_bytes]
            link.say(BundlePiece(fetch.digest, len(data), fetch.offset, piece))

    def on_piece(self, link: Link, piece: BundlePiece) -> None:
        data = self._parts.get((link, piece.digest))
        if data is None or piece.offset != len(data) or not piece.data:
            return
        data += piece.data
        if piece.digest in self._wanted and len(data) < piece.length:
            link.say(FetchBundle(piece.digest, len(data)))
            return
        del self._parts[link, piece.digest]
        if piece.digest in self._wanted:
            if sha256(data).digest() != piece.digest:
                raise Malformed("a bundle that is not the one asked for")
            self._context.store.put(rows.BUNDLE + piece.digest, bytes(data))
            self._context.must_review = True
