"""Each rule at work, message by message. The simulator's tests try the same under faults."""

from rbfoundry.controller.machine import batches, wire
from tests.controller.machine.rig import ECHO, INIT, READY, Rig


def four(**limits):
    return Rig("abcd", "byzantine:1", "bracha", **limits)


def send(rig, name, *payloads):
    """Each in a batch of its own."""
    for payload in payloads:
        rig[name].broadcast(payload)
        rig.run(0.01)


def vote(batch, kind):
    return wire.Vote(batch.header.lane, batch.ref.slot, kind, batches.inline(batch.header, batch.body))


def status(*tips):
    return wire.Status(
        [(tips[0].header.lane, [(each.ref.slot, each.ref.hash) for each in tips])], True, True, 0
    )


def piece(batch):
    return wire.Batch(batch.header, len(batch.body), 0, batch.body)


def test_a_broadcast_costs_the_protocols_votes_and_a_status_from_each_peer_if_the_origin_asks():
    rig = four()
    rig["a"].broadcast(b"open", confirm=True)
    rig.run()
    rig.expect(
        """
        a: accepted
        a > b  Vote 0 in slot 0 with its batch; Vote 1 in slot 0
        a > c  Vote 0 in slot 0 with its batch; Vote 1 in slot 0
        a > d  Vote 0 in slot 0 with its batch; Vote 1 in slot 0
        b > a  Vote 1 in slot 0
        b > c  Vote 1 in slot 0 with its batch
        b > d  Vote 1 in slot 0 with its batch
        c > a  Vote 1 in slot 0
        c > b  Vote 1 in slot 0 with its batch
        c > d  Vote 1 in slot 0 with its batch
        d > a  Vote 1 in slot 0
        d > b  Vote 1 in slot 0 with its batch
        d > c  Vote 1 in slot 0 with its batch
        a > b  Vote 2 in slot 0
        a > c  Vote 2 in slot 0
        a > d  Vote 2 in slot 0
        b > a  Vote 2 in slot 0
        b > c  Vote 2 in slot 0
        b > d  Vote 2 in slot 0
        c > a  Vote 2 in slot 0
        c > b  Vote 2 in slot 0
        c > d  Vote 2 in slot 0
        d > a  Vote 2 in slot 0
        d > b  Vote 2 in slot 0
        d > c  Vote 2 in slot 0
        a: delivery open
        b: delivery open
        c: delivery open
        d: delivery open
        b > a  Status a/0
        c > a  Status a/0
        d > a  Status a/0
        a: confirmed
        """
    )


def test_nothing_leaves_before_its_commit_is_synced():
    rig = Rig()
    machine = rig["a"]
    ticket = machine.broadcast(b"open")
    assert machine.tick()
    effects = machine.effects()
    assert (effects.frames, effects.accepted, rig.readers["a"].read()) == ([], [], [])
    machine.synced()
    effects = machine.effects()
    [event] = rig.readers["a"].read()
    assert (len(effects.frames), effects.accepted) == (1, [(ticket, event.id)])


def test_broadcasts_within_one_pace_share_a_batch():
    rig = Rig()
    for payload in b"1", b"2", b"3":
        rig["a"].broadcast(payload)
        rig.run(0.001)
    rig.run(0.01)
    rig.expect(
        """
        a > b  Vote 0 in slot 0 with its batch
        a > b  Vote 0 in slot 1 with its batch
        """,
        only=">",
    )
    assert rig.got("b") == [b"1", b"2", b"3"]


def test_a_lock_outlives_a_power_cut():
    rig = four()
    first, second = rig.sign("d", payload=b"first"), rig.sign("d", payload=b"second")
    rig.cut("a", "c")
    rig.say("d", "a", vote(first, INIT))
    rig.run()
    rig.restart("a")
    rig.connect("abcd")
    rig.run(2)
    rig.lines.clear()
    rig.say("d", "a", vote(second, INIT))
    rig.run(1)
    rig.expect("", only="Vote")


