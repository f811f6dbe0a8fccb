"""Seeded interleavings of lists, urgent and timed requests, hang-ups and full lanes, against the promise.

The order, the feeds and the lanes' queues are the real ones. The connections and the signing are played here.
"""

import itertools
import random
from collections import Counter, deque
from dataclasses import dataclass
from unittest.mock import Mock

import pytest

from rbfoundry.controller.effects import Effects
from rbfoundry.controller.node.feed import Feed, Marks
from rbfoundry.controller.node.messages import Accepted
from rbfoundry.controller.node.order import Order
from rbfoundry.controller.sending import Broadcast, Sending
from rbfoundry.controller.streams.signing import Turn
from rbfoundry.controller.streams.wire import MAX_COUNT

WINDOW, AHEAD, IN_KERNEL = 2, 3, 6  # requests


class Member:
    """The controller, its machine, and the shelf."""

    def __init__(self):
        self.machine = self.surroundings = self.signing = self
        self.sending, self.is_holding = Sending(self), False
        self.sending.shelf, self.shelved = self, {}
        self.offer, self.close_gap = self.sending.offer, self.sending.close_gap
        self.tickets, self.now, self.lanes, self.highest = 0, 0.0, (deque(), deque()), [0, 0]

    @property
    def first_ticket(self):
        return min(self.shelved, default=MAX_COUNT)

    def take(self):
        return self.shelved.pop(self.first_ticket)

    def monotonic(self):
        return self.now

    def prepare(self, payload, urgent, _expires_in, confirm, on_answer, line, _made):
        return Broadcast(payload, urgent, 0, None, confirm, on_answer, line)

    def has_room(self, urgent):
        return len(self.lanes[urgent]) < WINDOW

    def skip_turns(self, count):
        self.tickets += count
        return self.tickets - count + 1

    def take_turn(self, *_):
        return Turn(self.skip_turns(1), 0)

    def broadcast(self, _payload, urgent, *, turn, **_):
        assert turn.ticket > self.highest[urgent], "a lane's counters must rise"
        self.highest[urgent] = turn.ticket
        self.lanes[urgent].append(turn.ticket)
        return turn.ticket

    def sign(self, urgent):
        if self.lanes[urgent]:
            ticket = self.lanes[urgent].popleft()
            self.sending.answer(Mock(Effects, accepted=[(ticket, str(ticket))], refused=[]))
        self.sending.fill_room()


@dataclass(eq=False)
class Request:
    client: "Client"
    line: int
    urgent: bool
    time: float | None
    more: int
    first: "Request | None"  # of its list, unless it is that
    written: float  # This and the next two are moments of the story.
    read: float = float("inf")
    answered: float = float("inf")
    version: int | None = None


class Client:
    """Each request is one byte long."""

    def __init__(self, story, process):
        self.story, self.process, self.requests = story, process, []
        self.opened, self.admitted, self.closed = story.moment(), float("inf"), float("inf")
        self.taken, self.lacks_room, self.is_held, self.writer = 0, False, False, None
        self.feed = Feed(story.member, Marks(), self.on_answer, AHEAD * 512)
        self.urgency, self.is_timed = story.chance.choice([0, 0, 0.3, 1]), story.chance.random() < 0.8
        self.first, self.more, self.time = None, 0, 0

    def written(self):
        return len(self.requests)

    def has_unread(self):
        return self.taken < len(self.requests)

    def write(self):
        chance, moment = self.story.chance, self.story.moment()
        if self.closed < moment or len(self.requests) - self.taken >= IN_KERNEL:
            return
        self.time = max(self.time, moment - chance.choice([0, 0, 0, 20, 1000]))
        more = 0 if self.more or chance.random() < 0.8 else chance.randrange(1, 12)
        first, time = self.first if self.more else None, self.time if self.is_timed else None
        request = Request(self, self.written() + 1, chance.random() < self.urgency, time, more, first, moment)
        self.first, self.more = first or request, more or max(self.more - 1, 0)
        self.requests.append(request)

    def read(self, count):
        order = self.story.order
        if not self.writer or not self.writer.source or self.is_held:
            return
        for request in self.requests[self.taken : self.taken + count]:
            self.lacks_room = not (request.urgent or self.feed.has_room(urgent=False))
            if not self.feed.has_room(request.urgent):
                break
            self.taken, request.read = request.line, self.story.moment()
            one = self.feed.prepare(b"", request.urgent, None, False, None, False)
            order.add(self.writer, one, request.time, request.more, self.taken)
        if self.closed < float("inf") and not self.has_unread():
            order.finish(self.writer)
        order.advance()

    def on_answer(self, answer, _):
        request = self.requests[answer.line - 1]
        assert request.answered == float("inf")
        request.answered = self.story.moment()
        request.version = int(answer.id) if isinstance(answer, Accepted) else None


