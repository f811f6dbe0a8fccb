"""The learner counts each verdict once, and never a stale one."""

import asyncio
import errno
import os
import random
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from rbfoundry.catalog import commands as c
from rbfoundry.learner import process
from rbfoundry.learner.process import LearnerProcess, load_student, save_checkpoint
from rbfoundry.learner.student import Student
from rbfoundry.search.learning.library import Faults, Library
from testbed.records import RECORDS
from tests.catalog.bench import Bench, altered
from tests.learner.feeding import caught_up, checkpoint, library_of, page, verdict_on, verdicts

DATA = Path(__file__).parents[1] / "data"


def taught(records):
    (bench := Bench()).save(*records)
    caught_up(bench, student := Student())
    return student


def clean(records):
    return taught(records).snapshot()[1]


def test_the_weights_depend_on_how_often_a_verdict_is_counted():
    """Or the tests below could not fail."""
    once, twice = taught(verdicts()), taught(verdicts())
    twice.read(c.Page([(120, verdicts()[0])], 120, 121, 121, twice.lineage))
    assert len({one.snapshot()[1].status.digest for one in (Student(), once, twice)}) == 3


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
            bench.stamp = bench.do(c.Join("worker", draw.choice([bench.stamp.incarnation, f"life-{index}"])))
        if old_stamps:
            bench.do(c.SaveVerdicts(draw.choice(old_stamps), (draw.choice(never),)))
        pages.append(page(bench, draw.randint(0, index), draw.randint(1, 30)))
        student.read(draw.choice(pages))
        student.read(page(bench, student.position, draw.randint(1, 3)))
        if draw.random() < 0.2:
            save_checkpoint(file, checkpoint(student))
        if draw.random() < 0.2:
            student = load_student(file)
    assert caught_up(bench, student) == clean(wanted)
    counts = bench.counts
    assert (counts.repeated, checkpoint(student).learned) == (200, 100)
    assert counts.expired_lease + counts.earlier_life > 0


def test_a_withdrawal_or_dispute_is_unlearned():
    bench, student = Bench(), Student()
    bench.save(*(altered(record, build="buggy") for record in verdicts()[:40]), *verdicts()[40:])
    caught_up(bench, student)
    bench.do(c.Withdraw("buggy", "root"))
    assert caught_up(bench, student).status.digest == clean(verdicts()[40:]).status.digest
    bench.do(c.SaveAudit(bench.stamp, "background", 40, 41, (c.Finding(40, flaw="wrong"),)))
    assert caught_up(bench, student).status.digest == clean(verdicts()[41:]).status.digest
    assert checkpoint(student).learned == 79


def test_a_damaged_checkpoint_means_reading_again(tmp_path):
    file = tmp_path / "checkpoint"
    save_checkpoint(file, checkpoint(taught(verdicts())))
    assert load_student(file).position == 120
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
    assert checkpoint(load_student(file)) == checkpoint(Student())


def test_the_weights_show_a_verdict_that_taught_nothing():
    """So the judge of a fault run sees one that was counted in place of another."""
    one, other = [record for record in verdicts() if record.outcome == "failed"][:2]
    assert clean([one]).status.digest != clean([other]).status.digest


def test_workers_are_sent_a_new_policy_only_when_the_library_changes():
    student, bench, digests = Student(), Bench(), set()
    for record in verdicts():
        before = student.snapshot()[1].policy
        bench.save(record)
        caught_up(bench, student)
        assert record.outcome == "verified" or student.snapshot()[1].policy == before
        digests.add(student.snapshot()[1].policy.digest)
    assert 5 < len(digests) < 60
    assert library_of(student).examples


def test_verdicts_on_one_text_make_one_example_for_all_their_models():
    record = next(record for record in RECORDS if len(record.models) == 2)
    first, second = (verdict_on(record.source, model) for model in record.models)
    student = Student(checkpoint(taught([first])))
    student.read(c.Page([(1, second)], 1, 2, 2, student.lineage))
    both = library_of(student).examples[-1]
    assert set(both.family) == {Faults.of(model) for model in record.models}
    assert both.cost(both.n) == (record.messages, record.steps)


@pytest.mark.parametrize("body", [b"\xff", b"{}", b'{"messages": "x", "steps": null}'])
def test_a_malformed_pass_teaches_nothing(body):
    student = Student()
    passed = next(record for record in verdicts() if record.outcome == "verified")
    student.read(c.Page([(0, msgspec.structs.replace(passed, body=body))], 0, 1, 1, ""))
    assert (student.position, library_of(student)) == (1, Library())


def test_an_earlier_format_means_reading_again():
    """Version 0.1 wrote it. Its ledger's protocols are learned from as any others are."""
    assert checkpoint(load_student(DATA / "learner-format-1/checkpoint")) == checkpoint(Student())


@pytest.mark.parametrize("failing", [1, 2], ids=["the file's", "its folder's"])
def test_a_failed_sync_loses_nothing_and_the_checkpoint_is_written_anew(tmp_path, monkeypatch, failing):
    """As on Linux, the pages of a file whose sync failed are lost, and a second sync would succeed."""
    file, bench, real_sync = tmp_path / "checkpoint", Bench(), os.fsync
    bench.save(*verdicts())
    save_checkpoint(file, old := checkpoint(taught(verdicts()[:50])))
    learner, new = LearnerProcess(None, tmp_path), checkpoint(taught(verdicts()))
    assert caught_up(bench, learner._student) == clean(verdicts())
    syncs, on_disk = [], []

    def sync(descriptor):
        syncs.append(descriptor)
        if len(syncs) != failing:
            return real_sync(descriptor)
        if failing == 1:
            os.pwrite(descriptor, bytes(os.fstat(descriptor).st_size), 0)
        raise OSError(errno.EIO, "Input/output error")

    async def publish(message, *_):
        assert message.status.learned == new.learned
        on_disk.append(checkpoint(load_student(file)))
        if len(on_disk) == 3:
            raise EOFError

    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(process, "CHECKPOINT_SECONDS", 0)
    monkeypatch.setattr(process, "PUBLISH_SECONDS", 0)
    with pytest.raises(EOFError):
        asyncio.run(learner._publish(SimpleNamespace(call=publish)))
    assert on_disk == [old if failing == 1 else new, new, new]
    assert len(syncs) == failing + 4
    assert sorted(tmp_path.iterdir()) == [file, tmp_path / "policy"]
    assert caught_up(bench, Student(on_disk[0])) == clean(verdicts())
