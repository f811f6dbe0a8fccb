"""Batches that travel as parcels are saved and read back as a naive ledger of single verdicts would do it."""

import random

import pytest
from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import pack_body, unpack_body
from tests.catalog.bench import altered, evidence

PASS = evidence("bracha").verdict
FAILURE = evidence("wrong-init-from-anyone").verdict
UNSURE = replace(altered(PASS, verdict="inconclusive", reason="state-limit"), outcome="inconclusive")
UNBALANCED = altered(PASS, states=1)


class Naive:
    def __init__(self):
        self.saved, self.withdrawn, self.disputed = [], set(), set()

    def save(self, record, sound):
        """Returns why it was not saved."""
        earlier = [old for old in self.saved if old.key == record.key and old.build not in self.withdrawn]
        if record.build in self.withdrawn:
            return "withdrawn"
        if any(
            old.build == record.build and record.outcome in (old.outcome, "inconclusive") for old in earlier
        ):
            return "repeated"
        if not sound:
            return "refused"
        if any({old.outcome, record.outcome} == {"verified", "failed"} for old in earlier):
            self.disputed.add(record.key)
        return self.saved.append(record)

    def read(self, keep):
        standing = [
            (position, record)
            for position, record in enumerate(self.saved)
            if record.outcome != "inconclusive"
            and record.build not in self.withdrawn
            and record.key not in self.disputed
        ]
        firsts = {record.key: (at, record) for at, record in reversed(standing) if record.note is not None}
        return standing if keep == "trusted" else sorted(firsts.values(), key=lambda pair: pair[0])


@pytest.mark.parametrize("seed", range(12))
def test_it_agrees_with_a_naive_ledger(bench, seed):
    draw, naive, keys = random.Random(seed), Naive(), []
    for _ in range(16):
        batch, oddity = [], draw.choice([0, 0, 0.01, 0.05, 0.4])
        for _ in range(draw.choice([1, 5, 48, 49, 120])):
            keys.append(draw.choice(keys) if keys and draw.random() < oddity else draw.randbytes(32).hex())
            sample = draw.choice([PASS, UNSURE, UNBALANCED]) if draw.random() < oddity else FAILURE
            record = altered(
                sample, key=keys[-1], build=draw.choice("bcd") if draw.random() < oddity else "a"
            )
            batch.append(
                (replace(record, note=None if draw.random() < oddity else b""), sample is not UNBALANCED)
            )
        fates = [(record.key, naive.save(record, sound)) for record, sound in batch]
        receipt = bench.save(*(record for record, _ in batch))
        assert list(receipt.repeated) == [key for key, fate in fates if fate == "repeated"]
        assert [why[:64] for why in receipt.refusals] == [key for key, fate in fates if fate == "refused"]
        if naive.saved and draw.random() < 0.2:
            at = draw.randrange(len(naive.saved))
            bench.do(c.SaveAudit(bench.stamp, "background", at, at + 1, (c.Finding(at, flaw="wrong"),)))
            naive.disputed.add(naive.saved[at].key)
        if naive.saved and draw.random() < 0.05:
            bench.do(c.Withdraw(build := draw.choice(naive.saved).build, "root"))
            naive.withdrawn.add(build)
        for keep in ("trusted", "feed"):
            start, limit = draw.randint(0, len(naive.saved)), draw.randint(0, 200)
            expected = [pair for pair in naive.read(keep) if start <= pair[0] < start + limit]
            assert bench.ask(c.ReadVerdicts(start, limit, keep)).verdicts == expected
            assert bench.ask(c.ReadVerdicts(0, 2048, keep)).verdicts == naive.read(keep)
    counts, outcomes = bench.counts, [record.outcome for record in naive.saved]
    assert (counts.verdicts, counts.disputes) == (len(outcomes), len(naive.disputed))
    assert (counts.verified, counts.failed) == (outcomes.count("verified"), outcomes.count("failed"))


def test_a_dispute_withholds_a_verdict_from_earlier_in_its_own_batch(bench):
    others = [altered(FAILURE, key=f"{number:064x}") for number in range(95)]
    bench.save(PASS, *others, altered(FAILURE, key=PASS.key))
    assert bench.feed() == [record.key for record in others]


def test_a_large_body_is_compressed_alone():
    body = unpack_body(FAILURE.body) | {"detail": "long " * 10_000}
    assert len(pack_body(body)) < 5000
    assert unpack_body(pack_body(body)) == body
