"""What a removed member holds reaches those that follow it."""

from rbfoundry.controller.machine import leaving, rows, wire
from tests.controller.machine.rig import Rig
from tests.controller.machine.test_imported import settings, upgraded


def test_a_handover_from_before_a_member_knew_of_its_removal_is_not_its_last_word():
    rig = Rig("abc")
    rig["c"].broadcast(b"early")
    rig.run(1)
    rig.certify("abc")
    rig.give("a")
    rig.run(1)
    rig.cut("c")
    rig["c"].broadcast(b"late")
    rig.run(1)
    slow = []  # what c sends from here on
    for name in "ab":

        def receive(peer, frame, arrive=rig[name].receive):
            slow.append((arrive, frame)) if peer == rig.key("c") else arrive(peer, frame)

        rig[name].receive = receive
    rig.connect("abc")
    rig.run(0.1)
    rig.certify("ab")
    rig.give("a")
    rig.run(0.5)
    del rig["a"].receive, rig["b"].receive
    for arrive, frame in slow:
        arrive(rig.key("c"), frame)
    rig.run(5)
    assert rig.got("a") == rig.got("b") == [b"early", b"late"]
    assert rig["c"].removed


def test_a_list_of_heads_may_take_several_messages(monkeypatch):
    monkeypatch.setattr(leaving, "MAX_HEADERS", 1)
    rig = Rig("abc")
    for name in "ab":
        rig[name].broadcast(b"shared")
    rig.run(1)
    rig.cut("c")
    for urgent in False, True:
        rig["c"].broadcast(b"alone", urgent)
    rig.certify("ab")
    rig.give("a")
    rig.run(1)
    rig.connect("abc")
    rig.run(5)
    assert rig["c"].removed
    assert rig.got("a") == rig.got("b") == [b"shared"] * 2 + [b"alone"] * 2


def c_replaces_b():
    rig = upgraded(settings(50, 40_000))
    assert len(rig.got("b")) == 50
    rig.certify("ac")
    rig.give("a")
    rig.start("c", first_start=True)
    return rig


def test_a_new_member_is_up_only_once_it_has_the_history_from_before_an_upgrade():
    rig = c_replaces_b()
    rig.connect("abc")
    for _ in range(1000):
        rig.now += 0.15
        rig.step()
        if rig["a"].health().members.get("c") == "up":
            break
    assert (rig["a"].health().members["c"], len(rig.got("c"))) == ("up", 50)


def test_a_removed_member_hands_over_the_history_from_before_an_upgrade():
    rig = c_replaces_b()
    rig.run(1)
    rig.cut("a")
    rig.connect("bc")
    rig.run(60)
    assert len(rig.got("c")) == 50
    assert rig["b"].removed


def test_a_stolen_key_is_not_asked_for_old_history_while_a_member_that_has_it_is_in_reach():
    rig = c_replaces_b()
    rig.run(1)
    rig.puppets.add("b")
    rig.connect("ac")
    rig.run(1)
    rig.connect("abc")
    proof = rig["a"].epochs.proof
    hello = wire.Hello(*proof.epoch, proof.bundle, proof.signatures, [], wire.Folder(b"", b""), None)
    rig.lines.clear()
    rig.say("b", "ac", hello, wire.HasImported(99), wire.Handover([], [], True))
    rig.run(60)
    told = " ".join(line for line in rig.lines if line.startswith("c > b"))
    assert ("Taken" in told, "AskImported" in told) == (True, False)


def test_nobody_waits_for_a_member_that_release_0_6_0_has_removed():
    """That release stopped it without a handover, and its folders lack these two notes."""
    rig = Rig("abc")
    for name in "abc":
        rig.start(name, first_start=True)
    rig.connect("abc")
    rig.run(5)
    rig.cut("c")
    rig.certify("abd")
    rig.give("a")
    rig.start("d", first_start=True)
    rig.connect("abd")
    rig.run(5)
    for name in "abd":
        for note in b"run", b"holding":
            rig.stores[name].put(rows.NOTE + note, None)
        rig.stores[name].commit()
        rig.stores[name].sync()
        rig.restart(name)
    rig.connect("abd")
    rig["a"].broadcast(b"x")
    rig.run(5)
    assert "a: confirmed" in rig.lines
    assert [rig[name].health().warnings for name in "abd"] == [[]] * 3


def test_a_removed_members_old_history_comes_before_its_later_broadcasts():
    whole = settings(3)
    rig = upgraded(whole)
    rig["a"].broadcast(b"later")
    rig.run(1)
    rig.cut("a")
    rig.certify("ac")
    rig.start("c", first_start=True)
    rig.connect("bc")
    rig.run(30)
    assert rig.got("c") == [*(payload for _, payload, _ in whole), b"later"]
