"""A worker that has run out of files hands its work back, and does not end."""

import errno
import os

import pytest

from rbfoundry.worker.offload import Offload, Unable


async def test_a_computation_that_gets_no_pipe_is_the_workers_own_trouble(monkeypatch):
    def pipe():
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    monkeypatch.setattr(os, "pipe", pipe)
    with pytest.raises(Unable, match="could not start"):
        await Offload().in_child("race", int, int)
