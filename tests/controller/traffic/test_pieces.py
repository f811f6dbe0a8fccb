"""How one peer's pieces are joined, also across connections."""

import pytest

from rbfoundry.controller.streams.batches import Line, make_batch
from rbfoundry.controller.streams.bodies.pieces import Joiner
from rbfoundry.controller.streams.wire import Malformed, Piece
from testbed.certificates import Operator

FIRST, RIVAL = (
    make_batch(Operator().keys("a"), b"stream", False, 0, [Line(x * 99, 0)]) for x in (b"1", b"2")
)


def cut_off_after(size):
    joiner = Joiner()
    joiner.add(Piece(FIRST.header, 0, FIRST.body[:size]))
    joiner.on_disconnect()
    return joiner


def test_a_body_goes_on_where_its_connection_ended():
    joiner = cut_off_after(10)
    assert (joiner.kept(b"stream", 0), joiner.kept(b"stream", 1)) == (10, 0)
    assert joiner.add(Piece(FIRST.header, 10, FIRST.body[10:20])) == (FIRST.header, None)
    assert joiner.add(Piece(RIVAL.header, 0, RIVAL.body)) == (RIVAL.header, RIVAL.body)
    assert joiner.add(Piece(None, 20, FIRST.body[20:])) == (FIRST.header, FIRST.body)


@pytest.mark.parametrize(("batch", "offset"), [(RIVAL, 10), (FIRST, 11)])
def test_the_rest_of_what_was_not_kept_is_dropped_without_blame_and_is_next_asked_for_whole(batch, offset):
    joiner = cut_off_after(10)
    assert joiner.add(Piece(batch.header, offset, batch.body[offset:])) == (batch.header, None)
    assert joiner.kept(b"stream", 0) == 0


@pytest.mark.parametrize(
    "piece", [Piece(None, 9, b"x"), Piece(None, 10, FIRST.body), Piece(RIVAL.header, 10, b"x")]
)
def test_a_piece_that_does_not_fit_is_malformed(piece):
    joiner = Joiner()
    joiner.add(Piece(FIRST.header, 0, FIRST.body[:10]))
    with pytest.raises(Malformed):
        joiner.add(piece)
    with pytest.raises(Malformed):
        cut_off_after(10).add(Piece(None, 10, b"x"))
