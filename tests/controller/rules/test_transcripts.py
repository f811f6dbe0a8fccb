"""What crosses a link, and how often a member syncs, in ordinary runs."""

from rbfoundry.controller.events import Delivery, Replayed
from rbfoundry.controller.storage.store import MemoryStore
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.batches import Line, make_batch
from rbfoundry.controller.streams.health import Wait
from rbfoundry.controller.streams.member import Machine
from testbed.certificates import unproven
from testbed.known import source
from tests.controller.rules.bench import Bench


def test_an_idle_group_sends_only_empty_frames_and_writes_nothing():
    bench = Bench()
    bench["a"].broadcast(b"alarm")
    bench.run(10)
    bench.record()
    before = len(bench.effects["a"].frames)
    bench.run(9)
    assert (bench.sent, bench.syncs) == ([], [])
    assert len(bench.effects["a"].frames) == before + 3 * 3


def test_an_alarm_needs_only_its_votes_and_one_sync_for_each_step():
    bench = Bench()
    bench.record()
    bench["a"].broadcast(b"alarm", urgent=True)
    bench.run()
    assert {type(message) for *_, message in bench.sent} == {wire.Vote}
    assert bench.kinds("a", "b") == ["Vote"] * 3 and bench.kinds("b", "c") == ["Vote"] * 2
    assert "".join(bench.syncs) == "a" + "bcd" + "abcd" + "abcd"
    assert all(bench.payloads(name) == [b"alarm"] for name in "abcd")


def test_a_body_crosses_a_link_once_and_never_goes_back_to_its_origin():
    bench = Bench()
    bench.record()
    bench["a"].broadcast(b"alarm")
    bench.run()
    with_body = [(sender, receiver) for sender, receiver, vote in bench.sent if vote.body]
    assert len(with_body) == len(set(with_body)) and "a" not in {receiver for _, receiver in with_body}


def test_counts_wait_for_the_heartbeat_unless_the_origin_asks():
    bench = Bench()
    bench["a"].broadcast(b"setting")
    bench.run()
    [(_, id)] = bench.effects["a"].accepted
    assert not bench["a"].is_confirmed(id)
    bench["a"].ask_confirmation(id)
    bench.run()
    assert bench["a"].is_confirmed(id)
    bench.record()
    bench["a"].broadcast(b"command", confirm=True)
    bench.run()
    assert len(bench.effects["a"].confirmed) == 2
    assert "Counts" in bench.kinds("b", "a") and "Counts" not in bench.kinds("b", "c")


def _restart_often(bench, times):
    for _ in range(times):
        bench.start("a")
        bench["a"].broadcast(b"again")
        bench.run(7)


def test_a_connection_costs_the_same_however_many_streams_there_have_been():
    bench, transcripts = Bench(), []
    for _ in range(2):
        _restart_often(bench, 5)
        bench.record()
        bench.connect("b", "c")
        bench.run()
        transcripts.append(bench.kinds("b", "c"))
    status = ["Certified", "Standing", "Summary", *["Listed"] * 5, "Running", *["Counts"] * 2, "Complete"]
    assert transcripts == [[*status, "Ping", "Received", "Kept", "Deposit", "Deposited"]] * 2


def test_an_emptied_member_asks_for_the_folded_streams_and_replays_them():
    bench = Bench()
    _restart_often(bench, 5)
    bench.record()
    bench.start("d", MemoryStore())
    bench.run(1)
    assert bench.kinds("d", "b").count("Unfold") == 1 and bench.kinds("b", "d").count("Complete") == 2
    bench["a"].broadcast(b"new")
    bench.run()
    assert [type(event) for event in bench.events["d"]] == [Replayed] * 5 + [Delivery]
    assert [event.id for event in bench.events["d"]] == [event.id for event in bench.events["b"]]


