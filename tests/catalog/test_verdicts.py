"""What the ledger keeps, refuses, disputes and feeds to the learner."""

import pytest
from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import Leader, encode, unpack_body
from rbfoundry.ledger.application import Rejected, Wait
from tests.catalog.bench import altered, evidence, rebuilt

PASS = evidence("bracha").verdict
FAILURE = evidence("wrong-init-from-anyone").verdict


def test_a_repeated_verdict_is_counted_and_changes_nothing(bench):
    bench.save(PASS, FAILURE)
    before = bench.ask(c.ShowKey(FAILURE.key))
    receipt = bench.save(altered(FAILURE, states=999), PASS, PASS)
    assert receipt.repeated == (FAILURE.key, PASS.key, PASS.key)
    assert (bench.counts.verdicts, bench.counts.repeated, bench.counts.disputes) == (2, 3, 0)
    assert bench.ask(c.ShowKey(FAILURE.key)) == before
    assert bench.feed() == [PASS.key, FAILURE.key]


@pytest.mark.parametrize("column", range(13))
def test_a_pass_whose_accounts_do_not_balance_is_refused(bench, column):
    accounts = unpack_body(PASS.body)["accounts"]
    accounts["ranges"][0][column] ^= 1
    receipt = bench.save(altered(PASS, accounts=accounts))
    assert len(receipt.refusals) == 1
    assert (bench.counts.verdicts, bench.counts.refused) == (0, 1)


@pytest.mark.parametrize(
    "record",
    [
        replace(FAILURE, outcome="verified"),
        altered(PASS, accounts=None),
        altered(PASS, reason="state-limit"),
        replace(PASS, body=b"not compressed"),
        replace(PASS, source="protocol"),
        replace(PASS, key="../meta"),
    ],
)
def test_a_malformed_pass_does_not_harm_its_batch(bench, record):
    assert len(bench.save(record, FAILURE).refusals) == 1
    assert bench.feed() == [FAILURE.key]


def test_a_pass_is_unconfirmed_until_it_is_rechecked(bench):
    bench.save(PASS)
    assert bench.standing(PASS.key) == "unconfirmed"
    bench.do(c.SaveAudit(bench.stamp, "background", 0, 1, (c.Finding(0, evidence("bracha").recheck),)))
    assert bench.standing(PASS.key[:8]) == "verified"


def test_two_outcomes_for_a_key_open_a_dispute_and_replace_nothing(bench):
    bench.save(PASS)
    lineage = bench.ask(c.ReadVerdicts(0, 1, "feed")).lineage
    bench.save(altered(FAILURE, key=PASS.key))
    report = bench.ask(c.ShowKey(PASS.key))
    assert report.standing == "disputed"
    assert [saved.verdict["verdict"] for saved in report.verdicts] == ["verified", "failed"]
    assert [alarm.kind for alarm in bench.alarms] == ["conflict"]
    assert bench.feed() == []
    assert bench.ask(c.ReadVerdicts(0, 1, "feed")).lineage != lineage


def test_an_inconclusive_verdict_blocks_no_later_one(bench):
    bench.save(replace(altered(PASS, verdict="inconclusive", reason="state-limit"), outcome="inconclusive"))
    assert (bench.standing(PASS.key), bench.feed()) == ("inconclusive", [])
    bench.save(PASS)
    assert (bench.standing(PASS.key), bench.feed()) == ("unconfirmed", [PASS.key])


def test_the_learner_gets_a_key_once_across_builds(bench):
    bench.save(FAILURE, altered(FAILURE, build="newer"))
    assert (bench.counts.verdicts, bench.feed()) == (2, [FAILURE.key])
    bench.do(c.Withdraw(FAILURE.build, "root"))
    assert [position for position, _ in bench.ask(c.ReadVerdicts(0, 9, "feed")).verdicts] == [1]


def test_the_learner_never_sees_an_engineers_file(bench):
    bench.save(evidence("bracha", note=None).verdict)
    assert (bench.counts.verdicts, bench.feed()) == (1, [])


def test_stale_writers_change_nothing_and_are_counted_by_kind(bench):
    bench.submit("r", first=True)
    old = bench.stamp
    bench.do(c.Report(bench.epoch, (old,)))
    assert bench.save(PASS, FAILURE).stale
    bench.stamp = bench.do(c.Join("worker", "second-life"))
    assert bench.do(c.Offer(old, (evidence("bracha"),))).stale
    counts = bench.counts
    assert (counts.verdicts, counts.expired_lease, counts.earlier_life) == (0, 2, 1)
    assert not bench.request("r").front
    bench.do(c.Report(bench.epoch, (old,)))  # Late news of the old lease must not end the new.
    assert not bench.save(PASS).stale


def test_two_live_workers_of_one_name_stop_fencing_each_other(bench):
    twin = bench.do(c.Join("worker", "twin"))
    bench.stamp = bench.do(c.Join("worker", "first-life", again=True))
    assert not bench.save(PASS).stale
    assert not bench.do(c.SaveVerdicts(twin, (FAILURE,))).stale


