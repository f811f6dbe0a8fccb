"""Broadcasts that wait on disk, since their writers have gone."""

from contextlib import closing
from unittest.mock import Mock

from rbfoundry.controller.node.shelf import FileShelf
from rbfoundry.controller.sending import Broadcast, Sending
from rbfoundry.controller.streams.signing import Turn


def turn(ticket):
    return Turn(*[0] * len(Turn._fields))._replace(ticket=ticket)


def waiting(*tickets):
    return {each: Broadcast(b"%d" % each, False, 0, None, False, print, 0, turn(each)) for each in tickets}


def test_many_small_lots_fit_and_come_back_in_order(tmp_path):
    with closing(FileShelf(tmp_path)) as shelf:
        shelf.put(waiting(0, 2))
        taken = [shelf.take()]
        for ticket in *range(3, 100), 1, 100:
            shelf.put(waiting(ticket))
        taken += (shelf.take() for _ in range(100))
    assert [int(each.payload) for each in taken] == list(range(101))


def test_an_urgent_line_after_an_ordinary_one_leaves_the_shelf_on_disk(tmp_path):
    machine = Mock(has_room=lambda urgent: urgent, take_turn=Mock(side_effect=[turn(10), turn(11)]))
    sending = Sending(machine)
    with closing(FileShelf(tmp_path)) as sending.shelf:
        sending.shelf.put(waiting(*range(10)))
        for payload in b"line", b"alarm":
            sending.offer(Broadcast(payload, payload == b"alarm", 0, None, False, print, 0))
    assert [call.args[0] for call in machine.broadcast.call_args_list] == [b"alarm"]
