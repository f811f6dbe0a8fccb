"""A full shard is a check's result only if it repeats."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from rbfoundry.check.conclude import Stopped
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason
from rbfoundry.language.parse import parse
from rbfoundry.shard.progress import Progress
from rbfoundry.shard.start import Start
from rbfoundry.worker.shards.host import ShardHost
from testbed.known import source
from testbed.shard.simulator import World
from testbed.shard.spaces import TREE


@pytest.mark.parametrize(
    ("fills", "had_all", "reason", "tries"),
    [
        ([900], True, Reason.EXHAUSTED, 2),
        ([900, 200, 500], True, Reason.EXHAUSTED, 4),
        ([900, 880], True, Reason.MEMORY_LIMIT, 2),
        ([900, 200, 880], True, Reason.MEMORY_LIMIT, 3),
        ([900], False, Reason.MEMORY_LIMIT, 1),
    ],
)
def test_a_check_that_fills_a_shard_tries_again_with_even_shares(monkeypatch, fills, had_all, reason, tries):
    calm, model = World(TREE, 2).run(), Model(6, liars=1)
    endings = [(Stopped(Reason.MEMORY_LIMIT, "full"), Progress(states)) for states in fills]
    direct = AsyncMock(side_effect=[*endings, (calm.accounts, Progress(calm.states))])
    monkeypatch.setattr(ShardHost, "_direct", direct)
    monkeypatch.setattr("rbfoundry.worker.shards.host.prepare", lambda *_: Start(TREE))
    monkeypatch.setattr("rbfoundry.worker.shards.host.Server", Mock())
    checking = ShardHost(Mock()).check(
        [], parse(source("bracha"), model), model, reduce=TREE.reduce, had_all=AsyncMock(return_value=had_all)
    )
    assert asyncio.run(checking).reason is reason
    assert [call.args[-1] for call in direct.await_args_list] == [False] + [True] * (tries - 1)
