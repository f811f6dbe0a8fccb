"""Many requests are sent side by side, and each is asked about until it has closed."""

import threading
from collections import Counter

import pytest

from rbfoundry import api
from rbfoundry.fleet.asking import NETWORKS_AT_ONCE, ask_all

QUESTIONS = [api.Question(8, ("crash:1",), network=f"# {number}") for number in range(3 * NETWORKS_AT_ONCE)]


class Cluster:
    """A request closes at the second look, and no more than `room` may be open."""

    def __init__(self, room, on_submit=lambda: None):
        self.room, self.on_submit, self.open, self.looks = room, on_submit, {}, Counter()
        self.lock = threading.Lock()

    def submit(self, question, name):
        self.on_submit()
        with self.lock:
            if len(self.open) >= self.room:
                raise api.Overloaded("no room")
            self.open[name] = question
        return api.Request(name, "e", question, "queued", 0)

    def request(self, name, wait):
        self.looks[name] += 1
        if self.looks[name] < 2:
            return api.Request(name, "e", self.open[name], "queued", 0)
        return api.Request(name, "e", self.open.pop(name), "done", 0)


def asked(cluster):
    return ask_all(cluster, QUESTIONS, None, lambda left, delay: None, {})


def test_networks_are_submitted_side_by_side():
    together = threading.Barrier(NETWORKS_AT_ONCE, timeout=60)
    assert asked(Cluster(len(QUESTIONS), together.wait)).keys() == set(QUESTIONS)


@pytest.mark.parametrize("room", [1, 5, 40])
def test_a_cluster_with_little_room_answers_all_in_the_end(room):
    ids = asked(cluster := Cluster(room))
    assert cluster.looks == dict.fromkeys(ids.values(), 2) and len(ids) == len(QUESTIONS)


def test_a_cluster_with_no_room_is_not_asked_for_ever():
    with pytest.raises(api.Overloaded):
        asked(Cluster(0))


def test_a_refusal_names_every_request_that_was_saved_beside_it():
    cluster, together = Cluster(len(QUESTIONS)), threading.Barrier(NETWORKS_AT_ONCE, timeout=60)

    def refuse_the_first():
        if together.wait() == 0:
            raise api.Forbidden("not that one")

    cluster.on_submit = refuse_the_first
    with pytest.raises(api.Forbidden) as raised:
        ask_all(cluster, QUESTIONS[:NETWORKS_AT_ONCE], None, lambda left, delay: None, {})
    assert {note.split()[1] for note in raised.value.__notes__} == cluster.open.keys()