class Story:
    def __init__(self, seed, stalls):
        self.chance, self.moment = random.Random(seed), itertools.count(1).__next__
        self.member, self.clients, self.stalls = Member(), [], stalls
        self.order = Order(self.member)
        self.order._timer = Mock()

    @property
    def requests(self):
        return [request for client in self.clients for request in client.requests]

    def admit(self):
        for client in self.clients:
            if not client.writer:
                client.writer, client.admitted = self.order.join(client.process, client), self.moment()
            if client.closed < float("inf"):
                self.order.leave(client.writer)
                client.feed.lift_bound()

    def play(self, steps):
        chance, signing = self.chance, self.chance.choice([0, 1, 6])
        weights = {"open": 1, "admit": 2, "write": 12, "read": 8, "close": 0.6, "urgent": 5}
        weights |= {"ordinary": signing, "time": self.stalls, "hold": self.stalls, "shelve": 1}
        for step in "open", *chance.choices([*weights], [*weights.values()], k=steps):
            client = chance.choice(self.clients[-5:] or [None])
            if step == "open":
                self.clients.append(Client(self, process=chance.choice([1, 1, 1, 2, 3])))
            elif step == "admit":
                self.admit()
            elif step == "write":
                for _ in range(chance.choice([1, 1, 6])):
                    client.write()
            elif step == "read":
                client.read(chance.choice([1, 3, 9]))
            elif step == "close":
                client.closed, client.is_held = min(client.closed, self.moment()), False
            elif step == "hold":
                client.is_held = not client.is_held
            elif step == "shelve":
                gone = [each.feed for each in self.clients if each.closed < float("inf")]
                self.member.shelved |= self.member.sending.take_out({feed.writers[False] for feed in gone})
            elif step == "time":
                self.member.now += 2
                self.order.advance()
            else:
                self.member.sign(step == "urgent")

    def settle(self, lanes):
        """The clients finish their lists, and the node does all that it can with those lanes."""
        self.admit()
        before = None
        while before != (state := [(each.read, each.answered) for each in self.requests]):
            before = state
            for client in self.clients * 2:
                client.is_held = False
                if client.more:
                    client.write()
                client.read(9)
                for lane in lanes:
                    self.member.sign(lane)


def must_outrank(later, earlier):
    """The promise of docs/controller-io.md. A list was written when its first request was."""
    ours, theirs, new, old = later.client, earlier.client, later.first or later, earlier.first or earlier
    if ours is theirs:
        return earlier.line < later.line
    if earlier.answered < new.written or theirs.closed < ours.opened:
        return True
    if ours.process != theirs.process:
        return False
    if old.more and old.read < new.written:
        return True
    is_timed = None not in (old.time, new.time) and old.time < new.time
    return is_timed and max(theirs.admitted, ours.admitted) < old.written < new.written


@pytest.mark.parametrize("stalls", [0, 1])
def test_versions_follow_the_order_of_the_calls_and_no_alarm_waits_for_the_ordinary_lane(stalls):
    seen = Counter()
    for seed in range(400):
        story = Story(seed, stalls)
        story.play(150)
        story.settle(lanes=[True])
        late = [each for each in story.requests if each.urgent and each.read < each.answered == float("inf")]
        assert not late, seed
        story.settle(lanes=[True, False])
        assert all(each.answered < float("inf") for each in story.requests), seed
        assert not story.order._busy, seed
        accepted = sorted((each for each in story.requests if each.version), key=lambda each: each.version)
        for lower, higher in itertools.combinations(accepted, 2):
            assert not must_outrank(lower, higher), (seed, lower, higher)
        for refused in (each for each in story.requests if not each.version and not stalls):
            assert refused.urgent, seed
            assert refused.client.urgency < 1, "only what stands among ordinary requests can be passed"
        seen.update(accepted=len(accepted), all=len(story.requests), gaps=story.member.tickets >> 29)
    assert seen["gaps"] > 400
    assert seen["all"] > seen["accepted"] > 0.9 * seen["all"]
