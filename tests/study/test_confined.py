"""Each way in which a part of a study can end its process."""

import errno
import os
import signal
from contextlib import closing
from functools import partial
from itertools import count

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.study import confined
from rbfoundry.system.pools import Pool, PoolFailed


def lacking(number, is_wrapped=False):
    error = OSError(number, os.strerror(number))
    if is_wrapped:
        raise InputError("cannot read the credentials") from error
    raise error


@pytest.mark.parametrize(
    ("work", "error", "said"),
    [
        (
            partial(bytearray, confined.MOST_MIB << 20),
            confined.TooLarge,
            "it needs more than the limit of 768 MiB",
        ),
        (os.abort, confined.TooLarge, "it needs more than the limit of 768 MiB"),
        (partial(sum, count()), confined.TooLarge, "it takes more than the limit of 0.2 CPU-seconds"),
        (partial(signal.raise_signal, signal.SIGKILL), PoolFailed, "has died"),
        (partial(os._exit, 1), PoolFailed, "has died"),
        (partial(lacking, errno.EMFILE), PoolFailed, "Too many open files"),
        (partial(lacking, errno.EIO, True), PoolFailed, "Input/output error"),
        (partial(lacking, errno.EINVAL, True), InputError, "cannot read"),
        (partial(os._exit, 3), RuntimeError, "status 3"),
    ],
)
async def test_a_breach_is_told_from_a_kill(work, error, said):
    with closing(Pool(1)) as pool:
        with pytest.raises(error, match=said):
            await confined.run(pool, work, "it", 0.2)
        assert await confined.run(pool, partial(abs, -1), "it") == 1
