"""The director of one sharded check: it gathers shards, writes their plans and sees the end.

It holds nothing that its shards do not. A new director invites the same workers, adopts the latest
plan that any of them follows, or else the layout of their checkpoints, and carries on under a higher term.
It only collects the counters; whether they prove anything is for `core.accounts` to say.
"""

from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from rbfoundry.check.conclude import Stopped
from rbfoundry.check.store import NO_MEMORY
from rbfoundry.core.accounts import Accounts
from rbfoundry.core.verdict import Reason
from rbfoundry.shard.balance import borders_are_thin, choose_moves, in_step, is_lopsided
from rbfoundry.shard.counters import Counters, add_up
from rbfoundry.shard.dealer import Dealer, hand_over
from rbfoundry.shard.messages import (
    Assign,
    End,
    Gone,
    Invite,
    Job,
    Offer,
    Outgoing,
    Poll,
    Refusal,
    Report,
    Timing,
    ToDirector,
)
from rbfoundry.shard.plan import (
    LEAST_RANGES_PER_SHARD,
    MAX_RANGES,
    NOBODY,
    WHOLE_STATE,
    Epoch,
    Member,
    Plan,
    Split,
    first_plan,
    name_ranges,
    next_plan,
)
from rbfoundry.shard.progress import Progress
from rbfoundry.shard.watchlist import Watchlist

MAX_SHARDS = MAX_RANGES // LEAST_RANGES_PER_SHARD
SECONDS_BETWEEN_POLLS_PER_MEMBER = 0.0015
SECONDS_BETWEEN_MOVES = 0.1
HASTY_INVITES = 16
MAX_TENURES = 250
"""A label has one byte for a tenure."""


@dataclass(slots=True)
class _Audit:
    """A second round of reports, asked for after all of a first round said "idle"."""

    after_poll: int
    activity: dict[int, int]
    counters: dict[int, Counters] = field(default_factory=dict)


