"""Rule errors to plant in the production machine, which the simulator must then catch."""

from itertools import islice

from msgspec.structs import replace

from rbfoundry.ledger import copies, election, leadership, machine, runs, seats, service, state, tips
from rbfoundry.ledger.messages import Header, Status


def acknowledge_at_two(patch):
    patch.setattr(leadership, "QUORUM", 2)


def skip_fsync(patch):
    def held(self):
        return self.log.synced if self.leadership else self._following.matched or self.log.synced

    patch.setattr(machine.Machine, "held", property(held))


def vote_before_recovery(patch):
    start = machine.Machine.__init__

    def trusting(self, *arguments):
        start(self, *arguments)
        if not self.disk.meta.blank:
            self.status = Status.RECOVERED

    patch.setattr(machine.Machine, "__init__", trusting)


def win_without_confirming(patch):
    """The claims would also show that a voter has restarted, so they are ignored as well."""
    patch.setattr(machine.Machine, "_note_claims", lambda self, message: True)
    count = election.Campaign.count

    def hasty(self, vote):
        count(self, vote)
        return False

    patch.setattr(election.Campaign, "count", hasty)
    patch.setattr(election.Campaign, "won", property(lambda self: self._enough(self.votes.values())))


def recover_from_two(patch):
    for part in machine.claiming, machine.electing:
        patch.setattr(part, "QUORUM", 2)


def start_cold_with_three(patch):
    def any_three(own, reports):
        doubtful = [r for r in reports if r.header.status is Status.DOUBTFUL and r.last <= own.last]
        return own.header.status is Status.DOUBTFUL and not own.blank and len(doubtful) >= 2

    turn = election.cold_start_turn
    patch.setattr(
        election, "cold_start_turn", lambda *known, **how: 0 if any_three(*known) else turn(*known, **how)
    )
    patch.setattr(election.Campaign, "_enough", lambda self, votes: len(votes) >= 2)


def read_without_confirming(patch):
    patch.setattr(leadership.Leadership, "confirmed_beat", lambda self: self.beat + 1)


def answer_before_the_read_index(patch):
    patch.setattr(service.Service, "has_reached", lambda self, index: self.machine.status is Status.RECOVERED)


def forget_sessions(patch):
    once = state.State._once

    def forgetful(self, command, format, op, changes):
        fresh = state.Command(b"%d" % op, 0, 0, command.time, command.role, command.payload)
        return once(self, fresh, format, op, changes)

    patch.setattr(state.State, "_once", forgetful)


def resume_on_any_disk(patch):
    """It needs disk errors, so it is not among the PLANTS."""
    resume = machine.Machine.resume

    def trusting(self, earlier):
        resume(self, replace(earlier, synced=self.log.last))

    patch.setattr(machine.Machine, "resume", trusting)


def discard_whatever_it_holds(patch):
    """It needs cramped disks, so it is not among the PLANTS."""
    patch.setattr(machine.Machine, "is_outdone_by", lambda self, _, snapshot: snapshot.view == self.view)


def borrow_from_any_view(patch):
    """It needs slow appliers, so it is not among the PLANTS."""
    accepts = machine.Machine.accepts_snapshot
    patch.setattr(
        machine.Machine, "accepts_snapshot", lambda self, who, _, *rest: accepts(self, who, 0, *rest)
    )


def verify_only_the_first_rows(patch):
    """As a replica does with its own state. It needs rot, so it is not among the PLANTS."""
    verification = copies.verification
    patch.setattr(copies, "verification", lambda *copy: islice(verification(*copy), 1))


def any_incarnation_is_an_elector(patch):
    patch.setattr(Header, "is_elector", True)


def begin_no_run(patch):
    """Every start is then a first start, whose comparison of the logs would stand in for the runs."""
    let_any_log_win_a_first_start(patch)
    patch.setattr(runs, "with_run", lambda history, *_: history)


def take_any_ledger(patch):
    """An empty disk joins the first three that it meets, and claims pass between ledgers."""
    patch.setattr(machine.Machine, "is_foreign", lambda *_: False)


def claim_after_one_answer(patch):
    patch.setattr(machine.Machine, "_answered_by", lambda self: frozenset(range(5)))


def write_no_seats(patch):
    patch.setattr(seats, "seat_for", lambda tenant, incarnation, seat, *_: seat)
    patch.setattr(seats.Tenant, "holds", lambda *_: True)


def let_left_folders_vote(patch):
    patch.setattr(seats, "left_behind", lambda voters: set())


def let_a_copy_redirect_the_original(patch):
    start = seats.at_cold_start

    def redirecting(roster, voters):
        return (
            roster
            if start(roster, voters) is roster
            else seats.Roster(
                roster.ledger,
                tuple(
                    seat._replace(address="", left=(seat.address,), redirects=True) for seat in roster.seats
                ),
            )
        )

    patch.setattr(seats, "at_cold_start", redirecting)


def let_any_log_win_a_first_start(patch):
    patch.setattr(tips.Tips, "in_dispute", lambda *_: [])


def admit_any_log_from_before_a_first_start(patch):
    patch.setattr(tips.Tips, "is_admitted", lambda *_: True)


AT_A_FIRST_START = [let_any_log_win_a_first_start, admit_any_log_from_before_a_first_start]
THE_THREE_RULES = [take_any_ledger, begin_no_run, write_no_seats]
AROUND_OLD_MACHINES = [let_left_folders_vote, let_a_copy_redirect_the_original]
PLANTS = [
    acknowledge_at_two,
    skip_fsync,
    vote_before_recovery,
    win_without_confirming,
    recover_from_two,
    start_cold_with_three,
    read_without_confirming,
    forget_sessions,
]