def test_a_file_follows_its_acknowledgements_and_an_alarm_passes_it():
    bench = Bench("ab", "crash:1", "eager")
    bench.record()
    bench["a"].broadcast(bytes(1 << 20))
    bench.round()
    assert bench.body_bytes("a", "b") == 2048
    bench["a"].broadcast(b"alarm", urgent=True)
    bench.run()
    assert bench.payloads("b") == [b"alarm", bytes(1 << 20)]
    assert bench.body_bytes("a", "b") // 100 == (1 << 20) // 100 and "Pull" not in bench.kinds("b", "a")


def test_a_member_with_no_link_to_the_origin_pulls_a_file_from_one_peer():
    bench = Bench()
    bench.cut("a", "d")
    bench.record()
    bench["a"].broadcast(bytes(100_000))
    bench.run(0.3)
    assert bench.payloads("d") == [bytes(100_000)]
    assert sorted(bench.body_bytes(name, "d") // 100 for name in "bc") == [0, 1000]


class _WithoutOffers(Machine):
    follows_offers = False


def test_without_offers_only_the_protocol_delivers():
    for machine, payloads in (Machine, [b"alarm"]), (_WithoutOffers, []):
        bench = Bench(machine=machine)
        for name in "abc":
            bench.cut(name, "d")
        bench["a"].broadcast(b"alarm")
        bench.run(10)
        for name in "abc":
            bench.connect(name, "d")
        bench.run(10)
        assert (bench.payloads("c"), bench.payloads("d")) == ([b"alarm"], payloads)


def test_a_certificate_that_names_no_bundle_runs_the_one_that_an_honest_set_was_given():
    bench = Bench(bundle=None)
    bench.operator.certify("abcd", [bench.fault])
    bundle = unproven(source("bracha") + "\n# the second\n", 4, [bench.fault])
    bench["a"].reconfigure(bench.operator.chain, bundle)
    bench.run(10)
    assert [bench[name].epoch for name in "abcd"] == [1] * 4
    bench["b"].reconfigure(bench.operator.chain, bundle)
    bench.run(1)
    assert [(bench[name].epoch, bench[name].closed) for name in "abcd"] == [(2, 2)] * 4
    bench["d"].broadcast(b"alarm")
    bench.run()
    assert all(bench.payloads(name) == [b"alarm"] for name in "abcd")


def test_a_member_that_was_given_another_bundle_takes_its_peers():
    bench = Bench(bundle=None)
    bench.start("d", MemoryStore(), unproven(source("bracha") + "\n# another\n", 4, [bench.fault]))
    bench.run(7)
    assert len({bench[name].health().digest for name in "abcd"}) == 1
    assert set(bench["a"].health().members.values()) == {"up"}


def test_a_vote_for_a_batch_that_its_origin_has_not_signed_convicts_the_voter():
    bench = Bench()
    bench["a"].broadcast(b"true")
    bench.run(7)
    header = next(message.batch for *_, message in bench.sent if isinstance(message, wire.Vote))
    forged = make_batch(bench.operator.keys("d"), header.stream, False, 1, [Line(b"false", 9)])
    bench.record()
    bench["d"].say(bench.key("b"), wire.Vote(0, forged.header, b"", forged.body))
    bench.run(1)
    assert bench["b"].health().members["d"] == "liar" and "Vote" not in bench.kinds("b", "c")


def test_a_vote_that_comes_back_before_its_epochs_bundle_still_binds_the_voter():
    bench = Bench()
    for name in "cd":
        bench.cut("b", name)
    bench["b"].broadcast(b"undecided")
    bench.run()
    bench.bundle = unproven(source("bracha") + "\n# the second\n", 4, [bench.fault])
    bench.operator.certify("abcd", [bench.fault], bench.bundle)
    bench["c"].reconfigure(bench.operator.chain, bench.bundle)
    bench.run(1)
    bench.start("a", MemoryStore())
    bench.run(15)
    assert Wait.OPEN_SLOTS.value + "b" in bench["a"].health().warnings
    assert bench["c"].health().members["a"] == "recovering"
