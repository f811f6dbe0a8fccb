"""The learner counts each verdict once, and never a stale one."""

import random
from functools import cache

import pytest

from rbfoundry.catalog import commands as c
from rbfoundry.learner.process import Student, load_student, save_checkpoint
from rbfoundry.worker.proving import record_of
from testbed.search import saved_failures
from tests.catalog.bench import Bench, altered


@cache
def verdicts():
    """What a real search saves."""
    return [record_of(one.source, one.verdict, one.note) for one in saved_failures(120)]


def page(bench, start, limit=16):
    return bench.ask(c.ReadVerdicts(start, limit, "feed"))


def caught_up(bench, student):
    while (latest := page(bench, student.position)).next < latest.end or latest.lineage != student.lineage:
        student.read(latest)
    student.read(latest)
    return student.checkpoint()


def clean(records):
    bench = Bench()
    bench.save(*records)
    return caught_up(bench, Student())


def test_the_weights_depend_on_how_often_a_verdict_is_counted():
    """Or the tests below could not fail."""
    student, bench = Student(), Bench()
    bench.save(*verdicts())
    once = caught_up(bench, student).weights
    student.position = 0
    assert Student().checkpoint().weights != once != caught_up(bench, student).weights


@pytest.mark.parametrize("seed", range(5))
def test_duplicates_late_arrivals_and_restarts_give_the_clean_weights(tmp_path, seed):
    draw, bench, file = random.Random(seed), Bench(), tmp_path / "checkpoint"
    wanted, never = verdicts()[:100], verdicts()[100:]
    student, old_stamps, pages = Student(), [], []
    for index, record in enumerate(wanted):
        bench.save(record, *draw.choices(wanted[: index + 1], k=2))
        if draw.random() < 0.2:
            old_stamps.append(bench.stamp)
            bench.do(c.Report(bench.epoch, (bench.stamp,)))
            bench.stamp = bench.do(c.Join("worker", draw.choice([bench.stamp.life, f"life-{index}"])))
        if old_stamps:
            bench.do(c.SaveVerdicts(draw.choice(old_stamps), (draw.choice(never),)))
        pages.append(page(bench, draw.randint(0, index), draw.randint(1, 30)))
        student.read(draw.choice(pages))
        student.read(page(bench, student.position, draw.randint(1, 3)))
        if draw.random() < 0.2:
            save_checkpoint(file, student.checkpoint())
        if draw.random() < 0.2:
            student = load_student(file)
    assert caught_up(bench, student) == clean(wanted)
    counts = bench.counts
    assert (counts.repeated, student.learned) == (200, 100)
    assert counts.expired_lease + counts.earlier_life > 0


def test_a_withdrawal_or_dispute_is_unlearned():
    bench, student = Bench(), Student()
    bench.save(*(altered(record, build="buggy") for record in verdicts()[:40]), *verdicts()[40:])
    caught_up(bench, student)
    bench.do(c.Withdraw("buggy", "root"))
    assert caught_up(bench, student).weights == clean(verdicts()[40:]).weights
    bench.do(c.SaveAudit(bench.stamp, "background", 40, 41, (c.Finding(40, problem="wrong"),)))
    assert caught_up(bench, student).weights == clean(verdicts()[41:]).weights
    assert student.learned == 79


def test_a_damaged_checkpoint_means_reading_again(tmp_path):
    file = tmp_path / "checkpoint"
    save_checkpoint(file, clean(verdicts()))
    assert load_student(file).position == 120
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
    assert load_student(file).checkpoint() == Student().checkpoint()
