"""How long a follower waits for a silent leader."""

from rbfoundry.ledger.claims import NO_CLAIMS, Claim
from rbfoundry.ledger.disk import START, Entry, Identity, Meta
from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.messages import Append, Header, Report, Status
from rbfoundry.ledger.timing import HEARTBEAT_TICKS, PATIENCE_TICKS, TICK_SECONDS
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.world import fixed_book

LEDGER = Identity("test")


def winner_of(view: int) -> Header:
    """It won a cold start with the vote of incarnation 1."""
    return Header(view % 5, 7, LEDGER, view, Status.RECOVERED, NO_CLAIMS, view, (1,) * 5)


def patience_after(*silences: int, follower: Machine | None = None, view: int = 1) -> int:
    follower = follower or new_follower()
    heartbeat = Append(winner_of(view), 1, 1, START, [], 0, 0, False)
    follower.receive(heartbeat)
    for silence in silences:
        for _ in range(silence):
            follower.tick()
        follower.receive(heartbeat)
    waited = 0
    while follower.leader is not None:
        follower.tick()
        waited += 1
    return waited


def new_follower() -> Machine:
    return Machine(0, 1, MemoryDisk(Meta(LEDGER, blank=False)), 0, fixed_book(LEDGER.origin))


def test_a_steady_leader_is_soon_missed_and_a_halting_one_is_given_longer():
    steady = [HEARTBEAT_TICKS] * 200
    assert patience_after(*steady) * TICK_SECONDS < 0.5
    assert patience_after(*steady, 7) > 14
    assert patience_after(*steady, 100) == PATIENCE_TICKS
    assert patience_after(100, *steady) == patience_after(*steady)


def test_it_grows_while_one_leader_after_another_falls_silent():
    follower = new_follower()
    waits = [patience_after(follower=follower, view=view) for view in range(1, 60, 5)]
    assert waits == sorted(waits)
    assert waits[-1] > 2 * waits[0]


def test_what_the_others_said_before_the_last_leader_starts_no_campaign():
    """It would be a cold start, which waits in vain for the silent leader's vote."""
    follower = Machine(4, 1, MemoryDisk(Meta(LEDGER, blank=False)), 0, fixed_book(LEDGER.origin))
    claimed = (*NO_CLAIMS[:4], Claim(1, 1))  # It makes that claim on the first answer.
    for other, heard in ((0, NO_CLAIMS), *((other, claimed) for other in range(4))):
        follower.receive(Report(Header(other, 7, LEDGER, 0, Status.DOUBTFUL, heard), 1, START, False, True))
    leader = winner_of(5)
    follower.receive(Append(leader, 1, 1, START, [Entry(5, b"")], 0, 1, False))
    for _ in range(PATIENCE_TICKS):
        follower.tick()
    assert follower.leader is None
    assert follower.view == 5
