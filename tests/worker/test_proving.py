"""What a worker makes of the ways in which a sharded check can end."""

import asyncio

import pytest

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason
from rbfoundry.worker import proving
from rbfoundry.worker.offload import Offload
from testbed.known import source


class Shards:
    """Stands in for the hosts and the coordinator. The first checks end for the given reasons."""

    def __init__(self, *endings):
        self.endings = list(endings)

    async def call(self, *_):
        return ["host"]

    async def check(self, hosts, protocol, model, **_):
        verdict = check(protocol, model)
        return verdict.doubted(self.endings.pop(0), "") if self.endings else verdict


def outcome(cluster, **options):
    prover = proving.Prover("worker", cluster, cluster, Offload())
    return asyncio.run(prover.evidence(source("bracha"), Model(4, liars=1), None, **options)).verdict.outcome


@pytest.mark.parametrize(
    ("endings", "expected"),
    [
        ([Reason.CANCELLED] * 5, "verified"),
        ([Reason.LOST] * 2, "verified"),
        ([Reason.LOST] * 3, "inconclusive"),
    ],
)
def test_a_displaced_director_never_ends_a_check(monkeypatch, endings, expected):
    monkeypatch.setattr(proving, "RETRY_SECONDS", 0)
    assert outcome(Shards(*endings), shards=2) == expected


def test_a_check_moves_to_shards_at_the_local_limit_but_not_at_the_callers(monkeypatch):
    monkeypatch.setattr(proving, "LOCAL_STATES", 2)
    assert outcome(Shards()) == "verified"
    assert outcome(Shards(), max_states=2) == "inconclusive"
