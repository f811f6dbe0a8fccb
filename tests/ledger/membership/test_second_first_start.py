"""A first start whose winner was lost, after some logs had grown by following it."""

from types import SimpleNamespace

import pytest

from rbfoundry.ledger.disk import START, Entry, History, Meta, Run
from rbfoundry.ledger.state import Command
from rbfoundry.ledger.tips import Tips
from testbed.ledger.memory import MemoryDisk


def tips_of(length: int, *runs: Run, client: bytes = b"ours", trimmed: int = 0) -> Tips:
    disk = MemoryDisk(Meta(blank=False, history=History((Run(0, START), *runs))))
    disk.log.append([Entry(1, Command(client, op, 0, 0, "", b"").body()) for op in range(length)])
    disk.log.synced = length
    disk.log.trim(trimmed)
    return Tips(disk)


WINNER = tips_of(9).own
FIRST = Run(1, WINNER.position, (tips_of(2).own, WINNER))


@pytest.mark.parametrize("has_followed", [False, True])
def test_a_log_that_has_followed_the_winner_agrees_though_the_candidates_is_trimmed(has_followed):
    grown = tips_of(4, *[FIRST] * has_followed)
    report = SimpleNamespace(tip=grown.own, last=grown.own.position, history=grown._disk.meta.history)
    assert tips_of(9, FIRST, trimmed=6).agreeing([report]) == [report] * has_followed


@pytest.mark.parametrize("client", [b"ours", b"a copy's"])
def test_such_a_log_is_admitted_though_it_has_changed_since_its_report(client):
    next_winner = tips_of(9, client=client).own
    second = Run(2, next_winner.position, (next_winner,))
    assert tips_of(4, FIRST).is_admitted((Run(0, START), second)) == (client == b"ours")
