"""Which part hears each message, and from whom."""

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.batches import ref_of
from rbfoundry.controller.machine.linking import Linking
from rbfoundry.controller.machine.outbox import Link
from rbfoundry.controller.machine.wire import Hello, Message, Status

_PIECES = wire.Batch, wire.Piece
_TO_THE_REMOVED = (
    wire.Fetch,
    wire.Cancel,
    wire.Ping,
    wire.Received,
    wire.Certified,
    wire.FetchBundle,
    wire.CaughtUp,
)
_FROM_THE_REMOVED = (
    wire.Batch,
    wire.Served,
    wire.Ping,
    wire.Will,
    wire.Holding,
    wire.ImportedList,
    wire.ImportedPiece,
)


class Dispatching(Linking):
    def dispatch(self, link: Link, message: Message) -> None:
        if isinstance(message, _PIECES):
            message = link.expand(message)
        if isinstance(message, Hello):
            link.greeted_under = message.certificate
        if self.leaving:
            if isinstance(message, wire.Taken):
                self.leaving.on_taken(link, message)
            elif isinstance(message, wire.Holding):
                self.leaving.on_holding(link, message)
            elif isinstance(message, wire.AskImported) and self.leaving.is_heir(link):
                self.imported.on_ask(link, message)
            elif isinstance(message, Hello):
                self.epochs.on_hello(message)
                self.regroup()
            elif isinstance(message, _TO_THE_REMOVED):
                self._dispatch(link, message)
        elif link.is_former and isinstance(message, wire.Handover | wire.HasImported):
            self.bequests.on_offer(link, message)
        elif not link.is_former or isinstance(message, _FROM_THE_REMOVED):
            self._dispatch(link, message)
        if isinstance(message, Hello) and not self.leaving:
            self.starting.on_shown(message.highest)

    def _dispatch(self, link: Link, message: Message) -> None:
        context = self.context
        match message:
            case wire.Vote():
                if link.common:
                    self.voting.on_vote(link.peer, message)
            case Status():
                if link.common:
                    self.vouching.on_status(link, message)
                    if not link.introduced:  # rule 12 waits for it
                        context.stir_all()
                    link.introduced, link.filling = True, message.filling
                    self.watch.changed |= link.down != message.down
                    link.started, link.level, link.down = message.started, message.level, message.down
            case wire.Batch():
                lane, ref = context.lane(message.header.lane), ref_of(context.group, message.header)
                if not self.sources.on_batch(link, lane, ref, message) and link.common:
                    self.voting.on_pushed(link.peer, lane, ref, message)
            case wire.Fetch():
                self.serving.on_fetch(link, message)
            case wire.Served():
                self.sources.on_served(link, message)
            case wire.Ping():
                link.pinged = message.nonce
                link.wake()
            case wire.Received():
                self.serving.on_received(link, message)
            case wire.Cancel():
                self.serving.on_cancel(link, message)
            case Hello():
                self._on_hello(link, message)
            case wire.Receipt():
                link.receipts[message.urgent] = message
            case wire.Claimed():
                self.claims.on_claimed(link, message)
            case wire.Kept():
                self.settling.learn(self.claims.on_kept(link, message))
            case wire.Will():
                self.wills.on_will(link, message)
            case wire.Saved():
                self.settling.on_saved(link, message)
            case wire.CaughtUp():
                self.starting.on_caught_up(link, message)
            case wire.Ready():
                self.epochs.on_ready(link, message)
                self._change_epoch()
            case wire.Certified():
                self._on_certified(link, message.certificate)
            case wire.FetchBundle():
                self.epochs.bundles.on_fetch(link, message)
            case wire.BundlePiece():
                self.epochs.bundles.on_piece(link, message)
            case wire.Holding():
                self.holdings.on_holding(link, message)
            case wire.ImportedList():
                self.imported.on_list(link, message)
            case wire.ImportedPiece():
                self.imported.on_piece(link, message)
            case _ if link.common:
                self._dispatch_in_epoch(link, message)

    def _dispatch_in_epoch(self, link: Link, message: Message) -> None:
        context = self.context
        match message:
            case wire.Probe() | wire.Covered():
                lane, ref = context.lane(message.lane), message.ref
                part = self.vouching if ref.epoch >= context.running.id else self.handovers
                (part.on_covered if isinstance(message, wire.Covered) else part.on_probe)(link, lane, ref)
            case wire.Again():
                self.voting.on_again(link, message)
            case wire.Voted():
                self.voting.on_voted(link.peer, message)
            case wire.Handover():
                self.handovers.on_handover(link, message)
            case wire.More():
                self.handovers.on_more(link, message)
            case wire.Loss():
                self.losses.on_loss(link, message)
            case wire.Ask():
                self.epochs.on_ask(link, message)
            case wire.Passed():
                self.bequests.on_passed(link, message)
            case wire.HasImported():
                self.imported.on_total(link, message)
            case wire.AskImported():
                self.imported.on_ask(link, message)