def test_a_vote_counts_once_its_batch_has_been_fetched_from_the_voter():
    rig = four()
    batch = rig.sign("d")
    rig.say("d", "a", wire.Vote(batch.header.lane, 0, INIT, batch.ref.hash))
    rig.run(0.5)
    rig.expect("a > d  Fetch d:1.0/0")
    rig.say("d", "a", piece(batch))
    rig.run()
    rig.expect(
        """
        a > b  Vote 1 in slot 0 with its batch
        a > c  Vote 1 in slot 0 with its batch
        a > d  Vote 1 in slot 0
        """
    )


def test_a_member_that_was_away_skips_only_what_is_before_the_window():
    rig = Rig(share=1024, history_bytes=1)
    rig.cut("a")
    send(rig, "a", b"1", b"2", b"3", b"4", b"5")
    rig.run(3)
    rig.lines.clear()
    rig.connect("ab")
    rig.run(1)
    rig.expect(
        """
        a > b  Hello 1.0
        b > a  Hello 1.0
        a > b  Handover; Status a/4
        b > a  Handover
        b > a  Fetch a:1.0/4
        a > b  Batch a:1.0/4; Batch a:1.0/3
        b > a  Fetch a:1.0/2; Status a/4
        a: confirmed
        a: confirmed
        b: missed 3 of a
        b: delivery 4
        b: delivery 5
        """
    )


def test_a_member_that_lags_asks_about_the_lowest_tip():
    rig = four()
    rig.cut("c")
    first = rig.sign("d")
    second = rig.sign("d", first)
    rig.say("d", "ab", *(vote(first, kind) for kind in (INIT, ECHO, READY)))
    rig.say("d", "ab", status(first))
    rig.run()
    rig.say("d", "a", *(vote(second, kind) for kind in (INIT, ECHO, READY)))
    rig.say("d", "b", *(vote(second, kind) for kind in (INIT, ECHO)))
    rig.run(4)
    rig.lines.clear()
    rig.connect("ac")
    rig.connect("cd")
    rig.run()
    rig.say("d", "c", wire.Hello(*hello_of(rig)), status(first))
    rig.run(0.25)
    rig.expect(
        """
        c > a  Probe d:1.0/0; Fetch d:1.0/0
        a > c  Covered d:1.0/0; Batch d:1.0/0
        """,
        only="Probe Covered",
    )


def hello_of(rig):
    proof = rig["a"].epochs.proof
    return *proof.epoch, proof.bundle, proof.signatures, [], wire.Folder(b"", b""), None


def test_one_member_is_given_a_certificate_and_a_new_one_gets_the_history():
    rig = Rig()
    send(rig, "a", b"open")
    rig.run(3)
    rig.lines.clear()
    rig.certify("bc")
    rig.give("a")
    rig.run()
    rig.expect(
        """
        a > b  Certified
        b > a  Ready 2.0; Hello 2.0
        a > b  Hello 2.0; Handover a:1.0/0
        b > a  Taken
        """
    )
    assert rig["a"].leaving
    assert not rig["a"].removed
    rig.start("c", first_start=True)
    rig.connect("bc")
    rig.run()
    rig.expect(
        """
        b > c  Certified; Hello 2.0
        c > b  Certified; Hello 0.0
        c > b  Hello 2.0; Handover
        b > c  Handover a:1.0/0
        c > b  Fetch a:1.0/0
        b > c  Batch a:1.0/0
        c: replayed open
        c > b  Handover a:1.0/0
        """
    )
    rig.connect("ac")
    rig.run()
    assert rig["a"].removed


def test_a_slot_that_a_lost_folder_has_split_is_cured_by_a_round():
    rig = four()
    copy = rig.stores["a"].copy()
    rig.cut("a", "cd")
    rig.cut("b", "cd")
    send(rig, "a", b"lost")
    rig.start("a", copy)
    rig.connect("acd")
    rig.run(2.5)
    rig.cut("d")
    send(rig, "a", b"new")
    rig.connect("abc")
    rig.run(9)
    assert rig.got("b") == []
    rig.lines.clear()
    rig.run(2)
    rig.expect(
        """
        a > b  Ask 1.1; Ready 1.1
        a > c  Ask 1.1; Ready 1.1
        """,
        only="Ask",
    )
    assert [sorted(rig.got(name)) for name in "abc"] == [[b"lost", b"new"]] * 3


