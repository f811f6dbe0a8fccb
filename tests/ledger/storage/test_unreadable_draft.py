"""A copy of another replica's state that this replica's own disk cannot read back."""

import asyncio
import errno
from unittest.mock import Mock

import pytest

from rbfoundry.replica import refill


@pytest.mark.parametrize(("code", "is_kept"), [(errno.EIO, False), (errno.EMFILE, True)])
def test_it_is_fetched_again_unless_the_error_says_nothing_of_its_files(tmp_path, monkeypatch, code, is_kept):
    (draft := tmp_path / "incoming").mkdir()
    (draft / "000001.sst").touch()
    monkeypatch.setattr(refill, "RocksTable", Mock(side_effect=OSError(code, "it failed")))
    filling = refill.Refill(Mock(), Mock(incoming=draft), Mock(), Mock())
    with pytest.raises(OSError, match="it failed"):
        asyncio.run(filling._verify(Mock()))
    assert (draft / "000001.sst").exists() == is_kept