def test_only_a_silent_leader_is_replaced_and_it_is_then_fenced(bench):
    seen = Leader(1, bench.epoch, 0)
    bench.time_up()
    assert bench.do(c.TakeLead(2, seen)).number == 1
    assert bench.do(c.TakeLead(2, replace(seen, pulse=1))) == Leader(2, bench.epoch + 1)
    with pytest.raises(Rejected, match="Fenced"):
        bench.time_up()


@pytest.mark.parametrize("role", ["coordinator", "learner", "operator"])
def test_only_workers_write_verdicts(bench, role):
    with pytest.raises(Rejected, match="may not send"):
        bench.do(c.SaveVerdicts(bench.stamp, (PASS,)), role)


def test_workers_do_not_supervise(bench):
    with pytest.raises(Rejected, match="may not send"):
        bench.do(c.Withdraw(PASS.build, "worker"), "worker")


@pytest.mark.parametrize("data", [b"", b"\x02\x90", b"\x01", b"\x01\x91\xa3Bad", b"\x01\x93\xa1\xff\xc0\x90"])
def test_a_command_of_another_format_is_rejected(bench, data):
    with pytest.raises(Rejected, match=r"format|malformed"):
        bench.ledger.submit(data, "worker")


def test_a_withdrawn_build_can_no_longer_write_and_blocks_no_other(bench):
    bench.save(altered(FAILURE, key=PASS.key, build="buggy"))
    bench.do(c.Withdraw("buggy", "root"))
    assert bench.standing(PASS.key) == "withdrawn"
    bench.save(altered(FAILURE, build="buggy"))
    bench.offer(rebuilt(evidence("imbs-raynal"), checker="buggy"))
    assert (bench.counts.withdrawn_build, bench.counts.proven) == (2, 0)
    bench.offer(evidence("bracha"))
    assert (bench.standing(PASS.key), bench.counts.disputes) == ("verified", 0)


def test_an_audit_ends_when_its_ranges_join_up_and_disputes_what_failed(bench):
    bench.save(PASS, FAILURE, evidence("imbs-raynal").verdict)
    bench.do(c.StartAudit("a"))
    bench.do(c.SaveAudit(bench.stamp, "a", 1, 3, (c.Finding(1, flaw="the trace does not replay"),)))
    assert bench.ask(c.GetAudit("a")).audited == 0
    refuted = replace(evidence("bracha").recheck, outcome="failed")
    bench.do(c.SaveAudit(bench.stamp, "a", 0, 1, (c.Finding(0, refuted),)))
    audit = bench.ask(c.GetAudit("a"))
    assert (audit.done, audit.audited, set(audit.disputed)) == (True, 3, {PASS.key, FAILURE.key})
    assert bench.feed() == [evidence("imbs-raynal").verdict.key]


def test_followers_wait_only_while_there_is_nothing_new(bench):
    def waits(query):
        return isinstance(bench.ledger.query(encode(query), "learner"), Wait)

    changes = c.GetChanges(bench.ask(c.GetChanges(None)).cursor)
    feed = c.ReadVerdicts(0, 9, "feed", bench.ask(c.ReadVerdicts(0, 9, "feed")).lineage)
    assert (waits(changes), waits(feed)) == (True, True)
    bench.save(PASS)
    assert (waits(changes), waits(feed)) == (True, False)
    bench.submit("r")
    assert not waits(changes)


def test_every_page_is_the_same_however_batches_fall_into_rows(bench):
    records = [altered(FAILURE, key=f"{number:03x}".ljust(64, "0")) for number in range(150)]
    again = altered(records[3], build="another")
    for batch in (records[:1], [*records[:110], again, records[109]], records[110:]):
        bench.save(*batch)
    trusted = list(enumerate([*records[:110], again, *records[110:]]))
    for start in range(len(trusted) + 2):
        for limit in (0, 1, 47, 100):
            page, expected = (
                bench.ask(c.ReadVerdicts(start, limit, "trusted")),
                trusted[start : start + limit],
            )
            assert (page.verdicts, page.next) == (expected, start + len(expected))
    assert bench.feed() == [record.key for record in records]
    for record in records:
        assert bench.ask(c.ShowKey(record.key)) == bench.ask(c.ShowKey(record.key[:8]))
        assert bench.ask(c.ShowKey(record.key)).verdicts[0].verdict["key"] == record.key


def test_an_undecided_verdict_counts_once_though_two_workers_audit_it(bench):
    pieces = evidence("bracha"), evidence("imbs-raynal")
    for piece in pieces:
        bench.offer(piece)
    bench.do(c.StartAudit("a", "ada"))
    for at in 1, 1, 0, 0:
        finding = c.Finding(at, replace(pieces[at].recheck, outcome="inconclusive"))
        bench.do(c.SaveAudit(bench.stamp, "a", at, at + 1, (finding,)))
    assert bench.ask(c.GetAudit("a")).undecided == 2