def test_a_closed_epoch_takes_nothing_on_one_members_word():
    rig = four()
    for close in False, True:
        rig.certify("abcd", "byzantine:1", "bracha", close=close)
        rig.give("a")
        rig.run()
    rig.lines.clear()
    closed, still_open = rig.sign("d", payload=b"closed"), rig.sign("d", epoch=(2, 0), payload=b"open")
    rig.say("d", "a", wire.Handover([closed.header, still_open.header], [], True))
    rig.run()
    rig.say("d", "a", piece(still_open))
    rig.run(0.5)
    rig.expect(
        """
        a > d  Fetch d:2.0/0
        b > a  Fetch d:2.0/0
        c > a  Fetch d:2.0/0
        """,
        only="Fetch",
    )
    assert [rig.got(name) for name in "abc"] == [[b"open"]] * 3


def test_a_member_does_not_lend_its_word_to_a_closed_batch_that_is_no_head():
    """With a liar's it would make an honest set, and a peer that had dropped that hash would report a gap."""
    rig = four()
    send(rig, "d", b"1")
    first = rig["d"].context.own_lane(False).state
    ref, header = first.highest, first.highest_header
    send(rig, "d", b"2")
    for close in False, True:
        rig.certify("abcd", "byzantine:1", "bracha", close=close)
        rig.give("a")
        rig.run()
    rig.lines.clear()
    rig.say("d", "a", wire.Handover([header], [], True), wire.Probe(header.lane, ref))
    rig.run(1)
    rig.expect("")


def test_a_delivered_batch_that_lost_its_slot_is_still_watched_after_a_restart():
    rig = Rig("abcdefg", "byzantine:2", "bracha")
    lost, won = rig.sign("g", payload=b"lost"), rig.sign("g", payload=b"won")
    child = rig.sign("g", lost, payload=b"child")
    for name in "bcdefg":  # more liars than the model allows
        rig.say(name, "a", vote(won, ECHO), vote(lost, READY), vote(child, ECHO))
    for tip, names in (child, "bcd"), (won, "bcdefg"):
        for name in names:
            rig.say(name, "a", status(tip))
        rig.run(3)
    assert rig.got("a") == [b"lost", b"won"]
    rig.restart("a")
    assert list(rig["a"].vouching.tally(rig["a"].context.lane(lost.header.lane)).unsettled) == [lost.ref]


def test_a_member_that_has_given_a_lane_up_does_not_send_its_peers_after_what_it_lacks():
    rig = four(share=512)
    rig.certify("abcd", "byzantine:1", "bracha")
    rig.give("a")
    rig.run()
    unserved = rig.sign("d")
    rig.say("d", "a", wire.Handover([unserved.header], [], True))
    rig.run()
    rig.lines.clear()
    rig.say("d", "a", *(vote(rig.sign("d", epoch=(2, 0), payload=b"%d" % each), READY) for each in range(5)))
    rig.run(1)
    rig.expect(
        """
        a: missed 4 of d
        a > d  Covered d:1.0/0
        """
    )


def test_a_stable_ancestor_is_not_delivered_on_its_descendants_window():
    rig = Rig("abcdefg", "byzantine:2", "bracha", share=1024)
    chain = [rig.sign("g", payload=b"0")]
    for payload in b"1", b"2", b"3":
        chain.append(rig.sign("g", chain[-1], payload=payload))
    for name in "bcdef":
        rig.say(name, "")
    for name in "bcd":
        rig.say(name, "a", status(chain[3]))
    rig.say("g", "")
    rig.run(0.25)
    rig.say("b", "a", piece(chain[3]), piece(chain[2]))
    rig.run()
    rig.lines.clear()
    rig.say("e", "a", status(chain[2]))
    for _ in range(100):
        rig.run(0.1)
        for name in "bcdefg":
            rig.say(name, "a", wire.Served(chain[1].header.lane, chain[1].ref))
    assert "a > b  Fetch g:1.0/1" in rig.lines
    assert rig.got("a") == []
