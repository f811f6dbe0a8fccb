"""What a replica saw of a batch's keys, and what it remembers, change how long applying takes and no more."""

import random

import pytest

from rbfoundry.catalog import commands as c
from rbfoundry.catalog import sightings
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.records import Stamp, encode
from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import Command, MemoryTable, State
from tests.catalog.bench import altered, evidence

PASS = evidence("bracha").verdict
FAILURE = evidence("wrong-init-from-anyone").verdict
STAMP = Stamp("worker", "life", 1)


class Counting(MemoryTable):
    asked = 0

    def get_many(self, keys):
        self.asked += len(keys)
        return super().get_many(keys)


class Slipping(Catalog):
    """Fails when a command's work is done, if the log's time says so."""

    def apply(self, store, command, context):
        answer = super().apply(store, command, context)
        if context.time < 0:
            raise RuntimeError("slipped")
        return answer


@pytest.mark.parametrize("seed", range(8))
def test_replicas_agree_whatever_was_seen_and_whatever_they_remember(seed, monkeypatch):
    monkeypatch.setattr(sightings, "SPAN_KEYS", 16)
    monkeypatch.setattr(sightings, "SPANS", 6)
    draw, catalog, keys, past = random.Random(seed), Slipping(), [PASS.key], []
    blind, steady, restarting = tables = Counting(), Counting(), Counting()
    states = [State(table, catalog) for table in tables]
    for number in range(150):
        command, payload = c.Join(STAMP.worker, STAMP.life), None
        if number and draw.random() < 0.05:
            command = c.Offer(STAMP, (evidence(draw.choice(["bracha", "imbs-raynal"])),))
        elif number:
            for _ in range(size := draw.choice([1, 3, 8, 60])):
                old = draw.choice(keys[-draw.choice([5, 50, 5000]) :])
                keys.append(old if draw.random() < 0.1 else draw.randbytes(32).hex())
            batch = (altered(draw.choice([PASS, *[FAILURE] * 9]), key=key) for key in keys[-size:])
            command = c.SaveVerdicts(STAMP, tuple(batch))
        seen = unseen = catalog.vet(encode(command))
        if isinstance(command, c.SaveVerdicts):
            seen = catalog.foresee(draw.choice(past[-draw.choice([1, 2, 4, 4, 30]) :]), unseen)
        else:
            payload = encode(command)
        if draw.random() < 0.2:
            states[2] = State(restarting, catalog)
        time = -1.0 if number and draw.random() < 0.04 else 1.0
        for state, findings in zip(states, (unseen, seen, seen), strict=True):
            state.apply(
                Entry(1, Command(b"client", number, number, time, "worker", payload, findings).body())
            )
        assert blind.pairs == steady.pairs == restarting.pairs
        past.append(MemoryTable(blind.pairs))
    assert steady.asked < restarting.asked < blind.asked
    assert steady.asked < 0.6 * blind.asked
