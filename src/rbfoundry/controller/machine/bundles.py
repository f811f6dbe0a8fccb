"""The bundles that a member has, and the fetching of one that it lacks. A bundle is known by its digest."""

from hashlib import sha256

from rbfoundry.controller.bundle import Bundle, Plan
from rbfoundry.controller.certificate import Certificate
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.wire import BundlePiece, FetchBundle, Malformed
from rbfoundry.core.errors import InputError


class Bundles:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._bundles: dict[bytes, Bundle] = {}
        self._plans: dict[tuple[int, bytes], tuple[Plan, ...] | None] = {}
        self._wanted: list[bytes] = []
        self._partial: dict[tuple[Peer, bytes], bytearray] = {}
        self._ask_at = 0.0

    def add(self, bundle: Bundle) -> None:
        if bundle.digest not in self._bundles:
            self._bundles[bundle.digest] = bundle
            self._context.store.put(rows.BUNDLE + bundle.digest, bundle.to_bytes())

    def has(self, digest: bytes) -> bool:
        if digest not in self._bundles and (data := self._context.store.get(rows.BUNDLE + digest)):
            self._bundles[digest] = Bundle.from_bytes(data, digest)
        return digest in self._bundles

    def plans(self, certificate: Certificate, digest: bytes) -> tuple[Plan, ...] | None:
        """None if the member lacks the bundle, or if it cannot run under the certificate."""
        key = certificate.number, digest
        if key not in self._plans and self.has(digest):
            try:
                self._plans[key] = self._bundles[digest].plans(certificate)
            except InputError as error:
                self._plans[key] = None
                self._context.alarm(f"the bundle of epoch {certificate.number} cannot run: {error}")
        return self._plans.get(key)

    def keep_only(self, digests: set[bytes | None]) -> None:
        for digest, _ in self._context.store.scan(rows.BUNDLE):
            if digest not in digests:
                self._context.store.put(rows.BUNDLE + digest, None)
                self._bundles.pop(digest, None)
        self._plans = {key: plans for key, plans in self._plans.items() if key[1] in digests}

    def want(self, digests: list[bytes]) -> None:
        """Bundles are small, so every peer is asked, until one has answered in full."""
        context = self._context
        wanted = [digest for digest in dict.fromkeys(digests) if not self.has(digest)]
        if wanted != self._wanted or (wanted and context.now >= self._ask_at):
            self._wanted, self._ask_at = wanted, context.now + context.timing.stall
            self._partial = {key: data for key, data in self._partial.items() if key[1] in wanted}
            for link in context.links:
                self.ask(link)
        if wanted:
            context.wake(self._ask_at)

    def ask(self, link: Link) -> None:
        for digest in self._wanted:
            link.say(FetchBundle(digest, len(self._partial.get((link.peer, digest), b""))))

    def on_fetch(self, link: Link, fetch: FetchBundle) -> None:
        if self.has(fetch.digest):
            data = self._bundles[fetch.digest].to_bytes()
            piece = data[fetch.offset : fetch.offset + self._context.limits.piece_bytes]
            link.say(BundlePiece(fetch.digest, len(data), fetch.offset, piece))

    def on_piece(self, link: Link, piece: BundlePiece) -> None:
        if piece.digest not in self._wanted or self.has(piece.digest):
            return
        data = self._partial.setdefault((link.peer, piece.digest), bytearray())
        if piece.offset != len(data) or not piece.data:
            return
        data += piece.data
        if len(data) < piece.length:
            link.say(FetchBundle(piece.digest, len(data)))
            return
        del self._partial[link.peer, piece.digest]
        if sha256(data).digest() != piece.digest:
            raise Malformed("a bundle that is not the one asked for")
        try:
            self.add(Bundle.from_bytes(bytes(data), piece.digest))
        except InputError as error:
            self._context.alarm(f"the next epoch's bundle cannot be read: {error}")
