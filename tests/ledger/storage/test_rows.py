"""A loan of rows is whole and of one moment, or is refused."""

import asyncio
import contextlib
import itertools
import random
from unittest.mock import Mock

import pytest

from rbfoundry.ledger.disk import START, Identity
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.net.transport import Refused
from rbfoundry.replica.drafts import Draft
from rbfoundry.replica.rows import PIECE_BYTES, Rows, write_piece
from rbfoundry.replica.snapshots import Borrower, Lender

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


@pytest.mark.parametrize("is_compacted", [False, True])
def test_a_copy_from_rows_takes_no_more_room_than_its_loan_says(table, tmp_path, is_compacted):
    chance = random.Random(0)
    for _ in range(2):
        table.flush(wait=True)
        table.write({chance.randbytes(8): chance.randbytes(50_000).hex().encode() for _ in range(30)})
    if is_compacted:
        table._db.compact_range(None, None)
    lender = Lender(Mock(folder=tmp_path, table=table), pytest.fail)
    loan = lender.lend(Identity("ledger"), START, as_rows=True)
    (draft := Draft(tmp_path / "copy")).gather(loan, None)
    asyncio.run(Borrower(Mock(call=lambda fetch, *_: lender.read(fetch))).download(loan, draft))
    assert (
        0 < sum(file.stat().st_size for file in (tmp_path / "copy").glob("*.sst")) <= sum(loan.files.values())
    )
