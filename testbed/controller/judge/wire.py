"""The promises that rest on what members told each other: votes, vouches and rounds."""

from rbfoundry.core.protocol import Action
from testbed.controller.judge.record import Violation


def _by_batch(record):
    votes = {}
    for vote in record.votes:
        votes.setdefault(vote.batch, []).append(vote)
    return votes


class _Instance:
    """The votes for one batch, as far as they have been sent."""

    def __init__(self, record, batch):
        terms = record.certificates.get(batch.place[0])
        self.protocol, members = terms.plans.get(batch.origin, (None, ())) if terms else (None, ())
        self.ranks = {member: rank for rank, member in enumerate(members)}
        self._heard = {0: {}}  # for each rank that knows of the batch: the senders, by type

    def add(self, vote):
        if vote.sender in self.ranks and vote.receiver in self.ranks:
            heard = self._heard.setdefault(self.ranks[vote.receiver], {})
            heard[vote.type] = heard.get(vote.type, 0) | 1 << self.ranks[vote.sender]

    def _holds(self, rule, rank):
        """A member's own votes cross no link, and are taken for granted."""
        if not rule.at >> rank & 1 or rank not in self._heard or (rank and not rule.tests):
            return False
        heard = self._heard[rank]
        return all(
            ((heard.get(kind, 0) | 1 << rank) & senders).bit_count() >= count
            for kind, count, senders in rule.tests
        )

    def allowing(self, vote):
        """A rule that lets this vote be sent, if there is one."""
        if vote.sender in self.ranks and vote.receiver in self.ranks:
            rank, to = self.ranks[vote.sender], self.ranks[vote.receiver]
            for rule in self.protocol.rules:
                sends = rule.action is not Action.DELIVER and rule.type == vote.type
                if sends and self._holds(rule, rank) and rule.targets(rank) >> to & 1:
                    return rule
        return None

    def decides(self, member):
        rules = (rule for rule in self.protocol.rules if rule.action is Action.DELIVER)
        return any(self._holds(rule, self.ranks[member]) for rule in rules)

    def relays(self, kind):
        return any(rule.action is Action.RELAY and rule.type == kind for rule in self.protocol.rules)


def votes_follow_the_plan(record):
    """A member sends a vote only as a rule of the origin's plan allows, and keeps its locks over restarts."""
    instances, locks = {}, {}
    for vote in record.votes:
        batch, honest = record.batches.get(vote.batch), vote.sender not in record.liars
        if batch is None:
            if honest:
                raise Violation("votes", f"{vote.sender} voted for what nobody has signed")
            continue
        instance = instances.get(vote.batch) or instances.setdefault(vote.batch, _Instance(record, batch))
        if honest:
            if not instance.allowing(vote):
                raise Violation(
                    "votes", f"no rule lets {vote.sender} send {vote.type} for {batch} to {vote.receiver}"
                )
            first = locks.setdefault((vote.sender, batch.origin, batch.urgent, batch.place, vote.type), vote)
            broken = first.batch != vote.batch and not instance.relays(vote.type)
            if broken and not record.programs[vote.sender].lost_between(first.at, vote.at):
                raise Violation(
                    "votes", f"{vote.sender} sent {vote.type} for {batch}, and for another batch there"
                )
        instance.add(vote)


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
        instance = _Instance(record, batch)
        for vote in votes.get(batch.hash, ()):
            if vote.at <= event.at:
                instance.add(vote)
        if not any(instance.decides(each) for each in instance.ranks.keys() - record.liars):
            raise Violation("decided", f"{member} got {batch}, which the protocol let nobody decide")
        decided.add(batch.hash)
        if chosen.setdefault((batch.lane, batch.place), batch) != batch:
            raise Violation("decided", f"both sides of the fork at {batch} were delivered within its epoch")


def _running(program, at):
    """The certificate that a member ran at that time. In a commit that changes it, it may pass several."""
    numbers = [number for since, number in program.ran if since < at][-1:]
    numbers += [number for since, number in program.ran if since == at]
    return range(min(numbers), max(numbers) + 1)


def confirmed_by_a_quorum(record):
    """`confirmed` follows `accepted`, and the vouches of a quorum of an epoch that its origin has run since.

    It also takes the vouches or receipts of a lasting set of the origin's present epoch.
    """
    words = record.covered(record.vouches), record.covered(record.receipts)
    for member, program in record.honest():
        for each in {
            each.line and each.line.batch: each for each in program.sent if each.confirmed_at
        }.values():
            if each.line is None:
                raise Violation("confirmed", f"{member} confirmed a line that it has not accepted")
            batch = record.batches[each.line.batch]
            vouchers, holders = (
                {
                    member,
                    *record.liars,
                    *(peer for peer, at in times[batch.hash].items() if at <= each.confirmed_at),
                }
                for times in words
            )
            changes = [at for at, _ in program.ran if batch.at <= at <= each.confirmed_at]
            present = _running(program, each.confirmed_at)
            run = {*present, *(number for at in changes for number in _running(program, at))}
            passed = record.certificates_from(batch.place[0])
            is_stable = any(t.number in run and t.faults.is_quorum(t.roster, vouchers) for t in passed)
            lasts = any(
                t.number in present and t.faults.is_lasting(t.roster, vouchers | holders) for t in passed
            )
            if not (is_stable and lasts):
                raise Violation("confirmed", f"{member} confirmed {batch} with only {sorted(vouchers)}")


CHECKS = (votes_follow_the_plan, only_what_is_decided, confirmed_by_a_quorum)
