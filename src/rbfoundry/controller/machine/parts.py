"""Makes the parts of a member from its disk, and gives each the others that it needs.

| Rule | Modules |
|---|---|
| 1, accept | `origin`, `joining` |
| 2, decide | `voting`, `instance`, `pacing` |
| 3, follow | `vouching` in the current epoch, `handover` for earlier ones |
| 4, confirm | the same, and `confirming`, `branches`, `receipts` |
| 5, deliver | `delivery`, `tasks`, `chains`, `marks`, `succession`, `rivals` |
| 5, fetch or skip | `fetching`, `sources`, `skipping`, `serving` |
| 6 and 9, prune and give up | `pruning` |
| 7 and 11, change and ask | `epochs`, `discarding`, `bundles`, `leaving`, `bequests`, `wills`, `holdings` |
| 8 and 10, hand over and close | `listing`, `handover`, `losses` |
| 12, start | `starting`, `abstaining`, `reader`, `positions` |
| 13, settle | `settling`, `claims` |
"""

from functools import partial

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificate import Chain, Entry
from rbfoundry.controller.config import Limits
from rbfoundry.controller.effects import Surroundings
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.abstaining import Abstaining
from rbfoundry.controller.machine.batches import Signer
from rbfoundry.controller.machine.bequests import Bequests
from rbfoundry.controller.machine.bundles import Bundles
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.claims import Claims
from rbfoundry.controller.machine.confirming import Confirming
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.delivery import Deliveries
from rbfoundry.controller.machine.epochs import Epochs, stored_chain
from rbfoundry.controller.machine.fetching import Fetching
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.health import Watch
from rbfoundry.controller.machine.holdings import Holdings
from rbfoundry.controller.machine.imported import Imported
from rbfoundry.controller.machine.joining import Joining
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.leaving import Leaving, has_left
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.losses import Losses
from rbfoundry.controller.machine.marks import Marks
from rbfoundry.controller.machine.origin import Origin
from rbfoundry.controller.machine.pruning import Pruning
from rbfoundry.controller.machine.reader import Readers
from rbfoundry.controller.machine.receipts import Receipts
from rbfoundry.controller.machine.rivals import Rivals
from rbfoundry.controller.machine.serving import Serving
from rbfoundry.controller.machine.settling import Settling
from rbfoundry.controller.machine.sources import Sources
from rbfoundry.controller.machine.starting import Starting, load_identity
from rbfoundry.controller.machine.succession import Turns
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.controller.machine.vouching import Vouching
from rbfoundry.controller.machine.wills import Wills
from rbfoundry.controller.machine.wire import Ref
from rbfoundry.controller.store import Store
from rbfoundry.controller.upgrade.lineage import Lineage


class Parts:
    chains_class, voting_class, vouching_class = Chains, Voting, Vouching

    def __init__(
        self,
        keys: Signer,
        given: Chain,
        bundle: Bundle,
        store: Store,
        world: Surroundings,
        limits: Limits,
        first_start: bool,
    ) -> None:
        empty = not store.scan(rows.NOTE, limit=1)
        if not store.scan(rows.CERTIFICATE, limit=1):  # which bind the folder to its group from then on
            rows.read_note(store, "lineage", Lineage, Lineage()).check(given, bundle)
        chain = stored_chain(store, given)
        identity = load_identity(store, keys, chain, world, first_start)
        context = self.context = Context(keys, chain, store, world, limits)
        self.epochs = Epochs(context, Bundles(context))
        self.epochs.give(given, bundle)
        self.log = Log(store)
        self.imported = Imported(context, self.log)
        chains = self.chains = self.chains_class(context, Marks(store, identity.secret))
        self.readers = Readers(context, chains, self.log, first_start)
        self.settling = Settling(context, chains, empty=empty, first_start=first_start)
        self.confirming = Confirming(context, chains, self.settling)
        self.claims, self.receipts = Claims(context, chains), Receipts(context, chains)
        self.sources, self.serving = Sources(context, chains), Serving(context, chains)
        self.fetching = Fetching(context, chains, self.sources)
        self.losses = Losses(context, self.log, Rivals(context, chains))
        self.deliveries = Deliveries(context, chains, self.fetching, self.log, self.losses)
        self.pruning = Pruning(context, chains, self.log)
        self.vouching = self.vouching_class(context, chains, self.deliveries, self.fetching, self._confirm)
        self.handovers = Handovers(
            context, chains, self.deliveries, self.fetching, self.losses, self._confirm
        )
        turns = Turns(context, chains, self.handovers, self.imported, self._has_forgotten)
        self.deliveries.await_turn = turns.await_turn
        self.abstaining = Abstaining(context, self.settling)
        self.voting = self.voting_class(
            context, chains, self.fetching, self.serving, self.vouching, self.abstaining
        )
        parts = chains, self.fetching, self.vouching, self.handovers, self.settling
        joining = partial(Joining, context, *parts)
        self.origin = Origin(context, chains, self.voting, self.settling, self.confirming, joining)
        self.starting = Starting(
            context,
            identity,
            chains,
            self.fetching,
            self.vouching,
            self.handovers,
            self.readers,
            self.settling,
        )
        self.holdings = Holdings(context)
        self.watch = Watch(
            context,
            chains,
            self.epochs,
            self.vouching,
            self.handovers,
            self.losses,
            self.settling,
            self.confirming,
            self.log,
            self.holdings,
            self.abstaining,
        )
        self.bequests = Bequests(context, chains, self.handovers, self.imported, self.holdings, self.log)
        self.wills = Wills(context, self.bequests, self.holdings, self.claims, self.settling)
        self.leaving = (
            Leaving(context, chains, self.log, self.holdings, self.wills) if self.epochs.removed else None
        )
        self.removed = has_left(context)  # it has also handed over, so the runtime should stop
        self.roster: dict[bytes, Entry] = {}
        self.settling.is_arriving = self.origin.is_past_arriving
        self.starting.is_said_to_be_spare = self.holdings.is_said_to_be_spare
        self.imported.is_offered = self.bequests.offers_past
        self.watch.has_backlog, self.watch.leavers = self.origin.has_backlog, self.bequests.leavers

    def _confirm(self, lane: Lane, stable: Ref) -> None:
        self.confirming.on_stable(lane, stable)

    def _has_forgotten(self) -> bool:
        return self.holdings.has_forgotten and not (self.settling.passes_for_new or self.settling.is_attested)

    def save(self) -> None:
        self.voting.save()
        self.vouching.save()
        self.log.save()
        self.readers.save()
        self.context.save_lanes()
