"""Tells health what the rules know: each member's state, and for whom this one waits."""

from functools import partial

from rbfoundry.controller.certificates.margin import left_before_closing
from rbfoundry.controller.streams import listing
from rbfoundry.controller.streams.bundles import bundle_of
from rbfoundry.controller.streams.health import Facts, Standing, Wait
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.rules import Rules
from rbfoundry.controller.streams.starting.recovering import Verdict
from rbfoundry.controller.streams.state import Row

MANY_STREAMS = "has started so often in this epoch that it may have to wait to send: sign any new certificate"


def facts_of(rules: Rules, verdict: Verdict, syncing_since: float) -> Facts:
    context, now = rules.context, rules.context.entered
    rows = _uneven_rows(rules)
    own = Standing(
        can_vote=verdict.is_up and rules.recovering.is_up,
        epoch=now.number,
        counts={row: min(row.at.count, most) for row, most in rows.items()},
        unreachable=now.everyone & ~now.mask(context.connected()),
    )
    peers = context.peers.values()
    return Facts(
        member=context.me.name,
        certificate=now.certificate,
        bundle=now.bundle,
        own=own,
        peers={
            peer.key: _standing(rules, verdict, peer, rows) for peer in now.bits if peer is not context.me
        },
        is_honest=now.is_honest,
        left_before_closing=partial(left_before_closing, context.chain, context.folder.closed, now.number),
        origins={row: row.lane.name for row in rows},
        waits=_waits(rules),
        warnings=[
            f"{context.peers[key].name} {MANY_STREAMS}"
            for (key, epoch), streams in rules.listing.first_hand.items()
            if epoch == now.number and streams > listing.MANY
        ]
        + rules.archive.warnings(context.chain),
        alarms=context.alarms,
        unconfirmed=rules.confirming.unconfirmed,
        unconfirmed_since=rules.confirming.oldest,
        syncing_since=syncing_since,
        is_changing=now.number < context.chain.latest.number,
        is_removed=context.me.key not in now.certificate.index,
        backlog_bytes=sum(link.queued_bytes for link in context.links),
        votes_sent=sum(peer.votes_sent for peer in peers),
        votes_received=sum(peer.votes_received for peer in peers),
    )


def _uneven_rows(rules: Rules) -> dict[Row, int]:
    """Each with its ceiling. One in which all members in reach agree is left out until it is dirty."""
    context = rules.context
    peers = [peer for peer in context.entered.bits if peer.link]
    context.uneven = {
        row: None
        for row in context.uneven
        if row.stream.listed and any(row.count_of(peer) != row.at.count for peer in peers)
    }
    return {row: context.ceiling(row) for row in context.uneven}


def _standing(rules: Rules, verdict: Verdict, peer: Peer, rows: dict[Row, int]) -> Standing:
    now, said = rules.context.entered, peer.standing
    has_other_bundle = bool(peer.link and now.bundle) and bundle_of(peer, now) not in (b"", now.bundle)
    return Standing(
        is_connected=peer.link is not None,
        is_refused=peer.refused or has_other_bundle or bool(peer.link and peer.link.has_rival),
        is_byzantine=peer.liar,
        can_vote=bool(said and said.started and peer.link in verdict.weighed),
        epoch=said.entered if said else 0,
        counts={row: min(row.count_of(peer), most) for row, most in rows.items() if peer.link},
        unreachable=said.down if said and said.entered == now.number else 0,
    )


def _waits(rules: Rules) -> dict[Wait, list[str]]:
    context, confirming, opening = rules.context, rules.confirming, rules.opening
    folder, now = context.folder, context.entered
    waits: dict[Wait, list[str]] = {}
    if opening.is_unheard:
        waits[Wait.VOTING] = [peer.name for peer in rules.witnesses.awaited()]
    if context.me.key in now.certificate.index and (opening.is_listed or rules.signing.is_holding):
        waits[Wait.SENDING] = rules.past.awaited(urgent=True) or rules.past.awaited(urgent=False)
    if opening.is_wanted and not opening.is_listed and context.me in now.bits:
        waits[Wait.LISTING] = now.names_but(
            context.listers(opening.stream) if opening.stream else context.answered()
        )
    running = [opening.stream] if opening.stream and opening.is_listed else []
    for row in (row for stream in running for row in stream.rows):
        if names := rules.signing.awaited(row):
            waits[Wait.LISTING] = names
    for stream in [*(row.stream for row in confirming.pending), *running]:
        if not stream.ranked and (epochs := context.lacks_strong_set(confirming.abreast(stream))):
            waits[Wait.RANKING] = epochs[0].names_but(confirming.abreast(stream))
    admitted = [
        context.me,
        *(peer for peer in context.connected() if peer.standing and peer.standing.is_admitted),
    ]
    for row in confirming.pending:
        if names := confirming.unheard(row):
            waits[Wait.RANKING] = names
        holders = confirming.holders(row)
        # Under load some batch always waits for the next heartbeat's counts.
        is_old = context.now >= confirming.pending[row][0].since + context.timing.overdue / 2
        is_held_up = is_old or not now.is_lasting(now.mask(context.connected()))
        if is_held_up and row.stream.ranked and now.is_quorum(now.mask(holders)):
            waits[Wait.HOLDING] = now.names_but(holders)
        elif is_old and row.stream.ranked and len(admitted) < len(context.connected()):
            waits[Wait.HOLDING] = now.names_but(holders)  # A Byzantine member may only seem to be admitted.
        if not confirming.is_attested and not now.is_lasting(now.mask(admitted)):
            waits[Wait.ADMITTING] = [peer.name for peer in context.connected() if peer not in admitted]
    waits[Wait.OPEN_SLOTS] = sorted({instance.slots.row.lane.name for instance in rules.voting.bound})
    if folder.closed < now.number:
        waits[Wait.CLOSING] = rules.changing.undrained(now)
        if not now.is_lasting(now.mask(context.connected())):
            waits[Wait.DRAINING] = now.names_but(context.connected())
    return waits
