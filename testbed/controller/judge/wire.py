"""The promises that rest on what members told each other: votes, vouches and rounds."""

from rbfoundry.core.protocol import Action
from testbed.controller.judge.record import Violation


def _by_batch(record):
    votes = {}
    for vote in record.votes:
        votes.setdefault(vote.batch, []).append(vote)
    return votes


def _holds(rule, rank, ranks, votes):
    """Whether these votes can fulfil a rule at that rank.

    Its own votes cross no link. They are taken for granted, once it has heard of the batch at all.
    """
    if not rule.at >> rank & 1 or (rank and all(vote.receiver != ranks[rank] for vote in votes)):
        return False
    for kind, count, senders in rule.tests:
        heard = {
            ranks.index(vote.sender) for vote in votes if vote.type == kind and vote.receiver == ranks[rank]
        }
        if sum(senders >> each & 1 for each in heard | {rank}) < count:
            return False
    return bool(rule.tests) or rank == 0


def _plan(record, batch):
    terms = record.certificates.get(batch.place[0])
    return terms.plans.get(batch.origin) if terms else None


def votes_follow_the_plan(record):
    """A member sends a vote only as a rule of the origin's plan allows, and keeps its locks over restarts."""
    locks = {}
    for hash, votes in _by_batch(record).items():
        batch = record.batches.get(hash)
        honest = [vote for vote in votes if vote.sender not in record.liars]
        if honest and (batch is None or _plan(record, batch) is None):
            raise Violation("votes", f"{honest[0].sender} voted for what no member of that epoch has signed")
        if not honest:
            continue
        protocol, ranks = _plan(record, batch)
        votes = [vote for vote in votes if vote.sender in ranks]
        for vote in honest:
            if vote.sender not in ranks or vote.receiver not in ranks:
                raise Violation(
                    "votes", f"{vote.sender} sent {vote.receiver} a vote outside the epoch of {batch}"
                )
            rank, to = ranks.index(vote.sender), ranks.index(vote.receiver)
            earlier = [each for each in votes if each.at <= vote.at]
            rules = [
                rule
                for rule in protocol.rules
                if rule.action is not Action.DELIVER
                and rule.type == vote.type
                and rule.targets(rank) >> to & 1
            ]
            name = protocol.types[vote.type]
            if not any(_holds(rule, rank, ranks, earlier) for rule in rules):
                raise Violation(
                    "votes", f"no rule lets {vote.sender} send {name} for {batch} to {vote.receiver}"
                )
            first = locks.setdefault((vote.sender, batch.lane, batch.place, vote.type), vote)
            relayed = any(rule.action is Action.RELAY and rule.type == vote.type for rule in protocol.rules)
            forgot = record.programs[vote.sender].lost_between(*sorted((first.at, vote.at)))
            if first.batch != hash and not relayed and not forgot:
                raise Violation("votes", f"{vote.sender} sent {name} for {batch} and for another batch there")


def only_what_is_decided(record):
    """Within an epoch, a member delivers only what the protocol let a truthful member decide.

    So no two members deliver different batches at one place, as long as both stay in its epoch.
    """
    votes, chosen, decided = _by_batch(record), {}, set()
    for member, event, batch in record.lines():
        entered = record.programs[member].entered
        if any(epoch > batch.place[:2] and at <= event.at for epoch, at in entered.items()):
            continue
        if batch.hash in decided or record.is_unproven(batch.place[0]):
            continue
        protocol, ranks = _plan(record, batch)
        heard = [vote for vote in votes.get(batch.hash, ()) if vote.at <= event.at and vote.sender in ranks]
        rules = [rule for rule in protocol.rules if rule.action is Action.DELIVER]
        truthful = [rank for rank, each in enumerate(ranks) if each not in record.liars]
        if not any(_holds(rule, rank, ranks, heard) for rule in rules for rank in truthful):
            raise Violation("decided", f"{member} got {batch}, which the protocol let nobody decide")
        decided.add(batch.hash)
        if chosen.setdefault((batch.lane, batch.place), batch) != batch:
            raise Violation("decided", f"both sides of the fork at {batch} were delivered within its epoch")


def _vouchers(record, batch, until):
    """Those that have said that they have the batch, or one that follows it."""
    return {
        member
        for hash, members in record.vouches.items()
        if hash in record.batches and batch in record.ancestry(record.batches[hash])
        for member, at in members.items()
        if at <= until
    }


def confirmed_by_a_quorum(record):
    """`confirmed` follows `accepted`, and comes only once a quorum has vouched for the line."""
    for member, program in record.honest():
        for each in {
            each.line and each.line.batch: each for each in program.sent if each.confirmed_at
        }.values():
            if each.line is None:
                raise Violation("confirmed", f"{member} confirmed a line that it has not accepted")
            batch = record.batches[each.line.batch]
            vouchers = _vouchers(record, batch, each.confirmed_at) | record.liars | {member}
            numbers = {epoch[0] for epoch, at in program.entered.items() if at <= each.confirmed_at}
            possible = (record.certificates[number] for number in numbers if number >= batch.place[0])
            if not any(terms.faults.is_quorum(terms.roster, vouchers) for terms in possible):
                raise Violation("confirmed", f"{member} confirmed {batch} with only {sorted(vouchers)}")


CHECKS = (votes_follow_the_plan, only_what_is_decided, confirmed_by_a_quorum)