class Director:
    """`workers` may be replaced at any time, and a member that stays out of them is let go.

    `refusing` may be too: it has the addresses at which nothing listens.

    `identity` is unique, and higher for a later appointment. `split` is for the first plan. A check
    that is already running keeps its own. If it is `even`, no range moves to a faster shard, and all keep in
    step. It then takes about the memory that it would on equal workers.
    """

    def __init__(
        self,
        job: Job,
        address: str,
        identity: int,
        workers: Sequence[str],
        timing: Timing,
        max_states: int | None = None,
        split: Split | None = None,
        even: bool = False,
    ) -> None:
        self.workers = workers
        self.refusing: Container[str] = ()
        self.plan: Plan | None = None
        self.ending: Accounts | bytes | Stopped | None = None
        """The accounts of an exhausted search, a violating state, or why there is neither."""
        self._job = job
        self._check = job.name
        self._address = address
        self._timing = timing
        self._max_states = max_states
        self._split, self._even = split or Split(), even
        self._epoch = Epoch(0, identity, 0)
        self._offers: dict[str, Offer] = {}
        self._refusals: dict[str, Refusal] = {}
        self._members = Watchlist(timing)
        self._dealer = Dealer(timing)
        self._founders: set[int] = set()
        self._invited: set[str] = set()
        self._polls = 0
        self._is_deserted = self._goes_back = False
        self._begin_by = timing.gather
        self._audit: _Audit | None = None
        self._now: float | None = None
        self._clock = self._invite_at = self._poll_at = self._replan_at = self._heard_at = self._move_at = 0.0

    def receive(self, message: ToDirector) -> None:
        if self.ending is not None or message.check != self._check:
            return
        match message:
            case Offer(plan=Plan(epoch=epoch)) if self.plan and epoch.outranks(self._epoch):
                self._meet_rival(epoch)
            case Offer():
                self._offers[message.address] = message
                self._goes_back |= (
                    bool(self.plan) and not self._even and self._dealer.is_far_ahead(message.stock)
                )
                self._dealer.note(message.incarnation, message.stock)
                self._heard_at = self._clock
            case Refusal():
                self._refusals[message.address] = message
            case Gone() if message.incarnation in self._members.watches and message.ended_by.outranks(
                self._epoch
            ):
                self._meet_rival(message.ended_by)
            case Gone() if message.incarnation in self._members.watches:
                self._members.lost.add(message.incarnation)
            case Report() if message.incarnation in self._members.watches:
                self._take_report(message)

    def tick(self, now: float) -> Outgoing:
        if self.ending is not None:
            return []
        # Time in which the director itself was paused says nothing about its shards.
        self._clock += min(max(now - (now if self._now is None else self._now), 0), self._timing.silence / 10)
        self._now = now
        if self._clock - self._heard_at > self._timing.abandon:
            self._is_deserted = True
            self.stop(Reason.LOST, f"no worker has held a shard for {self._timing.abandon:g} s")
            return []
        outgoing = self._replan() if self.plan else self._begin()
        return outgoing + self._invite() + self._poll()

    def stop(self, reason: Reason, detail: str) -> None:
        """End without a result, and name what is left unexplored."""
        if self.plan:
            owners = self.plan.owner_incarnations()
            open_ranges = [
                index for index, incarnation in enumerate(owners) if not self._is_idle(incarnation)
            ]
            detail += f": {name_ranges(open_ranges)} not accounted for" if open_ranges else ""
        if self.ending is None:
            self.ending = Stopped(reason, detail)

    def move(self, moves: Mapping[int, int], heirs: Mapping[int, int] | None = None) -> Outgoing:
        """Give ranges to the members whose incarnations are given: now, or to `heirs` once they are ready."""
        if self.plan is None or not (moves or heirs):
            return []
        return self._announce(list(self.plan.members), [], moves, heirs)

    def dismiss(self) -> Outgoing:
        """Let the workers drop their shards. Those that a later director has taken over ignore this."""
        if self._is_deserted:  # They may be alive and out of its reach, and the next director wants them.
            return []
        members = [member.address for member in self.plan.members] if self.plan else []
        is_full = isinstance(self.ending, Stopped) and self.ending.reason is Reason.MEMORY_LIMIT
        end = End(self._check, self._epoch, self._job.subject if is_full else "")
        return [(address, end) for address in dict.fromkeys([*self.workers, *members])]

    def progress(self) -> Progress:
        members = self.plan.members if self.plan else ()
        watches = {member.address: self._members.watches[member.incarnation] for member in members}
        reports = {at: w.report for at, w in watches.items() if w.report and w.report.epoch >= w.gave_at}
        settled = self._founders & self.plan.settled_incarnations() if self.plan else set()
        slowest = max(reports, key=lambda at: reports[at].frontier + reports[at].owed, default=None)
        return Progress(
            states=sum(report.stored for report in reports.values()),
            frontier=sum(report.frontier for report in reports.values()),
            regenerating=sum(report.owed for report in reports.values()),
            shards=len(members),
            fenced=len(self._members.fenced),
            stayed=tuple(member.address for member in members if member.incarnation in settled),
            slowest=slowest,
            slowest_frontier=reports[slowest].frontier if slowest else 0,
        )

    @property
    def _invite_interval(self) -> float:
        """A range without an owner is waiting for a worker to come back."""
        return self._timing.resend / (HASTY_INVITES if self.plan and NOBODY in self.plan.owners else 1)

    def _invite(self) -> Outgoing:
        if self._clock >= self._invite_at:
            self._invite_at, self._invited = self._clock + self._invite_interval, set()
        elif self._invited.issuperset(self.workers):
            return []
        invited, self._invited = self._invited, {*self._invited, *self.workers}
        members = (
            {m.address for m in self.plan.members if m.incarnation not in self._members.lost}
            if self.plan
            else set()
        )
        return [
            (address, Invite(self._check, self._job, address, self._address))
            for address in self.workers[:MAX_SHARDS]
            if address not in members and address not in self._members.short and address not in invited
        ]

    def _begin(self) -> Outgoing:
        """Write the first plan of this term, once every worker has answered or had its time."""
        if not self.workers and not self._offers:  # Its hosts have gone to a check that is ahead in line.
            self._begin_by = self._clock + self._timing.gather
            return []
        unfit = {
            address: refusal.reason for address, refusal in self._refusals.items() if not refusal.for_now
        }
        waiting = set(self.workers[:MAX_SHARDS]) - self._offers.keys() - unfit.keys()
        plans = [offer.plan for offer in self._offers.values() if offer.plan]
        # One that joins late gets no share of a first plan, so a worker that says "not yet" has more time.
        extra = 3 * self._timing.silence if not plans and waiting & self._refusals.keys() else 0.0
        if waiting and self._clock < self._begin_by + extra:
            return []
        if not self._offers:
            if not waiting:
                reason = next(iter(unfit.values()))
                self.ending = Stopped(Reason.LOST, f"no worker can hold a shard: {reason}")
            return []
        self.plan = max(plans, key=lambda plan: plan.epoch, default=None)
        self._epoch = Epoch(
            max(self._epoch.term, self.plan.epoch.term if self.plan else 0) + 1, self._epoch.director
        )
        members = list(self.plan.members) if self.plan else []
        newcomers, outcasts = self._sort_offers(members)
        self._founders = {member.incarnation for member in members or newcomers}
        if not (self.plan or self._even) and (layout := self._dealer.saved_layout(newcomers)):
            self.plan = Plan(self._epoch, (), (NOBODY,) * layout.ranges, bytes(layout.ranges), layout.key)
        return self._announce(members + newcomers, outcasts)

    def _replan(self) -> Outgoing:
        if self.plan is None or self._clock < self._replan_at:
            return []
        self._replan_at = self._clock + self._poll_interval
        if self._goes_back:  # It began without the workers that have the checkpoints.
            members, end = self.plan.members, End(self._check, self._epoch)
            self._gather_again(self._epoch.term)
            return [(member.address, end) for member in members]
        recalled = self._members.recalled(self.plan, set(self.workers), self._clock)
        ends: Outgoing = [(member.address, End(self._check, self._epoch)) for member in recalled]
        lost = self._members.failed(self.plan, self.refusing, self._poll_interval, self._clock)
        return ends + self._replace(self.plan, lost | {member.incarnation for member in recalled})

    def _replace(self, plan: Plan, lost: set[int]) -> Outgoing:
        if not lost and not self._offers:
            return self._rebalance(plan)
        survivors = [member for member in plan.members if member.incarnation not in lost]
        newcomers, outcasts = self._sort_offers(survivors)
        if not survivors and not newcomers:
            self._members.lost = lost
            return [(offer.address, End(self._check, self._epoch)) for offer in outcasts]
        if not lost and not newcomers:
            return self._cast_out(plan, outcasts) + self._rebalance(plan)
        self._members.fenced |= lost
        self._invited -= {member.address for member in plan.members if member.incarnation in lost}
        return self._announce(survivors + newcomers, outcasts)

    def _deal(self, plan: Plan, members: Sequence[Member]) -> dict[int, int]:
        is_thin = borders_are_thin(self._members.reports(self._epoch))
        return self._dealer.deal(plan, members, is_thin, self._clock)

    def _rebalance(self, plan: Plan) -> Outgoing:
        if self._clock < self._move_at:
            return []
        if NOBODY in plan.owners:
            return self.move(self._deal(plan, plan.members))
        reports = self._members.reports(self._epoch)
        if len(reports) == len(plan.members) and is_lopsided(plan, reports):
            self.plan = replace(plan, key=WHOLE_STATE)
            return self.move(dict(enumerate(plan.owner_incarnations())))
        if self._even or not reports:
            return []
        if moves := hand_over(plan, reports):
            return self.move(moves)
        if borders_are_thin(reports):
            return self.move(choose_moves(plan, reports))
        return self.move({}, self._dealer.choose_heirs(plan, reports, self._clock))

    def _sort_offers(self, members: Sequence[Member]) -> tuple[list[Member], list[Offer]]:
        offers, self._offers = [offer for _, offer in sorted(self._offers.items())], {}
        fresh, outcasts = self._members.admit(offers, members, self._clock)
        return fresh[: MAX_SHARDS - len(members)], outcasts

    def _announce(
        self,
        members: list[Member],
        outcasts: list[Offer],
        moves: Mapping[int, int] | None = None,
        heirs: Mapping[int, int] | None = None,
    ) -> Outgoing:
        self._epoch = Epoch(self._epoch.term, self._epoch.director, self._epoch.change + 1)
        if self.plan:
            moves = {**self._deal(self.plan, members), **(moves or {})}
            plan = next_plan(self.plan, self._epoch, members, moves, heirs or {})
        else:
            plan = first_plan(self._epoch, members, self._split)
        if hopeless := [index for index, tenure in enumerate(plan.tenures) if tenure > MAX_TENURES]:
            detail = f"{name_ranges(hopeless)} changed hands more than {MAX_TENURES} times"
            self.ending = Stopped(Reason.LOST, detail)
            return []
        owners = self.plan.owner_incarnations() if self.plan else []
        for giver in self._members.watches.keys() & (owners[index] for index in moves or () if owners):
            self._members.watches[giver].gave_at = self._epoch
        self.plan = plan
        self._move_at = self._clock + max(SECONDS_BETWEEN_MOVES, 1.5 * self._poll_interval)
        self._invite_at = min(self._invite_at, self._clock + self._invite_interval)
        self._audit = None
        self._members.follow(members, self._clock)
        self._dealer.follow(plan, list(moves or ()), self._clock)
        assigned: Outgoing = [
            (member.address, Assign(self._check, member.incarnation, plan)) for member in members
        ]
        return assigned + self._cast_out(plan, outcasts)

    def _cast_out(self, plan: Plan, outcasts: list[Offer]) -> Outgoing:
        return [(offer.address, Assign(self._check, offer.incarnation, plan)) for offer in outcasts]

    @property
    def _poll_interval(self) -> float:
        """A check that has run for seconds can wait a little longer for its end to be seen."""
        shortest = min(max(self._clock / 100, 0.01), 0.05)
        return min(
            max(shortest, SECONDS_BETWEEN_POLLS_PER_MEMBER * len(self._members.watches)),
            self._timing.silence / 5,
        )

    def _poll(self) -> Outgoing:
        if self.plan is None or self.ending is not None or self._clock < self._poll_at:
            return []
        self._poll_at = self._clock + self._poll_interval
        self._polls += 1
        up_to = in_step([watch.report for watch in self._members.watches.values()]) if self._even else None
        outgoing: Outgoing = []
        for member in self.plan.members:
            watch = self._members.watches[member.incarnation]
            behind = watch.report is not None and watch.report.epoch < self._epoch
            if behind and self._clock - watch.assigned_at > self._timing.resend:
                watch.assigned_at = self._clock
                outgoing.append((member.address, Assign(self._check, member.incarnation, self.plan)))
            audit = self._audit
            counters_at = (
                audit.activity[member.incarnation]
                if audit and member.incarnation not in audit.counters
                else None
            )
            poll = Poll(self._check, member.incarnation, self._address, self._polls, counters_at, up_to)
            outgoing.append((member.address, poll))
        return outgoing

    def _is_idle(self, incarnation: int) -> bool:
        report = self._members.watches[incarnation].report if incarnation != NOBODY else None
        return report is not None and report.idle and report.epoch == self._epoch

    def _take_report(self, report: Report) -> None:
        watch = self._members.watches[report.incarnation]
        watch.heard_at = self._heard_at = self._clock
        if watch.report and watch.report.number >= report.number:
            return
        if report.epoch.outranks(self._epoch):
            self._meet_rival(report.epoch)
            return
        members = self.plan.members if self.plan else ()
        if report.violation is not None:
            self.ending = report.violation
        elif report.problem == NO_MEMORY and self._members.leaves_out(report.incarnation, members):
            return
        elif report.problem is not None and self.plan:
            where = name_ranges(self.plan.ranges_of(report.incarnation))
            self.ending = Stopped(Reason.MEMORY_LIMIT, f"the shard of {where} is full: {report.problem}")
        watch.report = report
        self._dealer.note(report.incarnation, report.stock)
        if self.ending is None and self._max_states is not None:
            # A report under another plan may count a range that has moved since.
            reports = (other.report for other in self._members.watches.values() if other.report)
            stored = sum(other.stored for other in reports if other.epoch == report.epoch)
            if stored > self._max_states:
                self.stop(Reason.STATE_LIMIT, f"stopped at the limit of {self._max_states:,} states")
        if self.ending is None:
            self._look_for_the_end(report)

    def _meet_rival(self, epoch: Epoch) -> None:
        """Of two living directors the one appointed later stays, even if the other began its term last.

        The outranked one learns of it from a shard's report, from an offer, or from the host of a lost shard.
        """
        if epoch.director > self._epoch.director:
            self.ending = Stopped(Reason.CANCELLED, "another director has taken this check over")
        else:
            self._gather_again(epoch.term)

    def _gather_again(self, term: int) -> None:
        self.plan, self._audit, self._epoch = None, None, Epoch(term, self._epoch.director)
        self._goes_back = False
        self._members.follow((), self._clock)
        self._offers.clear()
        self._invite_at = self._clock
        self._begin_by = self._clock + self._timing.gather

    def _look_for_the_end(self, report: Report) -> None:
        """Once all are idle, ask again with the counters. If none has stirred since, nothing is in flight."""
        audit = self._audit
        if audit and report.idle and report.activity == audit.activity[report.incarnation]:
            if report.counters and report.number > audit.after_poll:
                audit.counters[report.incarnation] = report.counters
            if self.plan and len(audit.counters) == len(self._members.watches):
                try:
                    self.ending = add_up(self.plan, audit.counters, self._job.reduce)
                except ValueError as error:
                    self.ending = Stopped(Reason.UNBALANCED, f"the accounts do not balance: {error}")
            return
        self._audit = None
        if (
            report.idle
            and all(map(self._is_idle, self._members.watches))
            and self.plan
            and NOBODY not in self.plan.owners
        ):
            activity = {
                incarnation: watch.report.activity
                for incarnation, watch in self._members.watches.items()
                if watch.report
            }
            self._audit = _Audit(self._polls, activity)
            self._poll_at = self._clock
