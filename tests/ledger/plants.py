"""Rule errors to plant in the production machine, which the simulator must then catch."""

from rbfoundry.ledger import election, leadership, machine, places, runs, service, state
from rbfoundry.ledger.messages import Header, Status
from rbfoundry.net.address_book import AddressBook
from rbfoundry.net.ledger_wire import Testimony
from rbfoundry.net.lineage import Lineage
from rbfoundry.replica import moves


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
    patch.setattr(machine, "QUORUM", 2)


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
        earlier._durable = self.log.last
        resume(self, earlier)

    patch.setattr(machine.Machine, "resume", trusting)


def discard_whatever_it_holds(patch):
    """It needs cramped disks, so it is not among the PLANTS."""
    patch.setattr(machine.Machine, "is_outdone_by", lambda self, _, snapshot: snapshot.view == self.view)


def any_incarnation_is_an_elector(patch):
    patch.setattr(Header, "is_elector", True)


def begin_no_run(patch):
    patch.setattr(runs, "with_run", lambda history, *_: history)


def moves_name_no_ledger(patch):
    patch.setattr(AddressBook, "hear", lambda self, told: self.learn(told.moves))


def claims_name_no_ledger(patch):
    receive = machine.Machine.receive

    def merging(self, message):
        if self.is_foreign(message.header) and message.header.sender != self.index:
            self._note_claims(message)
        receive(self, message)

    patch.setattr(machine.Machine, "receive", merging)


def claim_after_one_answer(patch):
    patch.setattr(machine.Machine, "_answered_by", lambda self: frozenset(range(5)))


def move_without_witnesses(patch):
    patch.setattr(moves, "require_witnesses", lambda witnesses: None)


def vote_for_one_that_missed_a_move(patch):
    patch.setattr(election, "has_missed_a_move", lambda *_: False)


def count_a_disk_at_any_address(patch):
    patch.setattr(election, "disks_in_place", lambda everyone: sum(not one.blank for one in everyone))


def relay_to_any_address(patch):
    """A voter that takes no old machine for its replica's return would hide this, so that rule goes too."""
    note_answer = machine.Places.note_answer

    def trustingly(self, report):
        note_answer(self, report)
        self._joined.add(report.header.sender)

    patch.setattr(machine.Places, "note_answer", trustingly)
    patch.setattr(machine.Places, "would_misdirect", lambda *_, **__: False)


def learn_of_no_left_address(patch):
    patch.setattr(machine.Places, "hear", lambda *_: None)
    patch.setattr(machine.Places, "note_left", lambda *_: None)


def heed_an_old_disk_about_a_return(patch):
    patch.setattr(places.Account, "overrules", lambda *_: False)


def leave_an_address_before_the_next_answers(patch):
    save = machine.Places.save

    def hastily(self, **more):
        self._answered, self._joined = dict.fromkeys(range(5), ""), set(range(5))
        save(self, **more)

    patch.setattr(machine.Places, "save", hastily)


def let_copies_witness_each_other(patch):
    patch.setattr(moves, "relisted", lambda replicas: [])


def follow_any_younger_ledger(patch):
    patch.setattr(Testimony, "names", lambda *_: True)


def join_the_first_three(patch):
    patch.setattr(Lineage, "admits", lambda *_: True)


def borrow_no_moves(patch):
    borrow = AddressBook.borrow
    patch.setattr(AddressBook, "borrow", lambda self, others: borrow(self, others and Testimony()))


AROUND_OLD_MACHINES = [
    join_the_first_three,
    borrow_no_moves,
    moves_name_no_ledger,
    claims_name_no_ledger,
    claim_after_one_answer,
    follow_any_younger_ledger,
]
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
