"""A loan of rows is whole and of one moment, or is refused."""

import contextlib
import itertools

import pytest

from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.net.transport import Refused
from rbfoundry.replica.rows import PIECE_BYTES, Rows, write_piece

PAIRS = {bytes([number]): bytes(PIECE_BYTES // 2) for number in range(9)}


@pytest.fixture
def table(tmp_path):
    with contextlib.closing(RocksTable(tmp_path / "lender")) as table:
        table.write(PAIRS)
        yield table


def test_later_writes_are_not_among_the_rows(table, tmp_path):
    rows, numbers = Rows(table), itertools.count()
    table.write({b"\0": b"later", b"\x08": None, b"new": b"later"})
    table.flush(wait=True)
    with contextlib.closing(RocksTable(tmp_path / "borrower")) as copy:
        while piece := rows.piece(next(numbers)):
            write_piece(copy, piece)
        assert dict(copy.scan(b"")) == PAIRS


def test_rows_that_are_skipped_or_cut_short_never_pass_for_all(table):
    (rows := Rows(table)).piece(0)
    with pytest.raises(Refused):
        rows.piece(2)
    table.close()
    for number in 1, 1, 2:
        with pytest.raises(Refused):
            rows.piece(number)
